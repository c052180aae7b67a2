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

use std::collections::BTreeMap;

use crate::{
    log::Position,
    wire::{Incarnation, LogState, Peer},
};

#[derive(Debug, Default)]
pub struct Target {
    pub round: u64,
    answers: BTreeMap<Peer, LogState>,
    /// Who answered the round before this one.
    incarnations: BTreeMap<Peer, Incarnation>,
    /// How far the log must reach, once there is a proof.
    pub position: Option<Position>,
}

impl Target {
    /// Takes in an answer to a request of this incarnation. Returns whether the next round should start at once.
    pub fn on_answer(&mut self, from: Peer, round: u64, state: LogState, peer_count: usize) -> bool {
        if let Some(marker) = state.marker {
            self.prove(marker);
        }
        if round == self.round {
            self.answers.insert(from, state);
        }
        self.answers.len() == peer_count && !self.end_round()
    }

    /// Whether a log that ends here has all that this replica may have forgotten.
    pub fn is_met_by(&self, last: Position) -> bool {
        self.position.is_some_and(|target| last >= target)
    }

    /// Returns whether this round completed a census.
    fn end_round(&mut self) -> bool {
        let answers = std::mem::take(&mut self.answers);
        let incarnations = answers.iter().map(|(&peer, state)| (peer, state.incarnation)).collect();
        let is_census = incarnations == self.incarnations;
        if is_census {
            self.prove(answers.values().map(|state| state.last).max().unwrap_or_default());
        }
        self.incarnations = incarnations;
        self.round += 1;
        is_census
    }

    /// Each proof is enough by itself, so the nearest target stands.
    fn prove(&mut self, target: Position) {
        self.position = Some(self.position.map_or(target, |earlier| earlier.min(target)));
    }
}
