//! What one broker has lately used, at this gateway and at the others. Each figure decays at a rate of its own.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Report, usage::BrokerUsage};

/// The rates in [`BrokerUsage`] are averages over about this time.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// Execution time is averaged over less, because a broker must soon be seen to be heavy.
pub(super) const EXECUTION_MEMORY: Duration = Duration::from_millis(250);
/// The rules that a broker has in flight may take this long. Any time beyond that is an *overrun*.
pub(super) const OVERRUN_TOLERANCE: Duration = Duration::from_millis(20);
pub(super) const OVERRUN_HALF_LIFE: Duration = Duration::from_secs(15);
pub(super) const NEW_ENTRIES_HALF_LIFE: Duration = Duration::from_secs(3_600);
/// By default this allows a broker 256 MB, which is far more than it resends in any failover.
const UNSEQUENCED_BYTES_PER_ENTRY: f64 = 256.0;
/// One transaction keeps a broker's throughput above this for three seconds.
const ACTIVE_THROUGHPUT_MIN: f64 = 0.05;
/// An overrun that has decayed to this is forgotten.
const OVERRUN_SECONDS_MIN: f64 = 0.001;
/// A broker is never told to wait for more than so many half-lives, even if its limit is 0.
const WAIT_HALF_LIVES_MAX: f64 = 16.0;
/// The metrics name this many of the brokers that use most of each resource.
const REPORTED_BROKERS: usize = 3;

/// One broker's usage.
#[derive(Clone, Copy, Default)]
pub(crate) struct UsageRecord {
    /// What came through this gateway, and what came through the others.
    pub here: BrokerUsage,
    pub elsewhere: BrokerUsage,
    /// Its throughput at the last review.
    pub reviewed_throughput: f64,
    /// Whether it takes much of the cluster's time.
    pub is_heavy: bool,
}

impl UsageRecord {
    pub fn total(&self) -> BrokerUsage {
        let mut total = self.here;
        total += self.elsewhere;
        total
    }

    /// The fraction of the broker's work that comes through this gateway. It gets as much of its pace and window here.
    pub fn local_fraction(&self, gateways: usize) -> f64 {
        // Counting execution time instead would widen the window just when the broker's calls turn slow.
        ((self.here.throughput + 1.0) / (self.total().throughput + gateways as f64))
            .max(1.0 / gateways as f64)
    }

    /// Whether it has sent anything in the last few seconds.
    pub fn is_active(&self) -> bool {
        self.reviewed_throughput > ACTIVE_THROUGHPUT_MIN
    }

    /// Counts a request that was sent to the log and got no sequence numbers, such as one that was out of order.
    /// It will not be published, but it stays on the archives' disks, so it counts as new state.
    pub fn add_unsequenced(&mut self, bytes: u64) {
        self.here.backlog_bytes = (self.here.backlog_bytes - bytes as f64).max(0.0);
        self.here.new_entries += bytes as f64 / UNSEQUENCED_BYTES_PER_ENTRY;
    }

    /// Counts a request that was executed.
    pub fn add(&mut self, transactions: u64, seconds: f64, overrun: Duration, new_entries: i32) {
        self.here.throughput += transactions as f64 / RATE_MEMORY.as_secs_f64();
        self.here.execution += seconds / EXECUTION_MEMORY.as_secs_f64();
        self.here.overrun_seconds += overrun.as_secs_f64();
        self.here.new_entries = (self.here.new_entries + f64::from(new_entries)).max(0.0);
    }

    /// Whether there is nothing worth remembering.
    pub fn is_negligible(&self) -> bool {
        is_negligible(&self.total())
    }
}

pub(super) fn is_negligible(usage: &BrokerUsage) -> bool {
    usage.throughput + usage.refusals < ACTIVE_THROUGHPUT_MIN
        && usage.overrun_seconds < OVERRUN_SECONDS_MIN
        && usage.backlog_bytes + usage.new_entries < 1.0
}

/// The fraction that is left after `elapsed` of something that decays exponentially.
pub(super) fn decay_factor(elapsed: Duration, half_life: Duration) -> f64 {
    0.5_f64.powf(elapsed.div_duration_f64(half_life))
}

/// How long it takes `level` to fall to `limit`.
pub(super) fn time_to_decay(level: f64, limit: f64, half_life: Duration) -> Duration {
    half_life.mul_f64((level / limit).log2().min(WAIT_HALF_LIVES_MAX))
}

/// Ages all figures by `elapsed`. `unpublished` is the fraction of the backlog that still waits.
pub(super) fn decay(usage: &mut BrokerUsage, elapsed: Duration, unpublished: f64) {
    let rates_kept = (-elapsed.div_duration_f64(RATE_MEMORY)).exp();
    usage.throughput *= rates_kept;
    usage.execution *= (-elapsed.div_duration_f64(EXECUTION_MEMORY)).exp();
    usage.refusals *= rates_kept;
    usage.overrun_seconds *= decay_factor(elapsed, OVERRUN_HALF_LIFE);
    usage.new_entries *= decay_factor(elapsed, NEW_ENTRIES_HALF_LIFE);
    usage.backlog_bytes *= unpublished;
}

/// Adds a gauge for each of the brokers that use most of each resource. A series for every broker would be too many.
pub(super) fn report_heaviest(mut report: Report, mut brokers: Vec<(BrokerId, BrokerUsage)>) -> Report {
    type Figure = fn(&BrokerUsage) -> f64;
    let gauges: [(_, _, Figure); 4] = [
        ("broker_execution_ratio", "A broker's part of the cluster's time.", |usage| usage.execution),
        ("broker_overrun_seconds", "How long a broker has kept others waiting.", |usage| {
            usage.overrun_seconds
        }),
        ("broker_backlog_bytes", "A broker's part of the settlement backlog.", |usage| usage.backlog_bytes),
        ("broker_new_entries", "Balances and authorities that a broker has added.", |usage| {
            usage.new_entries
        }),
    ];
    for (name, help, figure) in gauges {
        brokers.sort_by(|(_, one), (_, other)| figure(other).total_cmp(&figure(one)));
        for (broker, usage) in brokers.iter().take(REPORTED_BROKERS).filter(|(_, usage)| figure(usage) > 0.0)
        {
            report = report.gauge(name, help, figure(usage)).label("broker", broker.0);
        }
    }
    report
}
