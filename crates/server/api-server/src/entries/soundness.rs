//! Whether execution can have made an entry. What shows entries relies on that, and they come from other nodes.

use keelhaul_clearing::{Operation, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    history::Entry,
    timing::log_limited,
};

use crate::directory::Known;

/// What is said if other nodes have given a false entry, or none where there is one.
pub fn unsound(seq: Seq) -> Failure {
    log_limited!(error, %seq, "an archive or a resolver gave an account of a transaction that cannot be true");
    Code::Unavailable.because(format_args!("another node gave a false account of transaction {seq}"))
}

/// Fails unless it is one of the entries that may come next, and its transaction is well formed.
pub fn ensure_form(entry: &Entry, due: std::ops::Range<Seq>) -> Result<(), Failure> {
    // To check a rule takes long, and it is shown only as bytes.
    let is_rule = matches!(entry.transaction.operation, Operation::InstallRule { .. });
    if due.contains(&entry.seq) && (is_rule || entry.transaction.check().is_ok()) {
        Ok(())
    } else {
        Err(unsound(due.start))
    }
}

/// Fails unless its legs follow from its detail and its assets' terms.
pub fn ensure_legs(entry: &Entry, known: &Known) -> Result<(), Failure> {
    if entry.has_legs_by(|asset| known.terms(asset)) { Ok(()) } else { Err(unsound(entry.seq)) }
}

#[tokio::test]
async fn any_entry_that_decodes_is_shown_or_refused() {
    use keelhaul_clearing::{AccountId, AssetId, BrokerId, Date, Terms};
    use keelhaul_protocol::{
        RequestId, Timestamp,
        log::{Reference, StreamId},
    };
    use rand::prelude::*;

    use crate::{caller::Form, directory::Carriers, fetch::stretch_of, service::Service};

    let (keys, (inbox, time, check, recoveries, stopping)) =
        (tokio::sync::watch::channel(None).1, Default::default());
    let service = Service::new(inbox, keys, time, check, recoveries, stopping);
    let (directory, terms) =
        (service.directory(), Terms { cash: AssetId(1), issuer: AccountId(1), fee_bps: 5 });
    let brokers = Vec::from_iter((0..200).map(|account| Some(BrokerId(1 + account % 2))));
    directory.complete(&mut Carriers::default(), &[(AccountId(0), 200)], &brokers).await;
    directory.add_terms((0..40).map(|asset| (AssetId(asset), (asset > 1).then_some(terms))));
    directory.add_moves(Seq(1)..=Seq(9), std::iter::empty());
    let (mut random, mut shown, mut refused) = (StdRng::seed_from_u64(1), 0, 0);
    let mut sheet = super::Sheet::default();
    for round in 0..300_000 {
        let mut bytes = [0; 200];
        random.fill_bytes(&mut bytes);
        let bytes = bytes.map(|byte| byte % if byte < 160 { 3 } else { 40 });
        let Ok((transaction, outcome, detail)) = postcard::from_bytes(&bytes) else { continue };
        let seq = Seq(1 + u64::from(round % 100 == 99));
        let (time, date) = (Timestamp(u64::from(bytes[199] % 2)), Date(u32::from(bytes[198] % 2)));
        let (by, number) = (BrokerId(u16::from(bytes[197] % 3)), u64::from(bytes[196]));
        let references = [
            Reference::Id(by, RequestId::new(number, 0)),
            Reference::Stream(StreamId { broker: by, name: "desk" }, number),
        ];
        let entry = Entry {
            seq,
            time,
            date,
            transaction,
            outcome,
            detail,
            reference: references.get(usize::from(bytes[195] % 3)).copied(),
            note: Default::default(),
        };
        let Ok(stretch) = stretch_of(&service, &[], vec![entry], Seq(1)).await else {
            refused += 1;
            continue;
        };
        for broker in (0..3).map(BrokerId) {
            let (known, alone) =
                (directory.known(), stretch.show(Seq(1), broker, Form::Typed, &directory.known()));
            assert_eq!(alone.seq, 1);
            let among_others = stretch.show_on(&mut sheet, Seq(1), broker, Form::Typed, &known);
            assert_eq!(*among_others, alone, "a sheet keeps nothing of the entry before");
        }
        shown += 1;
    }
    assert!(shown > 10_000 && refused > 1_000, "{shown} and {refused}");
}
