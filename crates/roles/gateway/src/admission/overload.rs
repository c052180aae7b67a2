//! Tells overload from a slow spell, and finds the brokers who are to blame.
//!
//! Both leave the cluster far behind. But in overload somebody sends more than it did while the venue was calm, and in a
//! slow spell nobody does. What is usual is counted in movements and calls, since a slow spell raises the prices too.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Time,
    timing::{QUEUE_DEADLINE, log_limited},
};

use super::{Admission, broker::Class};

/// A broker that sends up to this multiple of its usual traffic is not to blame.
const USUAL_SLACK: f64 = 1.25;
/// Unless its calls have turned so slow that its traffic alone is this multiple of the capacity.
const USUAL_IN_CAPACITY_MAX: u32 = 3;
/// A pause of a machine raises some prices for a moment, so the signs of overload must last this long.
const CONFIRMATION: Duration = Duration::from_millis(25);

impl<Ticket> Admission<Ticket> {
    /// The brokers who are to be refused now. While any are under suspicion, nothing is overdue.
    pub(super) fn find_culprits(&mut self, oldest_in_flight: Option<Time>, now: Time) -> Vec<BrokerId> {
        let unrestrained = self.turns.iter().filter(|turn| turn.class != Class::Restrained);
        let oldest = unrestrained.map(|turn| turn.since).min().unwrap_or(now);
        self.overdue_before = Some(now.saturating_sub(self.margin / 2));
        if Some(oldest) >= self.overdue_before {
            return Vec::new();
        }
        let age = now - oldest.min(oldest_in_flight.unwrap_or(now));
        let suspects = self.suspects(age, now).unwrap_or_default();
        if suspects.is_empty() {
            self.bearable_at = now;
            return suspects;
        }
        self.overdue_before = None;
        if now < (oldest + QUEUE_DEADLINE).max(self.bearable_at + CONFIRMATION) {
            return Vec::new();
        }
        let capacity = self.window.capacity_in(age);
        log_limited!(warn, ?age, ?capacity, brokers = suspects.len(), first = suspects[0].0, "overloaded");
        suspects
    }

    /// The brokers with more than a fair share of the excess, if the gateway holds far too much. Its oldest unanswered
    /// request has this `age`.
    fn suspects(&self, age: Duration, now: Time) -> Option<Vec<BrokerId>> {
        let periods = USUAL_SLACK * self.window.calm_periods_in(age);
        let usual_max = self.window.capacity_in(age * USUAL_IN_CAPACITY_MAX);
        let (mut offered, mut usual, mut excesses) = (Duration::ZERO, Duration::ZERO, Vec::new());
        for (&id, broker) in &self.brokers {
            if !broker.is_restrained(now) && !broker.is_setting_up() {
                let (backlog, allowed) = broker.backlog_and_usual(periods, &self.call_times);
                let allowed = allowed.min(usual_max);
                (offered, usual) = (offered + backlog, usual + allowed);
                excesses.push((backlog.saturating_sub(allowed), id));
            }
        }
        let tolerance = self.margin * 2;
        let spare = self.window.capacity_in(tolerance / 3);
        let limit = self.window.capacity_in(self.window.span() + self.window.stall(now) + tolerance);
        if offered <= limit.max(usual + spare) {
            return None;
        }
        over_max_min_share(excesses, spare)
    }
}

/// The brokers whose `demands` cannot be met from `supply`, if the small ones are met in full.
fn over_max_min_share(mut demands: Vec<(Duration, BrokerId)>, mut supply: Duration) -> Option<Vec<BrokerId>> {
    demands.sort_unstable();
    for (place, &(demand, _)) in demands.iter().enumerate() {
        let rest = &demands[place..];
        if demand > supply / rest.len() as u32 {
            return Some(rest.iter().rev().map(|&(_, id)| id).collect());
        }
        supply -= demand;
    }
    None
}
