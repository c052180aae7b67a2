//! The fold over the log that gives out sequence numbers and drops repeats.
//!
//! Sequencers only order commands. What a command *means* is decided here, from the log alone, so every
//! resolver and archive reaches the same decision without talking. Repeats are dropped twice over: a
//! gateway's bundles by their number in its channel, and a broker's requests by their id or their number in its stream.

mod authorization;
mod channels;
mod closed;
mod file_runs;
mod forgotten_runs;
mod gaps;
mod holes;
mod ids;
mod keys;
mod lost_runs;
mod orphans;
mod paged_map;
mod pages;
mod recovery;
mod streams;
mod switch;

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{
    Formats, Hash, Timestamp,
    archive::Position,
    chain::{Fork, Link},
    clocks::Skew,
    file_runs::{EarlierRun, FileRun},
    keys::KeyGrant,
    log::{Bundle, Command, LogIndex, Recall, Reference, Request, StreamId},
    results::{Closure, Disposition, Precedent, Standing},
    settlement::BatchNumber,
};
use serde::{Deserialize, Serialize};

pub use crate::authorization::{Authorizer, Submitter};
pub use crate::file_runs::FILE_RUNS_MAX;
pub use crate::gaps::Closures;
pub use crate::holes::Holes;
pub use crate::ids::IDS_MAX;
pub use crate::keys::{EXPIRED_KEYS_SHOWN, KEYS_MAX};
pub use crate::streams::{STREAMS_KEPT, StreamKey, simulate_streams_kept};
use crate::{
    channels::Channels,
    file_runs::FileRuns,
    ids::{Ids, Now},
    streams::Streams,
};

const LOST: Precedent = Precedent::OldId { may_be_lost: true };

/// What one entry of the log amounts to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admitted {
    /// Nothing to execute or answer: a repeated or early bundle, an empty batch, a halt.
    Nothing,
    /// A bundle that counts, with what became of each request.
    Bundle(Vec<Disposition>),
    /// The end of this batch.
    Sealed(BatchNumber),
}

impl Admitted {
    /// Says for each of the entry's requests whether it got sequence numbers.
    pub fn are_sequenced(&self) -> impl Iterator<Item = bool> {
        let dispositions = if let Self::Bundle(dispositions) = self { &dispositions[..] } else { &[] };
        dispositions.iter().map(|it| matches!(it, Disposition::Sequenced { .. }))
    }

