//! What nodes say to each other, and the shape that every role has.
//!
//! Each role is a [`Node`]: a state machine with no sockets, threads or clock of its own. The same code
//! runs on real machines and in the simulation. Any [`Message`] may be lost, delayed, repeated or
//! reordered, so whoever needs an answer asks again.

pub mod archive;
pub mod body;
pub mod brokers;
pub mod chain;
pub mod checkpoint;
pub mod clerical;
pub mod clocks;
pub mod epochs;
mod formats;
pub mod history;
mod keyring;
pub mod keys;
pub mod lease;
pub mod ledger;
pub mod log;
pub mod mirror;
mod node;
pub mod old_runs;
mod permissions;
pub mod recoveries;
mod replica_client;
mod report;
pub mod results;
pub mod settlement;
pub mod speculation;
pub mod streams;
pub mod text;
mod timestamp;
mod topology;
mod venue_clock;

use serde::{Deserialize, Serialize};

pub use formats::Formats;
pub use keelhaul_public_types::{RequestId, api};
pub use keelhaul_timing::{self as timing, Time};
pub use node::{Fatal, Io, Node};
pub use replica_client::ReplicaClient;
pub use report::{Histogram, Metric, Quantity, Report, Value};
pub use timestamp::Timestamp;
pub use topology::{NodeId, Role, Shard, Site, Topology};
pub use venue_clock::VenueClock;

/// The largest encoded [`Message`], but for those that pass on what one entry wrote. All else that can grow beyond it travels in pages.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// Everything that one node can say to another, grouped by conversation.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::From)]
pub enum Message {
    /// Between the replicas of one log. Only the consensus crate looks inside.
    #[from(skip)]
    Consensus(bytes::Bytes),
    /// To or from a sequencer.
    Log(log::LogMessage),
    /// Between a resolver and a gateway.
    Results(results::ResultMessage),
    /// Between resolvers and executors.
    Speculation(speculation::SpeculationMessage),
    /// To or from an archive.
    Archive(archive::ArchiveMessage),
    /// From a poster to gateways and archives.
    Settlement(settlement::SettlementProgress),
    /// To or from the base ledger.
    Ledger(ledger::LedgerMessage),
    /// From every node to every gateway, twice a second.
    Report(Report),
    /// From a poster to gateways, at least twice a second once it has reached both the ledger and an archive.
    ForkCheck(settlement::ForkCheck),
    /// From a sequencer or an archive to gateways, ten times a second while its disk is nearly full.
    Room(Room),
    /// Between gateways, ten times a second: the number of changes to the keys that the sender knows of.
    #[from(skip)]
    KeysVersion(u64),
    /// To the sequencers, from a node that has found that a recovery has made this generation, or a later one.
    #[from(skip)]
    Superseded(u32),
    /// About the sequencers' lease.
    Lease(lease::LeaseMessage),
    /// About mirrors and their certificates.
    Mirror(mirror::MirrorMessage),
    /// To or from a clerk.
    Clerk(clerical::ClerkMessage),
    /// Between a sequencer or a ledger and an archive.
    Epoch(epochs::EpochMessage),
}

/// How much room a node's disk has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    /// More than its reserve.
    Enough,
    /// Less.
    Low,
    /// Less than half of it.
    Spent,
}
