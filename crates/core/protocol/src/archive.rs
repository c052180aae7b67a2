//! The conversations with archives: blocks in; state, history and batches out.
//!
//! All but a shard's roots is pulled. A request that cannot be answered yet is held for up to a second, and
//! the sender turns to another node when it hears nothing.

use bytes::Bytes;
use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Outcome, Packed, Packer, Seq, TooOld, Transaction, Write, WriteRun, sharing,
};
use serde::{Deserialize, Serialize};

use crate::{
    Hash, Shard,
    brokers::Brokers,
    chain::{ChainHash, Link},
    checkpoint::{CheckpointId, Page},
    epochs::Epoch,
    history::{
        ExecutedBundle, Move, Particulars, ReferenceQuery, Statement, StatementQuery,
        moment::{MomentQuery, MomentResult},
    },
    log::{Command, LogIndex, Recall, Reference, Request, StreamId},
    settlement::{BatchNumber, Header},
};

/// One entry of the log, and all that came of it. Every resolver makes the same block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Its place in the log.
    pub index: LogIndex,
    /// Its place in the hash chain.
    pub link: Link,
    /// The entry.
    pub command: Command,
    /// One for each transaction that was sequenced.
    pub outcomes: Packed<Outcome>,
    /// What else is needed to show them.
    pub particulars: Particulars,
    /// What those changed, in all. A balance's values on the way are mostly left out, so apply the list whole.
    pub writes: Packed<Write>,
    /// Where in that list each group's balances lie. Like the next, it is empty before [`Command::SwitchBlocks`].
    pub runs: Packed<WriteRun>,
    /// One for each outcome.
    pub brokers: Packed<Brokers>,
}

/// How the venue's `set_feature_level` begins when it is encoded: the broker, and then the operation's tag.
const SET_FEATURE_LEVEL_PREFIX: [u8; 2] = [0, 13];

impl Block {
    /// Fails if it raises the feature level beyond what this release knows.
    pub fn ensure_supported(&self) -> Result<(), TooOld> {
        let Command::Bundle(bundle) = &self.command else { return Ok(()) };
        // Decoding every write would be far too slow, and a search for two bytes rules out nearly all blocks.
        let may_raise = |request: &Request| matches!(request, Request::Submit { transactions, .. } if transactions.contains_pair(SET_FEATURE_LEVEL_PREFIX));
        if !bundle.requests.iter().any(may_raise) {
            return Ok(());
        }
        self.writes.iter().try_for_each(|write| match write {
            Write::FeatureLevel(level) => level.ensure_supported(),
            _ => Ok(()),
        })
    }
}

/// A [`Block`] as it is kept and sent: encoded once, for all of its readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedBlock {
    /// Its place in the log.
    pub index: LogIndex,
    #[serde(deserialize_with = "sharing::bytes")]
    bytes: Bytes,
}

impl EncodedBlock {
    /// The block in postcard.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The block, whose lists share these bytes. It fails only if the sender is broken.
    pub fn decode(&self) -> std::io::Result<Block> {
        let block = sharing::sharing(&self.bytes, |bytes| postcard::from_bytes::<Block>(bytes).ok());
        let malformed = || std::io::Error::other(format!("block {} is malformed", self.index.0));
        block.filter(|block| block.index == self.index).ok_or_else(malformed)
    }
}

impl<B: std::borrow::Borrow<Block>> From<B> for EncodedBlock {
    fn from(block: B) -> Self {
        /// Room for what a request, and a block, have besides their lists.
        const FIELD_BYTES: usize = 32;
        let block @ Block { command, outcomes, particulars, writes, runs, brokers, .. } = block.borrow();
        let lists =
            [outcomes.bytes(), particulars.details.bytes(), writes.bytes(), runs.bytes(), brokers.bytes()];
        let requests = command.requests().iter().map(|request| FIELD_BYTES + request.transaction_bytes());
        let mut bytes =
            Vec::with_capacity(6 * FIELD_BYTES + requests.chain(lists.map(Bytes::len)).sum::<usize>());
        Packer::encode_onto(&mut bytes, block);
        Self { index: block.index, bytes: bytes.into() }
    }
}

/// A point in the log, in all three of its measures, and the history that leads there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Entries so far.
    pub index: LogIndex,
    /// Transactions so far.
    pub seq: Seq,
    /// Batches sealed so far.
    pub batch: BatchNumber,
    /// The hash of the log so far.
    pub hash: ChainHash,
}

/// A stretch of the log's effect on one shard. It ends at the first seal that makes a batch, if not sooner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delta {
    /// The hash of the log where it begins.
    pub previous: ChainHash,
    /// Where it ends. If `batch` has grown, it ends exactly at that batch's seal.
    pub end: Position,
    /// The writes that touch the shard or the catalog. Ranges may reach outside the shard.
    pub writes: Packed<Write>,
}

