//! A sorted map that is small in memory and cheap to copy.
//!
//! The registry is copied at every point where a checkpoint might be taken, on a thread that must not stall, and it
//! may hold millions of streams and ids. So the entries lie in shared pages, and a page is copied only when one of its
//! holders changes it.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// A page that grows beyond this is split in two. Copying one, or inserting into it, takes under a microsecond.
const PAGE_ENTRIES_MAX: usize = 512;
/// A page grows by this many entries at a time, since doubling would waste a third of the memory.
const PAGE_GROWTH_ENTRIES: usize = 32;

#[derive(Clone, Debug)]
pub(crate) struct PagedMap<K, V> {
    /// Each page holds the entries from its key up to the next page's.
    pages: BTreeMap<K, Arc<Vec<(K, V)>>>,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { pages: BTreeMap::new() }
    }
}

impl<K: Copy + Ord + Default, V: Copy> PagedMap<K, V> {
    pub fn get(&self, key: K) -> Option<V> {
        let (_, page) = self.pages.range(..=key).next_back()?;
        Some(page[search(page, key).ok()?].1)
    }

    /// Adds or replaces an entry. The default key must be the least of all keys.
    pub fn insert(&mut self, key: K, value: V) {
        if self.pages.is_empty() {
            self.pages.insert(K::default(), Arc::default());
        }
        let (_, page) = self.pages.range_mut(..=key).next_back().expect("the first page has the least key");
        let page = Arc::make_mut(page);
        match search(page, key) {
            Ok(place) => page[place].1 = value,
            Err(place) => {
                if page.len() == page.capacity() {
                    page.reserve_exact(PAGE_GROWTH_ENTRIES);
                }
                page.insert(place, (key, value));
            }
        }
        if page.len() > PAGE_ENTRIES_MAX {
            let upper = page.split_off(page.len() / 2);
            page.shrink_to_fit();
            self.pages.insert(upper[0].0, Arc::new(upper));
        }
    }

    pub fn remove(&mut self, key: K) {
        let Some((&start, page)) = self.pages.range_mut(..=key).next_back() else { return };
        let Ok(place) = search(page, key) else { return };
        let page = Arc::make_mut(page);
        page.remove(place);
        if page.is_empty() && start != K::default() {
            self.pages.remove(&start);
        } else if 2 * page.len() < page.capacity() {
            page.shrink_to_fit();
        }
    }

    pub fn range(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = (K, V)> {
        let start = self.pages.range(..=keys.start()).next_back().map_or(K::default(), |(&start, _)| start);
        let entries = self.pages.range(start..=*keys.end()).flat_map(|(_, page)| page.iter().copied());
        entries.filter(move |(key, _)| keys.contains(key))
    }

    pub fn len(&self) -> usize {
        self.pages.values().map(|page| page.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.pages.into_values().flat_map(|page| (0..page.len()).map(move |place| page[place]))
    }
}

/// A new id is nearly always among the latest, so the page's end is searched first, which spares the cache misses.
fn search<K: Copy + Ord, V>(page: &[(K, V)], key: K) -> Result<usize, usize> {
    let start = page.len().checked_sub(4).filter(|&start| page[start].0 <= key).unwrap_or(0);
    let found = page[start..].binary_search_by_key(&key, |&(key, _)| key);
    found.map(|place| start + place).map_err(|place| start + place)
}

/// Where pages were split depends on the order of insertion, so only the entries are compared.
impl<K: PartialEq, V: PartialEq> PartialEq for PagedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.pages.values().flat_map(|page| page.iter()).eq(other.pages.values().flat_map(|page| page.iter()))
    }
}

impl<K: Eq, V: Eq> Eq for PagedMap<K, V> {}

#[test]
fn it_behaves_as_a_plain_map_and_leaves_its_copies_alone() {
    let (mut paged, mut plain) = (PagedMap::default(), BTreeMap::new());
    let mut copies = Vec::new();
    for step in 0..40_000u64 {
        let key = step * step % 9_973;
        paged.insert(key, step);
        plain.insert(key, step);
        assert_eq!(paged.get(key / 2), plain.get(&(key / 2)).copied());
        if step % 1_000 == 0 {
            let keys = key..=key + step / 10;
            let within = Vec::from_iter(plain.extract_if(keys.clone(), |_, _| true));
            assert_eq!(Vec::from_iter(paged.range(keys.clone())), within);
            keys.for_each(|key| paged.remove(key));
            copies.push((paged.clone(), plain.clone()));
        }
    }
    for (paged, plain) in copies {
        assert_eq!(paged.len(), plain.len());
        assert!(paged.into_entries().eq(plain));
    }
}
