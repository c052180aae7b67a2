//! Three real archives, among stand-ins that play a [`Script`].

use std::{cell::Cell, collections::BTreeMap, rc::Rc, time::Duration};

use keelhaul_archive::{Archive, Settings};
use keelhaul_clearing::{Packed, Shard};
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::{ArchiveMessage, Position, ShardRoots},
    ledger::Revision,
    log::{LogIndex, LogMessage, SequencerStatus},
    settlement::SettlementProgress,
    timing::SEQUENCER_STATUS_PERIOD,
};
use keelhaul_sim_world::World;
use keelhaul_store::{MemoryStore, VenueStore};

use crate::script::Script;

pub const ARCHIVES: [u16; 3] = [0, 1, 2];
pub const SHARDS: u16 = 3;
/// Asks the questions, and plays the sequencers' leader.
pub const PROBE: NodeId = node(Role::Sequencer, 0);
const TICK: Duration = Duration::from_millis(5);

pub const fn node(role: Role, index: u16) -> NodeId {
    NodeId { role, index }
}

pub fn archive(index: u16) -> NodeId {
    node(Role::Archive, index)
}

/// How far the script has been played.
#[derive(Default)]
pub struct Stage {
    pub committed: Cell<usize>,
    /// Resolvers no longer have this many blocks.
    pub dropped: Cell<usize>,
    /// The sequencers no longer have this many entries.
    pub pruned: Cell<u64>,
}

/// A resolver or an executor.
struct StandIn {
    id: NodeId,
    script: Rc<Script>,
    stage: Rc<Stage>,
    wants: BTreeMap<NodeId, usize>,
    hashed: usize,
}

impl StandIn {
    fn send_roots(&self, to: NodeId, batches: std::ops::Range<usize>, io: &mut dyn Io) {
        let shard = Shard { index: self.id.index, count: SHARDS };
        for whole in self.script.roots.get(batches).unwrap_or_default() {
            let partitions = shard.partitions().map(|number| whole.partitions[usize::from(number)]).collect();
            let roots = ShardRoots { shard, partitions, ..*whole };
            io.send(to, Message::Archive(ArchiveMessage::Roots(roots)));
        }
    }
}

