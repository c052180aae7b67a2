//! What a turn must get done even while execution stands still.

mod long_reads;

use std::{cell::Cell, num::NonZero};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Notes, Operation, Packed, Transaction,
};
use keelhaul_protocol::{
    Message, NodeId, Topology,
    archive::Block,
    keys::{KeyGrant, KeyProof},
    log::{Bundle, Channel, Command, KeyChange, LogEntry, Request},
    results::{Read, ReadResult},
};

use super::*;
use crate::{Settings, Workers, block_buffer::FULL_BYTES};

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };

/// A clock that moves by a `tick` whenever it is read, and what the gateway was last told.
#[derive(Default)]
struct Gateway {
    now: Cell<Time>,
    tick: Duration,
    progress: Progress,
    answers: usize,
    last_answer: Option<(Seq, ReadResult)>,
    by_id: Vec<(u64, Seq, ReadResult)>,
}

impl Io for Gateway {
    fn now(&self) -> Time {
        self.now.replace(self.now.get() + self.tick)
    }

    fn send(&mut self, _: NodeId, message: Message) {
        match message {
            Message::Results(ResultMessage::Progress(progress)) => self.progress = progress,
            Message::Results(ResultMessage::ReadResult { id, seq, found }) => {
                self.by_id.push((id, seq, found.clone()));
                self.answers += 1;
                self.last_answer = Some((seq, found));
            }
            _ => {}
        }
    }

    fn random(&mut self) -> u64 {
        0
    }
}

/// The entry with this index, which holds one request of the venue's.
fn entry(index: u64, request: Request) -> Vec<(LogIndex, keelhaul_protocol::log::EncodedEntry)> {
    let channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };
    let bundle = Bundle::new(channel, index - 1, [(request, KeyProof::of("venue"))]);
    vec![(LogIndex(index), LogEntry { link: None, command: Command::Bundle(bundle) }.into())]
}

/// One that is current, and knows the keys "venue" and "broker".
fn resolver() -> Resolver {
    let [venue, broker] = ["venue", "broker"].map(|key| KeyProof::of(key).key_id());
    let keys = [(venue, KeyGrant::full(BrokerId::VENUE)), (broker, KeyGrant::full(BrokerId(1)))].into();
    let topology = Topology { nodes: vec![GATEWAY, RESOLVER], ..Topology::default() };
    let settings = Settings { parallel_transactions_min: 4, sharded_bytes_min: 0, ..Settings::default() };
    let workers = Workers::simulated(NonZero::new(4).unwrap(), 1);
    let mut resolver = Resolver::new(RESOLVER, &topology, settings, keys, workers);
    resolver.readiness = Readiness::Current;
    resolver
}

#[test]
fn a_key_is_revoked_while_thousands_of_transactions_wait_for_the_archives() {
    let [venue, broker] = ["venue", "broker"].map(|key| KeyProof::of(key).key_id());
    let (mut resolver, mut gateway) = (resolver(), Gateway::default());

    // No archive takes this block, so the resolver may execute nothing more.
    let writes = Packed::from_parts(0, vec![0; FULL_BYTES].into());
    let (outcomes, particulars) = Default::default();
    let block = Block {
        index: LogIndex(1),
        link: Default::default(),
        command: Command::Seal,
        outcomes,
        particulars,
        writes,
        runs: Default::default(),
        brokers: Default::default(),
    };
    resolver.block_buffer.push(block);
    let executed = resolver.pipeline.executed();

    let sweep = Movement::Sweep { from: AccountId(3), to: AccountId(4), asset: AssetId(1), keep: Amount(0) };
    let transactions = vec![Transaction { by: BrokerId::VENUE, operation: Operation::Move(sweep) }; 2000];
    resolver.intake.push(entry(
        1,
        Request::Submit {
            reference: None,
            transactions: transactions.iter().collect(),
            notes: Notes::NONE,
            recall: None,
        },
    ));
    let workers = resolver.validator.engine.workers.scheduler().clone();
    resolver.turn(&mut gateway).unwrap();
    workers.run_here();
    resolver.turn(&mut gateway).unwrap();
    assert_eq!(resolver.pipeline.sequenced(), Seq(2000));

    let revocation = KeyChange { key: broker, grant: None, author: venue, initial_venue_keys: vec![venue] };
    resolver.intake.push(entry(2, Request::SetKey(revocation)));
    for _ in 0..2 {
        *gateway.now.get_mut() += timing::RESOLVER_PROGRESS_PERIOD;
        resolver.turn(&mut gateway).unwrap();
        workers.run_here();
    }
    assert_eq!(resolver.pipeline.executed(), executed);
    assert_eq!(gateway.progress.keys_version, 1);

    // A gateway that has just started must learn the keys before it can hear the venue.
    let read = ResultMessage::Read {
        id: 0,
        reader: BrokerId::VENUE,
        min_seq: Seq(0),
        min_index: LogIndex(2),
        read: Read::Keys,
    };
    resolver.on_gateway(GATEWAY, read, &mut gateway);
    resolver.turn(&mut gateway).unwrap();
    assert_eq!(gateway.answers, 1);
}

