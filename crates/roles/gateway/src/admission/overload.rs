//! Refuses new transactions when all brokers together offer more than the cluster can execute.
//!
//! It rests on Little's law: a new transaction will wait for what is in flight, divided by the rate of results. When
//! that wait is about to break the promise of 200 ms, shedding begins, and from then on the wait is held to a target.
//! Nothing here needs to know what a transaction costs, or which part of the cluster is the bottleneck.
//!
//! A failover also builds a queue, but says nothing of the cluster's capacity. So what piles up during a gap in the
//! results is *excused*: it is not counted, for as long as the cluster needs to work it off.

use std::time::Duration;

use keelhaul_protocol::{Time, timing::MovingAverage};
use tracing::{info, warn};

/// Shedding begins when the wait is this far above the target. A hiccup of the machines must not reach it.
const ONSET_MARGIN: Duration = Duration::from_millis(105);
/// In a *surge*, half as much again arrives as is answered, and shedding begins at this smaller margin. Otherwise the
/// queue would be far too long by the time that the evidence was in, and a fifth of the first second's work too late.
const SURGE_MARGIN: Duration = Duration::from_millis(35);
/// Fewer in flight than this are no surge. A market that opens on cold nodes looks like one for a moment.
const SURGE_TRANSACTIONS_MIN: f64 = 16_384.0;
/// The wait must stay too long for this time. When another gateway fails, its brokers arrive with all that they had in doubt,
/// and only the results of that burst show how much the cluster can do.
const ONSET_DELAY: Duration = Duration::from_millis(30);
/// This many may always be in flight. If so few wait long, the cause is lost messages or distance and not their number.
/// Refusing some would lower the rate of results, and with it the limit, until almost nothing was let in.
const IN_FLIGHT_MIN: u64 = 64;
/// Shedding ends when nothing has been refused for this long.
const SHEDDING_HOLD: Duration = Duration::from_millis(500);
/// A gap in the results is a stall if it is this long, and four times the usual one. After a stall, the rate of
/// results must be measured for this long again before it is believed.
const STALL_MIN: Duration = Duration::from_millis(50);
/// What was excused is written off by one transaction for every so many results, so that a cluster which is
/// overloaded after a stall cannot keep the queue for ever.
const RESULTS_PER_WRITE_OFF: f64 = 16.0;
/// However long a stall lasts, no more is taken than the cluster answers in this time.
const STALL_LIMIT: Duration = Duration::from_millis(1_500);
/// A gateway that has seen few results yet still takes this many transactions.
const STALL_LIMIT_MIN: u64 = 131_072;
/// The rate of results is averaged over both of these. The first follows a rise at once, and the second rides out a dip.
const THROUGHPUT_MEMORIES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(400)];
/// The weight of the newest gap between results in the usual one.
const GAP_WEIGHT: f64 = 0.25;

/// The rate of results while any are awaited, of which older ones count for less and less.
struct Throughput {
    memory: Duration,
    results: f64,
    seconds: f64,
}

impl Throughput {
    fn over(memory: Duration) -> Self {
        Self { memory, results: 0.0, seconds: 0.0 }
    }

    fn add(&mut self, results: u64, gap: Duration) {
        let kept = (-gap.div_duration_f64(self.memory)).exp();
        self.results = self.results * kept + results as f64;
        self.seconds = self.seconds * kept + gap.as_secs_f64();
    }

    fn per_second(&self) -> f64 {
        self.results / self.seconds.max(0.001)
    }
}

#[derive(Debug)]
enum Cause {
    LongQueue,
    Surge,
}

/// A stretch of time in which the queue has been long enough for a surge.
struct SurgeSample {
    since: Time,
    in_flight_then: f64,
    results: f64,
}

pub(crate) struct Overload {
    queue_delay: Duration,
    /// About the least that a commit takes. That is distance and no queue, so the target grows with it.
    commit_floor: Duration,
    /// Transactions that were sent on to the log and have no result yet.
    pub in_flight: u64,
    /// How many of those piled up during a stall, and do not count as a queue.
    excused: f64,
    /// Whichever is higher is believed.
    throughputs: [Throughput; 2],
    /// Since when the next result has been awaited, and how many transactions were sent meanwhile.
    gap_began: Time,
    sent_in_gap: u64,
    usual_gap_seconds: MovingAverage,
    /// When the last stall ended.
    pub resumed_at: Time,
    too_long_since: Option<Time>,
    surge_sample: Option<SurgeSample>,
    /// While shedding: when it ends, unless more is refused.
    shed_until: Option<Time>,
}

impl Overload {
    pub fn new(queue_delay: Duration) -> Self {
        Self {
            queue_delay,
            commit_floor: Duration::ZERO,
            in_flight: 0,
            excused: 0.0,
            throughputs: THROUGHPUT_MEMORIES.map(Throughput::over),
            gap_began: Time::ZERO,
            sent_in_gap: 0,
            usual_gap_seconds: MovingAverage::new(GAP_WEIGHT),
            resumed_at: Time::ZERO,
            too_long_since: None,
            surge_sample: None,
            shed_until: None,
        }
    }

    pub fn commit_floor(&self) -> Duration {
        self.commit_floor
    }

