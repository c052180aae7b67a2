//! From an account's id to its slot, as a page table goes from an address to memory.
//!
//! An id's bits pick a *region*, a *round* in it, a *page* in that, and a slot. A page is one run of 16
//! accounts, and a round has one page of each partition, so a shard allocates only its own. There is no
//! hash to flood and no table to rebuild, and the directory is small enough to stay in cache.

use keelhaul_clearing::{AccountId, PARTITIONS};

use crate::{prefetch::prefetch, slot::Slot};

const PAGE_SLOTS: usize = 16;
const ROUND_PAGES: usize = PARTITIONS as usize;
const REGION_ROUNDS: usize = 1024;

type Table<T, const ENTRIES: usize> = [Option<Box<T>>; ENTRIES];
type Page = [Slot; PAGE_SLOTS];
type Round = Table<Page, ROUND_PAGES>;
type Region = Table<Round, REGION_ROUNDS>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Accounts {
    regions: Vec<Option<Box<Region>>>,
}

impl Accounts {
    /// The slot, which may be that of an account not yet opened. Finding it does not touch it.
    #[inline]
    pub fn slot(&self, account: AccountId) -> Option<&Slot> {
        let [region, round, page, slot] = path(account);
        Some(&self.regions.get(region)?.as_ref()?[round].as_ref()?[page].as_ref()?[slot])
    }

    /// Starts loading the directory's entry for an account, which busy neighbours push out of the cache.
    #[inline]
    pub fn prefetch_entry(&self, account: AccountId) {
        let [region, round, page, _] = path(account);
        if let Some(round) = self.regions.get(region).and_then(|region| region.as_ref()?[round].as_ref()) {
            prefetch(&raw const round[page]);
        }
    }

    #[inline]
    pub fn slot_mut(&mut self, account: AccountId) -> Option<&mut Slot> {
        let [region, round, page, slot] = path(account);
        Some(&mut self.regions.get_mut(region)?.as_mut()?[round].as_mut()?[page].as_mut()?[slot])
    }

    pub fn allocate(&mut self, account: AccountId) -> &mut Slot {
        let [region, round, page, slot] = path(account);
        if self.regions.len() <= region {
            self.regions.resize(region + 1, None);
        }
        let region = self.regions[region].get_or_insert_with(|| Box::new([const { None }; _]));
        let round = region[round].get_or_insert_with(|| Box::new([const { None }; _]));
        &mut round[page].get_or_insert_default()[slot]
    }

    /// The open accounts of some partitions from `first` on, in order of id.
    pub fn open(
        &self,
        partitions: std::ops::Range<u16>,
        first: AccountId,
    ) -> impl Iterator<Item = (AccountId, &Slot)> {
        let rounds =
            entries(&self.regions, 0).flat_map(|(number, region)| entries(region, number * REGION_ROUNDS));
        let rounds =
            rounds.skip_while(move |&(number, _)| number < first.0 as usize / PAGE_SLOTS / ROUND_PAGES);
        let (from, to) = (usize::from(partitions.start), usize::from(partitions.end));
        let pages =
            rounds.flat_map(move |(number, round)| entries(&round[from..to], number * ROUND_PAGES + from));
        pages
            .flat_map(|(number, page)| {
                AccountId((number * PAGE_SLOTS) as u32).range(PAGE_SLOTS as u32).zip(page)
            })
            .filter(move |(account, slot)| *account >= first && slot.record.is_some())
    }
}

#[inline]
fn path(account: AccountId) -> [usize; 4] {
    let page = account.0 as usize / PAGE_SLOTS;
    let round = page / ROUND_PAGES;
    [round / REGION_ROUNDS, round % REGION_ROUNDS, page % ROUND_PAGES, account.0 as usize % PAGE_SLOTS]
}

/// A table's entries that are present, numbered from `first`.
fn entries<T>(table: &[Option<Box<T>>], first: usize) -> impl Iterator<Item = (usize, &T)> {
    (first..).zip(table).filter_map(|(number, entry)| Some((number, entry.as_deref()?)))
}
