//! Telling that a log is of another history when it has pruned all that could be compared.
//!
//! An entry is committed by a majority, and its term was given by one. So within one history, no majority that is at work
//! lacks an entry that this log began with as committed, or the term of its last.

use crate::{
    member::Member,
    roster::Peers,
    wire::{LogState, Peer, Stage},
};

#[derive(Debug, Default)]
pub struct Outvoted {
    /// The last entry's term and the committed index, before anything was copied.
    began_with: Option<(u64, u64)>,
    heard: Peers,
    /// The peers that are at work without those.
    behind: Peers,
    /// One of a majority of them, and an entry that it does not share. It stands even if they restart.
    pub verdict: Option<(Peer, u64)>,
}

impl Outvoted {
    pub fn on_answer(&mut self, member: &Member, from: Peer, state: &LogState) {
        let last = member.log().last();
        let (term, committed) = *self.began_with.get_or_insert((last.term, member.committed()));
        let is_behind = state.stage == Stage::Joined && (state.term < term || state.last.index < committed);
        let peer = Peers::only(from);
        self.heard = self.heard | peer;
        self.behind = if is_behind { self.behind | peer } else { self.behind - peer };
        // A leader that has committed a marker speaks for a majority.
        if is_behind && (state.marker.is_some() || self.behind.are_most_of(member.roster.voters)) {
            self.verdict.get_or_insert((from, state.contradiction.unwrap_or(last.index)));
        }
    }

    /// Whether a peer may yet turn out to be one of such a majority. Until that is known, it must not be unseated.
    pub fn may_be_by(&self, member: &Member, peer: Peer) -> bool {
        let unheard = member.awaited() - self.heard;
        self.behind.contains(peer) && (self.behind | unheard).are_most_of(member.roster.voters)
    }
}
