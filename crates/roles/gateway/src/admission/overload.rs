//! Tells overload from a slow spell, and refuses the brokers who are to blame.
//!
//! Both leave the cluster far behind. But in overload somebody sends more than it did while the venue was calm, and in a
//! slow spell nobody does. What is usual is counted in movements and calls, since a slow spell raises the prices too.
//! Brokers who open or move in a slow spell do send more, so the cluster's `shortfall` is allowed for as well. So is a
//! change in the whole market's `mix`, which gives every broker more calls for the same movements, for as long as the
//! backlog can still be answered in time.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Time,
    api::{Code, Failure},
    timing::{QUEUE_DEADLINE, log_limited},
};

use super::{Admission, QUEUE_TIMEOUT, THROTTLE_TIME, queue::Class, window::scaled};

/// A pause of a machine raises some prices for a moment, so the signs of overload must last this long.
const CONFIRMATION: Duration = Duration::from_millis(25);
/// Even a cluster that is only slow refuses within a second, not counting its stalls.
const ORDINARY_WAIT_MAX: Duration = Duration::from_millis(990);

impl<Ticket> Admission<Ticket> {
    /// Refuses the requests that can wait no longer. Unless it does, it looks only at the oldest of each class.
    pub(super) fn enforce_deadlines(&mut self, oldest_in_flight: Option<Time>, now: Time) {
        for id in self.find_culprits(oldest_in_flight, now) {
            self.throttle(id, now);
            self.shedding_until = now + 2 * THROTTLE_TIME;
        }
        let ordinary = QUEUE_TIMEOUT.min(ORDINARY_WAIT_MAX + self.window.stall(now));
        let patiences = [
            (Class::Throttled, QUEUE_DEADLINE / 4),
            (Class::Ordinary, ordinary),
            (Class::Bulk, QUEUE_TIMEOUT),
        ];
        for (class, patience) in patiences {
            let late =
                |admission: &Self| admission.queue.waiting(class).next().filter(|it| now >= it.0 + patience);
            while let Some((_, id)) = late(self) {
                match class {
                    Class::Throttled if !self.brokers[id].is_throttled(now) => self.schedule(id, now),
                    Class::Ordinary | Class::Bulk if self.window.stall(now) > patience / 2 => {
                        self.refuse_queue(
                            id,
                            Code::Unavailable.because("this gateway or the cluster has stood still"),
                            now,
                        );
                    }
                    Class::Ordinary => {
                        self.shortfall.forget();
                        self.throttle(id, now);
                    }
                    _ => self.throttle(id, now),
                }
            }
        }
    }

    fn throttle(&mut self, id: BrokerId, now: Time) {
        let broker = &mut self.brokers[id];
        broker.throttled_until = broker.throttled_until.max(now + THROTTLE_TIME);
        self.refuse_queue(id, overloaded(), now);
    }

    fn find_culprits(&mut self, oldest_in_flight: Option<Time>, now: Time) -> Vec<BrokerId> {
        let oldest = self.queue.waiting(Class::Ordinary).next().map_or(now, |(since, _)| since);
        let (window, age) = (&self.window, now - oldest.min(oldest_in_flight.unwrap_or(now)));
        let usual_in_age = |each_second| scaled(each_second, age.as_secs_f64());
        let tolerance = window.margin * 2;
        let spare = window.capacity_in(tolerance / 3);
        // Once some are refused, the rest could keep a queue that is just short of overload, and late for ever.
        let is_shedding = now < self.shedding_until && window.stall(now).is_zero();
        let (limit, patience) = match is_shedding {
            true => (window.done_in(window.span()), window.margin),
            false => (window.capacity_in(window.span() + window.stall(now) + tolerance), QUEUE_DEADLINE),
        };
        let limit = limit + self.shortfall.after(window.silence(now));
        let backlog = self.queue.backlog;
        if backlog > window.capacity_in(ORDINARY_WAIT_MAX) {
            self.mix.forget();
        }
        self.is_overload_suspected = backlog > limit.max(usual_in_age(self.queue.usual) + spare);
        if !self.is_overload_suspected {
            self.bearable_at = if oldest < now { now } else { self.bearable_at };
            return Vec::new();
        }
        // A cold cluster may yet speed up, and then all would have been in time.
        let is_late = is_shedding || backlog > limit * 2 || age > window.request_time_max();
        if !is_late || now < (oldest + patience).max(self.bearable_at + CONFIRMATION) {
            return Vec::new();
        }

        // The largest excesses go first, each with all that are at least half as large, until the rest are bearable.
        let entries = self.queue.waiting(Class::Ordinary).filter_map(|(_, id)| self.brokers[id].entry);
        let mut excesses =
            Vec::from_iter(entries.map(|it| (it.backlog.saturating_sub(usual_in_age(it.usual)), it.broker)));
        excesses.sort_unstable();
        let mut rest: Duration = excesses.iter().map(|&(excess, _)| excess).sum();
        let (mut culprits, mut peers_from) = (Vec::new(), Duration::MAX);
        while let Some((excess, id)) = excesses.pop_if(|(excess, _)| *excess >= peers_from || rest > spare) {
            peers_from = if excess < peers_from { excess / 2 } else { peers_from };
            rest -= excess;
            culprits.push(id);
        }
        log_limited!(warn, ?age, ?backlog, ?limit, brokers = culprits.len(), first = ?culprits.first(), "overloaded");
        culprits
    }
}

pub(super) fn overloaded() -> Failure {
    Code::Overloaded.because("more is offered than the cluster can take")
}
