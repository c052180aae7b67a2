//! Catching up after a start, before voting.
//!
//! A recovering replica learns a [`target`] from its peers, copies one peer's log up to it, and only then joins the
//! Raft group. The peers' side of this is in [`server`].
//!
//! A peer whose [`fingerprint`] shows another history is a *stranger*. Its answers count for nothing, so nothing is copied
//! from it, and no cold start goes ahead until its disk is changed or an operator says to go on without it.
//! A log that cannot be compared may still be [`outvoted`], and is then a stranger to all.

mod fingerprint;
mod outvoted;
mod pace;
pub mod server;
mod target;

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Fatal, Io};

pub use self::fingerprint::Fingerprint;
use self::{outvoted::Outvoted, pace::Pace, target::Target};
use crate::{
    lives::Lives,
    log::Position,
    member::Member,
    persistence::Durable,
    roster::{Peers, Roster},
    window,
    wire::{Incarnation, LogRange, LogState, Peer, PeerMessage, RecoveryRequest, Stage},
};

#[derive(Debug, Default)]
pub struct Recovery {
    target: Target,
    /// What each peer last said.
    peers: BTreeMap<Peer, LogState>,
    /// Taken once, so that peers need not read one old file after another while this log catches up.
    fingerprint: Option<Fingerprint>,
    /// The incarnations that have shown another history, and at which index. None of them is in `peers`.
    strangers: BTreeMap<Peer, (Incarnation, u64)>,
    outvoted: Outvoted,
    /// Whether an operator has told it to go on.
    pub is_admitted: bool,
    /// Our log is known to match the source's up to this index.
    copied: u64,
    /// The peer whose log is being copied.
    source: Peer,
    has_source_answered: bool,
    /// Who last sent a marker.
    leader: Peer,
    request_at: Duration,
    fetch_at: Duration,
    pace: Pace,
}

impl Recovery {
    /// Draws its conclusions from this turn's answers.
    pub fn review(&mut self, _: &Durable, member: &Member) {
        self.target.review(member);
    }

    /// The roster of the best log that it has heard of lately.
    pub fn roster(&self, member: &Member) -> Roster {
        self.target.roster.unwrap_or(member.roster)
    }

    /// Whether the replica may join a majority that is at work.
    pub fn may_join(&self, _: &Durable, member: &Member) -> bool {
        self.foreign_at().is_none() && holds(member, self.target.warm())
    }

    /// Whether it may join in a cold start, as far as its peers can tell.
    pub fn may_start_cold(&self, member: &Member) -> bool {
        // An empty disk may be a successor's, whose predecessor still runs. Too few would remember that it was replaced.
        let is_admitted = member.log().was_whole() || self.is_admitted;
        (member.log().is_whole() || self.target.is_covered && is_admitted)
            && !self.is_in_doubt(member)
            && self.target.warm().is_none()
            && self.foreign_at().is_none()
            && holds(member, self.target.cold)
    }

    /// Whether a cold start would be without some replica.
    pub fn is_partial(&self) -> bool {
        self.target.is_partial
    }

    /// Whether its disk began empty, and has now copied all from replicas that have run on and cover every quorum.
    pub fn has_just_filled(&self, _: &Durable, member: &Member) -> bool {
        !(member.log().was_whole() || member.log().is_filled())
            && self.target.is_covered
            && self.foreign_at().is_none()
            && holds(member, self.target.cold)
    }

    /// Whether so many disks are known to be empty that there can be no majority.
    pub fn lacks_whole_disks(&self, member: &Member) -> bool {
        let empty = self.peers.iter().filter(|(_, state)| state.stage == Stage::Empty).map(|(&peer, _)| peer);
        let is_empty = !member.log().is_whole() || self.is_in_doubt(member) && self.target.cold.is_some();
        let empty: Peers = empty.chain(is_empty.then_some(member.raft.id)).collect();
        let voters = self.roster(member).voters;
        !(voters - empty).are_most_of(voters) && !self.target.is_covered
    }

    /// Whether the peers hold every committed entry that this disk ever did.
    pub fn is_dispensable(&self, member: &Member) -> bool {
        let whole = self.peers.iter().filter(|(_, state)| state.stage >= Stage::Whole).map(|(&peer, _)| peer);
        self.target.is_covered
            || self.target.warm().is_some()
            || whole.collect::<Peers>().are_most_of(self.roster(member).voters)
            || self.peers.values().any(|it| it.stage >= Stage::Whole && it.last >= member.log().high_water())
    }

    /// Whether an older release wrote this log last, and too few peers have answered to do without any end that it has lost.
    pub fn is_in_doubt(&self, member: &Member) -> bool {
        member.log().is_unmarked() && !self.target.settles_doubt && self.target.warm().is_none()
    }

    /// A stranger that is still awaited, and the index at which its log differs.
    pub fn stranger(&self, member: &Member) -> Option<(Peer, u64)> {
        let awaited = || member.awaited().iter().find_map(|peer| Some((peer, self.strangers.get(&peer)?.1)));
        self.outvoted.verdict.or_else(awaited)
    }

    /// An entry of this log that a majority at work has shown to be of another history.
    pub fn foreign_at(&self) -> Option<u64> {
        self.outvoted.verdict.map(|(_, index)| index)
    }

    /// The peers that would have to give up all their entries for this log, though no witness has come as far as it has pruned.
    pub fn would_erase(&self, member: &Member) -> impl Iterator<Item = Peer> {
        let (pruned, witnessed) = (member.log().pruned().index, member.witnessed);
        let is_erased =
            move |state: &LogState| pruned > witnessed && (1..=pruned).contains(&state.last.index);
        self.peers.iter().filter(move |(_, state)| is_erased(state)).map(|(&peer, _)| peer)
    }

