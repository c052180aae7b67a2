//! The containers that hold the state, and the memory beneath them. The crate's README has a picture.
//!
//! `pages` gets huge pages from the kernel, and an [`Arena`] cuts them into small arrays. A [`Trie`] and a [`Tree`] are sorted
//! maps made of such arrays, each just as long as its contents. So memory follows what is held, whatever the keys, and
//! no change moves more than a few KiB.
//!
//! # Safety
//! A container does not remember its arena, which would double the size of most. Its owner must own one arena too, pass only that
//! one, and let no container outlive it. There are two such owners: `Partition` and [`Directory`].

#![expect(
    unsafe_code,
    reason = "no safe allocator gives huge pages without stalls, or arrays with no header"
)]

mod arena;
mod directory;
mod lists;
mod pages;
mod short_bytes;
mod tree;
mod trie;

pub(crate) use arena::{Arena, Resizes};
pub(crate) use directory::Directory;
pub(crate) use lists::{Bump, List, list_of, with_lists};
pub(crate) use short_bytes::ShortBytes;
pub(crate) use tree::{Search, Tree};
pub(crate) use trie::Trie;

const LINE_BYTES: usize = 64;

/// Asks the processor to start loading a cache line. journal/state-layout.md measures the gain.
#[inline]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault on any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts loading many values that lie in different pages.
///
/// A prefetch holds up all later instructions until its page is found, so misses overlap only as far as the processor looks
/// ahead. In a loop that does nothing else, that is several times as many.
#[inline]
pub(crate) fn prefetch_all<'a, T: 'a>(values: impl Iterator<Item = &'a T>) {
    values.for_each(|value| prefetch(value));
}

/// Starts loading all of a value, whose size must be above 0.
#[inline]
pub(crate) fn prefetch_whole<T>(value: *const T) {
    prefetch_bytes(value.cast(), size_of::<T>(), size_of::<T>());
}

/// Starts loading `length` bytes, but no more than about `most`. If that is a constant, it does not branch.
#[inline]
fn prefetch_bytes(start: *const u8, length: usize, most: usize) {
    let last = length.min(most).saturating_sub(1);
    for line in 0..=most.div_ceil(LINE_BYTES) {
        prefetch(start.wrapping_add(last.min(line * LINE_BYTES)));
    }
}

/// The same items, each of which `start_loading` has been shown some time before it is yielded.
pub(crate) fn read_ahead<T>(
    items: impl Iterator<Item = T>,
    start_loading: impl Fn(&T),
) -> impl Iterator<Item = T> {
    const DISTANCE: usize = 16;
    let (mut items, mut loading) = (items.inspect(start_loading).fuse(), std::collections::VecDeque::new());
    // It begins slowly, as many callers want only the first few.
    let mut distance = 1;
    std::iter::from_fn(move || {
        while loading.len() < distance
            && let Some(item) = items.next()
        {
            loading.push_back(item);
        }
        distance = (distance + DISTANCE / 2).min(DISTANCE);
        loading.pop_front()
    })
}

/// Adds an item if it is wanted, without branching on that.
#[inline]
pub(crate) fn push_if<T: Copy>(is_wanted: bool, list: &mut List<'_, T>, item: T) {
    let before = list.len();
    list.push(item);
    // SAFETY: it gets no longer.
    unsafe { list.set_len(before + usize::from(is_wanted)) };
}
