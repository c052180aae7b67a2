//! A B+-tree that is one word while it is empty, and one sorted array while it is small.
//!
//! A node is its keys and then their values or subtrees, with no header and no spare room. Its length and height are in the
//! upper bits of the pointer to it. A node that shrinks gives its memory back, so nodes are never merged, only removed when empty.

use std::{hint::select_unpredictable, marker::PhantomData, ptr, slice};

use keelhaul_clearing::AssetId;
use wide::i32x4;

use super::{Arena, List, Resizes, arena::ALIGNMENT, prefetch, prefetch_bytes, push_if};

const FANOUT: usize = 32;
/// Linux maps nothing higher unless it is asked to.
const ADDRESS_BITS: u32 = 48;
const HEIGHT_SHIFT: u32 = 56;

/// Above the leaves, no key of a subtree is below the subtree's own key, unless it is the node's first.
pub(crate) struct Tree<K, V> {
    word: *mut u8,
    entries: PhantomData<(K, V)>,
}

// SAFETY: it owns its entries, and changes them only through `&mut self`.
unsafe impl<K: Send, V: Send> Send for Tree<K, V> {}
unsafe impl<K: Sync, V: Sync> Sync for Tree<K, V> {}

impl<K, V> Default for Tree<K, V> {
    fn default() -> Self {
        // It points at something that `find_among_few` may read.
        static NOTHING: [u64; 2] = [0; _];
        Self { word: NOTHING.as_ptr().cast_mut().cast(), entries: PhantomData }
    }
}

/// A tree or one of its nodes, a key to search it for, and a tag of the caller's.
pub(crate) type Search<'a, K, V, Tag> = (&'a Tree<K, V>, K, Tag);

/// One node. `Item` is always `V` in a leaf, and `Self` above.
impl<K: Copy + Ord, V> Tree<K, V> {
    #[inline]
    fn node(start: *mut u8, len: usize, height: usize) -> Self {
        const { assert!(align_of::<K>() <= ALIGNMENT && align_of::<V>() <= ALIGNMENT) };
        debug_assert!(start.addr() >> ADDRESS_BITS == 0 && len <= FANOUT);
        let word = start.map_addr(|address| address | len << ADDRESS_BITS | height << HEIGHT_SHIFT);
        Self { word, entries: PhantomData }
    }

    #[inline]
    fn start(&self) -> *mut u8 {
        self.word.map_addr(|word| word & ((1 << ADDRESS_BITS) - 1))
    }

    #[inline]
    fn len(&self) -> usize {
        usize::from((self.word.addr() >> ADDRESS_BITS) as u8)
    }

    #[inline]
    fn height(&self) -> usize {
        self.word.addr() >> HEIGHT_SHIFT
    }

    #[inline]
    fn bytes<Item>(len: usize) -> usize {
        (len * size_of::<K>()).next_multiple_of(ALIGNMENT) + len * size_of::<Item>()
    }

    #[inline]
    fn items_at<Item>(start: *mut u8, len: usize) -> *mut Item {
        start.wrapping_add(Self::bytes::<()>(len)).cast()
    }

    #[inline]
    fn items<Item>(&self) -> *mut Item {
        Self::items_at(self.start(), self.len())
    }

    #[inline]
    fn keys(&self) -> &[K] {
        // SAFETY: a node begins with its keys.
        unsafe { slice::from_raw_parts(self.start().cast(), self.len()) }
    }

    /// A leaf has none.
    #[inline]
    fn subtrees(&self) -> &[Self] {
        // SAFETY: above the leaves there is one for each key.
        unsafe { slice::from_raw_parts(self.items(), if self.height() > 0 { self.len() } else { 0 }) }
    }

    #[inline]
    fn subtree_mut(&mut self, index: usize) -> &mut Self {
        assert!(index < self.subtrees().len());
        // SAFETY: it exists.
        unsafe { &mut *self.items::<Self>().add(index) }
    }

    /// The index of the last key that is not above `key`, or else 0. Lengths and keys are too random to branch on.
    #[inline]
    fn search(&self, key: K) -> usize {
        let (keys, mut base, mut size) = (self.keys(), 0, self.len());
        if size > 0 {
            for _ in 0..FANOUT.ilog2() {
                let half = size / 2;
                // SAFETY: `base + size` never passes the length, and `half` is below `size`.
                base = select_unpredictable(
                    unsafe { *keys.get_unchecked(base + half) } <= key,
                    base + half,
                    base,
                );
                size -= half;
            }
        }
        base
    }

