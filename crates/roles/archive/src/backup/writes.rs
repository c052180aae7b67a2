//! A copy of the writes since the newest snapshot, under the keys `writes/SEGMENT-OFFSET`.
//!
//! No recovery needs it, so nothing checks it or waits for it. But if every archive loses its disk, a refill with it
//! reaches to within a second or two of the log's end, from where the resolvers still have the blocks. Without it, one of
//! them must execute millions of transactions again, while the executors' shards stand still.

use std::io;

use keelhaul_disk::Task;
use keelhaul_protocol::{Time, archive::Position, log::LogIndex};
use keelhaul_store::{SharedStore, Store};

use super::spooled;
use crate::{files::Files, records, storage::Storage};

const FOLDER: &str = "writes";

/// A file of writes, and an offset in it.
pub(super) type Start = (LogIndex, u64);

pub(super) fn key((segment, offset): Start) -> String {
    format!("{FOLDER}/{:020}-{offset:012}", segment.0)
}

/// Where each object begins, in order.
pub(super) fn list(backup: &dyn Store) -> io::Result<Vec<Start>> {
    let parse = |key: &str| {
        let (segment, offset) = key.rsplit('/').next()?.split_once('-')?;
        Some((LogIndex(segment.parse().ok()?), offset.parse().ok()?)).filter(|&start| self::key(start) == key)
    };
    Ok(backup.list(FOLDER)?.iter().filter_map(|object| parse(&object.key)).collect())
}

pub(super) struct WritesUploader {
    backup: SharedStore,
    /// It gives the offset that it reached.
    pub task: Task<io::Result<u64>>,
    next: Start,
    /// The entry up to which it last tried to go.
    tried: LogIndex,
    /// The snapshot before which it has deleted all writes, and all spooled entries.
    swept: LogIndex,
}

impl WritesUploader {
    pub fn new(backup: SharedStore) -> Self {
        let (task, (next, tried, swept)) = (Task::new("writes", backup.is_simulated()), Default::default());
        Self { backup, task, next, tried, swept }
    }

    /// Works towards the store's holding the writes after the entry `snapshot`, and through `confirmed`.
    pub fn advance(
        &mut self,
        snapshot: LogIndex,
        confirmed: LogIndex,
        storage: &Storage,
        files: &Files,
        now: Time,
    ) {
        self.next.1 = self.task.poll(now).and_then(Result::ok).unwrap_or(self.next.1);
        if self.task.is_busy() || snapshot == LogIndex(0) {
            return;
        }
        self.next = self.next.max((snapshot, 0));
        let segment = storage.segment(|end| end.index <= self.next.0);
        let extent = segment.changes(self.next.1);
        if extent.is_empty() && segment.is_finished() {
            (self.next, self.tried) = ((segment.end.position.index, 0), LogIndex(0));
        } else if confirmed > self.tried && segment.start.index == self.next.0 {
            let (backup, mut files, key) = (self.backup.clone(), files.share(), key(self.next));
            let is_swept = std::mem::replace(&mut self.swept, snapshot) == snapshot;
            self.tried = confirmed;
            self.task.start(async move {
                if !is_swept {
                    let mut replaced = list(&*backup)?.into_iter().filter(|old| old.0 < snapshot);
                    replaced.try_for_each(|old| backup.delete(&self::key(old)))?;
                    spooled::delete_through(&*backup, snapshot)?;
                }
                let mut bytes = files.intact(extent, u64::MAX)?;
                // Each record begins with the log's position after it.
                bytes.truncate(records::prefix_bytes(&bytes, |end: Position| end.index <= confirmed));
                let reached = extent.offset + bytes.len() as u64;
                if bytes.is_empty() { Ok(reached) } else { backup.put(&key, bytes.into()).map(|()| reached) }
            });
        }
    }
}
