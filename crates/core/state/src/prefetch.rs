//! Loading balances into the cache before they are needed.
//!
//! A balance is behind a chain of cache misses: the directory's entry, the slot, and for a spilled one each
//! step of a binary search. In a virtual machine every miss also walks two page tables, which stalls even
//! a prefetch. But the misses of *different* balances can overlap. So a *handful* of them go down their
//! chains together, one step at a time.

use keelhaul_clearing::{AccountId, AssetId, Transaction};

use crate::{State, slot::Search};

/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the nearest cache.
pub const HANDFUL: usize = 64;

impl State {
    /// Starts loading the balances that a [`HANDFUL`] of transactions name.
    pub fn prefetch_for<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        let mut balances = Vec::with_capacity(2 * HANDFUL);
        for movement in transactions.into_iter().flat_map(Transaction::movements) {
            movement.accounts().for_each(|account| balances.push((account, movement.asset())));
        }
        self.prefetch_balances(balances.iter().copied());
    }

    /// Starts loading a [`HANDFUL`] of balances, with their accounts' records.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)> + Clone) {
        balances.clone().for_each(|(account, _)| self.accounts.prefetch_entry(account));
        balances.clone().filter_map(|(account, _)| self.slot(account)).for_each(|slot| prefetch(slot));
        let mut spilled = Vec::with_capacity(HANDFUL);
        spilled.extend(balances.filter_map(|(account, asset)| {
            let slot = self.slot(account).filter(|slot| !slot.has_inline(asset))?;
            slot.prefetch_spill();
            Some((slot, asset))
        }));
        let mut searches: Vec<_> = spilled.into_iter().map(|(slot, asset)| slot.search(asset)).collect();
        while !searches.is_empty() {
            searches.retain_mut(Search::step);
        }
    }

    /// Starts loading a [`HANDFUL`] of accounts, to be read whole.
    pub(crate) fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId> + Clone) {
        let slots = accounts.filter_map(|account| self.slot(account));
        slots.clone().for_each(|slot| prefetch(slot));
        slots.for_each(|slot| slot.prefetch_spill());
    }
}

/// Asks the processor to start loading a cache line. journal/state-layout.md measures the gain.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "stable Rust has no safe prefetch"))]
pub(crate) fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault on any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
