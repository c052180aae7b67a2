//! The newest transactions, in memory.
//!
//! Every gateway's feed and the historian ask for them many times a second, and reading them from the files would
//! mean waiting for the write that is under way.

use std::collections::VecDeque;

use keelhaul_clearing::{Packer, Seq};
use keelhaul_protocol::history::ExecutedBundle;

use super::segment::HistoryRecord;

pub(crate) struct RecentBundles {
    bundles: VecDeque<ExecutedBundle>,
    size_bytes: usize,
    size_bytes_max: usize,
}

impl RecentBundles {
    pub fn new(size_bytes_max: usize) -> Self {
        Self { bundles: VecDeque::new(), size_bytes: 0, size_bytes_max }
    }

    /// Takes in the log's next entry.
    pub fn push(&mut self, entry: &HistoryRecord) {
        if entry.outcomes.is_empty() {
            return;
        }
        let bundle = executed_bundle(entry);
        self.size_bytes += bundle.size_bytes();
        self.bundles.push_back(bundle);
        while self.size_bytes > self.size_bytes_max
            && let Some(oldest) = self.bundles.pop_front()
        {
            self.size_bytes -= oldest.size_bytes();
        }
    }

    /// The bundles from the one that holds a transaction on, unless that is too old.
    pub fn since(&self, from: Seq) -> Option<impl Iterator<Item = &ExecutedBundle>> {
        let is_held = self.bundles.front()?.first <= from;
        is_held.then(|| self.bundles.range(self.bundles.partition_point(|bundle| bundle.last() < from)..))
    }
}

/// What brokers may be shown of an entry that has transactions.
pub(crate) fn executed_bundle(entry: &HistoryRecord) -> ExecutedBundle {
    let (mut requests, mut transactions) = (Packer::default(), Packer::default());
    for submission in entry.submissions() {
        requests.push_alike(&(submission.transactions.len() as u32, submission.reference));
        transactions.append(submission.transactions);
    }
    ExecutedBundle {
        first: entry.first(),
        time: entry.time,
        requests: requests.take(),
        transactions: transactions.take(),
        outcomes: entry.outcomes.clone(),
        particulars: entry.particulars.clone(),
    }
}