    /// The wait to which shedding holds a transaction.
    fn target(&self) -> Duration {
        self.queue_delay + 2 * self.commit_floor
    }

    /// How many transactions the cluster answers here in this time.
    fn served_in(&self, time: Duration) -> f64 {
        self.throughputs.iter().map(Throughput::per_second).fold(0.0, f64::max) * time.as_secs_f64()
    }

    /// How many transactions are in flight at the present rate, if each takes `delay` longer than a commit.
    pub fn in_flight_at(&self, delay: Duration) -> f64 {
        self.served_in(self.commit_floor + delay)
    }

    pub fn is_shedding(&self) -> bool {
        self.shed_until.is_some()
    }

    /// Whether results are overdue, as they are during a failover.
    pub fn is_stalled(&self, now: Time) -> bool {
        let usual = Duration::from_secs_f64(self.usual_gap_seconds.get().unwrap_or(0.0));
        self.in_flight > 0 && now - self.gap_began > STALL_MIN.max(4 * usual)
    }

    /// The most transactions that may be in flight now.
    pub fn limit(&self) -> u64 {
        if self.is_shedding() {
            (self.served_in(self.target()) as u64).max(IN_FLIGHT_MIN)
        } else {
            (self.served_in(STALL_LIMIT) as u64).max(STALL_LIMIT_MIN)
        }
    }

    pub fn on_sent(&mut self, count: u64, now: Time) {
        if self.in_flight == 0 {
            // An idle time says nothing of the rate.
            self.gap_began = now;
            self.sent_in_gap = 0;
        }
        self.in_flight += count;
        self.sent_in_gap += count;
    }

    pub fn on_refused(&mut self, now: Time) {
        self.shed_until = self.shed_until.map(|_| now + SHEDDING_HOLD);
    }

    pub fn on_commit(&mut self, delay: Duration) {
        // The floor creeps up, so that it follows a leader which is further away than the last.
        self.commit_floor =
            delay.min(self.commit_floor + self.commit_floor / 256 + Duration::from_micros(20));
    }

    /// Takes in a bundle's results, which came `delay` after it was sent. They must still count as in flight.
    pub fn on_results(&mut self, count: u64, delay: Duration, now: Time) {
        let gap = now - self.gap_began;
        if self.is_stalled(now) && !self.is_shedding() {
            // All that was sent meanwhile is excused. The rate before the stall may have been that of a quiet market.
            self.excused += self.sent_in_gap as f64;
            self.resumed_at = now;
        } else {
            self.throughputs.iter_mut().for_each(|throughput| throughput.add(count, gap));
        }
        // Results that came in one message have no gap between them to learn from.
        if gap > STALL_MIN / 100 {
            self.usual_gap_seconds.add(gap.as_secs_f64());
        }
        self.gap_began = now;
        self.sent_in_gap = 0;

        let left = self.in_flight.saturating_sub(count) as f64;
        self.excused = (self.excused - count as f64 / RESULTS_PER_WRITE_OFF).clamp(0.0, left);
        if let Some(cause) = self.cause(left, count, delay, now)
            && !self.is_shedding()
        {
            let (in_flight, throughput) = (self.in_flight, self.served_in(Duration::from_secs(1)).round());
            warn!(?cause, in_flight, throughput, ?delay, "overloaded: refusing some new transactions");
            self.shed_until = Some(now + SHEDDING_HOLD);
            self.excused = 0.0;
        }
    }

    /// Why shedding should begin, if it should, now that `count` results have come and left this many in flight.
    fn cause(&mut self, in_flight: f64, count: u64, delay: Duration, now: Time) -> Option<Cause> {
        // The rate of results is the cluster's capacity only while a queue stands in front of it.
        let is_measured = now >= self.resumed_at + STALL_MIN;
        let (queue, target) = (in_flight - self.excused, self.target());

        let is_too_long = is_measured && delay > target && queue > self.served_in(target + ONSET_MARGIN);
        self.too_long_since = is_too_long.then(|| self.too_long_since.unwrap_or(now));
        if self.too_long_since.is_some_and(|since| now >= since + ONSET_DELAY) {
            return Some(Cause::LongQueue);
        }

        let is_long = queue > self.served_in(target + SURGE_MARGIN).max(SURGE_TRANSACTIONS_MIN);
        let fresh = SurgeSample { since: now, in_flight_then: in_flight, results: 0.0 };
        match &mut self.surge_sample {
            _ if !(is_measured && delay > target / 2 && is_long) => self.surge_sample = None,
            None => self.surge_sample = Some(fresh),
            Some(sample) => {
                sample.results += count as f64;
                if now >= sample.since + ONSET_DELAY {
                    let ended = std::mem::replace(sample, fresh);
                    return (in_flight - ended.in_flight_then > ended.results / 2.0).then_some(Cause::Surge);
                }
            }
        }
        None
    }

    /// Treats all that has piled up so far as if a stall had caused it.
    pub fn excuse_all(&mut self, now: Time) {
        if !self.is_shedding() {
            self.excused = self.in_flight as f64;
            self.resumed_at = now;
        }
    }

    pub fn advance(&mut self, now: Time) {
        if self.shed_until.take_if(|until| now >= *until).is_some() {
            info!("no longer overloaded");
        }
    }
}
