//! The `[gateway]` table of a node's configuration.

use serde::{Deserialize, Serialize};

/// What an operator may tune.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// New transactions are refused while more than this waits to be published. The default holds 400,000,000
    /// ordinary transactions, which is more than the ledger's day, with room for the busiest broker's share.
    pub backlog_budget_bytes: u64,
    /// Under overload, the queue is held to about this wait.
    pub queue_delay_ms: u64,
    /// One broker may have in flight what can take this long to execute at worst, by its rules and their `cost_max`.
    pub broker_window_ms: u64,
    /// Heavy brokers together may take this part of the time that the others leave idle.
    pub broker_idle_percent: u64,
    /// A broker may add this many balances and authorities to the state. Half of them are forgotten each hour.
    pub broker_new_entries_max: u64,
    /// A busy gateway proposes one bundle in this time.
    pub bundle_period_us: u64,
    /// A request that waits longer than this counts as slow, in the metrics and the log.
    pub slow_request_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            backlog_budget_bytes: 10 << 30,
            queue_delay_ms: 70,
            broker_window_ms: 150,
            broker_idle_percent: 60,
            broker_new_entries_max: 1_000_000,
            bundle_period_us: 500,
            slow_request_ms: 20,
        }
    }
}
