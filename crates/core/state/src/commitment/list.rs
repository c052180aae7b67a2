//! The tree over a sorted list: an account's balances, the assets or the rules.
//!
//! A short list is a *bucket*, hashed as it is. A longer one is split at a *pivot*: the roundest number
//! between its first key and its last. The shape thus follows from the keys alone, and a new key disturbs
//! only its own path. The pivots are hashed too, so a path also proves that a key is absent.

use keelhaul_clearing::{Amount, AssetId};
use serde::{Deserialize, Serialize};

use super::{Hash, hash};

/// The longest list that is hashed whole: six blocks of balances. Only longer ones keep any hashes.
pub(super) const BUCKET_ENTRIES_MAX: usize = 32;

pub(super) const BUCKET_TAG: u8 = 0;
pub(super) const SPLIT_TAG: u8 = 1;

/// An item of a list.
pub(super) trait Entry {
    fn key(&self) -> u32;
    fn encode_value(&self, out: &mut Vec<u8>);
}

impl Entry for (AssetId, Amount) {
    fn key(&self) -> u32 {
        self.0.0
    }

    fn encode_value(&self, out: &mut Vec<u8>) {
        out.extend(self.1.0.to_le_bytes());
    }
}

impl Entry for (u32, Hash) {
    fn key(&self) -> u32 {
        self.0
    }

    fn encode_value(&self, out: &mut Vec<u8>) {
        out.extend(self.1);
    }
}

/// The hashes of one list. The list itself is kept elsewhere, and shown to it when needed.
#[derive(Clone, Debug, Default)]
pub(super) struct ListTree {
    /// `None` while the list is a bucket.
    split: Option<Box<Split>>,
}

#[derive(Clone, Debug)]
struct Split {
    pivot: u32,
    /// The keys below the pivot, and the rest.
    halves: [ListTree; 2],
    /// `None` where stale.
    hashes: [Option<Hash>; 2],
}

/// One split on the way to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PathStep {
    pivot: u32,
    /// The hash of the half that the key is not in.
    sibling: Hash,
}

impl ListTree {
    /// Notes that a key came, went or changed its value.
    pub fn touch(&mut self, key: u32) {
        let mut tree = self;
        while let Some(split) = &mut tree.split {
            let side = usize::from(key >= split.pivot);
            split.hashes[side] = None;
            tree = &mut split.halves[side];
        }
    }

    /// Appends the list's encoding, rehashing what is stale in it.
    pub fn encode<E: Entry>(&mut self, list: &[E], out: &mut Vec<u8>) {
        if list.len() <= BUCKET_ENTRIES_MAX {
            self.split = None;
            return encode_bucket(list, out);
        }
        let (first, last) = (list[0].key(), list[list.len() - 1].key());
        let shift = (first ^ last).ilog2();
        let pivot = last >> shift << shift;
        self.split.take_if(|split| split.pivot != pivot);
        let split = self
            .split
            .get_or_insert_with(|| Box::new(Split { pivot, halves: Default::default(), hashes: [None; 2] }));

        let lists = halves(list, pivot);
        let hashes = [0, 1]
            .map(|side| *split.hashes[side].get_or_insert_with(|| split.halves[side].hash(lists[side], out)));
        encode_split(pivot, hashes, out);
    }

    /// The hash of the list's encoding. `scratch` is left as it was.
    pub fn hash<E: Entry>(&mut self, list: &[E], scratch: &mut Vec<u8>) -> Hash {
        let start = scratch.len();
        self.encode(list, scratch);
        let digest = hash(&scratch[start..]);
        scratch.truncate(start);
        digest
    }

    /// The bucket where a key is or would be, and the steps from there up. Nothing may be stale.
    pub fn path<'a, E: Entry>(&self, list: &'a [E], key: u32) -> (&'a [E], Vec<PathStep>) {
        let Some(split) = &self.split else { return (list, Vec::new()) };
        let side = usize::from(key >= split.pivot);
        let (bucket, mut steps) = split.halves[side].path(halves(list, split.pivot)[side], key);
        steps.push(PathStep {
            pivot: split.pivot,
            sibling: split.hashes[1 - side].expect("the tree is up to date"),
        });
        (bucket, steps)
    }
}

/// The encoding of the whole list, from what [`ListTree::path`] gave for `key`.
pub(super) fn fold_path<E: Entry>(bucket: &[E], key: u32, steps: &[PathStep]) -> Vec<u8> {
    let mut encoding = Vec::new();
    encode_bucket(bucket, &mut encoding);
    for &PathStep { pivot, sibling } in steps {
        let own = hash(&encoding);
        encoding.clear();
        encode_split(pivot, if key < pivot { [own, sibling] } else { [sibling, own] }, &mut encoding);
    }
    encoding
}

fn halves<E: Entry>(list: &[E], pivot: u32) -> [&[E]; 2] {
    list.split_at(list.partition_point(|entry| entry.key() < pivot)).into()
}

fn encode_bucket<E: Entry>(bucket: &[E], out: &mut Vec<u8>) {
    out.push(BUCKET_TAG);
    for entry in bucket {
        out.extend(entry.key().to_le_bytes());
        entry.encode_value(out);
    }
}

fn encode_split(pivot: u32, hashes: [Hash; 2], out: &mut Vec<u8>) {
    out.push(SPLIT_TAG);
    out.extend(pivot.to_le_bytes());
    out.extend(hashes.as_flattened());
}
