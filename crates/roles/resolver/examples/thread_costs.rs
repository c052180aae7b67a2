//! What a transaction costs a resolver's own thread, from a committed entry to its block, without sockets or executors.
//!
//!     cargo run --release -p keelhaul-resolver --example thread_costs -- --workload national --accounts 30000000 --ruled-percent 0
//!
//! It takes any workload's flags. Each request has an id and its broker's key. Times are the thread's processor time.
//! Set `MIMALLOC_ALLOW_THP=0`, as a resolver does for itself, or the heap's huge pages make the longest turns.

use std::{
    collections::VecDeque,
    num::NonZero,
    sync::Arc,
    task::{Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};

use clap::Parser;
use keelhaul_clearing::{BrokerId, Notes, Transaction};
use keelhaul_protocol::{
    Io, Message, Node, NodeId, RequestId, Role, Shard, Time, Timestamp, Topology,
    archive::{ArchiveMessage, ArchiveStatus},
    checkpoint::{CheckpointId, Page},
    keys::{KeyGrant, KeyProof},
    log::{Bundle, Channel, Command, LogEntry, LogIndex, LogMessage, Reference, Request, rulings::Ruling},
    speculation::SpeculationMessage,
};
use keelhaul_resolver::{Resolver, Settings, Workers};
use keelhaul_workload::{Name, Params, Workload};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The log's time passes as it would at this rate, which decides how many ids are alive.
const TRANSACTIONS_PER_MS: u64 = 300;

#[derive(Parser)]
struct Flags {
    /// The workload
    #[arg(long)]
    workload: Name,
    #[command(flatten)]
    params: Params,
    /// How many transactions each measurement takes
    #[arg(long, default_value_t = 1_000_000)]
    txs: usize,
    /// How many of them make an entry of the log
    #[arg(long, default_value_t = 150)]
    entry: usize,
    /// How many entries arrive at once, in each measurement
    #[arg(long, value_delimiter = ',', default_value = "2,200,6000")]
    bursts: Vec<usize>,
    /// The resolver's cores
    #[arg(long, default_value = "4")]
    cores: NonZero<usize>,
    /// The setting of that name
    #[arg(long, default_value_t = Settings::default().parallel_transactions_min)]
    parallel_transactions_min: usize,
}

fn time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("clocks count upwards")
}

fn node(role: Role) -> NodeId {
    NodeId { role, index: 0 }
}

/// Drops every message, but learns from the heartbeats which blocks an archive would have, and keeps
/// the roster that is proposed.
struct Outside(LogIndex, Option<Ruling>, Waker);

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Io for Outside {
    fn now(&self) -> Time {
        time(ClockId::Monotonic)
    }

    fn send(&mut self, _: NodeId, message: Message) {
        match message {
            Message::Speculation(SpeculationMessage::Heartbeat(heartbeat)) => self.0 = heartbeat.finished,
            Message::Log(LogMessage::ProposeRuling(_, roster @ Ruling::Roster(_))) => self.1 = Some(roster),
            _ => {}
        }
    }

    fn waker(&self) -> Waker {
        self.2.clone()
    }

    fn random(&mut self) -> u64 {
        rand::random()
    }
}

struct Rig {
    resolver: Resolver,
    outside: Outside,
    keys: Vec<KeyProof>,
    entry_count: u64,
    transaction_count: u64,
}

impl Rig {
    fn tell(&mut self, from: Role, message: impl Into<Message>) {
        self.resolver.receive(node(from), message.into(), &mut self.outside).expect("there is one history");
    }

    fn entry(&mut self, transactions: &[Transaction]) -> LogEntry {
        self.transaction_count += transactions.len() as u64;
        let now = (1 << 40) + self.transaction_count / TRANSACTIONS_PER_MS;
        let requests = transactions.chunk_by(|one, next| one.by == next.by).map(|request| {
            let reference = Some(Reference::Id(request[0].by, RequestId::new(now, rand::random())));
            let submission = Request::Submit {
                reference,
                transactions: request.iter().collect(),
                notes: Notes::NONE,
                recall: None,
            };
            (submission, self.keys[usize::from(request[0].by.0)])
        });
        let channel = Channel { gateway: node(Role::Gateway), nonce: 1, opened: LogIndex(0) };
        let bundle = Bundle { time: Timestamp(now), ..Bundle::new(channel, self.entry_count - 2, requests) };
        self.entry_count += 1;
        LogEntry { link: None, command: Command::Bundle(bundle) }
    }

