//! Feeding executors.
//!
//! The log's writes are cut into *ranges*, and an executor gets a *delta* of each: the writes that its shard needs. Blocks
//! have sorted their balances by group, so that is mostly a copy, and costs the same however far behind the executor is.
//! Where writes must be read one by one, workers do it.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{GROUPS, Shard, WriteRun};
use keelhaul_disk::Worker;
use keelhaul_image::writes_for;
use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, Delta, Position},
    log::LogIndex,
    settlement::BatchNumber,
};

use crate::{
    files::Files,
    reader,
    records::ReadError,
    storage::{Storage, segment::WritesRecord},
};

/// A message of deltas is full at this size, or with this many ranges.
const MESSAGE_BYTES: usize = 1 << 20;
const MESSAGE_RANGES: usize = 128;
/// No more than so many times a message's size is read for it, however small a share its shard has.
const READ_FACTOR_MAX: u16 = 4;
/// To read fewer bytes of writes one by one is quicker than to wake a worker.
const INLINE_BYTES: usize = 32 << 10;
const WORKERS: usize = 3;
const POLL_PERIOD: Duration = Duration::from_millis(1);

/// The changes of some consecutive entries, of which only the last may end a batch.
pub(crate) struct Range {
    changes: Vec<WritesRecord>,
    /// If batches end within the last entry, the one before them.
    batch_before: Option<BatchNumber>,
}

impl Range {
    /// The one after an entry whose later writes are kept, if there is one yet.
    pub fn after(storage: &Storage, files: &mut Files, after: LogIndex) -> Result<Option<Self>, ReadError> {
        if after >= storage.position().index {
            return Ok(None);
        }
        let mut changes = reader::changes(storage, files, after)?;
        changes.truncate(changes.iter().position(|change| change.sealed).map_or(usize::MAX, |last| last + 1));
        let mut range = Self { changes, batch_before: None };
        if range.last().has_batch_ends() {
            let before = reader::position(storage, files, LogIndex(range.end().index.0 - 1))?;
            range.batch_before = Some(before.expect("its writes are kept, and so its history").batch);
        }
        Ok(Some(range))
    }

    fn last(&self) -> &WritesRecord {
        self.changes.last().expect("the entry has a successor")
    }

    pub fn end(&self) -> Position {
        self.last().end
    }

    fn size_bytes(&self) -> usize {
        self.changes.iter().map(|change| change.writes.bytes().len()).sum()
    }

    /// A shard's delta. There are several if batches end within the last entry, and those must be sent together.
    pub fn into_deltas(mut self, shard: Shard) -> Vec<Delta> {
        let mut later = Vec::new();
        if let Some(before) = self.batch_before {
            later = self.last().split_at_batch_ends(before);
            self.changes.pop();
            self.changes.push(later.remove(0));
        }
        let delta = |changes: &[WritesRecord]| Delta {
            previous: changes[0].previous,
            end: changes[changes.len() - 1].end,
            writes: writes_for(shard, changes.iter().map(|it| (&it.writes, &it.runs))),
        };
        [&self.changes[..]].into_iter().chain(later.chunks(1)).map(delta).collect()
    }
}

/// Whether a shard's message needs no more ranges than these.
pub(super) fn are_enough(ranges: &[Range], shard: Shard) -> bool {
    let bytes_max = MESSAGE_BYTES * usize::from(shard.count.min(READ_FACTOR_MAX));
    ranges.len() >= MESSAGE_RANGES || ranges.iter().map(Range::size_bytes).sum::<usize>() >= bytes_max
}

/// A message that is yet to be made.
pub(super) struct Order {
    pub executor: NodeId,
    pub shard: Shard,
    pub after: LogIndex,
    pub ranges: Vec<Range>,
}

impl Order {
    fn is_quick(&self) -> bool {
        let changes = self.ranges.iter().flat_map(|range| &range.changes);
        let copies_runs = GROUPS.is_multiple_of(self.shard.count);
        let copied = |run| match run {
            WriteRun::Balances { bytes, .. } if copies_runs => bytes as usize,
            _ => 0,
        };
        let read = changes.map(|it| it.writes.bytes().len() - it.runs.iter().map(copied).sum::<usize>());
        read.sum::<usize>() < INLINE_BYTES
    }

    fn fill(self) -> (NodeId, ArchiveMessage) {
        let Self { executor, shard, after, ranges } = self;
        let (mut ranges, mut deltas, mut size_bytes) = (ranges.into_iter(), Vec::new(), 0);
        while size_bytes < MESSAGE_BYTES
            && let Some(range) = ranges.next()
        {
            let next = range.into_deltas(shard);
            size_bytes += next.iter().map(|delta| delta.writes.bytes().len()).sum::<usize>();
            deltas.extend(next);
        }
        (executor, ArchiveMessage::Deltas { shard, after, deltas })
    }
}

/// Makes the messages, and sends them.
pub(crate) struct DeltaCutter {
    workers: [Worker<(NodeId, ArchiveMessage)>; WORKERS],
    /// At most one for each executor.
    waiting: VecDeque<Order>,
}

impl DeltaCutter {
    pub fn new(files: &Files) -> Self {
        let workers = std::array::from_fn(|_| Worker::new("delta-cutter", files.disk.is_simulated()));
        Self { workers, waiting: VecDeque::new() }
    }

    /// Gives the message if that is quickly made, and else lines the order up.
    pub(super) fn take(&mut self, order: Order) -> Option<ArchiveMessage> {
        if order.is_quick() {
            return Some(order.fill().1);
        }
        match self.waiting.iter_mut().find(|earlier| earlier.executor == order.executor) {
            Some(earlier) => *earlier = order,
            None => self.waiting.push_back(order),
        }
        None
    }

    /// Sends what the workers have made, keeps them busy, and says when to be called again.
    pub fn advance(&mut self, io: &mut dyn Io) -> Time {
        for worker in &mut self.workers {
            if let Some((executor, message)) = worker.poll() {
                io.send(executor, message.into());
            }
            if !worker.is_busy()
                && let Some(order) = self.waiting.pop_front()
            {
                worker.start(|| order.fill());
            }
        }
        if self.workers.iter().any(Worker::is_busy) { io.now() + POLL_PERIOD } else { Time::MAX }
    }
}
