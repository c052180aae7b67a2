//! What an operator may tune.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A replica's timing and sizes. None of them bears on safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often a leader is heard from when it has nothing to say.
    pub heartbeat_ms: u64,
    /// The silence after which a leader is given up. At least four heartbeats are always allowed.
    pub election_ms: u64,
    /// The shorter silence after which it is given up while work waits for it. At least four round trips to a quorum
    /// are always allowed, since a change of leader takes as long.
    pub patience_ms: u64,
    /// The time between two batches of entries. Half of it is enough once the first is committed.
    pub batch_gap_us: u64,
    /// The size at which a file of the log is ended. Old entries are read a whole file at a time.
    pub segment_bytes: u64,
    /// How much of the end of the log stays in memory.
    pub tail_cache_bytes_max: usize,
    /// A leader refuses proposals while this much waits to be committed.
    pub uncommitted_bytes_max: usize,
    /// A leader goes on without its own disk until this much waits for that. With 0, it waits for every write.
    pub write_behind_bytes_max: usize,
    /// How often one file is read back in search of damage.
    pub scrub_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat_ms: 10,
            election_ms: 60,
            patience_ms: 6,
            batch_gap_us: 2000,
            segment_bytes: 4 << 20,
            tail_cache_bytes_max: 64 << 20,
            uncommitted_bytes_max: 16 << 20,
            write_behind_bytes_max: 16 << 20,
            scrub_ms: 2000,
        }
    }
}

impl Settings {
    pub(crate) fn heartbeat(&self) -> Duration {
        Duration::from_millis(self.heartbeat_ms.max(1))
    }

    pub(crate) fn election(&self) -> Duration {
        Duration::from_millis(self.election_ms).max(4 * self.heartbeat())
    }
}
