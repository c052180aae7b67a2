//! From an account's id to its slot, as a page table goes from an address to memory.
//!
//! An id's bits pick a *region*, a *directory* in it, a *page* in that, and a slot. A page is one run of 16
//! accounts, and a directory has one page of each partition, so a shard allocates only its own. There is no
//! hash to flood and no table to rebuild, and the upper levels are small enough to stay in the cache.
//!
//! The directories are dealt out in turn to a few *stripes*, which different threads can change at the same time.

use std::ops::RangeInclusive;

use keelhaul_clearing::{AccountId, Amount, AssetId, PARTITIONS};

use crate::{
    prefetch::prefetch,
    slot::{Search, Slot},
};

/// How many parts the balances can be split into, to be changed in parallel.
pub const STRIPES: usize = 16;
/// How many transactions or balances to prefetch at once: enough to keep the memory busy, and few enough to
/// stay in the nearest cache.
pub const PREFETCH_BATCH: usize = 64;

const PAGE_SLOTS: usize = 16;
const DIRECTORY_PAGES: usize = PARTITIONS as usize;
const STRIPE_DIRECTORIES: usize = 64;
const REGION_DIRECTORIES: usize = STRIPES * STRIPE_DIRECTORIES;

type Table<T, const ENTRIES: usize> = [Option<Box<T>>; ENTRIES];
type Page = [Slot; PAGE_SLOTS];
type Directory = Table<Page, DIRECTORY_PAGES>;
/// The directories that one stripe has in one region.
type Directories = Table<Directory, STRIPE_DIRECTORIES>;
type Region = [Directories; STRIPES];

/// An account's index at each level.
#[derive(Clone, Copy)]
struct Path {
    region: usize,
    stripe: usize,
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
            stripe: directory % STRIPES,
            directory: directory / STRIPES % STRIPE_DIRECTORIES,
            page: page % DIRECTORY_PAGES,
            slot: account.0 as usize % PAGE_SLOTS,
        }
    }
}

/// The stripe that holds an account.
#[inline]
pub fn stripe_of(account: AccountId) -> usize {
    Path::of(account).stripe
}

/// Finds slots, in all of the table or in one stripe.
pub(crate) trait Lookup {
    /// The directory that would hold an account's page.
    fn directory(&self, account: AccountId) -> Option<&Directory>;

    /// The slot, which may be that of an account not yet opened. Finding it does not touch it.
    #[inline]
    fn slot(&self, account: AccountId) -> Option<&Slot> {
        let path = Path::of(account);
        Some(&self.directory(account)?[path.page].as_ref()?[path.slot])
    }

    /// Starts loading a batch of slots: first all of the directories' entries, and then all that they point to.
    #[inline]
    fn prefetch_slots(&self, accounts: impl Iterator<Item = AccountId> + Clone) {
        for account in accounts.clone() {
            if let Some(directory) = self.directory(account) {
                prefetch(&raw const directory[Path::of(account).page]);
            }
        }
        accounts.filter_map(|account| self.slot(account)).for_each(|slot| prefetch(slot));
    }

