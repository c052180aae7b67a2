//! Whether a replica takes part, what it says when it does not, and what an operator may say to that.

use keelhaul_protocol::{
    Fatal, Io,
    log::{LogIndex, Outage, OutageKind},
    timing::FAILOVER_MAX,
};

use super::Replica;
use crate::{
    member::peer_of,
    operator::{Decision, Order, Survey},
    roster::Peers,
    wire::{Peer, Stage},
};

impl Replica {
    /// Carries out an operator's order, if it is meant for this incarnation, and says how the replica stands.
    pub fn answer_operator(&mut self, order: Option<Order>, io: &mut dyn Io) -> Result<Survey, Fatal> {
        let incarnation = self.begin_turn(io);
        let order = order.filter(|order| order.incarnation == incarnation);
        if let Some(Order { decision, .. }) = order {
            tracing::warn!(?decision, "an operator has given an order");
            match decision {
                Decision::Begin => self.member.log_mut().mark_whole()?,
                Decision::BeginAmong(voters) => {
                    self.member.begin_among(voters.into_iter().map(peer_of).collect());
                    self.member.log_mut().mark_whole()?;
                }
                Decision::GoOnWithout(absent) => {
                    self.member.absent = absent.into_iter().map(peer_of).collect();
                    if self.member.log().is_filled() {
                        self.member.log_mut().mark_whole()?;
                    }
                    match &mut self.recovery {
                        Some(recovery) => recovery.is_admitted = true,
                        None => {
                            self.give_up_the_absent();
                            self.is_ordered_on = true;
                        }
                    }
                }
                Decision::AcceptLoss => self.epochs.accepts_loss = true,
                Decision::ConfirmClocks => {}
            }
        }
        let last = (self.member.log().last().term, self.last());
        Ok(Survey {
            incarnation,
            stage: match self.stage() {
                // The order to go on makes it so.
                Stage::Empty if self.member.log().is_filled() => Stage::Whole,
                stage => stage,
            },
            is_unmarked: self.member.log().is_unmarked(),
            last,
            committed: (self.committed_term(), self.committed()),
            hears: self.member.nodes_of(self.member.peers() - self.silent()),
            outage: self
                .outage()
                .or_else(|| self.leader().is_none().then(|| self.lack(OutageKind::NoLeader))),
            // With an election under way, an emptied disk may have forgotten a vote.
            holds_history: !self.member.is_unused(),
            objection: self.objection(),
            clock_doubt: None,
            voters: self.member.nodes_of(self.member.roster.voters),
            awaited: Some(self.member.nodes_of(self.member.roster.awaited)),
        })
    }

    /// Tells its peers that its process is about to end, and says whether it now may. Call it until then, for a few seconds at
    /// most. It goes on working meanwhile, so that any replica which its next start would wait for in vain can be excused.
    pub fn prepare_to_stop(&mut self, io: &mut dyn Io) -> bool {
        self.begin_turn(io);
        self.attendance.prepare_to_stop(&self.member, io) || self.outage().is_some()
    }

    /// What keeps this replica from helping to commit, if anything does for longer than an election takes.
    pub fn outage(&self) -> Option<Outage> {
        match &self.recovery {
            Some(recovery) if let Some((peer, index)) = recovery.stranger(&self.member) => {
                Some(OutageKind::Estranged { peer: self.member.node_of(peer), index: LogIndex(index) }.into())
            }
            Some(recovery) if recovery.lacks_whole_disks(&self.member) => {
                Some(self.beside_the_silent(OutageKind::EmptyDisks.into()))
            }
            Some(recovery)
                if recovery.may_start_cold(&self.member)
                    && let Some(objection) = self.objection().or_else(|| self.awaited_promise()) =>
            {
                Some(self.beside_the_silent(objection))
            }
            Some(_) => Some(self.lack(OutageKind::Recovering)),
            None => (self.member.now() >= self.had_leader_at + FAILOVER_MAX / 2).then(|| {
                self.bar().map_or(self.lack(OutageKind::NoLeader), |bar| self.beside_the_silent(bar))
            }),
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_in_doubt(&self.member))
    }

    pub(super) fn silent(&self) -> Peers {
        self.member.peers().iter().filter(|&peer| !self.has_answered(peer)).collect()
    }

    /// Any silent peer may hold what this log lacks, even one that it has excused, since the excuse may be old too.
    fn beside_the_silent(&self, mut outage: Outage) -> Outage {
        if outage.kind.is_lasting() {
            outage.waiting_for = self.member.nodes_of(self.silent());
        }
        outage
    }

    fn lack(&self, kind: OutageKind) -> Outage {
        let silent = self.silent();
        let roster = self.recovery.as_ref().map_or(self.member.roster, |it| it.roster(&self.member));
        let needed = Some(silent & roster.awaited).filter(|needed| !needed.is_empty());
        Outage { kind, waiting_for: self.member.nodes_of(needed.unwrap_or(silent)) }
    }

    fn give_up_the_absent(&mut self) {
        self.attendance.give_up(std::mem::take(&mut self.member.absent));
    }

    pub(super) fn stage(&self) -> Stage {
        match (&self.recovery, self.member.log().is_whole()) {
            (None, _) => Stage::Joined,
            (Some(_), true) => Stage::Whole,
            (Some(_), false) => Stage::Empty,
        }
    }

    pub(super) fn join(&mut self) -> Result<(), Fatal> {
        tracing::info!(term = self.term(), last = self.last().0, "caught up, and voting again");
        self.recovery = None;
        self.give_up_the_absent();
        // An earlier incarnation may have voted in this term, so this one counts as having done so.
        self.member.raft.vote = self.member.raft.id;
        self.had_leader_at = self.member.now();
        self.election.on_join(&self.member);
        self.member.log_mut().mark_whole()
    }

    /// Whether a peer has answered within the last few pings.
    pub(super) fn has_answered(&self, peer: Peer) -> bool {
        self.answered_at.get(&peer).is_some_and(|&at| self.member.timers.is_recent(at))
    }

    pub(super) fn log_outage(&mut self) {
        // Every start begins with a moment in which no peer has answered yet.
        if self.member.now() < FAILOVER_MAX {
            return;
        }
        let outage = self.outage();
        if outage != self.logged_outage {
            match &outage {
                Some(outage) => tracing::warn!("this replica {outage}"),
                None => tracing::info!("this replica takes part again"),
            }
            self.logged_outage = outage;
        }
    }
}