    /// Where a key is in a leaf, or where it would go.
    #[inline]
    fn locate(&self, key: K) -> Result<usize, usize> {
        let index = self.search(key);
        match self.keys().get(index) {
            Some(&found) if found == key => Ok(index),
            found => Err(index + usize::from(found.is_some_and(|&found| found < key))),
        }
    }

    fn of<Item>(
        arena: &mut Arena,
        height: usize,
        len: usize,
        mut entry: impl FnMut(usize) -> (K, Item),
    ) -> Self {
        let node = Self::node(arena.allocate(Self::bytes::<Item>(len)), len, height);
        for index in 0..len {
            let (key, item) = entry(index);
            // SAFETY: the chunk has room for `len` of each.
            unsafe {
                node.start().cast::<K>().add(index).write(key);
                node.items::<Item>().add(index).write(item);
            }
        }
        node
    }

    /// Adds an entry at an index. A full node is split first, and its upper half returned.
    ///
    /// # Safety
    /// `Item` suits the height, and the index is at most the length.
    #[inline]
    unsafe fn insert_at<Item>(
        &mut self,
        arena: &mut Arena,
        mut at: usize,
        key: K,
        item: Item,
    ) -> Option<Self> {
        // SAFETY: the caller's promise.
        let mut upper = (self.len() == FANOUT).then(|| unsafe { self.split::<Item>(arena) });
        let mut node = self;
        if let Some(upper) = upper.as_mut().filter(|_| at > FANOUT / 2) {
            (node, at) = (upper, at - FANOUT / 2);
        }
        let (len, keys, items) = (node.len(), node.start().cast::<K>(), node.items::<Item>());
        // SAFETY: if the chunk stays the same, everything moves up, and the highest part moves first.
        let start = unsafe {
            arena.resize(keys.cast(), Self::bytes::<Item>(len), Self::bytes::<Item>(len + 1), |new| {
                copy_around(items, Self::items_at(new, len + 1), len, at, item);
                copy_around(keys, new.cast(), len, at, key);
            })
        };
        *node = Self::node(start, len + 1, node.height());
        upper
    }

    /// # Safety
    /// `Item` suits the height, and the node is full.
    #[cold]
    unsafe fn split<Item>(&mut self, arena: &mut Arena) -> Self {
        // SAFETY: each item is moved once, and then the old node is given up.
        unsafe {
            let entry = |index: usize| (self.keys()[index], self.items::<Item>().add(index).read());
            let [lower, upper] = [0, FANOUT / 2]
                .map(|first| Self::of(arena, self.height(), FANOUT / 2, |nth| entry(first + nth)));
            arena.free(std::mem::replace(self, lower).start(), Self::bytes::<Item>(FANOUT));
            upper
        }
    }

    /// # Safety
    /// `Item` suits the height, and the index is below the length.
    unsafe fn remove_at<Item>(&mut self, arena: &mut Arena, at: usize) -> Item {
        let (len, keys, items) = (self.len(), self.start().cast::<K>(), self.items::<Item>());
        // SAFETY: if the chunk stays the same, everything moves down, and the lowest part moves first.
        unsafe {
            let item = items.add(at).read();
            let start =
                arena.resize(keys.cast(), Self::bytes::<Item>(len), Self::bytes::<Item>(len - 1), |new| {
                    copy_without(keys, new.cast(), len, at);
                    copy_without(items, Self::items_at(new, len - 1), len, at);
                });
            *self = if len > 1 { Self::node(start, len - 1, self.height()) } else { Self::default() };
            item
        }
    }
}

/// Copies `len` elements to the same or a higher address, or to another array, with a new one among them.
#[inline]
unsafe fn copy_around<T>(from: *mut T, to: *mut T, len: usize, at: usize, new: T) {
    // SAFETY: the caller has room for one more at `to`.
    unsafe {
        ptr::copy(from.add(at), to.add(at + 1), len - at);
        ptr::copy(from, to, at);
        to.add(at).write(new);
    }
}

