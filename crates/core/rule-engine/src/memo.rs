//! Remembers what [pure loops](crate::pure_loops) did, so that a later call which enters one in the same state can skip it.
//!
//! Two calls seldom have the same arguments, but a rule's costly part often goes by a few of them, such as the price. A *key*
//! is all that a loop can see: the code that it belongs to, its inputs, and the dirty [cards](crate::cards). An *outcome* is all
//! that it did: its cost, its exit, its outputs, and the dirty cards afterwards. Keys are compared whole, and so a call cannot
//! tell whether it ran a loop or skipped it.
//!
//! A process has one memo, and it holds only what that process has computed. So two executors still reach a verdict
//! independently, and the audit independently of both.

mod entries;

use std::sync::LazyLock;

use entries::Entries;
use wasmtime::Caller;

use crate::{
    cards::{self, MARKS_BYTES},
    native::{CallState, Memories},
    pure_loops::LOOPS_MAX,
};

/// The names under which metered code imports [`recall`] and [`remember`].
pub(crate) const IMPORTS: [&str; 2] = ["recall", "remember"];
/// Where in the scratch a skipped loop's cost is put. The inputs or the outputs follow it.
pub(crate) const COST_AT: usize = MARKS_BYTES.next_multiple_of(64);
pub(crate) const VALUES_AT: usize = COST_AT + size_of::<u64>();

static MEMO: LazyLock<Entries> = LazyLock::new(Entries::new);

/// A loop that begins or ends with more dirty cards is not remembered.
const CARDS_MAX: usize = 64;

/// What one look-up or one addition takes, and each of its bytes, in the units of cost that native code runs in that time.
const ACCESS_COST: i64 = 2_500;
const BYTE_COST: i64 = 4;
/// A loop whose states never repeat spends one part in so many of its time on finding that out.
const TRIAL_SHARE: i64 = 64;
const CREDIT_AT_FIRST: i64 = 64 * ACCESS_COST;
const CREDIT_MAX: i64 = 1024 * ACCESS_COST;

/// What each loop of a rule may still spend on the memo, in units of cost. It earns all that it skips, and a share of what
/// it runs. While it has nothing it just runs.
#[derive(Clone, Copy)]
pub(crate) struct Credits([i64; LOOPS_MAX]);

impl Default for Credits {
    fn default() -> Self {
        Self([CREDIT_AT_FIRST; LOOPS_MAX])
    }
}

/// One sandbox's dealings with the memo.
#[derive(Default)]
pub(crate) struct Memoizer {
    pub credits: Credits,
    /// All that the call under way has skipped.
    pub recalled_cost: u64,
    code_id: u64,
    /// The loop that was entered last, and the fuel at that time.
    loop_index: usize,
    fuel: i64,
    /// Its key and then its outcome, as far as they are known.
    entry: Vec<u8>,
    /// The key's hash, if it was looked up in vain.
    missed: Option<u64>,
    dirty_cards: Vec<u16>,
}

impl Memoizer {
    pub fn begin_call(&mut self, code_id: u64, credits: Credits) {
        (self.code_id, self.credits, self.recalled_cost) = (code_id, credits, 0);
    }

    fn earn(&mut self, cost: i64) {
        let credit = &mut self.credits.0[self.loop_index];
        *credit = CREDIT_MAX.min(*credit + cost);
    }

    fn pay_for_access(&mut self) {
        self.earn(-ACCESS_COST - BYTE_COST * self.entry.len() as i64);
    }
}

/// A loop is about to begin, with so many `inputs` in the scratch. If its outcome is known, this puts that in place and gives
/// its exit. Otherwise it gives -1.
pub(crate) fn recall(
    mut call: Caller<'_, CallState>,
    index: u32,
    inputs: u32,
    uses_memory: u32,
    fuel: i64,
) -> i32 {
    let memoizer = &mut call.data_mut().memoizer;
    (memoizer.loop_index, memoizer.fuel, memoizer.missed) = (index as usize, fuel, None);
    if memoizer.credits.0[memoizer.loop_index] <= 0 {
        return -1;
    }
    memoizer.entry.clear();
    memoizer.entry.extend(memoizer.code_id.to_le_bytes());
    memoizer.entry.push(index as u8);
    let fits = save(&mut call, inputs, uses_memory != 0);
    let memoizer = &mut call.data_mut().memoizer;
    memoizer.pay_for_access();
    if !fits {
        return -1;
    }
    let (hash, key_bytes) = (entries::hash(&memoizer.entry), memoizer.entry.len());
    if !MEMO.complete(hash, &mut memoizer.entry) {
        memoizer.missed = Some(hash);
        return -1;
    }
    let entry = std::mem::take(&mut memoizer.entry);
    let mut outcome = &entry[key_bytes..];
    let (cost, [exit]) = (i64::from_le_bytes(take(&mut outcome)), take(&mut outcome));
    restore(&mut call, cost, outcome);
    let memoizer = &mut call.data_mut().memoizer;
    memoizer.entry = entry;
    memoizer.recalled_cost += cost.cast_unsigned();
    memoizer.earn(cost);
    exit.into()
}

