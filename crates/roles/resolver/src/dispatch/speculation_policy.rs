//! When predicting what rules will read pays, and when speculation does not.
//!
//! Predicting costs the resolver's one thread some time for every transaction, so it starts only when stale reads
//! cost more. Once it works there are none, so it goes on for as long as costly rules read exact balances. If hardly
//! a trace holds in spite of it, as when each rule depends on the verdict before, speculation is *futile*. Then only
//! a sample goes out, to tell when that changes.

use keelhaul_clearing::Seq;
use keelhaul_engine::FORECAST_COST;

use crate::validator::Costs;

/// Predicting outlasts the last sign that it is needed by this much, which is about a second of the close.
const NEED_MAX: u64 = 100_000 * FORECAST_COST;
/// Speculation is futile when stale traces outweigh those that held by this much.
const FUTILE_RATIO: u64 = 8;
/// The sample is one run of so many transactions in every so many.
const SAMPLE_RUN: u64 = 32;
const SAMPLE_PERIOD: u64 = 512;

#[derive(Default)]
pub(super) struct SpeculationPolicy {
    seen: Costs,
    /// What stale reads have lately cost, or would have, beyond what predicting does.
    need: u64,
    /// While it predicts, the last transaction that went out before it began to.
    predicts_after: Option<Seq>,
    /// The costs when the present sample began.
    sampled: Costs,
    /// Whether the last sample was that stale. One alone may be of chunks that the other resolver sent without predictions.
    was_stale: bool,
    is_futile: bool,
}

impl SpeculationPolicy {
    /// Whether to predict reads for the transactions after `cursor`. A loss of up to `tolerance` is borne.
    pub fn should_predict(&mut self, costs: Costs, tolerance: u64, executed: Seq, cursor: Seq) -> bool {
        let new = costs - std::mem::replace(&mut self.seen, costs);
        let averted = self.predicts_after.map_or(0, |_| new.exact);
        // While only a sample goes out, its stale reads stand for those of all the rest.
        let stale = new.stale * if self.is_futile { SAMPLE_PERIOD / SAMPLE_RUN } else { 1 };
        self.need =
            (self.need + stale + averted).saturating_sub(new.transactions * FORECAST_COST).min(NEED_MAX);
        // A new forecast must first go through all that is out already.
        let tolerance = tolerance.max((cursor.0 - executed.0) * FORECAST_COST);
        if self.need == 0 {
            self.predicts_after = None;
        } else if self.predicts_after.is_none() && self.need > tolerance.min(NEED_MAX / 2) {
            tracing::debug!("stale reads cost more than predicting them would: predicting reads");
            self.predicts_after = Some(cursor);
        }
        let sample = costs - self.sampled;
        let is_fair = self.predicts_after.is_some_and(|unpredicted| executed > unpredicted);
        if !is_fair || sample.transactions >= SAMPLE_PERIOD {
            let is_stale = is_fair && sample.stale > sample.validated * FUTILE_RATIO;
            (self.is_futile, self.was_stale, self.sampled) = (is_stale && self.was_stale, is_stale, costs);
        }
        self.predicts_after.is_some()
    }

    /// Whether a transaction with an expensive rule should go to an executor.
    pub fn speculates_on(&self, seq: Seq) -> bool {
        !self.is_futile || seq.0 % SAMPLE_PERIOD < SAMPLE_RUN
    }
}

#[test]
fn predicting_goes_on_while_rules_read_exact_balances_and_no_longer() {
    let (mut policy, mut costs) = (SpeculationPolicy::default(), Costs::default());
    let mut after_a_million = |exact, stale| {
        let step = |_| {
            costs.transactions += 1_000;
            (costs.exact, costs.stale) = (costs.exact + exact, costs.stale + stale);
            policy.should_predict(costs, 5_000_000, Seq(costs.transactions), Seq(costs.transactions))
        };
        Vec::from_iter((0..1_000).map(step))[999]
    };
    assert!(!after_a_million(10_000_000, 0) && after_a_million(0, 10_000_000));
    assert!(after_a_million(10_000_000, 0) && !after_a_million(0, 0));
}

#[test]
fn futile_speculation_stays_a_sample_while_its_rules_are_worth_predicting_for() {
    let (mut policy, mut costs) = (SpeculationPolicy::default(), Costs::default());
    let mut speculated = 0;
    for seq in (1..=1_000_000).map(Seq) {
        let is_sent = u64::from(policy.speculates_on(seq));
        (costs.transactions, costs.stale) = (seq.0, costs.stale + is_sent * 3 * FORECAST_COST);
        policy.should_predict(costs, 5_000_000, seq, seq);
        speculated += is_sent;
    }
    assert!(speculated < 70_000, "{speculated}");
}
