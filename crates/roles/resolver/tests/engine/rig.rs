//! Sequencers, archives, resolvers and executors in a simulated world, fed by the simplest possible gateway.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_archive::Archive;
use keelhaul_clearing::{Notes, Outcome, Packed, Seq, Transaction};
use keelhaul_disk::SimulatedDisk;
use keelhaul_executor::Executor;
use keelhaul_protocol::{
    Fatal, Hash, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    keys::{HaltKey, KeyGrant, KeyProof},
    log::{Bundle, Channel, LogIndex, LogMessage, Proposal, Request},
    results::ResultMessage,
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_resolver::{Reads, Resolver, Settings, Workers};
use keelhaul_sequencer::Sequencer;
use keelhaul_sim_world::World;
use keelhaul_state::Serial;

pub const TIMEOUT: Duration = Duration::from_secs(120);
const GATEWAY: NodeId = node(Role::Gateway, 0);
const CHANNEL: Channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };

pub const fn node(role: Role, index: u16) -> NodeId {
    NodeId { role, index }
}

/// Proposes bundles until they are answered, and asks for the root of the last transaction's batch.
#[derive(smart_default::SmartDefault)]
struct Feeder {
    #[default(16)]
    in_flight_max: u64,
    topology: Topology,
    bundles: Vec<Packed<Transaction>>,
    answers: BTreeMap<u64, Packed<Outcome>>,
    /// When each bundle was queued, and how long those that are answered waited for it.
    queued_at: Vec<Time>,
    waits: Vec<Duration>,
    answered: u64,
    /// How many of the bundles' transactions are to get no sequence number.
    in_vain: u64,
    sent: u64,
    retry_at: Time,
    root: Option<(Seq, Hash)>,
}

impl Feeder {
    fn tell(&self, role: Role, message: impl Into<Message>, io: &mut dyn Io) {
        let message = message.into();
        self.topology.of(role).for_each(|node| io.send(node, message.clone()));
    }
}

impl Node for Feeder {
    fn receive(&mut self, _: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Results(ResultMessage::Results(answers)) => {
                for answer in answers {
                    if !self.answers.contains_key(&answer.number) {
                        self.waits.push(io.now() - self.queued_at[answer.number as usize]);
                    }
                    let first = self.answers.entry(answer.number).or_insert_with(|| answer.outcomes.clone());
                    assert_eq!(*first, answer.outcomes, "resolvers agree");
                }
            }
            Message::Archive(ArchiveMessage::LookupResult {
                result: LookupResult::HeaderOf(Some(header)),
                ..
            }) => {
                self.root = Some((header.last, header.root));
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        while self.answers.contains_key(&self.answered) {
            self.answered += 1;
        }
        if io.now() >= self.retry_at {
            (self.sent, self.retry_at) = (self.answered, io.now() + Duration::from_millis(50));
            self.tell(Role::Resolver, ResultMessage::Resend { channel: CHANNEL, from: self.answered }, io);
            let last = Seq(self.bundles.iter().map(|bundle| bundle.len() as u64).sum::<u64>() - self.in_vain);
            self.tell(Role::Archive, ArchiveMessage::Lookup { id: 0, lookup: Lookup::HeaderOf(last) }, io);
        }
        while self.sent < self.answered + self.in_flight_max
            && let Some(transactions) = self.bundles.get(self.sent as usize).cloned()
        {
            let request = Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None };
            let bundle = Bundle::new(CHANNEL, self.sent, [(request, venue_key())]);
            self.tell(
                Role::Sequencer,
                LogMessage::Propose(Proposal { first_uncommitted: self.answered, bundles: vec![bundle] }),
                io,
            );
            self.sent += 1;
        }
        Ok(self.retry_at)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

pub struct Rig {
    pub world: World,
    pub topology: Topology,
    /// For resolvers that are started from now on.
    pub settings: Settings,
    /// The same for archives.
    pub archive_settings: keelhaul_archive::Settings,
    log: Vec<Transaction>,
}

impl Rig {
    pub fn new(seed: u64, executors: u16) -> Self {
        Self::with(seed, executors, |_| {})
    }

    /// Even the cheapest rule is speculated on, in chunks of a few transactions. An odd seed has executors fetch
    /// what they read. `adjust` may change any of that.
    pub fn with(seed: u64, executors: u16, adjust: impl FnOnce(&mut Settings)) -> Self {
        let counts =
            [(Role::Sequencer, 3), (Role::Resolver, 2), (Role::Executor, executors), (Role::Archive, 3)];
        let nodes =
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| node(role, index)));
        let nodes = std::iter::once(GATEWAY).chain(nodes).collect();
        let topology = Topology {
            nodes,
            shards: (executors / 2).clamp(1, 8),
            slot: Duration::from_millis(1200),
            ..Topology::default()
        };
        let mut settings = Settings {
            speculation_cost_min: 0,
            chunk_cost_min: 100_000,
            reads: [Reads::Inlined, Reads::Fetched][seed as usize % 2],
            parallel_transactions_min: 4,
            sharded_bytes_min: 0,
            block_buffer_bytes: 0,
            ..Settings::default()
        };
        adjust(&mut settings);
        let (world, archive_settings) = (World::new(seed), keelhaul_archive::Settings::small());
        let mut rig = Self { world, topology: topology.clone(), settings, archive_settings, log: Vec::new() };
        topology.nodes.iter().for_each(|&id| rig.start(id));
        rig.wait_for("every executor", |rig| rig.total("executors_usable") == 2 * u64::from(executors));
        rig
    }