/// Copies all but one of `len` elements to the same or a lower address, or to another array.
#[inline]
unsafe fn copy_without<T>(from: *mut T, to: *mut T, len: usize, at: usize) {
    // SAFETY: the caller has room for one fewer at `to`.
    unsafe {
        ptr::copy(from, to, at);
        ptr::copy(from.add(at + 1), to.add(at), len - at - 1);
    }
}

/// The whole tree. Its values are never dropped.
impl<K: Copy + Ord, V> Tree<K, V> {
    /// A tree of entries whose keys rise.
    pub fn from_sorted(arena: &mut Arena, entries: &[(K, V)]) -> Self
    where
        V: Copy,
    {
        match entries.len() {
            0 => Self::default(),
            len => Self::of_height(arena, (len - 1).max(1).ilog2() / FANOUT.ilog2(), entries),
        }
    }

    fn of_height(arena: &mut Arena, height: u32, entries: &[(K, V)]) -> Self
    where
        V: Copy,
    {
        if height == 0 {
            return Self::of(arena, 0, entries.len(), |index| entries[index]);
        }
        let subtree = |part: &[(K, V)]| (part[0].0, Self::of_height(arena, height - 1, part));
        let mut subtrees = Vec::from_iter(entries.chunks(FANOUT.pow(height)).map(subtree)).into_iter();
        Self::of(arena, height as usize, subtrees.len(), |_| subtrees.next().expect("they were counted"))
    }

