//! What each broker has used at all gateways together, and whether that is more than its share.
//!
//! Each gateway counts what goes through it, and tells the others. Gateways that cannot hear each other go by what
//! they last heard, so a broker may then get a share at each, and nobody is refused for it.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    NodeId, Report,
    api::{Code, Failure, Share},
    usage::BrokerUsage,
};

use crate::settings::Settings;

/// The rates in [`BrokerUsage`] are averages over about this time.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// But a broker must be seen to be heavy sooner than that.
const EXECUTION_MEMORY: Duration = Duration::from_millis(250);
/// A broker may have kept others waiting for this long beyond its share, of which half is forgiven in each
/// half-life. So it can keep them waiting for under 1% of the time, which leaves their p99 alone.
const OVERRUN_SECONDS_MAX: f64 = 0.08;
const OVERRUN_HALF_LIFE: Duration = Duration::from_secs(15);
const NEW_ENTRIES_HALF_LIFE: Duration = Duration::from_secs(3_600);
/// By default this allows a broker 256 MB, which is far more than it resends in any failover.
const UNSEQUENCED_BYTES_PER_ENTRY: f64 = 256.0;
/// A broker may fill the backlog by this fraction of what is still free, as a switch shares its buffer among its ports.
/// One broker so gets a third of the budget and five get 71%, and there is always room for the rest.
const BACKLOG_FRACTION_OF_FREE: f64 = 0.5;
/// Any broker may use this fraction of what all the others do, so that no share binds when everybody is busy.
/// Up to eight brokers that act together gain little by it.
pub(super) const FRACTION_OF_OTHERS: f64 = 1.0 / 8.0;
/// A broker is heavy if it takes more than this fraction of the cluster's time, and stays so down to half of it.
const HEAVY_EXECUTION: f64 = 0.06;
/// More heavy brokers than this are the market, and no longer a few against the rest.
const HEAVY_SHARERS_MAX: usize = 8;
/// However busy the others are, heavy brokers together may take this fraction of the cluster's time.
const EXECUTION_SHARE_MIN: f64 = 0.1;
/// A broker is held to its pace only for the sake of one that takes so many times less. Equals can share by queueing.
const LIGHTER_RATIO: f64 = 4.0;
/// One transaction keeps a broker's throughput above this for three seconds.
const ACTIVE_THROUGHPUT_MIN: f64 = 0.05;
const QUIET_THROUGHPUT_MAX: f64 = 300.0;
/// A gateway reports ten times a second, so by now it has missed one.
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// The metrics name this many of the brokers that use most of each resource.
const REPORTED_BROKERS: usize = 3;

/// One broker's usage.
#[derive(Clone, Copy, Default)]
pub(crate) struct UsageRecord {
    pub here: BrokerUsage,
    elsewhere: BrokerUsage,
    /// Its throughput at the last review.
    reviewed_throughput: f64,
    /// Whether it takes much of the cluster's time.
    pub is_heavy: bool,
}

impl UsageRecord {
    pub fn total(&self) -> BrokerUsage {
        let mut total = self.here;
        total += self.elsewhere;
        total
    }

    /// The part of the broker's work that comes through this gateway, which is the part of its window that it gets here.
    pub fn portion(&self, gateways: usize) -> f64 {
        // Counting execution time instead would widen the window just when the broker's calls turn slow.
        ((self.here.throughput + 1.0) / (self.total().throughput + gateways as f64))
            .max(1.0 / gateways as f64)
    }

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
    pub fn is_blank(&self) -> bool {
        is_blank(&self.total())
    }
}

fn is_blank(usage: &BrokerUsage) -> bool {
    usage.throughput + usage.refusals < ACTIVE_THROUGHPUT_MIN
        && usage.overrun_seconds < 0.001
        && usage.backlog_bytes + usage.new_entries < 1.0
}

/// The other gateways' reports, and the limits that the sums are held against.
pub(crate) struct Shares {
    backlog_budget_bytes: f64,
    new_entries_max: f64,
    /// The fraction of the idle time that is lent.
    idle_fraction: f64,
    /// Each with its age.
    reports: BTreeMap<NodeId, (Vec<(BrokerId, BrokerUsage)>, Duration)>,
    /// The usage of all brokers, as of the last review.
    everybody: BrokerUsage,
    /// How many of them were sending.
    pub active: usize,
    /// How many were heavy.
    heavy: usize,
    /// The fraction of the cluster's time that the others took together, and the least that one who was sending did.
    ordinary_execution: f64,
    least_execution: f64,
    backlog_bytes: f64,
    published: Seq,
}

/// How far settlement lags.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub bytes: u64,
    pub published: Seq,
    pub executed: Seq,
}

