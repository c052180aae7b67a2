//! What admission tells an operator: whom it refuses and why, and which brokers use most of each resource.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Report,
    api::{Failure, Share},
    timing::log_limited,
};

use super::{Admission, meter::Meter};

#[derive(Default)]
pub(super) struct Metrics {
    /// The transactions that were refused, by the share that their broker was over. With none it was for overload.
    refused: BTreeMap<Option<Share>, u64>,
    has_logged: bool,
    /// The transactions that were refused, and the seconds that the rest took, in about the last second.
    refusals: Meter,
    pub execution: Meter,
    pub queued: usize,
}

impl Metrics {
    pub fn count_refusal(&mut self, broker: BrokerId, transactions: usize, failure: &Failure) {
        *self.refused.entry(failure.share).or_default() += transactions as u64;
        self.refusals.add(broker, transactions as f64);
        if !std::mem::replace(&mut self.has_logged, true) {
            log_limited!(warn, broker = broker.0, "refused: {}", failure.message);
        }
    }

    pub fn review(&mut self, elapsed: Duration) {
        let kept = (-elapsed.as_secs_f64()).exp();
        self.refusals.fade(kept);
        self.execution.fade(kept);
        self.has_logged = false;
    }
}

impl<Ticket> Admission<Ticket> {
    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        let Self { metrics, shares, .. } = self;
        let refused = |share| metrics.refused.get(&share).copied().unwrap_or_default();
        let mut report = report
            .gauge("work_in_flight_seconds", "The price of what awaits its result.", self.window.total())
            .gauge("requests_queued", "Requests that wait for room in the window.", metrics.queued)
            .counter("transactions_shed_total", "Transactions refused for overload.", refused(None));
        for share in Share::ALL {
            let help = "Transactions refused because their broker was over a share.";
            report = report
                .counter("transactions_over_share_total", help, refused(Some(share)))
                .label("share", share.name());
        }
        for (name, help, meter) in [
            ("broker_execution_ratio", "A broker's part of the cluster's time.", &metrics.execution),
            ("broker_refusal_rate", "A broker's transactions refused, a second.", &metrics.refusals),
            ("broker_backlog_bytes", "A broker's part of the backlog.", &shares.backlog),
            ("broker_new_entries", "Unearned state that a broker has added.", &shares.new_entries),
        ] {
            for (id, figure) in meter.top() {
                report = report.gauge(name, help, figure).label("broker", id.0);
            }
        }
        report
    }
}
