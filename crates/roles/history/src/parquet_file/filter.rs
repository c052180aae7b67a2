//! A Bloom filter of integers, such as those in a row group's first column. It spares most reads that would find nothing.
//!
//! Each value sets a few bits of one word. Files store these words, so the hash is part of their format.

use serde::{Deserialize, Serialize};

/// So about one absent value in 50 passes.
const BITS_PER_VALUE: usize = 10;
const BITS_SET: u32 = 4;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Filter(Vec<[u8; 8]>);

impl Filter {
    pub fn of_sorted(values: &[i64]) -> Self {
        let distinct = || values.chunk_by(i64::eq).map(|same| same[0]);
        Self::of(distinct(), distinct().count())
    }

    /// There are `count` values.
    pub fn of(values: impl Iterator<Item = i64>, count: usize) -> Self {
        let mut filter = Self(vec![[0; _]; (count * BITS_PER_VALUE).div_ceil(64)]);
        for value in values {
            let (place, bits) = filter.locate(value);
            filter.0[place] = (u64::from_le_bytes(filter.0[place]) | bits).to_le_bytes();
        }
        filter
    }

    pub fn may_hold(&self, value: i64) -> bool {
        let (place, bits) = self.locate(value);
        self.0.get(place).is_some_and(|&word| u64::from_le_bytes(word) & bits == bits)
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.0[..])
    }

    fn locate(&self, value: i64) -> (usize, u64) {
        let mix = |it: u64| (it ^ it >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = mix(mix(mix(value.cast_unsigned())));
        let bits = (0..BITS_SET).fold(0, |bits, bit| bits | 1 << (hash >> (8 + 6 * bit) & 63));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, bits)
    }
}

#[test]
fn a_filter_passes_all_its_values_and_few_others_whatever_their_stride() {
    for stride in [2, 16, 4_096, 1_000_003] {
        let values = Vec::from_iter((0..6_000).map(|place| place / 2 * stride));
        let filter = Filter::of_sorted(&values);
        assert!(values.iter().all(|&value| filter.may_hold(value)));
        let passed = values.iter().filter(|&&value| filter.may_hold(value + 1)).count();
        assert!(passed < values.len() / 30, "{passed} at a stride of {stride}");
    }
}

#[test]
fn the_hash_is_pinned() {
    assert_eq!(Filter::of_sorted(&[0, 7, 1 << 31]).0.as_flattened(), [1, 148, 6, 16, 0, 64, 32, 0]);
}
