//! A venue that is used in the ordinary way for a long time runs out of nothing.

use keelhaul_clearing::{BrokerId, Date, Operation, Transaction};
use keelhaul_protocol::{
    NodeId, Role, Timestamp,
    keys::KeyGrant,
    log::{Bundle, Channel, Command, KeyChange, LogIndex, Reference, Request, StreamId},
    results::Disposition::{self, KeySet, Sequenced},
};
use keelhaul_sequencing::{Admitted, KEYS_MAX, Registry};

const MINUTE: u64 = 60_000;
const DAY: u64 = 24 * 60 * MINUTE;

fn send(registry: &mut Registry, time: u64, request: Request) -> Disposition {
    let (gateway, index) = (NodeId { role: Role::Gateway, index: 0 }, registry.position().index);
    let bundle = Bundle {
        channel: Channel { gateway, nonce: 0, opened: LogIndex(0) },
        number: index.0,
        requests: vec![request],
        time: Timestamp(time),
        skew: Default::default(),
        key_proofs: Vec::new(),
    };
    match registry.admit(index.next(), Default::default(), &Command::Bundle(bundle)).unwrap() {
        Admitted::Bundle(dispositions) => dispositions[0],
        other => panic!("a channel's next bundle gave {other:?}"),
    }
}

#[test]
#[should_panic(expected = "a key is refused")]
fn known_issue_each_broker_gets_a_key_each_day_for_a_year() {
    let (mut registry, venue) = (Registry::default(), [0; 32]);
    let key = |number: usize| *blake3::hash(&number.to_le_bytes()).as_bytes();
    let grant = |expires| Some(KeyGrant { expires: Some(Timestamp(expires)), ..KeyGrant::full(BrokerId(1)) });
    registry.merge_keys((0..KEYS_MAX).map(|it| (key(it), grant((it as u64 / 200 + 1) * DAY))).collect());
    let change = KeyChange {
        key: key(KEYS_MAX),
        grant: grant(366 * DAY),
        author: venue,
        initial_venue_keys: vec![venue],
    };
    assert_eq!(send(&mut registry, 365 * DAY, Request::SetKey(change)), KeySet, "a key is refused");
}

#[test]
#[should_panic(expected = "a file is refused on day 46")]
fn known_issue_a_broker_submits_a_file_each_minute_for_two_months() {
    let mut registry = Registry::default();
    let line = Transaction { by: BrokerId(1), operation: Operation::SetDate { date: Date(1) } };
    for minute in 0..61 * DAY / MINUTE {
        let stream = StreamId { broker: line.by, name: format!("file-{minute:032x}").as_str().into() };
        let reference = Some(Reference::Stream(stream, 1));
        let file = Request::Submit { reference, transactions: [&line].into_iter().collect() };
        let (answer, day) = (send(&mut registry, minute * MINUTE, file), 1 + minute * MINUTE / DAY);
        assert!(matches!(answer, Sequenced { .. }), "a file is refused on day {day}: {answer:?}");
    }
}
