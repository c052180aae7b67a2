//! Memory for the lists that last for one batch of searches.
//!
//! A batch makes some twenty, of any size. The heap would give each cold memory, and so add misses to the code that is there to
//! hide them. These reuse the same few pages.

use std::cell::Cell;

pub(crate) use bumpalo::Bump;

pub(crate) type List<'a, T> = allocator_api2::vec::Vec<T, &'a Bump>;

/// A thread keeps no more than this between two batches. One takes about a tenth.
const KEPT_BYTES_MAX: usize = 1 << 20;

thread_local! {
    static KEPT: Cell<Option<Bump>> = const { Cell::new(None) };
}

/// Lends `work` the thread's memory for lists.
#[inline]
pub(crate) fn with_lists<R>(work: impl FnOnce(&Bump) -> R) -> R {
    let mut lists = KEPT.take().unwrap_or_default();
    let result = work(&lists);
    lists.reset();
    KEPT.set(Some(lists).filter(|lists| lists.allocated_bytes() <= KEPT_BYTES_MAX));
    result
}

#[inline]
pub(crate) fn list_of<T>(items: impl Iterator<Item = T>, lists: &Bump) -> List<'_, T> {
    let (least, most) = items.size_hint();
    let mut list = List::with_capacity_in(most.unwrap_or(least), lists);
    items.for_each(|item| list.push(item));
    list
}
