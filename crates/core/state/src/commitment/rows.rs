//! The hashes of one partition's keyed rows.
//!
//! Each table is hashed as a `list` is, in buckets under splits at the roundest pivot, but with keys of 128 bits. That is
//! a binary Patricia tree, so its shape follows from the keys alone. Unlike a list's tree it is kept without the sorted
//! slice: a change rehashes one bucket and the splits above it, however many rows the table or the account has, and
//! wherever its key falls.

use std::ops::RangeInclusive;

use keelhaul_clearing::{RowKey, Table};

use super::{
    Hash, hash,
    list::{BUCKET_TAG, SPLIT_TAG},
    quad::EMPTY,
};
use crate::State;

/// The most rows that are hashed whole.
const BUCKET_ROWS_MAX: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct RowTrees {
    tables: [Node; Table::ALL.len()],
}

impl RowTrees {
    pub fn touch(&mut self, key: RowKey) {
        self.tables[key.table as usize].touch(key.place());
    }

    /// Rehashes buckets while the budget lasts, and says whether none is left.
    pub fn update(&mut self, state: &State, partition: u16, budget: &mut usize) -> bool {
        Table::ALL.iter().zip(&mut self.tables).all(|(&table, node)| {
            node.is_fresh() || {
                let rows = |places| {
                    state
                        .partition_rows(partition, table, places)
                        .map(|(key, value)| (key.place(), value))
                        .collect()
                };
                node.update(&rows, 0..=u128::MAX, budget, &mut Vec::new())
            }
        })
    }

    pub fn root(&self) -> Hash {
        let mut bytes = Vec::new();
        for (number, node) in (0..).zip(&self.tables) {
            assert!(node.is_fresh(), "the commitment is updated before it is read");
            if node.count > 0 {
                bytes.push(number);
                bytes.extend(node.hash);
            }
        }
        if bytes.is_empty() { EMPTY } else { hash(&bytes) }
    }
}

/// Some rows with neighbouring keys.
#[derive(Clone, Debug, Default)]
struct Node {
    hash: Hash,
    /// How many there are, as far as it takes to tell that they do not fit in a bucket.
    count: u8,
    /// Whether `hash` and `count` are out of date. Then so are those of every node above.
    is_stale: bool,
    split: Option<Box<Split>>,
}

#[derive(Clone, Debug)]
struct Split {
    pivot: u128,
    halves: [Node; 2],
}

/// The roundest number above the lower of two different keys, and not above the higher.
fn pivot_between(one: u128, other: u128) -> u128 {
    let shift = (one ^ other).ilog2();
    one.max(other) >> shift << shift
}

/// The keys that may lie on either side of a pivot: those that share its bits above the lowest that is set.
fn spans(pivot: u128) -> [RangeInclusive<u128>; 2] {
    let below = pivot - 1;
    [pivot & below..=below, pivot..=pivot | below]
}

impl Node {
    fn is_fresh(&self) -> bool {
        !self.is_stale
    }

    /// Marks the path to a key. A key outside a split's spans gets a new split above it, so all its hashes stay valid.
    fn touch(&mut self, key: u128) {
        let mut node = self;
        loop {
            if let Some(pivot) = node.split.as_ref().map(|split| split.pivot)
                && !spans(pivot)[usize::from(key >= pivot)].contains(&key)
            {
                let mut halves = [Self::default(), Self::default()];
                halves[usize::from(key < pivot)] = std::mem::take(node);
                node.split = Some(Box::new(Split { pivot: pivot_between(key, pivot), halves }));
            }
            node.is_stale = true;
            let Some(split) = &mut node.split else { return };
            node = &mut split.halves[usize::from(key >= split.pivot)];
        }
    }

    /// Brings it up to the rows with these keys, unless the budget of buckets runs out first.
    fn update<'a>(
        &mut self,
        rows: &impl Fn(RangeInclusive<u128>) -> Vec<(u128, &'a [u8])>,
        keys: RangeInclusive<u128>,
        budget: &mut usize,
        scratch: &mut Vec<u8>,
    ) -> bool {
        if self.is_fresh() {
            return true;
        }
        if let Some(Split { pivot, halves }) = self.split.as_deref_mut() {
            if !halves
                .iter_mut()
                .zip(spans(*pivot))
                .all(|(half, keys)| half.update(rows, keys, budget, scratch))
            {
                return false;
            }
            if let Some(empty) = halves.iter().position(|half| half.count == 0) {
                *self = std::mem::take(&mut halves[1 - empty]);
                return true;
            }
            if usize::from(halves[0].count + halves[1].count) > BUCKET_ROWS_MAX {
                *self = Self::over(self.split.take().expect("it is split"), scratch);
                return true;
            }
        } else if let Some(left) = budget.checked_sub(1) {
            *budget = left;
        } else {
            return false;
        }
        *self = Self::of(&rows(keys), scratch);
        true
    }

