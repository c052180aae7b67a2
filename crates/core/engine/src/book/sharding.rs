//! When the book is split. That never changes a result.
//!
//! Splitting takes the cache misses off the ordered stage, and about triples the processor time. So it pays only while
//! transactions wait, the state is too large for the cache, and nearly all that they touch can be foreseen.

use keelhaul_clearing::Seq;

use super::Book;

/// With fewer, the workers would take longer than the ordered stage alone.
const WORKERS_MIN: usize = 3;
/// A far read loses about what so many transactions gain.
const FAR_READ_LOSS: u64 = 8;
/// Once far reads have lost what so many batches gain, the book is whole for eight times as many.
const LOSS_MAX_BATCHES: u64 = 16;

/// The thresholds at which the book is split, and what has come of that lately.
#[derive(Clone, Copy, Debug, smart_default::SmartDefault)]
pub struct Sharding {
    #[default(512)]
    batch_size: usize,
    waiting_min: usize,
    #[default(u64::MAX)]
    bytes_min: u64,
    loss: u64,
    whole_until: Seq,
}

impl Sharding {
    /// A state of at least so many bytes is split once more than `waiting_min` transactions wait, and until an eighth as many do.
    pub fn new(batch_size: usize, waiting_min: usize, bytes_min: u64) -> Self {
        Self { batch_size, waiting_min, bytes_min, ..Self::default() }
    }

    pub(crate) fn batch_size(&self) -> usize {
        self.batch_size
    }

    pub(crate) fn pays(&self, book: &Book, workers: usize, next: Seq, waiting: usize) -> bool {
        let is_worth_splitting = || waiting > self.waiting_min && book.whole().used_bytes() >= self.bytes_min;
        workers >= WORKERS_MIN
            && next >= self.whole_until
            && if book.is_split() { waiting > self.waiting_min / 8 } else { is_worth_splitting() }
    }

    /// Notes a step on leased values, which executed so many transactions from `first` on.
    pub(crate) fn note(&mut self, first: Seq, executed: u64, far_reads: u64) {
        let loss_max = LOSS_MAX_BATCHES * self.batch_size as u64;
        self.loss = (self.loss + FAR_READ_LOSS * far_reads).saturating_sub(executed);
        if self.loss > loss_max {
            (self.loss, self.whole_until) = (0, Seq(first.0 + 8 * loss_max));
        }
    }
}
