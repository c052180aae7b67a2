//! Where a request's wait goes, stage by stage.
//!
//! Each acknowledgement carries its own [`Timing`]. For the operator there is a histogram of each stage, the sums
//! over the slow requests alone, and a line in the log for the slowest request of each second.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Histogram, NodeId, Report, Time, log::LogIndex, results::BundleResult, timing::Periodic,
};

/// More commits than can await their results before the gateway refuses.
const COMMITS_KEPT: usize = 8192;

/// Names a request that reached the log, as in `gateway-2/88123/4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display("{gateway}/{}/{place}", entry.0)]
pub struct RequestName {
    /// The gateway that took it.
    pub gateway: NodeId,
    /// The log entry that holds it.
    pub entry: LogIndex,
    /// Its place in that entry, from 0.
    pub place: u32,
}

/// The stages of one request, which add up to its wait from arrival at the gateway to its result there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// Which request it was.
    pub id: RequestName,
    /// In the gateway, until its bundle was proposed.
    pub queue: Duration,
    /// Until the gateway heard that a majority of the sequencers had it on disk.
    pub commit: Duration,
    /// In the resolver that answered first, waiting for executors to run its rules or those before it.
    pub executors: Duration,
    /// In that resolver, executing it and the entries before it.
    pub resolver: Duration,
    /// The rest, which is the way to the resolver and back, and any time in which one of the two had no core.
    pub delivery: Duration,
}

impl Timing {
    const STAGES: [&str; 5] = ["queue", "commit", "executors", "resolver", "delivery"];

    /// Each stage's name and time, in order.
    pub fn stages(&self) -> impl Iterator<Item = (&'static str, Duration)> + use<> {
        Self::STAGES.into_iter().zip([self.queue, self.commit, self.executors, self.resolver, self.delivery])
    }

    pub(crate) fn total(&self) -> Duration {
        self.stages().map(|(_, time)| time).sum()
    }
}

/// The slowest request since the last line in the log.
struct Slowest {
    timing: Timing,
    broker: BrokerId,
    first: Seq,
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct StageTimer {
    slow_wait: Duration,
    /// When the gateway heard that its bundles through each number were committed.
    commits: VecDeque<(u64, Time)>,
    histograms: [Histogram; Timing::STAGES.len()],
    slow_transactions: u64,
    slow_sums: [Duration; Timing::STAGES.len()],
    slowest: Option<Slowest>,
    #[default(Periodic::new(Duration::from_secs(1)))]
    log: Periodic,
}

impl StageTimer {
    pub fn new(slow_wait: Duration) -> Self {
        Self { slow_wait, ..Self::default() }
    }

    /// Notes that the bundles through `number` have just become known to be committed.
    pub fn on_committed(&mut self, number: u64, now: Time) {
        // Numbers begin again on a new channel.
        if self.commits.back().is_some_and(|&(last, _)| last >= number) {
            self.commits.clear();
        } else if self.commits.len() == COMMITS_KEPT {
            self.commits.pop_front();
        }
        self.commits.push_back((number, now));
    }

    /// The stages of the request at `place` in a bundle whose result has just come.
    pub fn timing(
        &self,
        result: &BundleResult,
        place: u32,
        arrived_at: Time,
        sent_at: Time,
        now: Time,
    ) -> Timing {
        // The clocks of two machines are never compared: the resolver reports lengths of time.
        let in_resolver = Duration::from_micros(result.timing.total_us.into()).min(now - sent_at);
        let executors = Duration::from_micros(result.timing.executors_us.into()).min(in_resolver);
        let heard = self.commits.get(self.commits.partition_point(|&(through, _)| through < result.number));
        // The result may have overtaken the news of the commit.
        let committed_at = heard.map_or(now, |&(_, at)| at).clamp(sent_at, now - in_resolver);
        Timing {
            id: RequestName { gateway: result.channel.gateway, entry: result.index, place },
            queue: sent_at - arrived_at,
            commit: committed_at - sent_at,
            executors,
            resolver: in_resolver - executors,
            delivery: now - in_resolver - committed_at,
        }
    }

    /// Counts a request of `count` transactions, numbered from `first`.
    pub fn record(&mut self, timing: Timing, broker: BrokerId, first: Seq, count: u32) {
        let is_slow = timing.total() > self.slow_wait;
        for (stage, (_, time)) in timing.stages().enumerate() {
            self.histograms[stage].observe(count.into(), time);
            if is_slow {
                self.slow_sums[stage] += time * count;
            }
        }
        if is_slow {
            self.slow_transactions += u64::from(count);
            if self.slowest.as_ref().is_none_or(|slowest| timing.total() > slowest.timing.total()) {
                self.slowest = Some(Slowest { timing, broker, first });
            }
        }
    }

    pub fn log_slowest(&mut self, now: Time) {
        if self.log.due(now)
            && let Some(Slowest { timing, broker, first }) = self.slowest.take()
        {
            let Timing { id, queue, commit, executors, resolver, delivery } = timing;
            tracing::info!(
                %id, broker = broker.0, seq = first.0, total = ?timing.total(), ?queue, ?commit, ?executors, ?resolver, ?delivery,
                "the slowest request of the last second"
            );
        }
    }

    pub fn report(&self, mut report: Report) -> Report {
        for (stage, histogram) in Timing::STAGES.into_iter().zip(&self.histograms) {
            report = report
                .histogram("stage_seconds", "The stages of a transaction's wait.", histogram)
                .label("stage", stage);
        }
        for (stage, sum) in Timing::STAGES.into_iter().zip(self.slow_sums) {
            report = report
                .counter("slow_stage_seconds_total", "The stages of the slow transactions, summed.", sum)
                .label("stage", stage);
        }
        report.counter(
            "slow_transactions_total",
            "Transactions that waited longer than slow_request_ms.",
            self.slow_transactions,
        )
    }
}
