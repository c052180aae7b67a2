//! How accounts are divided among machines.
//!
//! Accounts fall into a fixed number of *partitions*, each with its own subtree of the state root.
//! A *shard* is a set of partitions, so the root does not depend on how many shards there are.

use serde::{Deserialize, Serialize};

use crate::AccountId;

/// How many partitions there are, and so the most shards that there can be.
pub const PARTITIONS: u16 = 256;

/// So many consecutive accounts go to each partition in turn.
pub const PARTITION_RUN: u32 = 16;

/// Partitions fall into so many *groups*, which are the shards of that count. Blocks sort their balances by group.
pub const GROUPS: u16 = 16;

/// The next bytes of a packed list of writes. A list's runs let a shard take its balances without reading the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum WriteRun {
    /// Any writes.
    Mixed { bytes: u32 },
    /// So many balances, all of one of the [`GROUPS`].
    Balances { group: u16, count: u32, bytes: u32 },
}

impl AccountId {
    /// Its partition.
    pub fn partition(self) -> u16 {
        (self.0 / PARTITION_RUN) as u16 % PARTITIONS
    }
}

/// The partitions whose number leaves `index` when divided by `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    /// Which shard this is.
    pub index: u16,
    /// How many there are.
    pub count: u16,
}

impl Shard {
    /// All accounts.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// The shard, of `count`, that holds an account.
    pub fn of(account: AccountId, count: u16) -> Self {
        Self { index: account.partition() % count, count }
    }

    /// Whether it holds an account.
    #[inline]
    pub fn contains(self, account: AccountId) -> bool {
        self.count == 1 || account.partition() % self.count == self.index
    }

    /// Its partitions, in order.
    pub fn partitions(self) -> impl Iterator<Item = u16> {
        (self.index..PARTITIONS).step_by(self.count.into())
    }
}
