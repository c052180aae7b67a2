//! The fold over the log that gives out sequence numbers and drops repeats.
//!
//! Sequencers only order commands. What a command *means* is decided here, from the log alone, so every
//! resolver and archive reaches the same decision without talking. Repeats are dropped twice over: a
//! gateway's bundles by their number in its channel, and a broker's requests by their id or their number in its stream.

mod admission;
mod annex;
mod authorization;
mod batch_ends;
mod by_broker;
mod channels;
mod closed;
mod ids;
mod keys;
mod old_runs;
mod paged_map;
mod pages;
mod recovery;
mod spans;
mod streams;
mod switch;
mod v0_4;

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Formats, Hash, RequestId, Timestamp,
    archive::Position,
    chain::{Fork, Link},
    clocks::Skew,
    keys::KeyGrant,
    log::{Bundle, Command, LogIndex, Recall, Reference, Request, StreamId},
    results::{Disposition, Precedent, Standing},
    settlement::BatchNumber,
    streams::NextNumber,
};
use serde::{Deserialize, Serialize};

pub use crate::admission::{Admission, Credentials, Examined};
pub use crate::annex::{Annex, AnnexKey, AnnexKeys, BROKER_CHANGES_MAX};
pub use crate::authorization::Authorizer;
pub use crate::batch_ends::Sealed;
pub use crate::keys::{EXPIRED_KEYS_SHOWN, KEYS_MAX};
pub use crate::recovery::Bridge;
pub use crate::streams::{STREAMS_KEPT, StreamKey, simulate_streams_kept};
use crate::{
    annex::{Change, Draft},
    channels::Channels,
    ids::{Ids, Now},
    old_runs::OldRuns,
    paged_map::PagedMap,
    streams::{Kept, Streams},
};

const LOST: Precedent = Precedent::OldId { may_be_lost: true };

/// What one entry of the log amounts to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admitted {
    /// Nothing to execute or answer: a repeated or early bundle, an empty batch, a halt.
    Nothing,
    /// A bundle that counts, with what became of each request, and the batches that ended before its last transaction.
    Bundle(Vec<Disposition>, Vec<Sealed>),
    /// The end of a batch.
    Sealed(Sealed),
}

impl Admitted {
    /// The batches that end with the entry, or within it.
    pub fn batch_ends(&self) -> &[Sealed] {
        match self {
            Self::Nothing => &[],
            Self::Bundle(_, ended) => ended,
            Self::Sealed(sealed) => std::slice::from_ref(sealed),
        }
    }

    /// Says for each of the entry's requests whether it got sequence numbers.
    pub fn are_sequenced(&self) -> impl Iterator<Item = bool> {
        let dispositions = if let Self::Bundle(dispositions, _) = self { &dispositions[..] } else { &[] };
        dispositions.iter().map(|it| matches!(it, Disposition::Sequenced { .. }))
    }

    /// The transactions of `command` that got sequence numbers: each request's, with its first number.
    pub fn sequenced<'a>(
        &'a self,
        command: &'a Command,
    ) -> impl Iterator<Item = (Seq, &'a Packed<Transaction>)> + Clone {
        let (requests, dispositions) = match (command, self) {
            (Command::Bundle(bundle), Self::Bundle(dispositions, _)) => {
                (&bundle.requests[..], &dispositions[..])
            }
            _ => (&[][..], &[][..]),
        };
        requests.iter().zip(dispositions).filter_map(|pair| match pair {
            (Request::Submit { transactions, .. }, Disposition::Sequenced { first, .. }) => {
                Some((*first, transactions))
            }
            _ => None,
        })
    }
}

/// All that the log so far says, short of executing it. A copy is cheap, however many streams and ids there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    position: Position,
    /// The last transaction of the last batch.
    sealed: Seq,
    /// When the last bundle was sequenced.
    time: Timestamp,
    halted: Option<BatchNumber>,
    channels: Channels,
    streams: Streams,
    ids: Ids,
    /// Not serialized with the rest, since a checkpoint holds it in pages.
    #[serde(skip)]
    keys: PagedMap<Hash, Option<KeyGrant>>,
    keys_version: u64,
    #[serde(skip)]
    key_log: keys::KeyLog,
    /// The time by which keys expire. Unlike the log's, it follows the venue's time when that is set back.
    key_time: Timestamp,
    /// The keys that had expired by then and would have worked again, each with the time that now ends it.
    lapsed_keys: BTreeMap<Hash, Timestamp>,
    revocation_count: u64,
    /// In pages too.
    #[serde(skip)]
    old_runs: OldRuns,
    #[serde(skip)]
    formats: Formats,
    /// The last transaction before the switch.
    #[serde(skip)]
    switched_at: Seq,
    #[serde(skip)]
    blocks_switched_at: Option<Seq>,
    #[serde(skip)]
    draft: Draft,
    /// The version of the key that seals annexes.
    #[serde(skip)]
    annex_key: usize,
}

