//! A sorted map from *places* of 24 bits, in four levels of 64. A lookup ignores any higher bits.
//!
//! The upper two levels are plain tables. The lower two have a bitmap of the entries that exist and an array of only those, so an
//! entry with no neighbour costs 16 bytes more than one among many. There is no hash to flood, and nothing to rebalance.

use std::{marker::PhantomData, ptr};

use super::{Arena, Bump, List, Resizes, arena::ALIGNMENT, prefetch, prefetch_bytes};

const FANOUT: usize = 64;
const LEVEL_BITS: u32 = FANOUT.ilog2();

/// A place's entry at a level, counted from the bottom.
#[inline]
fn digit(place: u32, level: u32) -> u32 {
    (place >> (level * LEVEL_BITS)) % FANOUT as u32
}

/// Up to 64 items. They are never dropped.
struct Sparse<T> {
    present: u64,
    items: *mut T,
}

// SAFETY: it owns its items, and changes them only through `&mut self`.
unsafe impl<T: Sync> Sync for Sparse<T> {}

impl<T> Default for Sparse<T> {
    fn default() -> Self {
        Self { present: 0, items: ptr::dangling_mut() }
    }
}

impl<T> Sparse<T> {
    /// How many items come before a digit's.
    #[inline]
    fn rank(&self, digit: u32) -> usize {
        count_ones(self.present & ((1 << digit) - 1))
    }

    #[inline]
    fn find(&self, digit: u32) -> Option<*mut T> {
        (self.present >> digit & 1 != 0).then(|| self.items.wrapping_add(self.rank(digit)))
    }

    #[inline]
    fn get(&self, digit: u32) -> Option<&T> {
        // SAFETY: there is an item for each bit.
        self.find(digit).map(|item| unsafe { &*item })
    }

    #[inline]
    fn get_mut(&mut self, digit: u32) -> Option<&mut T> {
        // SAFETY: there is an item for each bit.
        self.find(digit).map(|item| unsafe { &mut *item })
    }

    /// Adds `count` default items from a digit on, none of which may exist.
    fn insert(&mut self, arena: &mut Arena, digit: u32, count: usize)
    where
        T: Default,
    {
        const { assert!(align_of::<T>() <= ALIGNMENT) };
        let (old, at, len) = (self.items, self.rank(digit), count_ones(self.present));
        // SAFETY: the array has `len` items, which move to either side of a gap that is then filled.
        self.items = unsafe {
            arena.resize(old.cast(), len * size_of::<T>(), (len + count) * size_of::<T>(), |new| {
                let new = new.cast::<T>();
                ptr::copy(old.add(at), new.add(at + count), len - at);
                if new != old {
                    ptr::copy_nonoverlapping(old, new, at);
                }
                (at..at + count).for_each(|index| new.add(index).write(T::default()));
            })
        }
        .cast();
        self.present |= u64::MAX >> (FANOUT - count) << digit;
    }

    /// The items of `count` digits in a row, of which those that are missing are added.
    #[inline]
    fn fill(&mut self, arena: &mut Arena, first: u32, count: u32) -> &mut [T]
    where
        T: Default,
    {
        assert!(count > 0 && first + count <= u64::BITS);
        let wanted = u64::MAX >> (u64::BITS - count) << first;
        while let missing @ 1.. = wanted & !self.present {
            let digit = missing.trailing_zeros();
            self.insert(arena, digit, (missing >> digit).trailing_ones() as usize);
        }
        // SAFETY: the items of neighbouring digits are neighbours.
        unsafe { std::slice::from_raw_parts_mut(self.items.add(self.rank(first)), count as usize) }
    }

