//! The log, which is the only truth, and the conversations with its sequencers.

use std::fmt;

use derive_more::Display;
use keelhaul_clearing::{BrokerId, Notes, Packed, Seq, Transaction};
use serde::{Deserialize, Serialize};

use crate::{
    Hash, NodeId, RequestId, Time, Timestamp,
    archive::Position,
    chain::{ChainHash, Link, Stretch},
    clocks::{ClockDoubt, ClockReading, Skew},
    epochs::{Epoch, Floor},
    keys::{HaltOrder, KeyGrant, KeyProof},
    old_runs::RunChange,
    settlement::BatchNumber,
    streams::NextNumber,
};

mod encoded;
pub mod receipts;
pub mod rulings;
mod stored;

pub use encoded::EncodedEntry;
use receipts::{Attestation, Testimony};
use rulings::{Objection, Ruling};

/// The most `set_date`s in one bundle. Each ends a batch, but an entry of the base ledger should end only at a seal, as a
/// recovery from it would otherwise keep half of a request. So the batches between two seals must fit in one such entry.
pub const BUNDLE_DATES_MAX: usize = 400;

/// An entry's place in the log, from 1. As a position, the state after that many entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogIndex(pub u64);

impl LogIndex {
    /// The one after.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Its place in the hash chain. An entry that consensus made for itself has none, and leaves the hash as it is.
    pub link: Option<Link>,
    /// What it says.
    pub command: Command,
}

/// What an entry of the log says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// A no-op that consensus needed for itself.
    Nothing,
    /// Requests from one gateway.
    Bundle(Bundle),
    /// Ends the open batch, if it holds any transaction.
    Seal,
    /// Ends a range of transactions, which share a file in the store's tables. One follows within a slot of any bundle.
    EndRange,
    /// A challenge of this batch was upheld: no later transaction is taken.
    Halt(BatchNumber),
    /// From here on the venue writes the [`Formats`](crate::Formats) of 0.5. Only older logs have it.
    SwitchFormats,
    /// What the resolvers have agreed about earlier entries. There is none before the switch.
    Ruling(Ruling),
    /// From here on, annexes are sealed with this version of the store's key, unless a later one is in force.
    AnnexKey(usize),
    /// As [`Command::SwitchFormats`], and from here on blocks sort their balances and name brokers. Archives' files must
    /// have the same bytes whichever release made them, so earlier entries never do. Every leader begins its term with it.
    SwitchBlocks,
}

impl Command {
    /// Its requests. Only a bundle has any.
    pub fn requests(&self) -> &[Request] {
        if let Self::Bundle(bundle) = self { &bundle.requests } else { &[] }
    }
}

/// A gateway's numbering of its bundles. They count once each and in order, so the gateway may send them again
/// after any doubt, as an idempotent producer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel {
    /// Where answers go.
    pub gateway: NodeId,
    /// Random, and new for each channel.
    pub nonce: u64,
    /// An index that was committed before the channel's first bundle was sent.
    pub opened: LogIndex,
}

/// The requests that reached a gateway in one instant. An empty one is a read barrier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// Whose it is.
    pub channel: Channel,
    /// Its number in the channel, from 0.
    pub number: u64,
    /// The requests, in order.
    pub requests: Vec<Request>,
    /// When the leader appended the bundle. What the gateway puts here does not count.
    pub time: Timestamp,
    /// How far most sequencers' clocks were from that time. The leader says this too.
    pub skew: Skew,
    /// For each request, the proof of the key that it came with. A resolver checks them, and leaves them out of the
    /// block, so that no archive or store holds any.
    pub key_proofs: Vec<KeyProof>,
}

impl Bundle {
    /// A bundle that has no time yet.
    pub fn new(
        channel: Channel,
        number: u64,
        requests: impl IntoIterator<Item = (Request, KeyProof)>,
    ) -> Self {
        let (requests, key_proofs) = requests.into_iter().unzip();
        Self { channel, number, requests, time: Timestamp::default(), skew: Skew::default(), key_proofs }
    }
}

/// The longest name of a stream.
pub const STREAM_NAME_BYTES_MAX: usize = 128;