    pub fn is_stranger(&self, peer: Peer) -> bool {
        self.strangers.contains_key(&peer)
    }

    /// Asks for what is missing. Returns the waking time at which to be called again.
    pub fn advance(
        &mut self,
        member: &Member,
        incarnation: Incarnation,
        io: &mut dyn Io,
    ) -> Result<Duration, Fatal> {
        let now = member.now();
        if now >= self.fetch_at
            && Some(member.log().last()) < self.target.position()
            && let Some(source) = self.next_source()
        {
            self.source = source;
            self.has_source_answered = false;
            self.fetch_at = self.pace.on_asked(source, member);
            let (after, bytes) = (self.copied.max(member.committed()), window::range_bytes(member));
            member.send(source, &PeerMessage::FetchRange { after, bytes }, io);
        }
        if now >= self.request_at {
            self.request_at = now + member.timers.heartbeat;
            let fingerprint = self.fingerprint.map_or_else(|| Fingerprint::of(member), Ok)?;
            self.fingerprint = Some(fingerprint);
            let request = RecoveryRequest { incarnation, round: self.target.round, fingerprint };
            member.broadcast(&PeerMessage::RecoveryRequest(request), io);
        }
        Ok(self.request_at)
    }

    pub fn on_log_state(
        &mut self,
        member: &mut Member,
        from: Peer,
        round: u64,
        state: LogState,
        lives: &Lives,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        self.pace.on_other_word(from, member);
        // The verdict stands even when the entry that showed it has been pruned.
        if self.strangers.get(&from).is_some_and(|&(incarnation, _)| incarnation == state.incarnation) {
            return Ok(());
        }
        self.outvoted.on_answer(member, from, &state);
        if let Some(index) =
            state.contradiction.or(state.fingerprint.contradiction(member)?).or(self.foreign_at())
        {
            self.strangers.insert(from, (state.incarnation, index));
            self.peers.remove(&from);
            return Ok(());
        }
        self.strangers.remove(&from);
        member.lives.learn_from(lives);
        if member.lives.is_outlived(from, lives.own) {
            if !self.outvoted.may_be_by(member, from) {
                member.send(from, &PeerMessage::Outlived, io);
            }
            return Ok(());
        }
        self.peers.insert(from, state);
        if state.marker.is_some() {
            self.leader = from;
        }
        if self.target.on_answer(from, round, state, member) {
            self.request_at = Duration::ZERO;
        }
        adopt_term(member, state.term);
        Ok(())
    }

    /// Takes entries from a log that is more up to date, just as from the leader that made its last.
    pub fn on_log_range(&mut self, member: &mut Member, from: Peer, range: LogRange, lives: &Lives) {
        let LogRange { incarnation, pruned, previous, entries, last, committed, roster } = range;
        self.pace.on_range(from, previous.index + (entries.len() as u64) < last.index, member);
        let was_compared = self.peers.get(&from).is_some_and(|state| state.incarnation == incarnation);
        let log = &member.raft.raft_log;
        let own_last = Position { term: log.last_term(), index: log.last_index() };
        if !was_compared || last <= own_last || previous.index < log.committed {
            return;
        }
        // What is pruned cannot be compared, so a majority at work or a witness must vouch for it.
        if pruned.index > log.committed.max(member.witnessed) && self.target.warm().is_none() {
            return;
        }
        // Whoever holds a marker must know of the life that it was made for.
        member.lives.learn_from(lives);
        adopt_term(member, last.term);
        if pruned.index > member.raft.raft_log.committed {
            member.raft.restore(member.raft.store().snapshot_at(pruned, roster));
        }
        let entries: Vec<_> = entries.into_iter().map(Into::into).collect();
        let matched = member.raft.raft_log.maybe_append(previous.index, previous.term, committed, &entries);
        member.follow_roster();
        // After a mismatch, copying starts again from the last committed entry.
        let copied = matched.map_or(0, |(_, last_copied)| last_copied);
        // Only an answer that moves things on brings the next request, or repeated answers would multiply.
        if from == self.source && copied != previous.index && copied != self.copied {
            self.has_source_answered = true;
            self.fetch_at = Duration::ZERO;
        }
        self.copied = copied;
    }

    /// Whom to ask for entries. A source that answers is kept, unless it is the leader, which has commits to attend
    /// to. One that was silent gives way to the next.
    fn next_source(&self) -> Option<Peer> {
        let target = self.target.position()?;
        let is_kept = self.has_source_answered && self.source != self.leader;
        let lowest = self.source + Peer::from(!is_kept);
        let sources = self.peers.iter().filter(|(_, state)| state.last >= target).map(|(&peer, _)| peer);
        let mut sources = sources.filter(|&peer| self.pace.may_ask(peer));
        sources.clone().find(|&peer| peer >= lowest).or_else(|| sources.next())
    }
}

/// Whether a replica's log reaches a target. Once joined, it would acknowledge a hole as if it had the entry.
fn holds(member: &Member, target: Option<Position>) -> bool {
    let log = member.log();
    target.is_some_and(|target| log.last() >= target)
        && log.last_damaged().is_none_or(|hole| hole <= member.committed())
}

fn adopt_term(member: &mut Member, term: u64) {
    if term > member.raft.term {
        member.step_down(term);
    }
}
