//! What a key from before a recovery can still do in the log, whatever a gateway lets through.

use keelhaul_clearing::{BrokerId, Notes, json};
use keelhaul_protocol::{
    Hash, NodeId, Role, Timestamp,
    keys::{Access, Epoch, KeyGrant, KeyProof, Keyring, initial_venue_keys},
    log::{Bundle, Channel, Command, KeyChange, LogIndex, Request},
    recoveries::{FirstKey, Loss, Recoveries, Recovery},
    results::Disposition,
    settlement::GenerationName,
};
use keelhaul_sequencing::{Admission, Admitted, Authorizer, Credentials, Examined, Registry};

const SEVENS: KeyGrant = KeyGrant::full(BrokerId(7));
const VENUES: KeyGrant = KeyGrant::full(BrokerId::VENUE);

/// It began with the keys "venue" and "seven".
#[derive(Default)]
struct Venue {
    registry: Registry,
    recoveries: Recoveries,
    time: Timestamp,
}

impl Venue {
    fn own_key(&self) -> String {
        match self.recoveries.key_epoch() {
            Epoch(0) => "venue".into(),
            epoch => epoch.key([epoch.0 as u8; 32]),
        }
    }

    fn recover(&mut self, loss: Loss) {
        let generation = Some(GenerationName([self.recoveries.0.len() as u8 + 1; 16]));
        self.recoveries.0.push(Recovery { generation, loss, ..Recovery::unknown(0) });
        self.recoveries.0.last_mut().unwrap().first_keys = FirstKey::of_each(&[(0, self.own_key())].into());
    }

    fn initial_keys(&self) -> Keyring {
        self.recoveries.initial_keys([(id("venue"), VENUES), (id("seven"), SEVENS)].into())
    }

    fn takes(&mut self, request: Request, key: &str) -> bool {
        let (index, examined) = (self.registry.position().index, Examined::of(&request, drop));
        let channel =
            Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
        let bundle =
            Bundle { time: self.time, ..Bundle::new(channel, index.0, [(request, KeyProof::of(key))]) };
        let (mut command, keys) = (Command::Bundle(bundle), Authorizer::new(self.initial_keys()));
        let mut credentials = Credentials::take(&mut command, vec![examined]);
        let mut admission =
            Admission { keys: &keys, registry: &mut self.registry, level: &mut Default::default() };
        let admitted =
            admission.admit(index.next(), Default::default(), &mut command, Some(&mut credentials)).unwrap();
        matches!(admitted, Admitted::Bundle(it, _) if matches!(it[0], Disposition::KeySet | Disposition::Sequenced { .. }))
    }

    fn sets(&mut self, author: &str, key: Hash, grant: Option<KeyGrant>) -> bool {
        let initial_venue_keys = initial_venue_keys(&self.initial_keys());
        self.takes(Request::SetKey(KeyChange { key, grant, author: id(author), initial_venue_keys }), author)
    }

    fn revoke(&mut self, key: Hash) {
        assert!(self.sets(&self.own_key(), key, None));
    }

    fn renew(&mut self, key: &str, grant: KeyGrant) -> Option<String> {
        let new = self.recoveries.renewed(key);
        self.sets(key, id(&new), Some(grant)).then_some(new)
    }

    fn pays(&mut self, key: &str) -> bool {
        let payment =
            json::parse(br#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#, Some(BrokerId(7)));
        let transactions = [payment.unwrap()].iter().collect();
        self.takes(Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None }, key)
    }
}

fn id(key: &str) -> Hash {
    KeyProof::of(key).key_id()
}

