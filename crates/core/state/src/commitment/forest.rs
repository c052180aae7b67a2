//! The hashes kept for any number of [lists](super::list), whose entries are kept elsewhere.
//!
//! A change reads and rehashes one bucket and the splits above it, however long the list is and wherever its key falls.
//! It goes in two steps, so that all lists share the lanes: [`Forest::refresh`] mends the shapes and queues the buckets,
//! and [`Forest::settle`] hashes the splits, a level at a time.

use std::ops::RangeInclusive;

use super::{
    Hash,
    arena::Arena,
    lanes::{Encode, Lanes},
    list::{Key, List, PathStep},
};
use crate::prefetch;

/// The place of a list's top node.
pub(super) type Tree = u32;

#[derive(Clone, Debug, Default)]
pub(super) struct Forest<K> {
    nodes: Arena<Node<K>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Node<K> {
    hash: Hash,
    pivot: K,
    /// Of a split, the place of its two halves. Of a stale bucket, its ticket.
    link: u32,
    /// How many entries it has, as far as it takes to tell that they do not fit in a bucket.
    count: u8,
    /// Whether `hash` is yet to come. Then so are those of all nodes above.
    is_stale: bool,
}

impl<K: Key> Node<K> {
    fn split(pivot: K, link: u32) -> Self {
        Self { hash: Hash::default(), pivot, link, count: K::BUCKET_MAX as u8 + 1, is_stale: true }
    }

    fn is_split(&self) -> bool {
        usize::from(self.count) > K::BUCKET_MAX
    }

    fn half(&self, key: K) -> u32 {
        self.link + u32::from(key >= self.pivot)
    }
}

/// Where a list's entries come from, and where its buckets go.
struct Reader<'a, K, V, F> {
    entries_from: F,
    entries: Vec<(K, V)>,
    lanes: &'a mut Lanes,
}

impl<K: Key> Forest<K> {
    /// Room for a list. Its first refresh reads all of it.
    pub fn plant(&mut self) -> Tree {
        self.nodes.insert(&[Node::default()])
    }

    /// Forgets a list that is one bucket.
    pub fn fell(&mut self, tree: Tree) {
        assert!(!self.nodes[tree].is_split(), "its halves would leak");
        self.nodes.remove(tree, 1);
    }

    pub fn is_empty(&self, tree: Tree) -> bool {
        self.nodes[tree].count == 0
    }

    pub fn hash(&self, tree: Tree) -> Hash {
        self.nodes[tree].hash
    }

    /// The top of a list, unless that is one bucket.
    pub fn split<'a, V>(&self, tree: Tree) -> Option<List<'a, K, V>> {
        let node = &self.nodes[tree];
        node.is_split().then(|| List::Split(node.pivot, [0, 1].map(|side| self.nodes[node.link + side].hash)))
    }

    /// Loads the paths to some keys side by side, so that their cache misses overlap.
    pub fn prefetch(&self, mut paths: Vec<(Tree, K)>) {
        while !paths.is_empty() {
            paths.retain_mut(|(place, key)| {
                let node = &self.nodes[*place];
                if node.is_split() {
                    *place = node.half(*key);
                    prefetch(&self.nodes[node.link]);
                    prefetch(&self.nodes[node.link + 1]);
                    prefetch(&self.nodes[node.link + 1].is_stale);
                }
                node.is_split()
            });
        }
    }

    /// Takes in the keys, in order, that came, went or changed. `entries_from` gives the list from a key on.
    pub fn refresh<V: Encode, I: Iterator<Item = (K, V)>>(
        &mut self,
        tree: Tree,
        changed: &[K],
        entries_from: impl Fn(K) -> I,
        lanes: &mut Lanes,
    ) {
        let entries = Vec::with_capacity(2 * K::BUCKET_MAX);
        self.mend(tree, K::ALL, changed, &mut Reader { entries_from, entries, lanes });
    }

    fn mend<V: Encode, I: Iterator<Item = (K, V)>>(
        &mut self,
        place: u32,
        span: RangeInclusive<K>,
        changed: &[K],
        reader: &mut Reader<K, V, impl Fn(K) -> I>,
    ) {
        let mut node = self.nodes[place];
        if node.is_split() {
            let Some((&first, &last)) = changed.first().zip(changed.last()) else { return };
            // A key outside a split's spans gets a new split above it, so all its hashes stay valid.
            let [below, rest] = node.pivot.spans();
            let pivot = first.min(*below.start()).pivot(last.max(*rest.end()));
            if pivot != node.pivot {
                let mut halves = [Node::default(); 2];
                halves[usize::from(node.pivot >= pivot)] = node;
                node = Node::split(pivot, self.nodes.insert(&halves));
            }
            let parts: [_; 2] = changed.split_at(changed.partition_point(|&key| key < pivot)).into();
            for ((half, span), part) in (node.link..).zip(pivot.spans()).zip(parts) {
                if !part.is_empty() {
                    self.mend(half, span, part, reader);
                }
            }
            let counts = [0, 1].map(|side| usize::from(self.nodes[node.link + side].count));
            if !counts.contains(&0) && counts[0] + counts[1] > K::BUCKET_MAX {
                self.nodes[place] = Node::split(pivot, node.link);
                return;
            }
            self.nodes[place] = self.nodes[node.link + u32::from(counts[0] == 0)];
            self.nodes.remove(node.link, 2);
            if counts.contains(&0) {
                return;
            }
        }
        reader.entries.clear();
        reader.entries.extend((reader.entries_from)(*span.start()).take_while(|(key, _)| key <= span.end()));
        self.nodes[place] = self.build(&reader.entries, reader.lanes);
    }

