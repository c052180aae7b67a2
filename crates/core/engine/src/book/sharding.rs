//! When the book is split. That never changes a result.
//!
//! Splitting leaves the ordered stage a fraction of its work, but takes more processor time in all, and each batch must wait for
//! its runner. So it pays only while transactions wait for the ordered stage, and the state is too large for the cache.

use super::Book;

/// With fewer, the workers would take longer than the ordered stage alone.
const WORKERS_MIN: usize = 3;
/// The book stays split for so many steps after many transactions last waited, as joining it waits for the workers.
const CALM_STEPS: u32 = 32;
/// The catalogs of a split book share their assets. Once so many have changed it is made whole for a step, to settle them.
const CHANGED_ASSETS_MAX: usize = 8192;

/// The thresholds at which the book is split.
#[derive(Clone, Copy, Debug, smart_default::SmartDefault)]
pub struct Sharding {
    #[default(256)]
    batch_size: usize,
    waiting_min: usize,
    #[default(u64::MAX)]
    bytes_min: u64,
    calm_steps: u32,
}

impl Sharding {
    /// A state of at least so many bytes is split once more than `waiting_min` transactions could be executed, and for as long as
    /// a quarter as many often can.
    pub fn new(batch_size: usize, waiting_min: usize, bytes_min: u64) -> Self {
        Self { batch_size, waiting_min, bytes_min, ..Self::default() }
    }

    pub(crate) fn batch_size(&self) -> usize {
        self.batch_size
    }

    /// It is asked before each step, and before each block is applied.
    pub(crate) fn pays(&mut self, book: &Book, workers: usize, waiting: usize) -> bool {
        self.calm_steps = if waiting > self.waiting_min / 4 { 0 } else { self.calm_steps.saturating_add(1) };
        workers >= WORKERS_MIN
            && if book.is_split() {
                self.calm_steps < CALM_STEPS && book.catalog().changed_apart() < CHANGED_ASSETS_MAX
            } else {
                waiting > self.waiting_min && book.whole().used_bytes() >= self.bytes_min
            }
    }
}
