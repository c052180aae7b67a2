//! Putting together what an executor needs to run a chunk.

use std::collections::VecDeque;

use keelhaul_clearing::{Packed, Packer, RuleId, Seq, Transaction, View};
use keelhaul_protocol::speculation::{Cell, Key};
use keelhaul_speculation::AccessPatterns;

use super::upcoming::Upcoming;
use crate::{read_cells, read_predictor::ReadPredictor};

/// Changes to the catalog that are remembered for executors that have not seen them.
const CATALOG_CHANGES_MAX: usize = 4096;

/// The latest transactions that change a price, the date or an asset's rule. They are in the log before anyone has
/// executed them, so an executor can be shown them ahead of its own shard.
#[derive(Default)]
pub(super) struct CatalogChanges(VecDeque<(Seq, Transaction)>);

impl CatalogChanges {
    pub fn push(&mut self, seq: Seq, transaction: &Transaction) {
        if self.0.len() == CATALOG_CHANGES_MAX {
            self.0.pop_front();
        }
        self.0.push_back((seq, transaction.clone()));
    }

    pub fn forget_after(&mut self, seq: Seq) {
        self.0.truncate(self.count_through(seq));
    }

    fn count_through(&self, seq: Seq) -> usize {
        self.0.partition_point(|(changed_at, _)| *changed_at <= seq)
    }

    /// A chunk's transactions, among the changes after `seen`.
    pub fn interleave(&self, seqs: &[Seq], seen: Seq, upcoming: Upcoming) -> Packed<(Seq, Transaction)> {
        let mut changes = self.0.range(self.count_through(seen)..).peekable();
        let mut transactions = Packer::default();
        for &seq in seqs {
            while let Some(earlier) = changes.next_if(|(changed_at, _)| *changed_at < seq) {
                transactions.push(earlier);
            }
            transactions.push_alike(&(seq, upcoming.get(seq)));
        }
        transactions.take()
    }
}

/// The present values of all that some transactions are expected to read.
pub(super) fn current_reads(
    seqs: &[Seq],
    upcoming: Upcoming,
    patterns: &AccessPatterns,
) -> Packed<(Seq, Key, Cell)> {
    let (state, mut keys) = (&upcoming.pipeline.state, Vec::new());
    for movement in seqs.iter().flat_map(|&seq| upcoming.get(seq).movements()) {
        let rule = state.asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
        patterns.predict(rule, movement, |key| keys.push(key));
    }
    read_cells(state, &keys).map(|(key, cell)| (upcoming.pipeline.executed(), key, cell)).collect()
}

/// What the read predictor expects each transaction to find when its turn comes.
pub(super) fn predicted_reads(seqs: &[Seq], predictor: &ReadPredictor) -> Packed<(Seq, Key, Cell)> {
    let predicted = |&seq| predictor.predictions(seq).iter().map(move |&(key, cell)| (seq, key, cell));
    seqs.iter().flat_map(predicted).collect()
}
