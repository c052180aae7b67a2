//! A slab allocator for one owner's small arrays.
//!
//! Each page holds *chunks* of one size class, behind a header, so freeing a chunk touches no other page. A page that
//! empties can serve any class. Dropping the arena frees all its chunks without visiting them.

use std::ptr::{null_mut, with_exposed_provenance_mut};

use super::{
    Bump, List,
    pages::{self, PAGE_BYTES},
    prefetch, prefetch_all,
};

/// The small ones fit 1 to 8 balances, and the large ones fill a page.
const CLASS_BYTES: [usize; 21] =
    [16, 24, 32, 40, 48, 64, 80, 96, 120, 144, 192, 248, 288, 336, 400, 504, 672, 808, 1016, 1352, 2032];
const CHUNK_BYTES_MAX: usize = CLASS_BYTES[CLASS_BYTES.len() - 1];
/// Every chunk is aligned to this.
pub(super) const ALIGNMENT: usize = 8;

/// The class of each size, counted in words.
static CLASSES: [u8; CHUNK_BYTES_MAX / ALIGNMENT + 1] = {
    let (mut classes, mut words, mut class) = ([0; _], 0, 0);
    while words * ALIGNMENT <= CHUNK_BYTES_MAX {
        class += (words * ALIGNMENT > CLASS_BYTES[class]) as usize;
        classes[words] = class as u8;
        words += 1;
    }
    classes
};

#[inline]
fn class_of(bytes: usize) -> usize {
    CLASSES[bytes.div_ceil(ALIGNMENT)].into()
}

fn chunks_in_page(class: usize) -> usize {
    (PAGE_BYTES - size_of::<Header>()) / CLASS_BYTES[class]
}

/// What a free chunk counts for. Only the small are many enough to be worth gathering.
#[inline]
fn spare_bytes_of(class: usize) -> usize {
    const SMALL_BYTES_MAX: usize = 192;
    if CLASS_BYTES[class] <= SMALL_BYTES_MAX { CLASS_BYTES[class] } else { 0 }
}

/// The start of a page.
struct Header {
    /// The first free chunk, or null. Each begins with the address of the next.
    free: *mut u8,
    used: usize,
    /// Its neighbours among the pages of its class that have room. The first page's `previous` means nothing.
    next: *mut Header,
    previous: *mut Header,
}

#[inline]
fn header_of(chunk: *mut u8) -> *mut Header {
    chunk.map_addr(|address| address & !(PAGE_BYTES - 1)).cast()
}

#[derive(Default)]
pub(crate) struct Arena {
    /// For each class, the first of the pages that have a free chunk, or null.
    with_room: [*mut Header; CLASS_BYTES.len()],
    pages: Vec<usize>,
    empty_pages: Vec<usize>,
    /// The free chunks of small classes, in pages that are in use.
    spare_bytes: usize,
    has_added_page: bool,
}

// SAFETY: it owns its pages as a `Vec` owns its buffer, and changes them only through `&mut self`.
unsafe impl Send for Arena {}
unsafe impl Sync for Arena {}

impl Arena {
    /// The bytes of the pages that hold anything.
    pub fn used_bytes(&self) -> usize {
        (self.pages.len() - self.empty_pages.len()) * PAGE_BYTES
    }

    /// A chunk of at least so many bytes, which are not initialized.
    #[inline]
    pub(super) fn allocate(&mut self, bytes: usize) -> *mut u8 {
        let class = class_of(bytes);
        if self.with_room[class].is_null() {
            self.add_page(class);
        }
        self.spare_bytes -= spare_bytes_of(class);
        // SAFETY: a page with room has a header, and a free chunk that links to the next.
        unsafe {
            let page = &mut *self.with_room[class];
            let chunk = page.free;
            (page.free, page.used) = (chunk.cast::<*mut u8>().read(), page.used + 1);
            if page.free.is_null() {
                self.with_room[class] = page.next;
            } else {
                prefetch(page.free);
            }
            chunk
        }
    }

    /// Changes an array's size from `before` to `after` bytes, either of which may be 0, and returns where it then is.
    /// `copy` is given that address, which may be the old one, while both are valid.
    ///
    /// # Safety
    /// Unless `before` is 0, `chunk` is this arena's and of that size.
    #[inline]
    pub(super) unsafe fn resize(
        &mut self,
        chunk: *mut u8,
        before: usize,
        after: usize,
        copy: impl FnOnce(*mut u8),
    ) -> *mut u8 {
        let mut new = std::ptr::dangling_mut::<u64>().cast();
        if after > 0 {
            new =
                if before > 0 && class_of(before) == class_of(after) { chunk } else { self.allocate(after) };
            copy(new);
        }
        if before > 0 && new != chunk {
            // SAFETY: the caller's promise.
            unsafe { self.free(chunk, before) };
        }
        new
    }

    /// # Safety
    /// `chunk` is this arena's and of that size, and is not used again.
    #[inline]
    pub(super) unsafe fn free(&mut self, chunk: *mut u8, bytes: usize) {
        let (page, class) = (header_of(chunk), class_of(bytes));
        let first = &mut self.with_room[class];
        self.spare_bytes += spare_bytes_of(class);
        let mut retire = |page: *mut Header| {
            self.spare_bytes -= chunks_in_page(class) * spare_bytes_of(class);
            self.empty_pages.push(page.addr());
        };
        // SAFETY: the chunk's page has a header, and is in its class's list just if it has a free chunk.
        unsafe {
            let Header { free, used, next, previous } = page.read();
            chunk.cast::<*mut u8>().write(free);
            ((*page).free, (*page).used) = (chunk, used - 1);
            if free.is_null() {
                // Only the first page may stay when it is empty, which spares a lone chunk a new page each time.
                if let Some(&Header { used: 0, next, .. }) = first.as_ref() {
                    retire(std::mem::replace(first, next));
                }
                if let Some(first) = first.as_mut() {
                    first.previous = page;
                }
                (*page).next = std::mem::replace(first, page);
            } else if used == 1 && page != *first {
                (*previous).next = next;
                if let Some(next) = next.as_mut() {
                    next.previous = previous;
                }
                retire(page);
            }
        }
    }

