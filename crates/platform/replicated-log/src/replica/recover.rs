//! Both sides of [`Recovery`](crate::recovery::Recovery): asking and copying, and answering.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use keelhaul_protocol::{Fatal, Io};
use raft::INVALID_ID;

use super::{MESSAGE_BYTES_MAX, Replica, persist::Durable};
use crate::{
    log::Position,
    wire::{Excerpt, Letter, Life, Peer, Standing, Survey},
};

/// What a replica owes to peers that are recovering.
#[derive(Debug, Default)]
pub struct Witness {
    surveys: BTreeMap<Peer, Survey>,
    excerpts: BTreeMap<Peer, u64>,
    /// The entry that this replica made, as leader, on hearing of a peer's life.
    markers: BTreeMap<Peer, (Life, Position)>,
}

impl Replica {
    /// Joins if the log has reached the target, or else asks for what is missing.
    pub(super) fn recover(&mut self, _: &Durable, io: &mut dyn Io) -> Duration {
        let (now, last, committed) = (self.timers.now(), self.log().last(), self.committed().0);
        // Once joined, it would acknowledge a hole as if it had the entry.
        let whole = self.log().holes().last().is_none_or(|&hole| hole <= committed);
        let (Some(recovery), Some(life)) = (&mut self.recovery, self.life) else { return now };
        let caught_up = self.peers.is_empty() || recovery.is_met_by(last);
        if caught_up && whole {
            self.join();
            return now;
        }
        let survey = Survey { life, round: recovery.round };
        let ask = recovery.survey.is_due(now, self.timers.heartbeat);
        let due = recovery.survey.due();
        if !caught_up && let Some(source) = recovery.source_to_ask(now, self.timers.timeout()) {
            let after = recovery.copied.max(committed);
            self.send(source, &Letter::WantExcerpt(after), io);
        }
        if ask {
            self.broadcast(&Letter::Survey(survey), io);
        }
        due
    }

    fn join(&mut self) {
        tracing::info!(term = self.raft.term, last = self.log().last().index, "caught up, and voting again");
        self.recovery = None;
        // An earlier life may have voted in this term, so this one counts as having done so.
        self.raft.vote = self.raft.id;
        self.stand_after(self.timers.timeout());
    }

    pub(super) fn hear_standing(&mut self, from: Peer, round: u64, standing: Standing) {
        let Some(recovery) = &mut self.recovery else { return };
        recovery.hear(from, round, standing, self.peers.len());
        self.adopt_term(standing.term);
    }

    /// Takes entries from a log that is more up to date, just as from the leader that made its last.
    pub(super) fn copy_excerpt(&mut self, from: Peer, excerpt: Excerpt) {
        let Excerpt { pruned, previous, entries, last, committed } = excerpt;
        let log = &self.raft.raft_log;
        let own_last = Position { term: log.last_term(), index: log.last_index() };
        if self.recovery.is_none() || last <= own_last || previous.index < log.committed {
            return;
        }
        self.adopt_term(last.term);
        if pruned.index > self.raft.raft_log.committed {
            self.raft.restore(self.raft.store().snapshot_at(pruned));
        }
        let entries: Vec<_> = entries.into_iter().map(Into::into).collect();
        let matched = self.raft.raft_log.maybe_append(previous.index, previous.term, committed, &entries);
        if let Some(recovery) = &mut self.recovery {
            recovery.note_copy(from, previous.index, matched.map_or(0, |(_, last_copied)| last_copied));
        }
    }

    fn adopt_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.raft.become_follower(term, INVALID_ID);
        }
    }

    pub(super) fn hear_survey(&mut self, from: Peer, survey: Survey) {
        self.witness.surveys.insert(from, survey);
        if self.is_leader() && self.marker(from, survey.life).is_none() {
            let marker = Position { term: self.raft.term, index: self.enqueue(Bytes::new()) };
            self.witness.markers.insert(from, (survey.life, marker));
        }
    }

    pub(super) fn want_excerpt(&mut self, from: Peer, after: u64) {
        self.witness.excerpts.insert(from, after);
    }

    pub(super) fn answer_recovering_peers(
        &mut self,
        _: &Durable,
        life: Life,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        let (last, committed) = (self.log().last(), self.committed().0);
        for (peer, survey) in std::mem::take(&mut self.witness.surveys) {
            let marker = self.marker(peer, survey.life).filter(|marker| marker.index <= committed);
            self.send(
                peer,
                &Letter::Standing(survey, Standing { life, term: self.raft.term, last, marker }),
                io,
            );
        }
        for (peer, after) in std::mem::take(&mut self.witness.excerpts) {
            let mut log = self.log_mut();
            let pruned = log.pruned();
            let Some(previous) = log.position(after.clamp(pruned.index, last.index)) else { continue };
            let entries = log.read(previous.index + 1, last.index, MESSAGE_BYTES_MAX)?;
            self.send(peer, &Letter::Excerpt(Excerpt { pruned, previous, entries, last, committed }), io);
        }
        Ok(())
    }

    fn marker(&self, peer: Peer, life: Life) -> Option<Position> {
        let &(marked, marker) = self.witness.markers.get(&peer)?;
        (marked == life && marker.term == self.raft.term).then_some(marker)
    }
}
