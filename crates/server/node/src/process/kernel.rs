//! What a node asks of Linux, so that a transaction seldom waits for the kernel, and what it gives back.
//!
//! No request needs a privilege, and a node works without them. Threads inherit them, so they are made before any
//! thread is started. The journal has the measurements.

use std::time::{Duration, Instant};

use keelhaul_protocol::Role;

/// About one turn of a busy event loop. The kernel's own slice is about 3 ms.
const SHORT_SLICE: Duration = Duration::from_micros(300);

pub fn tune_for(role: Role) {
    // Each new huge page stops its thread while 2 MiB are cleared, which on a virtual machine takes 4 to 8 ms.
    if matches!(role, Role::Gateway | Role::Sequencer | Role::Archive) {
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    if role == Role::Resolver {
        keep_huge_pages_for_the_state();
    }
    if role == Role::Executor {
        _ = std::thread::Builder::new().name("huge-pages".into()).spawn(allow_huge_pages_while_growing);
    }
    if matches!(role, Role::Archive | Role::Gateway) {
        _ = std::thread::Builder::new().name("free-memory".into()).spawn(return_freed_memory_when_large);
    }
    // These work briefly and often, and every transaction waits for them several times.
    if matches!(role, Role::Gateway | Role::Sequencer | Role::Resolver) {
        ask_for_slice(SHORT_SLICE);
    }
}

/// A message touches dozens of pages that belong to its connection alone. With so many brokers the processor has forgotten
/// where those are by the next one, and huge pages save a gateway more than their stops cost it.
pub fn allow_huge_pages_for_many_brokers(broker_count: usize) {
    const MANY_BROKERS: usize = 400;
    if broker_count == MANY_BROKERS {
        _ = rustix::thread::disable_transparent_huge_pages(false);
    }
}

/// The state asks for huge pages itself, and has other threads touch them first. The allocator's would stop the thread
/// that executes, so it is told to ask for no more, and what it has mapped already is exempted.
#[expect(unsafe_code, reason = "the allocator's options have only a C interface, and advice has no safe one")]
fn keep_huge_pages_for_the_state() {
    /// The place of `mi_option_allow_thp` among mimalloc's options, for which the bindings have no name.
    const ALLOW_HUGE_PAGES: libmimalloc_sys::mi_option_t = 43;
    // SAFETY: it only must not race with another thread, and there is none yet.
    unsafe { libmimalloc_sys::mi_option_set(ALLOW_HUGE_PAGES, 0) };
    for mapping in std::fs::read_to_string("/proc/self/maps").unwrap_or_default().lines() {
        let mut bounds = mapping.split(['-', ' ']).map(|bound| usize::from_str_radix(bound, 16));
        if let (Some(Ok(start)), Some(Ok(end))) = (bounds.next(), bounds.next()) {
            // SAFETY: this advice changes no contents.
            unsafe { libc::madvise(start as *mut _, end - start, libc::MADV_NOHUGEPAGE) };
        }
    }
}

/// A shard and its hashes are large enough, and read randomly enough, to gain from huge pages. They come quickly, when they are
/// loaded or accounts are opened. What grows slowly is queues and caches, during traffic that would feel every stop.
fn allow_huge_pages_while_growing() {
    const PERIOD: Duration = Duration::from_millis(100);
    /// Nearly ten times what the close adds, and more than two huge pages.
    const GROWTH_MIN_BYTES: u64 = 5 << 20;
    let mut before = 0;
    while let Some(resident) = keelhaul_runtime::resident_bytes() {
        _ = rustix::thread::disable_transparent_huge_pages(resident < before + GROWTH_MIN_BYTES);
        before = resident;
        std::thread::sleep(PERIOD);
    }
}

/// The allocator keeps freed memory for a long time, and an archive's jobs or a gateway's attackers need buffers of such
/// different sizes that it would keep as much again as is in use. To clear pages anew is costly, so that is put off
/// until memory is short, and has grown since the last time. A large venue's nodes are always above any fixed bound.
#[expect(unsafe_code, reason = "the allocator has only a C interface for this")]
fn return_freed_memory_when_large() {
    const PERIOD: Duration = Duration::from_millis(100);
    /// More than the close needs, and far enough below 1 GiB for the jobs that may start meanwhile.
    const KEPT_BYTES_MAX: u64 = 640 << 20;
    const GROWTH_BYTES_MAX: u64 = 192 << 20;
    /// What was in use at the last time may have been freed since.
    const KEPT_TIME_MAX: Duration = Duration::from_secs(10);
    let (mut left, mut returned_at) = (0, Instant::now());
    while let Some(resident) = keelhaul_runtime::resident_bytes() {
        let is_due = resident > left + GROWTH_BYTES_MAX || returned_at.elapsed() > KEPT_TIME_MAX;
        if resident > KEPT_BYTES_MAX && is_due {
            // SAFETY: any thread may call it at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
            (left, returned_at) = (keelhaul_runtime::resident_bytes().unwrap_or(0), Instant::now());
        }
        std::thread::sleep(PERIOD);
    }
}

/// Since Linux 6.12, a thread that wakes takes the core from one with a longer slice, such as an executor's on the same
/// machine, without waiting for that slice to end. It gets no more of the core in all. Older kernels ignore this.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has this system call")]
fn ask_for_slice(slice: Duration) {
    let size = size_of::<libc::sched_attr>() as u32;
    // SAFETY: zero is valid for each field, and the kernel reads or writes no more than `size` bytes of them.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        // An operator's choice of policy and of niceness is kept.
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
