//! Names that come again, such as an instruction's when it is matched and when it is settled.
//!
//! Each is numbered as it first appears. A later mention is coded as its distance from the last mention of the same kind,
//! which is short, since things are mostly dealt with in the order in which they came.

use std::{collections::VecDeque, hash::Hash};

use rustc_hash::FxHashMap;

use crate::{
    coder::Coder,
    predictor::{Context, Field, Predictor},
};

/// Past this many, the oldest is forgotten.
const NAMES_MAX: usize = 1 << 18;

/// The latest names, each with what was said of it at first.
#[derive(Clone, Debug, smart_default::SmartDefault)]
pub struct Recent<K, V> {
    entries: VecDeque<(K, V)>,
    numbers: FxHashMap<K, u64>,
    forgotten_count: u64,
    /// The number of the last mention, by its kind.
    mentioned: FxHashMap<u64, u64>,
}

impl<K: Copy + Eq + Hash, V: Copy> Recent<K, V> {
    /// Codes whether a name is among them, and if so which. Garbage may name none.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        kind: u64,
        given: K,
    ) -> Option<(K, V)> {
        let number = self.numbers.get(&given).copied();
        if !predictor.flag(coder, Context::new(Field::IsRecent, [kind], 0), number.is_some()) {
            return None;
        }
        let last = self.mentioned.entry(kind).or_default();
        *last = predictor.step(coder, Context::new(Field::Distance, [kind], 0), *last, number.unwrap_or(0));
        self.entries.get(last.checked_sub(self.forgotten_count)?.try_into().ok()?).copied()
    }

    /// Adds one that is not among them.
    pub fn push(&mut self, name: K, value: V) {
        self.numbers.insert(name, self.forgotten_count + self.entries.len() as u64);
        self.entries.push_back((name, value));
        if self.entries.len() > NAMES_MAX
            && let Some((oldest, _)) = self.entries.pop_front()
        {
            self.numbers.remove(&oldest);
            self.forgotten_count += 1;
        }
    }
}
