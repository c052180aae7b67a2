//! What a gateway has heard of the rest of the cluster.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_poster::Observer;
use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time, Topology,
    api::Failure,
    archive::{ArchiveStatus, Limits},
    log::{LogIndex, SequencerStatus, receipts::Attestation},
    mirror::Publish,
    results::Progress,
    settlement::{ForkCheck, SettlementProgress},
    timing::{FAILOVER_MAX, REPORT_TIMEOUT, RESOLVER_TIMEOUT, SEQUENCER_PING_TIMEOUT},
};
use tracing::{info, warn};

use crate::{
    Settings,
    admission::Backlog,
    disk_brake::{DiskBrake, Growth},
    fork_guard::ForkGuard,
    log_end::LogEnd,
    overview::{NodeView, Overview},
    reached::{InStore, OnLedger},
    sequencers::Sequencers,
};

/// A full backlog must drain to this share of its budget before transactions are taken again, so that refusals do not
/// start and stop all the time.
const RELEASE_PERCENT: u64 = 90;
/// A poster that follows the ledger speaks at least twice in this time.
const POSTER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ClusterView {
    pub topology: Topology,
    pub sequencers: Sequencers,
    pub progress: Progress,
    pub log_end: LogEnd,
    resolver_heard_at: Option<Time>,
    /// Nothing is sent until a resolver has finished this entry.
    catch_up_to: Option<LogIndex>,
    connected_at: Time,
    logged_outage: Option<String>,
    on_ledger: OnLedger,
    poster_heard_at: Time,
    /// Present while those who tell of the ledger are silent, or out of touch with it.
    pub observer: Option<Observer>,
    pub fork_guard: ForkGuard,
    pub disk_brake: DiskBrake,
    archives: BTreeMap<NodeId, (ArchiveStatus, Time)>,
    reports: BTreeMap<NodeId, (Report, Time)>,
    keys_versions: BTreeMap<NodeId, u64>,
    /// The furthest that any archive has allowed. Work that was once done is not overdue because its disk was lost.
    limits: Option<Limits>,
    in_store: InStore,
    backlog_bytes: u64,
    /// What each resolver last took the backlog for, and when.
    resolvers_backlogs: BTreeMap<NodeId, (u64, Time)>,
    pub backlog_budget_bytes: u64,
    pub is_backlog_full: bool,
}

impl ClusterView {
    pub fn new(gateway: NodeId, topology: &Topology, settings: &Settings) -> Self {
        Self {
            topology: topology.clone(),
            sequencers: Sequencers::new(gateway, topology),
            fork_guard: ForkGuard::new(topology, settings.start_unchecked),
            backlog_budget_bytes: settings.backlog_budget_bytes,
            ..Self::default()
        }
    }

    /// True if the status names a new leader.
    pub fn on_sequencer_status(&mut self, from: NodeId, status: &SequencerStatus, now: Time) -> bool {
        let is_new = self.sequencers.on_status(from, status, now);
        if let Some(leader) = self.sequencers.leader {
            self.catch_up_to.get_or_insert(leader.committed);
        }
        if self.is_connected(now) {
            self.connected_at = now;
        }
        is_new
    }

    /// Takes a sequencer's answer to the ping that was `sent` then.
    pub fn on_pong(&mut self, from: NodeId, sent: Time, status: SequencerStatus, now: Time) {
        self.sequencers.on_pong(from, sent, status, now);
        if let Some((commit, asked_at)) =
            self.sequencers.confirmed_commit(self.log_voters(), |id| self.votes(id))
        {
            self.log_end.confirm(commit, asked_at, self.sequencers.round_trip(now).unwrap_or_default(), now);
            self.log_end.resolve(&self.progress);
        }
    }

    fn votes(&self, sequencer: NodeId) -> bool {
        self.reports
            .get(&sequencer)
            .is_none_or(|(report, _)| report.find_metric("log_is_non_voter") != Some(1.0))
    }

