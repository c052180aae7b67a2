//! A sorted map from ids of 32 bits to large records, of which none is ever removed.

use std::{fmt, ptr::NonNull};

use super::{Arena, Trie, arena::ALIGNMENT, prefetch_whole};

const PLACE_BITS: u32 = 24;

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
        self.trie(id)?.get(id)?.get()
    }

    /// Looks up many ids together, as [`Trie::get_all`] does, and starts loading the records.
    #[inline]
    pub fn get_all<Tag>(&self, wanted: impl Iterator<Item = (u32, Tag)>) -> Vec<(&T, Tag)> {
        let boxes = Trie::get_all(wanted.filter_map(|(id, tag)| Some((self.trie(id)?, id, tag)))).into_iter();
        boxes
            .filter_map(|(boxed, tag)| Some((boxed.get().inspect(|&record| prefetch_whole(record))?, tag)))
            .collect()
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

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self { tries: Vec::new(), len: 0, arena: Box::default() }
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
