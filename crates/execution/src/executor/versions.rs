//! One shard's multi-version state.
//!
//! Recent writes wait in a queue, where each balance's versions are chained newest first, so a reader gets
//! the last value from before its own transaction. As they age they are folded into the *base*, which stops
//! at every seal to be hashed. So hashing sees a still picture while reads keep moving.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{AccountId, Amount, AssetId, Seq, Write};
use keelhaul_protocol::{
    Shard, Time,
    archive::{Delta, Position, ShardRoots},
    settle::BatchNumber,
    speculate::{Cell, Key},
};
use keelhaul_state::{Catalog, Commitment, PartitionPath, State};
use rustc_hash::FxHashMap;

/// How long a version stays apart: longer than any chunk is in flight.
const VERSION_LIFE: Duration = Duration::from_millis(150);
/// Past this many waiting writes, none waits for its age and no more are asked for.
const QUEUE_MAX: usize = 200_000;

/// A write's place among all that were ever queued.
type Slot = u64;

struct Version {
    write: Write,
    /// It is the value after this transaction.
    seq: Seq,
    older: Option<Slot>,
}

/// The end of one delta in the queue.
struct Mark {
    slot: Slot,
    position: Position,
    ripe: Time,
}

pub(super) struct Versions {
    shard: Shard,
    base: State,
    commitment: Commitment,
    /// The last batch whose seal the base has reached.
    batch: BatchNumber,
    phase: Phase,
    head: Position,
    queue: VecDeque<Version>,
    front: Slot,
    newest: FxHashMap<Key, Slot>,
    marks: VecDeque<Mark>,
    /// The date, assets and rules as of `head`.
    catalog: Catalog,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The base stands at a seal, and its tree is being brought up to date.
    Hashing,
    /// The base still stands there, and the tree matches it.
    Hashed,
    /// The base has moved on.
    Folding,
}

impl Versions {
    /// An empty shard, to be filled from the checkpoint at `position`.
    pub fn new(shard: Shard, position: Position) -> Self {
        Self {
            shard,
            base: State::genesis(shard),
            commitment: Commitment::new(shard),
            batch: position.batch,
            phase: Phase::Hashing,
            head: position,
            queue: VecDeque::new(),
            front: 0,
            newest: FxHashMap::default(),
            marks: VecDeque::new(),
            catalog: Catalog::default(),
        }
    }

    /// Takes one write of the checkpoint.
    pub fn load(&mut self, write: &Write) {
        self.catalog.apply(write);
        self.base.apply(write);
        self.commitment.touch(write);
    }

    /// Takes the next delta.
    pub fn push(&mut self, delta: &Delta, now: Time) {
        let mut ripe = now + VERSION_LIFE;
        for write in delta.writes.iter() {
            self.catalog.apply(&write);
            let older = match write {
                Write::Balance { account, asset, .. } => self.newest.insert((account, asset), self.end()),
                // These have no versions, and show once they are in the base.
                Write::Credit { .. } | Write::Accounts { .. } => {
                    ripe = now;
                    None
                }
                _ => None,
            };
            self.queue.push_back(Version { write, seq: delta.end.seq, older });
        }
        self.marks.push_back(Mark { slot: self.end(), position: delta.end, ripe });
        self.head = delta.end;
    }

    fn end(&self) -> Slot {
        self.front + self.queue.len() as Slot
    }

    pub fn shard(&self) -> Shard {
        self.shard
    }

