//! When the book is split. That never changes a result.
//!
//! Splitting leaves the ordered stage a fraction of its work, but takes more processor time in all, and each batch must wait for
//! its runner. So it pays only while that stage has much to do, and the state is too large for the cache.

use super::Book;
use crate::workers::Workers;

/// With fewer, the workers would take longer than the ordered stage alone.
const WORKERS_MIN: usize = 3;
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
}

impl Sharding {
    /// A state of at least so many bytes is split while the workers [are busy](Workers::is_busy). So it is once more than
    /// `waiting_min` transactions could be executed, and until an eighth as many can.
    pub fn new(batch_size: usize, waiting_min: usize, bytes_min: u64) -> Self {
        Self { batch_size, waiting_min, bytes_min }
    }

    pub(crate) fn batch_size(&self) -> usize {
        self.batch_size
    }

    /// It is asked before each step, and before each block is applied.
    pub(crate) fn pays(&self, book: &Book, workers: &Workers, waiting: usize) -> bool {
        let has_work = |waiting_min| workers.is_busy || waiting > waiting_min;
        workers.count() >= WORKERS_MIN
            && if book.is_split() {
                has_work(self.waiting_min / 8) && book.catalog().changed_apart() < CHANGED_ASSETS_MAX
            } else {
                has_work(self.waiting_min) && book.whole().used_bytes() >= self.bytes_min
            }
    }
}