impl Shares {
    pub fn new(settings: &Settings) -> Self {
        Self {
            backlog_budget_bytes: settings.backlog_budget_bytes as f64,
            new_entries_max: settings.broker_new_entries_max as f64,
            idle_fraction: settings.broker_idle_percent as f64 / 100.0,
            reports: BTreeMap::new(),
            everybody: BrokerUsage::default(),
            active: 0,
            heavy: 0,
            ordinary_execution: 0.0,
            least_execution: f64::INFINITY,
            backlog_bytes: 0.0,
            published: Seq(0),
        }
    }

    /// Takes in another gateway's report, and says whether it tells of a new overrun.
    pub fn on_report(&mut self, gateway: NodeId, brokers: Vec<(BrokerId, BrokerUsage)>) -> bool {
        let overruns = |brokers: &[(BrokerId, BrokerUsage)]| {
            brokers.iter().map(|(_, usage)| usage.overrun_seconds).sum::<f64>()
        };
        let before = self.reports.get(&gateway).map_or(0.0, |(brokers, _)| overruns(brokers));
        let has_news = overruns(&brokers) > before + OVERRUN_SECONDS_MAX / 2.0;
        self.reports.insert(gateway, (brokers, Duration::ZERO));
        has_news
    }

    /// The brokers that other gateways have told of.
    pub fn reported(&self) -> impl Iterator<Item = BrokerId> {
        self.reports.values().flat_map(|(brokers, _)| brokers).map(|&(broker, _)| broker)
    }

    /// Lets all usage fade, and adds up what the gateways have reported. Returns by how much overruns have grown.
    pub fn review<'a>(
        &mut self,
        records: impl Iterator<Item = (BrokerId, &'a mut UsageRecord)>,
        elapsed: Duration,
        backlog: Backlog,
    ) -> Duration {
        let overruns_before = self.everybody.overrun_seconds * kept(elapsed, OVERRUN_HALF_LIFE);
        let unpublished = self.unpublished_fraction(backlog);
        let mut elsewhere = BTreeMap::<BrokerId, BrokerUsage>::new();
        for (report, age) in self.reports.values_mut() {
            *age += elapsed;
            // A gateway that has gone silent has its last report fade like everything else. But its brokers have
            // probably moved, and need their whole windows where they are now.
            report.retain_mut(|(broker, usage)| {
                fade(usage, elapsed, unpublished);
                if *age > SILENCE_MAX {
                    usage.throughput = 0.0;
                }
                *elsewhere.entry(*broker).or_default() += *usage;
                !is_blank(usage)
            });
        }
        let heavy_from = self.heavy_from();
        self.everybody = BrokerUsage::default();
        self.active = 0;
        self.heavy = 0;
        self.ordinary_execution = 0.0;
        self.least_execution = f64::INFINITY;
        for (broker, record) in records {
            fade(&mut record.here, elapsed, unpublished);
            record.elsewhere = elsewhere.get(&broker).copied().unwrap_or_default();
            record.reviewed_throughput = record.total().throughput;
            self.everybody += record.total();
            self.active += usize::from(record.is_active());
            let threshold = if record.is_heavy { heavy_from / 2.0 } else { heavy_from };
            record.is_heavy = broker != BrokerId::VENUE && record.total().execution > threshold;
            self.heavy += usize::from(record.is_heavy);
            if broker != BrokerId::VENUE && record.is_active() {
                self.least_execution = self.least_execution.min(record.total().execution);
                self.ordinary_execution += if record.is_heavy { 0.0 } else { record.total().execution };
            }
        }
        // The archives' figure comes late, and the gateways' own leaves out what was sent before they started.
        self.backlog_bytes = self.everybody.backlog_bytes.max(backlog.bytes as f64);
        Duration::from_secs_f64((self.everybody.overrun_seconds - overruns_before).max(0.0))
    }

    /// How much of what was unpublished at the last review still is. Each broker's part is taken to shrink alike.
    fn unpublished_fraction(&mut self, backlog: Backlog) -> f64 {
        let before = self.published;
        self.published = backlog.published.max(before);
        if self.published == before {
            return 1.0;
        }
        let executed = backlog.executed.max(self.published);
        (executed.0 - self.published.0) as f64 / (executed.0 - before.0) as f64
    }

    /// Whether any other broker has sent anything lately.
    pub fn has_company(&self, record: &UsageRecord) -> bool {
        self.active > usize::from(record.is_active())
    }

    /// Whether the other brokers send so little that hardly any of them could notice a delay.
    pub fn is_quiet(&self, record: &UsageRecord) -> bool {
        self.everybody.throughput - record.reviewed_throughput < QUIET_THROUGHPUT_MAX
    }

    /// The fraction of the cluster's time from which a broker is heavy.
    pub fn heavy_from(&self) -> f64 {
        // The time of checks and legs is only estimated, so on a fast cluster the parts add up to more than the whole.
        HEAVY_EXECUTION * self.everybody.execution.max(1.0)
    }

