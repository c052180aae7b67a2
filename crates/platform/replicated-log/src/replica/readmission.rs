//! Counting the excused again when the quorum that would have to commit that is gone.
//!
//! With as many excused as can be, every counted replica is in every quorum. So one that has run on holds every commit, and
//! no other can commit without it. It may stand for election with the votes of the excused, and count them from its first
//! entry on. The one danger is that its disk is later put back, and goes on with the lost replica under the old roster. So it
//! first has most archives begin a new *era* of epochs, and a cold start that lacks a voter needs a log with an entry of the
//! archives' era. Every such log has the readmission. `journal/readmitting-without-a-quorum.md` has the argument.

use keelhaul_protocol::timing::FAILOVER_MAX;

use super::Replica;
use crate::roster::Peers;

impl Replica {
    /// The excused, if this replica takes part and is in every quorum.
    pub(super) fn readmissible(&self) -> Peers {
        let roster = self.member.roster;
        let is_in_every_quorum = self.is_ready() && roster.is_covered_by(Peers::only(self.member.raft.id));
        if is_in_every_quorum { roster.voters - roster.awaited } else { Peers::NONE }
    }

    /// Whether it has long had no leader, though most voters would vote for it, because too few of those count.
    pub(super) fn should_readmit(&self) -> bool {
        let member = &self.member;
        if member.now() < self.had_leader_at + FAILOVER_MAX || member.is_leader() || self.is_ordered_on {
            return false;
        }
        let in_touch = (member.peers() - self.silent()) | Peers::only(member.raft.id);
        let ahead =
            self.log_ends.iter().filter(|&(_, &end)| end > member.log().last()).map(|(&peer, _)| peer);
        !self.readmissible().is_empty()
            && !member.is_quorum(in_touch)
            && (in_touch - ahead.collect()).are_most_of(member.roster.voters)
            && self.epochs.may_begin_an_era(member)
    }

    /// Whether a cold start without some voter might undo a readmission. Only that voter or an operator can rule it out.
    pub(super) fn may_lack_a_readmission(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| {
            recovery.is_partial()
                && !recovery.is_admitted
                && self.epochs.is_in_a_later_era_than(recovery.census_epoch())
        })
    }
}
