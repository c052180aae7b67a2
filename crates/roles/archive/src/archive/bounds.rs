//! What the gateways hold the venue to: how far the sequence may go, and how much waits for the base ledger.
//!
//! An archive that has lost its disk can tell neither from its files, so it also goes by what the base ledger claims.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{archive::Limits, log::LogIndex};

use super::Archive;

/// An archive that has heard nothing of settlement for this long after its start goes by what it had saved.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// How far the base ledger says that the venue has come. It may be unchecked, so it steers only admission.
#[derive(Clone, Copy)]
pub(super) struct Claims {
    anchored: Seq,
    published: Seq,
}

impl Archive {
    /// Learns the last transactions that the base ledger claims to be anchored and published.
    pub fn hear_claims(&mut self, anchored: Seq, published: Seq) {
        self.claims = Some(Claims { anchored, published });
    }

    /// Whether its files end far before the log does, or may do so because it has none.
    fn lacks_history(&self) -> bool {
        let stored = self.storage.position().index;
        self.log_pruned.map_or(stored == LogIndex(0), |pruned| pruned > stored) || self.spooled().is_some()
    }

    /// Any amount may have been published while it was down. To count that would refuse brokers, or call for a certificate.
    pub(super) fn backlog_bytes(&self) -> Option<u64> {
        if self.lacks_history() {
            return None;
        }
        let own = self.storage.batches.backlog_bytes();
        if self.settlement.is_some() || self.age >= SETTLEMENT_TIMEOUT {
            return Some(own);
        }
        self.peers.statuses().filter_map(|(_, peer)| Some(peer.backlog_bytes?.min(own))).max()
    }

    /// The backlog by what it last knew to be published. What it has yet to store is reckoned from the spool.
    pub(super) fn backlog_bytes_max(&self) -> Option<u64> {
        let own = self.storage.batches.backlog_bytes();
        if !self.lacks_history() {
            return Some(own);
        }
        let known = self.claims.map(|claims| claims.published.max(self.storage.position().seq));
        let unknown_count = known.map(|known| self.executed.0.saturating_sub(known.0));
        Some(own + self.spool.estimate_bytes(unknown_count)?)
    }

    pub(super) fn limits(&self) -> Limits {
        let beyond = |done: Seq, factor| {
            Seq(done.0.saturating_add(self.storage.settings.unrooted_max.saturating_mul(factor)))
        };
        // A checkpoint that is not due yet must not hold up the blocks that would make it so.
        let checkpoint =
            self.compactor.task.is_busy().then_some(self.storage.checkpoints.newest.position.seq);
        // A header on the base ledger has its root, whatever has since become of the disks.
        let anchored = self.claims.map_or(Seq(0), |claims| claims.anchored);
        let by_roots = beyond(self.storage.batches.rooted_seq().max(anchored), 1);
        let by_restart = checkpoint.map_or(by_roots, |checkpoint| by_roots.min(beyond(checkpoint, 3)));
        Limits { by_restart, by_store: beyond(self.historian.stored(), 6) }
    }
}
