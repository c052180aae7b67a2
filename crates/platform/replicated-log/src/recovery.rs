//! What a replica must hold before it may take part again.
//!
//! After a start, a replica may have forgotten entries that it acknowledged and votes that it gave. It
//! surveys its peers, round after round, until one of two proofs gives it a *target*:
//!
//! - **A marker.** The leader made an entry after this life began, and a majority committed it without
//!   us. All that we acknowledged is before it, and no candidate that we voted for can win any more.
//! - **A census.** Every peer answered two rounds running, in the same life. Unless a majority of the
//!   disks has gone back in time, the best of all logs holds every committed entry, and the highest of
//!   all terms covers every vote.
//!
//! It copies a peer's log up to the target, and only then joins.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    log::Position,
    timers::Every,
    wire::{Life, Peer, Standing},
};

#[derive(Debug, Default)]
pub struct Recovery {
    pub round: u64,
    answers: BTreeMap<Peer, Standing>,
    /// Who answered the round before this one.
    lives: BTreeMap<Peer, Life>,
    /// The end of each peer's log, as last heard.
    logs: BTreeMap<Peer, Position>,
    target: Option<Position>,
    /// Our log is known to match the source's up to this index.
    pub copied: u64,
    source: Peer,
    source_answered: bool,
    /// Who last sent a marker.
    leader: Peer,
    pub survey: Every,
    copy: Every,
}

impl Recovery {
    /// Takes in an answer to a survey of this life. The caller adopts its term.
    pub fn hear(&mut self, from: Peer, round: u64, standing: Standing, peer_count: usize) {
        self.logs.insert(from, standing.last);
        if let Some(marker) = standing.marker {
            self.leader = from;
            self.aim_at(marker);
        }
        if round == self.round {
            self.answers.insert(from, standing);
        }
        if self.answers.len() == peer_count {
            self.end_round();
        }
    }

    /// Whether a log that ends here has all that this replica may have forgotten.
    pub fn is_met_by(&self, last: Position) -> bool {
        self.target.is_some_and(|target| last >= target)
    }

    /// Whom to ask for entries now, if anyone. A source that answers is kept, unless it is the leader,
    /// which has commits to attend to. One that is silent for `patience` gives way to the next.
    pub fn source_to_ask(&mut self, now: Duration, patience: Duration) -> Option<Peer> {
        let target = self.target.filter(|_| now >= self.copy.due())?;
        let keep = std::mem::take(&mut self.source_answered) && self.source != self.leader;
        let mut sources = self.logs.iter().filter(|&(_, &last)| last >= target).map(|(&peer, _)| peer);
        let lowest = self.source + Peer::from(!keep);
        self.source = sources.clone().find(|&peer| peer >= lowest).or_else(|| sources.next())?;
        self.copy.is_due(now, patience).then_some(self.source)
    }

    /// Notes that a peer's excerpt, which followed `previous`, left the logs matching up to `copied`.
    pub fn note_copy(&mut self, from: Peer, previous: u64, copied: u64) {
        let asked_for = from == self.source && copied != previous && copied != self.copied;
        self.copied = copied;
        if asked_for {
            self.source_answered = true;
            self.copy.hasten();
        }
    }

    fn end_round(&mut self) {
        let answers = std::mem::take(&mut self.answers);
        let lives = answers.iter().map(|(&peer, standing)| (peer, standing.life)).collect();
        if lives == self.lives {
            self.aim_at(answers.values().map(|standing| standing.last).max().unwrap_or_default());
        } else {
            self.survey.hasten();
        }
        self.lives = lives;
        self.round += 1;
    }

    /// Each proof is enough by itself, so the nearest target stands.
    fn aim_at(&mut self, target: Position) {
        self.target = Some(self.target.map_or(target, |earlier| earlier.min(target)));
    }
}
