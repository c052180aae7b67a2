//! The executor, which speculates, serves its shard to the others, and hashes it at each seal.
//!
//! Each chunk becomes a `chunk_run`, each `pass` of which runs its rules on a `speculative_view` of the state. The executor holds one
//! `versioned_shard`, which the `shard_follower` keeps current from an archive. The `root_publisher` hands out the
//! shard's roots and proofs, and a `survey` searches it for a clerk.

mod chunk_run;
mod pass;
mod root_publisher;
mod shard_follower;
mod speculative_view;
mod survey;
#[cfg(test)]
mod tests;
mod versioned_shard;
mod warm_up;

use std::{collections::VecDeque, num::NonZero, time::Duration};

use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Shard, Time, Topology,
    archive::ArchiveMessage,
    clerical::{ClerkMessage, Survey},
    log::{LogIndex, LogMessage},
    settlement::BatchNumber,
    speculation::{ExecutorStatus, SpeculationMessage},
    timing::{self, CatchUp, HEALTHY_LAG_MAX, Periodic},
};

pub use self::survey::survey;
use self::{
    chunk_run::{ChunkRun, RunContext},
    pass::Helpers,
    root_publisher::RootPublisher,
    shard_follower::ShardFollower,
    warm_up::WarmUp,
};

/// Other executors' reads wait this long at most, or for one rule.
const SPECULATION_SLICE: Duration = Duration::from_millis(1);
/// On one core, folding and hashing give way to chunks until they are this late. Then the two take turns.
const UPKEEP_DELAY_MAX: Duration = Duration::from_millis(200);
/// A chunk that starts at once and costs no more is done within some 2 ms, so its traces will do for a claim.
const UNCLAIMED_COST_MAX: u64 = 8_000_000;
/// More than the resolvers give one executor at a time.
const RUNS_MAX: usize = 12;
/// How often an executor goes back to its preferred archive, so that the load stays spread over them.
const REBALANCE_PERIOD: Duration = Duration::from_secs(20);

/// The executor role.
pub struct Executor {
    resolvers: Vec<NodeId>,
    shard_follower: ShardFollower,
    root_publisher: RootPublisher,
    /// Whether it has followed and hashed its shard as far as the archives have come.
    catch_up: CatchUp<(LogIndex, BatchNumber)>,
    runs: VecDeque<ChunkRun>,
    context: RunContext,
    warm_up: WarmUp,
    status: Periodic,
    rebalance: Periodic,
}

