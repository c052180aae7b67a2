//! A count of the rows and authorities that searches pass, so that tests can judge a cost without a clock.

use std::cell::Cell;

thread_local! {
    static VISITS: Cell<u64> = const { Cell::new(0) };
}

/// How many this thread has passed. Only a build with debug assertions counts them.
pub fn visits() -> u64 {
    VISITS.get()
}

#[inline]
pub(crate) fn count_visit<T>(_: &T) {
    if cfg!(debug_assertions) {
        VISITS.set(VISITS.get() + 1);
    }
}
