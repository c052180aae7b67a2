//! Each broker's share of execution, of the ledger and of new state, held against its usage at all gateways together.
//!
//! Each gateway counts what goes through it, and tells the others. Gateways that cannot hear each other go by what
//! they last heard, so a broker may then get a share at each, and nobody is refused for it.
//!
//! A broker is *heavy* while it takes more than a few percent of the cluster's time, and *ordinary* otherwise. The
//! heavy ones share most of the time that the ordinary ones leave idle.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    NodeId,
    api::{Code, Failure, Share},
    usage::BrokerUsage,
};

use super::usage::{
    EXECUTION_MEMORY, NEW_ENTRIES_HALF_LIFE, OVERRUN_HALF_LIFE, UsageRecord, decay, decay_factor,
    is_negligible, time_to_decay,
};
use crate::settings::Settings;

/// A broker may have this much overrun, of which half is forgiven in each [`OVERRUN_HALF_LIFE`]. So it can keep others
/// waiting for under 1% of the time, which leaves their p99 alone.
const OVERRUN_SECONDS_MAX: f64 = 0.08;
/// A broker may fill the backlog by this fraction of what is still free, as a switch shares its buffer among its ports.
/// One broker so gets a third of the budget and five get 71%, and there is always room for the rest.
const BACKLOG_FRACTION_OF_FREE: f64 = 0.5;
/// Any broker may use this fraction of what all the others do, so that no share binds when everybody is busy.
/// Up to eight brokers that act together gain little by it.
pub(super) const FRACTION_OF_OTHERS: f64 = 1.0 / 8.0;
/// A broker is heavy if it takes more than this fraction of the cluster's time, and stays so down to half of it.
const HEAVY_EXECUTION: f64 = 0.06;
/// The idle time is divided by this at most. More heavy brokers than that are a busy market, and not an attack.
const HEAVY_SHARERS_MAX: usize = 8;
/// However busy the others are, heavy brokers together may take this fraction of the cluster's time.
const EXECUTION_SHARE_MIN: f64 = 0.1;
/// A broker is held to its pace only for the sake of one that takes so many times less. Equals can share by queueing.
const LIGHTER_RATIO: f64 = 4.0;
/// The venue is *quiet* for a broker while all the others together send fewer transactions a second than this.
const QUIET_THROUGHPUT_MAX: f64 = 300.0;
/// A gateway reports ten times a second, so after this long it has missed a report.
const SILENCE_MAX: Duration = Duration::from_millis(250);