    pub fn head(&self) -> Position {
        self.head
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn is_full(&self) -> bool {
        self.queue.len() > QUEUE_MAX
    }

    /// The newest value from before transaction `before`, or the oldest that is left.
    pub fn read(&self, key: Key, before: Seq) -> Cell {
        let (record, folded) = crate::cell(&self.base, key)?;
        Some((record, self.version(key, before).unwrap_or(folded)))
    }

    fn version(&self, key: Key, before: Seq) -> Option<Amount> {
        let mut slot = *self.newest.get(&key)?;
        loop {
            let version = &self.queue[slot.checked_sub(self.front)? as usize];
            match version.write {
                Write::Balance { amount, .. } if version.seq < before => return Some(amount),
                _ => slot = version.older?,
            }
        }
    }

    /// When [`Self::work`] next has something to do.
    pub fn next_work(&self) -> Option<Time> {
        if self.phase == Phase::Hashing || self.is_full() {
            return Some(Time::ZERO);
        }
        self.marks.front().map(|mark| mark.ripe)
    }

    /// Folds or hashes about `budget` accounts, and gives the roots if that finished a batch.
    pub fn work(&mut self, budget: usize) -> Option<ShardRoots> {
        if self.phase != Phase::Hashing {
            self.fold(budget * 8);
            return None;
        }
        self.commitment.update(&self.base, budget).then(|| {
            self.phase = Phase::Hashed;
            let (partitions, catalog) = (self.commitment.partition_roots(), self.commitment.catalog_root());
            ShardRoots { batch: self.batch, shard: self.shard, partitions, catalog }
        })
    }

    fn fold(&mut self, mut budget: usize) {
        let Some(mark) = self.marks.front() else { return };
        while self.front < mark.slot {
            if budget == 0 {
                return;
            }
            let Version { write, .. } = self.queue.pop_front().expect("a mark lies within the queue");
            let weight = match write {
                Write::Balance { account, asset, .. } => {
                    if self.newest.get(&(account, asset)) == Some(&self.front) {
                        self.newest.remove(&(account, asset));
                    }
                    1
                }
                Write::Credit { count, .. } | Write::Accounts { count, .. } => {
                    1 + count as usize / usize::from(self.shard.count) / 4
                }
                _ => 1,
            };
            self.base.apply(&write);
            self.commitment.touch(&write);
            self.front += 1;
            self.phase = Phase::Folding;
            budget = budget.saturating_sub(weight);
        }
        if mark.position.batch > self.batch {
            (self.batch, self.phase) = (mark.position.batch, Phase::Hashing);
        }
        self.marks.pop_front();
    }

    /// A balance's path as of the last seal, while the base still stands there.
    pub fn prove(&self, account: AccountId, asset: AssetId) -> Option<(BatchNumber, PartitionPath)> {
        (self.phase == Phase::Hashed).then(|| (self.batch, self.commitment.prove(&self.base, account, asset)))
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::Account;

    use super::*;

    const KEY: Key = (AccountId(7), AssetId(1));

    fn delta(seq: u64, batch: u64, amount: u64) -> Delta {
        let write = Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) };
        let end = Position { seq: Seq(seq), batch: BatchNumber(batch), ..Position::default() };
        Delta { end, writes: [write].iter().collect() }
    }

    fn shard_after(deltas: &[Delta]) -> Versions {
        let mut versions = Versions::new(Shard::WHOLE, Position::default());
        versions.load(&Write::Accounts { first: KEY.0, count: 1, record: Account::default() });
        while versions.work(100).is_none() {}
        deltas.iter().for_each(|delta| versions.push(delta, Time::ZERO));
        versions
    }

    #[test]
    fn a_reader_sees_the_last_version_before_its_own_transaction() {
        let versions = shard_after(&[delta(10, 0, 100), delta(20, 0, 200)]);
        let seen = [10, 11, 20, 21].map(|before| versions.read(KEY, Seq(before)).unwrap().1.0);
        assert_eq!(seen, [0, 100, 100, 200]);
    }

    #[test]
    fn a_batch_is_hashed_as_it_was_at_its_seal_while_later_writes_are_readable() {
        let first_roots =
            |versions: &mut Versions| std::iter::repeat_with(|| versions.work(1)).find_map(|roots| roots);
        let mut ahead = shard_after(&[delta(10, 1, 100), delta(20, 1, 200)]);
        assert_eq!(first_roots(&mut ahead), first_roots(&mut shard_after(&[delta(10, 1, 100)])));
        assert_eq!(ahead.read(KEY, Seq(21)).unwrap().1, Amount(200));
    }
}
