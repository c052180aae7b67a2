//! What is written down during a run.
//!
//! All times come from one clock that never goes back. Note `sent` before a request leaves and `returned`
//! after its answer is in: a wider interval only makes the check more lenient.

use keelhaul_clearing::{AccountId, Amount, AssetId, Outcome, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Time, Timestamp,
    api::{Code, Failure},
    log::{Reference, StreamId},
};
use serde::{Deserialize, Serialize};

use crate::Incident;

/// A whole run. The lists may be in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Every attempt, set-up and resends included. Nothing but clerks may have written to the cluster besides.
    pub submits: Vec<Exchange<Submit, Vec<(Seq, Outcome)>>>,
    /// Every read.
    pub reads: Vec<Exchange<Question, Observation>>,
    /// Every fault. After the last has ended, a submit and a read must succeed.
    pub incidents: Vec<Incident>,
    /// How long the cluster was set to keep results for resends.
    pub results_kept: Time,
    /// What the venue's clock showed when this record's showed 0.
    pub epoch: Timestamp,
    /// What a thief offered to the base ledger in the venue's name.
    pub forgeries: Vec<Vec<u8>>,
    /// When the venue had cause to be halted: from a wrong batch or verdict until its correction.
    pub halts: Vec<std::ops::Range<Time>>,
    /// What clerks sent, without their repeats. Each explains at most one place in the log.
    #[serde(default)]
    pub sent_by_clerks: Vec<Transaction>,
    /// The places that the log itself gives to the clerks' stream, in order. No request in doubt explains one of them.
    #[serde(default)]
    pub places_of_clerks: Vec<Seq>,
}

/// One request to one gateway, and what came of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange<Request, Reply> {
    /// What was asked.
    pub request: Request,
    /// When it left.
    pub sent: Time,
    /// When the answer came, or the client gave up.
    pub returned: Time,
    /// What the client was entitled to.
    pub due: Due,
    /// What it got.
    pub answer: Result<Reply, Failed>,
}

/// What a request is entitled to, given the faults that it met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Due {
    /// Its gateway was down, paused or slowed meanwhile. It is owed only that an answer be true.
    Nothing,
    /// An answer within 5 s, which may be an error.
    Answer,
    /// Success within 5 s, as for a read with `min_seq` when only the majority is lost.
    Success,
}

/// A request that did not succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failed {
    /// The gateway's error, and the `next` that came with it.
    Error(Code, Option<u64>),
    /// The connection broke, or the client gave up.
    Silence,
}

/// Transactions to be sequenced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    /// Its id, or its place in a stream.
    pub reference: Option<Reference>,
    /// The transactions.
    pub transactions: Packed<Transaction>,
}

/// A read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// `POST /v1/query`: these accounts, and its `min_seq`.
    Accounts(Vec<AccountId>, Option<Seq>),
    /// `GET /v1/streams/NAME`.
    Stream(StreamId),
    /// `GET /v1/log` from this number on, as the venue.
    Log(Seq),
    /// `GET /v1/proof`.
    Proof(AccountId, AssetId),
    /// `GET /v1/status`.
    Status,
}

/// The answer to the [`Question`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Observation {
    /// The `seq`, and each account's balances above 0, sorted by asset.
    Accounts(Seq, Vec<Vec<(AssetId, Amount)>>),
    /// The stream's next number.
    Stream(u64),
    /// Consecutive entries.
    Log(Vec<(Transaction, Outcome)>),
    /// The last transaction of the proof's batch, and the amount that it proves under that batch's root.
    Proof(Seq, Amount),
    /// The stages.
    Status(Stages),
}

/// The last sequence number at each stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/auditors/settlement.md defines the stages")]
pub struct Stages {
    pub sequenced: Seq,
    pub executed: Seq,
    pub anchored: Seq,
    pub published: Seq,
    pub finalized: Seq,
}

impl<Request, Reply> Exchange<Request, Reply> {
    /// Whether the client cannot tell if the request took effect.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.answer, Err(Failed::Silence | Failed::Error(Code::OutcomeUnknown, _)))
    }
}

impl From<Failure> for Failed {
    fn from(failure: Failure) -> Self {
        Self::Error(failure.code, failure.next)
    }
}

impl Record {
    /// The longest time without an acknowledgement, of those that overlap an incident.
    pub fn stall(&self, incident: &Incident) -> Time {
        let acknowledged = self.submits.iter().filter(|submit| submit.answer.is_ok());
        let mut times: Vec<_> = acknowledged.map(|submit| submit.returned).collect();
        times.sort_unstable();
        let overlapping = times.windows(2).filter(|gap| gap[1] >= incident.began && gap[0] <= incident.ended);
        overlapping.map(|gap| gap[1] - gap[0]).max().unwrap_or_default()
    }
}

/// One attempt to submit.
pub(crate) type Attempt = Exchange<Submit, Vec<(Seq, Outcome)>>;