    fn prefetch_insertion<'a>(&self, arena: &'a Arena, resizes: &mut Resizes<'a>) {
        let bytes = count_ones(self.present) * size_of::<T>();
        prefetch_bytes(self.items.cast(), bytes, bytes);
        resizes.expect(arena, self.items.cast(), bytes, bytes + size_of::<T>());
    }

    fn remove(&mut self, arena: &mut Arena, digit: u32) {
        assert!(self.find(digit).is_some());
        let (old, at, len) = (self.items, self.rank(digit), count_ones(self.present));
        // SAFETY: the array has `len` items, of which all but one are kept.
        self.items = unsafe {
            arena.resize(old.cast(), len * size_of::<T>(), (len - 1) * size_of::<T>(), |new| {
                ptr::copy(old, new.cast(), at);
                ptr::copy(old.add(at + 1), new.cast::<T>().add(at), len - at - 1);
            })
        }
        .cast();
        self.present &= !(1 << digit);
    }

    /// Its items with their numbers, from the number `from` on, given that its own number is `number`.
    fn numbered(&self, number: u32, from: u32) -> impl Iterator<Item = (u32, &T)> {
        // SAFETY: there is an item for each bit.
        let items = unsafe { std::slice::from_raw_parts(self.items, count_ones(self.present)) };
        let numbers = numbers(self.present, number, from);
        let skipped = items.len() - numbers.len();
        numbers.zip(&items[skipped..])
    }
}

/// The numbers of a node's children that are `present`, from the number `from` on.
#[inline]
fn numbers(present: u64, node: u32, from: u32) -> impl ExactSizeIterator<Item = u32> {
    let first = node << LEVEL_BITS;
    let mut left = present & u64::MAX.unbounded_shl(from.saturating_sub(first));
    (0..count_ones(left)).map(move |_| {
        let digit = left.trailing_zeros();
        left &= left - 1;
        first + digit
    })
}

#[inline]
fn count_ones(bits: u64) -> usize {
    bits.count_ones() as usize
}

type Table<T> = [Sparse<Sparse<T>>; FANOUT];

/// Its values are never dropped.
pub(crate) struct Trie<T> {
    /// Each is null until it is first needed, and then stays.
    tables: [*mut Table<T>; FANOUT],
    /// For each table, a bit for each branch that is not empty, so that a scan costs only what it finds.
    occupied: [u64; FANOUT],
    values: PhantomData<T>,
}

// SAFETY: it owns its values, and changes them only through `&mut self`.
unsafe impl<T: Send> Send for Trie<T> {}
unsafe impl<T: Sync> Sync for Trie<T> {}

impl<T> Default for Trie<T> {
    fn default() -> Self {
        Self { tables: [ptr::null_mut(); _], occupied: [0; _], values: PhantomData }
    }
}

impl<T: Default> Trie<T> {
    #[inline]
    fn branch(&self, place: u32) -> Option<&Sparse<Sparse<T>>> {
        // SAFETY: a table that is not null is initialized.
        Some(&unsafe { self.tables[digit(place, 3) as usize].as_ref() }?[digit(place, 2) as usize])
    }

    #[inline]
    fn branch_mut(&mut self, place: u32) -> Option<&mut Sparse<Sparse<T>>> {
        // SAFETY: a table that is not null is initialized.
        Some(&mut unsafe { self.tables[digit(place, 3) as usize].as_mut() }?[digit(place, 2) as usize])
    }

    #[inline]
    pub fn get(&self, place: u32) -> Option<&T> {
        self.branch(place)?.get(digit(place, 1))?.get(digit(place, 0))
    }

    #[inline]
    pub fn get_mut(&mut self, place: u32) -> Option<&mut T> {
        self.branch_mut(place)?.get_mut(digit(place, 1))?.get_mut(digit(place, 0))
    }

    pub fn get_or_default(&mut self, arena: &mut Arena, place: u32) -> &mut T {
        &mut self.fill(arena, place, 1)[0]
    }

    /// The values of `count` places in a row, which may not pass a multiple of 64. Those that are missing are added.
    pub fn fill(&mut self, arena: &mut Arena, first: u32, count: u32) -> &mut [T] {
        let table = &mut self.tables[digit(first, 3) as usize];
        if table.is_null() {
            *table = arena.allocate(size_of::<Table<T>>()).cast();
            // SAFETY: the chunk is large enough, and aligned.
            unsafe { table.write(std::array::from_fn(|_| Sparse::default())) };
        }
        self.occupied[digit(first, 3) as usize] |= 1 << digit(first, 2);
        let branch = self.branch_mut(first).expect("the table exists");
        branch.fill(arena, digit(first, 1), 1)[0].fill(arena, digit(first, 0), count)
    }