/// An executor's part of a batch's state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoots {
    /// The batch.
    pub batch: BatchNumber,
    /// The hash of the log up to its seal.
    pub log_hash: ChainHash,
    /// The shard.
    pub shard: Shard,
    /// The root of each of its partitions, in order.
    pub partitions: Vec<Hash>,
    /// The root of the date, the assets and the rules.
    pub catalog: Hash,
}

/// What gateways and posters can ask of an archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Lookup {
    /// Up to `limit` finished headers from `from` on, perhaps none.
    Headers { from: BatchNumber, limit: u32 },
    /// The header of the batch that holds a transaction, if it is finished.
    HeaderOf(Seq),
    /// The partition roots and the catalog root of a recent batch, once it is finished.
    Roots(BatchNumber),
    /// Whole bundles from the one that holds `from` on, however old, once the archive has reached `min_seq`. They
    /// end with the first that makes up `limit` transactions, or sooner. If `from` is not executed yet, the archive
    /// waits a little for it, and then answers with none. If they are to be compared with a repeat, `repeater` is
    /// whose that is, and the bundles are cut to what was asked for.
    Entries { from: Seq, limit: u32, min_seq: Seq, repeater: Option<BrokerId> },
    /// A page of an account's statement.
    Statement(StatementQuery),
    /// The first transaction that has this reference, however old, once the archive has reached `min_seq`. An archive
    /// that would need its store for that, and cannot read it, answers `Pruned`.
    Reference { reference: Reference, min_seq: Seq },
    /// How far a broker other than the venue may move on from `from` without passing an entry that it would see.
    Skip { broker: BrokerId, from: Seq },
    /// What the history `through` this transaction says of a stream. It needs the store. There is none if the index
    /// shows a use of the stream that the tables have lost.
    Recall { stream: StreamId, through: Seq },
    /// The annexes of some sealed batches from the one that has the transactions `first` to `last` on. Only mirrors and the archive's own signer are answered.
    Annexes { from: BatchNumber, first: Seq, last: Seq },
    /// The moves of accounts to other brokers `after` one transaction and `through` another, in order. The answer says up
    /// to which transaction it has them all.
    Moves { after: Seq, through: Seq },
    /// As `Entries`, for a mirror, which must learn no more than the base ledger would.
    Transactions { from: Seq, limit: u32 },
    /// Something about the book as of one moment. The `reader` takes turns with other brokers.
    Moment { reader: BrokerId, query: MomentQuery },
    /// Some transactions that have a `reference`, in order. A few others may be among them.
    ByReference(ReferenceQuery),
    /// The transactions that changed an instruction.
    Steps(crate::history::subjects::StepsQuery),
    /// The next entries that some brokers may see. What is only in the store is answered as `Entries` would be.
    Feed(crate::history::feed::FeedQuery),
}

impl Lookup {
    /// For how long a gateway leaves a [search](Self::is_search) with an archive that it hears. That may still be unable to
    /// read its store.
    pub const SEARCH_PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);

    /// Whether it is a broker's search of the store's index, which is too costly to make twice.
    pub fn is_search(&self) -> bool {
        matches!(self, Self::Statement(_) | Self::ByReference(_) | Self::Steps(_))
    }
}

/// The answer to the [`Lookup`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::Unwrap)]
#[expect(missing_docs, reason = "they mirror `Lookup`")]
pub enum LookupResult {
    Headers(Vec<Header>),
    HeaderOf(Option<Header>),
    /// The header comes with them, as another archive may not have finished the batch yet.
    Roots(Box<ShardRoots>, Box<Header>),
    Entries(Vec<ExecutedBundle>),
    Statement(Statement),
    Reference(Option<Seq>),
    /// It was pruned. History is kept from this sequence number on.
    Pruned(Seq),
    Skip(Seq),
    Recall(Option<Recall>),
    Annexes(Vec<(BatchNumber, Bytes)>),
    Moves(Vec<Move>, Seq),
    /// Consecutive ones, and the number of the first.
    Transactions(Seq, Packed<Transaction>),
    Moment(MomentResult),
    ByReference(Vec<Seq>),
    Steps(crate::history::subjects::Steps),
    Feed(crate::history::feed::FeedPage),
}

impl LookupResult {
    /// Leaves of entries only their transactions.
    pub fn into_transactions(self) -> Self {
        let Self::Entries(bundles) = self else { return self };
        let first = bundles.first().map_or(Seq(0), |bundle| bundle.first);
        Self::Transactions(first, Packed::concat(bundles.iter().map(|bundle| &bundle.transactions)))
    }

    /// Cuts entries down to the `limit` that begin with `from`, so that a few do not cost their reader a large bundle.
    pub fn cut(self, from: Seq, limit: u32) -> Self {
        let Self::Entries(bundles) = self else { return self };
        let end = Seq(from.0.saturating_add(limit.into()));
        let cut = |bundle: ExecutedBundle| {
            if from <= bundle.first && bundle.last() < end {
                return Some(bundle);
            }
            let entries = bundle.entries().skip_while(|it| it.seq < from).take_while(|it| it.seq < end);
            let entries = Vec::from_iter(entries);
            (!entries.is_empty()).then(|| ExecutedBundle::of(&entries))
        };
        Self::Entries(bundles.into_iter().filter_map(cut).collect())
    }
}