    /// A copy in another arena.
    pub fn clone_in(&self, arena: &mut Arena, clone: &impl Fn(&V, &mut Arena) -> V) -> Self {
        if self.is_empty() {
            return Self::default();
        }
        let (keys, height) = (self.keys(), self.height());
        if height == 0 {
            let mut values =
                Vec::from_iter(self.values().iter().map(|value| clone(value, arena))).into_iter();
            Self::of(arena, 0, keys.len(), |index| (keys[index], values.next().expect("each key has one")))
        } else {
            let mut subtrees =
                Vec::from_iter(self.subtrees().iter().map(|subtree| subtree.clone_in(arena, clone)));
            Self::of(arena, height, keys.len(), |index| (keys[index], std::mem::take(&mut subtrees[index])))
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Only a leaf has any.
    #[inline]
    fn values(&self) -> &[V] {
        // SAFETY: in a leaf there is one for each key.
        unsafe { slice::from_raw_parts(self.items(), if self.height() == 0 { self.len() } else { 0 }) }
    }

    #[inline]
    fn find(&self, key: K) -> Option<*mut V> {
        let mut node = self;
        while node.height() > 0 {
            node = &node.subtrees()[node.search(key)];
        }
        node.locate(key).ok().map(|index| node.items::<V>().wrapping_add(index))
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        // SAFETY: it is one of this tree's values.
        self.find(key).map(|value| unsafe { &*value })
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        // SAFETY: it is one of this tree's values.
        self.find(key).map(|value| unsafe { &mut *value })
    }

    /// Sets a key's value, and returns the one that it replaces.
    #[inline]
    pub fn insert(&mut self, arena: &mut Arena, key: K, value: V) -> Option<V> {
        let (replaced, upper) = self.insert_below(arena, key, value);
        if let Some(upper) = upper {
            let (height, mut halves) = (self.height() + 1, [std::mem::take(self), upper]);
            *self = Self::of(arena, height, 2, |side| {
                (halves[side].keys()[0], std::mem::take(&mut halves[side]))
            });
        }
        replaced
    }

    fn insert_below(&mut self, arena: &mut Arena, key: K, value: V) -> (Option<V>, Option<Self>) {
        // SAFETY: the items suit the height, and each index comes from a search of this node.
        unsafe {
            if self.height() == 0 {
                return match self.locate(key) {
                    Ok(index) => (Some(self.items::<V>().add(index).replace(value)), None),
                    Err(index) => (None, self.insert_at(arena, index, key, value)),
                };
            }
            let index = self.search(key);
            let (replaced, upper) = self.subtree_mut(index).insert_below(arena, key, value);
            (replaced, upper.and_then(|upper| self.insert_at(arena, index + 1, upper.keys()[0], upper)))
        }
    }

    pub fn remove(&mut self, arena: &mut Arena, key: K) -> Option<V> {
        let removed = self.remove_below(arena, key);
        while self.subtrees().len() == 1 {
            // SAFETY: it has this one subtree.
            *self = unsafe { self.remove_at(arena, 0) };
        }
        removed
    }

    fn remove_below(&mut self, arena: &mut Arena, key: K) -> Option<V> {
        // SAFETY: the items suit the height, and each index comes from a search of this node.
        unsafe {
            if self.height() == 0 {
                return Some(self.remove_at(arena, self.locate(key).ok()?));
            }
            let index = self.search(key);
            let removed = self.subtree_mut(index).remove_below(arena, key);
            if self.subtrees()[index].is_empty() {
                self.remove_at::<Self>(arena, index);
            }
            removed
        }
    }

    /// Moves the top node, if that helps to empty a page.
    pub fn compact(&mut self, arena: &mut Arena) {
        if !self.is_empty() && self.height() == 0 {
            // SAFETY: it is a leaf of this length.
            *self = Self::node(
                unsafe { arena.compact(self.start(), Self::bytes::<V>(self.len())) },
                self.len(),
                0,
            );
        }
    }

    /// The entries in order, from a key on.
    #[inline]
    pub fn iter_from(&self, first: K) -> Entries<'_, K, V> {
        let (mut node, mut next) = (self, None);
        while node.height() > 0 {
            let index = node.search(first);
            next = node.keys().get(index + 1).copied().or(next);
            node.subtrees().get(index + 1).inspect(|neighbour| neighbour.prefetch_node());
            node = &node.subtrees()[index];
        }
        let skips = node.keys().first().is_some_and(|&lowest| lowest < first);
        let (Ok(start) | Err(start)) = if skips { node.locate(first) } else { Ok(0) };
        Entries { tree: self, keys: &node.keys()[start..], values: &node.values()[start..], next }
    }

    /// Shows `visit` the entries from a key on, a leaf at a time, for as long as it says to go on. Several leaves are
    /// loaded at once, so this is far quicker than [`Self::iter_from`] for many.
    pub fn visit_from(&self, first: K, visit: &mut impl FnMut(&[K], &[V]) -> bool) -> bool {
        const AHEAD: usize = 6;
        if self.height() == 0 {
            let Entries { keys, values, .. } = self.iter_from(first);
            return visit(keys, values);
        }
        let subtrees = &self.subtrees()[self.search(first)..];
        subtrees.iter().take(AHEAD).for_each(Self::prefetch_node);
        (AHEAD..).zip(subtrees).all(|(later, subtree)| {
            subtrees.get(later).inspect(|later| later.prefetch_node());
            subtree.visit_from(first, visit)
        })
    }

    /// The highest key that is not above `last`.
    pub fn last_through(&self, last: K) -> Option<K> {
        let index = self.search(last);
        match self.subtrees() {
            [] => self.keys().get(index).copied().filter(|&key| key <= last),
            subtrees => subtrees[..=index].iter().rev().find_map(|subtree| subtree.last_through(last)),
        }
    }

    /// Starts loading the top node, which is all of a small tree.
    #[inline]
    pub fn prefetch_node(&self) {
        const COMMON_BYTES: usize = 128;
        let bytes = Self::bytes::<V>(self.len());
        if bytes <= COMMON_BYTES {
            prefetch_bytes(self.start(), bytes, COMMON_BYTES)
        } else {
            prefetch_bytes(self.start(), bytes, bytes)
        }
    }

    /// The same for many trees.
    #[inline]
    pub fn prefetch_nodes<'a>(trees: impl Iterator<Item = &'a Self> + Clone)
    where
        Self: 'a,
    {
        trees.clone().for_each(|tree| prefetch(tree.start()));
        trees.for_each(Self::prefetch_node);
    }