#[test]
fn an_older_key_can_only_add_one_of_its_family_with_its_own_grant() {
    let mut venue = Venue::default();
    assert!(venue.sets("venue", id("added"), Some(SEVENS)));
    venue.recover(Loss::Nothing);
    assert_eq!(["venue", "seven", "added"].map(|key| venue.pays(key)), [true; 3]);
    venue.recover(Loss::Tail);
    assert_eq!(["venue", "seven", "added"].map(|key| venue.pays(key)), [false; 3]);
    assert!(!venue.sets("venue", id("seven"), None));
    assert!(!venue.sets("seven", id(&Epoch(2).key([9; 32])), Some(SEVENS)));
    assert_eq!([venue.renew("venue", VENUES), venue.renew("seven", VENUES)], [None, None]);
    for old in ["seven", "added"] {
        let new = venue.renew(old, SEVENS).unwrap();
        assert_eq!(venue.renew(old, SEVENS).as_ref(), Some(&new));
        assert_eq!([old, &new].map(|key| venue.pays(key)), [false, true]);
        let mut sibling = id(&new);
        sibling[15] ^= 1;
        assert!(!venue.sets(old, sibling, Some(SEVENS)));
    }
}

#[test]
fn a_renewed_key_keeps_its_limits_and_an_expired_one_is_not_renewed() {
    let mut venue = Venue::default();
    let limited = KeyGrant { access: Access::ReadOnly, expires: Some(Timestamp(100)), ..SEVENS };
    assert!(["early", "late"].iter().all(|key| venue.sets("venue", id(key), Some(limited))));
    venue.recover(Loss::Tail);
    for wider in [KeyGrant { access: Access::Full, ..limited }, KeyGrant { expires: None, ..limited }] {
        assert_eq!(venue.renew("early", wider), None);
    }
    assert!(venue.renew("early", limited).is_some());
    venue.time = Timestamp(100);
    assert_eq!(venue.renew("late", limited), None);
}

#[test]
fn revoking_any_key_of_a_family_ends_all_of_it_through_later_recoveries() {
    for revokes_renewed in [false, true] {
        let mut venue = Venue::default();
        venue.recover(Loss::Tail);
        let renewed = venue.renew("seven", SEVENS).unwrap();
        venue.revoke(id(if revokes_renewed { &renewed } else { "seven" }));
        assert!(!venue.pays(&renewed));
        venue.recover(Loss::Tail);
        assert_eq!(["seven", &renewed].map(|key| venue.renew(key, SEVENS)), [None, None]);
        assert!(venue.registry.keys_for_gateways(&venue.initial_keys()).contains(&(id("seven"), None)));
    }
}

#[test]
fn a_hold_lasts_through_later_recoveries_until_the_venue_approves_and_each_new_doubt_needs_another_approval()
{
    let mut venue = Venue::default();
    for _ in 0..2 {
        venue.recover(Loss::Revocations);
        let fresh = venue.recoveries.key_epoch().key([100 + venue.recoveries.0.len() as u8; 32]);
        assert!(venue.sets(&venue.own_key(), id(&fresh), Some(SEVENS)));
        venue.recover(Loss::Tail);
        assert_eq!(venue.renew("seven", SEVENS), None);
        assert!(venue.renew(&fresh, SEVENS).is_some());
        venue.revoke(venue.recoveries.approval_epoch().hold());
        assert!(venue.renew("seven", SEVENS).is_some());
    }
}

#[test]
fn the_venues_void_keys_do_not_let_it_revoke_its_last_good_one() {
    let mut venue = Venue::default();
    assert!(venue.sets("venue", id("second"), Some(VENUES)));
    venue.recover(Loss::Tail);
    assert!(!venue.sets(&venue.own_key(), id(&venue.own_key()), None));
}

#[test]
fn an_auditors_key_is_renewed_but_a_read_only_key_of_the_venues_is_not() {
    let mut venue = Venue::default();
    let [auditors, readers] = [Access::Auditor, Access::ReadOnly].map(|access| KeyGrant { access, ..VENUES });
    assert!(venue.sets("venue", id("auditor"), Some(auditors)));
    assert!(venue.sets("venue", id("reader"), Some(readers)));
    venue.recover(Loss::Tail);
    assert_eq!([venue.renew("reader", readers), venue.renew("auditor", readers)], [None, None]);
    assert!(venue.renew("auditor", auditors).is_some());
}
