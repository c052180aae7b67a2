//! The process's supply of memory for states, in pages of 4 KiB that are cut from huge ones.
//!
//! On huge pages a prefetched miss takes a third of the time. But the first touch of one stops its thread while 2 MiB are
//! cleared, which takes 7 ms on a virtual machine. So other threads touch a few ahead of need.

use std::{
    collections::BTreeMap,
    ops::Range,
    ptr::{null_mut, with_exposed_provenance_mut},
    sync::mpsc::{Receiver, sync_channel},
};

use parking_lot::{Mutex, MutexGuard};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

pub(super) const PAGE_BYTES: usize = 4 << 10;
/// A *region* is as large as a huge page, and aligned like one.
const REGION_BYTES: usize = 2 << 20;
/// So much is mapped first, in ordinary pages, so that a process with a small state stays small and starts no threads.
const FIRST_MAPPING_BYTES: usize = 16 << 20;
const MAPPING_BYTES: usize = 64 << 20;
const READY_REGIONS: usize = 6;
/// Two keep up with a thread that does nothing but open accounts and fund them.
const TOUCHING_THREADS: usize = 2;

static POOL: Mutex<Pool> =
    Mutex::new(Pool { free: BTreeMap::new(), released: Vec::new(), unused: 0..0, ready: None });

/// It holds addresses. Each page is either here or with one arena.
struct Pool {
    /// The free pages of each region that is partly in use.
    free: BTreeMap<usize, Vec<usize>>,
    /// Regions whose memory the kernel has been given back.
    released: Vec<usize>,
    /// What is left of the latest mapping.
    unused: Range<usize>,
    ready: Option<Receiver<usize>>,
}

/// The address of a page that nobody else uses.
pub(super) fn take() -> usize {
    let mut pool = POOL.lock();
    if pool.free.is_empty() {
        // Threads that load a state side by side outrun the others, and touch their own regions.
        let region = pool
            .ready
            .as_ref()
            .and_then(|ready| ready.try_recv().ok())
            .unwrap_or_else(|| MutexGuard::unlocked(&mut pool, touched_region));
        pool.free.insert(region, (region..region + REGION_BYTES).step_by(PAGE_BYTES).rev().collect());
    }
    let mut region = pool.free.first_entry().expect("there is a region");
    let page = region.get_mut().pop().expect("a listed region has a free page");
    if region.get().is_empty() {
        region.remove();
    }
    page
}

/// Takes pages back, and gives the kernel each region that is then wholly free.
///
/// # Safety
/// They came from [`take`], and are no longer used.
pub(super) unsafe fn give_back(pages: &[usize]) {
    for neighbours in pages.chunk_by(|one, other| one / REGION_BYTES == other / REGION_BYTES) {
        let (region, mut pool) = (neighbours[0] / REGION_BYTES * REGION_BYTES, POOL.lock());
        let free = pool.free.entry(region).or_default();
        free.extend(neighbours);
        // The last region stays, or making and dropping small states would call the kernel each time.
        if free.len() == REGION_BYTES / PAGE_BYTES && pool.free.len() > 1 {
            pool.free.remove(&region);
            // SAFETY: none of its pages is in use, and the pool does not hand it out meanwhile.
            MutexGuard::unlocked(&mut pool, || unsafe {
                advise(region..region + REGION_BYTES, Advice::LinuxDontNeed)
            });
            pool.released.push(region);
        }
    }
}

fn touched_region() -> usize {
    let region = POOL.lock().untouched_region();
    touch(region);
    region
}

fn touch(page: usize) {
    // SAFETY: both callers have just been given the page's region, which is mapped.
    unsafe { with_exposed_provenance_mut::<u8>(page).write_volatile(0) };
}

impl Pool {
    fn untouched_region(&mut self) -> usize {
        if let Some(region) = self.released.pop() {
            return region;
        }
        if self.unused.end == 0 {
            self.unused = map(FIRST_MAPPING_BYTES, Advice::LinuxNoHugepage);
        } else if self.unused.is_empty() {
            self.unused = map(MAPPING_BYTES, Advice::LinuxHugepage);
            self.ready.get_or_insert_with(start_touching);
        }
        self.unused.start += REGION_BYTES;
        self.unused.start - REGION_BYTES
    }
}

fn start_touching() -> Receiver<usize> {
    let (sender, ready) = sync_channel(READY_REGIONS);
    for sender in std::iter::repeat_n(sender, TOUCHING_THREADS) {
        let supply = move || {
            std::iter::repeat_with(touched_region).try_for_each(|region| {
                // The kernel may have had no huge page to give.
                (region..region + REGION_BYTES).step_by(PAGE_BYTES).for_each(touch);
                sender.send(region)
            })
        };
        // Without the thread, whoever needs a region touches it.
        _ = std::thread::Builder::new().name("state-pages".into()).spawn(supply);
    }
    ready
}

/// Maps whole regions, which are never unmapped.
fn map(bytes: usize, advice: Advice) -> Range<usize> {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: a new anonymous mapping overlaps nothing.
    let mapped = unsafe { mmap_anonymous(null_mut(), bytes + REGION_BYTES, access, MapFlags::PRIVATE) };
    let mapped = mapped.expect("the state has outgrown this process's memory, so give the process more");
    let start = mapped.expose_provenance().next_multiple_of(REGION_BYTES);
    // SAFETY: nothing uses it yet.
    unsafe { advise(start..start + bytes, advice) };
    start..start + bytes
}

/// Advice that the kernel refuses costs only time or memory.
unsafe fn advise(addresses: Range<usize>, advice: Advice) {
    // SAFETY: the caller knows that nothing uses these addresses.
    _ = unsafe { madvise(with_exposed_provenance_mut(addresses.start), addresses.len(), advice) };
}