/// The loop has been run, and has left by this `exit`, with so many `outputs` in the scratch.
pub(crate) fn remember(
    mut call: Caller<'_, CallState>,
    exit: u32,
    outputs: u32,
    writes_memory: u32,
    fuel: i64,
) {
    let memoizer = &mut call.data_mut().memoizer;
    let cost = memoizer.fuel - fuel;
    memoizer.earn(cost / TRIAL_SHARE);
    let Some(hash) = memoizer.missed.take() else { return };
    memoizer.entry.extend(cost.to_le_bytes());
    memoizer.entry.push(exit as u8);
    let fits = save(&mut call, outputs, writes_memory != 0);
    let memoizer = &mut call.data_mut().memoizer;
    memoizer.pay_for_access();
    if fits {
        MEMO.add(hash, &memoizer.entry);
    }
}

/// Appends to the entry the values in the scratch, and perhaps the memory's size and its dirty cards, unless they are too many.
/// Every count comes before what it counts, so no key is the start of another.
fn save(call: &mut Caller<'_, CallState>, values: u32, with_memory: bool) -> bool {
    let Memories { own, scratch } = call.data().memories;
    let memory = own.filter(|_| with_memory);
    let memory_bytes = memory.map_or(0, |memory| memory.data_size(&*call));
    let (scratch, state) = scratch.expect("memoized code has a scratch").data_and_store_mut(&mut *call);
    let Memoizer { entry, dirty_cards, .. } = &mut state.memoizer;
    cards::list_dirty(scratch, memory_bytes, dirty_cards);
    if dirty_cards.len() > CARDS_MAX {
        return false;
    }
    entry.push(values as u8);
    entry.extend_from_slice(&scratch[VALUES_AT..][..values as usize * size_of::<u64>()]);
    entry.extend((memory_bytes as u32).to_le_bytes());
    entry.push(dirty_cards.len() as u8);
    entry.extend(dirty_cards.iter().flat_map(|card| card.to_le_bytes()));
    if let Some(memory) = memory {
        let (contents, state) = memory.data_and_store_mut(call);
        let Memoizer { entry, dirty_cards, .. } = &mut state.memoizer;
        dirty_cards
            .iter()
            .for_each(|&card| entry.extend_from_slice(&contents[cards::span(card, memory_bytes)]));
    }
    true
}

/// Puts back what [`save`] wrote.
fn restore(call: &mut Caller<'_, CallState>, cost: i64, mut saved: &[u8]) {
    let Memories { own, scratch } = call.data().memories;
    let scratch = scratch.expect("memoized code has a scratch").data_mut(&mut *call);
    scratch[COST_AT..VALUES_AT].copy_from_slice(&cost.to_le_bytes());
    let [values] = take(&mut saved);
    take_into(&mut saved, &mut scratch[VALUES_AT..][..usize::from(values) * size_of::<u64>()]);
    let (memory_bytes, [count]) = (u32::from_le_bytes(take(&mut saved)) as usize, take(&mut saved));
    let (numbers, mut saved) = saved.split_at(usize::from(count) * size_of::<u16>());
    let dirty_cards = numbers.as_chunks().0.iter().map(|&card| u16::from_le_bytes(card));
    dirty_cards.clone().for_each(|card| scratch[usize::from(card)] = 1);
    if let Some(memory) = own {
        let contents = memory.data_mut(call);
        dirty_cards.for_each(|card| take_into(&mut saved, &mut contents[cards::span(card, memory_bytes)]));
    }
}

fn take<const BYTES: usize>(from: &mut &[u8]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    take_into(from, &mut bytes);
    bytes
}

fn take_into(from: &mut &[u8], to: &mut [u8]) {
    to.copy_from_slice(from.split_off(..to.len()).expect("an entry is whole"));
}
