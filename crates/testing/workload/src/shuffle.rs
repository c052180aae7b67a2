//! Random orders that take no memory.

use rand::Rng;

/// A permutation of the numbers below `count`, computed rather than stored.
pub(crate) struct Shuffle {
    pub count: u32,
    bits: u32,
    keys: [u64; 3],
}

impl Shuffle {
    pub fn new(count: u32, random: &mut impl Rng) -> Self {
        Self { count, bits: count.next_power_of_two().ilog2(), keys: random.random() }
    }

    /// Each round permutes the numbers of `bits` bits. Going on until the result is in range permutes the range.
    pub fn at(&self, index: u32) -> u32 {
        let mut value = u64::from(index);
        loop {
            for key in self.keys {
                value = value.wrapping_mul(key | 1).wrapping_add(key >> 32) & ((1 << self.bits) - 1);
                value ^= value >> self.bits.div_ceil(2);
            }
            if value < self.count.into() {
                return value as u32;
            }
        }
    }
}

#[test]
fn a_shuffle_holds_every_number_once() {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    for count in [8, 9, 1000, 4096] {
        let shuffle = Shuffle::new(count, &mut ChaCha8Rng::seed_from_u64(count.into()));
        let mut numbers: Vec<u32> = (0..count).map(|index| shuffle.at(index)).collect();
        assert!(!numbers.is_sorted());
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..count));
    }
}
