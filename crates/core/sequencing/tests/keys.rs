//! Changes to the API keys are decided by their order in the log.

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    NodeId, Role,
    keys::KeyGrant,
    log::{Bundle, Channel, Command, KeyChange, LogIndex, Request},
    results::Disposition::{self, AuthorRevoked, KeySet, LastVenueKey},
};
use keelhaul_sequencing::{Admitted, Registry};

/// Applies `(author, key, broker)` changes to a venue that began with keys 1 and 2.
fn apply<const N: usize>(changes: [(u8, u8, Option<BrokerId>); N]) -> Vec<Disposition> {
    let request = |(author, key, broker): (u8, u8, Option<BrokerId>)| {
        let initial_venue_keys = vec![[1; 32], [2; 32]];
        Request::SetKey(KeyChange {
            key: [key; 32],
            grant: broker.map(KeyGrant::full),
            author: [author; 32],
            initial_venue_keys,
        })
    };
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
    let bundle = Bundle {
        channel,
        number: 0,
        requests: changes.map(request).into(),
        time: Default::default(),
        skew: Default::default(),
        key_proofs: Vec::new(),
    };
    match Registry::default().admit(LogIndex(1), Default::default(), &Command::Bundle(bundle)).unwrap() {
        Admitted::Bundle(dispositions, _) => dispositions,
        other => panic!("a new channel's first bundle gave {other:?}"),
    }
}

#[test]
fn the_venue_always_keeps_a_key() {
    assert_eq!(apply([(1, 1, None), (2, 2, None)]), [KeySet, LastVenueKey]);
    let replaced = [(1, 3, Some(BrokerId::VENUE)), (1, 1, None), (2, 2, None), (3, 3, None)];
    assert_eq!(apply(replaced), [KeySet, KeySet, KeySet, LastVenueKey]);
}

#[test]
fn a_revoked_key_changes_nothing_even_if_its_request_was_already_on_the_way() {
    let raced = [(1, 2, None), (2, 1, None), (2, 3, Some(BrokerId::VENUE))];
    assert_eq!(apply(raced), [KeySet, AuthorRevoked, AuthorRevoked]);
}
