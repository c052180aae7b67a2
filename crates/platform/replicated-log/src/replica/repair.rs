//! Filling holes from peers.
//!
//! A damaged entry keeps its place, and any peer's entry of the same position replaces it. Nobody can
//! tell a torn write from a flipped bit in a committed entry by looking, so the log is cut at a hole only
//! when every peer has said that it has no such entry.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_protocol::{Fatal, Io};
use raft::INVALID_ID;

use super::{Replica, persist::Durable};
use crate::{
    log::{Entry, Position},
    recovery::Recovery,
    timers::Every,
    wire::{Holding, Letter, Peer},
};

#[derive(Debug, Default)]
pub struct Repair {
    /// The hole being asked about, and the peers that have nothing for it.
    wanted: Option<Position>,
    lacking: BTreeSet<Peer>,
    ask: Every,
    scrub: Every,
    pub mended: u64,
}

impl Replica {
    /// Looks for damage, and asks about one hole.
    pub(super) fn repair(&mut self, _: &Durable, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = self.timers.now();
        if self.repair.scrub.is_due(now, Duration::from_millis(self.settings.scrub_ms)) {
            io.flush();
            self.log_mut().scrub()?;
        }
        let wanted = self.most_urgent_hole();
        if wanted != self.repair.wanted {
            wanted.inspect(|hole| {
                tracing::warn!(index = hole.index, "an entry is damaged; asking peers for it")
            });
            self.repair.wanted = wanted;
            self.repair.lacking.clear();
            self.repair.ask.hasten();
        }
        let Some(hole) = wanted else { return Ok(()) };
        if self.repair.lacking.len() == self.peers.len() && hole.index > self.raft.raft_log.committed {
            return self.abandon(hole, io);
        }
        if self.repair.ask.is_due(now, self.timers.timeout()) {
            self.broadcast(&Letter::WantEntry(hole), io);
        }
        Ok(())
    }

    pub(super) fn show_holding(&mut self, to: Peer, wanted: Position, io: &mut dyn Io) -> Result<(), Fatal> {
        let mut log = self.log_mut();
        let holding = if wanted.index <= log.pruned().index {
            Holding::Pruned
        } else if log.position(wanted.index) != Some(wanted) {
            Holding::Nothing
        } else if let Some(entry) = log.read(wanted.index, wanted.index, 0)?.pop() {
            Holding::Intact(entry.payload)
        } else if wanted.index > self.committed().0 {
            Holding::Nothing
        } else {
            return Ok(());
        };
        self.send(to, &Letter::Holding(wanted, holding), io);
        Ok(())
    }

    pub(super) fn hear_holding(
        &mut self,
        from: Peer,
        position: Position,
        holding: Holding,
    ) -> Result<(), Fatal> {
        if self.repair.wanted != Some(position) {
            return Ok(());
        }
        match holding {
            Holding::Intact(payload) => {
                self.repair.wanted = None;
                self.repair.mended += 1;
                self.log_mut().mend(&Entry { position, payload })?;
            }
            Holding::Pruned if position.index <= self.committed().0 => {
                self.log_mut().prune(position.index)?
            }
            Holding::Pruned | Holding::Nothing => drop(self.repair.lacking.insert(from)),
        }
        Ok(())
    }

    /// Holes that are not known to be committed come first, as they keep a replica from joining.
    fn most_urgent_hole(&self) -> Option<Position> {
        let log = self.log();
        let hole = log.holes().range(self.committed().0 + 1..).next().or(log.holes().first())?;
        log.position(*hole)
    }

    /// Cuts the log at an entry that exists nowhere. That is forgetting, so a new life begins.
    fn abandon(&mut self, hole: Position, io: &mut dyn Io) -> Result<(), Fatal> {
        tracing::warn!(index = hole.index, "no peer has the damaged entry; dropping it");
        self.log_mut().truncate(hole.index)?;
        let last = self.log().last().index;
        (self.raft.raft_log.persisted, self.raft.raft_log.unstable.offset) = (last, last + 1);
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.recovery = Some(Recovery::default());
        self.life = None;
        self.begin_turn(io);
        Ok(())
    }
}
