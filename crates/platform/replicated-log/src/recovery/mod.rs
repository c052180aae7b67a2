//! Catching up after a start, before voting.
//!
//! A recovering replica learns a [`target`] from its peers, copies one peer's log up to it, and only then joins the
//! Raft group. The peers' side of this is in [`server`].

pub mod server;
mod target;

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::Io;

use self::target::Target;
use crate::{
    log::Position,
    member::Member,
    persistence::Durable,
    wire::{Incarnation, LogRange, LogState, Peer, PeerMessage, RecoveryRequest},
};

#[derive(Debug, Default)]
pub struct Recovery {
    target: Target,
    /// The end of each peer's log, as last heard.
    log_ends: BTreeMap<Peer, Position>,
    /// Our log is known to match the source's up to this index.
    copied: u64,
    /// The peer whose log is being copied.
    source: Peer,
    has_source_answered: bool,
    /// Who last sent a marker.
    leader: Peer,
    request_at: Duration,
    fetch_at: Duration,
}

impl Recovery {
    /// Whether the replica may join.
    pub fn is_complete(&self, _: &Durable, member: &Member) -> bool {
        // Once joined, it would acknowledge a hole as if it had the entry.
        let is_whole = member.log().holes().last().is_none_or(|&hole| hole <= member.committed());
        is_whole && self.has_caught_up(member)
    }

    fn has_caught_up(&self, member: &Member) -> bool {
        let last = member.log().last();
        member.peers.is_empty() || self.target.is_met_by(last)
    }

    /// Asks for what is missing. Returns the waking time at which to be called again.
    pub fn advance(&mut self, member: &Member, incarnation: Incarnation, io: &mut dyn Io) -> Duration {
        let now = member.now();
        if now >= self.fetch_at
            && !self.has_caught_up(member)
            && let Some(source) = self.next_source()
        {
            self.source = source;
            self.has_source_answered = false;
            self.fetch_at = now + member.timers.timeout();
            member.send(source, &PeerMessage::FetchRange(self.copied.max(member.committed())), io);
        }
        if now >= self.request_at {
            self.request_at = now + member.timers.heartbeat;
            let request = RecoveryRequest { incarnation, round: self.target.round };
            member.broadcast(&PeerMessage::RecoveryRequest(request), io);
        }
        self.request_at
    }

    pub fn on_log_state(&mut self, member: &mut Member, from: Peer, round: u64, state: LogState) {
        self.log_ends.insert(from, state.last);
        if state.marker.is_some() {
            self.leader = from;
        }
        if self.target.on_answer(from, round, state, member.peers.len()) {
            self.request_at = Duration::ZERO;
        }
        adopt_term(member, state.term);
    }

    /// Takes entries from a log that is more up to date, just as from the leader that made its last.
    pub fn on_log_range(&mut self, member: &mut Member, from: Peer, range: LogRange) {
        let LogRange { pruned, previous, entries, last, committed } = range;
        let log = &member.raft.raft_log;
        let own_last = Position { term: log.last_term(), index: log.last_index() };
        if last <= own_last || previous.index < log.committed {
            return;
        }
        adopt_term(member, last.term);
        if pruned.index > member.raft.raft_log.committed {
            member.raft.restore(member.raft.store().snapshot_at(pruned));
        }
        let entries: Vec<_> = entries.into_iter().map(Into::into).collect();
        let matched = member.raft.raft_log.maybe_append(previous.index, previous.term, committed, &entries);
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
        let target = self.target.position?;
        let is_kept = self.has_source_answered && self.source != self.leader;
        let lowest = self.source + Peer::from(!is_kept);
        let mut sources = self.log_ends.iter().filter(|&(_, &last)| last >= target).map(|(&peer, _)| peer);
        sources.clone().find(|&peer| peer >= lowest).or_else(|| sources.next())
    }
}

fn adopt_term(member: &mut Member, term: u64) {
    if term > member.raft.term {
        member.step_down(term);
    }
}