    /// Starts a node, with an empty disk if it has one.
    pub fn start(&mut self, id: NodeId) {
        let (topology, disk) = (&self.topology, Box::new(SimulatedDisk::new()));
        match id.role {
            Role::Sequencer => {
                if self.world.now().is_zero() {
                    StoppedLog::bootstrap(disk.clone()).unwrap();
                }
                self.world.start(
                    id,
                    Sequencer::new(id, topology, Default::default(), "venue", HaltKey([0; 32]), disk)
                        .unwrap(),
                );
            }
            Role::Archive => {
                self.world.start(
                    id,
                    Archive::new(
                        id,
                        topology,
                        self.archive_settings,
                        disk,
                        keelhaul_store::VenueStore::simulated(&Default::default()),
                    )
                    .unwrap(),
                );
            }
            Role::Resolver => {
                // The two resolvers have different numbers of cores, and must still agree.
                let cores = [4, 1][usize::from(id.index)].try_into().unwrap();
                let workers = Workers::simulated(cores, self.log.len() as u64);
                let keys =
                    [(venue_key().key_id(), KeyGrant::full(keelhaul_clearing::BrokerId::VENUE))].into();
                self.world.start(id, Resolver::new(id, topology, self.settings, keys, workers));
            }
            Role::Executor => self.world.start(id, Executor::new(id, topology)),
            _ => self.world.start(id, Feeder { topology: topology.clone(), ..Feeder::default() }),
        }
    }

    fn feeder(&self) -> &Feeder {
        self.world.node(GATEWAY).unwrap()
    }

    pub fn wait_for(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let deadline = self.world.now() + TIMEOUT;
        while !done(self) {
            assert!(self.world.now() < deadline, "gave up waiting for {what}");
            self.world.run_for(Duration::from_millis(1));
        }
    }

    /// Queues transactions in bundles of `size`.
    pub fn send(&mut self, transactions: impl IntoIterator<Item = Transaction>, size: usize) {
        let before = self.log.len();
        self.log.extend(transactions);
        let bundles = self.log[before..].chunks(size).map(|bundle| bundle.iter().collect::<Packed<_>>());
        self.world.call(GATEWAY, |feeder: &mut Feeder, io| {
            feeder.bundles.extend(bundles);
            feeder.queued_at.resize(feeder.bundles.len(), io.now());
        });
    }

