//! Feeding executors.
//!
//! The log's writes are cut into *ranges*, each split for all shards at once and cached, so that its cost
//! is paid once however many executors ask. An executor may ask from any entry, since it may come from
//! another archive or from a checkpoint. It then gets ranges of its own, until one meets the cached ones.

use std::collections::{BTreeMap, VecDeque};

use keelhaul_clearing::{Packer, Shard};
use keelhaul_image::Split;
use keelhaul_protocol::{
    archive::{Delta, Position},
    chain::ChainHash,
    log::LogIndex,
};

use crate::{
    files::Files,
    reader,
    records::ReadError,
    storage::{Storage, segment::WritesRecord},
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
    cache: BTreeMap<Key, Vec<SplitRange>>,
    /// The cache's keys, oldest first.
    made: VecDeque<Key>,
    cache_bytes: usize,
}

impl DeltaCache {
    /// A shard's next delta after an entry whose later writes are kept, if there is one yet. There are several if batches
    /// end within its last entry, and those must be sent together.
    pub fn deltas(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        shard: Shard,
        after: LogIndex,
    ) -> Result<Vec<Delta>, ReadError> {
        let key = (shard.count, after);
        if !self.cache.contains_key(&key) {
            if after >= storage.position().index {
                return Ok(Vec::new());
            }
            let range = self.cut(storage, files, key)?;
            self.remember(key, range);
        }
        let delta = |SplitRange { previous, end, split }: &SplitRange| {
            let mut writes = Packer::default();
            writes.append(&split.catalog);
            writes.append(&split.shards[usize::from(shard.index)]);
            Delta { previous: *previous, end: *end, writes: writes.take() }
        };
        Ok(self.cache[&key].iter().map(delta).collect())
    }

    fn cut(
        &self,
        storage: &Storage,
        files: &mut Files,
        (count, after): Key,
    ) -> Result<Vec<SplitRange>, ReadError> {
        let mut changes = Vec::new();
        for change in reader::changes(storage, files, after)? {
            let last = change.sealed || self.cache.contains_key(&(count, change.end.index));
            changes.push(change);
            if last {
                break;
            }
        }
        let mut later = Vec::new();
        if let Some(last) = changes.pop_if(|last| last.has_batch_ends()) {
            let before = reader::position(storage, files, LogIndex(last.end.index.0 - 1))?;
            later = last.split_at_batch_ends(before.expect("its writes are kept, and so its history").batch);
            changes.push(later.remove(0));
        }
        let range = |changes: &[WritesRecord]| {
            let end = changes.last().expect("the entry has a successor").end;
            SplitRange {
                previous: changes[0].previous,
                end,
                split: Split::new(changes.iter().map(|it| (&it.writes, &it.runs)), count),
            }
        };
        Ok([&changes[..]].into_iter().chain(later.chunks(1)).map(range).collect())
    }

    fn remember(&mut self, key: Key, ranges: Vec<SplitRange>) {
        let size_bytes = |ranges: &[SplitRange]| ranges.iter().map(|it| it.split.size_bytes()).sum::<usize>();
        while (self.cache_bytes > CACHE_BYTES_MAX || self.made.len() >= CACHE_RANGES_MAX)
            && let Some(oldest) = self.made.pop_front().and_then(|key| self.cache.remove(&key))
        {
            self.cache_bytes -= size_bytes(&oldest);
        }
        self.cache_bytes += size_bytes(&ranges);
        self.made.push_back(key);
        self.cache.insert(key, ranges);
    }
}
