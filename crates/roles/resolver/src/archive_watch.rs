//! Whether the archives can still follow this resolver, and what may be done when they cannot.
//!
//! The archives are *stranded* when all of them lack blocks that the resolver no longer holds, as after several have
//! lost their disks. Only executing those entries again can make the blocks again, so a resolver *rewinds*: it loads
//! an archive's older state, and follows the log from there. That is allowed only if the log still continues from
//! what the archive holds. Otherwise the resolvers' memory may be the last copy of the state, and they keep it.

use std::time::Duration;

use keelhaul_protocol::{
    NodeId, Role, Time, Topology, archive::ArchiveStatus, log::LogIndex, timing::ARCHIVE_TIMEOUT,
};

/// How long the archives must be stranded before the first resolver rewinds. The second waits twice as long, so that
/// it keeps its state unless the first has failed to help.
const STRANDED_TIMEOUT: Duration = ARCHIVE_TIMEOUT.saturating_mul(5);

pub(crate) struct ArchiveWatch {
    archive_count: usize,
    timeout: Duration,
    /// The last entry that the sequencers' leader has pruned, and when it said so.
    pruned: Option<(LogIndex, Time)>,
    /// How far the furthest archive has come, and since when it has been stranded there.
    stranded: Option<(LogIndex, Time)>,
    /// Whether no archive that can be heard could give this state to a resolver that restarts.
    holds_last_copy: bool,
}

impl ArchiveWatch {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            archive_count: topology.of(Role::Archive).count(),
            timeout: STRANDED_TIMEOUT * (1 + u32::from(id.index)),
            pruned: None,
            stranded: None,
            holds_last_copy: false,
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
    /// The resolver still has the blocks after `buffered_after`.
    pub fn review(
        &mut self,
        archives: &[(NodeId, ArchiveStatus)],
        buffered_after: LogIndex,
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
        let Some((archive, status)) =
            furthest.filter(|(_, it)| hears_most && it.stored.index < buffered_after)
        else {
            self.stranded = None;
            return None;
        };
        self.stranded.take_if(|(stored, _)| *stored != status.stored.index);
        let &mut (_, since) = self.stranded.get_or_insert((status.stored.index, now));
        if now < since + self.timeout || !self.log_continues_from(status, now) {
            return None;
        }
        self.stranded = None;
        Some(*archive)
    }
}
