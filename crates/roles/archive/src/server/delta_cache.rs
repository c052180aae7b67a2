//! Feeding executors.
//!
//! The log's writes are cut into *ranges*, each split for all shards at once and cached, so that its cost
//! is paid once however many executors ask. An executor may ask from any entry, since it may come from
//! another archive or from a checkpoint. It then gets ranges of its own, until one meets the cached ones.

use std::collections::{BTreeMap, VecDeque};

use keelhaul_clearing::{Packer, Shard};
use keelhaul_protocol::{
    archive::{Delta, Position},
    chain::ChainHash,
    log::LogIndex,
};

use crate::{
    files::Files,
    reader,
    records::ReadError,
    storage::{Storage, split::Split},
};

/// Half a second of writes at the top rate.
const CACHE_BYTES_MAX: usize = 32 << 20;
/// Resolvers send blocks at most fifty times a second, unless they are behind, so these cover twenty seconds.
const CACHE_RANGES_MAX: usize = 1024;

/// A count of shards, and the entry that a range follows.
type Key = (u16, LogIndex);

struct SplitRange {
    previous: ChainHash,
    end: Position,
    split: Split,
}

#[derive(Default)]
pub(crate) struct DeltaCache {
    cache: BTreeMap<Key, SplitRange>,
    /// The cache's keys, oldest first.
    made: VecDeque<Key>,
    cache_bytes: usize,
}

impl DeltaCache {
    /// A shard's next delta after an entry whose later writes are kept, if there is one yet.
    pub fn delta(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        shard: Shard,
        after: LogIndex,
    ) -> Result<Option<Delta>, ReadError> {
        let key = (shard.count, after);
        if !self.cache.contains_key(&key) {
            if after >= storage.position().index {
                return Ok(None);
            }
            let range = self.cut(storage, files, key)?;
            self.remember(key, range);
        }
        let SplitRange { previous, end, split } = &self.cache[&key];
        let mut writes = Packer::default();
        writes.append(&split.catalog);
        writes.append(&split.shards[usize::from(shard.index)]);
        Ok(Some(Delta { previous: *previous, end: *end, writes: writes.take() }))
    }

    fn cut(
        &self,
        storage: &Storage,
        files: &mut Files,
        (count, after): Key,
    ) -> Result<SplitRange, ReadError> {
        let mut changes = Vec::new();
        for change in reader::changes(storage, files, after)? {
            let last = change.sealed || self.cache.contains_key(&(count, change.end.index));
            changes.push(change);
            if last {
                break;
            }
        }
        let end = changes.last().expect("the entry has a successor").end;
        Ok(SplitRange { previous: changes[0].previous, end, split: Split::new(&changes, count) })
    }

    fn remember(&mut self, key: Key, range: SplitRange) {
        while (self.cache_bytes > CACHE_BYTES_MAX || self.made.len() >= CACHE_RANGES_MAX)
            && let Some(oldest) = self.made.pop_front().and_then(|key| self.cache.remove(&key))
        {
            self.cache_bytes -= oldest.split.size_bytes();
        }
        self.cache_bytes += range.split.size_bytes();
        self.made.push_back(key);
        self.cache.insert(key, range);
    }
}
