//! The resolver: the one place where transactions meet in sequence order.
//!
//! A cluster has two, and both are active: each executes every entry and answers every gateway, and the first answer
//! counts. So nothing has to notice when one fails. They share the executors' traces, so a second resolver runs no rule again.
//! A busy resolver gives the intake, the publisher, reads and most of executing to its workers, and only commits in order.
//! Start reading at `turn`, which is one round of the loop. An entry of the log passes through these modules:
//!
//! | module | does |
//! |---|---|
//! | `subscription` | gets entries from the sequencers |
//! | `intake` | decodes their requests, checks them against their keys, and numbers their transactions |
//! | `sieve` | finds the few transactions that have anything to do with rules |
//! | `pipeline` | queues them, and executes each on the exact state |
//! | `strikes` | says which entries may be answered, and has the log strike requests whose rules are too slow |
//! | `validator` | drives the engine, which takes a rule's verdict from a trace if that still holds, or else runs the rule |
//! | `publisher` | packs what they did into blocks and results |
//! | `gateway_service`, `read_service` | send gateways their results, and answer their reads |
//! | `recent_requests` | remembers the latest results, to answer repeats |
//! | `block_buffer` | keeps finished blocks for the archives and the other resolver |
//!
//! The others only decide who does which work, and can change no result:
//!
//! | module | decides |
//! |---|---|
//! | `dispatch` | which transactions go to which executor, and what is done when one is late |
//! | `block_fetcher` | when to catch up by applying another node's blocks in place of executing |
//! | `load_gauge` | how much of its work the node's thread gives to the workers |
//! | `splitter` | when they execute too, on a split book |
//! | `holdups` | which brokers the gateways should restrain, for their slow calls to rules |
//! | `backlog` | what the gateways take the backlog to be while no archive is up |

mod archive_watch;
mod backlog;
mod block_buffer;
mod block_fetcher;
mod dispatch;
mod dry_run;
mod entry;
mod entry_timer;
mod fence;
mod gateway_service;
mod holdups;
mod intake;
mod load_gauge;
mod overlay;
mod pipeline;
mod publisher;
mod read_service;
mod recent_requests;
mod rule_list;
mod settings;
mod sieve;
mod splitter;
mod strikes;
mod subscription;
mod turn;
mod usage_meter;
mod validator;
mod visits;

use std::time::Duration;

use keelhaul_engine::Engine;
pub use keelhaul_engine::Workers;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Shard, Time, Topology, VenueClock,
    archive::ArchiveMessage,
    chain::another_history,
    keys::Keyring,
    log::{LogIndex, LogMessage},
    results::ResultMessage,
    speculation::SpeculationMessage,
    timing::CatchUp,
};
use keelhaul_sequencing::Registry;
use keelhaul_speculation::Loaded;
use keelhaul_state::State;

pub use self::settings::{Reads, Reruns, Settings};
use self::{
    archive_watch::ArchiveWatch,
    backlog::Backlog,
    block_buffer::BlockBuffer,
    block_fetcher::{BlockFetcher, is_far_ahead},
    dispatch::Dispatcher,
    entry_timer::EntryTimer,
    fence::Fence,
    gateway_service::GatewayService,
    holdups::Holdups,
    intake::Intake,
    load_gauge::LoadGauge,
    pipeline::Pipeline,
    publisher::Publisher,
    read_service::{PendingRead, ReadService},
    splitter::Splitter,
    strikes::Strikes,
    subscription::Subscription,
    turn::{Readiness, Timers},
    validator::Validator,
};

/// A reload is given up after this long without a first page, by when every archive has been asked.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// After a partition, links come back one by one. So long is given to those of the nodes that have the missing blocks.
const RELINK_TIME: Duration = Duration::from_millis(300);

/// What the slowest rule gets through in a microsecond, with room to spare. A step must end before a strike is due.
const SLOWEST_COST_PER_US: u64 = 20;

/// The resolver role.
pub struct Resolver {
    id: NodeId,
    topology: Topology,
    settings: Settings,
    readiness: Readiness,
    /// Whether it has finished what the sequencers' leader has committed.
    catch_up: CatchUp<LogIndex>,
    archive_watch: ArchiveWatch,
    backlog: Backlog,
    timers: Timers,
    load_gauge: LoadGauge,
    splitter: Splitter,
    subscription: Subscription,
    fence: Fence,
    block_fetcher: BlockFetcher,
    intake: Intake,
    pipeline: Pipeline,
    publisher: Publisher,
    dispatcher: Dispatcher,
    validator: Validator,
    gateway_service: GatewayService,
    read_service: ReadService,
    entry_timer: EntryTimer,
    holdups: Holdups,
    strikes: Strikes,
    clock: VenueClock,
    block_buffer: BlockBuffer,
    requests_unauthorized: u64,
}

