//! Between resolvers and executors: chunks out, traces back, and the reads in between.
//!
//! Nothing here can make a result wrong. A [`Trace`] is a fact about a module, true whatever state it was
//! found on, and the resolver uses it only where the exact state has the same module and gives the same answers.

use bytes::{Buf, BufMut, Bytes};
use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, BrokerId, Packed, Packer, Row, RuleId, Seq, Transaction,
};
use keelhaul_rules::{Arguments, HostCall, ModuleHash, Verdict};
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
    /// The module that was run, which is what the trace is a fact about.
    pub module: ModuleHash,
    /// What it was called with.
    pub arguments: Arguments,
    /// Its questions and their answers, in order.
    pub read_set: ReadSet,
    /// How it ended.
    pub verdict: Verdict,
    /// What it cost, in instructions.
    pub cost: u64,
}

impl Trace {
    /// One of [`PackedTraces`], if it can be read and is plausible.
    #[inline]
    pub fn decode(encoding: &[u8]) -> Option<Self> {
        postcard::from_bytes::<Self>(encoding).ok().filter(|it| it.cost <= it.arguments.cost_max.into())
    }
}

/// For how long one transaction's calls kept an executor from other work, by its processors' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTime {
    /// The transaction.
    pub seq: Seq,
    /// Its `by`. After a strike, another broker's may have the same number.
    pub by: BrokerId,
    /// The time.
    pub us: u32,
    /// The part of it that went on finding the causes of traps.
    pub diagnosing_us: u32,
}

impl CallTime {
    fn decode(encoding: &[u8]) -> Option<Self> {
        let time: Self = postcard::from_bytes(encoding).ok()?;
        Some(Self { diagnosing_us: time.diagnosing_us.min(time.us), ..time })
    }
}

/// Traces in sequence order. Each is its length in two bytes, and then its encoding.
///
/// An executor puts [`CallTime`]s before them, in the same way. Those are shorter than any trace, so a reader that does not know them skips them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedTraces {
    last: Seq,
    bytes: Bytes,
}

impl PackedTraces {
    /// The transaction that the last trace is of, or 0 if there is none.
    pub fn last(&self) -> Seq {
        self.last
    }

    /// Each trace's bytes.
    pub fn encodings(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let length = rest.try_get_u16_le().ok()?;
            rest.split_off(..usize::from(length))
        })
    }

    /// The same, each after its transaction. Nothing more is decoded.
    pub fn numbered(&self) -> impl Iterator<Item = (Seq, &[u8])> {
        self.encodings().filter_map(|encoding| Some((postcard::take_from_bytes(encoding).ok()?.0, encoding)))
    }

    /// Those that `is_kept`, given each one's transaction and bytes.
    #[must_use]
    pub fn filter(&self, mut is_kept: impl FnMut(Seq, &[u8]) -> bool) -> Self {
        Self::of_encodings(
            self.numbered().filter(|&(seq, encoding)| is_kept(seq, encoding)),
            self.bytes.len(),
        )
    }

    /// Joins lists, no two of which have traces of the same transaction. Nothing is decoded.
    pub fn merge(parts: &[Self]) -> Self {
        if let [only] = parts {
            return only.clone();
        }
        let mut all = Vec::from_iter(parts.iter().flat_map(Self::numbered));
        all.sort_by_key(|&(seq, _)| seq);
        Self::of_encodings(all.into_iter(), parts.iter().map(|part| part.bytes.len()).sum())
    }

    fn of_encodings<'a>(numbered: impl Iterator<Item = (Seq, &'a [u8])>, bytes_max: usize) -> Self {
        let (mut last, mut bytes) = (Seq(0), Vec::with_capacity(bytes_max));
        for (seq, encoding) in numbered {
            bytes.put_u16_le(encoding.len() as u16);
            bytes.extend_from_slice(encoding);
            last = seq;
        }
        Self { last, bytes: bytes.into() }
    }

    /// The same traces, with these times before them.
    #[must_use]
    pub fn with_times(self, times: &[CallTime]) -> Self {
        if times.is_empty() {
            return self;
        }
        let mut bytes = Vec::new();
        times.iter().for_each(|time| put_entry(&mut bytes, time));
        bytes.extend_from_slice(&self.bytes);
        Self { bytes: bytes.into(), ..self }
    }

    /// Takes apart what [`Self::with_times`] has joined.
    pub fn split_times(&self) -> (Self, Vec<CallTime>) {
        let (mut bytes, mut times) = (self.bytes.clone(), Vec::new());
        for encoding in self.encodings().take_while(|it| it.len() < size_of::<ModuleHash>()) {
            bytes.advance(size_of::<u16>() + encoding.len());
            times.extend(CallTime::decode(encoding));
        }
        (Self { last: self.last, bytes }, times)
    }

    /// Decodes them. An executor runs code that nobody trusts, so what it sends may be anything. A trace that cannot
    /// be read is as good as none: the resolver runs that rule itself.
    pub fn iter(&self) -> impl Iterator<Item = Trace> {
        self.encodings().filter_map(Trace::decode)
    }
}

