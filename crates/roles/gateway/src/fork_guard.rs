//! Keeps a gateway from serving a history that the base ledger contradicts.
//!
//! If every disk of the venue is put back to an earlier copy, nothing inside the cluster can tell: only the base
//! ledger remembers more. The archives compare the two, or the gateway itself while none is in touch. A gateway
//! that has just started waits for the finding before it serves. The sequencers remember the verdict while the log runs on.
//! So an outage of the ledger stops no venue that is running, but holds back one in which no node remembers a finding.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    NodeId, Report, Role, Time, Topology,
    settlement::{Finding, ForkCheck},
    timing::RESOLVER_TIMEOUT,
};

/// After a start, the ledger has this long to answer before any weaker evidence will do.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct ForkGuard {
    may_start_unchecked: bool,
    /// Whether the wait that follows a start is over.
    has_started: bool,
    /// The latest finding.
    check: Option<ForkCheck>,
    /// Proof that history was lost. It stands until this gateway restarts.
    fork: Option<String>,
    /// What each resolver last said that it has executed, and when. Unlike the gateway's other view of that, this
    /// goes back if the resolvers are restored while the gateway keeps running.
    resolvers: BTreeMap<NodeId, (Seq, Time)>,
    /// The last transaction that was both executed here and on the ledger.
    anchored: Seq,
    /// Where the log was seen to end, if that was short of the ledger. Until then the nodes may only be catching up.
    short_end: Option<Seq>,
    /// Whether the resolvers that are in touch have yet to reach the ledger's newest header.
    is_behind_ledger: bool,
    /// Whether a sequencer or another gateway has said that this is no cold start.
    is_vouched_for: bool,
    ledger_leader_heard_at: Time,
    /// Why nothing may be served, as of the last update.
    objection: Option<String>,
}

impl ForkGuard {
    pub fn new(topology: &Topology, may_start_unchecked: bool) -> Self {
        let has_started = topology.of(Role::Ledger).next().is_none();
        let mut guard = Self { may_start_unchecked, has_started, ..Self::default() };
        guard.update(Time::ZERO);
        guard
    }

    pub fn on_check(&mut self, check: ForkCheck) {
        if check.finding == Finding::Different && self.fork.is_none() {
            self.fork = check.objection(false);
        }
        if !check.is_stale || self.check.is_none_or(|known| known.seq <= check.seq) {
            self.check = Some(check);
        }
    }

    /// Takes the finding of a node that may not stop the venue. A match lets a gateway start while the archives are down.
    pub fn on_hearsay(&mut self, check: ForkCheck) {
        if !self.has_started && self.check.iter().chain([&check]).all(|it| it.finding == Finding::Same) {
            self.on_check(check);
        }
    }

    pub fn on_progress(&mut self, resolver: NodeId, executed: Seq, now: Time) {
        self.resolvers.insert(resolver, (executed, now));
    }

    /// Notes that a resolver has executed the whole log, and how far that took it.
    pub fn on_end_of_log(&mut self, executed: Seq) {
        self.short_end = self.check.is_some_and(|check| executed < check.seq).then_some(executed);
    }

    pub fn on_report(&mut self, from: NodeId, report: &Report, now: Time) {
        if from.role == Role::Gateway && report.is_ready() {
            self.on_vouched(now);
        } else if from.role == Role::Ledger && report.leader {
            self.ledger_leader_heard_at = now;
        }
    }

    /// Takes another node's word that the history is checked. It counts only if it can be acted on at once, since the
    /// venue may be put back while this gateway waits for the ledger.
    pub fn on_vouched(&mut self, now: Time) {
        self.is_vouched_for = now >= LEDGER_TIMEOUT;
    }

    /// Notes that the log gave out a sequence number for the second time. Only a gateway that kept running while
    /// the other nodes were restored can see that.
    pub fn note_reused(&mut self, seq: Seq) {
        self.fork.get_or_insert_with(|| {
            format!("the log gave out sequence number {seq} twice, so it was restored from an earlier copy")
        });
    }

