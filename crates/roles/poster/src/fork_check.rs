//! Checks that the headers on the base ledger are the venue's own, before anything is built on them.
//!
//! Where to go on is learnt from the ledger alone. If the venue's disks were put back to an earlier copy,
//! that place may belong to a history which the venue no longer has, and posting would put new transactions under
//! old headers. So this asks the archives for the header that holds the ledger's last anchored transaction,
//! and compares hashes.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Hash, Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    settlement::{Finding, ForkCheck},
    timing::HEALTHY_LAG_MAX,
};

use keelhaul_ledger_format::{BatchEnd, Watermarks};

/// A header that matched is checked again this often, since the archives may be restored while this node runs.
const RECHECK_PERIOD: Duration = Duration::from_secs(1);
/// A match allows posting for this long, which leaves time to try every archive.
const MATCH_LIFETIME: Duration = RECHECK_PERIOD.saturating_mul(3);

/// Compares the ledger's newest header with the archives'.
#[derive(Debug, Default)]
pub(crate) struct ForkChecker {
    archives: ReplicaClient,
    /// Where the ledger's newest header ends, and its hash.
    target: (BatchEnd, Hash),
    /// The id of the lookup that is out, unless it was for an earlier target.
    lookup_id: Option<u64>,
    /// What an archive said of the target, and when.
    finding: Option<(Finding, Time)>,
    /// The last result, which stands for health while a new tip is being checked.
    last_result: Option<ForkCheck>,
    /// When the finding last changed.
    changed_at: Time,
    /// The last finding that was sure enough to be logged.
    logged: Option<Finding>,
}

impl ForkChecker {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { archives: ReplicaClient::new(id, Role::Archive, topology), ..Self::default() }
    }

    /// Follows the ledger's tip, asks about it if need be, and says when to be called again.
    pub fn advance(&mut self, tip: &Watermarks, io: &mut dyn Io) -> Time {
        let now = io.now();
        let is_new = self.target != (tip.anchored, tip.header_hash);
        if is_new {
            self.target = (tip.anchored, tip.header_hash);
            self.lookup_id = None;
            self.finding = None;
        }
        if tip.anchored == BatchEnd::default() {
            // Any history continues an empty chain.
            self.record(Finding::Same, now);
            // The answer shows only that an archive is there.
            return self
                .archives
                .poll(io, |id| ArchiveMessage::Lookup { id, lookup: Lookup::HeaderOf(Seq(0)) });
        }
        if let Some((Finding::Same, checked_at)) = self.finding
            && now < checked_at + RECHECK_PERIOD
        {
            return checked_at + RECHECK_PERIOD;
        }
        // The next append waits for this, so a new tip does not wait for the next poll.
        if is_new || self.archives.is_due(now) {
            let lookup = Lookup::HeaderOf(tip.anchored.seq);
            self.lookup_id = Some(self.archives.send(io, |id| ArchiveMessage::Lookup { id, lookup }));
        }
        self.archives.next_wake(now)
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult, now: Time) {
        let LookupResult::HeaderOf(header) = result else { return };
        let (end, hash) = self.target;
        let finding = match header {
            // A header speaks for itself, however late it comes and whichever lookup it answers.
            Some(header) if header.hash() == hash => Finding::Same,
            Some(header) if (header.first..=header.last).contains(&end.seq) => Finding::Different,
            None if self.lookup_id == Some(id) => Finding::Missing,
            None if end == BatchEnd::default() => return self.archives.on_response_or_rotate(id, false),
            _ => return,
        };
        self.archives.on_response_or_rotate(id, finding == Finding::Same);
        // One archive that lags does not undo what another has just shown.
        let is_known = self.is_safe_to_post(now) || matches!(self.finding, Some((Finding::Different, _)));
        if finding != Finding::Missing || !is_known {
            self.record(finding, now);
        }
    }

    fn record(&mut self, finding: Finding, now: Time) {
        self.finding = Some((finding, now));
        if self.last_result.is_none_or(|previous| previous.finding != finding) {
            self.changed_at = now;
        }
        self.last_result = self.result();
        // An archive that was cut off takes itself to be current for a while, and so denies a header that it will yet have.
        let is_sure = finding != Finding::Missing || now >= self.changed_at + HEALTHY_LAG_MAX;
        if !is_sure || self.logged.replace(finding) == Some(finding) {
            return;
        }
        match self.objection() {
            Some(objection) => tracing::error!("posting nothing: {objection}"),
            None => {
                tracing::info!(batch = self.target.0.batch.0, "the base ledger's headers are this venue's")
            }
        }
    }

    /// What is known of the ledger's newest header.
    pub fn result(&self) -> Option<ForkCheck> {
        let BatchEnd { batch, seq } = self.target.0;
        self.finding.map(|(finding, _)| ForkCheck { batch, seq, finding, is_stale: false })
    }

    /// Whether the ledger's newest header was the venue's own when last checked, however long ago.
    pub fn has_matched(&self) -> bool {
        matches!(self.finding, Some((Finding::Same, _)))
    }

    /// Whether that was recent enough to post on.
    pub fn is_safe_to_post(&self, now: Time) -> bool {
        matches!(self.finding, Some((Finding::Same, checked_at)) if now < checked_at + MATCH_LIFETIME)
    }

    /// Why the poster is not healthy, unless the last word from the archives was a match.
    pub fn objection(&self) -> Option<String> {
        match self.last_result {
            Some(check) => check.objection(false),
            None => Some("no archive has yet confirmed the base ledger's newest header".to_owned()),
        }
    }
}

#[test]
fn a_missing_header_stops_posting_at_once_but_is_no_alarm_while_an_archive_may_only_lag() {
    let mut checker = ForkChecker::default();
    for (second, finding, logged) in [
        (0, Finding::Same, Finding::Same),
        (10, Finding::Missing, Finding::Same),
        (13, Finding::Missing, Finding::Same),
        (15, Finding::Same, Finding::Same),
        (30, Finding::Missing, Finding::Same),
        (34, Finding::Missing, Finding::Missing),
        (35, Finding::Different, Finding::Different),
    ] {
        let now = Time::from_secs(second);
        checker.record(finding, now);
        assert_eq!((checker.logged, checker.is_safe_to_post(now)), (Some(logged), finding == Finding::Same));
    }
}