/// How far an archive has come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// What it has taken in.
    pub stored: Position,
    /// The last block that would survive a loss of power.
    pub durable: LogIndex,
    /// The last of the later blocks that it keeps aside until it is refilled, if it does so. They are not safe there.
    pub spooled: Option<LogIndex>,
    /// The last batch whose header is finished.
    pub rooted: BatchNumber,
    /// The newest later batch on whose root executors are known to have differed.
    pub contested: Option<BatchNumber>,
    /// The size of the transactions that are not yet published, in their canonical encoding, once it can tell.
    pub backlog_bytes: Option<u64>,
    /// Whether it is keeping up with the log.
    pub is_current: bool,
    /// Whether it knows of no file that is missing or damaged.
    pub is_whole: bool,
    /// The last transaction that it knows to be in the store's Parquet tables, once it has read and confirmed those.
    pub in_store: Option<Seq>,
    /// The last transaction that it has seen in the backup, and found to be of its own history, once it has found that.
    pub backed_up: Option<Seq>,
    /// How far it knows the backup in the object store to reach, unless the store is failing it.
    pub backup: Option<BackupEnd>,
    /// The furthest that it has seen the backup reach, even if that is beyond its own files or differs from them. There is
    /// none until it has read the store, or while the store is empty or another's. A store that is away changes nothing.
    pub store_end: Option<Position>,
    /// The newest snapshot that it knows to be in the object store.
    pub snapshot: Position,
    /// The latest epoch of the sequencers that it has promised or heard of.
    pub epoch: Epoch,
    /// What the gateways hold the venue to.
    pub limits: Option<Limits>,
    /// The backlog by what it last knew to be published, which it gives even while it cannot tell the true one.
    pub backlog_bytes_max: Option<u64>,
}

/// How far the sequence may run ahead of the work that is done in the background.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// Beyond this, a restart would have too much to hash and to take in again.
    pub by_restart: Seq,
    /// Beyond this, the tables in the store would be too far behind.
    pub by_store: Seq,
}

/// Where the backup of the archives' files ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupEnd {
    /// The last entry of the log that it holds.
    pub position: Position,
    /// The history file that it goes on with, and the offset in that.
    pub next: (LogIndex, u64),
    /// The last batch whose header it holds. It holds that batch's transactions too.
    pub headers: BatchNumber,
}

/// A file that has the same bytes on every archive that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveFile {
    /// The state at this entry.
    State(LogIndex),
    /// The writes of the segment that follows this entry.
    Writes(LogIndex),
    /// The commands and outcomes of the segment that follows this entry.
    History(LogIndex),
    /// Every finished header.
    Headers,
    /// The writes of the segment that follows this entry, sorted by section.
    Layer(LogIndex),
    /// The registry at this entry.
    Registry(LogIndex),
}

/// To or from an archive.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum ArchiveMessage {
    /// Asks a resolver or an archive for the blocks after this one.
    GetBlocks { after: LogIndex },
    /// Consecutive blocks, and the epoch in which their history stands. None at all means that the sender no longer has those asked for.
    Blocks(Vec<EncodedBlock>, Epoch),
    /// Asks for page 0 of the newest checkpoint. An archive that has taken none answers with one empty page at the log's start.
    GetCheckpoint(Shard),
    /// From an executor: what happened to my shard after this entry?
    GetDeltas { shard: Shard, after: LogIndex },
    /// Consecutive deltas. None at all means that they are gone, and a checkpoint must be loaded.
    Deltas { shard: Shard, after: LogIndex, deltas: Vec<Delta> },
    /// From an executor, or an archive that checks one, unasked when it has hashed a batch, and again on `GetRoots`.
    Roots(ShardRoots),
    /// From an archive that lacks a shard's roots from this batch on, to executors and archives.
    GetRoots(BatchNumber),
    /// From a gateway to an executor: prove this balance as of the last batch that you hashed.
    /// Only an executor that holds the account's shard answers.
    GetProof { id: u64, account: AccountId, asset: AssetId },
    /// The encoded path from the balance to its partition's root.
    Proof { id: u64, batch: BatchNumber, path: Bytes },
    /// A question from a gateway or a poster.
    Lookup { id: u64, lookup: Lookup },
    /// Its answer.
    LookupResult { id: u64, result: LookupResult },
    /// To gateways, resolvers and the other archives, every 100 ms, and less often to executors.
    Status(Box<ArchiveStatus>),
    /// Asks for a page of a checkpoint of which a [`Page`] has come. Several may be asked for at once.
    GetPage { shard: Shard, checkpoint: CheckpointId, number: u32 },
    /// A page, for that shard.
    Page(Shard, Box<Page>),
    /// From a gateway: an answer waits until the backup holds this entry.
    AwaitBackup(LogIndex),
    /// From a resolver that no longer has the blocks that an archive asked for: it has those after this one.
    BlocksBegin { after: LogIndex },
}
