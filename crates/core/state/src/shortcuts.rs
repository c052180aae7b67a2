//! The addresses of what was just prefetched, so that executing need not search for it again.
//!
//! Each table is small and forgets on a collision, so no traffic can make it slow. An account's entries move when it
//! gains or loses one. That raises the *version* of the account's hash, and so voids every address noted before.

#![expect(unsafe_code, reason = "it holds addresses within the state that owns it")]

use std::{
    hash::{BuildHasher, Hash},
    hint::select_unpredictable,
    ptr::null_mut,
};

use keelhaul_clearing::{AccountId, Amount, AssetId, Authority, BrokerId, PARTITIONS, RowKey};
use rustc_hash::FxBuildHasher;

use crate::{holder::Slot, memory::ShortBytes, partition::RUN_ACCOUNTS};

/// A copy of it is empty, as the copy of a state has everything elsewhere.
#[derive(Default)]
pub(crate) struct Shortcuts {
    pub slots: Slots,
    pub balances: Addresses<(AccountId, AssetId), Amount, 4096>,
    pub authorities: Addresses<(AccountId, BrokerId), Authority, 1024>,
    pub rows: Addresses<RowKey, ShortBytes, 2048>,
}

impl Clone for Shortcuts {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Shortcuts {
    pub fn forget_all(&mut self) {
        self.balances.forget_all();
        self.authorities.forget_all();
        self.rows.forget_all();
        (0..u32::from(PARTITIONS))
            .for_each(|partition| self.slots.forget_beside(AccountId(partition * RUN_ACCOUNTS)));
    }
}

const VERSIONS: usize = 1024;

/// Names an entry of one of an account's trees.
pub(crate) trait Key: Copy {
    type Bits: Copy + Default + Eq + Hash;

    fn owner(self) -> AccountId;
    /// No two keys have the same.
    fn bits(self) -> Self::Bits;
}

impl Key for (AccountId, AssetId) {
    type Bits = u64;

    fn owner(self) -> AccountId {
        self.0
    }

    fn bits(self) -> u64 {
        u64::from(self.1.0) << 32 | u64::from(self.0.0)
    }
}

impl Key for (AccountId, BrokerId) {
    type Bits = u64;

    fn owner(self) -> AccountId {
        self.0
    }

    fn bits(self) -> u64 {
        u64::from(self.1.0) << 32 | u64::from(self.0.0)
    }
}

impl Key for RowKey {
    type Bits = (u64, u64, u8);

    fn owner(self) -> AccountId {
        self.home()
    }

    fn bits(self) -> Self::Bits {
        (u64::from(self.minor) << 32 | u64::from(self.owner), self.major, self.table as u8)
    }
}

#[derive(smart_default::SmartDefault)]
struct Entry<K: Key, V> {
    key: K::Bits,
    version: u64,
    value: *mut V,
}

struct Table<K: Key, V, const ENTRIES: usize> {
    entries: [Entry<K, V>; ENTRIES],
    versions: [u64; VERSIONS],
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct Addresses<K: Key, V, const ENTRIES: usize>(Option<Box<Table<K, V, ENTRIES>>>);

// SAFETY: it goes wherever its state goes, and changes values only through `&mut self`.
unsafe impl<K: Key, V: Send, const ENTRIES: usize> Send for Addresses<K, V, ENTRIES> {}
unsafe impl<K: Key, V: Sync, const ENTRIES: usize> Sync for Addresses<K, V, ENTRIES> {}

#[inline]
fn hash(key: impl Hash, size: usize) -> usize {
    // Fibonacci hashing on top lets every bit of the key count in a small table, whose size is a power of two.
    (FxBuildHasher.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - size.ilog2())) as usize
}

impl<K: Key, V, const ENTRIES: usize> Addresses<K, V, ENTRIES> {
    #[cold]
    #[inline(never)]
    fn empty() -> Box<Table<K, V, ENTRIES>> {
        Box::new(Table { entries: std::array::from_fn(|_| Entry::default()), versions: [1; _] })
    }

    /// # Safety
    /// Each address is that of the entry in the state that owns this. That state calls [`Self::forget`] whenever an account's
    /// entries may have moved, and borrows none while it holds what [`Self::get_mut`] gave.
    #[inline]
    pub unsafe fn note_all(&mut self, found: &[(K, *mut V)]) {
        for &(key, value) in found {
            let table = self.0.get_or_insert_with(Self::empty);
            let version = table.versions[hash(key.owner(), VERSIONS)];
            table.entries[hash(key.bits(), ENTRIES)] = Entry { key: key.bits(), version, value };
        }
    }

    #[inline]
    pub fn forget(&mut self, account: AccountId) {
        if let Some(table) = &mut self.0 {
            table.versions[hash(account, VERSIONS)] += 1;
        }
    }

    fn forget_all(&mut self) {
        self.0.iter_mut().for_each(|table| table.versions.iter_mut().for_each(|version| *version += 1));
    }

    /// Null if it is not known.
    #[inline]
    pub fn find(&self, key: K) -> *mut V {
        let Some(table) = &self.0 else { return null_mut() };
        let (entry, version) =
            (&table.entries[hash(key.bits(), ENTRIES)], table.versions[hash(key.owner(), VERSIONS)]);
        select_unpredictable((entry.key == key.bits()) & (entry.version == version), entry.value, null_mut())
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        // SAFETY: it was noted, and has not been forgotten.
        unsafe { self.find(key).as_ref() }
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        // SAFETY: it was noted, and has not been forgotten.
        unsafe { self.find(key).as_mut() }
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
        #[inline(never)]
        fn empty() -> Box<SlotTable> {
            Box::new(SlotTable { entries: [Default::default(); _], versions: [1; _] })
        }
        let table = self.0.get_or_insert_with(empty);
        for (account, slot) in slots {
            table.entries[hash(account, SLOTS)] =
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
        let (noted, version, slot) = table.entries[hash(account, SLOTS)];
        // SAFETY: it was noted, and has not been forgotten.
        (noted == account && version == table.versions[usize::from(account.partition())])
            .then(|| unsafe { &*slot })
    }
}