    /// Starts loading a batch of balances, with their accounts' records.
    ///
    /// A balance is behind a chain of cache misses: the directory's entry, the slot, and for a spilled one each
    /// step of a binary search. In a virtual machine every miss also walks two page tables, which stalls even
    /// a prefetch. But the misses of *different* balances can overlap, so they all go down their chains together.
    fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)> + Clone) {
        self.prefetch_slots(balances.clone().map(|(account, _)| account));
        let mut spilled = Vec::with_capacity(PREFETCH_BATCH);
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
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PageTable {
    regions: Vec<Option<Box<Region>>>,
}

impl Lookup for PageTable {
    #[inline]
    fn directory(&self, account: AccountId) -> Option<&Directory> {
        let path = Path::of(account);
        self.regions.get(path.region)?.as_ref()?[path.stripe][path.directory].as_deref()
    }
}

impl PageTable {
    /// The slot of an account that must be open.
    #[inline]
    pub fn opened(&mut self, account: AccountId) -> &mut Slot {
        let path = Path::of(account);
        let region = self.regions.get_mut(path.region).and_then(Option::as_mut);
        opened(region.map(|region| &mut region[path.stripe]), path)
    }

    pub fn allocate(&mut self, account: AccountId) -> &mut Slot {
        let path = Path::of(account);
        if self.regions.len() <= path.region {
            self.regions.resize(path.region + 1, None);
        }
        let region =
            self.regions[path.region].get_or_insert_with(|| Box::new([const { [const { None }; _] }; _]));
        let directory =
            region[path.stripe][path.directory].get_or_insert_with(|| Box::new([const { None }; _]));
        &mut directory[path.page].get_or_insert_default()[path.slot]
    }

    /// The accounts that have a slot, as ranges in order. It touches no slot.
    pub fn allocated_ranges(&self) -> Vec<RangeInclusive<AccountId>> {
        const DIRECTORY_SLOTS: usize = DIRECTORY_PAGES * PAGE_SLOTS;
        let regions = (0..self.regions.len()).filter(|&region| self.regions[region].is_some());
        let mut ranges: Vec<RangeInclusive<AccountId>> = Vec::new();
        for number in
            regions.flat_map(|region| region * REGION_DIRECTORIES..(region + 1) * REGION_DIRECTORIES)
        {
            let Some(directory) = self.directory(AccountId((number * DIRECTORY_SLOTS) as u32)) else {
                continue;
            };
            for page in (0..DIRECTORY_PAGES).filter(|&page| directory[page].is_some()) {
                let first = (number * DIRECTORY_SLOTS + page * PAGE_SLOTS) as u32;
                let joined = ranges.pop_if(|before| before.end().0 + 1 == first);
                let start = joined.map_or(AccountId(first), |before| *before.start());
                ranges.push(start..=AccountId(first + (PAGE_SLOTS as u32 - 1)));
            }
        }
        ranges
    }

    pub fn stripes(&mut self) -> [Stripe<'_>; STRIPES] {
        let mut stripes = std::array::from_fn(|index| Stripe { index, regions: Vec::new() });
        for region in &mut self.regions {
            let mut parts = region.iter_mut().flat_map(|region| region.iter_mut());
            stripes.iter_mut().for_each(|stripe| stripe.regions.push(parts.next()));
        }
        stripes
    }

    /// The open accounts of some partitions from `first` on, in order of id.
    pub fn open(
        &self,
        partitions: std::ops::Range<u16>,
        first: AccountId,
    ) -> impl Iterator<Item = (AccountId, &Slot)> {
        let directories = entries(&self.regions, 0).flat_map(|(number, region)| {
            (0..REGION_DIRECTORIES).filter_map(move |place| {
                let directory = region[place % STRIPES][place / STRIPES].as_deref()?;
                Some((number * REGION_DIRECTORIES + place, directory))
            })
        });
        let first_directory = first.0 as usize / PAGE_SLOTS / DIRECTORY_PAGES;
        let (from, to) = (usize::from(partitions.start), usize::from(partitions.end));
        directories
            .skip_while(move |&(number, _)| number < first_directory)
            .flat_map(move |(number, directory)| {
                entries(&directory[from..to], number * DIRECTORY_PAGES + from)
            })
            .flat_map(|(number, page)| {
                AccountId((number * PAGE_SLOTS) as u32).range(PAGE_SLOTS as u32).zip(page)
            })
            .filter(move |(account, slot)| *account >= first && slot.record.is_some())
    }
}

/// The right to change the balances of one stripe's accounts.
pub struct Stripe<'a> {
    index: usize,
    regions: Vec<Option<&'a mut Directories>>,
}

impl Lookup for Stripe<'_> {
    #[inline]
    fn directory(&self, account: AccountId) -> Option<&Directory> {
        let path = Path::of(account);
        self.regions.get(path.region)?.as_ref()?[path.directory].as_deref()
    }
}

impl Stripe<'_> {
    /// Sets balances of open accounts in this stripe, a batch at a time, so that their cache misses overlap.
    pub fn set_balances(&mut self, balances: &[((AccountId, AssetId), Amount)]) {
        for batch in balances.chunks(PREFETCH_BATCH) {
            self.prefetch_balances(batch.iter().map(|&(key, _)| key));
            for &((account, asset), amount) in batch {
                let path = Path::of(account);
                assert_eq!(path.stripe, self.index, "a stripe changes only its own accounts");
                let directories = self.regions.get_mut(path.region).and_then(|it| it.as_deref_mut());
                opened(directories, path).update(asset, |_| Some(amount.0));
            }
        }
    }
}

#[inline]
fn opened(directories: Option<&mut Directories>, path: Path) -> &mut Slot {
    let slot = || Some(&mut directories?[path.directory].as_mut()?[path.page].as_mut()?[path.slot]);
    slot().filter(|slot| slot.record.is_some()).expect("only open accounts change")
}

/// A table's entries that are present, numbered from `first`.
fn entries<T>(table: &[Option<Box<T>>], first: usize) -> impl Iterator<Item = (usize, &T)> {
    (first..).zip(table).filter_map(|(number, entry)| Some((number, entry.as_deref()?)))
}