    /// How many sequencers vote, once the leader has reported that.
    fn log_voters(&self) -> Option<usize> {
        let (report, _) = self.reports.get(&self.sequencers.leader?.id)?;
        Some(report.find_metric("log_voters")? as usize).filter(|&voters| voters > 0)
    }

    /// Pings the sequencers if it is time, and says when it next will be.
    pub fn ping(&mut self, io: &mut dyn Io) -> Time {
        self.sequencers.ping(self.progress.executed, self.fork_guard.verdict(), io)
    }

    pub fn on_attestation(&mut self, attestation: Attestation, now: Time) {
        if self.fork_guard.has_started() {
            self.sequencers.on_receipt(attestation.receipt);
        }
        if attestation.is_checked {
            self.fork_guard.on_vouched(now);
        }
    }

    pub fn on_resolver(&mut self, now: Time) {
        self.resolver_heard_at = Some(now);
    }

    pub fn on_progress(&mut self, from: NodeId, progress: Progress, now: Time) {
        self.on_resolver(now);
        self.resolvers_backlogs.extend(progress.backlog_bytes.map(|bytes| (from, (bytes, now))));
        // One that hears no archive only adds, so the least figure is the best informed.
        let fresh = self.resolvers_backlogs.values().filter(|&&(_, at)| now < at + REPORT_TIMEOUT);
        if let Some(backlog_bytes) = fresh.map(|&(bytes, _)| bytes).min()
            && !self.has_archive(now)
        {
            self.set_backlog(backlog_bytes);
        }
        let sequenced = progress.sequenced.max(self.progress.sequenced);
        let executed = progress.executed.max(self.progress.executed);
        // A resolver that has only copied blocks so far knows no hot accounts, and must not erase the other's.
        let hottest = if progress.hottest.is_empty() { &self.progress } else { &progress }.hottest.clone();
        if progress.index >= self.progress.index {
            if let (None, Some(batch)) = (self.progress.halted, progress.halted) {
                warn!(batch = batch.0, "a challenge was upheld: refusing new transactions for good");
            }
            self.progress = progress;
        }
        self.progress.hottest = hottest;
        self.progress.sequenced = sequenced;
        self.progress.executed = executed;
        self.log_end.resolve(&self.progress);
    }

    /// An answer may tell of this before any resolver's progress does.
    pub fn note_executed(&mut self, seq: Seq) {
        self.progress.executed = self.progress.executed.max(seq);
    }

    pub fn on_settled(&mut self, settled: SettlementProgress) {
        self.on_ledger.hear(settled);
    }

    pub fn on_posters_check(&mut self, check: ForkCheck, now: Time) {
        if !check.is_stale {
            (self.poster_heard_at, self.observer) = (now, None);
        }
        self.fork_guard.on_check(check);
    }

    /// Reads the base ledger itself while no poster says what is there. Returns when to be called again.
    pub fn observe_ledger(&mut self, gateway: NodeId, io: &mut dyn Io) -> Time {
        if self.topology.of(Role::Ledger).next().is_none() {
            return Time::MAX;
        }
        let begins_at = self.poster_heard_at + POSTER_TIMEOUT;
        if io.now() < begins_at {
            return begins_at;
        }
        let observer = self.observer.get_or_insert_with(|| Observer::new(gateway, &self.topology));
        let (wake, settled, check) = (observer.advance(io), observer.progress(), observer.fork_check());
        settled.into_iter().for_each(|settled| self.on_settled(settled));
        check.into_iter().for_each(|check| self.fork_guard.on_check(check));
        wake
    }

