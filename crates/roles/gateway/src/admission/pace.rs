//! A broker's *pace*: the limit on the rate at which it takes the cluster's time.
//!
//! It is a token bucket. A request is charged what it is expected to take when it is sent on, and the difference when
//! its result comes. Unlike a window, a pace does not depend on how long results take, so neither distance nor a
//! failover slows a broker down, and there is nothing to earn first.

use std::time::Duration;

use keelhaul_protocol::Time;

use super::{cost::Cost, usage::decay_factor};

/// A debt is capped, as what lies beyond this was either a mishap of the machines or an overrun, which costs far more.
const DEBT_MAX: Duration = Duration::from_millis(100);
/// What was seen of a broker's rules counts half as much after this time.
const EVIDENCE_HALF_LIFE: Duration = Duration::from_millis(700);
/// Until more is known, rules are expected to take as long as they can. That guess counts as much as having seen
/// calls of this length, so the first results outweigh it.
const PRIOR: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Pace {
    /// The time that the broker has taken beyond its share, as of `repaid_at`.
    pub debt: Duration,
    repaid_at: Time,
    /// The time that its rules have lately taken, and the most that they could have.
    seen: Duration,
    seen_bound: Duration,
}

impl Pace {
    /// How long a request is expected to hold up those behind it.
    ///
    /// A broker that `is_known`, being active at any gateway, is spared the pessimistic [`PRIOR`], so that it need not
    /// wait when it moves here.
    pub fn expected(&self, cost: Cost, is_known: bool) -> Duration {
        let seen = if is_known { self.seen } else { self.seen + PRIOR };
        cost.fixed() + cost.rules.mul_f64(seen.div_duration_f64(self.seen_bound + PRIOR))
    }

    /// Lets the broker earn this `share` of the time that has passed.
    pub fn repay(&mut self, share: f64, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.repaid_at, now);
        self.debt = self.debt.saturating_sub(elapsed.mul_f64(share));
    }

    pub fn charge(&mut self, time: Duration) {
        self.debt = (self.debt + time).min(DEBT_MAX);
    }

    /// Learns what a request's rules took, and corrects what it was `charged`.
    pub fn settle(&mut self, cost: Cost, charged: Duration, rule_time: Duration) {
        self.debt = (self.debt + cost.fixed() + rule_time).saturating_sub(charged).min(DEBT_MAX);
        self.seen += rule_time.min(cost.rules);
        self.seen_bound += cost.rules;
    }

    /// Makes what was seen of its rules count for less.
    pub fn decay(&mut self, elapsed: Duration) {
        let kept = decay_factor(elapsed, EVIDENCE_HALF_LIFE);
        self.seen = self.seen.mul_f64(kept);
        self.seen_bound = self.seen_bound.mul_f64(kept);
    }
}