    /// Starts loading what adding a key to this leaf would touch.
    #[inline]
    pub fn prefetch_insertion<'a>(&self, arena: &'a Arena, resizes: &mut Resizes<'a>) {
        self.prefetch_node();
        resizes.expect(arena, self.start(), Self::bytes::<V>(self.len()), Self::bytes::<V>(self.len() + 1));
    }

    /// Searches many trees together, as [`Trie::get_all`](super::Trie::get_all) does, and starts loading the values.
    /// `visit` gets each search's leaf and the value's address, or null. That stays valid until the tree gains or loses a key, or is compacted.
    #[inline]
    pub fn find_all<'a, Tag: Copy>(
        mut searches: List<'_, Search<'a, K, V, Tag>>,
        mut visit: impl FnMut(Search<'a, K, V, Tag>, *mut V),
    ) {
        let (count, lists) = (searches.len(), *searches.allocator());
        let (mut deeper, mut ended) =
            (List::with_capacity_in(count, lists), List::with_capacity_in(count, lists));
        while !searches.is_empty() {
            searches.iter().for_each(|(node, ..)| prefetch(node.start()));
            for (node, ..) in &searches {
                prefetch_bytes(node.start(), Self::bytes::<V>(node.len()), FANOUT * size_of::<K>());
            }
            // With no branch between them, the processor makes several searches at once.
            for &(node, key, tag) in &searches {
                let index = node.search(key);
                push_if(node.height() > 0, &mut deeper, (node.items::<Self>().wrapping_add(index), key, tag));
                push_if(node.height() == 0, &mut ended, ((node, key, tag), index));
            }
            deeper.iter().for_each(|&(subtree, ..)| prefetch(subtree));
            searches.clear();
            // SAFETY: a node above the leaves has a subtree for each key.
            searches.extend(deeper.iter().map(|&(subtree, key, tag)| (unsafe { &*subtree }, key, tag)));
            deeper.clear();
        }
        for (search @ (leaf, key, _), index) in ended {
            let value = leaf.items::<V>().wrapping_add(index);
            prefetch(value);
            visit(search, select_unpredictable(leaf.keys().get(index) == Some(&key), value, ptr::null_mut()));
        }
    }
}

/// Nearly every account has so few balances that their assets can all be compared at once.
impl<V> Tree<AssetId, V> {
    const LANES: usize = 4;

    #[inline]
    fn is_few(&self) -> bool {
        self.word.addr() >> ADDRESS_BITS <= 2 * Self::LANES
    }

    /// Starts loading those of many trees that are few, and the beginning of the others.
    #[inline]
    pub fn prefetch_few<'a>(trees: impl Iterator<Item = &'a Self> + Clone)
    where
        V: 'a,
    {
        trees.clone().for_each(|tree| prefetch(tree.start()));
        trees.for_each(|tree| {
            prefetch_bytes(tree.start(), Self::bytes::<V>(tree.len()), Self::bytes::<V>(2 * Self::LANES))
        });
    }

    /// As [`Self::find_all`] for one key, and with no branch. It finds nothing unless the tree [`is_few`](Self::is_few).
    #[inline]
    pub fn find_among_few(&self, AssetId(id): AssetId) -> *mut V {
        let matches = |first: usize| {
            // SAFETY: a node has at least 16 bytes, and 32 if it has over four keys. What lies behind the keys is ignored.
            let keys = unsafe { self.start().cast::<i32>().add(first).cast::<[i32; 4]>().read() };
            i32x4::from_array(keys).simd_eq(i32x4::splat(id.cast_signed())).to_bitmask()
        };
        let upper = matches(select_unpredictable(self.len() > Self::LANES, Self::LANES, 0));
        let found = (matches(0) | upper << Self::LANES | 1 << (2 * Self::LANES)).trailing_zeros() as usize;
        select_unpredictable(
            self.is_few() & (found < self.len()),
            self.items::<V>().wrapping_add(found),
            ptr::null_mut(),
        )
    }
}

/// Goes through one leaf at a time, and finds the next from the top, which needs no stack.
pub(crate) struct Entries<'a, K, V> {
    tree: &'a Tree<K, V>,
    keys: &'a [K],
    values: &'a [V],
    /// Where the next leaf begins.
    next: Option<K>,
}

impl<K: Copy, V> Clone for Entries<'_, K, V> {
    fn clone(&self) -> Self {
        Self { ..*self }
    }
}

impl<'a, K: Copy + Ord, V> Iterator for Entries<'a, K, V> {
    type Item = (K, &'a V);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        while self.keys.is_empty() {
            *self = self.tree.iter_from(self.next?);
        }
        Some((*self.keys.split_off_first()?, self.values.split_off_first()?))
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.keys.len(), self.next.is_none().then_some(self.keys.len()))
    }
}