impl Executor {
    /// An executor that has yet to load its shard.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let shard = Shard { index: id.index % topology.shards, count: topology.shards };
        Self {
            resolvers: topology.of(Role::Resolver).collect(),
            shard_follower: ShardFollower::new(shard, ReplicaClient::new(id, Role::Archive, topology)),
            root_publisher: RootPublisher::default(),
            catch_up: CatchUp::default(),
            runs: VecDeque::new(),
            context: RunContext::default(),
            warm_up: WarmUp::default(),
            status: Periodic::new(timing::EXECUTOR_HEARTBEAT_PERIOD),
            rebalance: Periodic::new(REBALANCE_PERIOD),
        }
    }

    /// Has its shard hashed on a background thread, as on a real machine.
    #[must_use]
    pub fn with_hashing_thread(mut self) -> Self {
        self.shard_follower.is_simulated = false;
        self
    }

    /// Has large chunks run and deltas folded on all the cores that this process may use, up to 8, and has their calls timed.
    pub fn with_rule_threads(mut self) -> std::io::Result<Self> {
        const CORES_MAX: NonZero<usize> = NonZero::new(8).unwrap();
        let cores = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
        self.shard_follower.helpers = Helpers::for_cores(cores.min(CORES_MAX))?.into();
        self.context.has_clock = true;
        Ok(self)
    }

    fn reload(&mut self, shard: Shard) {
        tracing::info!(shard = shard.index, "loading a shard afresh");
        self.shard_follower.reload(shard);
        self.root_publisher = RootPublisher::default();
        self.catch_up.start_over();
    }

    fn on_speculation(&mut self, from: NodeId, message: SpeculationMessage, io: &mut dyn Io) {
        let own = self.shard_follower.shard();
        let (message, rows) = match message {
            SpeculationMessage::ChunkWithRows(chunk, rows) => (SpeculationMessage::Chunk(*chunk), rows),
            other => (other, Default::default()),
        };
        match (message, self.shard_follower.loaded_mut()) {
            (SpeculationMessage::Chunk(chunk), Some(held)) => {
                // After a pause, the oldest are those that the resolver has given up on.
                if self.runs.len() == RUNS_MAX {
                    self.runs.pop_front();
                }
                // What the shard already reflects comes from a resolver that was away, and is no news to another.
                let is_old = chunk.header.last <= held.head().seq;
                let audience = if is_old { vec![from] } else { self.resolvers.clone() };
                let run = ChunkRun::start(chunk, &rows, audience, held, &mut self.context, io);
                if !self.runs.is_empty() || !run.is_runnable() || run.header.cost > UNCLAIMED_COST_MAX {
                    for &other in run.audience.iter().filter(|&&resolver| resolver != from) {
                        io.send(other, SpeculationMessage::Claim(run.header).into());
                    }
                }
                self.runs.push_back(run);
            }
            (SpeculationMessage::Fetch { id, before, keys }, Some(held)) => {
                let cells = keys.iter().map(held.reader(before)).collect();
                io.send(from, SpeculationMessage::Fetched { id, cells }.into());
            }
            (SpeculationMessage::Fetched { id, cells }, _) => {
                self.runs.iter_mut().for_each(|run| run.on_fetched(id, &cells));
            }
            (SpeculationMessage::Adopt(shard), _) if shard != own => self.reload(shard),
            _ => {}
        }
    }

    fn on_archive(&mut self, from: NodeId, message: ArchiveMessage, io: &mut dyn Io) -> Result<(), Fatal> {
        if from.role == Role::Archive {
            self.root_publisher.hear(from, io.now());
        }
        match message {
            ArchiveMessage::Page(..) => self.shard_follower.on_page(from, message, io.now())?,
            // An archive that is itself behind does not know where the head is.
            ArchiveMessage::Status(status) if status.is_current => {
                (self.shard_follower.rooted, self.shard_follower.archived) =
                    (status.rooted, status.stored.index);
                self.catch_up.hear_told((status.stored.index, status.stored.batch), io.now())
            }
            ArchiveMessage::Deltas { shard, after, deltas } => {
                self.shard_follower
                    .on_deltas(from, shard, after, &deltas, io.now())
                    .map_err(|fork| fork.met_in(from))?;
            }
            ArchiveMessage::GetRoots(batch) => {
                let are_archives_stuck = self.root_publisher.resend(from, batch, io);
                if are_archives_stuck {
                    // This archive's checkpoint is from before the batch, which another's may not be.
                    self.shard_follower.choose(from);
                    self.reload(self.shard_follower.shard());
                }
            }
            ArchiveMessage::GetProof { id, account, asset }
                if self.shard_follower.shard().contains(account) =>
            {
                self.root_publisher.want_proof(from, id, (account, asset));
            }
            _ => {}
        }
        Ok(())
    }

    fn review_catch_up(&mut self, now: Time) {
        let (held, hashed) = (self.shard_follower.loaded(), self.root_publisher.last_batch());
        let has_reached = |&(index, batch): &(LogIndex, BatchNumber)| {
            held.is_some_and(|held| held.head().index >= index) && hashed >= batch
        };
        if self.catch_up.review(now, has_reached) {
            let is_current = self.catch_up.is_current();
            tracing::info!(
                is_current,
                hashed = hashed.0,
                "whether it keeps up with the archives has changed"
            );
        }
    }

    fn speculate(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        self.runs.retain(|run| !run.is_expired(now));
        let Some(held) = self.shard_follower.loaded() else { return Time::MAX };
        let runnable = (0..self.runs.len()).filter(|&place| self.runs[place].is_runnable());
        // What the shard already reflects comes from a resolver that was away, and must not hold up the other.
        let urgency = |run: &ChunkRun| (run.header.first <= held.head().seq, run.header.first);
        if let Some(next) = runnable.min_by_key(|&place| urgency(&self.runs[place])) {
            io.flush();
            if self.runs[next].run(SPECULATION_SLICE, held, &mut self.context, io) {
                self.runs.remove(next);
                // The traces must not wait for the hashing that may follow.
                io.flush();
            }
        }
        self.runs.iter_mut().map(|run| run.hedge(&mut self.context.counts, io)).fold(Time::MAX, Time::min)
    }

    fn maintain_shard(&mut self, io: &mut dyn Io) -> Time {
        let Some(held) = self.shard_follower.loaded_mut() else { return Time::MAX };
        self.root_publisher.prove(held, io);
        let mut roots = None;
        let competes = !held.helpers.are_any() && self.runs.iter().any(ChunkRun::is_runnable);
        let delay = if competes { UPKEEP_DELAY_MAX } else { Duration::ZERO };
        if held.next_work().is_some_and(|due| due + delay <= io.now()) {
            io.flush();
            roots = held.work(io.now());
            self.root_publisher.prove(held, io);
        }
        let next = held.next_work().unwrap_or(Time::MAX);
        if let Some(roots) = roots {
            let is_of_checkpoint = held.is_at_checkpoint();
            self.root_publisher.announce(roots, is_of_checkpoint, self.shard_follower.archives(), io);
        }
        next
    }
}