impl Resolver {
    /// A resolver that has yet to load the state. `initial_keys` are the API keys that the cluster began with.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        initial_keys: Keyring,
        mut workers: Workers,
    ) -> Self {
        let archives = ReplicaClient::new(id, Role::Archive, topology);
        let pipeline = Pipeline::new(State::genesis(Shard::WHOLE), Registry::default());
        let (has_threads, scheduler) = (!workers.are_simulated(), workers.scheduler().clone());
        workers.size_min = settings.parallel_transactions_min;
        let engine =
            Engine::new(workers).with_budget(u64::from(settings.strike_after_us) * SLOWEST_COST_PER_US);
        Self {
            id,
            topology: topology.clone(),
            settings,
            readiness: Readiness::loading(archives, &engine.workers, Time::ZERO),
            catch_up: CatchUp::default(),
            archive_watch: ArchiveWatch::new(id, topology),
            backlog: Backlog::default(),
            timers: Timers::default(),
            load_gauge: LoadGauge::new(&settings, engine.workers.count()),
            splitter: Splitter::new(&settings, engine.workers.count()),
            subscription: Subscription::new(id, topology),
            fence: Fence::default(),
            block_fetcher: BlockFetcher::default(),
            intake: Intake::new(initial_keys.clone(), engine.workers.scheduler()),
            publisher: Publisher::new(&pipeline, &scheduler),
            pipeline,
            dispatcher: Dispatcher::new(id, topology, settings),
            validator: Validator::new(engine),
            gateway_service: GatewayService::default(),
            read_service: ReadService::new(initial_keys, scheduler).with_sideline(has_threads),
            entry_timer: EntryTimer::default(),
            holdups: Holdups::default(),
            strikes: Strikes::new(id, settings.strike_after()),
            clock: VenueClock::default(),
            block_buffer: BlockBuffer::new(LogIndex(0), settings.block_buffer_bytes_max),
            requests_unauthorized: 0,
        }
    }

    /// Begins to load another state from `archive`. The present one is kept until the first page has come.
    fn reload(&mut self, archive: NodeId, cause: &str, now: Time) {
        tracing::warn!(%archive, cause, finished = self.pipeline.finished().0, "loading the state afresh");
        let mut archives = ReplicaClient::new(self.id, Role::Archive, &self.topology);
        archives.choose(archive);
        self.readiness = Readiness::loading(archives, &self.validator.engine.workers, now);
        self.entry_timer = EntryTimer::default();
        self.dispatcher.forget();
        self.validator.forget();
        self.read_service.forget();
    }

    fn on_page(&mut self, from: NodeId, page: ArchiveMessage, now: Time) -> Result<(), Fatal> {
        if let Readiness::Loading(loader) = &self.readiness
            && self.pipeline.finished() > LogIndex(0)
            && let Some(position) = loader.opening(from, &page)
        {
            let is_continued =
                |(archive, status)| archive == from && self.archive_watch.log_continues_from(&status, now);
            if position.index < self.pipeline.finished()
                && !self.block_fetcher.archives(now).any(is_continued)
            {
                self.keep_state("the log does not continue from that archive's checkpoint");
                return Ok(());
            }
            // A machine has room for one state. From here on, this is as if it had been restarted.
            self.replace_state(State::genesis(Shard::WHOLE), Registry::default());
        }
        let Readiness::Loading(loader) = &mut self.readiness else { return Ok(()) };
        loader.yields = self.block_fetcher.peers(now).any(|(_, peer)| peer.finished > LogIndex(0));
        if let Some(Loaded { state, registry, position }) = loader.receive(from, page, now)? {
            assert_eq!(registry.position(), position, "a checkpoint's parts are of one moment");
            tracing::info!(seq = position.seq.0, "loaded a checkpoint");
            self.catch_up.start_over();
            self.block_fetcher.pinned_at = Some(from);
            self.fence.on_load();
            self.replace_state(state, registry);
            self.strikes.begin_life(position.index, self.settings.strike_after());
            self.readiness = Readiness::CatchingUp(None);
        }
        Ok(())
    }

    /// Drops the state, and all that was on its way into it or out of it.
    fn replace_state(&mut self, state: State, registry: Registry) {
        self.intake.clear();
        self.validator.engine.restart();
        self.block_buffer = BlockBuffer::new(registry.position().index, self.settings.block_buffer_bytes_max);
        self.pipeline = Pipeline::new(state, registry);
        self.publisher = Publisher::new(&self.pipeline, self.validator.engine.workers.scheduler());
    }

    /// Gives a reload up, and goes on with the state that it had.
    fn keep_state(&mut self, cause: &str) {
        tracing::warn!(cause, finished = self.pipeline.finished().0, "keeping the state after all");
        self.readiness = Readiness::CatchingUp(None);
    }

    fn on_log(&mut self, from: NodeId, message: LogMessage, now: Time) {
        match message {
            LogMessage::Status(status) => {
                let was_cut_off = self.subscription.committed(now).is_none();
                self.subscription.on_status(from, &status, now);
                let head = self.subscription.committed(now).filter(|_| was_cut_off && self.is_loaded());
                if head.is_some_and(|head| is_far_ahead(head, self.received())) {
                    self.timers.listening_until = now + RELINK_TIME;
                }
                if let Some(head) = status.head {
                    self.catch_up.hear_told(head, now);
                }
                if status.leader == Some(from) {
                    self.archive_watch.hear_pruned(status.pruned, now);
                    self.dispatcher.on_log_leader(from, &self.topology);
                }
            }
            LogMessage::Objection(objection) => self.strikes.on_objection(objection, now),
            push if self.is_loaded() => {
                let entries = self.subscription.on_push(from, push, self.received(), &mut self.fence, now);
                self.intake.push(entries);
            }
            _ => {}
        }
    }

    fn on_archive(&mut self, from: NodeId, message: ArchiveMessage, now: Time) -> Result<(), Fatal> {
        match message {
            ArchiveMessage::Status(status) => {
                self.backlog.on_archive_status(&status);
                self.block_fetcher.on_archive_status(from, *status, now);
                self.fence.promised =
                    self.block_fetcher.archives(now).map(|(_, it)| it.epoch).max().unwrap_or_default();
            }
            ArchiveMessage::Page(..) => self.on_page(from, message, now)?,
            _ if !self.is_loaded() => {}
            ArchiveMessage::GetBlocks { after } => self.block_buffer.want(from, after),
            ArchiveMessage::Blocks(blocks, _) if blocks.is_empty() => {
                let gone = from.role == Role::Archive
                    && self.block_fetcher.is_stranded_by(from, &self.pipeline, now);
                if gone {
                    self.reload(from, "the blocks that it lacks are covered by a later checkpoint", now);
                }
                self.block_fetcher.on_none(from, now);
            }
            ArchiveMessage::Blocks(blocks, epoch) if epoch >= self.fence.epoch() => {
                self.fence.note(epoch, None);
                self.block_fetcher.on_blocks(from, blocks[0].index, now);
                let workers = &self.validator.engine.workers;
                self.intake.push_blocks((from, epoch), blocks, &mut self.pipeline, workers);
            }
            _ => {}
        }
        Ok(())
    }

    fn on_speculation(&mut self, from: NodeId, message: SpeculationMessage, io: &mut dyn Io) {
        let now = io.now();
        match message {
            SpeculationMessage::ExecutorStatus(status) => {
                self.dispatcher.executor_pool().on_status(from, status, now)
            }
            SpeculationMessage::Heartbeat(heartbeat) => {
                self.strikes.on_heartbeat(from, heartbeat.finished, now);
                self.block_fetcher.on_heartbeat(from, heartbeat, now)
            }
            _ if !self.is_loaded() => {}
            SpeculationMessage::Claim(header) => {
                self.dispatcher.on_claim(from, header, self.pipeline.executed(), now)
            }
            SpeculationMessage::Traces(traces) => {
                self.validator.usage.on_traces(&traces);
                self.dispatcher.on_traces(from, &traces, self.pipeline.executed(), now)
            }
            SpeculationMessage::Fetch { id, keys, .. } => {
                self.dispatcher.on_fetch(
                    from,
                    id,
                    keys.iter().collect(),
                    &self.pipeline,
                    &self.validator,
                    io,
                );
            }
            _ => {}
        }
    }

    fn on_gateway(&mut self, gateway: NodeId, message: ResultMessage, io: &mut dyn Io) {
        match message {
            ResultMessage::Resend { channel, from } => self.gateway_service.resend(channel, from, io),
            ResultMessage::Read { id, reader, min_seq, min_index, read } => {
                self.read_service.push(
                    reader,
                    gateway,
                    id,
                    PendingRead::new(read, min_seq, min_index, io.now()),
                );
            }
            _ => {}
        }
    }

    /// The last committed entry that has come.
    fn received(&self) -> LogIndex {
        self.intake.last().max(self.pipeline.taken())
    }

    fn is_loaded(&self) -> bool {
        !matches!(self.readiness, Readiness::Loading(_))
    }

    fn is_current(&self) -> bool {
        matches!(self.readiness, Readiness::Current)
    }
}

