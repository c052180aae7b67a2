//! Filling holes from peers. A *hole* is an entry that failed its checksum.
//!
//! A damaged entry keeps its place, and any peer's entry of the same position replaces it. Nobody can
//! always tell a torn write from a flipped bit in a committed entry, so the log is cut at a hole only
//! when every peer that the roster awaits has said that it has no such entry. If the entry is known to have been synced, the
//! replica may have acknowledged it, so the peers must also be able to do without this disk.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_protocol::{Fatal, Io, timing::Periodic};

use crate::{
    log::{Entry, Position},
    member::Member,
    persistence::Durable,
    settings::Settings,
    wire::{EntryCopy, Peer, PeerMessage},
};

#[derive(Debug)]
pub struct Repair {
    /// The hole being asked about.
    wanted: Option<Position>,
    /// The peers that have nothing for it.
    lacking: BTreeSet<Peer>,
    ask_at: Duration,
    scrub: Periodic,
    pub repaired_count: u64,
}

impl Repair {
    pub fn new(settings: &Settings) -> Self {
        Self {
            wanted: None,
            lacking: BTreeSet::new(),
            ask_at: Duration::ZERO,
            scrub: Periodic::new(Duration::from_millis(settings.scrub_ms)),
            repaired_count: 0,
        }
    }

    /// Looks for damage, and asks about one hole. Says whether it dropped entries: the replica may have acknowledged
    /// those, so it must then recover as after a restart.
    pub fn advance(
        &mut self,
        _: &Durable,
        member: &mut Member,
        is_dispensable: bool,
        is_in_doubt: bool,
        io: &mut dyn Io,
    ) -> Result<bool, Fatal> {
        let now = member.now();
        let takes_part =
            member.raft.leader_id != raft::INVALID_ID && member.counted().contains(member.raft.id);
        if self.scrub.due(now) || takes_part && !member.log().is_scrubbed() {
            io.flush();
            member.log_mut().start_scrub(member.raft.raft_log.persisted)?;
        }
        member.log_mut().finish_scrub()?;
        let wanted = most_urgent_hole(member);
        if wanted != self.wanted {
            if let Some(hole) = wanted {
                tracing::warn!(index = hole.index, "an entry is damaged; asking peers for it");
            }
            self.wanted = wanted;
            self.lacking.clear();
            self.ask_at = now;
        }
        let Some(hole) = wanted else { return Ok(false) };
        if member.awaited().iter().all(|peer| self.lacking.contains(&peer))
            && hole.index > member.raft.raft_log.committed
            && (is_dispensable || !member.log().was_synced(hole.index))
            && !is_in_doubt
        {
            return truncate_at(member, hole).map(|()| true);
        }
        if now >= self.ask_at {
            self.ask_at = now + member.timers.timeout();
            member.broadcast(&PeerMessage::FetchEntry(hole), io);
        }
        Ok(false)
    }

    pub fn on_copy(
        &mut self,
        member: &Member,
        from: Peer,
        position: Position,
        copy: EntryCopy,
    ) -> Result<(), Fatal> {
        if self.wanted != Some(position) {
            return Ok(());
        }
        match copy {
            EntryCopy::Intact(payload) => {
                tracing::info!(index = position.index, from = %member.node_of(from), "repaired an entry");
                self.wanted = None;
                self.repaired_count += 1;
                member.log_mut().repair(&Entry { position, payload, roster: None })?;
            }
            // What one replica may prune, all may.
            EntryCopy::Pruned(index) if position.index <= member.committed() => {
                let through = index.min(member.committed());
                member.log_mut().prune(through)?
            }
            EntryCopy::Pruned(_) | EntryCopy::Nothing => _ = self.lacking.insert(from),
        }
        Ok(())
    }
}

/// Tells a peer what this replica has of one entry.
pub fn serve_entry(member: &Member, to: Peer, wanted: Position, io: &mut dyn Io) -> Result<(), Fatal> {
    let (committed, mut log) = (member.committed(), member.log_mut());
    let copy = if wanted.index <= log.pruned().index {
        EntryCopy::Pruned(log.pruned().index)
    } else if log.position(wanted.index) != Some(wanted) {
        EntryCopy::Nothing
    } else if let Some(entry) = log.read(wanted.index, wanted.index, 0)?.pop() {
        EntryCopy::Intact(entry.payload)
    } else if wanted.index > committed {
        EntryCopy::Nothing
    } else {
        // It is committed, and damaged here too. To say `Nothing` could lead the peer to drop it.
        return Ok(());
    };
    member.send(to, &PeerMessage::EntryCopy(wanted, copy), io);
    Ok(())
}

/// Holes that are not known to be committed come first, as they keep a replica from joining.
fn most_urgent_hole(member: &Member) -> Option<Position> {
    let log = member.log();
    let hole = log.holes().range(member.committed() + 1..).next().or(log.holes().first())?;
    log.position(*hole)
}

/// Cuts the log at an entry that exists nowhere.
fn truncate_at(member: &mut Member, hole: Position) -> Result<(), Fatal> {
    tracing::warn!(index = hole.index, "no peer has the damaged entry; dropping it");
    member.log_mut().truncate(hole.index)?;
    let last = member.log().last().index;
    member.raft.raft_log.persisted = last;
    member.raft.raft_log.unstable.offset = last + 1;
    member.step_down(member.raft.term);
    member.follow_roster();
    Ok(())
}
