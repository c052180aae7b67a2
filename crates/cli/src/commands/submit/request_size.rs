//! How many new lines go in one request, which also bounds what a stopped run can still have on its way.

use std::time::Duration;

use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;

pub const FIRST: usize = 64;
/// Requests grow while they are answered within this time, and shrink when they take twice as long.
const DELAY_TARGET: Duration = Duration::from_secs(2);
/// Each step is one in so many lines.
const STEP: usize = 4;

/// The size after a request of `count` lines, which could have had `size`.
pub fn next(size: usize, count: usize, delay: Duration) -> usize {
    let size = if delay < DELAY_TARGET {
        size + count / STEP
    } else if delay > 2 * DELAY_TARGET {
        size - size / STEP
    } else {
        size
    };
    size.clamp(FIRST, REQUEST_TRANSACTIONS_MAX)
}

/// The last number that any run can have sent on a stream which has applied so many.
pub fn reach(applied: u64) -> u64 {
    applied + (FIRST as u64 + applied / STEP as u64).min(REQUEST_TRANSACTIONS_MAX as u64)
}

#[test]
fn no_request_goes_beyond_the_reach_even_after_a_pipe_has_trickled() {
    let (mut size, mut applied) = (FIRST, 0);
    for turn in 0..100 {
        assert!(applied + size as u64 <= reach(applied), "turn {turn}");
        let count = if turn < 50 { 1 } else { size };
        (size, applied) = (next(size, count, Duration::ZERO), applied + count as u64);
    }
    assert_eq!(size, REQUEST_TRANSACTIONS_MAX);
}