fn put_entry(bytes: &mut Vec<u8>, entry: &impl Serialize) {
    bytes.put_u16_le(0);
    let start = bytes.len();
    Packer::encode_onto(bytes, entry);
    let length = u16::try_from(bytes.len() - start).expect("a rule asks too few questions to fill 64 KiB");
    bytes[start - size_of::<u16>()..start].copy_from_slice(&length.to_le_bytes());
}

impl<T: std::borrow::Borrow<Trace>> FromIterator<T> for PackedTraces {
    fn from_iter<I: IntoIterator<Item = T>>(traces: I) -> Self {
        let mut packer = TracePacker::default();
        traces.into_iter().for_each(|trace| packer.push(trace.borrow()));
        packer.take()
    }
}

/// Builds [`PackedTraces`], and keeps its buffer for the next.
#[derive(Default)]
pub struct TracePacker {
    last: Seq,
    bytes: Vec<u8>,
}

impl TracePacker {
    /// Appends a trace, which must not be of an earlier transaction than the last.
    pub fn push(&mut self, trace: &Trace) {
        put_entry(&mut self.bytes, trace);
        self.last = trace.seq;
    }

    /// Hands over what was pushed, and starts again.
    pub fn take(&mut self) -> PackedTraces {
        const KEPT_BYTES_MAX: usize = 1 << 20;
        let traces =
            PackedTraces { last: std::mem::take(&mut self.last), bytes: Bytes::copy_from_slice(&self.bytes) };
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
        traces
    }
}

/// What the resolvers need to know of a chunk in order to wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkHeader {
    /// The resolver that sent it.
    pub resolver: NodeId,
    /// That resolver's number for it.
    pub number: u64,
    /// Its first transaction.
    pub first: Seq,
    /// Its last. Those in between that it leaves out are too cheap to be worth sending.
    pub last: Seq,
    /// How many transactions it has.
    pub count: u32,
    /// What their rules are expected to cost, in instructions.
    pub cost: u64,
    /// Whether its resolver means to send the next chunk too.
    pub is_leading: bool,
}

impl ChunkHeader {
    /// Whether a resolver could have made it. Its numbers are then too small to overflow any sum.
    pub(crate) fn is_plausible(&self) -> bool {
        const NUMBER_MAX: u64 = 1 << 52;
        (1..=self.last.0).contains(&self.first.0) && self.last.0 < NUMBER_MAX && self.cost < NUMBER_MAX
    }
}

/// Transactions for one executor to run ahead of their turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    /// Which chunk it is.
    pub header: ChunkHeader,
    /// The transactions, in order. Among and before them are the latest changes of prices, dates and
    /// rules, which the executor's own state may not show yet. An `install_rule` comes first, and only if it is
    /// committed and certain to succeed.
    pub transactions: Packed<(Seq, Transaction)>,
    /// What the resolver expects keys to hold just before a transaction, in order. These need no fetch.
    /// Values that are merely the present ones bear a number from before the chunk.
    pub predictions: Packed<(Seq, Key, Cell)>,
    /// Questions to `holds` whose answers have lately changed while a chunk was out. A rule that asks one is run for
    /// both answers.
    pub doubts: Packed<HostCall>,
    /// Whom to read each shard from, or one node that holds them all.
    pub sources: Vec<NodeId>,
}

/// An executor's answer to a [`Chunk`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traces {
    /// Which chunk they are of.
    pub header: ChunkHeader,
    /// The traces, in order.
    pub traces: PackedTraces,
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
    /// The last transaction whose writes it has, once it has loaded a checkpoint and is ready for chunks.
    pub head: Option<Seq>,
    /// Whether the archives have stopped feeding it, so that it makes no more roots for its shard.
    pub is_stalled: bool,
    /// How many threads share its chunks.
    pub threads: u8,
}

/// How far one resolver has come, for another that may want its blocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The last entry that it finished.
    pub finished: LogIndex,
    /// The last transaction that it executed.
    pub executed: Seq,
    /// It can hand over the blocks after this one.
    pub buffered_after: LogIndex,
}

/// To and from executors, and between resolvers.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum SpeculationMessage {
    /// Work for an executor.
    Chunk(Chunk),
    /// From an executor to the other resolvers: it has taken this chunk, so they need not send it.
    Claim(ChunkHeader),
    /// What came of a chunk, for every resolver.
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
    /// A chunk, with the rows that its rules depend on.
    ChunkWithRows(Box<Chunk>, Packed<Row>),
}
