//! Epochs and floors, by which the archives vouch for a log that goes on without having heard all its replicas.
//!
//! A silent replica may hold entries that the others have lost, or may still commit more. So a replica that does without one
//! first has the archives promise it a new [`Epoch`], and goes on only if its log holds their *floor*. From then on, what a
//! leader of an earlier epoch commits is ignored. `journal/epochs-and-floors.md` has the argument.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::archive::Position;

/// The high half of a Raft term. So it is in every message of consensus, and on every replica's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch to which a term belongs.
    pub fn of(term: u64) -> Self {
        Self((term >> u32::BITS) as u32)
    }

    /// Its lowest term.
    pub fn first_term(self) -> u64 {
        u64::from(self.0) << u32::BITS
    }

    /// As the latest that a node knows of: learns of another epoch, and says whether what was committed in that counts.
    pub fn admits(&mut self, other: Self) -> bool {
        *self = other.max(*self);
        other == *self
    }
}

/// An entry that the base ledger's replicas have committed. The default is the start of their log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Floor {
    /// The term of the leader that made it.
    pub term: u64,
    /// Its place in the log.
    pub index: u64,
}

/// What an archive keeps for one log. No field ever falls. The sequencers' floor is the archive's own history instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floors {
    /// The latest that it has promised or heard of.
    pub epoch: Epoch,
    /// The newest entry that it knows to be committed.
    pub newest: Floor,
    /// An operator has accepted the loss of what was committed before this epoch.
    pub void_below: Epoch,
    /// An entry after the succession of the last recovery. A ledger without it names an earlier generation, so it is never void.
    pub succession: Floor,
}

impl Floors {
    /// Takes in what another copy knows.
    pub fn merge(&mut self, other: Self) {
        *self = Self {
            epoch: self.epoch.max(other.epoch),
            newest: self.newest.max(other.newest),
            void_below: self.void_below.max(other.void_below),
            succession: self.succession.max(other.succession),
        };
    }
}

/// A replica's request for a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// It is promised only if it is above every other.
    pub epoch: Epoch,
    /// Random, so that a promise to one process is not taken for one to another of its name.
    pub nonce: u64,
}

/// What a leader reports if its log holds every floor that it has heard of.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lead {
    /// The newest floor that it has heard from the archive to which this goes.
    pub holds: Floor,
    /// The last entry that it has committed, which is of its own term.
    pub committed: Floor,
}

/// What an archive tells a replica.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// Those of the asker's log.
    pub floors: Floors,
    /// The last entry of the sequencers' log that it holds.
    pub held: Position,
    /// Whether it has read the store since it started. Until then its disk may be old or empty, so it may know too little.
    pub has_read_store: bool,
    /// The asker's claim, and whether that is promised or refused. There is none while the promise is being saved.
    pub verdict: Option<(Claim, bool)>,
}

/// Between a replica of either log and an archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum EpochMessage {
    /// From a replica that leads, or that has no leader.
    Ask {
        /// The epoch that it wants, if any.
        claim: Option<Claim>,
        /// How far it has come, if it leads.
        lead: Option<Lead>,
        /// The latest [`Floors::void_below`] that it knows of.
        void_below: Epoch,
    },
    /// The answer.
    Answer(Answer),
}
