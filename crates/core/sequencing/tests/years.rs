//! A venue that is used in the ordinary way for a long time runs out of nothing.

use keelhaul_clearing::{BrokerId, Date, Notes, Operation, Seq, Transaction};
use keelhaul_protocol::{
    Hash, NodeId, Role, Timestamp,
    keys::KeyGrant,
    log::{Bundle, Channel, Command, KeyChange, LogIndex, Recall, Reference, Request, StreamId},
    results::{
        Disposition::{self, KeySet, Repeat, Sequenced, TooManyKeys},
        Precedent,
    },
};
use keelhaul_sequencing::{Admitted, EXPIRED_KEYS_SHOWN, KEYS_MAX, Registry, STREAMS_KEPT};

const MINUTE: u64 = 60_000;
const DAY: u64 = 24 * 60 * MINUTE;
const VENUE: Hash = [0; 32];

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
        Admitted::Bundle(dispositions, _) => dispositions[0],
        other => panic!("a channel's next bundle gave {other:?}"),
    }
}

fn key(number: usize) -> Hash {
    blake3::hash(&number.to_le_bytes()).into()
}

fn until(time: u64) -> Option<KeyGrant> {
    Some(KeyGrant { expires: Some(Timestamp(time)), ..KeyGrant::full(BrokerId(1)) })
}

fn change(author: Hash, key: Hash, grant: Option<KeyGrant>) -> Request {
    Request::SetKey(KeyChange { key, grant, author, initial_venue_keys: vec![VENUE] })
}

fn with_keys(count: usize, grant: impl Fn(usize) -> Option<KeyGrant>) -> Registry {
    let mut registry = Registry::default();
    (0..count).for_each(|number| registry.change_key(key(number), grant(number)));
    registry
}

/// As 200 brokers have after a year, with a key each for each day.
fn a_years_keys() -> Registry {
    with_keys(200 * 365, |number| until((number as u64 / 200 + 1) * DAY))
}

#[test]
fn only_the_keys_in_force_take_room() {
    let add = |number: usize| change(VENUE, key(1_000_000 + number), until(400 * DAY));
    assert_eq!(send(&mut a_years_keys(), 365 * DAY, add(0)), KeySet);
    assert_eq!(send(&mut with_keys(KEYS_MAX, |_| None), 0, add(0)), KeySet);

    let mut full = with_keys(KEYS_MAX, |_| until(DAY));
    let answers = [add(0), change(VENUE, key(0), None), add(1), add(2)].map(|it| send(&mut full, 0, it));
    assert_eq!(answers, [TooManyKeys, KeySet, KeySet, TooManyKeys]);
}

#[test]
fn the_venue_replaces_its_key_though_there_is_room_for_no_other() {
    let (mut full, mut own) = (with_keys(KEYS_MAX, |_| until(DAY)), VENUE);
    let lasting = Some(KeyGrant::full(BrokerId::VENUE));
    for next in [[1; 32], [2; 32]] {
        let steps = [change(own, next, lasting), change(own, [9; 32], lasting), change(next, own, None)];
        assert_eq!(steps.map(|it| send(&mut full, 0, it)), [KeySet, TooManyKeys, KeySet]);
        own = next;
    }
}

#[test]
fn gateways_are_told_of_the_keys_in_force_of_the_last_to_expire_and_of_first_keys_that_are_revoked() {
    let (mut registry, first, today) = (a_years_keys(), [7; 32], 364 * DAY);
    let initial_keys =
        [(VENUE, BrokerId::VENUE), (first, BrokerId(7))].map(|(id, it)| (id, KeyGrant::full(it)));
    for revoked in [first, key(200 * 364)] {
        assert_eq!(send(&mut registry, today, change(VENUE, revoked, None)), KeySet);
    }
    let told = registry.keys_for_gateways(&initial_keys.into());
    let count = |grant| told.iter().filter(|it| it.1 == grant).count();
    assert_eq!((count(until(today + DAY)), count(until(today))), (199, 200));
    assert!(told.contains(&(first, None)));
    assert_eq!(told.len(), 199 + EXPIRED_KEYS_SHOWN + 1);
}

#[test]
fn no_late_copy_of_its_request_lengthens_a_keys_life() {
    let mut registry = Registry::default();
    send(&mut registry, 0, change(VENUE, key(1), until(DAY)));
    send(&mut registry, 0, change(VENUE, key(2), until(DAY)));
    send(&mut registry, 0, change(VENUE, key(2), None));
    let kept = registry.keys();
    for time in [MINUTE, 400 * DAY] {
        for copy in [1, 2].map(|number| change(VENUE, key(number), until(time + DAY))) {
            assert_eq!(send(&mut registry, time, copy), KeySet);
        }
        assert_eq!(registry.keys(), kept);
    }
}

/// Does as a gateway does, with a history that has the transaction of each file that was applied.
fn submit_file(registry: &mut Registry, history: &[Seq], number: usize) -> Disposition {
    let line = Transaction { by: BrokerId(1), operation: Operation::SetDate { date: Date(1) } };
    let stream = StreamId { broker: line.by, name: format!("file-{number:032x}") };
    let mut submit = |recall| {
        let (reference, transactions) =
            (Some(Reference::Stream(stream.clone(), 1)), [&line].into_iter().collect());
        send(
            registry,
            history.len() as u64 * MINUTE,
            Request::Submit { reference, transactions, notes: Notes::NONE, recall },
        )
    };
    match submit(None) {
        Repeat(Precedent::Forgotten { through }) => {
            let (next, last_used) = history.get(number).map_or((1, Seq(0)), |&seq| (2, seq));
            submit(Some(Recall { through, next: next.into(), last_used }))
        }
        answer => answer,
    }
}

#[test]
fn a_broker_submits_a_file_each_minute_for_half_a_year_in_the_same_room() {
    let (mut registry, mut history) = (Registry::default(), Vec::new());
    for minute in 0..(183 * DAY / MINUTE) as usize {
        match submit_file(&mut registry, &history, minute) {
            Sequenced { first, .. } => history.push(first),
            answer => panic!("a file is refused on day {}: {answer:?}", 1 + minute as u64 * MINUTE / DAY),
        }
        if minute % 100 == 0 {
            assert_eq!(
                submit_file(&mut registry, &history, minute / 3),
                Repeat(Precedent::Stream { next: 2 })
            );
        }
    }
    let size_bytes: usize = registry.into_pages().map(|page| page.len()).sum();
    assert!(size_bytes < 21 * STREAMS_KEPT as usize, "a checkpoint has {size_bytes} bytes");
}
