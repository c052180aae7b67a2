//! Predicting what a chunk's transactions will read.

use keelhaul_clearing::{Packed, Packer, Seq};
use keelhaul_engine::{FORECAST_COST, Forecast, Moment};
use keelhaul_protocol::speculation::{Cell, Key};
use keelhaul_speculation::read_cell;
use keelhaul_state::PREFETCH_BATCH;

use super::{chunk_builder::expect_keys, upcoming::Upcoming, upcoming_rows::UpcomingRows};
use crate::validator::Validator;

/// A forecast starts again once this many times as much of it is past as is ahead, which it must go through again.
const PAST_RATIO_MAX: u64 = 4;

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
        rows: &UpcomingRows,
        validator: &Validator,
    ) -> Packed<(Seq, Key, Cell)> {
        let (state, executed) = (upcoming.pipeline.book.whole(), upcoming.pipeline.executed());
        // A wrong guess at one verdict spoils every later version of its balances. So the forecast starts again from
        // the exact state once re-runs have cost as much as that will, or when most of it is past.
        let ahead = (self.after.0 + self.turns.len() as u64).saturating_sub(executed.0);
        if validator.costs.stale - self.stale_cost > ahead * FORECAST_COST
            || executed.0 - self.after.0 >= PAST_RATIO_MAX * ahead
        {
            (self.after, self.stale_cost) = (executed, validator.costs.stale);
            self.forecast.clear();
            self.turns.clear();
        }
        let (mut prefetched, lessons) = (0, validator.lessons.lock());
        let row = |key| rows.get(key, &upcoming.pipeline.book);
        let mut reads = Packer::default();
        for &seq in seqs {
            for next in self.after.0 + self.turns.len() as u64 + 1..=seq.0 {
                if next > prefetched {
                    prefetched = (next + PREFETCH_BATCH as u64 - 1).min(seqs[seqs.len() - 1].0);
                    state.prefetch_for((next..=prefetched).map(|it| upcoming.get(Seq(it))));
                }
                self.turns.push(self.forecast.now());
                self.forecast.assume(state, upcoming.get(Seq(next)));
            }
            let view = self.forecast.at(state, self.turns[(seq.0 - self.after.0 - 1) as usize]);
            let read = |key| reads.push(&(seq, key, read_cell(&view, key)));
            expect_keys(upcoming.get(seq), row, state.catalog(), &lessons.access_patterns, read);
        }
        reads.take()
    }
}
