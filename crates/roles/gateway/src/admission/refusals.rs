//! What admission says when it refuses a request, and what it remembers of its refusals.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Report, Time,
    api::{Code, Failure, Share},
    log::StreamId,
    timing::LogLimiter,
};
use tracing::warn;

/// How long, and for how many streams, a refusal is remembered.
const REFUSAL_MEMORY: Duration = Duration::from_millis(100);
const REFUSED_STREAMS_MAX: usize = 16_384;

pub(super) struct Refusals {
    /// The number that follows each stream's last refused request, and when that was refused.
    streams: BTreeMap<StreamId, (u64, Time)>,
    /// Transactions that were refused for overload, and those that were refused for each share.
    shed: u64,
    over_share: BTreeMap<Share, u64>,
    log: LogLimiter,
}

impl Refusals {
    pub fn new() -> Self {
        Self {
            streams: BTreeMap::new(),
            shed: 0,
            over_share: Share::ALL.map(|share| (share, 0)).into(),
            log: LogLimiter::default(),
        }
    }

    /// Counts a refused request of `count` transactions, and logs it if its broker was over a share.
    pub fn count(&mut self, broker: BrokerId, count: u64, failure: &Failure, now: Time) {
        let Some(share) = failure.share else {
            self.shed += count;
            return;
        };
        *self.over_share.entry(share).or_default() += count;
        if let Some(suppressed) = self.log.admit(now) {
            warn!(broker = broker.0, share = share.name(), suppressed, "refused: {}", failure.message);
        }
    }

    /// Notes that a stream's numbers were refused up to `end`, so a request that begins there is out of order.
    pub fn remember(&mut self, stream: &StreamId, end: u64, now: Time) {
        if self.streams.len() < REFUSED_STREAMS_MAX {
            self.streams.insert(stream.clone(), (end, now));
        }
    }

    /// Gives what was last remembered of a stream, and forgets it.
    pub fn take_end(&mut self, stream: &StreamId) -> Option<u64> {
        self.streams.remove(stream).map(|(end, _)| end)
    }

    pub fn forget_old(&mut self, now: Time) {
        self.streams.retain(|_, (_, refused_at)| now < *refused_at + REFUSAL_MEMORY);
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        let mut report =
            report.counter("transactions_shed_total", "Transactions refused for overload.", self.shed);
        for (share, &count) in &self.over_share {
            let help = "Transactions refused because their broker was over a share.";
            report =
                report.counter("transactions_over_share_total", help, count).label("share", share.name());
        }
        report
    }
}

pub(super) fn overloaded() -> Failure {
    Code::Overloaded.because("more is offered than the cluster can take")
}

pub(super) fn too_large(fits: u32) -> Failure {
    let message = format!(
        "this request could keep others waiting too long, by the rules and `cost_max` of the assets that it names: \
         send its first {fits} transactions alone"
    );
    Code::TooLarge.because(message).with_fits(fits)
}

pub(super) fn too_slow_unless_quiet() -> Failure {
    let message = "this request's first transaction could keep others waiting too long, so it is taken only while the \
                   venue is quiet: make fewer calls in one group, or have the venue lower its assets' `cost_max`";
    Code::Overloaded.because(message).over_share(Share::Execution, None)
}

pub(super) fn queue_too_long(retry_after: Duration) -> Failure {
    let message = "this broker is over its share of execution: it sends more than can be executed without delaying others";
    Code::Overloaded.because(message).over_share(Share::Execution, Some(retry_after))
}
