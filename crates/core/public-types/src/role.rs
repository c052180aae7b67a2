//! The jobs that the nodes of a cluster do.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// A job that a process does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    /// Serves the brokers' API, and proposes their transactions.
    Gateway,
    /// Keeps a replica of the log, which fixes the order of transactions.
    Sequencer,
    /// Executes transactions in sequence order, and validates the executors' speculative runs.
    Resolver,
    /// Runs rules speculatively, and holds and hashes one shard of the state.
    Executor,
    /// Keeps checkpoints, history and the backlog on disk.
    Archive,
    /// Carries batches to the base ledger.
    Poster,
    /// A replica of the base ledger.
    Ledger,
    /// Decides challenges.
    Referee,
    /// Keeps and serves bodies, and signs for those that the base ledger does not get.
    Mirror,
    /// Settles instructions, pays events and fills orders.
    Clerk,
}

impl Role {
    /// Every role, in the order that a transaction meets them.
    pub const ALL: [Self; Self::VARIANTS.len()] = *Self::VARIANTS.as_array().unwrap();
    /// Those that carry a transaction from a broker to the base ledger, and check it there.
    pub const CORE: [Self; 8] = *Self::VARIANTS.first_chunk().unwrap();
}

impl FromStr for Role {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL.into_iter().find(|role| role.to_string() == name).ok_or_else(|| {
            format!(
                "`{name}` is not a role; the roles are {}",
                Self::ALL.map(|role| role.to_string()).join(", ")
            )
        })
    }
}