    fn build<V: Encode>(&mut self, entries: &[(K, V)], lanes: &mut Lanes) -> Node<K> {
        if entries.len() <= K::BUCKET_MAX {
            let link = lanes.push(&List::Bucket(entries));
            return Node { link, count: entries.len() as u8, is_stale: true, ..Node::default() };
        }
        let pivot = entries[0].0.pivot(entries[entries.len() - 1].0);
        let halves: [_; 2] = entries.split_at(entries.partition_point(|&(key, _)| key < pivot)).into();
        let halves = halves.map(|half| self.build(half, lanes));
        Node::split(pivot, self.nodes.insert(&halves))
    }

    /// Hashes what is stale in the trees that were refreshed since the lanes last finished.
    pub fn settle(&mut self, trees: impl IntoIterator<Item = Tree>, lanes: &mut Lanes) {
        let (mut hashes, mut levels) = (Vec::new(), Vec::new());
        lanes.finish(&mut hashes);
        let mut level = Vec::from_iter(trees);
        while !level.is_empty() {
            let mut next = Vec::with_capacity(2 * level.len());
            level.retain(|&place| {
                let node = &mut self.nodes[place];
                let is_stale = std::mem::take(&mut node.is_stale);
                match (is_stale, node.is_split()) {
                    (true, true) => next.extend([node.link, node.link + 1]),
                    (true, false) => node.hash = hashes[node.link as usize],
                    (false, _) => {}
                }
                is_stale && node.is_split()
            });
            levels.push(std::mem::replace(&mut level, next));
        }
        for splits in levels.iter().rev() {
            splits.iter().for_each(|&place| _ = lanes.push(&self.split::<Hash>(place).expect("it is split")));
            lanes.finish(&mut hashes);
            splits.iter().zip(&hashes).for_each(|(&place, &hash)| self.nodes[place].hash = hash);
        }
    }
}

impl Forest<u32> {
    /// The keys of the bucket where a key is or would be, and the steps from there up.
    pub fn path(&self, tree: Tree, key: u32) -> (RangeInclusive<u32>, Vec<PathStep>) {
        let (mut node, mut span, mut steps) = (&self.nodes[tree], u32::ALL, Vec::new());
        while node.is_split() {
            let (pivot, side) = (node.pivot, u32::from(key >= node.pivot));
            steps.push(PathStep { pivot, sibling: self.nodes[node.link + 1 - side].hash });
            (node, span) = (&self.nodes[node.half(key)], pivot.spans()[side as usize].clone());
        }
        steps.reverse();
        (span, steps)
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeMap};

    use proptest::prelude::*;

    use super::*;

    type Rows = BTreeMap<u128, Vec<u8>>;

    fn from_nothing(rows: &[(u128, &[u8])]) -> Hash {
        if rows.len() <= 16 {
            return super::super::hash(&List::Bucket(rows).to_bytes());
        }
        let pivot = rows[0].0.pivot(rows[rows.len() - 1].0);
        let halves: [_; 2] = rows.split_at(rows.partition_point(|row| row.0 < pivot)).into();
        super::super::hash(&List::<_, Hash>::Split(pivot, halves.map(from_nothing)).to_bytes())
    }

    /// Brings the tree up to the rows, and says how many of them it read.
    fn update(forest: &mut Forest<u128>, tree: Tree, rows: &Rows, mut changed: Vec<u128>) -> usize {
        let (lanes, read) = (&mut Lanes::default(), Cell::new(0));
        let from = |first| rows.range(first..).map(|(&key, value)| (key, &**value));
        changed.sort_unstable();
        for some in changed.chunks(7) {
            forest.refresh(tree, some, |first| from(first).inspect(|_| read.set(read.get() + 1)), lanes);
        }
        forest.settle([tree], lanes);
        assert_eq!(forest.is_empty(tree), rows.is_empty());
        assert!(rows.is_empty() || forest.hash(tree) == from_nothing(&Vec::from_iter(from(0))));
        read.get()
    }

    proptest! {
        #[test]
        fn a_tree_that_is_kept_up_has_the_hash_of_one_made_from_nothing(
            runs in prop::collection::vec((0..40u128, 1..40u128, 0..5usize, any::<bool>(), 0..3u8, any::<bool>()), 1..40),
        ) {
            let (mut rows, mut forest, mut changed) = (Rows::new(), Forest::default(), Vec::new());
            let tree = forest.plant();
            for (first, length, spread, is_high, value, ends_batch) in runs {
                for key in (first..first + length).map(|key| key << [0, 1, 32, 96, 121][spread]) {
                    let key = if is_high { !key } else { key };
                    if value == 0 { rows.remove(&key) } else { rows.insert(key, vec![value; 1 << (3 * value)]) };
                    changed.push(key);
                }
                if ends_batch {
                    update(&mut forest, tree, &rows, std::mem::take(&mut changed));
                }
            }
        }
    }

    #[test]
    fn a_key_costs_one_bucket_when_it_comes_and_when_it_goes_even_far_outside_all_others() {
        let (mut rows, mut forest) =
            (Rows::from_iter((0..50_000).map(|key| (3 * key, vec![1]))), Forest::default());
        let tree = forest.plant();
        assert_eq!(update(&mut forest, tree, &rows, vec![0]), rows.len());
        for key in [70_000, 1 << 90] {
            rows.insert(key, vec![1]);
            assert!(update(&mut forest, tree, &rows, vec![key]) <= 18);
            rows.remove(&key);
            assert!(update(&mut forest, tree, &rows, vec![key]) <= 18);
        }
    }
}
