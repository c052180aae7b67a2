//! Epochs and floors, by which the archives vouch for a log that goes on without having heard all its replicas.
//!
//! A silent replica may hold entries that the others have lost, or may still commit more. So a replica that does without one
//! first has the archives promise it a new [`Epoch`], and goes on only if its log holds their *floor*. From then on, what a
//! leader of an earlier epoch commits is ignored. `journal/epochs-and-floors.md` has the argument.

use std::collections::BTreeMap;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Role, archive::Position, ledger::FinalEnd};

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
    /// The one that asks. No other may use the promise.
    pub life: Life,
}

/// The number and the incarnation of one run of a replica. Of two under one name, only the greater counts.
pub type Life = (u64, u64);

/// The newest life of each replica that has been promised an epoch.
///
/// Such a life has joined without telling every peer, so a peer that it left out may still count an earlier process of its
/// name. That peer learns better here, before it can take a later epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimants(BTreeMap<NodeId, Life>);

impl Claimants {
    /// The newest life of this replica, if it is among them.
    pub fn life_of(&self, replica: NodeId) -> Option<Life> {
        self.0.get(&replica).copied()
    }

    /// Those of one log.
    pub fn of(&self, role: Role) -> Self {
        Self(self.0.iter().filter(|(id, _)| id.role == role).map(|(&id, &life)| (id, life)).collect())
    }

    /// Takes in one life, unless a newer one of that replica is known.
    pub fn note(&mut self, replica: NodeId, life: Life) {
        let newest = self.0.entry(replica).or_default();
        *newest = life.max(*newest);
    }

    /// Takes in what another copy knows.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&replica, &life)| self.note(replica, life));
    }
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// Those of the asker's log.
    pub floors: Floors,
    /// Those of the asker's log.
    pub claimants: Claimants,
    /// The last entry of the sequencers' log that it holds.
    pub held: Position,
    /// Whether it has read the store since it started. Until then its disk may be old or empty, so it may know too little.
    pub has_read_store: bool,
    /// The asker's claim, and whether that is promised or refused. There is none while the promise is being saved.
    pub verdict: Option<(Claim, bool)>,
    /// What the base ledger must hold. Ledgers on old disks can reach the floor again with empty slots, but not this.
    pub final_end: FinalEnd,
    /// The [leadership](crate::ledger::Head::leadership) that has said that it does, and whose heads are believed.
    pub believed: u64,
}

/// Between a replica of either log and an archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EpochMessage {
    /// From a replica that leads, or that has no leader.
    Ask {
        /// The epoch that it wants, if any.
        claim: Option<Claim>,
        /// How far it has come, if it leads.
        lead: Option<Lead>,
        /// The latest [`Floors::void_below`] that it knows of.
        void_below: Epoch,
        /// Those that any archive has named to it, as this one may have missed a claim.
        claimants: Claimants,
    },
    /// The answer.
    Answer(Answer),
    /// From the leader of the ledgers, to an archive that does not believe it yet.
    Holds {
        /// That of the archive's last answer, which its chain and its notice board continue.
        final_end: FinalEnd,
        /// What its heads bear.
        leadership: u64,
    },
}
