//! Tells overload from a stall, and sheds only for overload.
//!
//! Both make the queue long. But in a stall no answers come, and after it their delay *falls*; under
//! overload answers keep coming and their delay *rises*. So shedding starts when delay has risen over a
//! stretch of steady answers. From then on the transactions in flight are held to what the cluster was seen
//! to answer in the target delay, which needs no idea of what a transaction costs. Brokers that offer less
//! than an equal share of that rate are let through first.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Time, log::StreamId};

use crate::Submission;

/// Rates are measured over this time. A longer gap between answers is a stall.
const WINDOW: Duration = Duration::from_millis(100);
/// Delay must rise by `STRAIN_RISE` in this time, as it does when a fifth more is offered than is served.
const STRAIN_PERIOD: Duration = Duration::from_millis(250);
const STRAIN_RISE: Duration = Duration::from_millis(40);
/// A delay far over the target for this long is overload, rising or not.
const CHRONIC_PERIOD: Duration = Duration::from_secs(2);
/// Shedding ends when nothing has been refused for this long.
const CALM_PERIOD: Duration = Duration::from_millis(500);
/// Even when not shedding, no more is in flight than the best recent rate serves in this time,
const HARD_LIMIT_DELAY: Duration = Duration::from_millis(1_500);
/// though a gateway that has seen no traffic yet takes this many transactions,
const HARD_LIMIT_MIN: u64 = 65_536;
/// and none holds more than this.
const IN_FLIGHT_BYTES_MAX: u64 = 64 << 20;
/// About what a request costs in memory, besides its transactions.
const REQUEST_BYTES: u64 = 256;
const REFUSED_STREAMS_MAX: usize = 16_384;

#[derive(Default)]
pub(crate) struct Admission {
    queue_delay: Duration,
    /// About the least that a commit takes. It is no sign of a queue, so the target grows with it.
    commit_delay: Duration,
    in_flight: u64,
    in_flight_bytes: u64,
    /// Transactions answered in a second: lately, and at best lately.
    rate: u64,
    rate_peak: u64,
    answered: u64,
    answered_since: Time,
    answered_at: Time,
    /// What each broker has offered, halved every window.
    offered: BTreeMap<BrokerId, u64>,
    halved_at: Time,
    /// Where each stream's run of refused requests ends. What follows on from there cannot be in order.
    refused: BTreeMap<StreamId, (u64, Time)>,
    /// When the present stretch of steady, slow answers began, and their delay then.
    strain: Option<(Time, Duration)>,
    chronic_since: Option<Time>,
    shed_until: Time,
    shed: u64,
}

impl Admission {
    pub fn new(queue_delay: Duration) -> Self {
        Self { queue_delay, ..Self::default() }
    }

    fn target(&self) -> Duration {
        self.queue_delay + 2 * self.commit_delay
    }

    /// Whether to take a submission. If so, it must be released later.
    pub fn admit(&mut self, submission: &Submission, now: Time) -> bool {
        self.forget(now);
        let count = submission.transactions.len() as u64;
        let follows_refusal = submission
            .stream
            .as_ref()
            .is_some_and(|(stream, first)| self.refused.remove(stream).is_some_and(|(end, _)| end == *first));
        *self.offered.entry(submission.broker).or_default() += count;
        if follows_refusal || !self.has_room(submission.broker, count, now) {
            self.shed += count;
            if now < self.shed_until {
                self.start_shedding(now);
            }
            if let Some((stream, first)) = &submission.stream
                && self.refused.len() < REFUSED_STREAMS_MAX
            {
                self.refused.insert(stream.clone(), (first.saturating_add(count), now));
            }
            return false;
        }
        if self.in_flight == 0 && self.answered == 0 {
            self.answered_since = now;
        }
        self.in_flight += count;
        self.in_flight_bytes += size_bytes(submission);
        true
    }

    fn has_room(&self, broker: BrokerId, count: u64, now: Time) -> bool {
        let hard_limit = served(self.rate_peak, HARD_LIMIT_DELAY).max(HARD_LIMIT_MIN);
        // Halving leaves between one and two windows' worth on each broker's count.
        let share = served(self.rate.max(1_000), WINDOW * 3 / 2) / self.offered.len() as u64;
        let (limit, bytes_max) = if self.offered[&broker] <= share {
            (hard_limit + hard_limit / 4, IN_FLIGHT_BYTES_MAX)
        } else if now < self.shed_until {
            (served(self.rate, self.target()), IN_FLIGHT_BYTES_MAX / 2)
        } else {
            (hard_limit, IN_FLIGHT_BYTES_MAX / 2)
        };
        self.in_flight == 0 || (self.in_flight + count / 2 < limit && self.in_flight_bytes < bytes_max)
    }

    fn forget(&mut self, now: Time) {
        let windows = ((now - self.halved_at).as_millis() / WINDOW.as_millis()).min(63);
        if windows > 0 {
            self.halved_at = now;
            self.offered.retain(|_, count| {
                *count >>= windows;
                *count > 0
            });
            self.refused.retain(|_, (_, refused_at)| now < *refused_at + WINDOW);
        }
    }

    /// Notes that a submission is no longer in flight.
    pub fn release(&mut self, submission: &Submission) {
        self.in_flight -= submission.transactions.len() as u64;
        self.in_flight_bytes -= size_bytes(submission);
    }

    pub fn note_commit(&mut self, delay: Duration) {
        self.commit_delay =
            delay.min(self.commit_delay + self.commit_delay / 256 + Duration::from_micros(20));
    }

    /// Notes that `count` transactions were executed after this delay.
    pub fn note_answer(&mut self, count: u64, delay: Duration, now: Time) {
        self.measure_rate(count, now);
        let is_steady = now <= std::mem::replace(&mut self.answered_at, now) + WINDOW;
        let target = self.target();
        if delay < target * 3 / 4 || !is_steady {
            self.strain = None;
        } else {
            let (since, delay_then) = *self.strain.get_or_insert((now, delay));
            if now >= since + STRAIN_PERIOD {
                self.strain = Some((now, delay));
                if delay >= delay_then + STRAIN_RISE && delay > target * 3 / 2 {
                    self.start_shedding(now);
                }
            }
        }
        if delay < target * 3 / 2 || self.in_flight == 0 {
            self.chronic_since = None;
        } else if now >= *self.chronic_since.get_or_insert(now) + CHRONIC_PERIOD {
            self.start_shedding(now);
        }
    }

    fn measure_rate(&mut self, count: u64, now: Time) {
        self.answered += count;
        let elapsed = now - self.answered_since;
        if elapsed >= WINDOW {
            let latest = self.answered * 1_000_000 / elapsed.as_micros() as u64;
            self.rate = self.rate.midpoint(latest);
            self.rate_peak = self.rate.max(self.rate_peak - self.rate_peak / 32);
            (self.answered, self.answered_since) = (0, now);
        }
    }

    pub fn start_shedding(&mut self, now: Time) {
        self.shed_until = now + CALM_PERIOD;
    }

    pub fn metrics(&self) -> [(&'static str, u64); 2] {
        [("transactions_in_flight", self.in_flight), ("transactions_shed_total", self.shed)]
    }
}

fn served(rate: u64, time: Duration) -> u64 {
    rate * time.as_millis() as u64 / 1_000
}

fn size_bytes(submission: &Submission) -> u64 {
    REQUEST_BYTES + submission.transactions.bytes().len() as u64
}
