//! Codes flags and numbers by what was seen before in the same context.
//!
//! A value is coded as a series of symbols of up to four bits. Each context that a symbol has appeared in
//! owns a [`CounterTree`]: a binary tree of counters that fills one cache line. Every bit is predicted from two
//! contexts, a broad and a narrow one, and a mixer finds out which of them knows better.

use rustc_hash::FxHashMap;

use crate::{
    coder::Coder,
    mixing::{Counter, Mixer},
};

/// 32 MiB of trees. Past that, all are forgotten and learnt again.
const COUNTER_TREES_MAX: usize = 1 << 19;
const SYMBOL_BITS: u32 = 4;
const SYMBOL_MAX: u64 = (1 << SYMBOL_BITS) - 1;
/// The symbols of a value have mixers of their own up to this many. Later ones share the last.
const STEPS: usize = 8;
const MIXERS_PER_STEP: usize = SYMBOL_BITS as usize * Counter::CONFIDENCES * Counter::CONFIDENCES;
/// In a magnitude of more bits than this, only the first symbol after the leading one is worth learning.
const SMALL_BITS: u32 = 9;

/// What is being coded. Each has its own counters and mixers.
#[derive(Clone, Copy, Debug)]
pub enum Field {
    SameBroker,
    Broker,
    Shape,
    GroupSize,
    GuessedAccount,
    /// The page of an account that the submitting broker acts for.
    ClientPage,
    /// The page of any other account.
    OtherPage,
    AssetKind,
    HeldAsset,
    Asset,
    SameAmount,
    Amount,
    PriceFell,
    PriceMove,
    Length,
    Byte,
    IsRecent,
    Distance,
    Reference,
    Rounding,
    Date,
    Term,
}

const FIELDS: usize = Field::Term as usize + 1;

/// Where a value appears, told twice: broadly and narrowly.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    field: Field,
    keys: [u64; 2],
    /// How many of the value's symbols came before.
    step: usize,
    /// Whether the narrow counters learn from the value, or only advise.
    teaches_narrow: bool,
}

impl Context {
    /// The narrow context is the broad one and more.
    pub fn new<const BROAD: usize>(field: Field, broad: [u64; BROAD], narrow: u64) -> Self {
        let broad = broad.into_iter().fold(field as u64, extend);
        Self { field, keys: [broad, extend(!broad, narrow)], step: 0, teaches_narrow: true }
    }

    /// Reads the same counters with another field's mixers, and leaves the narrow ones as they are.
    pub fn borrowed_by(self, field: Field) -> Self {
        Self { field, teaches_narrow: false, ..self }
    }

    fn after(self, symbol: u64) -> Self {
        Self { keys: self.keys.map(|key| extend(key, symbol)), step: (self.step + 1).min(STEPS - 1), ..self }
    }
}

/// Hashes one more part into a key. Keys that collide share counters, which costs bits but not correctness.
fn extend(key: u64, part: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    (key.wrapping_add(1).wrapping_mul(GOLDEN_RATIO).rotate_left(29) ^ part).wrapping_mul(GOLDEN_RATIO)
}

/// The counter for a bit is at the index formed by a 1 and the symbol's bits before it.
#[derive(Clone, Debug)]
#[repr(align(64))]
struct CounterTree([Counter; 1 << SYMBOL_BITS]);

/// Everything learnt about symbols.
#[derive(Clone, Debug, smart_default::SmartDefault)]
pub struct Predictor {
    places: FxHashMap<u64, u32>,
    trees: Vec<CounterTree>,
    #[default(vec![[Mixer::NEW; MIXERS_PER_STEP]; FIELDS * STEPS])]
    mixers: Vec<[Mixer; MIXERS_PER_STEP]>,
}

impl Predictor {
    pub fn flag(&mut self, coder: &mut impl Coder, context: Context, flag: bool) -> bool {
        self.symbol(coder, context, 1, flag.into()) == 1
    }

    /// Codes the low `count` bits of a value, and learns every one of them.
    pub fn bits(&mut self, coder: &mut impl Coder, mut context: Context, count: u32, value: u64) -> u64 {
        let (mut left, mut coded) = (count, 0);
        while left > 0 {
            // The short symbol goes first, where contexts are few and half-empty trees cost little.
            let width = (left - 1) % SYMBOL_BITS + 1;
            left -= width;
            let symbol = self.symbol(coder, context, width, value >> left);
            coded = (coded << width) | symbol;
            context = context.after(symbol);
        }
        coded
    }

