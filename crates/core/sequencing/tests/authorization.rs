//! A request counts only if its key allows it where it stands in the log, whatever the gateway says.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, FeatureLevel, Movement, Notes, Operation, Packed, Transaction,
};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    keys::{Access, KeyGrant, KeyProof},
    log::{Bundle, Channel, Command, KeyChange, LogIndex, Reference, Request, StreamId},
    results::{Disposition, Precedent},
};
use keelhaul_sequencing::{Admission, Admitted, Authorizer, Bridge, Credentials, Examined, Registry};

/// A venue that began with the keys "venue" and "seven", and whose clock shows `time`.
#[derive(Default)]
struct Venue {
    registry: Registry,
    time: Timestamp,
}

impl Venue {
    fn takes(&mut self, request: Request, key: &str) -> bool {
        self.takes_with(request, vec![KeyProof::of(key)])
    }

    fn takes_with(&mut self, request: Request, key_proofs: Vec<KeyProof>) -> bool {
        let keys =
            [("venue", 0), ("seven", 7)].map(|(key, broker)| (id(key), KeyGrant::full(BrokerId(broker))));
        let index = self.registry.position().index;
        let channel =
            Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
        let examined = Examined::of(&request, drop);
        let bundle = Bundle {
            requests: vec![request],
            time: self.time,
            key_proofs,
            ..Bundle::new(channel, index.0, [])
        };
        let (mut command, keys) = (Command::Bundle(bundle), Authorizer::new(keys.into()));
        let mut credentials = Credentials::take(&mut command, vec![examined]);
        let mut admission =
            Admission { keys: &keys, registry: &mut self.registry, level: &mut Default::default() };
        let admitted =
            admission.admit(index.next(), Default::default(), &mut command, Some(&mut credentials)).unwrap();
        assert!(
            matches!(command, Command::Bundle(it) if it.key_proofs.is_empty()),
            "a proof would reach the archives"
        );
        admitted != Admitted::Bundle(vec![Disposition::Unauthorized], Vec::new())
    }
}

fn id(key: &str) -> [u8; 32] {
    KeyProof::of(key).key_id()
}

fn transfer(by: u16, amount: u64) -> Transaction {
    let movement = Movement::Transfer {
        from: AccountId(1),
        to: AccountId(2),
        asset: AssetId(1),
        amount: Amount(amount),
    };
    Transaction { by: BrokerId(by), operation: Operation::Move(movement) }
}

fn transfers_by(brokers: &[u16]) -> Request {
    Request::Submit {
        reference: None,
        transactions: brokers.iter().map(|&by| transfer(by, 1)).collect(),
        notes: Notes::NONE,
        recall: None,
    }
}

fn set_key(author: &str, key: &str, grant: Option<KeyGrant>) -> Request {
    Request::SetKey(KeyChange {
        key: id(key),
        grant,
        author: id(author),
        initial_venue_keys: vec![id("venue")],
    })
}

#[test]
fn a_gateways_own_files_prove_nothing() {
    let mut venue = Venue::default();
    // The configuration holds each key's id, so the thief tries that as the proof.
    let stolen_id: KeyProof = postcard::from_bytes(&id("venue")).unwrap();
    for proofs in [vec![], vec![stolen_id], vec![KeyProof::of("guess")]] {
        assert!(!venue.takes_with(transfers_by(&[0]), proofs.clone()));
        assert!(!venue.takes_with(set_key("venue", "mine", Some(KeyGrant::full(BrokerId::VENUE))), proofs));
    }
    assert_eq!((venue.registry.position().seq.0, venue.registry.keys_version()), (0, 0));
}

#[test]
fn a_brokers_key_acts_for_that_broker_alone() {
    let mut venue = Venue::default();
    assert!(venue.takes(transfers_by(&[7, 7]), "seven"));
    assert!(venue.takes(transfers_by(&[7, 8, 0]), "venue"));
    for forged in [&[0][..], &[8], &[7, 8], &[8, 7], &[7, 0, 7]] {
        assert!(!venue.takes(transfers_by(forged), "seven"), "{forged:?}");
    }
    let reference = Some(Reference::Stream(StreamId { broker: BrokerId(8), name: "theirs".into() }, 1));
    assert!(!venue.takes(
        Request::Submit {
            reference,
            transactions: [transfer(7, 1)].iter().collect(),
            notes: Notes::NONE,
            recall: None
        },
        "seven"
    ));
    assert!(!venue.takes(set_key("seven", "mine", Some(KeyGrant::full(BrokerId::VENUE))), "seven"));
}

