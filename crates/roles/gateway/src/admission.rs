//! Tells overload from a stall, and sheds only for overload.
//!
//! Both make the queue long. But in a stall no answers come, and after it their delay *falls*; under
//! overload answers keep coming and their delay *rises*. So shedding starts when delay has risen over a
//! stretch of steady answers. From then on the transactions in flight are held to what the cluster was seen
//! to answer in the target delay, which needs no idea of what a transaction costs. Brokers that offer less
//! than an equal share of that rate are let through first.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{Report, Time, log::StreamId};

use crate::{
    call::Submission,
    rate_meter::{RateMeter, WINDOW},
};

/// Delay must rise by `STRAIN_RISE` in this time, as it does when a fifth more is offered than is served.
const STRAIN_PERIOD: Duration = Duration::from_millis(250);
const STRAIN_RISE: Duration = Duration::from_millis(40);
/// Delay tells of a flood too late. Slow answers are overload at once if the queue has grown by this much work.
const SURGE: Duration = Duration::from_millis(240);
/// Just after a failover answers are slow anyway, and the queue grows as clients move here with what they had sent elsewhere.
const AFTERMATH: Duration = Duration::from_millis(200);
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
    /// What is answered here, and in the whole cluster. Without the second, a flood at another gateway would
    /// look like a slow cluster, and this gateway's brokers like its cause.
    own: RateMeter,
    whole: RateMeter,
    gateways: u64,
    /// The last sequence number that `whole` has counted.
    reached: Option<Seq>,
    /// What each broker has offered, halved every window.
    offered: BTreeMap<BrokerId, u64>,
    halved_at: Time,
    /// Where each stream's run of refused requests ends. What follows on from there cannot be in order.
    refused: BTreeMap<StreamId, (u64, Time)>,
    /// When the present stretch of steady, slow answers began, and their delay then.
    strain: Option<(Time, Duration)>,
    chronic_since: Option<Time>,
    /// The least that has been in flight since the last stall, and its aftermath.
    in_flight_min: u64,
    aftermath_until: Time,
    shed_until: Time,
    shed: u64,
}

impl Admission {
    pub fn new(queue_delay: Duration, gateways: usize) -> Self {
        Self { queue_delay, gateways: gateways.max(1) as u64, ..Self::default() }
    }

    fn target(&self) -> Duration {
        self.queue_delay + 2 * self.commit_delay
    }

    /// The highest rate that this gateway can be said to have a claim to.
    fn rate_generous(&self) -> u64 {
        self.own.generous().max(self.whole.generous() / self.gateways)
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
        if self.in_flight == 0 && now > self.own.counted_at + WINDOW {
            self.own.skip_to(now);
            self.whole.skip_to(now);
            self.reached = None;
        }
        self.in_flight += count;
        self.in_flight_bytes += size_bytes(submission);
        true
    }

    fn has_room(&self, broker: BrokerId, count: u64, now: Time) -> bool {
        let hard_limit = served(self.own.peak.max(self.own.generous()), HARD_LIMIT_DELAY).max(HARD_LIMIT_MIN);
        // Halving leaves between one and two windows' worth on each broker's count.
        let share = served(self.rate_generous().max(1_000), WINDOW * 3 / 2) / self.offered.len() as u64;
        let (limit, bytes_max) = if self.offered[&broker] <= share {
            (hard_limit + hard_limit / 4, IN_FLIGHT_BYTES_MAX)
        } else if now < self.shed_until {
            (served(self.own.generous(), self.target()), IN_FLIGHT_BYTES_MAX / 2)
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

    /// Notes that the cluster is out of touch. A gateway that has only just started has lost nothing.
    pub fn note_failover(&mut self, now: Time) {
        if self.reached.is_some() {
            self.aftermath_until = now + AFTERMATH;
        }
    }

    pub fn note_commit(&mut self, delay: Duration) {
        self.commit_delay =
            delay.min(self.commit_delay + self.commit_delay / 256 + Duration::from_micros(20));
    }

    /// Notes that `count` transactions, which end at `seq`, were executed after this delay.
    pub fn note_answer(&mut self, count: u64, seq: Seq, delay: Duration, now: Time) {
        let is_steady = now <= self.own.counted_at + WINDOW;
        let before = self.reached.unwrap_or(Seq(seq.0 - count));
        self.reached = Some(seq.max(before));
        self.own.count(count, now);
        self.whole.count(seq.0.saturating_sub(before.0), now);
        let is_aftermath = !is_steady || now < self.aftermath_until;
        self.in_flight_min =
            if is_aftermath { self.in_flight } else { self.in_flight_min.min(self.in_flight) };
        let is_strained = is_steady && delay >= self.target() * 3 / 4;
        let growth = self.in_flight - self.in_flight_min;
        let is_surging = is_strained && self.is_slow(delay) && growth > served(self.rate_generous(), SURGE);
        let (is_rising, is_chronic) = (self.is_rising(is_strained, delay, now), self.is_chronic(delay, now));
        if is_surging || is_rising || is_chronic {
            self.start_shedding(now);
        }
    }

    /// No shorter delay ever starts the shedding. A cold start or a hiccup may pass the target.
    fn is_slow(&self, delay: Duration) -> bool {
        delay > self.target() * 3 / 2
    }

    fn is_rising(&mut self, is_strained: bool, delay: Duration, now: Time) -> bool {
        let (since, delay_then) = self.strain.filter(|_| is_strained).unwrap_or((now, delay));
        let is_over = now >= since + STRAIN_PERIOD;
        self.strain = is_strained.then_some(if is_over { (now, delay) } else { (since, delay_then) });
        is_over && delay >= delay_then + STRAIN_RISE && self.is_slow(delay)
    }

    fn is_chronic(&mut self, delay: Duration, now: Time) -> bool {
        let is_slow = self.is_slow(delay) && self.in_flight > 0;
        self.chronic_since = is_slow.then(|| self.chronic_since.unwrap_or(now));
        self.chronic_since.is_some_and(|since| now >= since + CHRONIC_PERIOD)
    }

    pub fn start_shedding(&mut self, now: Time) {
        if now >= self.shed_until {
            tracing::warn!(in_flight = self.in_flight, "overloaded: refusing new transactions");
        }
        self.shed_until = now + CALM_PERIOD;
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .gauge("transactions_in_flight", "Transactions admitted and not yet answered.", self.in_flight)
            .counter("transactions_shed_total", "Transactions refused for overload.", self.shed)
    }
}

fn served(rate: u64, time: Duration) -> u64 {
    rate * time.as_millis() as u64 / 1_000
}

fn size_bytes(submission: &Submission) -> u64 {
    REQUEST_BYTES + submission.transactions.bytes().len() as u64
}
