//! A clerk's conversations. It reads from resolvers, has executors search their shards, and submits through gateways.

use std::{ops::RangeInclusive, time::Duration};

use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Claim, Operation, Packed, RowKey, RuleId, Seq, Shard, Status, Transaction,
    Write,
};
use serde::{Deserialize, Serialize};

use crate::{
    keys::KeyProof,
    log::{Bundle, LogIndex, Reference, StreamId},
};

const STREAM_NAME: &str = "keelhaul-clerks";

/// The venue's stream that all clerks share. Each number is applied once, so of two that plan the same work only one gets it in.
pub fn stream() -> StreamId {
    StreamId { broker: BrokerId::VENUE, name: STREAM_NAME.to_owned() }
}

impl<Name: AsRef<str>> StreamId<Name> {
    /// Whether it is the clerks' [`stream`].
    pub fn is_clerks(&self) -> bool {
        self.broker == BrokerId::VENUE && self.name.as_ref() == STREAM_NAME
    }
}

impl Bundle {
    /// The proofs of its requests that are on the clerks' stream.
    pub fn clerks_proofs(&mut self) -> impl Iterator<Item = &mut KeyProof> {
        let pairs = self.requests.iter().zip(&mut self.key_proofs);
        pairs.filter_map(|(request, proof)| request.submission()?.0?.stream()?.0.is_clerks().then_some(proof))
    }
}

/// Whether the clerks' key allows a request.
pub fn is_allowed(reference: Option<&Reference>, transactions: &Packed<Transaction>) -> bool {
    reference.and_then(Reference::stream).is_some_and(|(stream, _)| stream.is_clerks())
        && are_routine(transactions)
}

pub(crate) fn are_routine(transactions: &Packed<Transaction>) -> bool {
    !transactions.is_empty() && transactions.decodes_all(|it| is_routine(&it) && it.check().is_ok())
}

/// Whether a transaction is one that a clerk may make.
pub fn is_routine(Transaction { by, operation }: &Transaction) -> bool {
    use Operation::{FillOrders, PayHolders, Settle};
    *by == BrokerId::VENUE && matches!(operation, Settle { .. } | PayHolders { .. } | FillOrders { .. })
}

/// A small part of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fact {
    /// The business date.
    Date,
    /// An account's record.
    Account(AccountId),
    /// A balance, and how much of it is reserved.
    Balance(AccountId, AssetId),
    /// An asset's record and its lifecycle.
    Asset(AssetId),
    /// A rule's module.
    Rule(RuleId),
}

/// What a clerk asks of a resolver.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// These facts.
    Facts(Vec<Fact>),
    /// A page of one table's rows, which are in order of partition and then of key, from this partition and key on.
    Rows(u16, RowKey),
}

/// The answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extract {
    /// Writes that would make what was asked for. There is none for what does not exist.
    pub writes: Packed<Write>,
    /// Where the table's next page begins.
    pub resume: Option<(u16, RowKey)>,
    /// The number that the clerks' stream expects, or 1 if only the history knows.
    pub next_number: u64,
    /// No earlier number was given to a transaction after this one.
    pub sequenced: Seq,
    /// The last entry that is finished, if the venue is still at level 1.
    pub before_level_2: Option<LogIndex>,
}

/// Asks an executor which accounts a `pay_holders` or a `fill_orders` would do something for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    /// The shard to search.
    pub shard: Shard,
    /// The state must include this transaction.
    pub min_seq: Seq,
    /// The accounts that are yet to be searched.
    pub accounts: RangeInclusive<AccountId>,
    /// What to look for.
    pub sought: Sought,
}

/// The assets of a [`Survey`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    /// Those with an event, each with its `retire_ppm`.
    Holders(Vec<(AssetId, u32)>),
    /// Those with a struck cycle, each with whether that is the odd one.
    Orders(Vec<(AssetId, bool)>),
}

/// What a [`Survey`] found in the time that it was given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// The last account that was searched.
    pub through: AccountId,
    /// The accounts that were found, in no order.
    pub claims: Packed<(AssetId, AccountId, Claim)>,
}

/// What became of a clerk's request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Receipt {
    /// Its transactions ended so, the `last` with this number. Unless it was a repeat, a resolver took this `time` over them.
    Applied { last: Seq, statuses: Vec<Status>, time: Option<Duration> },
    /// The stream expected another number.
    Overtaken,
    /// The brokers need the room.
    Busy,
    /// It calls these rules, which are suspended for so much longer.
    Suspended(Vec<(RuleId, Duration)>),
    /// This gateway could not get it applied, or cannot tell, for this reason.
    Failed(String),
}

/// To or from a clerk.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum ClerkMessage {
    /// To a gateway: transactions from the stream's number `first` on, which call the rules of these assets, once for each mention.
    Submit { id: u64, key: KeyProof, first: u64, transactions: Packed<Transaction>, calls: Vec<AssetId> },
    /// The answer.
    Receipt { id: u64, receipt: Receipt },
    /// To an executor.
    Survey { id: u64, survey: Survey },
    /// The answer, which is `None` from one that lacks the shard, or the transaction.
    Findings { id: u64, findings: Option<Findings> },
}