impl Registry {
    /// Takes in the next entry of the log, unless that follows another history.
    ///
    /// # Panics
    /// If it is not the next.
    pub fn admit(&mut self, index: LogIndex, link: Link, command: &Command) -> Result<Admitted, Fork> {
        assert_eq!(index, self.position.index.next(), "the log is read in order, without gaps");
        self.position.hash.ensure_same(link.previous, self.position.index)?;
        (self.position.index, self.position.hash) = (index, link.hash);
        Ok(match command {
            Command::Bundle(bundle) => self.admit_bundle(index, bundle),
            Command::Seal if self.position.seq > self.sealed => Admitted::Sealed(self.end_batch()),
            Command::Halt(batch) if self.halted.is_none() => {
                self.halt(*batch);
                Admitted::Nothing
            }
            Command::SwitchFormats => {
                self.switch_formats();
                Admitted::Nothing
            }
            Command::SwitchBlocks => {
                self.switch_blocks();
                Admitted::Nothing
            }
            Command::AnnexKey(version) => {
                self.raise_annex_key(*version);
                Admitted::Nothing
            }
            Command::Seal | Command::Halt(_) | Command::EndRange | Command::Ruling(_) | Command::Nothing => {
                Admitted::Nothing
            }
        })
    }

    fn halt(&mut self, batch: BatchNumber) {
        self.halted.get_or_insert(batch);
        self.note_change(Change::Halt(batch));
    }

    fn admit_bundle(&mut self, index: LogIndex, bundle: &Bundle) -> Admitted {
        if !self.channels.accept(bundle.channel, bundle.number, index) {
            return Admitted::Nothing;
        }
        let now = self.take_stamp(bundle.time, bundle.skew);
        self.age_keys(bundle.time);
        self.ids.old_doubts.pass(now.at_most());
        let mut ended = Vec::new();
        let dispositions = bundle.requests.iter().map(|request| self.admit_request(request, now, &mut ended));
        Admitted::Bundle(dispositions.collect(), ended)
    }

    /// A stamp may be earlier than the last. Ids go by it all the same, so that they work once a wrong time is set back.
    fn take_stamp(&mut self, stamp: Timestamp, skew: Skew) -> Now {
        let now = Now::new(stamp, skew);
        self.time = self.time.max(stamp);
        self.ids.forget_old(now, self.formats);
        now
    }

    fn admit_request(&mut self, request: &Request, now: Now, ended: &mut Vec<Sealed>) -> Disposition {
        match request {
            // Without transactions it only closes its id, if that is too old. It takes none, whatever the clocks do.
            Request::Submit {
                reference: Some(reference @ Reference::Id(broker, id)), transactions, ..
            } if transactions.is_empty() => {
                _ = self.judge_id(*broker, *id, now);
                self.precedent(reference).map_or(Disposition::IdAhead, Disposition::Repeat)
            }
            Request::Submit { reference, transactions, recall, .. } => {
                let (first, count) = (Seq(self.position.seq.0 + 1), transactions.len() as u32);
                match self.take_reference(reference.as_ref(), *recall, first, transactions, now) {
                    Ok(key) => self.sequence(reference.as_ref(), key, transactions, ended),
                    Err(refusal) => return refusal,
                }
                Disposition::Sequenced { first, count }
            }
            Request::SetKey(change) => self.set_key(change),
            Request::FileRun(change) => {
                self.admit_old_run(change);
                Disposition::RunRecorded
            }
            Request::Unauthorized => Disposition::Unauthorized,
            Request::Struck => Disposition::Struck,
            Request::MisplacedDate => Disposition::MisplacedDate,
        }
    }

    /// A repeat comes before the halt, so that a broker can still learn what it was told before. It gives any
    /// stream's key.
    fn take_reference(
        &mut self,
        reference: Option<&Reference>,
        recall: Option<Recall>,
        first: Seq,
        transactions: &Packed<Transaction>,
        now: Now,
    ) -> Result<Option<StreamKey>, Disposition> {
        let unless_halted = self.halted.map_or(Ok(()), |_| Err(Disposition::Halted));
        match reference {
            None => unless_halted.map(|()| None),
            Some(&(Reference::Id(broker, id) | Reference::Piece(broker, id, _))) => {
                let verdict = self.judge_id(broker, id, now);
                let (doubts, is_orphan) =
                    (&self.ids.old_doubts, || self.streams.orphans.has_first_of(transactions));
                match verdict {
                    known @ Err(Disposition::Repeat(Precedent::Id { .. })) => known,
                    _ if doubts.may_hide(id) && is_orphan() => Err(Disposition::Repeat(LOST)),
                    repeat @ Err(Disposition::Repeat(_)) => repeat,
                    Ok(()) if doubts.may_have_refused(broker, id, is_orphan) => {
                        unless_halted.and(Err(Disposition::IdInDispute))
                    }
                    verdict => unless_halted
                        .and(verdict)
                        .and_then(|()| self.ids.take(broker, id, first, self.formats)),
                }?;
                Ok(None)
            }
            Some(&Reference::Stream(ref stream, number)) => {
                let key = StreamKey::of(stream);
                let found = self.streams.find(key, recall);
                let (kept, is_recalled) =
                    found.map_err(|through| Disposition::Repeat(Precedent::Forgotten { through }))?;
                // One that is not kept is only recalled again.
                if is_recalled && self.reserve_change(stream.broker) {
                    self.keep_recalled(key, kept);
                }
                let next = kept.next.number();
                if number < next {
                    return Err(Disposition::Repeat(Precedent::Stream { next }));
                }
                if kept.next.is_closed() {
                    return Err(Disposition::StreamClosed { next });
                }
                unless_halted?;
                let may_repeat = self.streams.is_in_doubt(stream, key, kept, self.position.seq)
                    || self.streams.orphans.may_repeat(key, number, transactions);
                // A clerk's work does no harm if it is repeated.
                if may_repeat && !stream.is_clerks() {
                    return Err(Disposition::MayRepeat);
                }
                if number > next {
                    return Err(Disposition::OutOfOrder { next });
                }
                Ok(Some(key))
            }
        }
    }

