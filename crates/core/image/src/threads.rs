//! Working on several sections at once.

use std::thread;

/// Beyond this many threads, loading waits for the kernel to find memory.
const THREADS_MAX: usize = 16;

/// How many threads are worth using on this machine.
pub fn core_count() -> usize {
    thread::available_parallelism().map_or(1, |count| count.get().min(THREADS_MAX))
}

/// Does some work on each item, so many at a time, and gives the results in order. It works no further ahead than that,
/// and its threads have the caller's priority.
pub fn side_by_side<'a, K: Sync, T: Send>(
    items: &'a [K],
    threads: usize,
    work: impl Fn(&'a K) -> T + Sync,
) -> impl Iterator<Item = T> {
    items.chunks(threads.max(1)).flat_map(move |items| {
        thread::scope(|scope| {
            let others = Vec::from_iter(items[1..].iter().map(|item| scope.spawn(|| work(item))));
            let others = others.into_iter().map(|other| other.join().expect("the work does not panic"));
            Vec::from_iter([work(&items[0])].into_iter().chain(others))
        })
    })
}
