//! The addresses of what was just prefetched, so that executing need not search for it again.
//!
//! Each table is small and forgets on a collision, so no traffic can make it slow. An account's entries move when it
//! gains or loses one. That raises the *version* of the account's hash, and so voids every address noted before.

#![expect(unsafe_code, reason = "it holds addresses within the state that owns it")]

use keelhaul_clearing::{AccountId, Amount, Authority, PARTITIONS};

use crate::holder::Slot;

/// A copy of it is empty, as the copy of a state has everything elsewhere.
#[derive(Default)]
pub(crate) struct Shortcuts {
    pub slots: Slots,
    /// By account and asset.
    pub balances: Addresses<Amount, 4096>,
    /// By account and broker.
    pub authorities: Addresses<Authority, 1024>,
}

impl Clone for Shortcuts {
    fn clone(&self) -> Self {
        Self::default()
    }
}

const VERSIONS: usize = 1024;

struct Entry<V> {
    key: u64,
    version: u64,
    value: *mut V,
}

struct Table<V, const ENTRIES: usize> {
    entries: [Entry<V>; ENTRIES],
    versions: [u64; VERSIONS],
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct Addresses<V, const ENTRIES: usize>(Option<Box<Table<V, ENTRIES>>>);

// SAFETY: it goes wherever its state goes, and changes values only through `&mut self`.
unsafe impl<V: Send, const ENTRIES: usize> Send for Addresses<V, ENTRIES> {}
unsafe impl<V: Sync, const ENTRIES: usize> Sync for Addresses<V, ENTRIES> {}

/// Fibonacci hashing, into a table whose size is a power of two.
#[inline]
fn hash(key: u64, size: usize) -> usize {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - size.ilog2())) as usize
}

#[inline]
fn key_of(account: AccountId, id: u32) -> u64 {
    u64::from(id) << 32 | u64::from(account.0)
}

impl<V, const ENTRIES: usize> Addresses<V, ENTRIES> {
    #[cold]
    fn empty() -> Box<Table<V, ENTRIES>> {
        let entries = [const { Entry { key: 0, version: 0, value: std::ptr::null_mut() } }; _];
        Box::new(Table { entries, versions: [1; _] })
    }

    /// # Safety
    /// Each address is that of the entry in the state that owns this. That state calls [`Self::forget`] whenever the account's
    /// entries may have moved, and borrows none while it holds what [`Self::get_mut`] gave.
    #[inline]
    pub unsafe fn note_all(&mut self, found: impl Iterator<Item = (AccountId, u32, *mut V)>) {
        let table = self.0.get_or_insert_with(Self::empty);
        for (account, id, value) in found {
            let (key, version) = (key_of(account, id), table.versions[hash(account.0.into(), VERSIONS)]);
            table.entries[hash(key, ENTRIES)] = Entry { key, version, value };
        }
    }

    #[inline]
    pub fn forget(&mut self, account: AccountId) {
        if let Some(table) = &mut self.0 {
            table.versions[hash(account.0.into(), VERSIONS)] += 1;
        }
    }

    /// Null if it is not known.
    #[inline]
    pub fn find(&self, account: AccountId, id: u32) -> *mut V {
        let Some(table) = &self.0 else { return std::ptr::null_mut() };
        let key = key_of(account, id);
        let (entry, version) =
            (&table.entries[hash(key, ENTRIES)], table.versions[hash(account.0.into(), VERSIONS)]);
        std::hint::select_unpredictable((entry.key == key) & (entry.version == version), entry.value, std::ptr::null_mut())
    }

    #[inline]
    pub fn get(&self, account: AccountId, id: u32) -> Option<&V> {
        // SAFETY: it was noted, and has not been forgotten.
        unsafe { self.find(account, id).as_ref() }
    }

    #[inline]
    pub fn get_mut(&mut self, account: AccountId, id: u32) -> Option<&mut V> {
        // SAFETY: it was noted, and has not been forgotten.
        unsafe { self.find(account, id).as_mut() }
    }
}

const SLOTS: usize = 2048;

struct SlotTable {
    entries: [(AccountId, u32, *const Slot); SLOTS],
    /// A slot moves when an account is opened near it, so each partition has a version.
    versions: [u32; PARTITIONS as usize],
}

/// As [`Addresses`], for accounts.
#[derive(Default)]
pub(crate) struct Slots(Option<Box<SlotTable>>);

// SAFETY: as for `Addresses`.
unsafe impl Send for Slots {}
unsafe impl Sync for Slots {}

impl Slots {
    /// # Safety
    /// As for [`Addresses::note_all`].
    #[inline]
    pub unsafe fn note_all(&mut self, slots: impl Iterator<Item = (AccountId, *const Slot)>) {
        #[cold]
        fn empty() -> Box<SlotTable> {
            Box::new(SlotTable { entries: [Default::default(); _], versions: [1; _] })
        }
        let table = self.0.get_or_insert_with(empty);
        for (account, slot) in slots {
            table.entries[hash(account.0.into(), SLOTS)] =
                (account, table.versions[usize::from(account.partition())], slot);
        }
    }

    /// Forgets all the accounts of one's partition.
    #[inline]
    pub fn forget_beside(&mut self, account: AccountId) {
        self.0.take_if(|table| {
            let version = &mut table.versions[usize::from(account.partition())];
            *version += 1;
            *version == u32::MAX
        });
    }

    #[inline]
    pub fn get(&self, account: AccountId) -> Option<&Slot> {
        let table = self.0.as_ref()?;
        let (noted, version, slot) = table.entries[hash(account.0.into(), SLOTS)];
        // SAFETY: it was noted, and has not been forgotten.
        (noted == account && version == table.versions[usize::from(account.partition())]).then(|| unsafe { &*slot })
    }
}
