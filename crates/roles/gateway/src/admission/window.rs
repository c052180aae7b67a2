//! How much of one broker's work may be in the log and not yet executed.
//!
//! Whatever is sequenced holds up all that comes after it, and cannot be taken back. So a broker has a window, as
//! a TCP sender has, and what does not fit waits at the gateway, behind only that broker's own requests.
//!
//! The window has three limits.
//!
//! - The *expected* time of its rules, from the time that this broker's rules have lately taken for each unit of
//!   `cost_max`. That lends a wide window to a broker whose work proves cheap or parallel.
//! - The *worst-case* cost, which bounds the harm when such a broker suddenly changes its ways.
//! - The number of transactions, by the rate at which results come, whatever the bottleneck is.

use std::{
    ops::{AddAssign, SubAssign},
    time::Duration,
};

use keelhaul_rules::worst_case_time;

use super::{cost::Cost, usage::kept};

/// Until more is known, a broker's rules are taken to be as slow as any can be. That guess counts as much as having
/// seen this much cost executed, so the first results outweigh it.
const PRIOR_COST: u32 = 200_000;
/// What was seen of a broker's rules counts half as much after this time.
const EVIDENCE_HALF_LIFE: Duration = Duration::from_millis(700);
/// The worst-case cost that a broker may always have in flight. More must be earned, as in TCP's slow start: it is
/// lent as much again as it has had executed, and the loan halves in this time.
const UNEARNED_COST: f64 = 20e6;
const LOAN_HALF_LIFE: Duration = Duration::from_millis(150);
/// The seconds that a unit of the cost of checks and legs takes.
const FIXED_UNIT_SECONDS: f64 = 0.5e-9;
/// Estimates are rough, so a broker may go this far beyond its window before that counts as an overrun.
const OVERRUN_TOLERANCE: Duration = Duration::from_millis(10);

/// An amount of work, by each measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Work {
    pub expected: Duration,
    pub worst_cost: u64,
    pub transactions: u64,
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.expected += other.expected;
        self.worst_cost += other.worst_cost;
        self.transactions += other.transactions;
    }
}

impl SubAssign for Work {
    fn sub_assign(&mut self, other: Self) {
        self.expected -= other.expected;
        self.worst_cost -= other.worst_cost;
        self.transactions -= other.transactions;
    }
}

impl Work {
    pub const UNLIMITED: Self =
        Self { expected: Duration::from_secs(u32::MAX as u64), worst_cost: u64::MAX, transactions: u64::MAX };

    pub fn fits(self, size: Self) -> bool {
        self.expected <= size.expected
            && self.worst_cost <= size.worst_cost
            && self.transactions <= size.transactions
    }
}

/// A request's place in its broker's window.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Slot {
    pub work: Work,
    /// When the broker's total of rule time passes this, it has held others up for longer than it was allowed to.
    overrun_from: Duration,
}

#[derive(Default)]
pub(crate) struct Window {
    pub in_flight: Work,
    /// The time that the broker's rules have lately taken, and the sum of `cost_max` that they were allowed.
    seen_seconds: f64,
    seen_cost: f64,
    loan: f64,
    /// The time that its rules have ever taken.
    rule_time: Duration,
}

impl Window {
    fn unit_seconds(&self) -> f64 {
        (self.seen_seconds + worst_case_time(PRIOR_COST).as_secs_f64())
            / (self.seen_cost + f64::from(PRIOR_COST))
    }

    /// How long rules that may cost this much are expected to take.
    pub fn expected(&self, rule_cost: u64) -> Duration {
        Duration::from_secs_f64(rule_cost as f64 * self.unit_seconds())
    }

    /// The worst-case cost that the broker has earned the right to have in flight.
    pub fn earned_cost(&self) -> f64 {
        UNEARNED_COST + self.loan
    }

    /// The most cost in rules that would fit in an empty window of this size.
    pub fn capacity(&self, size: Work) -> u64 {
        size.worst_cost.min((size.expected.as_secs_f64() / self.unit_seconds()) as u64)
    }

    /// What a request of this many transactions and this cost would take of the window.
    pub fn measure(&self, transactions: u64, cost: Cost) -> Work {
        Work { expected: self.expected(cost.rules), worst_cost: cost.total(), transactions }
    }

    /// Whether a window of this size has room for more work. An empty window takes any one request.
    pub fn has_room(&self, work: Work, size: Work) -> bool {
        let mut after = self.in_flight;
        after += work;
        after.fits(size) || self.in_flight == Work::default()
    }

    /// Takes work in. The broker's rules may hold others up for `allowed` before it is answered.
    pub fn open(&mut self, work: Work, allowed: Duration) -> Slot {
        self.in_flight += work;
        Slot { work, overrun_from: self.rule_time + allowed + OVERRUN_TOLERANCE }
    }

    /// Learns what a request's rules took, and returns the part of that which was an overrun. All that the broker
    /// had in flight before the request counts with it, so many small requests overrun just as one large one does.
    pub fn observe(&mut self, slot: Slot, cost: Cost, rule_time: Duration) -> Duration {
        self.rule_time += rule_time;
        let overrun = self.rule_time.saturating_sub(slot.overrun_from).min(rule_time);
        self.loan += cost.total() as f64;
        if !overrun.is_zero() {
            // The past has proved a poor guide, and would take long to outweigh.
            let weight = (f64::from(PRIOR_COST) / self.seen_cost).min(1.0);
            self.seen_cost *= weight;
            self.seen_seconds *= weight;
            self.loan = 0.0;
        }
        self.seen_seconds += rule_time.as_secs_f64();
        self.seen_cost += cost.rules as f64;
        overrun
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.seen_seconds *= kept(elapsed, EVIDENCE_HALF_LIFE);
        self.seen_cost *= kept(elapsed, EVIDENCE_HALF_LIFE);
        self.loan *= kept(elapsed, LOAN_HALF_LIFE);
    }
}

/// About how long the checks and legs take.
pub(crate) fn fixed_seconds(cost: Cost) -> f64 {
    cost.fixed as f64 * FIXED_UNIT_SECONDS
}
