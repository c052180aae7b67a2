//! The state in memory, its Merkle commitment, and the one-at-a-time engine.
//!
//! A [`State`] holds one shard's accounts and the whole [`Catalog`]. Executing on it through a [`Recording`] yields
//! the writes that bring any other copy to the same point. A [`WriteCoalescer`] gathers writes for a block, and
//! leaves out most of those that a later one replaces. A [`Commitment`] is told of writes, and rehashes only what
//! they touched. [`Serial`] joins a state and its commitment, and is what every other engine must equal.

mod assets;
mod catalog;
mod coalescer;
mod commitment;
mod holder;
mod key_overlay;
mod memory;
mod partition;
mod prefetch;
mod prepared;
mod recording;
mod serial;
mod shortcuts;
mod state;
mod visits;

pub use catalog::Catalog;
pub use coalescer::WriteCoalescer;
pub use commitment::{
    BalanceProof, Commitment, Hash, NoRowsProof, PartitionPath, RowProof, genesis_root, state_root,
};
pub use holder::Holder;
pub use key_overlay::{KeyOverlay, SearchKey};
pub use memory::prefetch;
pub use prefetch::PREFETCH_BATCH;
pub use prepared::{Prepared, Reader, Tables};
pub use recording::Recording;
pub use serial::{KnownVerdicts, Serial};
pub use state::{State, runs};
pub use visits::visits;
