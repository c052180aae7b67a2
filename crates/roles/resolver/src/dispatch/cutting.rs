//! Cutting the log into chunks, each of which holds the transactions whose rules are worth running on an executor.
//!
//! The dispatcher's cursor moves through the log ahead of execution, and adds such transactions to the *open* chunk.
//! That is sent as soon as an executor has room, and grows until then.

use keelhaul_clearing::{BrokerId, Operation, Seq, Transaction};
use keelhaul_engine::{Book, STEP_MAX};
use keelhaul_protocol::Time;
use keelhaul_state::prefetch;

use super::{
    Dispatcher, PATIENCE, executor_pool::Urgency, flights::Flight, open_chunk::OpenChunk, upcoming::Upcoming,
};
use crate::{
    pipeline::Pipeline,
    validator::{CostEstimator, Validator},
};

/// The most transactions that are looked at in one turn.
const CUT_SLICE: usize = 2 * STEP_MAX;
/// Transactions whose assets are fetched into the cache together. A chunk that fills up leaves the rest to be found again.
const SIFTED_MAX: usize = 16;
/// How far cutting may run ahead of executing.
pub(super) const LOOKAHEAD_MAX: u64 = 200_000;
/// And how far while reads are predicted. Further out, too many predictions would rest on a wrong guess.
const PREDICTED_MAX: u64 = 16_384;

impl Dispatcher {
    /// Cuts chunks for as long as executors have room, and says when there may be more to do.
    pub(super) fn cut_and_send(
        &mut self,
        made_elsewhere: Seq,
        pipeline: &Pipeline,
        validator: &mut Validator,
        now: Time,
    ) -> Time {
        let (executed, mut wake) = (pipeline.executed(), Time::MAX);
        let mut budget = CUT_SLICE;
        loop {
            let is_full = self.cut(self.chunk_cost(now), pipeline, validator, &mut budget);
            if budget == 0 && !is_full {
                return now;
            }
            let Some(range) = self.open.range().filter(|range| *range.end() > made_elsewhere) else {
                return wake;
            };
            let gap_due = self.gap_due(*range.end());
            let urgency = if gap_due <= now { Urgency::Late } else { Urgency::Ordinary };
            let Some(executors) = self.sender.pick(self.open.cost, urgency, None, now) else {
                self.open.deferred_since = None;
                // No executor will come free, so the resolver does the work itself.
                if self.sender.pool.booked() == 0 && range.start().0 == executed.0 + 1 {
                    self.open = OpenChunk::default();
                    return now;
                }
                return wake;
            };
            let due = *self.open.deferred_since.get_or_insert(now) + self.lead.claim_timeout(now);
            let due = if self.lead.is_held() { due } else { self.put_off(due, now) }.min(gap_due);
            if now < due {
                return wake.min(due);
            }
            self.sender.counters.leads_taken +=
                u64::from(self.lead.on_send(*range.start(), *range.end(), now));
            let mut flight = self.sender.launch(std::mem::take(&mut self.open), self.lead.is_held(), now);
            self.sender.send(&mut flight, &executors, pipeline, now);
            wake = wake.min(flight.deadline);
            self.flights.insert(flight);
        }
    }

    /// When the gap at a transaction is no longer left to the other resolver. It has been waiting since a later chunk was
    /// claimed. Otherwise many gaps would each wait in turn.
    fn gap_due(&self, seq: Seq) -> Time {
        self.flights.next_covered(seq).map_or(Time::MAX, |later| later.known_since + PATIENCE)
    }

    /// Small chunks are done soonest, and large ones cost the fewest messages, so they grow as the executors fill up.
    /// But they stay small while the other resolver may be sending the same ones, which ends when a gap is due.
    fn chunk_cost(&self, now: Time) -> u64 {
        let (least, most) = (self.settings.chunk_cost_min, self.settings.chunk_cost_max);
        let usable = self.sender.pool.usable().max(1) as u64;
        // Growth begins when half of them are busy, and ends with the last chunk that they have room for.
        let steps = u64::from(self.sender.pool.room().max(2)) - 1 - usable / 2;
        let step = u64::from(self.sender.pool.booked()).saturating_sub(usable / 2).min(steps);
        let is_alone = self.lead.is_settled(now) || self.gap_due(Seq(self.cursor.0 + 1)) <= now;
        self.sender.pool.scaled(if is_alone {
            least + most.saturating_sub(least) * step / steps
        } else {
            least
        })
    }

