//! What a gateway tells its callers about the whole cluster, for the status and the console.

use keelhaul_clearing::{FeatureLevel, Seq};
use keelhaul_protocol::{
    NodeId, Report, Role,
    api::{Code, Failure},
    mirror::Publish,
    results::Progress,
    settlement::{BatchNumber, SettlementProgress},
};

/// The cluster, as one gateway sees it.
#[derive(Clone, Debug)]
pub struct Overview {
    /// Every node.
    pub nodes: Vec<NodeView>,
    /// How many shards the executors divide the accounts into.
    pub shards: u16,
    /// Which bodies go to the base ledger.
    pub publish: Publish,
    /// Whether the gateway has run for so long that every node which is up must have reported.
    pub has_heard_all_reports: bool,
    /// Whether the gateway is in touch with a leader and a resolver.
    pub is_connected: bool,
    /// Why it is not, if that has lasted longer than a failover.
    pub outage: Option<String>,
    /// The furthest that a resolver has come.
    pub progress: Progress,
    /// The latest view of the base ledger, unless the gateway has had none since it started. Its later stages must not be
    /// shown as facts while it [is behind](SettlementProgress::is_behind).
    pub settled: Option<SettlementProgress>,
    /// The last batch whose root is known.
    pub rooted: BatchNumber,
    /// The last transaction that is in the object store, once an archive has said so.
    pub stored: Option<Seq>,
    /// The last transaction that every running archive has seen in the backup, once all have said so.
    pub backed_up: Option<Seq>,
    /// The size of what is not yet published.
    pub backlog_bytes: u64,
    /// The size past which new transactions are refused.
    pub backlog_budget_bytes: u64,
}

impl Overview {
    /// How long the base ledger needs for the backlog at its last pace, unless a role that drains it is missing.
    pub fn backlog_seconds(&self) -> Option<u64> {
        let of = |role| self.nodes.iter().filter(move |node| node.id.role == role);
        let is_draining = 2 * of(Role::Ledger).filter(|node| node.is_up).count() > of(Role::Ledger).count()
            && of(Role::Archive).any(|node| node.is_up)
            && of(Role::Poster).any(|node| node.report.is_ready());
        let settled = self.settled.as_ref().filter(|_| is_draining)?;
        self.backlog_bytes.checked_div(settled.drain_bytes_per_second)
    }

    /// Refuses a feature level that would stop a node which is up. One that is down stops when it returns.
    pub fn ensure_ready_for(&self, level: FeatureLevel) -> Result<(), Failure> {
        // Such a request changes nothing, or is a duplicate, which must get its first answer.
        if level <= self.progress.feature_level {
            return Ok(());
        }
        self.ensure_known(format_args!("feature level {level}"), |report| report.feature_level_max < level)
    }

    fn ensure_known(
        &self,
        what: impl std::fmt::Display,
        lacks_it: impl Fn(&Report) -> bool,
    ) -> Result<(), Failure> {
        let is_too_old = |node: &&NodeView| {
            // A sequencer that leads is known to be up before it has reported.
            node.is_up && !node.report.version.is_empty() && lacks_it(&node.report)
        };
        let names: Vec<_> = self.nodes.iter().filter(is_too_old).map(|node| node.id.to_string()).collect();
        if !names.is_empty() || lacks_it(&Report::healthy()) {
            let names = if names.is_empty() { "this gateway".to_owned() } else { names.join(", ") };
            return Err(Code::Forbidden.because(format_args!("{what} needs a later release on {names}")));
        }
        if !self.has_heard_all_reports || !self.is_connected {
            return Err(Code::Unavailable.because("this gateway does not know just now which nodes are up"));
        }
        Ok(())
    }
}

/// One node, as a gateway sees it.
#[derive(Clone, Debug)]
pub struct NodeView {
    /// Its name.
    pub id: NodeId,
    /// Whether it has reported lately.
    pub is_up: bool,
    /// Its last report. One that is down is neither ready nor a leader.
    pub report: Report,
}
