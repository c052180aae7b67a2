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

/// The price of what the brokers who are not restrained have at a gateway.
struct Offer {
    offered: Duration,
    /// That of their usual traffic in the same time.
    usual: Duration,
    /// How far each is over its usual traffic, and all that it has.
    excesses: Vec<(Duration, Duration, BrokerId)>,
}

impl Offer {
    /// The broker whose excess alone is most of it, if there is one.
    fn hog(&self) -> Option<BrokerId> {
        self.excesses.iter().find(|&&(excess, ..)| excess > self.offered * 3 / 4).map(|&(.., id)| id)
    }
}

impl<Ticket> Admission<Ticket> {
    /// The brokers who are to be refused now. While any are under suspicion, nothing is overdue.
    pub(super) fn find_culprits(&mut self, oldest_in_flight: Option<Time>, now: Time) -> Vec<BrokerId> {
        self.hog = None;
        let unrestrained = self.turns.iter().filter(|turn| turn.class != Class::Restrained);
        let oldest = unrestrained.map(|turn| turn.since).min().unwrap_or(now);
        self.overdue_before = Some(now.saturating_sub(self.margin * 3 / 4));
        if Some(oldest) >= self.overdue_before {
            return Vec::new();
        }
        let age = now - oldest.min(oldest_in_flight.unwrap_or(now));
        let offer = self.offer(age, now);
        // After a stall, one broker's price may hold the pause.
        let hog = offer.hog().filter(|_| self.window.stall(now).is_zero());
        let (suspects, is_far_over) = self.suspects(offer, age, now);
        if suspects.is_empty() {
            (self.bearable_at, self.hog) = (now, hog);
            return suspects;
        }
        self.overdue_before = None;
        // A cold cluster may yet speed up, and then all would have been in time.
        let is_late = is_far_over || age > self.request_time_max;
        if !is_late || now < (oldest + QUEUE_DEADLINE).max(self.bearable_at + CONFIRMATION) {
            return Vec::new();
        }
        let capacity = self.window.capacity_in(age);
        log_limited!(warn, ?age, ?capacity, brokers = suspects.len(), first = suspects[0].0, "overloaded");
        suspects
    }

    /// What is offered, while the oldest unanswered request has this `age`.
    fn offer(&self, age: Duration, now: Time) -> Offer {
        let periods = USUAL_SLACK * self.window.calm_periods_in(age);
        let usual_max = self.window.capacity_in(age * USUAL_IN_CAPACITY_MAX);
        let (mut offered, mut usual, mut excesses) = (Duration::ZERO, Duration::ZERO, Vec::new());
        for (&id, broker) in &self.brokers {
            if !broker.is_restrained(now) && !broker.is_setting_up() {
                let (backlog, allowed) = broker.backlog_and_usual(periods, &self.call_times);
                let allowed = allowed.min(usual_max);
                (offered, usual) = (offered + backlog, usual + allowed);
                excesses.push((backlog.saturating_sub(allowed), backlog, id));
            }
        }
        Offer { offered, usual, excesses }
    }

    /// The brokers who are furthest over their usual traffic, if the gateway holds too much, and whether it holds twice
    /// that.
    fn suspects(&self, offer: Offer, age: Duration, now: Time) -> (Vec<BrokerId>, bool) {
        // The very first calls may be what takes the time. Those who make them would seem to offer no more than the rest.
        if !self.has_ended_calls && self.brokers.values().any(|broker| broker.calls_in_flight > 0) {
            return (Vec::new(), false);
        }
        let Offer { mut offered, usual, mut excesses } = offer;
        let tolerance = self.margin * 2;
        let spare = self.window.capacity_in(tolerance / 3);
        let limit = self.window.capacity_in(self.window.span() + self.window.stall(now) + tolerance);
        if offered <= limit.max(usual + spare) {
            return (Vec::new(), false);
        }
        let is_far_over = offered > limit * 2;
        // The largest excesses go first, each with all that are at least half as large, until the rest are bearable.
        excesses.sort_unstable();
        let mut all_excess: Duration = excesses.iter().map(|&(excess, ..)| excess).sum();
        let (mut suspects, mut peers_from) = (Vec::new(), Duration::MAX);
        let majority = excesses.len() / 2 + 1;
        for (excess, backlog, id) in excesses.into_iter().rev() {
            // If most of the market is to blame, the rest have little waiting only because they were served first. Enough
            // of them to fill the cluster would keep it a quarter of a second behind, and never be refused.
            let bearable = |time: Duration| {
                if suspects.len() < majority {
                    self.window.capacity_in(time)
                } else {
                    self.window.done_in(time / 2)
                }
            };
            if excess < peers_from {
                if all_excess <= bearable(tolerance / 3) || offered <= bearable(age / 3) {
                    break;
                }
                peers_from = excess / 2;
            }
            (all_excess, offered) = (all_excess - excess, offered - backlog);
            suspects.push(id);
        }
        (suspects, is_far_over)
    }
}
