//! What a replica must hold before it may take part again.
//!
//! After a start, a replica may have forgotten entries that it acknowledged and votes that it gave. It asks
//! its peers for the state of their logs, round after round, until one of two proofs gives it a *target*:
//!
//! - **A marker.** The leader made an entry after this incarnation began, and a majority committed it without
//!   us. All that we acknowledged is before it, and no candidate that we voted for can win any more.
//! - **A census.** Every peer answered two rounds running, in the same incarnation. Unless a majority of the
//!   disks has gone back in time, the best of all logs holds every committed entry, and the highest of
//!   all terms covers every vote.
//!
//! A census that finds no majority at work is a *cold start*. An empty disk is no witness to one: it takes a majority of
//! whole disks, this replica's among them. And since they may all be old, the replica's owner may want to clear it.

use std::collections::BTreeMap;

use crate::{
    log::Position,
    member::Member,
    wire::{Incarnation, LogState, Peer, Stage},
};

#[derive(Debug, Default)]
pub struct Target {
    pub round: u64,
    answers: BTreeMap<Peer, LogState>,
    /// Who answered the round before this one.
    incarnations: BTreeMap<Peer, Incarnation>,
    /// The nearest marker, and the nearest end of the best log in a census that found a majority at work.
    marker: Option<Position>,
    census: Option<Position>,
    /// How far it must reach for a cold start, by the latest census.
    pub cold: Option<Position>,
}

impl Target {
    /// Takes in an answer to a request of this incarnation. Returns whether the next round should start at once.
    pub fn on_answer(&mut self, from: Peer, round: u64, state: LogState, member: &Member) -> bool {
        self.marker = nearer(self.marker, state.marker);
        if round == self.round {
            self.answers.insert(from, state);
        }
        member.awaited().all(|peer| self.answers.contains_key(peer)) && !self.end_round(member)
    }

    /// How far the log must reach to join a working majority, once there is a proof.
    pub fn warm(&self) -> Option<Position> {
        nearer(self.marker, self.census)
    }

    /// Where to copy up to.
    pub fn position(&self) -> Option<Position> {
        self.warm().or(self.cold)
    }

    /// Returns whether this round completed a census.
    fn end_round(&mut self, member: &Member) -> bool {
        let mut answers = std::mem::take(&mut self.answers);
        answers.retain(|peer, _| !member.absent.contains(peer));
        let incarnations = answers.iter().map(|(&peer, state)| (peer, state.incarnation)).collect();
        let is_census = incarnations == self.incarnations;
        if is_census {
            let best = answers.values().map(|state| state.last).max().unwrap_or_default();
            let count = |least| answers.values().filter(|state| state.stage >= least).count();
            // The best log may have ended in uncommitted entries, and those may since have been lost with its disk.
            self.census.take_if(|earlier| *earlier > best);
            if count(Stage::Joined) >= member.quorum() && member.absent.is_empty() {
                self.census.get_or_insert(best);
            }
            self.cold = (count(Stage::Whole) + 1 >= member.quorum()).then_some(best);
        }
        self.incarnations = incarnations;
        self.round += 1;
        is_census
    }
}

/// Each proof is enough by itself, so the nearest target stands.
fn nearer(first: Option<Position>, second: Option<Position>) -> Option<Position> {
    first.into_iter().chain(second).min()
}
