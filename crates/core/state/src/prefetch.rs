//! Loading memory into the cache before it is needed.

use keelhaul_clearing::{AccountId, AssetId};

use crate::State;

type Key = (AccountId, AssetId);

/// Prefetches batches of balances, and seldom waits for one.
///
/// [`State::prefetch_balances`] waits for each link in a batch's chain of misses. This takes several batches down one
/// link each, and the caller works on an earlier batch while those lines are on their way.
pub struct Prefetcher<'a, Batches> {
    batches: Batches,
    /// The batch whose list of keys is being loaded, probably from another core.
    in_list: &'a [Key],
    /// The batch whose entries in the page table's directories are being loaded.
    in_directories: &'a [Key],
    /// The batch whose slots are being loaded.
    in_slots: &'a [Key],
    /// The spilled balances whose tables' sizes are being loaded.
    in_spills: Vec<Key>,
}

impl<'a, Batches: Iterator<Item = &'a [Key]>> Prefetcher<'a, Batches> {
    /// Loads the first of `batches`, and begins on the next.
    pub fn new(state: &State, batches: Batches) -> Self {
        const LINKS: usize = 5;
        let mut new =
            Self { batches, in_list: &[], in_directories: &[], in_slots: &[], in_spills: Vec::new() };
        (0..LINKS).for_each(|_| new.advance(state));
        new
    }

    /// To be called before each batch is used.
    pub fn advance(&mut self, state: &State) {
        const LINE_KEYS: usize = 64 / size_of::<Key>();
        for (account, asset) in self.in_spills.drain(..) {
            state.slot(account).inspect(|slot| slot.spill().prefetch_place(asset));
        }
        for &(account, asset) in self.in_slots {
            if let Some(slot) = state.slot(account).filter(|slot| !slot.has_inline(asset)) {
                slot.spill().prefetch_size();
                self.in_spills.push((account, asset));
            }
        }
        self.in_slots = self.in_directories;
        self.in_slots.iter().filter_map(|&(account, _)| state.slot(account)).for_each(|slot| prefetch(slot));
        self.in_directories = self.in_list;
        self.in_directories.iter().for_each(|&(account, _)| state.prefetch_directory(account));
        self.in_list = self.batches.next().unwrap_or_default();
        self.in_list.iter().step_by(LINE_KEYS).for_each(|key| prefetch(key));
    }
}

/// Asks the processor to start loading a cache line. journal/state-layout.md measures the gain.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "stable Rust has no safe prefetch"))]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault on any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
