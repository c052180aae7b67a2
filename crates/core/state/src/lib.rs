//! The state in memory, its Merkle commitment, and the one-at-a-time engine.
//!
//! A [`State`] holds one shard's accounts and the whole [`Catalog`]. Executing on it through a [`Recording`]
//! yields the writes that bring any other copy to the same point. [`Changes`] gathers those for a block, leaving out
//! most that a later one replaces. A [`Commitment`] hears of writes and rehashes only what they touched.
//! [`Serial`] joins a state and its commitment, and is what every other engine must equal.

mod accounts;
mod catalog;
mod changes;
mod commitment;
mod prefetch;
mod recording;
mod serial;
mod slot;
mod state;

pub use catalog::Catalog;
pub use changes::Changes;
pub use commitment::{BalanceProof, Commitment, Hash, PartitionPath, genesis_root, state_root};
pub use prefetch::HANDFUL;
pub use recording::{Recording, Sink};
pub use serial::Serial;
pub use state::State;