impl Node for StandIn {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Archive(ArchiveMessage::GetBlocks { after }) => {
                self.wants.insert(from, after.0 as usize);
            }
            Message::Archive(ArchiveMessage::GetRoots(batch)) => {
                self.send_roots(from, batch.0 as usize - 1..self.hashed, io);
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let (committed, dropped) = (self.stage.committed.get(), self.stage.dropped.get());
        for (to, after) in self.wants.extract_if(.., |_, after| *after < committed) {
            let end = if after < dropped { after } else { committed.min(after + 50) };
            let blocks = self.script.blocks[after..end].iter().cloned().map(Into::into).collect();
            io.send(to, Message::Archive(ArchiveMessage::Blocks(blocks, Default::default())));
        }
        if self.id.role == Role::Executor {
            let sealed = self.script.positions[committed].batch.0 as usize;
            ARCHIVES.into_iter().for_each(|index| self.send_roots(archive(index), self.hashed..sealed, io));
            self.hashed = sealed;
        }
        Ok(io.now() + TICK)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

#[derive(Default)]
pub struct Probe {
    stage: Rc<Stage>,
    pub answers: Vec<ArchiveMessage>,
    pub released: BTreeMap<NodeId, LogIndex>,
}

impl Node for Probe {
    fn receive(&mut self, from: NodeId, message: Message, _: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Archive(answer) => self.answers.push(answer),
            Message::Log(LogMessage::Release(index)) => drop(self.released.insert(from, index)),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let committed = LogIndex(self.stage.committed.get() as u64);
        let pruned = LogIndex(self.stage.pruned.get());
        let status = SequencerStatus { head: Some(committed), pruned, ..Default::default() };
        let leading = Message::Log(LogMessage::Status(status));
        ARCHIVES.into_iter().for_each(|index| io.send(archive(index), leading.clone()));
        Ok(io.now() + SEQUENCER_STATUS_PERIOD)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::default()
    }
}

pub struct Rig {
    pub world: World,
    pub script: Rc<Script>,
    pub stage: Rc<Stage>,
    pub disks: [SimulatedDisk; 3],
    pub lookups: u64,
    pub store: MemoryStore,
    /// What the archives that are started from now on take for the store.
    pub destination: VenueStore,
    pub topology: Topology,
    settings: Settings,
}

impl Rig {
    pub fn new(seed: u64, length: u64, settings: Settings) -> Self {
        Self::playing(seed, Script::new(seed, length, Packed::default()), settings)
    }

    pub fn playing(seed: u64, script: Script, settings: Settings) -> Self {
        let counts =
            [(Role::Sequencer, 1), (Role::Resolver, 2), (Role::Executor, SHARDS), (Role::Archive, 3)];
        let nodes = counts.iter().flat_map(|&(role, count)| (0..count).map(move |index| node(role, index)));
        let store = MemoryStore::default();
        let mut rig = Self {
            world: World::new(seed),
            script: Rc::new(script),
            stage: Rc::default(),
            disks: ARCHIVES.map(|_| SimulatedDisk::new()),
            lookups: 0,
            destination: VenueStore::simulated(&store),
            store,
            topology: Topology {
                nodes: nodes.collect(),
                shards: SHARDS,
                slot: Duration::from_secs(12),
                ..Topology::default()
            },
            settings,
        };
        rig.topology.nodes.clone().into_iter().for_each(|id| rig.start(id));
        rig
    }

    /// Starts a node, or starts it again.
    pub fn start(&mut self, id: NodeId) {
        match id.role {
            Role::Archive => {
                self.world.kill(id);
                let disk = Box::new(self.disks[usize::from(id.index)].clone());
                let destination = self.destination.clone();
                self.world
                    .start(id, Archive::new(id, &self.topology, self.settings, disk, destination).unwrap());
            }
            Role::Sequencer | Role::Poster | Role::Gateway => {
                self.world.start(id, Probe { stage: self.stage.clone(), ..Probe::default() })
            }
            _ => {
                let (script, stage) = (self.script.clone(), self.stage.clone());
                let hashed = self.position().batch.0 as usize;
                self.world.start(id, StandIn { id, script, stage, wants: BTreeMap::new(), hashed });
            }
        }
    }

    /// The end of what was played.
    pub fn position(&self) -> Position {
        self.script.positions[self.stage.committed.get()]
    }

    /// Commits this many more blocks, one every tick.
    pub fn play(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.stage.committed.set(self.script.blocks.len().min(self.stage.committed.get() + 1));
            self.world.run_for(TICK);
        }
    }

    /// Plays the rest, and waits until every archive that is up has it all.
    pub fn play_out(&mut self) {
        self.play(self.script.blocks.len() - self.stage.committed.get());
        self.settle();
    }

    /// Waits until every archive that is up holds all that was played, and knows of no damage.
    pub fn settle(&mut self) {
        let end = self.position();
        let settlement = self.world.run_until(Duration::from_secs(30), |world| {
            ARCHIVES.into_iter().filter_map(|index| world.report(archive(index))).all(|report| {
                let seen = ["durable_index", "rooted_batch"].map(|name| report.metric(name));
                report.is_ready() && seen == [end.index.0, end.batch.0]
            })
        });
        assert!(settlement, "{end:?} {:?}", ARCHIVES.map(|index| self.world.report(archive(index))));
    }

    pub fn metric(&self, index: u16, name: &str) -> u64 {
        self.world.report(archive(index)).expect("the archive is up").metric(name)
    }

    /// Speaks as a poster, and leaves time for what follows from it.
    pub fn post(&mut self, settlement: &SettlementProgress) {
        for index in ARCHIVES {
            self.world.send(node(Role::Poster, 0), archive(index), Message::Settlement(settlement.clone()));
        }
        self.world.run_for(Duration::from_millis(1100));
    }

    pub fn released(&self, index: u16) -> Option<LogIndex> {
        self.world.node::<Probe>(PROBE)?.released.get(&archive(index)).copied()
    }

    /// Asks once, and waits a while for an answer that `fits`.
    pub fn ask<T>(
        &mut self,
        index: u16,
        request: ArchiveMessage,
        fits: impl Fn(ArchiveMessage) -> Option<T>,
    ) -> Option<T> {
        self.world.send(PROBE, archive(index), Message::Archive(request));
        let mut found = None;
        let answered = self.world.run_until(Duration::from_millis(100), |world| {
            let answers = world.call(PROBE, |probe: &mut Probe, _| std::mem::take(&mut probe.answers));
            found = answers.into_iter().flatten().find_map(&fits);
            found.is_some()
        });
        found.filter(|_| answered)
    }
}

/// That of the base ledger after so many writes.
pub fn revision(writes: u64) -> Option<Revision> {
    Some(Revision { writes, ..Revision::default() })
}
