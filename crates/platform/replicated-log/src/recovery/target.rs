//! What a replica must hold before it may take part again.
//!
//! After a start, a replica may have forgotten entries that it acknowledged and votes that it gave. It asks
//! its peers for the state of their logs, round after round, until one of two proofs gives it a *target*:
//!
//! - **A marker.** The leader made an entry after this incarnation began, and a majority committed it without
//!   us. All that we acknowledged is before it, and no candidate that we voted for can win any more.
//! - **A census.** Every peer that the best log's roster awaits has answered in this round. A new round begins whenever an
//!   incarnation is first heard, so all of them ran at one instant before any answered. Unless a majority of the disks has
//!   gone back in time, the best of their logs holds every committed entry, and the highest of their terms covers every vote.
//!
//! A census that finds no majority at work is a *cold start*. An empty disk is no witness to one: it takes a majority of
//! whole disks, this replica's among them, or else a replica of every quorum that has run on. And since the disks may
//! all be old, the replica's owner may want to clear it. A cold start that has not heard every voter also needs the archives'
//! promise of a new epoch.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    log::Position,
    member::Member,
    roster::{Peers, Roster},
    wire::{Incarnation, LogState, Peer, Stage},
};

#[derive(Debug, Default)]
pub struct Target {
    pub round: u64,
    /// Each peer's latest answer in this round, and when it came.
    answers: BTreeMap<Peer, (LogState, Duration)>,
    incarnations: BTreeMap<Peer, Incarnation>,
    /// When all that are awaited had first answered.
    had_enough_at: Option<Duration>,
    /// That of the best log among the answers.
    pub roster: Option<Roster>,
    /// The nearest marker, and the nearest end of the best log in a census that found a majority at work.
    marker: Option<Position>,
    census: Option<Position>,
    /// How far it must reach for a cold start, by the latest census.
    pub cold: Option<Position>,
    /// Whether that census found a replica of every quorum at work, so that this disk need not be whole.
    pub is_covered: bool,
    /// Whether it did without a replica, so that a cold start takes a new epoch.
    pub is_partial: bool,
    /// Whether it found enough disks for an end that is in doubt to count as a torn write. All that are awaited are enough even
    /// if they are in doubt too, or one power cut could stop the log for good.
    pub settles_doubt: bool,
}

impl Target {
    /// Takes in an answer to a request of this incarnation. Returns whether the next round should start at once.
    pub fn on_answer(&mut self, from: Peer, round: u64, state: LogState, member: &Member) -> bool {
        self.marker = nearer(self.marker, state.marker);
        let is_new = self.incarnations.insert(from, state.incarnation) != Some(state.incarnation);
        if is_new {
            self.round += 1;
            self.answers.clear();
        } else if round == self.round {
            self.answers.insert(from, (state, member.now()));
        }
        is_new
    }

    /// How far the log must reach to join a working majority, once there is a proof.
    pub fn warm(&self) -> Option<Position> {
        nearer(self.marker, self.census)
    }

    /// Where to copy up to.
    pub fn position(&self) -> Option<Position> {
        self.warm().or(self.cold)
    }

    /// Takes a census, if the answers make one.
    pub fn review(&mut self, member: &Member) {
        self.answers
            .retain(|&peer, &mut (_, at)| !member.absent.contains(peer) && member.timers.is_recent(at));
        let states = self.answers.iter().map(|(&peer, (state, _))| (peer, state));
        let best = states.clone().map(|(_, state)| state).max_by_key(|state| state.last);
        let better = best.filter(|best| best.last > member.log().last());
        let roster = better.map_or(member.roster, |best| best.roster.unwrap_or(member.founders));
        self.roster = Some(roster);
        let at_least =
            |least| states.clone().filter(|(_, it)| it.stage >= least).map(|(peer, _)| peer).collect();
        let [answered, whole, joined]: [Peers; 3] = [Stage::Empty, Stage::Whole, Stage::Joined].map(at_least);
        let own = Peers::only(member.raft.id);
        let accounted = answered | own | member.absent;
        // An old disk may be from a time when there were far fewer replicas. But no roster has changed without a quorum.
        let is_roster_current = roster.is_covered_by(joined) || accounted.are_most_of(member.listed);
        if !(roster.awaited - accounted).is_empty() || !is_roster_current {
            return;
        }
        // The others get a moment too, as they may show that more disks are old than were allowed for.
        let had_enough_at = *self.had_enough_at.get_or_insert(member.now());
        if !((roster.voters | member.listed) - accounted).is_empty() && member.timers.is_recent(had_enough_at)
        {
            return;
        }
        let best = best.map(|state| state.last).unwrap_or_default();
        // The best log may have ended in uncommitted entries, and those may since have been lost with its disk.
        self.census.take_if(|earlier| *earlier > best);
        if joined.are_most_of(roster.voters) && member.absent.is_empty() {
            self.census.get_or_insert(best);
        }
        self.is_covered = roster.is_covered_by(joined) && (member.absent & roster.awaited).is_empty();
        self.settles_doubt = self.is_covered
            || whole.are_most_of(roster.voters)
            || (roster.awaited - (whole | own)).is_empty();
        self.is_partial = !((roster.voters | roster.awaited) - answered - own).is_empty();
        self.cold = (self.is_covered || (whole | own).are_most_of(roster.voters)).then_some(best);
    }
}

/// Each proof is enough by itself, so the nearest target stands.
fn nearer(first: Option<Position>, second: Option<Position>) -> Option<Position> {
    first.into_iter().chain(second).min()
}
