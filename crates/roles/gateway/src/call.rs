//! What can be asked of a gateway, and what it answers.

use bytes::Bytes;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Notes, Outcome, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Hash,
    api::Failure,
    archive::{Lookup, LookupResult},
    keys::{KeyGrant, KeyProof},
    log::{LogIndex, Reference, StreamId},
    results::{Read, ReadResult, Reasons},
    settlement::BatchNumber,
};

use crate::{
    overview::Overview,
    stages::Timing,
    state_export::{StateCursor, StatePage},
};

/// Each transaction's sequence number and result.
pub type Results = Vec<(Seq, Outcome)>;

/// Pairs outcomes with the sequence numbers from `first` on.
pub(crate) fn numbered(
    first: Seq,
    outcomes: impl Iterator<Item = Outcome>,
) -> impl Iterator<Item = (Seq, Outcome)> {
    (first.0..).map(Seq).zip(outcomes)
}

/// A broker's transactions, to be sequenced all or none.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Whose key was shown.
    pub broker: BrokerId,
    /// The proof that it was.
    pub key: KeyProof,
    /// Its id, or its place in a stream.
    pub reference: Option<Reference>,
    /// The transactions.
    pub transactions: Packed<Transaction>,
    /// Their references and memos.
    pub notes: Notes,
    /// Whether the answer must have the legs, which only an archive can give.
    pub wants_legs: bool,
}

impl Submission {
    /// The size of its transactions, with their notes.
    pub fn size_bytes(&self) -> usize {
        self.transactions.bytes().len() + self.notes.bytes().len()
    }

    /// Its stream, and the first transaction's number in it.
    pub fn stream(&self) -> Option<(&StreamId, u64)> {
        self.reference.as_ref()?.stream()
    }
}

/// How a submission came by its results.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// Why rules stopped those that they did.
    pub reasons: Reasons,
    /// Whether any of them are those of an earlier request.
    pub is_replayed: bool,
    /// Where its time went, unless all of them are.
    pub timing: Option<Timing>,
}

/// A request to a gateway. Each gets the [`Reply`] that its comment names.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Call {
    /// `Results`.
    Submit(Submission),
    /// For a submission that cannot be taken: this failure, unless it is a repeat or its id has expired. Else `Results`.
    Refuse(Submission, Box<Failure>),
    /// Grants a key or revokes it, as asked by `author`, which is the venue's key or the one to renew: `Reached`.
    SetKey { key: Hash, grant: Option<KeyGrant>, author: KeyProof },
    /// `Reached`, with a sequence number that covers all that was acknowledged before.
    Barrier,
    /// `Found`. Without `min_seq` it comes after a barrier.
    Read { reader: BrokerId, read: Read, min_seq: Option<Seq> },
    /// `LookupResult`.
    Lookup(Lookup),
    /// `Path`.
    Prove(AccountId, AssetId),
    /// `State`: the page at this cursor, or the first.
    State(Option<StateCursor>),
    /// `Overview`, at once.
    Overview,
    /// `Pong`, at once.
    Ping,
}

/// What came of a [`Call`].
#[derive(Clone, Debug, derive_more::Unwrap)]
pub enum Reply {
    /// The acknowledgement.
    Results(Results, Provenance),
    /// The last sequence number given out when the call passed through the log, and its entry there.
    Reached(Seq, LogIndex),
    /// What a resolver read, after exactly this many transactions.
    Found(Seq, ReadResult),
    /// What an archive looked up.
    Lookup(LookupResult),
    /// The encoded path from a balance to its partition's root in this batch.
    Path(BatchNumber, Bytes),
    /// A page of the state.
    State(StatePage),
    /// What the gateway has heard of the cluster.
    Overview(Box<Overview>),
    /// The answer to a ping.
    #[unwrap(ignore)]
    Pong {
        /// Whether a submission would go out now.
        is_connected: bool,
        /// How far this gateway is from the log, or zero if that is not known.
        log_round_trip: std::time::Duration,
        /// How long the oldest request that it has proposed has awaited its results.
        oldest_wait: std::time::Duration,
        /// The log's last transaction, if most sequencers have just confirmed that.
        log_end: Option<Seq>,
    },
}