    /// Decides whether the gateway may serve.
    pub fn update(&mut self, now: Time) {
        let live = self.resolvers.values().filter(|(_, heard_at)| now <= *heard_at + RESOLVER_TIMEOUT);
        let executed = live.map(|&(executed, _)| executed).max();
        self.is_behind_ledger =
            executed.zip(self.check).is_some_and(|(executed, check)| executed < check.seq);
        // With no resolver in touch the gateway cannot serve anyway, and has a better reason to give.
        let executed = executed.unwrap_or(self.anchored);
        if let Some(check) = self.check {
            self.anchored = self.anchored.max(check.seq.min(executed));
        }
        self.has_started = self.has_started || self.may_start(executed, now);
        self.objection = match self.check {
            _ if self.fork.is_some() => self.fork.clone(),
            // If the log reaches that far, then it is only the archives that lag.
            Some(check) if check.finding == Finding::Missing && executed < check.seq => {
                check.objection(self.short_end == Some(executed))
            }
            _ if executed < self.anchored => Some(format!(
                "no resolver has executed transaction {}, which is on the base ledger",
                self.anchored
            )),
            _ if self.has_started => None,
            _ => Some("waiting for this venue's history to be checked against the base ledger".to_owned()),
        };
    }

    fn may_start(&self, executed: Seq, now: Time) -> bool {
        if let Some(check) =
            self.check.filter(|check| check.finding == Finding::Same && executed >= check.seq)
        {
            // An old header proves little, so the gateway first gets the time to find a newer one.
            return !check.is_stale || now >= LEDGER_TIMEOUT;
        }
        let is_ledger_away = now >= self.ledger_leader_heard_at + LEDGER_TIMEOUT;
        self.is_vouched_for || is_ledger_away && self.may_start_unchecked && self.check.is_none()
    }

    /// Whether it has ever let the gateway serve.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Whether the history has passed the check or failed it, if either is known.
    pub fn verdict(&self) -> Option<bool> {
        // That emptied archives lack a header must not make the sequencers forget the verdict for which this gateway waits.
        let is_only_waiting = !self.has_started && self.fork.is_none() && !self.is_behind_ledger;
        if self.evidence().is_some() && !is_only_waiting {
            Some(false)
        } else {
            self.objection.is_none().then_some(true)
        }
    }

    /// Why the gateway may not serve, if it may not.
    pub fn objection(&self) -> Option<&str> {
        self.objection.as_deref()
    }

    /// The objection, if it rests on evidence and is not just the wait after a start.
    pub fn evidence(&self) -> Option<&str> {
        let is_missing = self.check.is_some_and(|check| check.finding == Finding::Missing);
        if self.fork.is_some() || is_missing { self.objection() } else { None }
    }