/// The other gateways' reports, and the limits that the sums are held against.
pub(crate) struct Shares {
    backlog_budget_bytes: f64,
    new_entries_max: f64,
    /// The fraction of the idle time that is lent.
    idle_fraction: f64,
    /// Each gateway's last report, with its age.
    reports: BTreeMap<NodeId, (Vec<(BrokerId, BrokerUsage)>, Duration)>,
    /// The usage of all brokers, as of the last review.
    everybody: BrokerUsage,
    /// How many of them were sending.
    pub active: usize,
    /// How many were heavy.
    heavy: usize,
    /// The fraction of the cluster's time that the ordinary brokers took together.
    ordinary_execution: f64,
    /// The least that any active broker took.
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
        let has_new_overrun = overruns(&brokers) > before + OVERRUN_SECONDS_MAX / 2.0;
        self.reports.insert(gateway, (brokers, Duration::ZERO));
        has_new_overrun
    }

    /// The brokers that other gateways have told of.
    pub fn reported(&self) -> impl Iterator<Item = BrokerId> {
        self.reports.values().flat_map(|(brokers, _)| brokers).map(|&(broker, _)| broker)
    }

    /// Lets all usage decay, and adds up what the gateways have reported. Returns by how much overruns have grown.
    pub fn review<'a>(
        &mut self,
        records: impl Iterator<Item = (BrokerId, &'a mut UsageRecord)>,
        elapsed: Duration,
        backlog: Backlog,
    ) -> Duration {
        let overruns_before = self.everybody.overrun_seconds * decay_factor(elapsed, OVERRUN_HALF_LIFE);
        let unpublished = self.unpublished_fraction(backlog);
        let mut elsewhere = BTreeMap::<BrokerId, BrokerUsage>::new();
        for (report, age) in self.reports.values_mut() {
            *age += elapsed;
            // A gateway that has gone silent has its last report decay like everything else. But its brokers have
            // probably moved, and need their whole windows where they are now.
            report.retain_mut(|(broker, usage)| {
                decay(usage, elapsed, unpublished);
                if *age > SILENCE_MAX {
                    usage.throughput = 0.0;
                }
                *elsewhere.entry(*broker).or_default() += *usage;
                !is_negligible(usage)
            });
        }
        let heavy_threshold = self.heavy_threshold();
        self.everybody = BrokerUsage::default();
        self.active = 0;
        self.heavy = 0;
        self.ordinary_execution = 0.0;
        self.least_execution = f64::INFINITY;
        for (broker, record) in records {
            decay(&mut record.here, elapsed, unpublished);
            record.elsewhere = elsewhere.get(&broker).copied().unwrap_or_default();
            record.reviewed_throughput = record.total().throughput;
            self.everybody += record.total();
            self.active += usize::from(record.is_active());
            let threshold = if record.is_heavy { heavy_threshold / 2.0 } else { heavy_threshold };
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
    pub fn are_others_active(&self, record: &UsageRecord) -> bool {
        self.active > usize::from(record.is_active())
    }

    /// Whether the other brokers send so little that hardly any of them could notice a delay.
    pub fn is_quiet(&self, record: &UsageRecord) -> bool {
        self.everybody.throughput - record.reviewed_throughput < QUIET_THROUGHPUT_MAX
    }

    /// The fraction of the cluster's time from which a broker is heavy.
    pub fn heavy_threshold(&self) -> f64 {
        // The time of checks and legs is only estimated, so on a fast cluster the parts add up to more than the whole.
        HEAVY_EXECUTION * self.everybody.execution.max(1.0)
    }

    /// Counts a broker as heavy at once, without waiting for the next review.
    pub fn mark_heavy(&mut self, record: &mut UsageRecord) {
        self.heavy += usize::from(!record.is_heavy);
        record.is_heavy = true;
    }

    /// Whether some broker takes far less time than this one, which has just run up this `debt`.
    pub fn has_lighter_competitor(&self, record: &UsageRecord, debt: Duration) -> bool {
        let execution = record.total().execution + debt.div_duration_f64(EXECUTION_MEMORY);
        self.are_others_active(record) && self.least_execution * LIGHTER_RATIO < execution
    }

    /// The fraction of the cluster's time that a broker may take: most of what is idle, and a part of what is not.
    pub fn execution_share(&self, id: BrokerId, record: &UsageRecord) -> f64 {
        let lent = self.ordinary_execution * FRACTION_OF_OTHERS;
        if id == BrokerId::VENUE {
            // Only its movements are counted, so this holds it back only above 500,000 transactions a second.
            return 1.0 + 2.0 * lent;
        }
        // Whoever runs ahead of this is soon found to be heavy, so five cannot each take all that is idle meanwhile.
        if !record.is_heavy {
            return HEAVY_EXECUTION + lent;
        }
        let idle = self.idle_fraction * (1.0 - self.ordinary_execution);
        idle.max(EXECUTION_SHARE_MIN) * self.part_of_idle(record) + lent
    }

    /// The part of what is idle that a broker gets. Heavy brokers share it, so that five cannot hold up the rest five
    /// times as long as one can.
    pub fn part_of_idle(&self, record: &UsageRecord) -> f64 {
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
            let wait = time_to_decay(usage.new_entries, entries_max, NEW_ENTRIES_HALF_LIFE);
            return Err(Code::Overloaded.because(message).over_share(Share::State, Some(wait)));
        }
        // An overrun harms nobody while nobody else is sending.
        if calls_rules && self.are_others_active(record) && usage.overrun_seconds > OVERRUN_SECONDS_MAX {
            let message = format!(
                "this broker is over its share of execution: its rules have kept others waiting for {:.2} s, so for \
                 now only requests that call no rule are taken",
                usage.overrun_seconds
            );
            let wait = time_to_decay(usage.overrun_seconds, OVERRUN_SECONDS_MAX, OVERRUN_HALF_LIFE);
            return Err(Code::Overloaded.because(message).over_share(Share::Execution, Some(wait)));
        }
        Ok(())
    }
}
