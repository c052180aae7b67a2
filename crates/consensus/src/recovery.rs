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

use std::collections::BTreeMap;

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
    pub survey: Every,
    pub copy: Every,
}

impl Recovery {
    /// Takes in an answer to a survey of this life. The caller adopts its term.
    pub fn hear(&mut self, from: Peer, round: u64, standing: Standing, peer_count: usize) {
        self.logs.insert(from, standing.last);
        if let Some(marker) = standing.marker {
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

    /// The next peer in turn whose log reaches the target.
    pub fn next_source(&mut self) -> Option<Peer> {
        let target = self.target?;
        let mut sources = self.logs.iter().filter(|&(_, &last)| last >= target).map(|(&peer, _)| peer);
        self.source = sources.clone().find(|&peer| peer > self.source).or_else(|| sources.next())?;
        Some(self.source)
    }

    /// Whether this peer was the last to be asked for entries.
    pub fn is_source(&self, peer: Peer) -> bool {
        self.source == peer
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