    /// Adds to the open chunk, and says whether it can take no more.
    fn cut(
        &mut self,
        full_cost: u64,
        pipeline: &Pipeline,
        validator: &mut Validator,
        budget: &mut usize,
    ) -> bool {
        let reach = if self.sender.read_predictor.is_some() { PREDICTED_MAX } else { LOOKAHEAD_MAX };
        let end = self.sender.uncommitted.last().min(Seq(pipeline.executed().0 + reach));
        let mut covered = self
            .flights
            .next_covered(self.open.range().map_or(Seq(self.cursor.0 + 1), |it| *it.start()))
            .map(Flight::range);
        let mut sifted = Vec::with_capacity(SIFTED_MAX);
        while self.open.cost < full_cost && *budget > 0 && self.cursor < end {
            let through = end.min(Seq(self.cursor.0 + *budget as u64));
            self.sift(through, pipeline, &validator.cost_estimator, &mut sifted);
            for &seq in &sifted {
                // A chunk stops short of one that the other resolver has sent.
                if let Some(range) =
                    covered.as_ref().filter(|it| !self.open.seqs.is_empty() && *it.start() <= seq)
                {
                    self.move_cursor(Seq(range.start().0 - 1), budget);
                    return true;
                }
                if covered.as_ref().is_some_and(|range| seq > *range.end()) {
                    covered = self.flights.next_covered(seq).map(Flight::range);
                }
                let is_covered =
                    seq <= self.released || covered.as_ref().is_some_and(|range| range.contains(&seq));
                let is_taken = self.look_at(seq, is_covered, pipeline, validator);
                self.move_cursor(Seq(seq.0 - u64::from(!is_taken)), budget);
                if !is_taken || self.open.cost >= full_cost {
                    return is_taken;
                }
            }
        }
        self.open.cost >= full_cost
    }

    fn move_cursor(&mut self, to: Seq, budget: &mut usize) {
        *budget -= to.0.saturating_sub(self.cursor.0) as usize;
        self.cursor = self.cursor.max(to);
    }

    /// Lists the next few transactions that must be looked at, and starts loading what that takes. The last of the list is
    /// as far as it went.
    fn sift(&self, through: Seq, pipeline: &Pipeline, costs: &CostEstimator, sifted: &mut Vec<Seq>) {
        let upcoming = Upcoming { pipeline, uncommitted: &self.sender.uncommitted };
        sifted.clear();
        sifted.extend(upcoming.kept(self.cursor, Seq(through.0 - 1)).chain([through]).take(SIFTED_MAX));
        let transactions = Vec::from_iter(sifted.iter().map(|&seq| upcoming.get(seq)));
        transactions.iter().for_each(|&transaction| prefetch(transaction));
        costs.prefetch(transactions.into_iter(), pipeline.book.catalog());
    }

    /// Adds a transaction to the open chunk, or notes what later chunks need of it. False if it must wait to be committed.
    fn look_at(
        &mut self,
        seq: Seq,
        is_covered: bool,
        pipeline: &Pipeline,
        validator: &mut Validator,
    ) -> bool {
        let transaction = Upcoming { pipeline, uncommitted: &self.sender.uncommitted }.get(seq);
        // An executor keeps the first module that it gets for an id, so it is told only of one that is certain.
        if matches!(transaction.operation, Operation::InstallRule { .. }) {
            if seq > pipeline.sequenced() {
                return false;
            }
            if pipeline.will_install(seq) {
                self.sender.catalog_changes.lock().push_install(seq, transaction);
            }
        }
        self.sender.rows.expect(seq, transaction, pipeline.book.catalog());
        if changes_catalog(transaction) {
            if let Operation::SetRule { asset, rule, .. } = transaction.operation {
                validator.cost_estimator.expect_rule(seq, asset, rule);
            }
            self.sender.catalog_changes.lock().push(seq, transaction);
        } else if !is_covered
            && let Some(cost) =
                self.worth_sending(seq, transaction, &pipeline.book, &validator.cost_estimator)
        {
            self.open.push(seq, cost);
        }
        true
    }

    /// What a transaction's rules are expected to cost, if they should run on an executor.
    pub(super) fn worth_sending(
        &self,
        seq: Seq,
        transaction: &Transaction,
        book: &Book,
        costs: &CostEstimator,
    ) -> Option<u64> {
        let cost = costs.cost(transaction, book.catalog(), |key| self.sender.rows.get(key, book))?;
        (cost >= self.settings.speculation_cost_min && self.policy.speculates_on(seq)).then_some(cost)
    }
}

/// Whether a transaction sets a price, the date or an asset's rule.
fn changes_catalog(transaction: &Transaction) -> bool {
    use Operation::{SetDate, SetPrice, SetRule};
    transaction.by == BrokerId::VENUE
        && matches!(transaction.operation, SetPrice { .. } | SetDate { .. } | SetRule { .. })
}