    /// Takes a broker to be heavy until the next review, which it would otherwise have to wait for.
    pub fn mark_heavy(&mut self, record: &mut UsageRecord) {
        self.heavy += usize::from(!record.is_heavy);
        record.is_heavy = true;
    }

    /// Whether some broker takes far less time than this one, which has just run up this `debt`.
    pub fn has_lighter_company(&self, record: &UsageRecord, debt: Duration) -> bool {
        let execution = record.total().execution + debt.div_duration_f64(EXECUTION_MEMORY);
        self.has_company(record) && self.least_execution * LIGHTER_RATIO < execution
    }

    /// The fraction of the cluster's time that a broker may take: most of what is idle, and a part of what is not.
    pub fn execution_share(&self, id: BrokerId, record: &UsageRecord) -> f64 {
        let lent = self.ordinary_execution * FRACTION_OF_OTHERS;
        if id == BrokerId::VENUE {
            return 1.0 + 2.0 * lent;
        }
        // Whoever runs ahead of this is soon found to be heavy, so five cannot each take all that is idle meanwhile.
        if !record.is_heavy {
            return HEAVY_EXECUTION + lent;
        }
        let idle = self.idle_fraction * (1.0 - self.ordinary_execution);
        idle.max(EXECUTION_SHARE_MIN) * self.part(record) + lent
    }

    /// The part of what is idle that a broker gets. Heavy brokers share it, so that five cannot hold up the rest five
    /// times as long as one can.
    pub fn part(&self, record: &UsageRecord) -> f64 {
        if record.is_heavy { 1.0 / self.heavy.min(HEAVY_SHARERS_MAX) as f64 } else { 1.0 }
    }

    /// Refuses a request if its broker is over a share that the request would draw on.
    pub fn check(&self, record: &UsageRecord, calls_rules: bool) -> Result<(), Failure> {
        let usage = record.total();
        // A broker that holds a small part of the backlog is refused only when the whole is full, like everybody.
        let free = (self.backlog_budget_bytes - self.backlog_bytes).max(0.0);
        let of_others = (self.backlog_bytes - usage.backlog_bytes) * FRACTION_OF_OTHERS;
        let backlog_max = (free * BACKLOG_FRACTION_OF_FREE).max(of_others);
        if usage.backlog_bytes > backlog_max {
            let message = format!(
                "this broker is over its share of the ledger: {:.0} bytes of its transactions wait to be published, \
                 and it may have {backlog_max:.0}",
                usage.backlog_bytes
            );
            return Err(Code::SettlementBacklog.because(message).over_share(Share::Ledger, None));
        }
        let others = (self.everybody.new_entries - usage.new_entries).max(0.0);
        let entries_max = self.new_entries_max + others * FRACTION_OF_OTHERS;
        if usage.new_entries > entries_max {
            let message = format!(
                "this broker is over its share of new state: it has lately added {:.0} balances and authorities, \
                 or as much in requests that were out of order or duplicates, and may add {entries_max:.0}",
                usage.new_entries
            );
            let wait = time_to_fade(usage.new_entries, entries_max, NEW_ENTRIES_HALF_LIFE);
            return Err(Code::Overloaded.because(message).over_share(Share::State, Some(wait)));
        }
        // An overrun harms nobody while nobody else is sending.
        if calls_rules && self.has_company(record) && usage.overrun_seconds > OVERRUN_SECONDS_MAX {
            let message = format!(
                "this broker is over its share of execution: its rules have kept others waiting for {:.2} s, so for \
                 now only requests that call no rule are taken",
                usage.overrun_seconds
            );
            let wait = time_to_fade(usage.overrun_seconds, OVERRUN_SECONDS_MAX, OVERRUN_HALF_LIFE);
            return Err(Code::Overloaded.because(message).over_share(Share::Execution, Some(wait)));
        }
        Ok(())
    }
}

/// How much is left after `elapsed` of something that fades.
pub(super) fn kept(elapsed: Duration, half_life: Duration) -> f64 {
    0.5_f64.powf(elapsed.div_duration_f64(half_life))
}

fn time_to_fade(level: f64, limit: f64, half_life: Duration) -> Duration {
    half_life.mul_f64((level / limit).log2().min(16.0))
}

fn fade(usage: &mut BrokerUsage, elapsed: Duration, unpublished: f64) {
    let rates_kept = (-elapsed.div_duration_f64(RATE_MEMORY)).exp();
    usage.throughput *= rates_kept;
    usage.execution *= (-elapsed.div_duration_f64(EXECUTION_MEMORY)).exp();
    usage.refusals *= rates_kept;
    usage.overrun_seconds *= kept(elapsed, OVERRUN_HALF_LIFE);
    usage.new_entries *= kept(elapsed, NEW_ENTRIES_HALF_LIFE);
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
