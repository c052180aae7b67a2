//! What admission tells an operator: whom it refuses and why, and which brokers use most of each resource.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Report,
    api::{Failure, Share},
    timing::log_limited,
};

use super::{Admission, broker::Broker};

/// The metrics name this many of the brokers that use most of each resource. A series for each would be too many.
const REPORTED_BROKERS: usize = 3;

/// The transactions that were refused, by the share that their broker was over. With none it was for overload.
#[derive(Default)]
pub(super) struct Refusals {
    counts: BTreeMap<Option<Share>, u64>,
}

impl Refusals {
    pub fn count(&mut self, broker: BrokerId, transactions: u64, failure: &Failure) {
        *self.counts.entry(failure.share).or_default() += transactions;
        log_limited!(warn, broker = broker.0, "refused: {}", failure.message);
    }
}

impl<Ticket> Admission<Ticket> {
    /// Lets the brokers' rates fade, so that each is of about the last second.
    pub(super) fn age_rates(&mut self, elapsed: Duration) {
        let kept = (-elapsed.as_secs_f64()).exp();
        for broker in self.brokers.values_mut() {
            broker.refusals *= kept;
            broker.execution *= kept;
        }
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        let refused = |share| self.refusals.counts.get(&share).copied().unwrap_or_default();
        let queued: usize = self.brokers.values().map(|broker| broker.queue.len()).sum();
        let mut report = report
            .gauge("work_in_flight_seconds", "The price of what awaits its result.", self.window.total())
            .gauge("requests_queued", "Requests that wait for room in the window.", queued)
            .counter("transactions_shed_total", "Transactions refused for overload.", refused(None));
        for share in Share::ALL {
            let help = "Transactions refused because their broker was over a share.";
            report = report
                .counter("transactions_over_share_total", help, refused(Some(share)))
                .label("share", share.name());
        }
        type Figure<Ticket> = fn(&Broker<Ticket>) -> f64;
        let gauges: [(_, _, Figure<Ticket>); 4] = [
            ("broker_execution_ratio", "A broker's part of the cluster's time.", |it| it.execution),
            ("broker_refusal_rate", "A broker's transactions refused, a second.", |it| it.refusals),
            ("broker_backlog_bytes", "A broker's part of the backlog.", |it| it.holding.backlog_bytes),
            ("broker_new_entries", "Unearned state that a broker has added.", |it| it.holding.new_entries),
        ];
        for (name, help, figure) in gauges {
            let mut users: Vec<_> = self.brokers.iter().map(|(id, broker)| (id, figure(broker))).collect();
            users.sort_by(|(_, one), (_, other)| other.total_cmp(one));
            for (id, figure) in users.into_iter().take(REPORTED_BROKERS).filter(|&(_, figure)| figure > 0.0) {
                report = report.gauge(name, help, figure).label("broker", id.0);
            }
        }
        report
    }
}
