//! What can be tuned. While the executors work as they should, none of it can change a result.

use std::{num::NonZero, time::Duration};

use keelhaul_engine::Workers;
use serde::{Deserialize, Serialize};

/// Where rules run whose reads keep going stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reruns {
    /// On the resolver, one at a time.
    Serial,
    /// On the executors, with predicted reads, for as long as that pays.
    Parallel,
}

/// How an executor comes by the balances that a chunk is expected to read. It always fetches any others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reads {
    /// It fetches them from the shards.
    Fetched,
    /// The resolver sends them with the chunk.
    Inlined,
}

/// How work is divided. Costs are in a rule's instructions, of which a core runs some 4,000 a microsecond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, smart_default::SmartDefault)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A rule that is expected to cost less is run in place, as that is cheaper than sending it away.
    #[default(2_000)]
    pub speculation_cost_min: u64,
    /// The size of a chunk while the executors are idle.
    #[default(5_000_000)]
    pub chunk_cost_min: u64,
    /// Its size when they are all busy.
    #[default(90_000_000)]
    pub chunk_cost_max: u64,
    /// Whether an entry's chunks go out while it is still being replicated.
    #[default(true)]
    pub early_dispatch: bool,
    /// Whether each chunk runs on two executors, and a verdict is believed only if both give it. Without it the executors
    /// carry twice as much, and one faulty executor gives a wrong result. See journal/running-rules-twice.md.
    #[default(true)]
    pub cross_check: bool,
    /// How many cores it uses. By default it is all that the machine has, up to 8.
    pub cores: Option<NonZero<usize>>,
    /// Fewer transactions than this are decoded and packed on one core, as that takes less time than waking the others.
    /// While more come in every 25 ms and the node's thread is full, that work is always shared out.
    #[default(4096)]
    pub parallel_transactions_min: usize,
    /// A smaller state is never split among the cores, as it mostly stays in the cache. Given six cores, a larger one is split
    /// once the node's thread is full, for as long as that helps. With 0, any state is split under a backlog, which is for tests.
    #[default(64 << 20)]
    pub sharded_bytes_min: u64,
    /// Who reads for a chunk.
    #[default(Reads::Inlined)]
    pub reads: Reads,
    /// What is done about conflicts.
    #[default(Reruns::Parallel)]
    pub reruns: Reruns,
    /// How much of the latest blocks is kept even when safe, for a reader that is a moment behind and to answer
    /// repeats. The default is about three seconds of the close.
    #[default(32 << 20)]
    pub block_buffer_bytes: usize,
    /// With more blocks than this, the resolver stops executing. Only simulations may change it.
    #[serde(skip)]
    #[default(crate::block_buffer::FULL_BYTES)]
    pub block_buffer_bytes_max: usize,
    /// Requests are struck once their broker's calls to rules have taken this much longer than they usually do, or a rule's
    /// very slow calls this long. The penalties are multiples of it.
    #[default(250_000)]
    pub strike_after_us: u32,
}

impl Settings {
    pub(crate) fn strike_after(&self) -> Duration {
        Duration::from_micros(self.strike_after_us.into())
    }

    /// Threads for a resolver that will run on the calling thread.
    pub fn threads(&self) -> std::io::Result<Workers> {
        /// With more, the serial pass and the node's own work leave the others too little to do.
        const CORES_MAX: NonZero<usize> = NonZero::new(8).unwrap();
        let available = std::thread::available_parallelism().unwrap_or(NonZero::<usize>::MIN);
        Workers::threads(self.cores.unwrap_or(available.min(CORES_MAX)))
    }
}