    /// Why not even the past may be told, if it may not: it is unchecked, or it failed the check.
    pub fn doubt(&self) -> Option<&str> {
        if self.has_started { self.evidence() } else { self.objection() }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::settlement::BatchNumber;

    use super::*;

    const LATER: Time = LEDGER_TIMEOUT.saturating_mul(2);

    fn guard() -> ForkGuard {
        let nodes = (0..3).map(|index| NodeId { role: Role::Ledger, index }).collect();
        ForkGuard::new(&Topology { nodes, ..Topology::default() }, false)
    }

    fn serves(guard: &mut ForkGuard, executed: u64, now: Time) -> bool {
        guard.on_progress(NodeId { role: Role::Resolver, index: 0 }, Seq(executed), now);
        guard.update(now);
        guard.objection().is_none()
    }

    fn check(finding: Finding) -> ForkCheck {
        ForkCheck { batch: BatchNumber(3), seq: Seq(100), finding, is_stale: false }
    }

    #[test]
    fn a_start_waits_for_a_match_and_for_the_log_to_reach_it() {
        let mut guard = guard();
        assert!(!serves(&mut guard, 100, Time::ZERO));
        guard.on_check(check(Finding::Same));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(serves(&mut guard, 100, LATER));
    }

    #[test]
    fn the_past_is_in_doubt_until_it_is_checked_and_after_it_fails_but_not_while_resolvers_lag() {
        let mut guard = guard();
        assert!(guard.doubt().is_some());
        guard.on_check(check(Finding::Same));
        assert!(serves(&mut guard, 100, LATER));
        assert!(!serves(&mut guard, 99, LATER));
        assert_eq!(guard.doubt(), None);
        guard.on_check(check(Finding::Missing));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(guard.doubt().is_some());
    }

    #[test]
    fn without_the_ledger_a_start_needs_an_operators_word_or_another_gateway_serving() {
        assert!(serves(&mut ForkGuard { may_start_unchecked: true, ..guard() }, 0, LATER));
        let mut guard = guard();
        assert!(!serves(&mut guard, 0, LATER));
        guard.on_report(NodeId { role: Role::Gateway, index: 1 }, &Report::healthy(), LATER);
        assert!(serves(&mut guard, 0, LATER));
    }

    #[test]
    fn an_operators_word_does_not_skip_the_check_while_the_ledger_is_up() {
        let mut guard = ForkGuard { may_start_unchecked: true, ..guard() };
        guard.on_report(NodeId { role: Role::Ledger, index: 0 }, &Report::healthy().leading(true), LATER);
        assert!(!serves(&mut guard, 0, LATER));
        assert!(serves(&mut guard, 0, 2 * LATER));
    }

    #[test]
    fn a_gateway_that_was_ready_before_the_wait_ended_starts_no_other() {
        let mut guard = guard();
        guard.on_report(NodeId { role: Role::Gateway, index: 1 }, &Report::healthy(), LEDGER_TIMEOUT / 10);
        assert!(!serves(&mut guard, 0, LEDGER_TIMEOUT));
    }

    #[test]
    fn resolvers_that_go_back_behind_the_ledger_stop_a_gateway_before_any_poster_notices() {
        let mut guard = guard();
        guard.on_check(check(Finding::Same));
        assert!(serves(&mut guard, 150, Time::ZERO));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(serves(&mut guard, 100, LATER));
    }

    #[test]
    fn a_recovery_is_advised_only_once_the_log_is_known_to_be_short() {
        let mut guard = guard();
        guard.on_end_of_log(Seq(99));
        guard.on_check(check(Finding::Missing));
        guard.update(LATER);
        assert!(!guard.objection().unwrap().contains("recover"));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(!guard.objection().unwrap().contains("recover"));
        guard.on_end_of_log(Seq(99));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(guard.objection().unwrap().contains("keelhaul recover"));
    }

    #[test]
    fn a_header_that_the_archives_lack_fails_the_check_at_a_start_only_if_the_log_is_short() {
        for (executed, verdict) in [(99, Some(false)), (100, None)] {
            let mut guard = guard();
            guard.on_check(check(Finding::Missing));
            guard.update(LATER);
            assert_eq!(guard.verdict(), None, "no resolver has been heard");
            assert!(!serves(&mut guard, executed, LATER));
            assert_eq!(guard.verdict(), verdict);
            guard.on_vouched(LATER);
            assert_eq!(serves(&mut guard, executed, LATER), verdict.is_none());
        }
    }

    #[test]
    fn archives_that_lag_stop_nothing_but_a_short_log_or_a_fork_does() {
        let mut guard = ForkGuard { may_start_unchecked: true, ..guard() };
        assert!(serves(&mut guard, 0, LATER));
        guard.on_check(check(Finding::Missing));
        assert!(!serves(&mut guard, 99, LATER));
        assert!(serves(&mut guard, 100, LATER));
        guard.on_check(check(Finding::Different));
        guard.on_check(check(Finding::Missing));
        assert!(!serves(&mut guard, 100, LATER));
    }
}
