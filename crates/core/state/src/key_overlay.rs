//! An ordered search of a state's keys, with insertions and removals on top that the state may not have.
//!
//! Tombstones would make each search pass again over all that was removed before it. So removals are kept as *gaps*, each of
//! which ends at a key that exists. A search or a removal then seeks in the state once at most, whatever was removed.

use std::collections::BTreeMap;

use keelhaul_clearing::{AccountId, BrokerId, RowKey};

use crate::State;

/// A key that is searched for among its *group*: one owner's rows of a table, or one account's authorities.
pub trait SearchKey: Copy + Ord {
    /// The highest key that its group can have.
    fn group_end(self) -> Self;
    /// The next higher one, unless it is that.
    fn successor(self) -> Option<Self>;
    /// The first key of its group, from this one on, that a state has.
    fn seek(self, state: &State) -> Option<Self>;
}

impl SearchKey for RowKey {
    fn group_end(self) -> Self {
        self.last()
    }

    fn successor(self) -> Option<Self> {
        (self != self.last()).then(|| Self::at(self.table, self.place() + 1))
    }

    fn seek(self, state: &State) -> Option<Self> {
        state.rows_from(self).next().map(|(key, _)| key)
    }
}

impl SearchKey for (AccountId, BrokerId) {
    fn group_end(self) -> Self {
        (self.0, BrokerId(u16::MAX))
    }

    fn successor(self) -> Option<Self> {
        Some((self.0, BrokerId(self.1.0.checked_add(1)?)))
    }

    fn seek(self, state: &State) -> Option<Self> {
        state.authorities_from(self.0, self.1).next().map(|(broker, _)| (self.0, broker))
    }
}

/// No key exists from a gap's start until its end.
#[derive(Clone, Copy)]
struct Gap<K, Stamp> {
    /// A key that exists, or `None` if the rest of the group has none.
    end: Option<K>,
    /// That of its latest removal.
    stamp: Stamp,
}

/// Which keys were inserted and removed on top of a *base*.
///
/// Each `seek` is the base's [`SearchKey::seek`]. The base may take over any of the changes at any time, as a gap says what is
/// true with all of them. Those that it has can be [forgotten](Self::retain) by their stamps.
#[derive(smart_default::SmartDefault)]
pub struct KeyOverlay<K, Stamp = ()> {
    /// The keys that exist, and that the base may lack.
    inserted: BTreeMap<K, Stamp>,
    /// By their starts. They cover every key that does not exist and that the base may have, and never overlap.
    gaps: BTreeMap<K, Gap<K, Stamp>>,
}

impl<K: SearchKey, Stamp: Copy> KeyOverlay<K, Stamp> {
    /// The first key of a group that exists, from this one on.
    pub fn next(&self, from: K, seek: impl FnOnce(K) -> Option<K>) -> Option<K> {
        let old = seek(from).and_then(|key| self.gap_around(key).map_or(Some(key), |(_, gap)| gap.end));
        let new = self.inserted.range(from..=from.group_end()).next().map(|(&key, _)| key);
        old.into_iter().chain(new).min()
    }

    /// All of them, in order.
    pub fn iter_from(&self, from: K, seek: impl Fn(K) -> Option<K>) -> impl Iterator<Item = K> {
        std::iter::successors(self.next(from, &seek), move |key| self.next(key.successor()?, &seek))
    }

    /// Notes that a key exists.
    pub fn insert(&mut self, key: K, stamp: Stamp) {
        self.inserted.insert(key, stamp);
        if let Some((start, gap)) = self.gap_around(key) {
            if start < key {
                self.gaps.insert(start, Gap { end: Some(key), ..gap });
            } else {
                self.gaps.remove(&start);
            }
            self.gaps.extend(key.successor().filter(|&rest| Some(rest) != gap.end).map(|rest| (rest, gap)));
        }
    }

    /// Notes that a key does not exist, whether or not it did. No earlier change may have a later stamp.
    pub fn remove(&mut self, key: K, stamp: Stamp, seek: impl FnOnce(K) -> Option<K>) {
        self.inserted.remove(&key);
        let end = key.successor().and_then(|from| self.next(from, seek));
        let mut start = key;
        // Only one gap can end at each of the two keys, and both become part of the new one.
        while let Some((&other, gap)) = self.gaps.range(..=end.unwrap_or(key.group_end())).next_back()
            && other.group_end() == key.group_end()
            && gap.end.is_none_or(|its_end| its_end >= key)
        {
            self.gaps.remove(&other);
            start = start.min(other);
        }
        self.gaps.insert(start, Gap { end, stamp });
    }

    /// Keeps only the changes that the base may lack. If it has one, it must have all earlier ones.
    pub fn retain(&mut self, may_lack: impl Fn(Stamp) -> bool) {
        self.inserted.retain(|_, stamp| may_lack(*stamp));
        self.gaps.retain(|_, gap| may_lack(gap.stamp));
    }

    fn gap_around(&self, key: K) -> Option<(K, Gap<K, Stamp>)> {
        let (&start, &gap) = self.gaps.range(..=key).next_back()?;
        (key <= start.group_end() && gap.end.is_none_or(|end| key < end)).then_some((start, gap))
    }
}

impl<Stamp: Copy> KeyOverlay<(AccountId, BrokerId), Stamp> {
    /// The brokers that have an authority over an account, in order.
    pub fn authorized(
        &self,
        account: AccountId,
        seek: impl Fn((AccountId, BrokerId)) -> Option<(AccountId, BrokerId)>,
    ) -> Vec<BrokerId> {
        self.iter_from((account, BrokerId(0)), seek).map(|(_, broker)| broker).collect()
    }
}
