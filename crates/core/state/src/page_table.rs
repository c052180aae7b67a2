//! From an account's id to its slot, as a page table goes from an address to memory.
//!
//! An id's bits pick a *region*, a *directory* in it, a *page* in that, and a slot. A page is one run of 16
//! accounts, and a directory has one page of each partition, so a shard allocates only its own. There is no
//! hash to flood and no table to rebuild, and the upper levels are small enough to stay in the cache.

use keelhaul_clearing::{AccountId, AssetId, PARTITIONS};

use crate::{prefetch::prefetch, slot::Slot};

/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the nearest cache.
pub const PREFETCH_BATCH: usize = 64;

const PAGE_SLOTS: usize = 16;
const DIRECTORY_PAGES: usize = PARTITIONS as usize;
const REGION_DIRECTORIES: usize = 1024;

type Table<T, const ENTRIES: usize> = [Option<Box<T>>; ENTRIES];
type Page = [Slot; PAGE_SLOTS];
type Directory = Table<Page, DIRECTORY_PAGES>;
type Region = Table<Directory, REGION_DIRECTORIES>;

/// An account's index at each level.
#[derive(Clone, Copy)]
struct Path {
    region: usize,
    directory: usize,
    page: usize,
    slot: usize,
}

impl Path {
    #[inline]
    fn of(account: AccountId) -> Self {
        let page = account.0 as usize / PAGE_SLOTS;
        let directory = page / DIRECTORY_PAGES;
        Self {
            region: directory / REGION_DIRECTORIES,
            directory: directory % REGION_DIRECTORIES,
            page: page % DIRECTORY_PAGES,
            slot: account.0 as usize % PAGE_SLOTS,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PageTable {
    regions: Vec<Option<Box<Region>>>,
}

impl PageTable {
    /// The slot, which may be that of an account not yet opened. Finding it does not touch it.
    #[inline]
    pub fn slot(&self, account: AccountId) -> Option<&Slot> {
        let path = Path::of(account);
        Some(&self.directory(account)?[path.page].as_ref()?[path.slot])
    }

    /// The slot of an account that must be open.
    #[inline]
    pub fn opened(&mut self, account: AccountId) -> &mut Slot {
        let path = Path::of(account);
        let region = self.regions.get_mut(path.region).and_then(Option::as_mut);
        let slot = || Some(&mut region?[path.directory].as_mut()?[path.page].as_mut()?[path.slot]);
        slot().filter(|slot| slot.record.is_some()).expect("only open accounts change")
    }

    /// Starts loading a batch of balances, with their accounts' records.
    ///
    /// A balance is behind a chain of cache misses: the directory's entry, the slot, and for a spilled one the spill's
    /// size and its place. In a virtual machine every miss also walks two page tables, which stalls even
    /// a prefetch. But the misses of *different* balances can overlap, so they all go down their chains together.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)> + Clone) {
        balances.clone().for_each(|(account, _)| self.prefetch_directory(account));
        let slots = balances.filter_map(|(account, asset)| Some((self.slot(account)?, asset)));
        slots.clone().for_each(|(slot, _)| prefetch(slot));
        let mut spilled = Vec::with_capacity(PREFETCH_BATCH);
        for (slot, asset) in slots.filter(|(slot, asset)| !slot.has_inline(*asset)) {
            slot.spill().prefetch_size();
            spilled.push((slot.spill(), asset));
        }
        spilled.into_iter().for_each(|(spill, asset)| spill.prefetch_place(asset));
    }

    /// Starts loading the entry that points to an account's page.
    #[inline]
    fn prefetch_directory(&self, account: AccountId) {
        if let Some(directory) = self.directory(account) {
            prefetch(&raw const directory[Path::of(account).page]);
        }
    }

    /// The directory that would hold an account's page.
    #[inline]
    fn directory(&self, account: AccountId) -> Option<&Directory> {
        let path = Path::of(account);
        self.regions.get(path.region)?.as_ref()?[path.directory].as_deref()
    }

    pub fn allocate(&mut self, account: AccountId) -> &mut Slot {
        let path = Path::of(account);
        if self.regions.len() <= path.region {
            self.regions.resize(path.region + 1, None);
        }
        let region = self.regions[path.region].get_or_insert_with(|| Box::new([const { None }; _]));
        let directory = region[path.directory].get_or_insert_with(|| Box::new([const { None }; _]));
        &mut directory[path.page].get_or_insert_default()[path.slot]
    }

    /// Forgets the accounts of one partition.
    pub fn clear(&mut self, partition: u16) {
        let directories = self.regions.iter_mut().flatten().flat_map(|region| region.iter_mut().flatten());
        directories.for_each(|directory| directory[usize::from(partition)] = None);
    }

    /// The open accounts of some partitions, in order of id.
    pub fn open(&self, partitions: std::ops::Range<u16>) -> impl Iterator<Item = (AccountId, &Slot)> {
        let directories = entries(&self.regions, 0)
            .flat_map(|(number, region)| entries(&region[..], number * REGION_DIRECTORIES));
        let (from, to) = (usize::from(partitions.start), usize::from(partitions.end));
        directories
            .flat_map(move |(number, directory)| {
                entries(&directory[from..to], number * DIRECTORY_PAGES + from)
            })
            .flat_map(|(number, page)| {
                AccountId((number * PAGE_SLOTS) as u32).range(PAGE_SLOTS as u32).zip(page)
            })
            .filter(|(_, slot)| slot.record.is_some())
    }
}

/// A table's entries that are present, numbered from `first`.
fn entries<T>(table: &[Option<Box<T>>], first: usize) -> impl Iterator<Item = (usize, &T)> {
    (first..).zip(table).filter_map(|(number, entry)| Some((number, entry.as_deref()?)))
}
