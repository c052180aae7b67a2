//! The *annex* of a batch: what that batch did to the registry, which its transactions alone do not show.
//!
//! The base ledger and the tables keep it beside the transactions. So a recovery that has lost the log can still make the
//! registry again, but for the ids, which would triple the ledger. Of those it says only when they were made.
//!
//! A batch's annex has all changes since the batch before. One that no transaction follows waits in the [`Draft`], and in
//! each checkpoint, for the next batch. Each annex is a pure function of the log, so all archives make the same bytes.

mod key_versions;
mod postscript;
mod recent;
mod sealing;
mod uses;

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Formats, Hash, RequestId, Timestamp, keys::KeyGrant, log::StreamId, old_runs::RunChange,
    settlement::BatchNumber,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::recent::{Recent, RecentStreams};
use self::uses::{Source, Use, Uses};
pub use self::{key_versions::AnnexKeys, sealing::AnnexKey};
use crate::{Registry, Sealed, StreamKey, closed::Closed, ids::LOST_REACH_MS, spans::Spans, streams::Kept};

/// The most changes that one broker may put in an annex. They need no transaction, so nothing else would bound them.
pub const BROKER_CHANGES_MAX: u32 = 4_096;

/// What a batch did to the registry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annex {
    /// The last transaction of the batch before.
    pub(crate) after: Seq,
    /// How many this one has.
    pub(crate) count: u64,
    /// The log's time at its end, and how far behind that the keys' was.
    pub(crate) time: Timestamp,
    pub(crate) key_lag_ms: u64,
    /// How many of its transactions had an id, and when those were made.
    pub(crate) id_count: u64,
    pub(crate) id_times: Spans<16, LOST_REACH_MS>,
    /// When the ids were made that it found too old.
    pub(crate) expired: Closed,
    /// The [digest](RecentStreams::digest) of the streams by whose ranks the uses go.
    pub(crate) recent_digest: u32,
    uses: Uses,
    /// Each with the number of the batch's transactions that came before it.
    pub(crate) changes: Vec<(u64, Change)>,
}

/// A change to the registry that takes no transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    Key(Hash, Option<KeyGrant>),
    /// The keys' time was set back, and some keys lapsed.
    SetBack {
        from: Timestamp,
        to: Timestamp,
    },
    Run(RunChange),
    /// A stream that had been forgotten is kept again.
    Recalled(StreamKey, Kept),
    Halt(BatchNumber),
    /// A recovery lost ids that were made by this time, or else at any.
    IdsLost(Option<Timestamp>),
}

impl Annex {
    /// The transactions of its batch.
    pub fn span(&self) -> RangeInclusive<Seq> {
        Seq(self.after.0 + 1)..=Seq(self.after.0 + self.count)
    }

    /// The log's time at the end of its batch.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    pub(crate) fn has_streams(&self) -> bool {
        !self.uses.0.is_empty()
    }
}

/// The annex of the open batch, so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub annex: Annex,
    change_counts: BTreeMap<BrokerId, u32>,
    /// Whose stream the last use is on, unless a change has come since.
    last_owner: Option<BrokerId>,
    pub recent: RecentStreams,
}

impl Draft {
    pub fn note_id(&mut self, id: RequestId, count: usize) {
        self.annex.id_count += count as u64;
        self.annex.id_times.add(id.made_at_ms()..=id.made_at_ms(), Formats::V0_5);
    }

    /// Notes that the transactions from `first` on have a stream's numbers from `number` on.
    pub fn note_use(
        &mut self,
        stream: &StreamId,
        number: u64,
        first: Seq,
        transactions: &Packed<Transaction>,
    ) {
        let (start, count) = (first.0 - 1 - self.annex.after.0, transactions.len() as u64);
        let rank = self.recent.touch(stream, number, first, count);
        let is_same_stream = self.last_owner.replace(stream.broker) == Some(stream.broker) && rank == Some(0);
        if let Some(last) = self.annex.uses.0.last_mut().filter(|last| is_same_stream && last.end == start) {
            last.end += count;
            return;
        }
        let source = match rank {
            Some(rank) if stream.broker == BrokerId::VENUE => Source::Venue(rank),
            Some(rank) if stream.broker == first_submitter(transactions) => Source::Submitter(rank),
            _ => Source::Named(Box::new((stream.clone(), number))),
        };
        self.annex.uses.0.push(Use { start, end: start + count, source });
    }

    /// Reads in the open batch's whole annex how many transactions are alike from the next on, which follows `done` others
    /// and is `by` a broker. With that comes their stream and first number, if they have any.
    pub fn next_use(&self, annex: &Annex, done: u64, by: BrokerId) -> (u64, Option<(StreamId, u64)>) {
        let uses = &annex.uses.0;
        let next = uses.get(uses.partition_point(|it| it.end <= done));
        let Some(next) = next.filter(|next| next.start <= done) else {
            let change = annex.changes.get(annex.changes.partition_point(|&(after, _)| after <= done));
            let ends = [next.map(|next| next.start), change.map(|&(after, _)| after)];
            return (ends.into_iter().flatten().fold(annex.count, u64::min) - done, None);
        };
        let stream = match &next.source {
            _ if done > next.start => self.last_owner.and_then(|owner| self.recent.get(owner, 0)),
            Source::Submitter(rank) => self.recent.get(by, *rank),
            Source::Venue(rank) => self.recent.get(BrokerId::VENUE, *rank),
            Source::Named(named) => Some((**named).clone()),
        };
        (next.end - done, Some(stream.expect("the annex goes by these recent streams")))
    }
}

/// It is a transaction's first field, so the rest need not be decoded.
fn first_submitter(transactions: &Packed<Transaction>) -> BrokerId {
    postcard::from_bytes(transactions.bytes()).expect("a request that is sequenced has a transaction")
}

impl Registry {
    /// Only a batch that begins with the switch on has an annex.
    pub(crate) fn draft(&mut self) -> Option<&mut Draft> {
        (!self.formats.is_old() && self.switched_at <= self.sealed).then_some(&mut self.draft)
    }

    pub(crate) fn note_change(&mut self, change: Change) {
        let done = self.position.seq.0 - self.sealed.0;
        if let Some(draft) = self.draft() {
            draft.last_owner = None;
            draft.annex.changes.push((done, change));
        }
    }

    /// Counts a change against its broker, unless that has no room for another.
    pub(crate) fn reserve_change(&mut self, broker: BrokerId) -> bool {
        self.draft().is_none_or(|draft| {
            let count = draft.change_counts.entry(broker).or_default();
            (*count < BROKER_CHANGES_MAX).then(|| *count += 1).is_some()
        })
    }

    /// Ends the open batch with the last transaction that was sequenced.
    pub(crate) fn end_batch(&mut self) -> Sealed {
        let (has_annex, count) = (self.draft().is_some(), self.position.seq.0 - self.sealed.0);
        self.sealed = self.position.seq;
        self.position.batch.0 += 1;
        if self.formats.is_old() {
            return Sealed { last: self.sealed, annex: None };
        }
        let Draft { annex, recent, .. } = std::mem::take(&mut self.draft);
        let next = Annex { after: self.sealed, recent_digest: recent.digest(), ..Annex::default() };
        self.draft = Draft { annex: next, recent, ..Draft::default() };
        let (time, key_lag_ms) = (self.time, self.time.0.saturating_sub(self.key_time.0));
        Sealed {
            last: self.sealed,
            annex: has_annex.then_some(Box::new(Annex { count, time, key_lag_ms, ..annex })),
        }
    }
}
