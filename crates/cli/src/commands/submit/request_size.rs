//! How many lines go in one request.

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
