//! The resolver: the one place where transactions meet in sequence order.
//!
//! Entries of the log go through the `pipeline`. On `duty`, the resolver has the `dispatch`er send their
//! rules to executors, and executes them with the `judge`. Standing by, it applies the blocks of the one
//! that is. Either way, answers leave by the `desk` and blocks by the `shelf`.
//!
//! The rest only decides who does which work, and can change no result. The `forecast` says which rules are
//! dear enough to send away, and the `roster` to whom. The `pressure` may say who reads for them. The `tactic`
//! says when to send the `scout` ahead, and when to speculate on a sample only.

mod desk;
mod dispatch;
mod duty;
mod forecast;
mod hottest;
mod intake;
mod judge;
mod merit;
mod overlay;
mod pipeline;
mod pressure;
mod roster;
mod scout;
mod shelf;
mod tactic;
mod turn;

use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Shard, Time, Topology,
    archive::{ArchiveMessage, CheckpointPage},
    log::{LogIndex, LogMessage},
    resolve::ResolveMessage,
    speculate::{Cell, Key, SpeculateMessage},
};
use keelhaul_registry::Registry;
use keelhaul_state::{HANDFUL, State};
use serde::{Deserialize, Serialize};

use self::{
    desk::{Desk, Reading},
    dispatch::Dispatcher,
    duty::{Duty, LAG_MAX, Own},
    intake::{Copier, Follower},
    judge::Judge,
    pipeline::Pipeline,
    shelf::Shelf,
    turn::{Readiness, Rhythm},
};
use crate::{loader::Loader, pace::Rotation};

/// Where rules run whose reads keep going stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reruns {
    /// On the resolver, one at a time.
    Serial,
    /// On the executors, with predicted reads, for as long as that pays.
    Parallel,
}

/// How an executor comes by the balances that a chunk is expected to read. It always fetches any others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    /// It fetches them from the shards.
    Fetched,
    /// The resolver encloses them.
    Enclosed,
    /// The resolver encloses them, unless it is short of time. Then they are fetched from the spare resolver.
    Adaptive,
}

/// How work is divided. Costs are in a rule's instructions, of which a core runs some 4,000 a microsecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A rule that is expected to cost less is run in place, as that is cheaper than sending it away.
    pub speculation_cost_min: u64,
    /// The size of a chunk while the executors are idle.
    pub chunk_cost_min: u64,
    /// Its size when they are all busy.
    pub chunk_cost_max: u64,
    /// Who reads for a chunk.
    pub reads: Reads,
    /// What is done about conflicts.
    pub reruns: Reruns,
    /// How much of the latest blocks is kept even when safe, for a reader that is a moment behind.
    pub shelf_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            speculation_cost_min: 2_000,
            chunk_cost_min: 10_000_000,
            chunk_cost_max: 90_000_000,
            reads: Reads::Adaptive,
            reruns: Reruns::Parallel,
            shelf_bytes: 32 << 20,
        }
    }
}

/// The resolver role.
pub struct Resolver {
    id: NodeId,
    topology: Topology,
    settings: Settings,
    readiness: Readiness,
    rhythm: Rhythm,
    follower: Follower,
    copier: Copier,
    duty: Duty,
    pipeline: Pipeline,
    dispatcher: Dispatcher,
    judge: Judge,
    desk: Desk,
    shelf: Shelf,
}

impl Resolver {
    /// A resolver that has yet to load the state.
    pub fn new(id: NodeId, topology: &Topology, settings: Settings) -> Self {
        let archives = Rotation::new(topology, Role::Archive, id.index.into());
        Self {
            id,
            topology: topology.clone(),
            settings,
            readiness: Readiness::Loading(Loader::new(Shard::WHOLE, archives)),
            rhythm: Rhythm::new(),
            follower: Follower::new(Rotation::new(topology, Role::Sequencer, 0)),
            copier: Copier::default(),
            duty: Duty::new(id),
            pipeline: Pipeline::new(State::genesis(Shard::WHOLE), Registry::default()),
            dispatcher: Dispatcher::new(id, topology.shards, settings),
            judge: Judge::new(),
            desk: Desk::default(),
            shelf: Shelf::new(LogIndex(0)),
        }
    }

    /// Drops the state, to load it again from `archive`.
    fn reload(&mut self, archive: NodeId) {
        tracing::warn!(%archive, finished = self.pipeline.finished().0, "loading the state afresh");
        let mut archives = Rotation::new(&self.topology, Role::Archive, 0);
        archives.choose(archive);
        self.readiness = Readiness::Loading(Loader::new(Shard::WHOLE, archives));
        self.duty.stand_down();
        self.dispatcher.forget();
        self.judge.forget();
    }

