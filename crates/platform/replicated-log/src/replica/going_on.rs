//! When a replica may go on: what its owner and the archives have against its log, and when it needs a new epoch.
//!
//! It needs one whenever a replica that it has not heard may hold more than it does, or may still commit: for a cold start
//! without some voter, to count an excused one on an operator's word, and as a leader whose epoch the archives have ended.

use keelhaul_protocol::{
    Fatal, Io, NodeId,
    epochs::{Answer, Epoch},
    log::{LogIndex, Outage, OutageKind},
};

use super::Replica;
use crate::{log::Position, member::peer_of, persistence::Durable};

/// What an owner has against going on from the log that ended here.
pub struct Review {
    last: Position,
    objection: Option<Outage>,
}

impl Replica {
    /// Holds a cold start or a new epoch back for this reason, or with `None` lets one go ahead from the log as it is now.
    /// That has no bearing on joining a majority that is at work. An owner that never calls this has only the archives' floors.
    pub fn object_to_cold_start(&mut self, objection: Option<Outage>) {
        self.review = Some(Review { last: self.member.log().last(), objection });
    }

    /// Whether its owner should look at its log, as it may be about to start cold or to enter a new epoch.
    pub fn needs_review(&self) -> bool {
        self.outage().is_some() || self.is_ordered_on || self.epochs.is_opposed() || self.epochs.is_claiming()
    }

    /// Learns how far the witnesses show that the log may have been pruned. In a cold start, no log gives way to one that is pruned further.
    pub fn note_witnessed(&mut self, through: LogIndex) {
        self.member.witnessed = through.0;
    }

    /// Takes in an archive's answer. Returns whether that completes a promise, after which its owner must look at the log again.
    pub fn hear_archive(&mut self, archive: NodeId, answer: &Answer, io: &mut dyn Io) -> bool {
        self.begin_turn(io);
        let is_promised = self.epochs.hear(archive, answer, &self.member);
        if self.epochs.is_claiming() {
            self.learn_of_claimants();
        }
        if is_promised && self.review.is_some() {
            self.object_to_cold_start(Some(OutageKind::Unwitnessed.into()));
        }
        is_promised
    }

    /// Learns whether its owner lacks what an archive has seen committed, whatever the log's terms say.
    pub fn note_lacked_floor(&mut self, archive: Option<NodeId>) {
        self.epochs.contradicted_by = archive;
    }

    /// Whether it leads, but in an epoch that is over, or from a log that lacks a floor.
    pub fn is_opposed(&self) -> bool {
        self.epochs.is_opposed()
    }

    /// What speaks against going on from this log.
    pub(super) fn objection(&self) -> Option<Outage> {
        let Some(review) = &self.review else {
            return self
                .epochs
                .objection(&self.member, (self.silent() & self.member.roster.voters).is_empty());
        };
        let log = self.member.log();
        // A log that held all that it had to still does once it has grown. Otherwise the owner has yet to look at it.
        let has_only_grown =
            review.objection.is_none() && log.position(review.last.index) == Some(review.last);
        if review.last != log.last() && !has_only_grown {
            return Some(OutageKind::Unwitnessed.into());
        }
        review.objection.clone().or_else(|| {
            let peer =
                self.recovery.as_ref()?.would_erase(&self.member).find(|&peer| self.has_answered(peer))?;
            Some(OutageKind::Estranged { peer: self.member.node_of(peer), index: self.pruned() }.into())
        })
    }

    /// The archives whose promise it waits for, if it does.
    pub(super) fn awaited_promise(&self) -> Option<Outage> {
        self.epochs
            .is_claiming()
            .then(|| Outage { kind: OutageKind::Unwitnessed, waiting_for: self.epochs.awaited() })
    }

    /// Why it must not stand for election. A log that lacks a committed entry could win only among others that have lost it.
    pub(super) fn bar(&self) -> Option<Outage> {
        let lacked_floor = self.epochs.lacked_floor(&self.member).map(Outage::from);
        lacked_floor.or_else(|| {
            self.epochs.is_fenced(&self.member).then(|| self.objection())?.filter(|it| it.kind.is_lasting())
        })
    }

    /// Joins, enters a new epoch or resigns, if it is time to. Returns whether it did.
    pub(super) fn go_on(&mut self, durable: &Durable) -> Result<bool, Fatal> {
        let member = &self.member;
        if self.recovery.as_ref().is_some_and(|recovery| recovery.may_join(durable, member)) {
            return self.join().map(|()| true);
        }
        if self.leader().is_some() && self.outage().is_none() {
            (self.is_ordered_on, self.epochs.accepts_loss) = (false, false);
        }
        let starts_cold = self.recovery.as_ref().is_some_and(|recovery| recovery.may_start_cold(member));
        let overrules =
            self.is_ordered_on && (self.epochs.accepts_loss || !self.attendance.stand_ins(member).is_empty());
        let is_opposed = self.epochs.is_long_opposed(member);
        let needs_epoch = match &self.recovery {
            Some(recovery) => starts_cold && (recovery.is_partial() || self.epochs.accepts_loss),
            None => overrules || is_opposed,
        };
        if !(starts_cold || needs_epoch || self.epochs.is_claiming()) {
            return Ok(false);
        }
        let objection = self.objection();
        if let Some(bar) = self.bar().filter(|_| is_opposed) {
            tracing::error!("resigning as leader, as this replica {bar}");
            self.member.step_down(self.term());
            return Ok(true);
        }
        // A claim fences whoever leads, so none is begun for a log that could not use it.
        self.epochs.claim(needs_epoch && (objection.is_none() || self.epochs.is_claiming()), member);
        if objection.is_some() || self.recovery.is_some() && !starts_cold {
            return Ok(false);
        }
        let epoch = self.epochs.take_promised(member);
        if epoch.is_none() && (needs_epoch || !starts_cold) {
            return Ok(false);
        }
        epoch.into_iter().for_each(|epoch| self.enter(epoch));
        if starts_cold {
            self.join()?;
        }
        if starts_cold || std::mem::take(&mut self.is_ordered_on) {
            self.member.vouch_for(self.attendance.stand_ins(&self.member));
        }
        Ok(true)
    }

    /// Whoever enters an epoch must know of the lives that took the earlier ones. Its peers then learn of them with its term.
    fn learn_of_claimants(&mut self) {
        for replica in self.peers().into_iter().chain([self.member.id]) {
            if let Some(life) = self.epochs.claimants.life_of(replica) {
                self.member.lives.note(peer_of(replica), life.into());
            }
        }
    }

    fn enter(&mut self, epoch: Epoch) {
        tracing::warn!(%epoch, "the archives have promised a new epoch, and this log holds their floor");
        if self.term() < epoch.first_term() {
            self.member.step_down(epoch.first_term());
            self.election.on_join(&self.member);
        }
    }
}