#[test]
fn what_is_malformed_is_never_sequenced_even_with_the_venues_key() {
    let whole: Packed<Transaction> = [transfer(0, 1), transfer(0, 1)].iter().collect();
    let miscounted = [0, 1, 3, u32::MAX].map(|count| Packed::from_parts(count, whole.bytes().clone()));
    let others = [Packed::from_parts(1, vec![0xff; 40].into()), [transfer(0, u64::MAX)].iter().collect()];
    for transactions in miscounted.into_iter().chain(others) {
        assert!(!Venue::default().takes(
            Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None },
            "venue"
        ));
    }
}

#[test]
fn a_key_works_from_its_place_in_the_log_until_it_is_revoked_or_expires() {
    let mut venue = Venue::default();
    let expiring = KeyGrant { expires: Some(Timestamp(100)), ..KeyGrant::full(BrokerId(9)) };
    assert!(!venue.takes(transfers_by(&[9]), "nine"));
    assert!(venue.takes(set_key("venue", "nine", Some(expiring)), "venue"));
    assert!(venue.takes(transfers_by(&[9]), "nine"));
    venue.time = Timestamp(100);
    assert!(!venue.takes(transfers_by(&[9]), "nine"));
    // A leader whose clock is behind does not bring it back.
    venue.time = Timestamp(50);
    assert!(!venue.takes(transfers_by(&[9]), "nine"));

    assert!(venue.takes(set_key("venue", "seven", None), "venue"));
    assert!(!venue.takes(transfers_by(&[7]), "seven"));
}

#[test]
fn a_key_that_is_made_after_a_jump_was_taken_back_lives_as_long_as_it_says() {
    let mut venue = Venue::default();
    let until = |time| Some(KeyGrant { expires: Some(Timestamp(time)), ..KeyGrant::full(BrokerId(9)) });
    assert!(venue.takes(set_key("venue", "old", until(3_600_000)), "venue"));
    venue.time = Timestamp(86_400_000);
    assert!(venue.takes(transfers_by(&[7]), "seven"));
    venue.time = Timestamp(50_000);
    assert!(venue.takes(set_key("venue", "new", until(60_000)), "venue"));
    assert_eq!(["old", "new"].map(|key| venue.takes(transfers_by(&[9]), key)), [false, true]);
    assert!(venue.registry.keys_for_gateways(&Default::default()).contains(&(id("old"), until(50_000))));
    for time in [60_000, 5_000, 5_001] {
        venue.time = Timestamp(time);
        assert_eq!(["old", "new"].map(|key| venue.takes(transfers_by(&[9]), key)), [false, false]);
    }
}

#[test]
fn rows_whose_time_stands_still_in_a_false_future_end_no_key() {
    let mut venue = Venue { time: Timestamp(86_400_000), ..Venue::default() };
    assert!(venue.takes(transfers_by(&[7]), "seven"));
    venue.time = Timestamp(50_000);
    let grant = KeyGrant { expires: Some(Timestamp(60_000)), ..KeyGrant::full(BrokerId(9)) };
    assert!(venue.takes(set_key("venue", "new", Some(grant)), "venue"));
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
    let rows = Bundle {
        requests: vec![transfers_by(&[7])],
        time: venue.registry.time(),
        ..Bundle::new(channel, 0, [])
    };
    Bridge::new(&mut venue.registry, None).take(rows.time, &mut Command::Bundle(rows), &mut vec![true]);
    assert!(venue.takes(transfers_by(&[9]), "new"));
}

#[test]
fn an_expired_key_stays_so_however_far_the_time_is_set_back() {
    let mut venue = Venue::default();
    let expiring = KeyGrant { expires: Some(Timestamp(3_600_000)), ..KeyGrant::full(BrokerId(9)) };
    assert!(venue.takes(set_key("venue", "nine", Some(expiring)), "venue"));
    venue.time = Timestamp(30 * 86_400_000);
    assert!(!venue.takes(transfers_by(&[9]), "nine"));
    venue.time = Timestamp(5_000);
    assert!(!venue.takes(transfers_by(&[9]), "nine"));
}