    fn measure(
        &mut self,
        name: &str,
        mut transactions: impl Iterator<Item = Transaction>,
        entry: usize,
        burst: usize,
    ) {
        let (before, mut turns, mut elapsed) = (self.transaction_count, Vec::new(), Duration::ZERO);
        while let next @ [_, ..] = &Vec::from_iter(transactions.by_ref().take(entry * burst))[..] {
            let mut pushes =
                VecDeque::from_iter(next.chunks(entry).map(|transactions| LogMessage::Entries {
                    epoch: Default::default(),
                    first: LogIndex(self.entry_count + 1),
                    entries: vec![self.entry(transactions).into()],
                }));
            let arrived = self.outside.now();
            loop {
                let began = time(ClockId::ThreadCPUTime);
                // A turn takes in only so much from the sockets.
                pushes.drain(..pushes.len().min(500)).for_each(|push| self.tell(Role::Sequencer, push));
                let status =
                    ArchiveStatus { durable: self.outside.0, is_whole: true, ..ArchiveStatus::default() };
                self.tell(Role::Archive, ArchiveMessage::Status(Box::new(status)));
                let wake = self.resolver.advance(&mut self.outside).expect("there is one history");
                turns.push(time(ClockId::ThreadCPUTime) - began);
                let now = self.outside.now();
                if wake > now && pushes.is_empty() {
                    if self.resolver.report().metric("executed_seq") == self.transaction_count {
                        break elapsed += now - arrived;
                    }
                    assert!(now < arrived + Duration::from_secs(60), "every transaction is executed");
                    thread::park_timeout(wake - now);
                }
            }
        }
        let (count, total) = (self.transaction_count - before, turns.iter().sum::<Duration>());
        println!(
            "{name}: {count} transactions in {total:.1?}, {} ns each, and {} by the clock; the longest turn {:.1?}",
            total.as_nanos() / u128::from(count),
            elapsed.as_nanos() / u128::from(count),
            turns.iter().max().expect("there was a turn"),
        );
    }
}

fn main() {
    let Flags { workload: name, params, txs, entry, bursts, cores, parallel_transactions_min } =
        Flags::parse();
    let keys = Vec::from_iter((0..=u16::MAX).map(|broker| KeyProof::of(&broker.to_string())));
    let keyring =
        keys.iter().zip(0..=u16::MAX).map(|(key, broker)| (key.key_id(), KeyGrant::full(BrokerId(broker))));
    let mut nodes = [Role::Gateway, Role::Sequencer, Role::Archive, Role::Resolver].map(node).to_vec();
    nodes.push(NodeId { role: Role::Resolver, index: 1 });
    let resolver = Resolver::new(
        node(Role::Resolver),
        &Topology { nodes, ..Topology::default() },
        Settings { parallel_transactions_min, ..Settings::default() },
        keyring.collect(),
        Workers::threads(cores).expect("threads can be started"),
    );
    let mut rig = Rig {
        resolver,
        outside: Outside(LogIndex(0), None, Arc::new(Unpark(thread::current())).into()),
        keys,
        entry_count: 2,
        transaction_count: 0,
    };
    let empty = Page {
        checkpoint: CheckpointId { index: LogIndex(0), layout: 0 },
        in_place_of: None,
        position: Default::default(),
        number: 0,
        count: 1,
        memory_bytes: 0,
        pieces: Vec::new(),
        registry: Vec::new(),
    };
    rig.tell(Role::Archive, ArchiveMessage::Page(Shard::WHOLE, Box::new(empty)));
    let switch = LogEntry { link: None, command: Command::SwitchBlocks }.into();
    rig.tell(
        Role::Sequencer,
        LogMessage::Entries { epoch: Default::default(), first: LogIndex(1), entries: vec![switch] },
    );
    while rig.outside.1.is_none() {
        rig.resolver.advance(&mut rig.outside).expect("there is one history");
    }
    let roster =
        rig.outside.1.take().map(|roster| LogEntry { link: None, command: Command::Ruling(roster) }.into());
    rig.tell(
        Role::Sequencer,
        LogMessage::Entries {
            epoch: Default::default(),
            first: LogIndex(2),
            entries: Vec::from_iter(roster),
        },
    );

    let workload = Workload::new(Params { name, ..params });
    rig.measure("set-up", workload.setup(), 500, 50);
    let mut traffic = workload.traffic();
    for burst in bursts {
        rig.measure(&format!("bursts of {burst}"), traffic.by_ref().take(txs), entry, burst);
    }
}