/// One of a broker's streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId<Name = String> {
    /// The broker whose key was shown.
    pub broker: BrokerId,
    /// The broker's name for it.
    pub name: Name,
}

impl StreamId<&str> {
    /// Stands for all of a broker's streams, as no stream's name is empty.
    pub fn any_of(broker: BrokerId) -> Self {
        Self { broker, name: "" }
    }
}

impl<Name: AsRef<str>> StreamId<Name> {
    /// What the store's index knows it by. The hash is cryptographic, so that no name can hide another broker's stream.
    pub fn short_hash(&self) -> i64 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.broker.0.to_le_bytes()).update(self.name.as_ref().as_bytes());
        i64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// What the history says of a stream that the registry may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// The history was read at least up to this transaction.
    pub through: Seq,
    /// The number after the last that it shows, or 1.
    pub next: NextNumber,
    /// The transaction that has that last number, or 0.
    pub last_used: Seq,
}

impl Recall {
    /// Whether it can be the whole truth about a stream that was not used after this transaction.
    pub fn holds_for(self, idle_after: Seq) -> bool {
        let is_possible = self.next.number().checked_sub(1).is_some_and(|used| used <= self.last_used.0);
        is_possible && self.last_used <= idle_after && idle_after <= self.through
    }
}

/// A broker's own name for a request, by which it is applied only once. Each of its transactions has one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Reference<Name = String> {
    /// A stream, and the number in it of the request's first transaction.
    Stream(StreamId<Name>, u64),
    /// The broker whose key was shown, and an id that all the request's transactions share.
    Id(BrokerId, RequestId),
    /// The same for one piece of a request that was too costly to be taken whole, and what it is a piece of. For the first
    /// that is the whole's [`fingerprint`], so that the id stands for all of it. The others follow only a first that has
    /// its results, and give the whole's length.
    Piece(BrokerId, RequestId, u64),
}

/// Stands for a whole request. It has 63 bits, so that a table's column holds it.
pub fn fingerprint(transactions: &Packed<Transaction>, notes: &Notes) -> u64 {
    let mut hash = blake3::hash(transactions.bytes());
    if !notes.is_empty() {
        hash = blake3::keyed_hash(hash.as_bytes(), notes.bytes());
    }
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 1
}

impl<Name: AsRef<str>> Reference<Name> {
    /// Whose it is.
    pub fn broker(&self) -> BrokerId {
        match *self {
            Self::Stream(StreamId { broker, .. }, _) | Self::Id(broker, _) | Self::Piece(broker, ..) => {
                broker
            }
        }
    }

    /// Its stream and number, if that is what it is.
    pub fn stream(&self) -> Option<(&StreamId<Name>, u64)> {
        if let Self::Stream(stream, number) = self { Some((stream, *number)) } else { None }
    }

    /// Its id, if that is what it is.
    pub fn id(&self) -> Option<RequestId> {
        if let Self::Id(_, id) | Self::Piece(_, id, _) = *self { Some(id) } else { None }
    }

    /// If it is that of a piece, what that is a piece of.
    pub fn piece_of(&self) -> Option<u64> {
        if let Self::Piece(.., whole) = *self { Some(whole) } else { None }
    }

    /// The reference by which it is looked up, which does not say whether it is that of a piece.
    #[must_use]
    pub fn plain(self) -> Self {
        if let Self::Piece(broker, id, _) = self { Self::Id(broker, id) } else { self }
    }

    /// The reference of the transaction that comes so many later in the same request.
    #[must_use]
    pub fn advanced(self, count: u64) -> Self {
        match self {
            Self::Stream(stream, number) => Self::Stream(stream, number + count),
            id @ (Self::Id(..) | Self::Piece(..)) => id,
        }
    }

    /// The same, with a borrowed name.
    pub fn borrowed(&self) -> Reference<&str> {
        self.convert()
    }

    /// The same, with a name of its own.
    pub fn owned(&self) -> Reference {
        self.convert()
    }