    /// The backlog is what the archive that has come furthest says it is.
    pub fn on_archive_status(&mut self, from: NodeId, status: ArchiveStatus, now: Time) {
        self.archives.insert(from, (status, now));
        self.limits = self.limits.into_iter().chain(status.limits).reduce(|one, other| Limits {
            by_restart: one.by_restart.max(other.by_restart),
            by_store: one.by_store.max(other.by_store),
        });
        let fresh = self.archives.iter().filter(|(_, (_, heard_at))| now < *heard_at + REPORT_TIMEOUT);
        self.in_store.hear(from, &status, fresh.clone().map(|(&id, _)| id));
        let knowing =
            fresh.filter_map(|(_, (it, heard_at))| Some((it.stored.seq, *heard_at, it.backlog_bytes?)));
        self.set_backlog(knowing.max().map_or(self.backlog_bytes, |(.., bytes)| bytes));
    }

    fn set_backlog(&mut self, backlog_bytes: u64) {
        self.backlog_bytes = backlog_bytes;
        let percent = if self.is_backlog_full { RELEASE_PERCENT } else { 100 };
        let budget_bytes = self.backlog_budget_bytes;
        let is_full = backlog_bytes > budget_bytes.saturating_mul(percent) / 100;
        match (std::mem::replace(&mut self.is_backlog_full, is_full), is_full) {
            (false, true) => {
                warn!(backlog_bytes, budget_bytes, "the backlog is full: refusing new transactions")
            }
            (true, false) => {
                info!(backlog_bytes, budget_bytes, "the backlog has drained: taking transactions again")
            }
            _ => {}
        }
    }

    /// Whether no archive can tell the backlog yet, and all that have an estimate put it over the budget.
    pub fn may_backlog_be_full(&self, now: Time) -> bool {
        let fresh = self.archives.values().filter(|(_, heard_at)| now < *heard_at + REPORT_TIMEOUT);
        fresh.clone().all(|(status, _)| status.backlog_bytes.is_none())
            && fresh.filter_map(|(status, _)| status.backlog_bytes_max).min()
                > Some(self.backlog_budget_bytes)
    }

    /// Whether the mirrors are to take the backlog over. At half the budget no broker is over its share yet.
    pub fn is_overflowing(&self) -> bool {
        self.topology.publish == Publish::Overflow && self.backlog_bytes > self.backlog_budget_bytes / 2
    }

    /// Why the disks have no room for a job, if they have none.
    pub fn lack_of_room(&self, growth: Growth, now: Time) -> Option<Failure> {
        let archive = |id| self.archives.get(&id).filter(|(_, heard_at)| now < *heard_at + REPORT_TIMEOUT);
        let is_up = |id| archive(id).is_some() || self.sequencers.is_up(id, now) && self.votes(id);
        let is_store_away =
            || self.topology.of(Role::Archive).filter_map(archive).all(|(status, _)| status.backup.is_none());
        self.disk_brake.refusal(growth, &self.topology, || self.log_voters(), is_up, is_store_away, now)
    }

    pub fn has_archive(&self, now: Time) -> bool {
        self.archives.values().any(|(_, heard_at)| now < *heard_at + REPORT_TIMEOUT)
    }

    pub fn backlog(&self) -> Backlog {
        Backlog {
            bytes: self.backlog_bytes,
            published: self.on_ledger.stages().map_or(Seq(0), |settled| settled.certified),
            executed: self.progress.executed,
            limits: self.limits,
        }
    }

    /// Notes which changes to the keys a gateway knows, and gives the least that any knows which is up.
    pub fn on_keys_version(&mut self, gateway: NodeId, version: u64, now: Time) -> u64 {
        self.keys_versions.insert(gateway, version);
        let is_up =
            |id: &NodeId| self.reports.get(id).is_some_and(|&(_, heard_at)| now < heard_at + REPORT_TIMEOUT);
        let up = self.topology.of(Role::Gateway).filter(is_up);
        up.map(|id| self.keys_versions.get(&id).copied().unwrap_or(0)).fold(u64::MAX, u64::min)
    }

    /// The latest version of the keys that is known to exist. Other gateways' word counts only for lack of a better one, or
    /// one of them could stop all reads.
    pub fn heard_keys_version(&self, now: Time) -> u64 {
        let hearsay = self.keys_versions.values().copied().filter(|_| !self.is_connected(now));
        hearsay.fold(self.progress.keys_version, u64::max)
    }

