//! One executor, driven by hand.

use std::{
    cell::Cell,
    sync::Arc,
    task::{Wake, Waker},
};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Packed, RuleId, Seq, Transaction, Write,
};
use keelhaul_protocol::{
    archive::{Delta, Position},
    checkpoint::{CheckpointId, Page, Piece, Section},
    log::LogIndex,
    settlement::BatchNumber,
    speculation::{Chunk, ChunkHeader, Trace},
};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Recording, State, WriteCoalescer};
use keelhaul_workload::{Params, Workload};

use super::*;

const EXECUTOR: NodeId = NodeId { role: Role::Executor, index: 0 };
const ARCHIVE: NodeId = NodeId { role: Role::Archive, index: 0 };
const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const BOND: AssetId = AssetId(2);

/// Notes the roles that were sent traces or roots.
#[derive(Default)]
struct TestIo {
    now: Cell<Time>,
    /// How far the clock moves each time that it is read.
    step: Duration,
    served: Vec<Role>,
    /// The first transaction of each chunk whose traces were sent.
    chunks_done: Vec<Seq>,
    /// And of each that was claimed.
    claimed: Vec<Seq>,
    traces: Vec<Trace>,
    /// The transactions whose times were sent.
    timed: Vec<Seq>,
    /// The archives that were asked for a checkpoint.
    asked_for_checkpoint: Vec<NodeId>,
}

impl Io for TestIo {
    fn now(&self) -> Time {
        self.now.replace(self.now.get() + self.step)
    }

    fn send(&mut self, to: NodeId, message: Message) {
        if let Message::Speculation(SpeculationMessage::Traces(traces)) = &message {
            self.chunks_done.push(traces.header.first);
            self.traces.extend(traces.traces.iter());
            self.timed.extend(traces.traces.split_times().1.iter().map(|time| time.seq));
        }
        if let Message::Speculation(SpeculationMessage::Claim(header)) = &message {
            self.claimed.push(header.first);
        }
        if let Message::Archive(ArchiveMessage::GetCheckpoint(_)) = message {
            self.asked_for_checkpoint.push(to);
        }
        if let Message::Speculation(SpeculationMessage::Traces(_))
        | Message::Archive(ArchiveMessage::Roots(_)) = message
        {
            self.served.push(to.role);
        }
    }

    fn waker(&self) -> Waker {
        Arc::new(Unpark(std::thread::current())).into()
    }

    fn random(&mut self) -> u64 {
        0
    }
}