    /// Hashes sorted rows from nothing.
    fn of(rows: &[(u128, &[u8])], scratch: &mut Vec<u8>) -> Self {
        if rows.len() > BUCKET_ROWS_MAX {
            let pivot = pivot_between(rows[0].0, rows[rows.len() - 1].0);
            let halves: [_; 2] = rows.split_at(rows.partition_point(|&(key, _)| key < pivot)).into();
            let halves = halves.map(|half| Self::of(half, scratch));
            return Self::over(Box::new(Split { pivot, halves }), scratch);
        }
        scratch.clear();
        scratch.push(BUCKET_TAG);
        for (key, value) in rows {
            scratch.extend(key.to_le_bytes());
            scratch.push(u8::try_from(value.len()).expect("no row is longer than 255 bytes"));
            scratch.extend_from_slice(value);
        }
        Self { hash: hash(scratch), count: rows.len() as u8, is_stale: false, split: None }
    }

    /// The node over two fresh halves, which together do not fit in a bucket.
    fn over(split: Box<Split>, scratch: &mut Vec<u8>) -> Self {
        scratch.clear();
        scratch.push(SPLIT_TAG);
        scratch.extend(split.pivot.to_le_bytes());
        split.halves.iter().for_each(|half| scratch.extend(half.hash));
        Self { hash: hash(scratch), count: BUCKET_ROWS_MAX as u8 + 1, is_stale: false, split: Some(split) }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    type RowMap = std::collections::BTreeMap<u128, Vec<u8>>;

    fn within(map: &RowMap, keys: RangeInclusive<u128>) -> Vec<(u128, &[u8])> {
        map.range(keys).map(|(&key, value)| (key, &**value)).collect()
    }

    fn from_nothing(map: &RowMap) -> Node {
        Node::of(&Vec::from_iter(map.iter().map(|(&key, value)| (key, &**value))), &mut Vec::new())
    }

    fn buckets_rehashed(tree: &mut Node, map: &RowMap) -> usize {
        let mut budget = usize::MAX;
        assert!(tree.update(&|keys| within(map, keys), 0..=u128::MAX, &mut budget, &mut Vec::new()));
        usize::MAX - budget
    }

    proptest! {
        #[test]
        fn a_tree_that_is_kept_up_has_the_hash_of_one_made_from_nothing(
            runs in prop::collection::vec((0..40u128, 1..40u128, 0..5usize, any::<bool>(), 0..3u8, 0..4usize), 1..40),
        ) {
            let (mut map, mut tree) = (RowMap::new(), Node::default());
            for (first, length, spread, is_high, value, mut budget) in runs {
                for key in (first..first + length).map(|key| key << [0, 1, 32, 96, 121][spread]) {
                    let key = if is_high { !key } else { key };
                    if value == 0 { map.remove(&key) } else { map.insert(key, [value][..].into()) };
                    tree.touch(key);
                }
                if budget == 3 {
                    buckets_rehashed(&mut tree, &map);
                }
                if tree.update(&|keys| within(&map, keys), 0..=u128::MAX, &mut budget, &mut Vec::new()) {
                    prop_assert_eq!(tree.count, from_nothing(&map).count);
                    prop_assert!(map.is_empty() || tree.hash == from_nothing(&map).hash);
                }
            }
        }
    }

    #[test]
    fn a_key_far_outside_all_others_costs_one_bucket_when_it_comes_and_when_it_goes() {
        let mut map = RowMap::from_iter((0..50_000).map(|key| (key, [1][..].into())));
        let mut tree = from_nothing(&map);
        let before = tree.hash;
        map.insert(1 << 90, [1][..].into());
        tree.touch(1 << 90);
        assert_eq!(buckets_rehashed(&mut tree, &map), 1);
        // A tree that read the other rows again would now find none of them.
        tree.touch(1 << 90);
        assert_eq!(buckets_rehashed(&mut tree, &RowMap::new()), 1);
        assert_eq!(tree.hash, before);
    }
}
