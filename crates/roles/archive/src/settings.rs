//! What can be tuned.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An archive's settings. History is pruned only when no poster needs it and all three of its limits allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The newest history that is always kept, by size.
    #[default(2 << 30)]
    pub history_bytes: u64,
    /// The same by age. Brokers are promised the results of a repeated request for ten minutes.
    #[default(15 * 60 * 1000)]
    pub history_ms: u64,
    /// The same by batches, so that a clock that jumps cannot break that promise.
    #[default(300)]
    pub history_batches: u64,
    /// How long a replaced checkpoint outlives its last reader, and the least time between two checkpoints.
    #[default(5000)]
    pub checkpoint_grace_ms: u64,
    /// How many bytes of writes the making of a checkpoint may hold in memory.
    #[default(160 << 20)]
    pub compaction_bytes: u64,
    /// How many transactions may wait for their state root. The venue slows down as that is approached. A checkpoint that
    /// is being made may be three times as far behind, and the store's tables six times.
    #[default(16_000_000)]
    pub unrooted_max: u64,
    /// A segment ends at the first seal past this size. This and the next are part of the files' format,
    /// the same on all archives for ever, so only simulations may change them.
    #[serde(skip)]
    #[default(32 << 20)]
    pub segment_bytes: u64,
    /// It also ends after this many batches, and a checkpoint follows, as a new executor hashes each one.
    #[serde(skip)]
    #[default(256)]
    pub segment_batches: u64,
}

impl Settings {
    pub(crate) fn grace(&self) -> Duration {
        Duration::from_millis(self.checkpoint_grace_ms)
    }

    /// Tiny segments and a short grace, so that a few seconds of simulation see many checkpoints.
    pub fn small() -> Self {
        Self { checkpoint_grace_ms: 500, segment_bytes: 16 << 10, segment_batches: 8, ..Self::default() }
    }
}
