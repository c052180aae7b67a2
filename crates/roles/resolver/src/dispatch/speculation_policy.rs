//! When predicting pays, and when speculation does not.
//!
//! Predicting costs the resolver's one thread some time for every transaction, so it starts only when stale
//! reads cost more. It is given up if rules have become too cheap to matter, or if most are re-run all the
//! same, as they are when each depends on the verdict before it. Such a failure is followed by a *backoff*. If
//! hardly a trace holds during the backoff, speculation itself is futile, and only a sample goes out, to tell
//! when that changes.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::Time;

use crate::{read_predictor::PREDICTION_COST, validator::Costs};

/// Predicting that works leaves no sign that it is needed, so it lapses this long after the last.
const PREDICTION_PERIOD: Duration = Duration::from_secs(5);
/// Several round trips, for repairs to tell.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// Or sooner, once re-runs have cost this much more than the traces that held: some 10 ms.
const EVIDENCE_COST: u64 = 40_000_000;
/// The backoff after a failure, which doubles with each in a row.
const BACKOFF_MIN: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(8);
/// Speculation is futile when stale traces outweigh those that held by this much.
const FUTILE_RATIO: u64 = 8;
/// The sample is one run of so many transactions in every so many.
const SAMPLE_RUN: u64 = 32;
const SAMPLE_PERIOD: u64 = 512;

#[derive(Default)]
pub(super) struct SpeculationPolicy {
    seen: Costs,
    /// What stale reads have lately cost beyond what predicting would have.
    loss: u64,
    predicting_until: Time,
    /// The costs at the last review, or during a backoff at the last sample.
    reviewed: Costs,
    review_at: Time,
    backoff_until: Time,
    backoff: Duration,
    /// During a backoff, whether the last sample showed that speculating is no use.
    is_futile: bool,
}

impl SpeculationPolicy {
    /// Whether to read predictor now. A loss of up to `tolerance` is borne.
    pub fn should_predict(&mut self, costs: Costs, tolerance: u64, now: Time) -> bool {
        let new = costs.since(std::mem::replace(&mut self.seen, costs));
        if now < self.backoff_until {
            let sample = costs.since(self.reviewed);
            if sample.transactions >= SAMPLE_PERIOD {
                self.is_futile = sample.stale > sample.validated * FUTILE_RATIO;
                self.reviewed = costs;
            }
            return false;
        }
        self.is_futile = false;
        self.loss = (self.loss + new.stale).saturating_sub(new.transactions * PREDICTION_COST);
        if self.loss > tolerance {
            if now >= self.predicting_until {
                tracing::info!("stale reads cost more than predicting them would: predicting reads");
                (self.reviewed, self.review_at) = (costs, now + REVIEW_PERIOD);
            }
            (self.loss, self.predicting_until) = (0, now + PREDICTION_PERIOD);
        }
        let period = costs.since(self.reviewed);
        let is_due = now >= self.review_at || period.stale > period.validated + EVIDENCE_COST;
        if now < self.predicting_until && is_due {
            self.review(period, tolerance, now);
            (self.reviewed, self.review_at) = (costs, now + REVIEW_PERIOD);
        }
        now < self.predicting_until
    }

    /// Whether a transaction with an expensive rule should go to an executor.
    pub fn speculates_on(&self, seq: Seq) -> bool {
        !self.is_futile || seq.0 % SAMPLE_PERIOD < SAMPLE_RUN
    }

    fn review(&mut self, period: Costs, tolerance: u64, now: Time) {
        if period.stale > period.validated + tolerance.min(EVIDENCE_COST) {
            tracing::info!("most rules are re-run in spite of predicted reads: backing off from predicting");
            self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
            (self.predicting_until, self.backoff_until) = (now, now + self.backoff);
        } else if period.validated + period.stale < period.transactions * PREDICTION_COST {
            self.predicting_until = now;
        } else if period.validated > period.stale * 4 {
            self.backoff /= 2;
        }
    }
}

#[test]
fn predicting_is_tried_less_and_less_often_while_it_keeps_failing() {
    let (mut policy, mut costs) = (SpeculationPolicy::default(), Costs::default());
    let (mut tries, mut was_predicting) = (0, false);
    for now in (0..30_000).map(Time::from_millis) {
        costs.transactions += 10;
        costs.stale += 4_000_000;
        let is_predicting = policy.should_predict(costs, 5_000_000, now);
        tries += u32::from(is_predicting && !was_predicting);
        was_predicting = is_predicting;
    }
    // At the shortest backoff there would be over a hundred.
    assert!((2..10).contains(&tries), "{tries}");
}
