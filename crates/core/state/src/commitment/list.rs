//! The encoding of a sorted list: an account's balances, the assets, the rules, or a table's rows.
//!
//! A short list is a *bucket*, hashed as it is. A longer one is split at a *pivot*: the roundest number
//! between its first key and its last. The shape thus follows from the keys alone, and a new key disturbs
//! only its own path. The pivots are hashed too, so a path also proves that a key is absent.

use std::ops::RangeInclusive;

use keelhaul_clearing::Amount;
use serde::{Deserialize, Serialize};

use super::{
    Hash, hash,
    lanes::{Encode, put, put_slice},
};

const BUCKET_TAG: u8 = 0;
const SPLIT_TAG: u8 = 1;

/// What a list is sorted by.
pub(super) trait Key: Encode + Copy + Ord + Default {
    const ALL: RangeInclusive<Self>;
    /// The longest list that is hashed whole.
    const BUCKET_MAX: usize;

    /// The roundest number above this key, and not above a higher one.
    fn pivot(self, last: Self) -> Self;
    /// The keys that may lie on either side of this pivot: those that share its bits above the lowest that is set.
    fn spans(self) -> [RangeInclusive<Self>; 2];
}

macro_rules! key {
    ($key:ty, $bucket_max:literal) => {
        impl Key for $key {
            const ALL: RangeInclusive<Self> = 0..=Self::MAX;
            const BUCKET_MAX: usize = $bucket_max;

            fn pivot(self, last: Self) -> Self {
                let shift = (self ^ last).ilog2();
                last >> shift << shift
            }

            fn spans(self) -> [RangeInclusive<Self>; 2] {
                let below = self - 1;
                [self & below..=below, self..=self | below]
            }
        }
    };
}

key!(u32, 32);
key!(u128, 16);

macro_rules! fixed {
    ($($kind:ty: |$it:ident| $bytes:expr),*) => {$(
        impl Encode for $kind {
            #[inline]
            fn length(&self) -> usize {
                size_of::<Self>()
            }

            #[inline(always)]
            fn encode(&self, out: &mut &mut [u8]) {
                let $it = *self;
                put(out, &$bytes);
            }
        }
    )*};
}

fixed!(u32: |key| key.to_le_bytes(), u128: |key| key.to_le_bytes(), Amount: |it| it.0.to_le_bytes(), Hash: |it| it);

/// A row's value.
impl Encode for &[u8] {
    fn length(&self) -> usize {
        1 + self.len()
    }

    fn encode(&self, out: &mut &mut [u8]) {
        put(out, &[u8::try_from(self.len()).expect("no row is longer than 255 bytes")]);
        put_slice(out, self);
    }
}

/// The top of a list.
#[derive(Clone, Copy)]
pub(super) enum List<'a, K, V> {
    Bucket(&'a [(K, V)]),
    /// The pivot, with the hashes of the keys below it and of the rest.
    Split(K, [Hash; 2]),
}

impl<K: Key, V: Encode> Encode for List<'_, K, V> {
    #[inline(always)]
    fn length(&self) -> usize {
        1 + match self {
            Self::Bucket(entries) => entries.iter().map(|(key, value)| key.length() + value.length()).sum(),
            Self::Split(pivot, halves) => pivot.length() + size_of_val(halves),
        }
    }

    #[inline(always)]
    fn encode(&self, out: &mut &mut [u8]) {
        match self {
            Self::Bucket(entries) => {
                put(out, &[BUCKET_TAG]);
                for (key, value) in *entries {
                    key.encode(out);
                    value.encode(out);
                }
            }
            Self::Split(pivot, halves) => {
                put(out, &[SPLIT_TAG]);
                pivot.encode(out);
                halves.iter().for_each(|half| put(out, half));
            }
        }
    }
}

/// One split on the way to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PathStep {
    pub pivot: u32,
    /// The hash of the half that the key is not in.
    pub sibling: Hash,
}

/// The top of a list, from the bucket where a key is or would be, and the steps from there up.
pub(super) fn fold_path<'a>(
    bucket: &'a [(u32, Amount)],
    key: u32,
    steps: &[PathStep],
) -> List<'a, u32, Amount> {
    steps.iter().fold(List::Bucket(bucket), |list, &PathStep { pivot, sibling }| {
        let own = hash(&list.to_bytes());
        List::Split(pivot, if key < pivot { [own, sibling] } else { [sibling, own] })
    })
}