    /// Whether a resolver, or else the gateway that took it, would tell this `gateway` of a revocation.
    pub fn hears_of_revocations(&self, gateway: NodeId, now: Time) -> bool {
        let is_heard = |id| self.reports.get(&id).is_some_and(|&(_, at)| now < at + REPORT_TIMEOUT);
        self.has_resolver(now) || self.topology.of(Role::Gateway).all(|id| id == gateway || is_heard(id))
    }

    /// Whether a leader is in touch, and has committed nothing after this entry.
    pub fn log_ends_by(&self, index: LogIndex, now: Time) -> bool {
        self.sequencers.present_head(now).is_some_and(|head| head <= index)
    }

    pub fn on_report(&mut self, from: NodeId, report: Report, now: Time) {
        self.fork_guard.on_report(from, &report, now);
        self.reports.insert(from, (report, now));
    }

    pub fn committed(&self) -> LogIndex {
        self.sequencers.leader.map_or(LogIndex(0), |leader| leader.committed)
    }

    /// Sends nothing more until the resolvers have worked off what is in the log now.
    pub fn await_resolvers(&mut self) {
        self.catch_up_to = self.catch_up_to.max(Some(self.committed()));
    }

    /// Whether a bundle proposed now can be expected to be committed, however long it may then wait to be executed.
    pub fn has_log(&self, now: Time) -> bool {
        self.sequencers.reachable_leader(now, SEQUENCER_PING_TIMEOUT).is_some()
            && self.fork_guard.objection().is_none()
    }

    /// Whether it can be expected to get its answer too.
    pub fn is_connected(&self, now: Time) -> bool {
        self.has_log(now)
            && self.resolver_heard_at.is_some_and(|heard_at| now <= heard_at + RESOLVER_TIMEOUT)
            && self.catch_up_to.is_some_and(|index| self.progress.index >= index)
    }

    /// What is missing, if it has been missing for longer than a failover takes.
    pub fn outage(&self, now: Time) -> Option<String> {
        if self.is_connected(now) || now < self.connected_at + FAILOVER_MAX {
            None
        } else if let Some(fork) = self.fork_guard.evidence() {
            Some(fork.into())
        } else if self.sequencers.reachable_leader(now, FAILOVER_MAX / 2).is_none() {
            Some(self.sequencers.explain_outage(now))
        } else {
            let objection = self.fork_guard.objection();
            Some(objection.unwrap_or("this gateway reaches no resolver that has caught up").into())
        }
    }

    /// The outage as it concerns the venue's urgent requests. They need only the log, since a stall of execution is when they
    /// are needed most.
    pub fn outage_of_log(&self, now: Time) -> Option<String> {
        let has_leader = self.sequencers.reachable_leader(now, FAILOVER_MAX / 2).is_some();
        self.outage(now).filter(|_| !has_leader || self.fork_guard.objection().is_some())
    }

    /// Why not even the past may be told, if it may not. An older copy would also let in keys that were revoked since.
    pub fn doubt(&self, now: Time) -> Option<String> {
        let is_contradicted = self.sequencers.are_contradicted(now);
        self.fork_guard
            .doubt()
            .map(String::from)
            .or_else(|| is_contradicted.then(|| self.sequencers.explain_outage(now)))
    }

    /// Logs the beginning and the end of an outage.
    pub fn log_outage(&mut self, now: Time) {
        let outage = self.outage(now);
        match &outage {
            _ if outage == self.logged_outage => return,
            Some(cause) => warn!(cause, "unavailable: refusing new transactions"),
            None => info!("available again"),
        }
        self.logged_outage = outage;
    }

    /// The outage that was last logged.
    pub fn known_outage(&self) -> Option<&str> {
        self.logged_outage.as_deref()
    }

