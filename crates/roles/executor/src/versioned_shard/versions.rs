//! The latest values of balances that are not in the base yet.
//!
//! They wait in a queue, where those that hash alike are *chained* newest first, so a reader gets the last value from
//! before its own transaction. Nothing is ever unlinked: a chain ends where it leads out of the queue.

use std::{collections::VecDeque, hash::BuildHasher};

use keelhaul_clearing::{Amount, Seq};
use keelhaul_protocol::speculation::Key;
use rustc_hash::FxBuildHasher;

/// Beyond this many the oldest are dropped. A reader then gets an older value, which costs at most a re-run.
const VERSIONS_MAX: usize = 1 << 18;
/// Their heads stay in the cache, and even a full queue has only eight versions in each.
const CHAINS: usize = 1 << 15;

/// A version's place among all that were ever queued, from 1.
type Slot = u64;

struct Version {
    key: Key,
    amount: Amount,
    /// It is the value after this transaction.
    seq: Seq,
    /// The next in its chain.
    older: Slot,
}

pub(super) struct Versions {
    queue: VecDeque<Version>,
    front: Slot,
    /// The head of each chain.
    newest: Vec<Slot>,
}

impl Default for Versions {
    fn default() -> Self {
        Self { queue: VecDeque::new(), front: 1, newest: vec![0; CHAINS] }
    }
}

impl Versions {
    pub fn push(&mut self, key: Key, amount: Amount, seq: Seq) {
        if self.queue.len() == VERSIONS_MAX {
            self.forget(1);
        }
        let older = std::mem::replace(&mut self.newest[chain(key)], self.front + self.queue.len() as Slot);
        self.queue.push_back(Version { key, amount, seq, older });
    }

    /// The newest value from before transaction `before`.
    pub fn get(&self, key: Key, before: Seq) -> Option<Amount> {
        let at = |slot: Slot| Some(&self.queue[slot.checked_sub(self.front)? as usize]);
        let mut versions = std::iter::successors(at(self.newest[chain(key)]), |version| at(version.older));
        versions.find(|version| version.key == key && version.seq < before).map(|version| version.amount)
    }

    pub fn forget_through(&mut self, seq: Seq) {
        self.forget(self.queue.partition_point(|version| version.seq <= seq));
    }

    fn forget(&mut self, count: usize) {
        self.queue.drain(..count);
        self.front += count as Slot;
    }
}

fn chain(key: Key) -> usize {
    FxBuildHasher.hash_one(key) as usize % CHAINS
}

#[test]
fn balances_that_share_a_chain_are_told_apart_and_only_the_latest_are_kept() {
    use keelhaul_clearing::{AccountId, AssetId};
    let (mut versions, key) = (Versions::default(), |asset| (AccountId(7), AssetId(asset)));
    let count = VERSIONS_MAX as u32 + 10;
    (0..count).for_each(|asset| versions.push(key(asset), Amount(asset.into()), Seq(1)));
    for asset in 0..count + 10 {
        assert_eq!(
            versions.get(key(asset), Seq(2)),
            (10..count).contains(&asset).then_some(Amount(asset.into()))
        );
    }
}
