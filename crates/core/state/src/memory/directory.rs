//! A sorted map from ids of 32 bits to large records, of which none is ever removed.

use std::{
    fmt,
    ptr::{NonNull, with_exposed_provenance},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::{Arena, Bump, List, Trie, arena::ALIGNMENT, prefetch_all, prefetch_whole};

const PLACE_BITS: u32 = 24;
/// Tries of fewer records stay in the cache.
const RECENT_FROM_RECORDS: usize = 256;

/// A record in a chunk of its own. It is `None` only while it is being added.
struct Boxed<T>(Option<NonNull<T>>);

// SAFETY: it owns its record, as a `Box` does.
unsafe impl<T: Send> Send for Boxed<T> {}
unsafe impl<T: Sync> Sync for Boxed<T> {}

impl<T> Default for Boxed<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Boxed<T> {
    #[inline]
    fn get(&self) -> Option<&T> {
        // SAFETY: the record lives until its directory is dropped.
        self.0.map(|record| unsafe { record.as_ref() })
    }
}

pub(crate) struct Directory<T> {
    /// By an id's highest 8 bits, as far as any is in use.
    tries: Vec<Trie<Boxed<T>>>,
    len: usize,
    /// Records never move, so those that were found lately are found again in one step. Half of an id's hash chooses an entry, which
    /// is 0 or the record's address and the other half. The table is empty while there are few records.
    recent: Box<[AtomicUsize]>,
    arena: Box<Arena>,
}

impl<T> Directory<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn trie(&self, id: u32) -> Option<&Trie<Boxed<T>>> {
        self.tries.get((id >> PLACE_BITS) as usize)
    }

    #[inline]
    pub fn get(&self, id: u32) -> Option<&T> {
        self.recall(id).or_else(|| self.search(id))
    }

    #[inline(never)]
    fn search(&self, id: u32) -> Option<&T> {
        self.remember(id, self.trie(id)?.get(id)?)
    }

    /// Looks up the ids of many items together, as [`Trie::get_all`] does, and starts loading the records. They come in no order.
    #[inline]
    pub fn get_all<'a, Item>(
        &self,
        items: &'a [Item],
        id: impl Fn(&Item) -> u32,
        lists: &'a Bump,
    ) -> List<'a, (&T, &'a Item)> {
        prefetch_all(items.iter().filter_map(|item| self.recent.get(halves(id(item)).0)));
        let (mut records, mut others) =
            (List::with_capacity_in(items.len(), lists), List::with_capacity_in(items.len(), lists));
        for item in items {
            match self.recall(id(item)) {
                Some(record) => records.push((record, item)),
                None => others.extend(self.trie(id(item)).map(|trie| (trie, id(item), item))),
            }
        }
        let others = Trie::get_all(others.into_iter(), lists);
        records.extend(others.filter_map(|(boxed, item)| Some((self.remember(id(item), boxed)?, item))));
        prefetch_all(records.iter().map(|it| it.0));
        records.iter().for_each(|it| prefetch_whole(it.0));
        records
    }

    #[inline]
    fn recall(&self, id: u32) -> Option<&T> {
        let (index, check) = halves(id);
        let entry = self.recent.get(index)?.load(Relaxed);
        // SAFETY: it is null, or the address of a record that was added before `self` was borrowed.
        unsafe { with_exposed_provenance::<T>(entry >> u16::BITS).as_ref() }.filter(|_| entry as u16 == check)
    }

    #[inline]
    fn remember<'a>(&self, id: u32, boxed: &'a Boxed<T>) -> Option<&'a T> {
        let (index, check) = halves(id);
        if let Some(entry) = self.recent.get(index) {
            entry.store(boxed.0?.expose_provenance().get() << u16::BITS | usize::from(check), Relaxed);
        }
        boxed.get()
    }

    /// Sets an id's record, and returns the one that it replaces.
    pub fn insert(&mut self, id: u32, record: T) -> Option<T> {
        const { assert!(align_of::<T>() <= ALIGNMENT) };
        let number = (id >> PLACE_BITS) as usize;
        if self.tries.len() <= number {
            self.tries.resize_with(number + 1, Trie::default);
        }
        let Boxed(boxed) = self.tries[number].get_or_default(&mut self.arena, id);
        if let Some(known) = boxed {
            // SAFETY: it is initialized, and nothing borrows it.
            return Some(unsafe { known.replace(record) });
        }
        let chunk = self.arena.allocate(size_of::<T>()).cast::<T>();
        // SAFETY: the chunk is new, large enough and aligned.
        unsafe { chunk.write(record) };
        (*boxed, self.len) = (NonNull::new(chunk), self.len + 1);
        if self.len == RECENT_FROM_RECORDS {
            self.recent = (0..=u16::MAX).map(|_| AtomicUsize::new(0)).collect();
        }
        None
    }

    /// The records in order, from an id on.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = (u32, &T)> {
        self.boxes_from(first).filter_map(|(id, boxed)| Some((id, boxed.get()?)))
    }

    fn boxes_from(&self, first: u32) -> impl Iterator<Item = (u32, &Boxed<T>)> {
        let boxes = self.tries.iter().zip(0..).skip((first >> PLACE_BITS) as usize).flat_map(
            move |(trie, number)| {
                let base: u32 = number << PLACE_BITS;
                trie.range(first.saturating_sub(base), u32::MAX)
                    .map(move |(place, boxed)| (base + place, boxed))
            },
        );
        super::read_ahead(boxes, |(_, boxed)| {
            boxed.get().into_iter().for_each(|record| prefetch_whole(record))
        })
    }
}

/// The halves of a hash that no two ids share.
#[inline]
fn halves(id: u32) -> (usize, u16) {
    let hash = id.wrapping_mul(0x9e37_79b9);
    ((hash >> u16::BITS) as usize, hash as u16)
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self { tries: Vec::new(), len: 0, recent: Box::default(), arena: Box::default() }
    }
}

impl<T> Drop for Directory<T> {
    fn drop(&mut self) {
        // SAFETY: each record is initialized, and is not used again.
        self.boxes_from(0)
            .filter_map(|(_, boxed)| boxed.0)
            .for_each(|record| unsafe { record.drop_in_place() });
    }
}

impl<T: Clone> Clone for Directory<T> {
    fn clone(&self) -> Self {
        let mut copy = Self::default();
        self.iter_from(0).for_each(|(id, record)| _ = copy.insert(id, record.clone()));
        copy
    }
}

impl<T: PartialEq> PartialEq for Directory<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter_from(0).eq(other.iter_from(0))
    }
}

impl<T: Eq> Eq for Directory<T> {}

impl<T: fmt::Debug> fmt::Debug for Directory<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_from(0)).finish()
    }
}
