//! When scouting pays.
//!
//! It costs the resolver's one thread some time for every transaction, so it starts only when stale reads
//! cost more. It is given up if rules have become too cheap to matter, or if most are re-run all the same,
//! as they are when each depends on the verdict before it.

use std::time::Duration;

use keelhaul_protocol::Time;

use super::{judge::Costs, scout::SCOUTING_COST};

/// Scouting that works leaves no sign that it is needed, so it lapses this long after the last.
const STINT: Duration = Duration::from_secs(5);
/// Several round trips, for repairs to tell.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// Or sooner, once re-runs have cost this much more than the traces that held: some 10 ms.
const EVIDENCE_COST: u64 = 40_000_000;
/// The rest after a failure, which doubles with each in a row.
const REST_MIN: Duration = Duration::from_millis(250);
const REST_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Tactic {
    seen: Costs,
    /// What stale reads have lately cost beyond what scouting would have.
    loss: u64,
    scouting_until: Time,
    /// The costs at the last review, and when the next is.
    reviewed: (Costs, Time),
    resting_until: Time,
    rest: Duration,
}

impl Tactic {
    /// Whether to scout now. A loss of up to `tolerance` is borne.
    pub fn scouts(&mut self, costs: Costs, tolerance: u64, now: Time) -> bool {
        let new = costs.since(std::mem::replace(&mut self.seen, costs));
        if now < self.resting_until {
            return false;
        }
        self.loss = (self.loss + new.stale).saturating_sub(new.transactions * SCOUTING_COST);
        if self.loss > tolerance {
            if now >= self.scouting_until {
                self.reviewed = (costs, now + REVIEW_PERIOD);
            }
            (self.loss, self.scouting_until) = (0, now + STINT);
        }
        let (period, due) = (costs.since(self.reviewed.0), self.reviewed.1);
        if now < self.scouting_until && (now >= due || period.stale > period.upheld + EVIDENCE_COST) {
            self.review(period, tolerance, now);
            self.reviewed = (costs, now + REVIEW_PERIOD);
        }
        now < self.scouting_until
    }

    fn review(&mut self, period: Costs, tolerance: u64, now: Time) {
        if period.stale > period.upheld + tolerance.min(EVIDENCE_COST) {
            self.rest = (self.rest * 2).clamp(REST_MIN, REST_MAX);
            (self.scouting_until, self.resting_until) = (now, now + self.rest);
        } else if period.upheld + period.stale < period.transactions * SCOUTING_COST {
            self.scouting_until = now;
        } else if period.upheld > period.stale * 4 {
            self.rest /= 2;
        }
    }
}