    fn judge_id(&mut self, broker: BrokerId, id: RequestId, now: Now) -> Result<(), Disposition> {
        let verdict = self.ids.judge(broker, id, now, self.formats);
        if verdict == Err(Disposition::Repeat(Precedent::OldId { may_be_lost: false }))
            && let Some(draft) = self.draft()
        {
            draft.annex.expired.add(broker, id.made_at_ms()..=id.made_at_ms(), Formats::V0_5);
        }
        verdict
    }

    fn keep_recalled(&mut self, key: StreamKey, kept: Kept) {
        self.streams.keep(key, kept, self.formats);
        if self.streams.orphans.are_before(key.broker(), kept.last_used) {
            self.streams.orphans.note_used(key, kept.next.number());
        }
        self.note_change(Change::Recalled(key, kept));
    }

    /// Gives the next transactions a stream's numbers from `number` on, and opens the stream if it is new.
    fn use_stream(
        &mut self,
        stream: &StreamId,
        key: StreamKey,
        number: u64,
        transactions: &Packed<Transaction>,
    ) {
        let (before, count) = (self.position.seq, transactions.len() as u64);
        self.streams.keep(
            key,
            Kept { next: stream.next_after(number, transactions), last_used: Seq(before.0 + count) },
            self.formats,
        );
        self.streams.orphans.note_used(key, number);
        self.draft()
            .into_iter()
            .for_each(|draft| draft.note_use(stream, number, Seq(before.0 + 1), transactions));
    }

    /// Why a request with this reference would not be taken for a new one, if it came next.
    pub fn precedent(&self, reference: &Reference) -> Option<Precedent> {
        match *reference {
            Reference::Id(broker, id) | Reference::Piece(broker, id, _) => {
                match self.ids.precedent(broker, id) {
                    None | Some(Precedent::OldId { .. }) if self.ids.old_doubts.may_hide(id) => Some(LOST),
                    precedent => precedent,
                }
            }
            Reference::Stream(ref stream, number) => match self.streams.find(StreamKey::of(stream), None) {
                Ok((Kept { next, .. }, _)) => {
                    (number < next.number()).then_some(Precedent::Stream { next: next.number() })
                }
                Err(through) => Some(Precedent::Forgotten { through }),
            },
        }
    }

    /// How many ids it remembers.
    pub fn id_count(&self) -> usize {
        self.ids.len()
    }

    /// How much of the log it has taken in.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The last transaction of the last batch.
    pub fn sealed(&self) -> Seq {
        self.sealed
    }

    /// When the last bundle that counted was sequenced. It never decreases.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Where a stream stands. If that is not known, ask again with what the history says of it.
    pub fn stream(&self, stream: &StreamId, recall: Option<Recall>) -> Standing {
        let key = StreamKey::of(stream);
        match self.streams.find(key, recall) {
            Err(through) => Standing::Forgotten { through },
            Ok((kept, _)) => {
                let is_in_doubt = !stream.is_clerks()
                    && !kept.next.is_closed()
                    && self.streams.is_in_doubt(stream, key, kept, self.position.seq);
                let next = if is_in_doubt && kept.next == NextNumber::FIRST { 2.into() } else { kept.next };
                Standing::Known { next, is_in_doubt }
            }
        }
    }

    /// The batch whose challenge was upheld.
    pub fn halted(&self) -> Option<BatchNumber> {
        self.halted
    }

    /// No key that expires by this time works any more.
    pub fn key_time(&self) -> Timestamp {
        self.key_time
    }

    /// Grows with every change to the keys.
    pub fn keys_version(&self) -> u64 {
        self.keys_version
    }

    /// How many keys were ever set.
    pub fn key_count(&self) -> usize {
        self.keys.len()
    }

    /// How many keys were ever revoked.
    pub fn revocation_count(&self) -> u64 {
        self.revocation_count
    }

    /// Each key that was ever set: its id, and its grant unless it is revoked.
    pub fn keys(&self) -> Vec<(Hash, Option<KeyGrant>)> {
        self.keys.iter().collect()
    }

    /// What a key was last set to, if it ever was.
    fn key_change(&self, id: &Hash) -> Option<Option<KeyGrant>> {
        self.keys.get(*id).map(|grant| self.as_it_stands(id, grant))
    }
}
