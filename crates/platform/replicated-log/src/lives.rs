//! Letting only one process count under each replica's name.
//!
//! Nothing keeps an old machine from running beside its successor, with the same file. If one peer counted each of them,
//! there would be two majorities. So the *lives* of a replica are ordered, every message says which life sends it and
//! which are the newest that it knows of, and a life is ignored by whoever knows of a newer one.
//!
//! That is enough, because a life joins only once so many peers have saved its name that every majority has one of them.
//! One that joins in a new epoch may have told fewer, so the archives pass its name on to whoever claims a later one.
//! A life that learns of a newer one withdraws, and later recovers as a newer one still.

use std::collections::BTreeMap;

use keelhaul_protocol::{Timestamp, epochs};
use serde::{Deserialize, Serialize};

use crate::wire::{Incarnation, Peer};

/// An incarnation, and its place among those of its replica. Two that chose the same number are ordered by chance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    pub number: u64,
    pub incarnation: Incarnation,
}

impl From<Life> for epochs::Life {
    fn from(life: Life) -> Self {
        (life.number, life.incarnation.0)
    }
}

impl From<epochs::Life> for Life {
    fn from((number, incarnation): epochs::Life) -> Self {
        Self { number, incarnation: Incarnation(incarnation) }
    }
}

/// What one replica knows of lives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lives {
    pub own: Life,
    /// Of every replica, this one too. They are saved before anything is promised, as the term is.
    pub newest: BTreeMap<Peer, Life>,
}

impl Lives {
    /// Begins a life that is newer than any of this replica's that is known here. Numbers follow the clock where they can, so
    /// that they go on rising even if every disk is put back. No vote depends on that.
    pub fn begin(&mut self, id: Peer, incarnation: Incarnation, now: Timestamp) {
        let number = self.newest.get(&id).map_or(0, |life| life.number).saturating_add(1).max(now.0);
        self.own = Life { number, incarnation };
        self.note(id, self.own);
    }

    pub fn note(&mut self, id: Peer, life: Life) {
        let newest = self.newest.entry(id).or_default();
        *newest = life.max(*newest);
    }

    pub fn learn_from(&mut self, other: &Self) {
        other.newest.iter().for_each(|(&id, &life)| self.note(id, life));
    }

    /// Whether a newer life of that replica is known.
    pub fn is_outlived(&self, id: Peer, life: Life) -> bool {
        self.newest.get(&id).is_some_and(|&newest| newest > life)
    }
}
