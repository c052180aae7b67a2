//! Whether the archives can still follow this resolver, and what may be done when they cannot.
//!
//! The archives are *stranded* when all of them lack blocks that the resolver no longer holds, as after several have
//! lost their disks. Only executing those entries again can make the blocks again, so a resolver *rewinds*: it loads
//! an archive's older state, and follows the log from there. That is allowed only if the log still continues from
//! what the archive holds. Otherwise the resolvers' memory may be the last copy of the state, and they keep it.
//!
//! One resolver is enough for that. The other goes on serving, and lets go of the blocks that the first will make again.

use std::time::Duration;

use keelhaul_protocol::{
    NodeId, Role, Time, Topology, archive::ArchiveStatus, log::LogIndex, timing::ARCHIVE_TIMEOUT,
};

/// How long the archives must be stranded before the first resolver rewinds. The second waits twice as long, by
/// which time it has heard that the first is at work.
const STRANDED_TIMEOUT: Duration = ARCHIVE_TIMEOUT.saturating_mul(5);
/// A resolver leaves the work to the other for this long, while the archives get no block at all. It covers any start.
const HELP_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ArchiveWatch {
    archive_count: usize,
    timeout: Duration,
    /// The last entry that the sequencers' leader has pruned, and when it said so.
    pruned: Option<(LogIndex, Time)>,
    /// How far the furthest archive has come, and since when it has been stranded there.
    stranded: Option<(LogIndex, Time)>,
    /// When it last left them to the other resolver.
    helped_at: Time,
    /// Whether no archive that can be heard could give this state to a resolver that restarts.
    holds_last_copy: bool,
    /// Whether they all lack blocks that this resolver no longer holds, and the other is making those.
    pub is_helped: bool,
}

impl ArchiveWatch {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            archive_count: topology.of(Role::Archive).count(),
            timeout: STRANDED_TIMEOUT * (1 + u32::from(id.index)),
            pruned: None,
            stranded: None,
            helped_at: Time::ZERO,
            holds_last_copy: false,
            is_helped: false,
        }
    }

    pub fn hear_pruned(&mut self, pruned: LogIndex, now: Time) {
        self.pruned = Some((pruned, now));
    }

    /// Whether the log is known to hold every entry after those that an archive has.
    pub fn log_continues_from(&self, status: &ArchiveStatus, now: Time) -> bool {
        self.pruned
            .is_some_and(|(pruned, heard_at)| now < heard_at + ARCHIVE_TIMEOUT && pruned <= status.durable)
    }

    pub fn holds_last_copy(&self) -> bool {
        self.holds_last_copy
    }

    /// Looks at the archives that can be heard, and names the one to rewind to if it is time for that.
    /// The resolver still has the blocks after `buffered_after`, and another has or will make those after `in_peer`.
    pub fn review(
        &mut self,
        archives: &[(NodeId, ArchiveStatus)],
        buffered_after: LogIndex,
        in_peer: Option<LogIndex>,
        now: Time,
    ) -> Option<NodeId> {
        let furthest = archives.iter().max_by_key(|(archive, status)| (status.stored.index, *archive));
        let pruned = self.pruned.map_or(LogIndex(0), |(pruned, _)| pruned);
        let holds_last_copy = furthest.is_none_or(|(_, status)| status.stored.index < pruned);
        if holds_last_copy && !self.holds_last_copy {
            tracing::warn!(pruned = pruned.0, "it hears no archive from which the log continues");
        }
        self.holds_last_copy = holds_last_copy;

        // With most archives out of touch, one of those is likely to have the blocks.
        let hears_most = archives.len() > self.archive_count / 2;
        let behind = furthest.filter(|(_, it)| hears_most && it.stored.index < buffered_after);
        self.is_helped = behind.zip(in_peer).is_some_and(|((_, it), after)| after <= it.stored.index);
        let Some((archive, status)) = behind else {
            self.stranded = None;
            return None;
        };
        self.stranded.take_if(|(stored, _)| *stored != status.stored.index);
        let &mut (_, since) = self.stranded.get_or_insert((status.stored.index, now));
        if self.is_helped && now < since + HELP_TIMEOUT {
            self.helped_at = now;
        }
        if now < since.max(self.helped_at) + self.timeout || !self.log_continues_from(status, now) {
            return None;
        }
        self.stranded = None;
        Some(*archive)
    }
}
