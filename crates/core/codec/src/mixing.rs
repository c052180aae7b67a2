//! Learning the probability of one bit, in integers only.
//!
//! A [`Counter`] learns how often the bit is set in one context. A [`Mixer`] learns how far to trust each
//! of two counters: it adds their log-odds with weights, and moves the weights against each error.

use crate::coder::{CERTAIN, Coder};

/// Log-odds are in 256ths, and stay within this of 0: odds of about 60,000 to 1.
const LOG_ODDS_MAX: i32 = 11 * 256;
/// A counter forgets at this pace at the slowest, so it follows traffic that drifts.
const COUNT_MAX: u32 = (1 << COUNT_BITS) - 1;
const COUNT_BITS: u32 = 10;
/// Probabilities are cut to this many bits to look up their log-odds.
const LOOKUP_BITS: u32 = 12;
/// A weight of 1 is 2 to this power.
const WEIGHT_BITS: u32 = 20;
/// Far beyond any useful weight. It keeps hostile input from overflowing one.
const WEIGHT_MAX: i32 = 16 << WEIGHT_BITS;
/// A mixer learns at a rate of 2 to the minus (this - 4).
const LEARNING_SHIFT: u32 = 12;

/// The logistic function, from log-odds + [`LOG_ODDS_MAX`] to probability.
static PROBABILITIES: [u16; 2 * LOG_ODDS_MAX as usize + 1] = {
    /// e^(-1/256), in 32 fractional bits.
    const STEP: u64 = 4_278_222_805;
    let mut table = [0; 2 * LOG_ODDS_MAX as usize + 1];
    let (mut distance, mut odds_against) = (0, 1 << 32);
    while distance <= LOG_ODDS_MAX {
        let unlikely = odds_against * CERTAIN as u64 / ((1 << 32) + odds_against);
        table[(LOG_ODDS_MAX - distance) as usize] = unlikely as u16;
        table[(LOG_ODDS_MAX + distance) as usize] = (CERTAIN as u64 - unlikely) as u16;
        odds_against = (odds_against * STEP) >> 32;
        distance += 1;
    }
    table
};

/// Its inverse.
static LOG_ODDS: [i16; 1 << LOOKUP_BITS] = {
    let mut table = [0; 1 << LOOKUP_BITS];
    let (mut index, mut place) = (0, 0);
    while index < table.len() {
        let middle = ((2 * index + 1) * CERTAIN as usize) >> (LOOKUP_BITS + 1);
        while (PROBABILITIES[place] as usize) < middle {
            place += 1;
        }
        table[index] = (place as i32 - LOG_ODDS_MAX) as i16;
        index += 1;
    }
    table
};

/// 1 / (count + 2), which makes a young counter the plain average of what it saw.
static RATES: [u16; COUNT_MAX as usize + 1] = {
    let mut table = [0; COUNT_MAX as usize + 1];
    let mut count = 0;
    while count < table.len() {
        table[count] = (CERTAIN / (count as u32 + 2)) as u16;
        count += 1;
    }
    table
};

/// A probability in the high bits, and in the low ones the count of bits that it rests on.
#[derive(Clone, Copy, Debug)]
pub struct Counter(u32);

impl Counter {
    pub const NEW: Self = Self(1 << 31);
    /// How many values [`Self::confidence`] has.
    pub const CONFIDENCES: usize = 4;

    /// Grades how much it has seen: under 4 bits, under 32, under 256, or more.
    pub fn confidence(self) -> usize {
        let count = self.0 & COUNT_MAX;
        usize::from(count >= 4) + usize::from(count >= 32) + usize::from(count >= 256)
    }

    fn log_odds(self) -> i32 {
        LOG_ODDS[(self.0 >> (32 - LOOKUP_BITS)) as usize].into()
    }

    pub fn learn(&mut self, bit: bool) {
        let (probability, count) = (i64::from(self.0 >> COUNT_BITS), self.0 & COUNT_MAX);
        let target = if bit { i64::from(u32::MAX >> COUNT_BITS) } else { 0 };
        let step = ((target - probability) * i64::from(RATES[count as usize])) >> CERTAIN.ilog2();
        self.0 = (((probability + step) as u32) << COUNT_BITS) | (count + 1).min(COUNT_MAX);
    }
}

/// The weights of two counters.
#[derive(Clone, Copy, Debug)]
pub struct Mixer([i32; 2]);

impl Mixer {
    /// At first it leans on the broader context, which learns sooner.
    pub const NEW: Self = Self([3 << (WEIGHT_BITS - 2), 1 << (WEIGHT_BITS - 2)]);

    /// Codes a bit by the counters' weighted opinion, and learns from it.
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, counters: [Counter; 2], bit: bool) -> bool {
        let opinions = counters.map(Counter::log_odds);
        let sum: i64 =
            self.0.iter().zip(opinions).map(|(&weight, odds)| i64::from(weight) * i64::from(odds)).sum();
        let log_odds = ((sum >> WEIGHT_BITS) as i32).clamp(-LOG_ODDS_MAX, LOG_ODDS_MAX);
        let probability = PROBABILITIES[(log_odds + LOG_ODDS_MAX) as usize];
        let bit = coder.bit(probability.into(), bit);
        let error = i32::from(bit) * CERTAIN as i32 - i32::from(probability);
        for (weight, odds) in self.0.iter_mut().zip(opinions) {
            let step = (error * odds + (1 << (LEARNING_SHIFT - 1))) >> LEARNING_SHIFT;
            *weight = (*weight + step).clamp(-WEIGHT_MAX, WEIGHT_MAX);
        }
        bit
    }
}