    /// Queues one bundle, which is to get no sequence numbers.
    pub fn send_in_vain(&mut self, transactions: Vec<Transaction>) {
        let before = self.log.len();
        let count = transactions.len() as u64;
        self.send(transactions, usize::MAX);
        self.world.call(GATEWAY, |feeder: &mut Feeder, _| feeder.in_vain += count);
        self.log.truncate(before);
    }

    /// The longest that a bundle has waited since this was last asked, on the simulated clock.
    pub fn take_longest_wait(&mut self) -> Duration {
        self.take_waits().pop().unwrap_or_default()
    }

    /// The same for every bundle, shortest first.
    pub fn take_waits(&mut self) -> Vec<Duration> {
        self.wait_for_answers();
        let take = |feeder: &mut Feeder, _: &mut dyn Io| std::mem::take(&mut feeder.waits);
        let mut waits = self.world.call(GATEWAY, take).unwrap();
        waits.sort_unstable();
        waits
    }

    /// From now on, each bundle is proposed at once, however many are unanswered.
    pub fn open_loop(&mut self) {
        self.world.call(GATEWAY, |feeder: &mut Feeder, _| feeder.in_flight_max = u32::MAX.into());
    }

    pub fn wait_for_answers(&mut self) {
        self.wait_for("the answers", |rig| rig.feeder().answered == rig.feeder().bundles.len() as u64);
    }

    /// Waits until all is answered and hashed, holds it against serial execution, and gives the outcomes.
    pub fn check(&mut self) -> Vec<Outcome> {
        self.wait_for_answers();
        let last = Seq(self.log.len() as u64);
        self.wait_for("the root", |rig| rig.feeder().root.is_some_and(|(seq, _)| seq == last));
        let mut serial = Serial::new();
        let outcomes: Vec<_> = self.feeder().answers.values().flat_map(Packed::iter).collect();
        assert!(outcomes == serial.execute_all(&self.log), "the results are not the serial ones");
        assert_eq!(self.feeder().root, Some((last, serial.root())));
        outcomes
    }

    /// Has the sequencers prune nearly all that a majority of the archives holds, as if it were final.
    pub fn prune_log(&mut self) {
        for (archive, report) in self.reports(Role::Archive).collect::<Vec<_>>() {
            let release = LogMessage::Release(LogIndex(report.metric("stored_index").saturating_sub(1)));
            (0..3).for_each(|index| {
                self.world.send(archive, node(Role::Sequencer, index), release.clone().into())
            });
        }
        self.wait_for("pruning", |rig| {
            rig.reports(Role::Sequencer).all(|(_, report)| report.metric("log_pruned_index") > 0)
        });
    }

    pub fn is_ready(&self, id: NodeId) -> bool {
        self.world.report(id).is_some_and(|report| report.is_ready())
    }

    /// Cuts a node off, both ways, from every node of some roles.
    pub fn cut_off(&mut self, id: NodeId, roles: &[Role]) {
        for other in self.topology.nodes.iter().copied().filter(|other| roles.contains(&other.role)) {
            self.world.cut(id, other);
            self.world.cut(other, id);
        }
    }

    pub fn reports(&self, role: Role) -> impl Iterator<Item = (NodeId, Report)> {
        self.topology.of(role).filter_map(|id| Some((id, self.world.report(id)?)))
    }

    /// One node's metric.
    pub fn metric(&self, id: NodeId, name: &str) -> u64 {
        self.world.report(id).unwrap().metric(name)
    }

    /// A metric, summed over resolvers and executors.
    pub fn total(&self, name: &str) -> u64 {
        self.reports(Role::Resolver)
            .chain(self.reports(Role::Executor))
            .filter(|(_, report)| report.metrics.iter().any(|metric| metric.name == name))
            .map(|(_, report)| report.metric(name))
            .reduce(|sum, value| sum + value)
            .unwrap_or_else(|| panic!("no node has the metric {name}"))
    }

    pub fn reruns(&self) -> u64 {
        let causes = ["arguments", "balance", "predicate", "record"];
        causes.iter().map(|cause| self.total(&format!("reruns_{cause}_total"))).sum()
    }
}

pub fn venue_key() -> KeyProof {
    KeyProof::of("venue")
}