    fn on_page(&mut self, from: NodeId, shard: Shard, page: &CheckpointPage) {
        let Readiness::Loading(loader) = &mut self.readiness else { return };
        if !loader.accepts(from, shard, page) {
            return;
        }
        if page.page == 0 {
            self.pipeline = Pipeline::new(State::genesis(Shard::WHOLE), Registry::default());
        }
        self.pipeline.state.apply_all(page.writes.iter());
        if page.last {
            let registry = Registry::decode(&page.registry).expect("an archive checks what it reads");
            assert_eq!(registry.position(), page.position, "a checkpoint's parts are of one moment");
            tracing::info!(seq = page.position.seq.0, "loaded a checkpoint");
            let state = std::mem::replace(&mut self.pipeline.state, State::genesis(Shard::WHOLE));
            self.pipeline = Pipeline::new(state, registry);
            self.shelf = Shelf::new(page.position.index);
            self.readiness = Readiness::CatchingUp(None);
        }
    }

    fn on_log(&mut self, from: NodeId, message: LogMessage, now: Time) {
        match message {
            LogMessage::Leading { term, committed } => self.follower.on_leading(from, term, committed, now),
            LogMessage::Entries { first, commands } if self.is_loaded() => {
                self.follower.on_entries(first, commands, &mut self.pipeline, now);
            }
            _ => {}
        }
    }

    fn on_archive(&mut self, from: NodeId, message: ArchiveMessage, now: Time) {
        match message {
            ArchiveMessage::Holding(holding) => self.copier.on_holding(from, holding, now),
            ArchiveMessage::Checkpoint(shard, page) => self.on_page(from, shard, &page),
            _ if !self.is_loaded() => {}
            ArchiveMessage::WantBlocks { after } => self.shelf.want(from, after),
            ArchiveMessage::Blocks(blocks) if blocks.is_empty() => {
                let gone = from.role == Role::Archive && self.copier.is_waiting_on(from, &self.pipeline);
                if gone {
                    self.reload(from);
                }
            }
            ArchiveMessage::Blocks(blocks) => {
                blocks.into_iter().for_each(|block| self.pipeline.push_block(block))
            }
            _ => {}
        }
    }

    fn on_speculate(&mut self, from: NodeId, message: SpeculateMessage, io: &mut dyn Io) {
        let now = io.now();
        match message {
            SpeculateMessage::Standing(standing) => self.dispatcher.roster.hear(from, standing, now),
            SpeculateMessage::Traces(traces) => self.dispatcher.on_traces(from, traces, now),
            SpeculateMessage::Fetch { id, keys, .. } if self.is_loaded() => {
                let keys: Vec<_> = keys.iter().collect();
                let cells = cells(&self.pipeline.state, &keys).map(|(_, cell)| cell).collect();
                io.send(from, SpeculateMessage::Fetched { id, cells }.into());
            }
            SpeculateMessage::Beat(beat) => {
                let (taken, finished) = (self.pipeline.taken(), self.pipeline.finished());
                if beat.term.is_none() && beat.finished.0 + LAG_MAX >= finished.0 {
                    self.dispatcher.pressure.hear_spare(from, now);
                }
                self.duty.hear(from, beat, Own { taken, finished, executed: self.pipeline.executed() }, now);
            }
            _ => {}
        }
    }

    fn on_gateway(&mut self, gateway: NodeId, message: ResolveMessage, io: &mut dyn Io) {
        match message {
            ResolveMessage::Repeat { channel, from } => self.desk.repeat(channel, from, io),
            ResolveMessage::Read { id, min_seq, min_index, read } => {
                self.desk.ask(Reading { gateway, id, min_seq, min_index, read, asked: io.now() });
            }
            _ => {}
        }
    }

    fn is_loaded(&self) -> bool {
        !matches!(self.readiness, Readiness::Loading(_))
    }

    fn is_current(&self) -> bool {
        matches!(self.readiness, Readiness::Current)
    }
}

/// What some keys hold.
fn cells<'a>(state: &'a State, keys: &'a [Key]) -> impl Iterator<Item = (Key, Cell)> {
    keys.chunks(HANDFUL).flat_map(move |handful| {
        state.prefetch_balances(handful.iter().copied());
        handful.iter().map(move |&key| (key, crate::cell(state, key)))
    })
}

impl Node for Resolver {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Log(message) => self.on_log(from, message, io.now()),
            Message::Archive(message) => self.on_archive(from, message, io.now()),
            Message::Speculate(message) => self.on_speculate(from, message, io),
            Message::Resolve(message) => self.on_gateway(from, message, io),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(match &mut self.readiness {
            Readiness::Loading(loader) => loader.poll(io),
            _ => self.turn(io),
        })
    }

    fn report(&self) -> Report {
        Report { ready: self.is_current(), leader: self.duty.term().is_some(), ..Report::default() }
            .with([
                ("sequenced_seq", self.pipeline.sequenced().0),
                ("executed_seq", self.pipeline.executed().0),
                ("shelf_bytes", self.shelf.bytes() as u64),
                ("takeovers_total", self.duty.takeovers()),
                ("executions_total", self.judge.executions() + self.dispatcher.speculated_again()),
            ])
            .with(self.judge.metrics())
            .with(self.dispatcher.metrics())
    }
}
