//! The `[gateway]` table of a node's configuration.

use serde::{Deserialize, Serialize};

/// What an operator may tune.
#[derive(Clone, Debug, Serialize, Deserialize, smart_default::SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// New transactions are refused while more than this waits to be published. The default holds 400,000,000
    /// ordinary transactions, which is more than the ledger's day, with room for the busiest broker's share.
    #[default(10 << 30)]
    pub backlog_budget_bytes: u64,
    /// A gateway lets into the log what the cluster can execute in this time and twice its usual wait. Twice as much
    /// again may be overload. A very high value, such as an hour, switches admission off.
    #[default(80)]
    pub window_ms: u64,
    /// A broker may add this many balances and authorities to the state through each gateway, besides one for every two
    /// of its transactions. Half of them are forgotten each hour.
    #[default(1_000_000)]
    pub broker_new_entries_max: u64,
    /// A request that waits longer than this counts as slow, in the metrics and the log.
    #[default(20)]
    pub slow_request_ms: u64,
    /// Lets a venue restart while the base ledger is away. It is off because a venue whose disks and store were put back
    /// would then fork. Turn it on for one start, if none was, or to export a fork. See
    /// `journal/bugs/gateway-serves-a-restored-venue-unchecked.md`.
    pub start_unchecked: bool,
}