#[test]
fn a_read_only_key_changes_nothing() {
    let mut venue = Venue::default();
    let read_only = KeyGrant { access: Access::ReadOnly, ..KeyGrant::full(BrokerId::VENUE) };
    assert!(venue.takes(set_key("venue", "auditor", Some(read_only)), "venue"));
    assert!(!venue.takes(transfers_by(&[0]), "auditor"));
    assert!(!venue.takes(set_key("auditor", "seven", None), "auditor"));
}

/// Which of the venue's requests in one bundle are refused for the place of a `set_date`.
fn misplaced(level: u16, requests: &[&[Operation]]) -> Vec<bool> {
    let request = |operations: &&[Operation]| Request::Submit {
        reference: None,
        transactions: operations
            .iter()
            .map(|it| Transaction { by: BrokerId::VENUE, operation: it.clone() })
            .collect(),
        notes: Notes::NONE,
        recall: None,
    };
    let requests = Vec::from_iter(requests.iter().map(request));
    let examined = requests.iter().map(|it| Examined::of(it, drop)).collect();
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
    let key_proofs = vec![KeyProof::of("venue"); requests.len()];
    let mut command = Command::Bundle(Bundle { requests, key_proofs, ..Bundle::new(channel, 0, []) });
    let mut credentials = Credentials::take(&mut command, examined);
    let keys = &Authorizer::new([(id("venue"), KeyGrant::full(BrokerId::VENUE))].into());
    let mut admission =
        Admission { keys, registry: &mut Registry::default(), level: &mut FeatureLevel(level) };
    let admitted =
        admission.admit(LogIndex(1), Default::default(), &mut command, Some(&mut credentials)).unwrap();
    let from_the_block = Registry::default().admit(LogIndex(1), Default::default(), &command).unwrap();
    assert_eq!(from_the_block, admitted, "an archive knows no level, and must find the same");
    let Admitted::Bundle(dispositions, _) = admitted else { panic!("the bundle counts") };
    assert!(dispositions.iter().all(|it| *it != Disposition::Unauthorized));
    dispositions.iter().map(|it| *it == Disposition::MisplacedDate).collect()
}

#[test]
fn from_level_4_on_a_set_date_must_be_first_even_if_its_own_request_or_bundle_raises_the_level() {
    let (date, other) = (|| Operation::SetDate { date: Date(9) }, || transfer(0, 1).operation);
    let raise = || Operation::SetFeatureLevel { level: FeatureLevel(4) };
    let (first, late) = (&[date(), other()][..], &[other(), date()][..]);
    assert_eq!(misplaced(3, &[first, late]), [false, false]);
    assert_eq!(misplaced(4, &[first, late, &[date(), date()]]), [false, true, true]);
    assert_eq!(
        misplaced(1, &[&[raise(), date()], late, &[date(), raise()], late]),
        [true, false, false, true]
    );
}

#[test]
fn a_request_without_transactions_closes_its_own_brokers_id_if_that_is_too_old_and_never_takes_it() {
    let made_at = 1_800_000_000_000;
    let reference = Reference::Id(BrokerId(7), RequestId::new(made_at, 1));
    let (transactions, notes) = Default::default();
    let empty = Request::Submit { reference: Some(reference.clone()), transactions, notes, recall: None };
    let mut venue = Venue { time: Timestamp(made_at), ..Venue::default() };
    assert!(venue.takes(empty.clone(), "seven"));
    assert_eq!(venue.registry.precedent(&reference), None);

    venue.time.0 += 70_000;
    let anothers = Reference::Id(BrokerId(8), RequestId::new(made_at, 1));
    let (transactions, notes) = Default::default();
    let forged = Request::Submit { reference: Some(anothers.clone()), transactions, notes, recall: None };
    assert!(!venue.takes(forged, "seven") && venue.takes(empty, "seven"));
    assert_eq!(venue.registry.precedent(&anothers), None);
    assert_eq!(venue.registry.precedent(&reference), Some(Precedent::OldId { may_be_lost: false }));
    assert_eq!((venue.registry.position().seq.0, venue.registry.id_count()), (0, 0));
}
