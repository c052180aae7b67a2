//! An archive that takes every block, calls it durable, and keeps only what the executors still need.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{Packed, Seq};
use keelhaul_image::Split;
use keelhaul_protocol::{
    Io, Message, NodeId, Role, Shard, Time, Topology,
    archive::{ArchiveMessage, ArchiveStatus, Delta, Position},
    checkpoint::{CheckpointId, Page},
    log::LogIndex,
    timing::Periodic,
};

use crate::{RESOLVER, host::StandIn};

const STATUS_PERIOD: Duration = Duration::from_millis(100);
/// After so long without blocks it asks again, in case some were lost.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// Each holds what one message of blocks wrote, which is a few MiB at most.
const REPLY_DELTAS_MAX: usize = 4;

pub struct Archive {
    stored: Position,
    ask_at: Time,
    status: Periodic,
    shards: u16,
    /// The executors that it serves, and how far each has come.
    followers: BTreeMap<NodeId, LogIndex>,
    /// Those that wait for more.
    waiting: BTreeMap<NodeId, Shard>,
    splits: VecDeque<(Position, Split)>,
}

impl Archive {
    /// The first serves all the executors, so that the writes are split only once.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let executors = topology.of(Role::Executor).filter(|_| id.index == 0);
        Self {
            stored: Position::default(),
            ask_at: Time::ZERO,
            status: Periodic::new(STATUS_PERIOD),
            shards: topology.shards,
            followers: executors.map(|executor| (executor, LogIndex(0))).collect(),
            waiting: BTreeMap::new(),
            splits: VecDeque::new(),
        }
    }

    pub fn are_executors_level(&self) -> bool {
        self.splits.is_empty()
    }

    fn ask(&mut self, io: &mut dyn Io) {
        io.send(RESOLVER, ArchiveMessage::GetBlocks { after: self.stored.index }.into());
        self.ask_at = io.now() + SILENCE_MAX;
    }

    fn serve_executors(&mut self, io: &mut dyn Io) {
        let slowest = self.followers.values().min();
        while self.splits.pop_front_if(|(end, _)| Some(&end.index) <= slowest).is_some() {}
        self.waiting.retain(|executor, &mut shard| {
            let after = self.followers[executor];
            let delta = |(end, split): &(Position, Split)| Delta {
                previous: end.hash,
                end: *end,
                writes: Packed::concat([&split.catalog, &split.shards[usize::from(shard.index)]].into_iter()),
            };
            let later = self.splits.iter().filter(|(end, _)| end.index > after);
            let deltas: Vec<_> = later.take(REPLY_DELTAS_MAX).map(delta).collect();
            let waits = deltas.is_empty();
            if !waits {
                io.send(*executor, ArchiveMessage::Deltas { shard, after, deltas }.into());
            }
            waits
        });
    }
}

impl StandIn for Archive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) {
        let Message::Archive(message) = message else { return };
        match message {
            ArchiveMessage::GetCheckpoint(shard) => {
                let genesis = Page {
                    checkpoint: CheckpointId { index: LogIndex(0), layout: 0 },
                    in_place_of: None,
                    position: Position::default(),
                    number: 0,
                    count: 1,
                    memory_bytes: 0,
                    pieces: Vec::new(),
                    registry: Vec::new(),
                };
                io.send(from, ArchiveMessage::Page(shard, Box::new(genesis)).into());
            }
            ArchiveMessage::Blocks(blocks, _)
                if blocks.first().is_some_and(|first| first.index == self.stored.index.next()) =>
            {
                let blocks = Vec::from_iter(blocks.iter().map(|it| it.decode().expect("a resolver made it")));
                let count: usize = blocks.iter().map(|block| block.outcomes.len()).sum();
                self.stored.seq = Seq(self.stored.seq.0 + count as u64);
                self.stored.index.0 += blocks.len() as u64;
                self.ask(io);
                if !self.followers.is_empty() {
                    let split = Split::new(blocks.iter().map(|it| (&it.writes, &it.runs)), self.shards);
                    self.splits.push_back((self.stored, split));
                }
            }
            ArchiveMessage::GetDeltas { shard, after } if self.followers.contains_key(&from) => {
                self.followers.insert(from, after);
                self.waiting.insert(from, shard);
            }
            _ => {}
        }
    }

    fn advance(&mut self, io: &mut dyn Io) -> Time {
        self.serve_executors(io);
        if io.now() >= self.ask_at {
            self.ask(io);
        }
        if self.status.due(io.now()) {
            let (stored, durable) = (self.stored, self.stored.index);
            let status =
                ArchiveStatus { stored, durable, is_current: true, is_whole: true, ..Default::default() };
            io.send_each(
                self.followers.keys().copied().chain([RESOLVER]),
                ArchiveMessage::Status(Box::new(status)),
            );
        }
        self.status.next()
    }
}