    /// Whether a resolver may yet answer a read.
    pub fn has_resolver(&self, now: Time) -> bool {
        now < self.resolver_heard_at.unwrap_or_default() + FAILOVER_MAX
    }

    /// Whether a leader has been heard, or would have been by now if there were one.
    pub fn has_listened(&self, now: Time) -> bool {
        self.sequencers.leader.is_some() || now > FAILOVER_MAX / 2
    }

    pub fn overview(&self, now: Time) -> Overview {
        let leader = self.sequencers.reachable_leader(now, FAILOVER_MAX / 2);
        let view = |&id: &NodeId| {
            let (mut report, heard_at) = self.reports.get(&id).cloned().unwrap_or_default();
            let has_reported = self.reports.contains_key(&id) && now < heard_at + REPORT_TIMEOUT;
            let is_up = has_reported || leader == Some(id);
            report = report.not_ready_if(!is_up, "it has stopped reporting");
            report.leader =
                if id.role == Role::Sequencer { leader == Some(id) } else { report.leader && is_up };
            NodeView { id, is_up, report }
        };
        Overview {
            nodes: self.topology.nodes.iter().map(view).collect(),
            shards: self.topology.shards,
            publish: self.topology.publish,
            has_heard_all_reports: now > REPORT_TIMEOUT,
            is_connected: self.is_connected(now),
            outage: self.outage(now),
            progress: self.progress.clone(),
            settled: self.on_ledger.stages(),
            rooted: self.archives.values().map(|(status, _)| status.rooted).max().unwrap_or_default(),
            stored: self.in_store.stored(),
            backed_up: self.in_store.backed_up,
            backlog_bytes: self.backlog_bytes,
            backlog_budget_bytes: self.backlog_budget_bytes,
        }
    }
}

#[test]
fn a_resolver_that_hears_no_archive_does_not_fill_the_backlog_while_another_knows_better() {
    let settings = Settings { backlog_budget_bytes: 100, ..Settings::default() };
    let mut view =
        ClusterView::new(NodeId { role: Role::Gateway, index: 0 }, &Topology::default(), &settings);
    let mut hear = |index, bytes, seconds| {
        let progress = Progress { backlog_bytes: Some(bytes), ..Progress::default() };
        view.on_progress(NodeId { role: Role::Resolver, index }, progress, Time::from_secs(seconds));
        view.is_backlog_full
    };
    assert_eq!([hear(1, 10, 10), hear(0, 500, 10), hear(0, 500, 20)], [false, false, true]);
}

#[test]
fn room_on_sequencers_that_do_not_vote_yet_does_not_release_the_brake() {
    let nodes = Vec::from_iter((0..5).map(|index| NodeId { role: Role::Sequencer, index }));
    let topology = Topology { nodes: nodes.clone(), ..Topology::default() };
    let mut view =
        ClusterView::new(NodeId { role: Role::Gateway, index: 0 }, &topology, &Settings::default());
    for &id in &nodes {
        view.sequencers.on_pong(id, Time::ZERO, SequencerStatus::default(), Time::ZERO);
        view.on_report(id, Report::healthy().gauge("log_is_non_voter", "", id.index >= 3), Time::ZERO);
    }
    for (id, brakes) in [(nodes[0], false), (nodes[1], true)] {
        let status = SequencerStatus { leader: Some(nodes[2]), ..SequencerStatus::default() };
        view.on_sequencer_status(nodes[2], &status, Time::ZERO);
        view.on_report(nodes[2], Report::healthy().gauge("log_voters", "", 3u64), Time::ZERO);
        view.disk_brake.on_warning(id, keelhaul_protocol::Room::Spent, Time::ZERO);
        assert_eq!(view.lack_of_room(Growth::Urgent, Time::ZERO).is_some(), brakes);
    }
    // A leader that has yet to report has neither gauge.
    view.on_report(nodes[2], Report::healthy(), Time::ZERO);
    assert!(view.lack_of_room(Growth::Urgent, Time::ZERO).is_some());
}
