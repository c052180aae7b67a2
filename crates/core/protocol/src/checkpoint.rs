//! The state in the parts in which it is stored and sent. crates/core/image/README.md explains them.

use bytes::Bytes;
use derive_more::Add;
use keelhaul_clearing::{PARTITIONS, Packed, Write};
use serde::{Deserialize, Serialize};

use crate::{Shard, archive::Position, log::LogIndex};

/// About what an account or a balance takes as a write.
const WRITE_BYTES: u64 = 16;

/// A part of the state that can be built without the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// The date, the assets and the rules.
    Catalog,
    /// A partition's accounts and rows.
    Partition(u16),
}

impl Section {
    /// Those that a shard needs, in order.
    pub fn of(shard: Shard) -> impl Iterator<Item = Self> {
        [Self::Catalog].into_iter().chain(shard.partitions().map(Self::Partition))
    }

    /// Whether a shard needs it.
    pub fn is_of(self, shard: Shard) -> bool {
        match self {
            Self::Catalog => true,
            Self::Partition(number) => number < PARTITIONS && number % shard.count == shard.index,
        }
    }

    /// The one that a write changes. A range may go on into others.
    pub fn changed_by(write: &Write) -> Self {
        match write {
            Write::Balance { account, .. }
            | Write::Authority { account, .. }
            | Write::Credit { first: account, .. }
            | Write::Accounts { first: account, .. } => Self::Partition(account.partition()),
            Write::Row(row) => Self::Partition(row.key.home().partition()),
            Write::Asset { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DayClosed(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_) => Self::Catalog,
        }
    }
}

/// How many accounts and balances there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Add)]
#[expect(missing_docs, reason = "the comment above covers the fields")]
pub struct Census {
    pub accounts: u64,
    pub balances: u64,
}

impl Census {
    /// About how many bytes they would take as writes, which is a measure of the work of loading them.
    pub fn weight(self) -> u64 {
        self.accounts.saturating_add(self.balances).saturating_mul(WRITE_BYTES)
    }
}

/// Some of a section. Applied to the genesis state in order, a section's pieces rebuild it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// Plain writes.
    Writes(Packed<Write>),
    /// Accounts in order, compressed. These come before any other piece of their partition.
    Accounts(Census, Bytes),
}

impl Piece {
    /// About how many bytes it takes as writes.
    pub fn weight(&self) -> u64 {
        match self {
            Self::Writes(writes) => writes.bytes().len() as u64,
            Self::Accounts(census, _) => census.weight(),
        }
    }
}

/// Names a checkpoint. Archives that have one of the same name give the same pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The entry at which it was taken.
    pub index: LogIndex,
    /// A checksum of how it is divided into pieces.
    pub layout: u32,
}

/// A page of a shard's part of a checkpoint, which is always taken at the seal of a batch whose root is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// Which checkpoint this is.
    pub checkpoint: CheckpointId,
    /// The one that was asked for, if the archive does not have it. This is then page 0 of its newest.
    pub in_place_of: Option<CheckpointId>,
    /// Where in the log that stands.
    pub position: Position,
    /// This page's number.
    pub number: u32,
    /// How many there are.
    pub count: u32,
    /// About how much memory all of them take once they are loaded.
    pub memory_bytes: u64,
    /// The next pieces, in order of section.
    pub pieces: Vec<(Section, Piece)>,
    /// For a resolver, after all the pieces: the next of the registry's own pages.
    pub registry: Vec<Bytes>,
}