struct Unpark(std::thread::Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn executor() -> Executor {
    let nodes = vec![EXECUTOR, ARCHIVE, RESOLVER];
    Executor::new(
        EXECUTOR,
        &Topology { nodes, shards: 1, slot: Duration::from_secs(1), ..Topology::default() },
    )
}

/// The catalog is built in the whole shard's state, so any write can go there.
fn checkpoint(shard: Shard, position: Position, writes: Packed<Write>) -> Message {
    let page = Page {
        checkpoint: CheckpointId { index: position.index, layout: 0 },
        in_place_of: None,
        position,
        number: 0,
        count: 1,
        memory_bytes: 0,
        pieces: vec![(Section::Catalog, Piece::Writes(writes))],
        registry: Vec::new(),
    };
    ArchiveMessage::Page(shard, Box::new(page)).into()
}

fn load(executor: &mut Executor, shard: Shard, writes: Packed<Write>, io: &mut TestIo) {
    executor.receive(ARCHIVE, checkpoint(shard, Position::default(), writes), io).unwrap();
}

fn chunk(first: u64, operations: &[Operation]) -> Chunk {
    let by_venue = |operation: &Operation| Transaction { by: BrokerId::VENUE, operation: operation.clone() };
    let transactions = (first..).map(Seq).zip(operations.iter().map(by_venue)).collect();
    let header = ChunkHeader {
        resolver: RESOLVER,
        number: first,
        first: Seq(first),
        last: Seq(first + 1),
        count: 2,
        cost: 0,
        is_leading: true,
    };
    let (predictions, doubts) = Default::default();
    Chunk { header, transactions, predictions, doubts, sources: vec![EXECUTOR] }
}

/// The writes that set up a small venue, which has rule 1 installed.
fn venue() -> Packed<Write> {
    let (mut state, mut changes) = (State::genesis(Shard::WHOLE), WriteCoalescer::default());
    let mut tracer = Runner::new();
    for transaction in Workload::new(Params::named("close", 100, 1)).setup() {
        keelhaul_clearing::execute(
            &transaction,
            &mut Recording::new(&mut state, |write| changes.push(write)),
            &mut tracer,
        );
    }
    changes.take()
}

/// Puts rule 1 on a bond, and then moves that bond.
fn calls_to_a_rule() -> [Operation; 2] {
    let transfer =
        Movement::Transfer { from: AccountId(1), to: AccountId(2), asset: BOND, amount: Amount(1) };
    [Operation::set_rule(BOND, RuleId(1), Amount(1)), Operation::Move(transfer)]
}

/// The order in which an executor serves two chunks and a batch that has waited so long to be hashed.
fn order_of_service(waited: Duration) -> Vec<Role> {
    let (mut executor, mut io) = (executor(), TestIo { now: waited.into(), ..TestIo::default() });
    load(&mut executor, Shard::WHOLE, Packed::default(), &mut io);
    for first in [1, 2] {
        executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk(first, &[])).into(), &mut io).unwrap();
    }
    while executor.advance(&mut io).unwrap() <= waited {}
    io.served
}

#[test]
fn chunks_go_ahead_of_hashing_until_it_is_late() {
    assert_eq!(order_of_service(Duration::ZERO), [Role::Resolver, Role::Resolver, Role::Archive]);
    assert_eq!(order_of_service(UPKEEP_DELAY_MAX), [Role::Resolver, Role::Archive, Role::Resolver]);
}

#[test]
fn a_job_ends_with_the_shard_that_it_began_on() {
    // With so slow a clock, each turn runs one transaction.
    let (mut executor, mut io) = (executor(), TestIo { step: SPECULATION_SLICE, ..TestIo::default() });
    load(&mut executor, Shard::WHOLE, venue(), &mut io);
    let [set_rule, call] = calls_to_a_rule();
    let chunk = chunk(1, &[set_rule, call.clone(), call]);
    executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk).into(), &mut io).unwrap();
    executor.advance(&mut io).unwrap();
    assert_eq!((executor.runs.len(), executor.context.counts.speculated), (1, 1));

    // The new shard's checkpoint is from before the rule was installed.
    let shard = Shard { index: 0, count: 2 };
    executor.receive(RESOLVER, SpeculationMessage::Adopt(shard).into(), &mut io).unwrap();
    load(&mut executor, shard, Packed::default(), &mut io);
    for _ in 0..5 {
        executor.advance(&mut io).unwrap();
    }
    assert!(!io.served.contains(&Role::Resolver));
}

#[test]
fn a_chunk_is_served_whatever_the_shard_lacks() {
    let (mut executor, mut io) = (executor(), TestIo::default());
    let shard = Shard { index: 1, count: 256 };
    executor.receive(RESOLVER, SpeculationMessage::Adopt(shard).into(), &mut io).unwrap();
    let assets_alone = venue().iter().filter(|write| matches!(write, Write::Asset { .. })).collect();
    load(&mut executor, shard, assets_alone, &mut io);

    // The asset's rule is not there, and the chunk names nobody to fetch balances from.
    let chunk = Chunk { sources: Vec::new(), ..chunk(1, &calls_to_a_rule()[1..]) };
    executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk).into(), &mut io).unwrap();
    let cells = [Some((Default::default(), Amount(1))); 2].iter().collect();
    executor.receive(RESOLVER, SpeculationMessage::Fetched { id: 0, cells }.into(), &mut io).unwrap();
    executor.advance(&mut io).unwrap();
    assert!(io.served.contains(&Role::Resolver));
}