    /// The transactions of `command` that got sequence numbers: each request's, with its first number.
    pub fn sequenced<'a>(
        &'a self,
        command: &'a Command,
    ) -> impl Iterator<Item = (Seq, &'a Packed<Transaction>)> + Clone {
        let (requests, dispositions) = match (command, self) {
            (Command::Bundle(bundle), Self::Bundle(dispositions)) => {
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
    keys: BTreeMap<Hash, Option<KeyGrant>>,
    keys_version: u64,
    /// The time by which keys expire. Unlike the log's, it follows the venue's time when that is set back.
    key_time: Timestamp,
    /// The keys that had expired by then and would have worked again, each with the time that now ends it.
    lapsed_keys: BTreeMap<Hash, Timestamp>,
    revocation_count: u64,
    /// In pages too.
    #[serde(skip)]
    file_runs: FileRuns,
    #[serde(skip)]
    formats: Formats,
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
            Command::Seal if self.position.seq > self.sealed => {
                self.sealed = self.position.seq;
                self.position.batch.0 += 1;
                Admitted::Sealed(self.position.batch)
            }
            Command::Halt(batch) => {
                self.halted.get_or_insert(*batch);
                Admitted::Nothing
            }
            Command::SwitchFormats => {
                self.formats = Formats::V0_5;
                Admitted::Nothing
            }
            Command::Seal | Command::EndRange | Command::Nothing => Admitted::Nothing,
        })
    }

    fn admit_bundle(&mut self, index: LogIndex, bundle: &Bundle) -> Admitted {
        if !self.channels.accept(bundle.channel, bundle.number, index) {
            return Admitted::Nothing;
        }
        let now = self.take_stamp(bundle.time, bundle.skew);
        self.age_keys(bundle.time);
        self.ids.gaps.pass(now.at_most());
        Admitted::Bundle(bundle.requests.iter().map(|request| self.admit_request(request, now)).collect())
    }

    /// A stamp may be earlier than the last. Ids go by it all the same, so that they work once a wrong time is set back.
    fn take_stamp(&mut self, stamp: Timestamp, skew: Skew) -> Now {
        let now = Now::new(stamp, skew);
        self.time = self.time.max(stamp);
        self.ids.forget_old(now);
        now
    }

    fn admit_request(&mut self, request: &Request, now: Now) -> Disposition {
        match request {
            Request::Submit { reference, transactions, recall } => {
                let (first, count) = (Seq(self.position.seq.0 + 1), transactions.len() as u32);
                if let Err(refusal) =
                    self.take_reference(reference.as_ref(), *recall, first, transactions, now)
                {
                    return refusal;
                }
                self.position.seq.0 += u64::from(count);
                self.switch_on_activation(reference.as_ref(), transactions);
                Disposition::Sequenced { first, count }
            }
            Request::SetKey(change) => self.set_key(change),
            Request::FileRun(change) => {
                self.file_runs.change(change);
                Disposition::RunRecorded
            }
            Request::Unauthorized => Disposition::Unauthorized,
        }
    }

    /// A repeat comes before the halt, so that a broker can still learn what it was told before.
    fn take_reference(
        &mut self,
        reference: Option<&Reference>,
        recall: Option<Recall>,
        first: Seq,
        transactions: &Packed<Transaction>,
        now: Now,
    ) -> Result<(), Disposition> {
        let unless_halted = self.halted.map_or(Ok(()), |_| Err(Disposition::Halted));
        match reference {
            None => unless_halted,
            Some(&(Reference::Id(broker, id) | Reference::Piece(broker, id, _))) => {
                let is_orphan = || self.streams.orphans.has_first_of(transactions);
                match self.ids.judge(broker, id, now) {
                    known @ Err(Disposition::Repeat(Precedent::Id { .. })) => known,
                    _ if self.ids.gaps.may_hide(id) && is_orphan() => Err(Disposition::Repeat(LOST)),
                    repeat @ Err(Disposition::Repeat(_)) => repeat,
                    Ok(()) if self.ids.gaps.may_have_refused(broker, id, is_orphan) => {
                        unless_halted.and(Err(Disposition::IdInDispute))
                    }
                    verdict => unless_halted.and(verdict).and_then(|()| self.ids.take(broker, id, first)),
                }
            }
            Some(&Reference::Stream(ref stream, number)) => {
                let key = StreamKey::of(stream);
                let next = self.streams.recall(key, recall);
                let next = next.map_err(|through| Disposition::Repeat(Precedent::Forgotten { through }))?;
                if number < next {
                    return Err(Disposition::Repeat(Precedent::Stream { next }));
                }
                unless_halted?;
                if self.streams.orphans.may_repeat(key, number, transactions)
                    || self.streams.orphans.has_opened(stream)
                {
                    return Err(Disposition::MayRepeat);
                }
                if number > next {
                    return Err(Disposition::OutOfOrder { next });
                }
                self.streams.advance(key, number, transactions.len() as u64, first);
                Ok(())
            }
        }
    }

    /// Why a request with this reference would not be taken for a new one, if it came next. It allows for the request's
    /// transactions being a gap's.
    pub fn precedent(&self, reference: &Reference) -> Option<Precedent> {
        match *reference {
            Reference::Id(broker, id) | Reference::Piece(broker, id, _) => {
                match self.ids.precedent(broker, id) {
                    None | Some(Precedent::OldId { .. }) if self.ids.gaps.may_hide(id) => Some(LOST),
                    precedent => precedent,
                }
            }
            Reference::Stream(ref stream, number) => match self.stream(stream, None) {
                Standing::Known { next, .. } => (number < next).then_some(Precedent::Stream { next }),
                Standing::Forgotten { through } => Some(Precedent::Forgotten { through }),
            },
        }
    }

    /// How many ids it remembers.
    pub fn id_count(&self) -> usize {
        self.ids.len()
    }

    /// All the ids that this log may have called expired.
    pub fn closures(&self) -> Vec<Closure> {
        self.ids.closed.closures()
    }

    /// How much of the log it has taken in.
    pub fn position(&self) -> Position {
        self.position
    }

    /// When the last bundle that counted was sequenced. It never decreases.
    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Where a stream stands. If that is not known, ask again with what the history says of it.
    pub fn stream(&self, stream: &StreamId, recall: Option<Recall>) -> Standing {
        let (least, is_in_doubt) = (self.stream_next(stream), self.is_stream_in_doubt(stream));
        let Err(through) = self.streams.next(StreamKey::of(stream)) else {
            return Standing::Known { next: least, is_in_doubt };
        };
        match recall.filter(|recall| recall.holds_for(through)) {
            Some(Recall { next, last_used, .. }) => Standing::Known {
                next: next.max(least),
                is_in_doubt: !self.streams.orphans.are_before(stream.broker, last_used),
            },
            None => Standing::Forgotten { through },
        }
    }

    /// The least that a stream may expect next. It is exact unless the stream is in doubt or [forgotten](Self::stream).
    pub fn stream_next(&self, stream: &StreamId) -> u64 {
        let next = self.streams.next(StreamKey::of(stream)).unwrap_or(1);
        next.max(1 + u64::from(self.streams.orphans.has_opened(stream)))
    }

    /// Whether a stream may be further than that, as it may have been used in a stretch that lost its streams.
    pub fn is_stream_in_doubt(&self, stream: &StreamId) -> bool {
        self.streams.orphans.is_in_doubt(StreamKey::of(stream))
    }

    /// The runs of `keelhaul submit` that may have sent some of a file's lines, as far as `reader` may know of them. If
    /// its stream may have been used in a gap, that counts as an unfinished one.
    pub fn earlier_runs(&self, reader: BrokerId, file: &FileRun) -> Vec<EarlierRun> {
        let is_doubted = |stream: &StreamId| self.is_stream_in_doubt(stream) && self.stream_next(stream) > 1;
        // Any name may be that of a stream which was forgotten before the gap.
        let may_be_forgotten = |stream: &StreamId| {
            self.is_stream_in_doubt(stream) && self.streams.next(StreamKey::of(stream)).is_err()
        };
        let mut runs =
            self.file_runs.lost_namesakes(reader, &file.stream, |it| is_doubted(it) || may_be_forgotten(it));
        runs.extend(self.file_runs.earlier(reader, file));
        if is_doubted(&file.stream) {
            runs.push(EarlierRun { stream: file.stream.clone(), is_same_file: false, is_finished: false });
        }
        runs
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
        self.keys.iter().map(|(&id, &grant)| (id, grant)).collect()
    }

    /// What a key was last set to, if it ever was.
    fn key_change(&self, id: &Hash) -> Option<Option<KeyGrant>> {
        self.keys.get(id).map(|&grant| self.as_it_stands(id, grant))
    }
}