impl Node for Resolver {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Log(LogMessage::AskWitness) => {
                io.send(
                    from,
                    LogMessage::Witness { held: self.pipeline.latest.position, store_end: None }.into(),
                );
            }
            Message::Log(LogMessage::NotInLog { have, last }) if have <= self.received() => {
                let evidence = format!(
                    "this node holds entry {}, but the sequencers' log went on from entry {}",
                    have.0, last.0
                );
                return Err(another_history("either this node or the log", evidence));
            }
            Message::Log(LogMessage::AskTime(asked_at)) => {
                if let Some(time) = self.clock.at(io.uptime()) {
                    io.send(from, LogMessage::Time(asked_at, time, false).into());
                }
            }
            Message::Log(LogMessage::Time(asked_at, time, is_borne_out)) => {
                self.clock.hear(asked_at, time, is_borne_out, io.uptime());
            }
            Message::Log(message) => self.on_log(from, message, io.now()),
            Message::Archive(message) => self.on_archive(from, message, io.now())?,
            Message::Speculation(message) => self.on_speculation(from, message, io),
            Message::Results(message) => self.on_gateway(from, message, io),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.clock.ask(self.topology.of(Role::Sequencer), io);
        let wake = match &mut self.readiness {
            Readiness::Loading(loader)
                if io.now() > loader.progressed_at + STALL_TIMEOUT
                    && self.pipeline.finished() > LogIndex(0) =>
            {
                self.keep_state("no archive sends its checkpoint");
                io.now()
            }
            Readiness::Loading(loader) => loader.poll(io).min(self.announce_loading(io)),
            _ => self.turn(io)?,
        };
        self.intake.failure.take().map_or(Ok(()), Err)?;
        Ok(wake.min(self.validator.engine.workers.scheduler().rest(io.now(), io.waker())))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.dispatcher.executor_pool().reconfigure(topology);
        self.topology = topology.clone();
    }

    fn check_invariants(&self) {
        self.pipeline.check_invariants();
        self.dispatcher.check_invariants();
        assert_eq!(self.block_buffer.end(), self.pipeline.finished(), "every finished entry became a block");
    }

    fn report(&self) -> Report {
        let executions = self.validator.executions() + self.dispatcher.speculated_again();
        let report = match &self.readiness {
            Readiness::Loading(loader) => loader.report(Report::healthy()),
            _ => Report::healthy(),
        };
        let live_ids = self.pipeline.registry().id_count();
        let report = report
            .not_ready_if(!self.is_loaded(), "it is loading the state from an archive")
            .not_ready_if(!self.is_current(), "it is catching up with the log")
            .not_ready_if(
                !self.catch_up.is_current(),
                "it is behind the log, or hears no leader of the sequencers",
            )
            .not_ready_if(
                self.archive_watch.holds_last_copy(),
                "it hears no archive that has the state: do not restart it",
            )
            .counter(
                "requests_unauthorized_total",
                "Requests in the log that their keys did not allow.",
                self.requests_unauthorized,
            )
            .gauge("sequenced_seq", "The last transaction seen committed.", self.pipeline.sequenced().0)
            .gauge("executed_seq", "The last transaction that has its result.", self.pipeline.executed().0)
            .gauge(
                "block_buffer_bytes",
                "Size of the blocks held for the archives.",
                self.block_buffer.bytes(),
            )
            .gauge("live_ids", "Request ids that are young enough to be remembered.", live_ids)
            .counter("log_hedges_total", "Times that entries were overdue.", self.subscription.hedges)
            .counter("executions_total", "Executions of transactions, repeats included.", executions);
        self.strikes.report(self.dispatcher.report(self.validator.report(report)))
    }
}