#[test]
fn chunks_that_the_shard_already_reflects_go_last() {
    let (mut executor, mut io) = (executor(), TestIo::default());
    load(&mut executor, Shard::WHOLE, Packed::default(), &mut io);
    let end = Position { index: LogIndex(1), seq: Seq(100), ..Position::default() };
    let deltas = vec![Delta { previous: Default::default(), end, writes: Packed::default() }];
    let deltas = ArchiveMessage::Deltas { shard: Shard::WHOLE, after: LogIndex(0), deltas };
    executor.receive(ARCHIVE, deltas.into(), &mut io).unwrap();
    for first in [50, 300, 200] {
        executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk(first, &[])).into(), &mut io).unwrap();
    }
    for _ in 0..3 {
        executor.advance(&mut io).unwrap();
    }
    assert_eq!(io.chunks_done, [200, 300, 50].map(Seq));
}

#[test]
fn a_delta_that_follows_another_history_stops_it() {
    let (mut executor, mut io) = (executor(), TestIo::default());
    load(&mut executor, Shard::WHOLE, Packed::default(), &mut io);
    let end = Position { index: LogIndex(1), ..Position::default() };
    let deltas = vec![Delta {
        previous: keelhaul_protocol::chain::ChainHash([1; 32]),
        end,
        writes: Packed::default(),
    }];
    let deltas = ArchiveMessage::Deltas { shard: Shard::WHOLE, after: LogIndex(0), deltas };
    let failure = executor.receive(ARCHIVE, deltas.into(), &mut io).unwrap_err();
    assert!(failure.to_string().contains("archive-0 is of another history"));
}

/// An executor that began at batch 9 hears the `live` archives twice a second, and each of the `stuck` ones asks it
/// for a batch from some second on. Gives the archive from which it then loads its shard again, if it does.
fn source_of_reload(batch: u64, live: &[u16], stuck: &[(u16, u32)]) -> Option<u16> {
    let archive = |index| NodeId { role: Role::Archive, index };
    let nodes = vec![EXECUTOR, archive(0), archive(1), archive(2)];
    let mut executor = Executor::new(EXECUTOR, &Topology { nodes, shards: 1, ..Topology::default() });
    let io = &mut TestIo::default();
    let position =
        Position { index: LogIndex(90), seq: Seq(900), batch: BatchNumber(9), ..Position::default() };
    executor.receive(ARCHIVE, checkpoint(Shard::WHOLE, position, Packed::default()), io).unwrap();
    for half_second in 0..120 {
        io.now.set(Duration::from_millis(500) * half_second);
        for &index in live {
            executor.receive(archive(index), ArchiveMessage::Status(Box::default()).into(), io).unwrap();
        }
        for &(index, _) in stuck.iter().filter(|(_, second)| half_second >= 2 * second) {
            executor
                .receive(archive(index), ArchiveMessage::GetRoots(BatchNumber(batch)).into(), io)
                .unwrap();
        }
        while executor.advance(io).unwrap() <= io.now.get() {}
        if let Some(asked) = io.asked_for_checkpoint.first() {
            return Some(asked.index);
        }
    }
    None
}

#[test]
fn roots_that_no_live_archive_has_are_made_again_whenever_each_began_to_ask() {
    for second in 0..12 {
        assert!(source_of_reload(3, &[1, 2], &[(1, 0), (2, second)]).is_some(), "{second} s apart");
    }
}

#[test]
fn missing_roots_are_made_from_the_checkpoint_of_an_archive_that_lacks_them() {
    assert_eq!(source_of_reload(3, &[2], &[(2, 0)]), Some(2));
}