/// Broker 1 has a fund whose rule runs until its cost is spent. Each call takes a tick of 100 ms.
struct SlowVenue {
    resolver: Resolver,
    gateway: Gateway,
}

impl SlowVenue {
    fn new() -> Self {
        let mut venue = Self { resolver: resolver(), gateway: Gateway::default() };
        let endless = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoLAQkAA0AMAAtCAAs=";
        venue.commit(&[
            r#"{"op":"open_accounts","by":0,"first":1,"count":2,"broker":1}"#,
            r#"{"op":"list_asset","by":0,"asset":1,"symbol":"C","kind":"cash"}"#,
            r#"{"op":"list_asset","by":0,"asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#,
            r#"{"op":"issue","by":0,"asset":2,"first":1,"amount":1}"#,
            &format!(r#"{{"op":"install_rule","by":0,"rule":1,"wasm":"{endless}"}}"#),
            r#"{"op":"set_rule","by":0,"asset":2,"rule":1}"#,
        ]);
        venue.run_until(Self::is_done);
        venue.gateway.tick = Duration::from_millis(100);
        venue
    }

    fn commit(&mut self, lines: &[&str]) {
        let transactions =
            lines.iter().map(|line| keelhaul_clearing::json::parse(line.as_bytes(), None).unwrap()).collect();
        let index = self.resolver.received().next();
        self.resolver.intake.push(entry(
            index.0,
            Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None },
        ));
    }

    fn commit_calls(&mut self, count: usize) {
        self.commit(&vec![r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":2,"amount":1}"#; count]);
    }

    fn is_done(&self) -> bool {
        self.gateway.progress.index == self.resolver.received()
    }

    fn named(&self) -> Vec<BrokerId> {
        self.gateway.progress.holdups.iter().map(|holdup| holdup.broker).collect()
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let has_turned = (0..1_000).any(|_| {
            *self.gateway.now.get_mut() += timing::RESOLVER_PROGRESS_PERIOD;
            // Such a clock makes every turn look like a pause of the machine.
            self.resolver.timers.last_turn = None;
            self.resolver.turn(&mut self.gateway).unwrap();
            is_done(self)
        });
        assert!(has_turned);
    }
}

#[test]
fn a_broker_is_named_while_it_holds_up_the_log_and_for_a_hundred_times_as_long() {
    for (requests, calls) in [(1, 40), (40, 1)] {
        let mut venue = SlowVenue::new();
        (0..requests).for_each(|_| venue.commit_calls(calls));
        venue.run_until(|venue| venue.named() == [BrokerId(1)]);
        assert!(!venue.is_done());
        venue.run_until(SlowVenue::is_done);
        for (seconds, named) in [(350, vec![BrokerId(1)]), (60, Vec::new())] {
            *venue.gateway.now.get_mut() += Duration::from_secs(seconds);
            venue.run_until(SlowVenue::is_done);
            assert_eq!(venue.named(), named);
        }
    }
}

#[test]
fn slow_calls_that_never_wait_together_are_no_holdup() {
    let mut venue = SlowVenue::new();
    for _ in 0..8 {
        venue.commit_calls(5);
        venue.run_until(SlowVenue::is_done);
    }
    assert_eq!(venue.named(), []);
}

#[test]
fn a_resolver_names_nobody_for_what_another_has_finished() {
    let mut venue = SlowVenue::new();
    venue.commit_calls(20);
    venue.run_until(|venue| venue.resolver.pipeline.executed() > Seq(6));
    // It is heard for as long as the test lasts.
    let ahead = Heartbeat { finished: LogIndex(2), ..Heartbeat::default() };
    venue.resolver.block_fetcher.on_heartbeat(NodeId { index: 1, ..RESOLVER }, ahead, Time::MAX / 2);
    venue.run_until(SlowVenue::is_done);
    assert_eq!(venue.named(), []);
}
