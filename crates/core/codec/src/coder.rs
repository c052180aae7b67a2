//! Binary arithmetic coding: a bit that was given probability p costs -log2(p) bits of output.
//!
//! Both directions are a [`Coder`], so each model is written once and the two cannot drift apart. A model
//! hands over the value that it wants coded and carries on with the one that comes back. When writing,
//! they are the same. When reading, the first is a placeholder and the second is what was written.

/// Probabilities are fractions of this.
pub const CERTAIN: u32 = 1 << 16;

/// One direction of the arithmetic code.
pub trait Coder {
    /// Codes a bit that is set with the given probability, which is below [`CERTAIN`].
    fn bit(&mut self, probability: u32, bit: bool) -> bool;

    /// Whether more has been read than the block holds.
    fn overrun(&self) -> bool {
        false
    }

    /// Codes the low `count` bits of a value, at one bit each.
    fn raw(&mut self, count: u32, value: u64) -> u64 {
        let bits = (0..count).rev().map(|place| self.bit(CERTAIN / 2, (value >> place) & 1 == 1));
        bits.fold(0, |coded, bit| (coded << 1) | u64::from(bit))
    }
}

/// The numbers that the rest of the block may still stand for.
struct Interval {
    low: u64,
    high: u64,
}

impl Interval {
    const WHOLE: Self = Self { low: 0, high: u64::MAX };

    /// The last number that means a set bit.
    fn split(&self, probability: u32) -> u64 {
        self.low + (self.high - self.low) / u64::from(CERTAIN) * u64::from(probability)
    }

    fn narrow(&mut self, split: u64, bit: bool) {
        (self.low, self.high) = if bit { (self.low, split) } else { (split + 1, self.high) };
    }

    /// Shifts out the leading byte, if both ends agree on it.
    fn settled_byte(&mut self) -> Option<u8> {
        let byte = self.low >> 56;
        (byte == self.high >> 56).then(|| {
            (self.low, self.high) = (self.low << 8, (self.high << 8) | 0xff);
            byte as u8
        })
    }
}

/// Writes one block.
pub struct BitWriter {
    interval: Interval,
    bytes: Vec<u8>,
}

impl BitWriter {
    /// One whose block begins with these bytes.
    pub fn after(prefix: Vec<u8>) -> Self {
        Self { interval: Interval::WHOLE, bytes: prefix }
    }

    /// The ends differ in their leading byte, so one more byte and the reader's zeros land between them.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.push((self.interval.low >> 56) as u8 + 1);
        self.bytes
    }
}

impl Coder for BitWriter {
    #[inline]
    fn bit(&mut self, probability: u32, bit: bool) -> bool {
        self.interval.narrow(self.interval.split(probability), bit);
        while let Some(byte) = self.interval.settled_byte() {
            self.bytes.push(byte);
        }
        bit
    }
}

/// Reads one block, as if zeros followed it.
pub struct BitReader<'a> {
    interval: Interval,
    bytes: &'a [u8],
    /// The eight bytes from `position` on.
    window: u64,
    position: usize,
}

impl<'a> BitReader<'a> {
    /// One at the start of a block.
    pub fn new(bytes: &'a [u8]) -> Self {
        let window = u64::from_be_bytes(std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)));
        Self { interval: Interval::WHOLE, bytes, window, position: 0 }
    }

    /// Whether the block ends exactly as a [`BitWriter`] would have ended it here.
    pub fn is_finished(&self) -> bool {
        self.position + 1 == self.bytes.len() && self.window >> 56 == (self.interval.low >> 56) + 1
    }
}

impl Coder for BitReader<'_> {
    #[inline]
    fn bit(&mut self, probability: u32, _placeholder: bool) -> bool {
        let split = self.interval.split(probability);
        let bit = self.window <= split;
        self.interval.narrow(split, bit);
        while self.interval.settled_byte().is_some() {
            let next = self.bytes.get(self.position + size_of::<u64>()).copied().unwrap_or(0);
            self.window = (self.window << 8) | u64::from(next);
            self.position += 1;
        }
        bit
    }

    fn overrun(&self) -> bool {
        self.position >= self.bytes.len()
    }
}