    fn convert<'a, Other: From<&'a str>>(&'a self) -> Reference<Other> {
        match *self {
            Self::Stream(StreamId { broker, ref name }, number) => {
                Reference::Stream(StreamId { broker, name: name.as_ref().into() }, number)
            }
            Self::Id(broker, id) => Reference::Id(broker, id),
            Self::Piece(broker, id, whole) => Reference::Piece(broker, id, whole),
        }
    }
}

/// Something that a client asked for, already authenticated and checked for form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Sequences all of these or none.
    Submit {
        /// Its id, or its place in a stream.
        reference: Option<Reference>,
        /// The transactions.
        transactions: Packed<Transaction>,
        /// Their references and memos, which a resolver passes on unread.
        notes: Notes,
        /// What the gateway has found out about its stream, if the registry did not know that.
        recall: Option<Recall>,
    },
    /// Adds or revokes an API key.
    SetKey(KeyChange),
    /// What a resolver puts in a block in place of a request that its key did not allow.
    Unauthorized,
    /// Only a stored log has this.
    FileRun(RunChange),
    /// What a resolver puts in a block in place of a request that a [`Ruling`] has struck.
    Struck,
    /// What a resolver puts in a block in place of a request whose `set_date` had to be first, and was not.
    MisplacedDate,
}

impl Request {
    /// Its reference and its transactions, if it submits any.
    pub fn submission(&self) -> Option<(Option<&Reference>, &Packed<Transaction>)> {
        let Self::Submit { reference, transactions, .. } = self else { return None };
        Some((reference.as_ref(), transactions))
    }

    /// How many of its transactions begin a batch.
    pub fn batch_beginnings(&self) -> usize {
        self.submission().map_or(0, |(_, transactions)| transactions.batch_beginnings())
    }

    /// The size of its transactions, with their notes.
    pub fn transaction_bytes(&self) -> usize {
        let Self::Submit { transactions, notes, .. } = self else { return 0 };
        transactions.bytes().len() + notes.bytes().len()
    }
}

/// A change to the API keys, which are known by their ids.
///
/// Whether it is allowed is decided where it stands in the log, because a gateway cannot know what other
/// changes are on their way there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// The key to change.
    pub key: Hash,
    /// What it is to allow, or `None` to revoke it.
    pub grant: Option<KeyGrant>,
    /// The venue's key that asked for the change.
    pub author: Hash,
    /// The venue's keys when the cluster was made. The log holds only the changes since then.
    pub initial_venue_keys: Vec<Hash>,
}

/// Why a replica of a log cannot help to commit. It is shown as the rest of a sentence about that replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// What it lacks.
    pub kind: OutageKind,
    /// The nodes that do not answer it.
    pub waiting_for: Vec<NodeId>,
}

/// What a replica lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Display)]
#[expect(missing_docs, reason = "`theirs` is how far the witness has come, and the rest describes the log")]
pub enum OutageKind {
    /// It has started, and must learn from a leader, or else from every peer, what it may have forgotten.
    #[display("has not caught up with its peers since it started")]
    Recovering,
    /// It is in touch with no leader.
    #[display("is in touch with no leader")]
    NoLeader,
    /// So many disks are empty that the whole ones are no majority.
    #[display("finds too many empty disks, or damaged ones, for a majority")]
    EmptyDisks,
    /// The log is starting cold, and has yet to hear how far the archives and the store have come.
    #[display("must hear how far the archives and the store have come before the log starts")]
    Unwitnessed,
    /// The log ends before what was made from it.
    #[display(
        "has a log that ends at entry {}, but {witness} holds entry {} and transaction {}",
        last.0, theirs.index.0, theirs.seq
    )]
    Shorter { witness: Witness, theirs: Position, last: LogIndex },
    /// The log is not the one that a witness was made from.
    #[display(
        "has another history than {witness}, with the hash {ours} and not {} up to entry {}",
        theirs.hash, theirs.index.0
    )]
    Forked { witness: Witness, theirs: Position, ours: ChainHash },
    /// The same, where the entry is pruned or damaged, and so only the leader that appended it is known.
    #[display("has another history than {witness}, whose entry {} is from another leader", theirs.index.0)]
    Parted { witness: Witness, theirs: Position },
    /// It has started, and a peer's log is of another history: the two differ at this entry, if not before.
    #[display(
        "has another history than {peer}, as entry {} shows: move away the folder of whichever is not the true one",
        index.0
    )]
    Estranged { peer: NodeId, index: LogIndex },
    /// The base ledger's log lacks an entry that an archive has seen committed.
    #[display(
        "has a log without entry {} of term {}, which {archive} has seen committed{}",
        floor.index, floor.term, if *is_succession { " for the last recovery" } else { "" }
    )]
    BelowFloor { archive: NodeId, floor: Floor, is_succession: bool },
    /// The sequencers cannot tell the time.
    Clocks(ClockDoubt),
    /// A recovery may have replaced its generation.
    #[display(
        "holds no lease, as neither the store nor the base ledger and every site confirm that no recovery has replaced it"
    )]
    NoLease,
}

