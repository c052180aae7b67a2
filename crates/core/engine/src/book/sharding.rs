//! When the book is split. That never changes a result.
//!
//! Splitting leaves the ordered stage a fraction of its work, but takes more processor time in all, and each batch must wait for
//! its runner. So it pays only while that stage has much to do, and the state is too large for the cache.

use keelhaul_clearing::{BrokerId, Operation, Transaction};

use super::Book;
use crate::{waiting::Waiting, workers::Workers};

/// With fewer, the workers would take longer than the ordered stage alone.
const WORKERS_MIN: usize = 3;
/// So many of the venue's own operations in a row show that it is loading its book.
const LOADING_TRANSACTIONS: usize = 128;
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
    loads_whole: bool,
}

impl Sharding {
    /// A state of at least so many bytes is split while the workers [are busy](Workers::is_busy). So it is once more than
    /// `waiting_min` transactions could be executed, and until an eighth as many can. Both need [`Workers::may_split`].
    pub fn new(batch_size: usize, waiting_min: usize, bytes_min: u64) -> Self {
        Self { batch_size, waiting_min, bytes_min, loads_whole: false }
    }

    /// Keeps the book whole while the venue opens accounts, lists and issues in bulk. Each of those needs the last, so their plans
    /// seldom hold, and loading took nearly twice as long on a split book. Only tests go without, to put them through the runners.
    #[must_use]
    pub fn loading_whole(self) -> Self {
        Self { loads_whole: true, ..self }
    }

    pub(crate) fn batch_size(&self) -> usize {
        self.batch_size
    }

    pub(crate) fn is_loading(&self, waiting: &Waiting) -> bool {
        let next = || waiting.iter(waiting.seqs()).take(LOADING_TRANSACTIONS);
        let is_venues = |it: &&Transaction| it.by == BrokerId::VENUE && it.operation.is_venue_only();
        self.loads_whole
            && next().take_while(is_venues).count() == LOADING_TRANSACTIONS
            && next().any(|it| {
                matches!(it.operation, Operation::OpenAccounts { .. } | Operation::ListAsset { .. })
            })
    }

    /// It is asked before each step, and before each block is applied.
    pub(crate) fn pays(&self, book: &Book, workers: &Workers, waiting: usize) -> bool {
        let has_work = |waiting_min| workers.is_busy || waiting > waiting_min;
        workers.may_split
            && workers.count() >= WORKERS_MIN
            && if book.is_split() {
                has_work(self.waiting_min / 8) && book.catalog().changed_apart() < CHANGED_ASSETS_MAX
            } else {
                has_work(self.waiting_min) && book.whole().used_bytes() >= self.bytes_min
            }
    }
}
