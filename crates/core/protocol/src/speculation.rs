//! Between resolvers and executors: chunks out, traces back, and the reads in between.
//!
//! Nothing here can make a result wrong. A [`Trace`] is a fact about a rule, true whatever state it was
//! found on, and the resolver uses it only where the exact state gives the same answers.

use std::time::Duration;

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Packed, RuleId, Seq, Transaction};
use keelhaul_rules::{Arguments, HostCall, Verdict};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{NodeId, Shard, log::LogIndex};

/// A rule's questions and their answers. Most rules ask few, and those need no allocation.
pub type ReadSet = SmallVec<[(HostCall, i64); 8]>;

/// One run of a rule: what went in, what it asked and was told, and what came out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The transaction that it was run for.
    pub seq: Seq,
    /// The rule.
    pub rule: RuleId,
    /// What it was called with.
    pub arguments: Arguments,
    /// Its questions and their answers, in order.
    pub read_set: ReadSet,
    /// How it ended.
    pub verdict: Verdict,
    /// What it cost, in instructions.
    pub cost: u64,
}

/// Transactions for one executor to run ahead of their turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// The first one's number.
    pub first: Seq,
    /// 0, or the repair's number if these were sent before. With `first` it names the chunk.
    pub repair: u32,
    /// The transactions, in order. Among and before them are the latest changes of prices, dates and
    /// rules, which the executor's own state may not show yet.
    pub transactions: Packed<(Seq, Transaction)>,
    /// What the resolver expects keys to hold just before a transaction, in order. These need no fetch.
    /// Values that are merely enclosed bear a number from before the chunk, and its own legs then change them.
    pub predictions: Packed<(Seq, Key, Cell)>,
    /// Whom to read each shard from, or one node that holds them all.
    pub sources: Vec<NodeId>,
}

/// An executor's answer to a [`Chunk`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traces {
    /// The chunk's [`first`](Chunk::first).
    pub first: Seq,
    /// The chunk's [`repair`](Chunk::repair).
    pub repair: u32,
    /// The traces, in order.
    pub traces: Packed<Trace>,
    /// How long they took to make.
    pub busy_us: u32,
    /// How many times a transaction had to run again.
    pub repeated: u32,
}

/// The unit of reading: one balance, which brings its account's record along.
pub type Key = (AccountId, AssetId);

/// What a [`Key`] holds, or `None` if there is no such account.
pub type Cell = Option<(Account, Amount)>;

/// An executor's state of readiness.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExecutorStatus {
    /// What it holds, or is loading.
    pub shard: Shard,
    /// The last transaction whose writes it has, once it has loaded a checkpoint.
    pub head: Option<Seq>,
    /// Whether the archives have stopped feeding it, so that it makes no more roots for its shard.
    pub is_stalled: bool,
}

/// One resolver's sign of life, for another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Its term, if it is on duty. It grows with each takeover, and the lower gives way.
    pub term: Option<u64>,
    /// The last entry that it took in.
    pub taken: LogIndex,
    /// The last entry that it finished.
    pub finished: LogIndex,
    /// The last transaction that it executed.
    pub executed: Seq,
    /// It can hand over the blocks after this one.
    pub shelved_after: LogIndex,
    /// How many executors it can hear.
    pub executors: u16,
    /// For how long, in all, it has had work but no core.
    pub absence: Duration,
    /// How long after taking in an entry it last heard that the receiver had that too.
    pub your_lateness: Option<Duration>,
}

/// Between resolvers and executors.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum SpeculationMessage {
    /// Work for an executor.
    Chunk(Chunk),
    /// What came of it.
    Traces(Traces),
    /// Asks for the newest values that transaction `before` may see.
    Fetch { id: u64, before: Seq, keys: Packed<Key> },
    /// The values, in the order asked.
    Fetched { id: u64, cells: Packed<Cell> },
    /// From every executor to every resolver, ten times a second.
    ExecutorStatus(ExecutorStatus),
    /// Asks an executor to give up its shard for one that has no copy left.
    Adopt(Shard),
    /// Between resolvers.
    Heartbeat(Heartbeat),
}
