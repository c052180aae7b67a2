//! The `[gateway]` table of a node's configuration.

use serde::{Deserialize, Serialize};

/// What an operator may tune.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// New transactions are refused while more than this waits to be published.
    pub backlog_budget_bytes: u64,
    /// Under overload, the queue is held to about this wait.
    pub queue_delay_ms: u64,
    /// A busy gateway proposes one bundle in this time.
    pub bundle_period_us: u64,
    /// A request that waits longer than this counts as slow, in the metrics and the log.
    pub slow_request_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { backlog_budget_bytes: 3 << 30, queue_delay_ms: 90, bundle_period_us: 500, slow_request_ms: 20 }
    }
}