    /// Whether it has needed a page since this was last asked, though a sixteenth of it is spare.
    #[inline]
    pub fn wants_compaction(&mut self) -> bool {
        std::mem::take(&mut self.has_added_page) && self.spare_bytes > self.used_bytes() / 16 + 8 * PAGE_BYTES
    }

    /// Moves an array into a fuller page if a quarter of its own is free, and returns where it then is.
    ///
    /// # Safety
    /// `chunk` is this arena's and of that size.
    pub(super) unsafe fn compact(&mut self, chunk: *mut u8, bytes: usize) -> *mut u8 {
        let (page, class) = (header_of(chunk), class_of(bytes));
        // SAFETY: the chunk's page has a header, and the new chunk is as large.
        unsafe {
            if page == self.with_room[class] || (*page).used * CLASS_BYTES[class] > PAGE_BYTES * 3 / 4 {
                return chunk;
            }
            let new = self.allocate(bytes);
            new.copy_from_nonoverlapping(chunk, bytes);
            self.free(chunk, bytes);
            new
        }
    }

    #[cold]
    fn add_page(&mut self, class: usize) {
        let address = self.empty_pages.pop().unwrap_or_else(|| *self.pages.push_mut(pages::take()));
        let (page, bytes, mut free) =
            (with_exposed_provenance_mut::<u8>(address), CLASS_BYTES[class], null_mut());
        // SAFETY: the page is this arena's and unused, and the header and the chunks lie within it.
        unsafe {
            for nth in 1..=chunks_in_page(class) {
                let chunk = page.add(PAGE_BYTES - nth * bytes);
                chunk.cast::<*mut u8>().write(std::mem::replace(&mut free, chunk));
            }
            page.cast::<Header>().write(Header { free, used: 0, next: null_mut(), previous: null_mut() });
        }
        self.with_room[class] = page.cast();
        self.spare_bytes += chunks_in_page(class) * spare_bytes_of(class);
        self.has_added_page = true;
    }
}

/// The size classes from which chunks are about to be taken, or to which they will be given back.
pub(crate) struct Resizes<'a>(List<'a, &'a *mut Header>);

impl<'a> Resizes<'a> {
    pub fn new(lists: &'a Bump) -> Self {
        Self(List::new_in(lists))
    }

    /// Notes a likely call of [`Arena::resize`].
    #[inline]
    pub(super) fn expect(&mut self, arena: &'a Arena, chunk: *mut u8, before: usize, after: usize) {
        if class_of(before) != class_of(after) || before == 0 {
            prefetch(header_of(chunk));
            self.0.extend([before, after].map(|bytes| &arena.with_room[class_of(bytes)]));
        }
    }

    /// Starts loading the pages that those calls will touch.
    pub fn prefetch(self) {
        prefetch_all(self.0.iter().copied());
        // SAFETY: a page with room has a header, and its arena is borrowed.
        let pages = self.0.iter().filter_map(|page| unsafe { page.as_ref() });
        prefetch_all(pages.clone());
        pages.for_each(|page| prefetch(page.free));
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: no container outlives its arena.
        unsafe { pages::give_back(&self.pages) };
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn pages_that_empty_one_after_another_serve_other_sizes() {
        let mut arena = Arena::default();
        let chunks = Vec::from_iter((0..10_000).map(|_| arena.allocate(16)));
        chunks.into_iter().for_each(|chunk| unsafe { arena.free(chunk, 16) });
        assert_eq!(arena.used_bytes(), PAGE_BYTES);
    }

    #[test]
    fn chunks_never_overlap_and_emptied_pages_serve_other_sizes() {
        let (mut arena, mut random) = (Arena::default(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut live: Vec<(&mut [u8], u8)> = Vec::new();
        for most in [24, 100, 700, CHUNK_BYTES_MAX] {
            for target in [2_000_000 / most, 0] {
                while live.len() != target {
                    if live.is_empty() || random.random_bool(if target > 0 { 0.7 } else { 0.3 }) {
                        let (bytes, fill) = (random.random_range(1..=most), random.random());
                        let chunk = arena.allocate(bytes);
                        unsafe { chunk.write_bytes(fill, bytes) };
                        live.push((unsafe { std::slice::from_raw_parts_mut(chunk, bytes) }, fill));
                    } else {
                        let (chunk, fill) = live.swap_remove(random.random_range(0..live.len()));
                        assert!(chunk.iter().all(|&byte| byte == fill));
                        unsafe {
                            arena.free(with_exposed_provenance_mut(chunk.as_ptr().addr()), chunk.len())
                        };
                    }
                }
            }
            assert!(arena.used_bytes() <= CLASS_BYTES.len() * PAGE_BYTES, "{}", arena.used_bytes());
        }
        assert!(arena.pages.len() * PAGE_BYTES < 2_000_000, "{}", arena.pages.len());
    }
}