impl From<OutageKind> for Outage {
    fn from(kind: OutageKind) -> Self {
        Self { kind, waiting_for: Vec::new() }
    }
}

impl OutageKind {
    /// Whether it lasts until an operator acts, however many nodes return.
    pub fn is_lasting(self) -> bool {
        use OutageKind::*;
        matches!(
            self,
            EmptyDisks
                | Shorter { .. }
                | Forked { .. }
                | Parted { .. }
                | Estranged { .. }
                | BelowFloor { .. }
        )
    }
}

/// Something that was made from the log, and so shows what the log must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
pub enum Witness {
    /// The object store, as an archive has read it.
    #[display("the store")]
    Store,
    /// An archive, a resolver or an executor.
    Node(NodeId),
}

impl Outage {
    /// What to do if no replica that answers has the true log. A recovery would give up what only the silent hold.
    pub fn remedy(&self) -> String {
        let recover = match self.kind {
            OutageKind::BelowFloor { is_succession: false, .. } => {
                "run `keelhaul resume --confirm --accept-lost-ledger-entries`"
            }
            OutageKind::BelowFloor { .. } => {
                "stop the venue, restart the ledgers, and run `keelhaul recover`"
            }
            _ => "stop the venue, and run `keelhaul recover`",
        };
        if self.waiting_for.is_empty() {
            return recover.into();
        }
        format!(
            "start {}, where the true log may be. Only if that is impossible, {recover}",
            self.silent_names()
        )
    }

    fn silent_names(&self) -> String {
        self.waiting_for.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.fmt(formatter)?;
        match self.kind {
            OutageKind::EmptyDisks => {
                write!(
                    formatter,
                    ": if the venue is new, run `keelhaul bootstrap`; if it was just upgraded, see what `keelhaul resume` says; if not, {}",
                    self.remedy()
                )
            }
            OutageKind::Shorter { .. }
            | OutageKind::Forked { .. }
            | OutageKind::Parted { .. }
            | OutageKind::BelowFloor { .. } => {
                write!(formatter, ": {}", self.remedy())
            }
            _ if self.waiting_for.is_empty() => Ok(()),
            _ => write!(formatter, ", and waits for {}", self.silent_names()),
        }
    }
}

/// Consecutive bundles of one channel, on their way to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// Every bundle of the channel before this number is known to be committed. It tells a new leader where to go on.
    pub first_uncommitted: u64,
    /// The bundles.
    pub bundles: Vec<Bundle>,
}

/// The leader's acknowledgement to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The gateway's channel.
    pub channel: Channel,
    /// Its bundles up to this number are committed, in order.
    pub through: u64,
    /// Whether the last of them first reached the leader through a follower.
    pub was_relayed: bool,
}

/// What one sequencer knows of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequencerStatus {
    /// Its Raft term.
    pub term: u64,
    /// The leader of that term, if this sequencer is it or is in touch with it.
    pub leader: Option<NodeId>,
    /// The last committed entry that it holds.
    pub committed: LogIndex,
    /// The last entry that its leader has committed, which a follower that is catching up does not hold yet.
    pub head: Option<LogIndex>,
    /// The last entry that it has pruned.
    pub pruned: LogIndex,
    /// Why it has no leader, if that has lasted longer than an election.
    pub outage: Option<Outage>,
}

