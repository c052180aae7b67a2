//! The addresses of the balances that were just prefetched, so that executing need not search for them again.
//!
//! It is a small table that forgets on a collision, so no traffic can make it slow. An account's balances move when it
//! gains or loses one. That raises the *version* of the account's hash, and so voids every address noted before.

#![expect(unsafe_code, reason = "it holds addresses within the state that owns it")]

use keelhaul_clearing::{AccountId, Amount, AssetId};

const ENTRY_BITS: u32 = 12;
const VERSION_BITS: u32 = 10;

#[derive(Clone, Copy)]
struct Entry {
    key: u64,
    version: u64,
    amount: *mut Amount,
}

struct Table {
    entries: [Entry; 1 << ENTRY_BITS],
    versions: [u64; 1 << VERSION_BITS],
}

/// A copy of it is empty, as the copy of a state has its balances elsewhere.
#[derive(Default)]
pub(crate) struct Shortcuts(Option<Box<Table>>);

// SAFETY: it goes wherever its state goes, and changes balances only through `&mut self`.
unsafe impl Send for Shortcuts {}
unsafe impl Sync for Shortcuts {}

impl Clone for Shortcuts {
    fn clone(&self) -> Self {
        Self::default()
    }
}

/// Fibonacci hashing.
#[inline]
fn hash(key: u64, bits: u32) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits)) as usize
}

#[inline]
fn key_of(account: AccountId, asset: AssetId) -> u64 {
    u64::from(asset.0) << 32 | u64::from(account.0)
}

impl Table {
    #[cold]
    fn empty() -> Box<Self> {
        Box::new(Self {
            entries: [Entry { key: 0, version: 0, amount: std::ptr::null_mut() }; _],
            versions: [1; _],
        })
    }
}

impl Shortcuts {
    /// # Safety
    /// `amount` is that balance in the state that owns this. That state calls [`Self::forget`] whenever the account's
    /// balances may have moved, and borrows none while it holds what [`Self::get_mut`] gave.
    #[inline]
    pub unsafe fn note(&mut self, account: AccountId, asset: AssetId, amount: *mut Amount) {
        let (table, key) = (self.0.get_or_insert_with(Table::empty), key_of(account, asset));
        let version = table.versions[hash(account.0.into(), VERSION_BITS)];
        table.entries[hash(key, ENTRY_BITS)] = Entry { key, version, amount };
    }

    #[inline]
    pub fn forget(&mut self, account: AccountId) {
        if let Some(table) = &mut self.0 {
            table.versions[hash(account.0.into(), VERSION_BITS)] += 1;
        }
    }

    #[inline]
    fn find(&self, account: AccountId, asset: AssetId) -> Option<*mut Amount> {
        let (table, key) = (self.0.as_ref()?, key_of(account, asset));
        let (entry, version) =
            (&table.entries[hash(key, ENTRY_BITS)], table.versions[hash(account.0.into(), VERSION_BITS)]);
        (entry.key == key && entry.version == version).then_some(entry.amount)
    }

    #[inline]
    pub fn get(&self, account: AccountId, asset: AssetId) -> Option<&Amount> {
        // SAFETY: it was noted, and has not been forgotten.
        self.find(account, asset).map(|amount| unsafe { &*amount })
    }

    #[inline]
    pub fn get_mut(&mut self, account: AccountId, asset: AssetId) -> Option<&mut Amount> {
        // SAFETY: it was noted, and has not been forgotten.
        self.find(account, asset).map(|amount| unsafe { &mut *amount })
    }
}
