//! A sorted map that is small in memory and cheap to copy.
//!
//! The registry is copied at every point where a checkpoint might be taken, on a thread that must not stall, and it
//! may hold millions of streams and ids. So the entries lie in shared pages, and a page is copied only when one of its
//! holders changes it.

use std::{ops::RangeInclusive, sync::Arc};

/// A full page is split before it grows. Copying one, or inserting into it, takes under a microsecond.
const PAGE_ENTRIES_MAX: usize = 512;
/// A page grows by this many entries at a time, since doubling would waste a third of the memory.
const PAGE_GROWTH_ENTRIES: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct PagedMap<K, V> {
    /// Each page holds the entries from its key up to the next page's. The first holds all earlier ones too.
    pages: Vec<(K, Page<K, V>)>,
    len: usize,
}

type Page<K, V> = Arc<Vec<(K, V)>>;

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<K: Copy + Ord, V: Copy> PagedMap<K, V> {
    fn page_of(&self, key: K) -> usize {
        search(&self.pages, key).unwrap_or_else(|next| next.saturating_sub(1))
    }

    pub fn get(&self, key: K) -> Option<V> {
        let (_, page) = self.pages.get(self.page_of(key))?;
        Some(page[search(page, key).ok()?].1)
    }

    /// Adds or replaces an entry.
    pub fn insert(&mut self, key: K, value: V) {
        if self.pages.is_empty() {
            self.pages.push((key, Arc::default()));
        }
        let number = self.page_of(key);
        let (start, page) = &mut self.pages[number];
        *start = key.min(*start);
        let page = Arc::make_mut(page);
        match search(page, key) {
            Ok(place) => page[place].1 = value,
            Err(_) if page.len() == PAGE_ENTRIES_MAX => {
                let upper = page.split_off(PAGE_ENTRIES_MAX / 2);
                page.shrink_to_fit();
                self.pages.insert(number + 1, (upper[0].0, Arc::new(upper)));
                self.insert(key, value);
            }
            Err(place) => {
                if page.len() == page.capacity() {
                    page.reserve_exact(page.len().clamp(4, PAGE_GROWTH_ENTRIES));
                }
                page.insert(place, (key, value));
                self.len += 1;
            }
        }
    }

    /// Adds a few entries that are in order, and follow all that it has.
    pub fn append(&mut self, entries: &[(K, V)]) {
        let Some(&(first, _)) = entries.first() else { return };
        // Some room is left for stragglers.
        if self.pages.last().is_none_or(|(_, page)| page.len() + 2 * entries.len() > PAGE_ENTRIES_MAX) {
            self.pages.push((first, Arc::new(Vec::with_capacity(PAGE_ENTRIES_MAX.min(2 * self.len)))));
        }
        let (_, page) = self.pages.last_mut().expect("there is a page");
        Arc::make_mut(page).extend_from_slice(entries);
        self.len += entries.len();
    }

    pub fn remove(&mut self, key: K) {
        self.remove_where(key..=key, |_, _| true);
    }

    /// Removes the entries in a range that are `unwanted`, in one pass.
    pub fn remove_where(&mut self, keys: RangeInclusive<K>, unwanted: impl Fn(K, V) -> bool) {
        let goes = |(key, value): &(K, V)| unwanted(*key, *value) && keys.contains(key);
        let pages = self.page_of(*keys.start())..self.pages.len().min(self.page_of(*keys.end()) + 1);
        let emptied = self.pages.extract_if(pages, |(_, page)| {
            if page.iter().any(goes) {
                let rest = Vec::from_iter(page.iter().copied().filter(|entry| !goes(entry)));
                self.len -= page.len() - rest.len();
                *page = Arc::new(rest);
            }
            page.is_empty()
        });
        emptied.for_each(drop);
    }

    pub fn range(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = (K, V)> {
        let pages = self.pages.iter().take(self.page_of(*keys.end()) + 1).skip(self.page_of(*keys.start()));
        pages.flat_map(move |(_, page)| {
            let start = page.partition_point(|(key, _)| key < keys.start());
            page[start..page.partition_point(|(key, _)| key <= keys.end())].iter().copied()
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.pages.iter().flat_map(|(_, page)| page.iter().copied())
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.pages.into_iter().flat_map(|(_, page)| (0..page.len()).map(move |place| page[place]))
    }
}

/// A new id is nearly always among the latest, so the end is searched first, which spares the cache misses.
fn search<K: Copy + Ord, V>(entries: &[(K, V)], key: K) -> Result<usize, usize> {
    let near = |count| entries.len().checked_sub(count).filter(|&start| entries[start].0 <= key);
    let start = [1, 16].into_iter().find_map(near).unwrap_or(0);
    let found = entries[start..].binary_search_by_key(&key, |&(key, _)| key);
    found.map(|place| start + place).map_err(|place| start + place)
}

/// Where pages were split depends on the order of insertion, so only the entries are compared.
impl<K: PartialEq, V: PartialEq> PartialEq for PagedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.pages
            .iter()
            .flat_map(|(_, page)| page.iter())
            .eq(other.pages.iter().flat_map(|(_, page)| page.iter()))
    }
}

impl<K: Eq, V: Eq> Eq for PagedMap<K, V> {}

#[test]
fn it_behaves_as_a_plain_map_and_leaves_its_copies_alone() {
    let (mut paged, mut plain) = (PagedMap::default(), std::collections::BTreeMap::new());
    let mut copies = Vec::new();
    for step in 0..40_000u64 {
        let key = if step % 3 == 0 { step ^ 21 } else { step * step % 9_973 };
        paged.insert(key, step);
        plain.insert(key, step);
        assert_eq!(paged.get(key / 2), plain.get(&(key / 2)).copied());
        if step % 1_000 == 0 {
            let keys = key..=key + step / 10;
            let within = Vec::from_iter(plain.extract_if(keys.clone(), |_, _| true));
            assert_eq!(Vec::from_iter(paged.range(keys.clone())), within);
            paged.remove_where(keys.clone(), |_, value| value % 2 == 0);
            keys.for_each(|key| paged.remove(key));
            copies.push((paged.clone(), plain.clone()));
        }
    }
    for (paged, plain) in copies {
        assert_eq!(paged.len(), plain.len());
        assert!(paged.into_entries().eq(plain));
    }
}