    /// Codes a name, whose exact value may come again.
    pub fn id(&mut self, coder: &mut impl Coder, context: Context, id: u32) -> u32 {
        self.number(coder, context, id.into(), |length| length) as u32
    }

    /// Codes a size, whose low bits are noise if it is large.
    pub fn magnitude(&mut self, coder: &mut impl Coder, context: Context, value: u64) -> u64 {
        self.number(coder, context, value, |length| if length < SMALL_BITS { length } else { SYMBOL_BITS })
    }

    /// Codes a number by how far it is from another, in either direction.
    pub fn step(&mut self, coder: &mut impl Coder, context: Context, from: u64, value: u64) -> u64 {
        let step = value.wrapping_sub(from).cast_signed();
        let folded = self.magnitude(coder, context, ((step << 1) ^ (step >> 63)).cast_unsigned());
        from.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg())
    }

    /// Codes a size that people chose, as its trailing decimal zeros and what comes before them.
    pub fn decimal(&mut self, coder: &mut impl Coder, context: Context, value: u64) -> u64 {
        /// Follows the counts of zeros that a `u64` can have.
        const NOTHING: u64 = 20;
        let (mut zeros, mut digits) = (if value == 0 { NOTHING } else { 0 }, value.max(1));
        while digits % 10 == 0 {
            (zeros, digits) = (zeros + 1, digits / 10);
        }
        let (zeros, context) = self.small(coder, context, NOTHING, zeros);
        if zeros == NOTHING {
            return 0;
        }
        // The digits cannot end in 0, so they are numbered among those that do not.
        let rank = self.magnitude(coder, context, digits - digits / 10 - 1);
        rank.wrapping_add(rank / 9 + 1).wrapping_mul(10_u64.pow(zeros as u32))
    }

    /// Codes a number as its length in bits, then the bits after its leading one. `learnt` says, for
    /// each count of those, how many to predict. The rest go as they are.
    fn number(
        &mut self,
        coder: &mut impl Coder,
        context: Context,
        value: u64,
        learnt: fn(u32) -> u32,
    ) -> u64 {
        let length = u64::BITS - value.leading_zeros();
        let (length, context) = self.small(coder, context, u64::BITS.into(), length.into());
        let Some(rest) = (length as u32).checked_sub(1) else { return 0 };
        let noise = rest - learnt(rest);
        let head = self.bits(coder, context, rest - noise, value >> noise);
        (1 << rest) | (head << noise) | coder.raw(noise, value)
    }

    /// Codes a number up to `max` as a sum of symbols, and gives the context that follows it.
    fn small(
        &mut self,
        coder: &mut impl Coder,
        mut context: Context,
        max: u64,
        value: u64,
    ) -> (u64, Context) {
        let mut sum = 0;
        loop {
            let symbol = self.symbol(coder, context, SYMBOL_BITS, value.saturating_sub(sum).min(SYMBOL_MAX));
            (sum, context) = (sum + symbol, context.after(symbol));
            if symbol < SYMBOL_MAX || sum >= max {
                return (sum.min(max), context);
            }
        }
    }

    fn symbol(&mut self, coder: &mut impl Coder, context: Context, width: u32, value: u64) -> u64 {
        if self.trees.len() + context.keys.len() > COUNTER_TREES_MAX {
            self.places.clear();
            self.trees.clear();
        }
        let broad = self.place(context.keys[0]);
        let narrow = if context.teaches_narrow {
            Some(self.place(context.keys[1]))
        } else {
            self.find(context.keys[1])
        };
        let mixers = &mut self.mixers[context.field as usize * STEPS + context.step];
        let mut node = 1;
        for place in (0..width as usize).rev() {
            let counters =
                [self.trees[broad].0[node], narrow.map_or(Counter::NEW, |tree| self.trees[tree].0[node])];
            let mixer = counters
                .iter()
                .fold(place, |index, counter| index * Counter::CONFIDENCES + counter.confidence());
            let bit = mixers[mixer].code(coder, counters, (value >> place) & 1 == 1);
            self.trees[broad].0[node].learn(bit);
            if let Some(tree) = narrow.filter(|_| context.teaches_narrow) {
                self.trees[tree].0[node].learn(bit);
            }
            node = 2 * node + usize::from(bit);
        }
        node as u64 - (1 << width)
    }

    fn find(&self, key: u64) -> Option<usize> {
        self.places.get(&key).map(|&place| place as usize)
    }

    fn place(&mut self, key: u64) -> usize {
        *self.places.entry(key).or_insert_with(|| {
            self.trees.push(CounterTree([Counter::NEW; 1 << SYMBOL_BITS]));
            self.trees.len() as u32 - 1
        }) as usize
    }
}