/// To or from a sequencer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogMessage {
    /// From a gateway to the leader. When a commit is late, an empty one tells the followers that work waits.
    Propose(Proposal),
    /// The same, to a follower that is to pass it on to the leader.
    Relay(Proposal),
    /// From a poster, and relayed likewise: append [`Command::Halt`].
    ProposeHalt(HaltOrder),
    /// From the leader to a gateway, directly and through the follower that relayed the bundles, if one did.
    Committed(Committed),
    /// From a gateway to every sequencer, with the gateway's clock and its uptime. It is an [`Self::AskTime`] too.
    Ping(Time, Time, Option<Testimony>),
    /// The answer, with that same clock.
    Pong(Time, SequencerStatus, Option<Box<Attestation>>),
    /// From every sequencer: to resolvers and archives regularly, and to gateways too when there is a new leader.
    Status(SequencerStatus),
    /// From a resolver, to any sequencer: push me the log. It expires unless it is repeated.
    Subscribe {
        /// I have every committed entry up to here.
        have: LogIndex,
        /// Push nothing beyond this.
        limit: LogIndex,
        /// Start again after `have`, as what was pushed beyond it did not arrive.
        rewind: bool,
    },
    /// Committed entries, for a subscriber.
    Entries {
        /// That in which the sender's last commit was made.
        epoch: Epoch,
        /// The index of the first.
        first: LogIndex,
        /// The entries.
        entries: Vec<EncodedEntry>,
    },
    /// From the leader to a subscriber: entries that are being replicated, and may never be committed.
    Tentative {
        /// The leader's term.
        term: u64,
        /// The index of the first.
        first: LogIndex,
        /// The entries.
        entries: Vec<EncodedEntry>,
    },
    /// From the leader to a subscriber: tentative entries are committed now.
    Confirm {
        /// The term in which they were pushed. Those of any other term are not meant.
        term: u64,
        /// The last of them.
        through: LogIndex,
    },
    /// To a subscriber that asked for entries which are gone: those up to here were pruned.
    Pruned(LogIndex),
    /// From an archive, each second: entries up to here are in my durable checkpoint, and their
    /// transactions are final. Sequencers prune what a majority of the archives has released.
    Release(LogIndex),
    /// From a sequencer that has no leader, to archives, resolvers and executors: how far have you come?
    AskWitness,
    /// The answer.
    Witness {
        /// The last entry that the sender holds, or whose effect it does.
        held: Position,
        /// From an archive that has read the store since it started: where that ends.
        store_end: Option<Position>,
    },
    /// From the leader, to a subscriber that said it has an entry which this log had not reached.
    NotInLog {
        /// That entry.
        have: LogIndex,
        /// Where the log ended then.
        last: LogIndex,
    },
    /// From a resolver to the sequencers, or from a gateway that they leave without it to the resolvers, with its uptime: what is the venue's time?
    AskTime(Time),
    /// From a sequencer or a resolver that has kept it: that same uptime, the time, and whether a majority of the
    /// sequencers has just borne that out.
    Time(Time, Timestamp, bool),
    /// From a sequencer to the others, regularly, and to the resolvers while it has not kept the time, with its uptime: what is it?
    AskClock(Time),
    /// The answer, with that same uptime.
    Clock(Time, ClockReading),
    /// From a resolver, and relayed like a halt: append this, unless another ruling may follow that committed entry.
    ProposeRuling(LogIndex, Ruling),
    /// From a resolver to the others, again and again while it objects. Sequencers pass it on, in case those are cut apart.
    Objection(Objection),
    /// From a sequencer to the others: what came before this stretch of the log?
    AskLineage(Stretch),
    /// The answer: that stretch and those before it, newest first.
    Lineage(Vec<Stretch>),
    /// From the leader, after a pong or back through a relay, while a gateway's bundles wait for their commit: it has
    /// those before this number, so copies of them would only add to its load. That promises no commit.
    Holds(Channel, u64),
}
