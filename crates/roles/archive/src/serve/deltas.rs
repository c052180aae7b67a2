//! Feeding executors.
//!
//! The log's writes are cut into *strides*, each split for all shards at once and cached, so that its cost
//! is paid once however many executors ask. An executor may ask from any entry, since it may come from
//! another archive or from a checkpoint. It then gets strides of its own, until one meets the cached ones.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{Packer, Shard};
use keelhaul_protocol::{
    Time,
    archive::{Delta, Position},
    log::LogIndex,
};

use crate::store::{
    Store,
    files::{Fault, Files},
    split::Split,
};

/// The newest blocks wait this long for company, in which most writes to hot accounts are replaced.
const STRIDE_PERIOD: Duration = Duration::from_millis(10);
/// Over a second of writes at the top rate.
const CACHE_BYTES_MAX: usize = 64 << 20;
/// Ten seconds of strides at any rate.
const CACHE_STRIDES_MAX: usize = 1024;

/// A count of shards, and the entry that a stride follows.
type Key = (u16, LogIndex);

struct Stride {
    end: Position,
    split: Split,
}

#[derive(Default)]
pub(crate) struct Strides {
    cache: BTreeMap<Key, Stride>,
    /// The cache's keys, oldest first.
    made: VecDeque<Key>,
    cache_bytes: usize,
    /// The end of the last stride that took in all there was.
    frontier: LogIndex,
    /// Until when no stride begins there.
    pub resting_until: Time,
}

impl Strides {
    /// A shard's next delta after an entry whose later writes are kept, if there is one yet.
    pub fn delta(
        &mut self,
        store: &Store,
        files: &mut Files,
        shard: Shard,
        after: LogIndex,
        now: Time,
    ) -> Result<Option<Delta>, Fault> {
        let key = (shard.count, after);
        if !self.cache.contains_key(&key) {
            if after >= store.position().index || (after == self.frontier && now < self.resting_until) {
                return Ok(None);
            }
            let stride = self.cut(store, files, key)?;
            if stride.end == store.position() {
                (self.frontier, self.resting_until) = (stride.end.index, now + STRIDE_PERIOD);
            }
            self.remember(key, stride);
        }
        let Stride { end, split } = &self.cache[&key];
        let mut writes = Packer::default();
        writes.append(&split.catalog);
        writes.append(&split.shards[usize::from(shard.index)]);
        Ok(Some(Delta { end: *end, writes: writes.take() }))
    }

    fn cut(&self, store: &Store, files: &mut Files, (count, after): Key) -> Result<Stride, Fault> {
        let mut changes = Vec::new();
        for change in store.changes(files, after)? {
            let last = change.sealed || self.cache.contains_key(&(count, change.end.index));
            changes.push(change);
            if last {
                break;
            }
        }
        let end = changes.last().expect("the entry has a successor").end;
        Ok(Stride { end, split: Split::new(&changes, count) })
    }

    fn remember(&mut self, key: Key, stride: Stride) {
        while (self.cache_bytes > CACHE_BYTES_MAX || self.made.len() >= CACHE_STRIDES_MAX)
            && let Some(oldest) = self.made.pop_front().and_then(|key| self.cache.remove(&key))
        {
            self.cache_bytes -= oldest.split.size_bytes();
        }
        self.cache_bytes += stride.split.size_bytes();
        self.made.push_back(key);
        self.cache.insert(key, stride);
    }
}