    /// Starts loading what adding a place would touch, and says whether it is missing.
    pub fn prefetch_insertion<'a>(&self, place: u32, arena: &'a Arena, resizes: &mut Resizes<'a>) -> bool {
        let Some(branch) = self.branch(place) else { return true };
        match branch.get(digit(place, 1)) {
            Some(twig) if twig.get(digit(place, 0)).is_some() => return false,
            Some(twig) => twig.prefetch_insertion(arena, resizes),
            None => branch.prefetch_insertion(arena, resizes),
        }
        true
    }

    /// Forgets a value, which must exist.
    pub fn remove(&mut self, arena: &mut Arena, place: u32) {
        let branch = self.branch_mut(place).expect("the place has a value");
        let twig = branch.get_mut(digit(place, 1)).expect("the place has a value");
        twig.remove(arena, digit(place, 0));
        if twig.present == 0 {
            branch.remove(arena, digit(place, 1));
            self.occupied[digit(place, 3) as usize] ^= u64::from(branch.present == 0) << digit(place, 2);
        }
    }

    /// The values from one place through another, in order. Either may be past the last place.
    pub fn range(&self, first: u32, last: u32) -> impl Iterator<Item = (u32, &T)> {
        let (first_branch, last_branch) = (first >> (2 * LEVEL_BITS), last >> (2 * LEVEL_BITS));
        (first_branch >> LEVEL_BITS..FANOUT as u32)
            .flat_map(move |table| numbers(self.occupied[table as usize], table, first_branch))
            .take_while(move |&number| number <= last_branch)
            .filter_map(|number| Some((number, self.branch(number << (2 * LEVEL_BITS))?)))
            .flat_map(move |(number, branch)| {
                let twigs = move || branch.numbered(number, first >> LEVEL_BITS);
                let wanted = twigs().take_while(|&(number, _)| number <= last >> LEVEL_BITS);
                wanted.for_each(|(_, twig)| prefetch(twig.items));
                twigs()
            })
            .flat_map(move |(number, twig)| twig.numbered(number, first))
            .take_while(move |&(place, _)| place <= last)
    }

    /// Looks up many places, and starts loading the values that it finds. Each has a `tag` of the caller's.
    ///
    /// One lookup is a chain of cache misses. But the misses of different ones can overlap, so all go down a level together.
    #[inline]
    pub fn get_all<'a, Tag: Copy>(
        wanted: impl Iterator<Item = (&'a Self, u32, Tag)>,
        lists: &Bump,
    ) -> impl ExactSizeIterator<Item = (&'a T, Tag)>
    where
        T: 'a,
    {
        let mut nodes = List::with_capacity_in(wanted.size_hint().1.unwrap_or(0), lists);
        wanted.for_each(|(trie, place, tag)| {
            if let Some(branch) = trie.branch(place) {
                nodes.push((ptr::from_ref(branch).cast(), place, tag));
            }
        });
        nodes.iter().for_each(|&(branch, ..)| prefetch(branch));
        // SAFETY: they are branches, then twigs and then values, all of tries that are borrowed.
        unsafe {
            descend::<Sparse<T>, _>(&mut nodes, 1);
            descend::<T, _>(&mut nodes, 0);
            nodes.into_iter().map(|(value, _, tag)| (&*value.cast(), tag))
        }
    }
}

/// Replaces each node with its item on the way to its place, if it has one, and starts loading those.
///
/// # Safety
/// Each points to a `Sparse<T>`.
#[inline]
unsafe fn descend<T, Tag: Copy>(nodes: &mut List<'_, (*const (), u32, Tag)>, level: u32) {
    nodes.retain_mut(|(node, place, _)| {
        // SAFETY: the caller's promise.
        let item = unsafe { &*node.cast::<Sparse<T>>() }.find(digit(*place, level));
        item.inspect(|item| *node = item.cast()).is_some()
    });
    nodes.iter().for_each(|&(item, ..)| prefetch(item));
}