/// The checkpoint may lie some entries after the seal, and the archives take no roots that name another place in the log.
#[test]
fn the_roots_of_a_checkpoints_own_batch_are_made_again_too_if_the_archives_go_on_asking() {
    assert_eq!(source_of_reload(9, &[2], &[(2, 0)]), Some(2));
    assert_eq!(source_of_reload(10, &[2], &[(2, 0)]), None);
}

#[test]
fn one_archive_that_lags_is_left_to_get_old_roots_from_its_peers() {
    assert_eq!(source_of_reload(3, &[0, 1, 2], &[(2, 0)]), None);
    assert_eq!(source_of_reload(3, &[1, 2], &[(2, 0)]), None);
}

#[test]
fn an_executor_stops_when_its_shard_is_at_a_level_that_it_does_not_know() {
    let level = keelhaul_clearing::FeatureLevel(u16::MAX);
    let writes = [Write::FeatureLevel(level)].iter().collect();
    let message = checkpoint(Shard::WHOLE, Position::default(), writes);
    let failure = executor().receive(ARCHIVE, message, &mut TestIo::default()).unwrap_err();
    assert!(failure.to_string().contains("feature level 65535"), "{failure}");
}

#[test]
fn a_chunk_is_claimed_unless_it_is_short_and_starts_at_once() {
    let (mut executor, mut io) = (executor(), TestIo::default());
    executor.resolvers.push(NodeId { index: 1, ..RESOLVER });
    load(&mut executor, Shard::WHOLE, Packed::default(), &mut io);
    for turn in [&[(1, 0), (3, 0)][..], &[(5, UNCLAIMED_COST_MAX + 1)], &[(7, UNCLAIMED_COST_MAX)]] {
        for &(first, cost) in turn {
            let mut chunk = chunk(first, &[]);
            chunk.header.cost = cost;
            executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk).into(), &mut io).unwrap();
        }
        while executor.advance(&mut io).unwrap() == Time::ZERO {}
    }
    assert_eq!(io.claimed, [Seq(3), Seq(5)]);
}

#[test]
fn the_resolvers_are_told_what_slow_calls_took() {
    let (mut executor, mut io) = (executor().with_rule_threads().unwrap(), TestIo::default());
    load(&mut executor, Shard::WHOLE, venue(), &mut io);
    // It counts to 1,350,000.
    let install = br#"{"op":"install_rule","by":0,"rule":99,
        "wasm":"AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoaARgBAX8DQCAHQQFqIgdB8LLSAEkNAAtCAAs="}"#;
    let install = keelhaul_clearing::json::parse(install, None).unwrap().operation;
    let [_, call] = calls_to_a_rule();
    let chunk = chunk(1, &[install, Operation::set_rule(BOND, RuleId(99), Amount(1)), call]);
    executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk).into(), &mut io).unwrap();
    while executor.advance(&mut io).unwrap() <= io.now() {}
    assert_eq!(io.timed, [Seq(3)]);
}

#[test]
fn helpers_change_no_trace_and_the_last_of_them_wakes_the_node() {
    let traces_with = |cores: usize| {
        let (mut executor, mut io) = (executor(), TestIo::default());
        executor.shard_follower.helpers = Helpers::for_cores(cores.try_into().unwrap()).unwrap().into();
        load(&mut executor, Shard::WHOLE, venue(), &mut io);
        let [set_rule, call] = calls_to_a_rule();
        for first in (1..20_000).step_by(100) {
            let mut chunk = chunk(first, &[vec![set_rule.clone()], vec![call.clone(); 99]].concat());
            (chunk.header.count, chunk.header.cost) = (99, 100_000_000);
            executor.receive(RESOLVER, SpeculationMessage::Chunk(chunk).into(), &mut io).unwrap();
            while !executor.runs.is_empty() {
                if executor.advance(&mut io).unwrap() > io.now() && !executor.runs.is_empty() {
                    std::thread::park();
                }
            }
        }
        io.traces
    };
    let alone = traces_with(1);
    assert_eq!(alone.len(), 200 * 99);
    assert!(traces_with(4) == alone);
}