impl Node for Executor {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Speculation(message) => self.on_speculation(from, message, io),
            Message::Clerk(ClerkMessage::Survey {
                id,
                survey: Survey { shard, min_seq, accounts, sought },
            }) => {
                let held = self.shard_follower.loaded().filter(|held| held.shard() == shard);
                let findings =
                    held.and_then(|held| Some(survey(accounts, &sought, &*held.base_after(min_seq)?)));
                io.send(from, ClerkMessage::Findings { id, findings }.into());
            }
            Message::Log(LogMessage::AskWitness) => {
                let held = self.shard_follower.loaded().map(|held| held.head()).unwrap_or_default();
                io.send(from, LogMessage::Witness { held, store_end: None }.into());
            }
            Message::Archive(message) => self.on_archive(from, message, io)?,
            _ => {}
        }
        // A chunk's view of the state is laid over one shard's catalog, and means nothing over another's. Every
        // change of shard passes through a time in which none is loaded.
        match self.shard_follower.loaded() {
            None => self.runs.clear(),
            Some(held) => held.catalog().feature_level().ensure_supported()?,
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.review_catch_up(now);
        if self.status.due(now) {
            let is_stalled =
                !self.catch_up.is_current() && now > self.shard_follower.fed_at + HEALTHY_LAG_MAX;
            let held = self.shard_follower.loaded();
            self.warm_up.review(
                held.map(|held| held.catalog()).as_deref(),
                self.catch_up.is_current() && held.is_some_and(|held| held.is_level()),
                self.shard_follower.is_simulated,
                now,
            );
            let head = held.filter(|_| self.warm_up.is_done()).map(|held| held.head().seq);
            let status = SpeculationMessage::ExecutorStatus(ExecutorStatus {
                shard: self.shard_follower.shard(),
                head,
                is_stalled,
                threads: self.shard_follower.helpers.threads(),
            });
            self.resolvers.iter().for_each(|&resolver| io.send(resolver, status.clone().into()));
        }
        if self.rebalance.due(now) {
            self.shard_follower.return_to_preferred();
        }
        let wake = self.speculate(io).min(self.maintain_shard(io));
        Ok(wake.min(self.shard_follower.poll(io)).min(self.status.next()))
    }

    fn check_invariants(&self) {
        let held = self.shard_follower.loaded();
        assert!(
            self.runs.len() <= if held.is_some() { RUNS_MAX } else { 0 },
            "a chunk run lasts no longer than its shard"
        );
        held.inspect(|held| held.check_invariants());
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.resolvers = topology.of(Role::Resolver).collect();
    }

    fn report(&self) -> Report {
        let (counts, held) = (&self.context.counts, self.shard_follower.loaded());
        let is_current = self.catch_up.is_current();
        self.shard_follower
            .report()
            .not_ready_if(held.is_none(), "it is loading its shard from an archive")
            .not_ready_if(!is_current && self.catch_up.is_behind(), "it is behind the archives")
            .not_ready_if(!is_current, "it hears no archive that keeps up with the log")
            .not_ready_if(!self.warm_up.is_done(), "it is compiling the rules, or catching up")
            .gauge("shard", "The shard of the state that it holds.", self.shard_follower.shard().index)
            .gauge(
                "head_seq",
                "The last transaction whose writes it has.",
                held.map_or(0, |held| held.head().seq.0),
            )
            .gauge(
                "hashed_batch",
                "The last batch whose shard root it computed.",
                self.root_publisher.last_batch().0,
            )
            .counter("speculated_total", "Transactions executed ahead of their turn.", counts.speculated)
            .counter("speculated_again_total", "Transactions run again after a missing read.", counts.missed)
            .counter("rule_cost_total", "The cost of all rule calls made here.", counts.rule_cost)
            .counter("local_reads_total", "Balances read from its own shard.", counts.local_reads)
            .counter("remote_reads_total", "Balances read from other nodes.", counts.remote_reads)
            .counter("fetches_total", "Requests for balances sent to other nodes.", counts.fetches)
            .counter(
                "fetches_hedged_total",
                "Such requests also sent to a second node.",
                counts.fetches_hedged,
            )
    }
}
