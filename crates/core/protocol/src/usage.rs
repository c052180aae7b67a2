//! What brokers use of the resources that they share. It steers admission, and no result depends on it.

use std::{ops::AddAssign, time::Duration};

use keelhaul_clearing::BrokerId;
use serde::{Deserialize, Serialize};

/// What one request took, as the resolver that answered it measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestUsage {
    /// For how long its rules held up the transactions behind it. Work that was spread over the executors counts
    /// as its share of their time, and work that could not be counts in full.
    pub rule_time: Duration,
    /// The balances and authorities that it added to the state, less those that it removed.
    pub new_entries: i32,
}

/// What one broker has lately used. Each figure fades with time, or as the backlog is published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BrokerUsage {
    /// Transactions confirmed, a second.
    pub throughput: f64,
    /// The fraction of the cluster's time that goes into executing them.
    pub execution: f64,
    /// The seconds for which it kept others waiting beyond what its window allowed.
    pub overrun_seconds: f64,
    /// Its part of the settlement backlog.
    pub backlog_bytes: f64,
    /// The balances and authorities that it has added to the state.
    pub new_entries: f64,
    /// Transactions refused because it was over a share, a second.
    pub refusals: f64,
}

impl AddAssign for BrokerUsage {
    fn add_assign(&mut self, other: Self) {
        self.throughput += other.throughput;
        self.execution += other.execution;
        self.overrun_seconds += other.overrun_seconds;
        self.backlog_bytes += other.backlog_bytes;
        self.new_entries += other.new_entries;
        self.refusals += other.refusals;
    }
}

/// From each gateway to the others, ten times a second. A later one replaces an earlier one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayUsage {
    /// The number of changes to the keys that the sender knows of.
    pub keys_version: u64,
    /// What each broker has used through the sender.
    pub brokers: Vec<(BrokerId, BrokerUsage)>,
}
