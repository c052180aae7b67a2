//! Putting together what an executor needs to run a chunk.

use std::collections::VecDeque;

use keelhaul_clearing::{Packed, Packer, RuleId, Seq, Transaction, View};
use keelhaul_engine::{FORECAST_COST, Forecast, Moment};
use keelhaul_protocol::speculation::{Cell, Key};
use keelhaul_speculation::{AccessPatterns, read_cell};

use super::upcoming::Upcoming;
use crate::validator::Validator;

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

/// Every key that some transactions are expected to read.
pub(super) fn expected_keys(seqs: &[Seq], upcoming: Upcoming, patterns: &AccessPatterns) -> Vec<Key> {
    let mut keys = Vec::with_capacity(2 * seqs.len());
    for movement in seqs.iter().flat_map(|&seq| upcoming.get(seq).movements()) {
        let rule = upcoming.pipeline.state.asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
        patterns.predict(rule, movement, |key| keys.push(key));
    }
    keys
}

/// Keeps a forecast of the balances ahead of the chunks, so that rules which conflict can still run on the executors.
#[derive(Default)]
pub(super) struct ReadPredictor {
    forecast: Forecast,
    /// The last transaction that was executed when the forecast began, and what stale reads had cost by then.
    after: Seq,
    stale_cost: u64,
    /// The turn of each transaction since.
    turns: Vec<Moment>,
}

impl ReadPredictor {
    /// What each of some transactions is expected to find when its turn comes.
    pub fn reads(
        &mut self,
        seqs: &[Seq],
        upcoming: Upcoming,
        validator: &Validator,
    ) -> Packed<(Seq, Key, Cell)> {
        let (state, executed) = (&upcoming.pipeline.state, upcoming.pipeline.executed());
        // A wrong guess at one verdict spoils every later version of its balances. So the forecast starts again from
        // the exact state once re-runs have cost as much as that will, or when half of it is past.
        let ahead = (self.after.0 + self.turns.len() as u64).saturating_sub(executed.0);
        if validator.costs.stale - self.stale_cost > ahead * FORECAST_COST
            || executed.0 - self.after.0 >= ahead
        {
            *self = Self { after: executed, stale_cost: validator.costs.stale, ..Self::default() };
        }
        let mut reads = Packer::default();
        for &seq in seqs {
            for next in self.after.0 + self.turns.len() as u64 + 1..=seq.0 {
                self.turns.push(self.forecast.now());
                self.forecast.assume(state, upcoming.get(Seq(next)));
            }
            let view = self.forecast.at(state, self.turns[(seq.0 - self.after.0 - 1) as usize]);
            let keys = expected_keys(&[seq], upcoming, &validator.access_patterns);
            keys.into_iter().for_each(|key| reads.push(&(seq, key, read_cell(&view, key))));
        }
        reads.take()
    }
}
