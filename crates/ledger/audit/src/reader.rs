//! From final entries back to batches of transactions, checking all that needs no execution.
//!
//! Headers run ahead of bodies, so a bad header does not stop the reader: an earlier batch may yet turn out
//! to be the first that is wrong. It stops when the bodies reach the fault, or are themselves at fault.

mod certificates;

use std::collections::{BTreeSet, VecDeque};

use bytes::{Buf, Bytes};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_codec::{Decoder, LATER_VERSIONS};
use keelhaul_ledger_format::{
    BatchEnd, Certificate, ChainState, Claim, CodecSegment, Cursor, Frame, Payload, PublicKey, PublishedKey,
    Ruling, Signed, Watermarks,
};
use keelhaul_protocol::{
    Hash,
    ledger::{self, EntryRef, Height},
    settlement::{BatchNumber, Header},
};
use serde::{Deserialize, Serialize};

use crate::{Defect, InvalidBatch, source::VenueEntry};

/// Nobody outside can read an annex. Without a bound, one could fill the ledger for ever in the place of a body. An honest
/// one has about a hundred bytes for a transaction that opens a stream, and far less for any other.
const ANNEX_BYTES_MAX: u64 = 64 << 20;
const ANNEX_BYTES_PER_TRANSACTION_MAX: u64 = 1 << 10;

/// All of a reader but its codec. Taken at the start of a segment, it is enough to read on from there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReaderState {
    /// The last entry taken.
    pub link: EntryRef,
    /// The size of the venue's entries up to it.
    pub bytes: u64,
    /// What that entry's watermarks say, until it has been compared with `watermarks`.
    pub claimed: Option<Watermarks>,
    pub watermarks: Watermarks,
    /// The state root of the last header.
    pub root: Hash,
    /// The headers whose bodies are still to come.
    pub headers: VecDeque<Header>,
    /// The part of the stream that is not yet decoded, and where it begins.
    unread: Bytes,
    pub read: Cursor,
    pub segment: Option<CodecSegment>,
    pub invalid: Option<InvalidBatch>,
    /// The height before the entry at which it first found a fault.
    #[serde(skip)]
    pub last_good: Option<Height>,
    /// The fold that says which entries count. A state file has it apart, as those of 0.4 lack it.
    #[serde(skip)]
    pub chain: ChainState,
    /// It is read from the ledger anew at each start.
    #[serde(skip)]
    pub key: Option<PublishedKey>,
    /// Those that have signed the certificates so far. A state file has them apart too.
    #[serde(skip)]
    pub mirror_keys: BTreeSet<PublicKey>,
}

/// The transactions of one frame.
#[derive(Debug)]
pub struct DecodedFrame {
    /// Their batch's header.
    pub header: Header,
    /// The number of the first.
    pub first: Seq,
    /// The transactions. There are none if a certificate takes the place of the batch, or of the rest of it.
    pub transactions: Vec<Transaction>,
    /// If they are the batch's first, its annex.
    pub annex: Bytes,
}

#[derive(Debug, Default)]
pub(crate) struct Reader {
    pub state: ReaderState,
    /// The state at the start of the current segment.
    pub segment_start: ReaderState,
    decoder: Option<Decoder>,
    /// How many transactions of the open batch were decoded, and their hash.
    decoded: u64,
    hasher: blake3::Hasher,
    /// The open batch's annex, until its first transactions come.
    annex: Vec<u8>,
}

impl ReaderState {
    pub fn genesis(key: Option<PublishedKey>) -> Self {
        Self { root: keelhaul_state::genesis_root(), key, ..Self::default() }
    }

    /// Whether it has taken entries for the venue's that do not count under what has been published since.
    pub fn is_voided_by(&self, key: Option<&PublishedKey>) -> bool {
        let Some(key) = key else { return false };
        let Some(known) = &self.key else {
            return self.is_disowned_by(key) || key.voids(self.link);
        };
        key.corrections.iter().skip(known.corrections.len()).any(|(new, _)| new.after < self.link.height)
    }

    /// Whether it has taken unsigned entries, of which this key says that the venue has none.
    pub fn is_disowned_by(&self, key: &PublishedKey) -> bool {
        self.bytes > 0 && !self.chain.is_signed && !key.has_unsigned_past
    }

    /// Whether the headers and the bytes that wait still have their hashes. They may have been in memory for a day.
    pub fn is_intact(&self) -> bool {
        let mut hash = self.watermarks.header_hash;
        self.headers.iter().rev().all(|header| header.hash() == std::mem::replace(&mut hash, header.parent))
            && self.headers.back().is_none_or(|header| header.root == self.root)
            && self.read.past(&self.unread) == self.watermarks.cursor
    }

    /// Whether an entry is the one that comes next.
    pub fn is_followed_by(&self, entry: &ledger::LedgerEntry) -> bool {
        (entry.height, entry.parent) == (self.link.height.next(), self.link.hash)
    }

    /// Goes past the next entry, on which the fold has ruled.
    pub fn pass(&mut self, entry: &ledger::LedgerEntry, ruling: Ruling) {
        self.link = entry.link();
        self.bytes += if ruling == Ruling::Skipped { 0 } else { entry.payload.len() as u64 };
    }

    /// Puts the next entry through the fold, and gives its payload if it counts.
    pub fn admit(
        &mut self,
        entry: &ledger::LedgerEntry,
    ) -> Result<Option<(Payload, Option<Certificate>)>, Defect> {
        let claim = Claim::of(entry, self.key.as_ref());
        let ruling = self.chain.attribute(&claim);
        self.pass(entry, ruling);
        Defect::of(ruling, entry.height).map_or(Ok(()), Err)?;
        Ok(match claim {
            _ if ruling == Ruling::Skipped => None,
            Claim::Signed(Signed { payload, certificate, .. }) => Some((payload, certificate)),
            claim => claim.into_payload().map(|payload| (payload, None)),
        })
    }

    /// The state at the start of a segment, which begins in this entry. The headers after `before` are yet to be anchored.
    pub fn at_segment(entry: &VenueEntry, before: &Header, start: Cursor) -> Option<Self> {
        let (entry, Payload { watermarks: claimed, body, .. }) = entry;
        let kept_bytes = usize::try_from(claimed.cursor.offset.checked_sub(start.offset)?).ok()?;
        let mut state = Self {
            link: entry.link(),
            claimed: Some(*claimed),
            watermarks: Watermarks { published: BatchEnd::after(before), ..*claimed },
            unread: body.slice(body.len().checked_sub(kept_bytes)?..),
            read: start,
            ..Self::default()
        };
        state.set_last_header(before);
        Some(state)
    }

    /// Makes this the header that the next one must follow.
    pub fn set_last_header(&mut self, header: &Header) {
        self.watermarks.anchored = BatchEnd::after(header);
        self.watermarks.header_hash = header.hash();
        self.root = header.root;
    }

    /// Records a fault, unless one is known in an earlier batch or the same.
    pub fn reject(&mut self, batch: BatchNumber, defect: Defect) {
        self.last_good.get_or_insert(Height(self.link.height.0.saturating_sub(1)));
        if self.invalid.is_none_or(|known| batch < known.batch) {
            self.invalid = Some(InvalidBatch { batch, defect });
        }
    }

    fn reject_open_batch(&mut self, defect: Defect) {
        self.reject(self.watermarks.published.next_batch(), defect);
    }

    /// Takes in an entry's headers, as far as they continue the chain.
    pub fn anchor_all(&mut self, headers: impl IntoIterator<Item = Header>) {
        if self.invalid.is_none()
            && let Err(defect) = headers.into_iter().try_for_each(|header| self.anchor(header))
        {
            self.reject(self.watermarks.anchored.next_batch(), defect);
        }
    }

    fn anchor(&mut self, header: Header) -> Result<(), Defect> {
        self.watermarks.anchor(&header, Some(self.root))?;
        self.root = header.root;
        self.headers.push_back(header);
        Ok(())
    }
}

impl Reader {
    pub fn new(state: ReaderState) -> Self {
        Self { segment_start: state.clone(), state, ..Self::default() }
    }

    pub fn genesis(key: Option<PublishedKey>) -> Self {
        Self::new(ReaderState::genesis(key))
    }

    /// Whether no further entry can change the verdict.
    pub fn is_stopped(&self) -> bool {
        self.state
            .invalid
            .is_some_and(|invalid| invalid.batch <= self.state.watermarks.published.next_batch())
    }

    /// Takes the next final entry, once `next_frame` has no more to give. It gives the entry's headers if it counts, even
    /// after the reader has stopped.
    pub fn take(&mut self, entry: &ledger::LedgerEntry) -> Vec<Header> {
        let admitted = self.state.admit(entry).inspect_err(|&defect| self.state.reject_open_batch(defect));
        let Ok(Some((payload, certificate))) = admitted else { return Vec::new() };
        if !self.is_stopped() {
            match certificate {
                Some(certificate) => self.take_certificate(&payload, &certificate),
                None => self.take_payload(&payload),
            }
        }
        payload.headers
    }

    fn take_payload(&mut self, Payload { headers, watermarks, body }: &Payload) {
        let state = &mut self.state;
        state.anchor_all(headers.iter().copied());
        state.watermarks.cursor = state.watermarks.cursor.past(body);
        if state.watermarks.cursor != watermarks.cursor {
            return state.reject_open_batch(Defect::FalseWatermarks(state.link.height));
        }
        state.unread = [&state.unread[..], &body[..]].concat().into();
        state.claimed = Some(*watermarks);
    }

    /// Decodes a frame. `None` if it takes another entry, or the reader has stopped.
    pub fn next_frame(&mut self) -> Option<DecodedFrame> {
        if self.is_stopped() {
            return None;
        }
        if let Some(frame) = self.next_certified() {
            return Some(frame);
        }
        self.read_frame().unwrap_or_else(|defect| {
            self.state.reject_open_batch(defect);
            None
        })
    }

    fn read_frame(&mut self) -> Result<Option<DecodedFrame>, Defect> {
        while let unread = self.state.unread.clone()
            && let Some((frame, size)) = Frame::read(&unread).map_err(|_| Defect::Undecodable)?
        {
            let due = self.state.watermarks.published.next_batch();
            let header = *self
                .state
                .headers
                .front()
                .filter(|header| header.number == due)
                .ok_or(Defect::Unanchored)?;
            if frame.opens_segment {
                self.open_segment()?;
            }
            self.state.read = self.state.read.past(&unread[..size]);
            self.state.unread.advance(size);
            if frame.is_annex {
                self.extend_annex(&header, frame.block)?;
                continue;
            }
            let transactions = self.decode(frame.block)?;
            let first = Seq(header.first.0 + self.decoded);
            self.count(&header, &transactions)?;
            let annex = std::mem::take(&mut self.annex).into();
            return Ok(Some(DecodedFrame { header, first, transactions, annex }));
        }
        // After a bad header the watermarks cannot agree, and that header is the better explanation.
        let is_false = self.state.claimed.take().is_some_and(|claimed| claimed != self.state.watermarks)
            && self.state.invalid.is_none();
        if is_false { Err(Defect::FalseWatermarks(self.state.link.height)) } else { Ok(None) }
    }

    fn extend_annex(&mut self, header: &Header, piece: &[u8]) -> Result<(), Defect> {
        self.annex.extend_from_slice(piece);
        let allowance = (header.last.0 - header.first.0).saturating_mul(ANNEX_BYTES_PER_TRANSACTION_MAX);
        let fits = self.annex.len() as u64 <= allowance.saturating_add(ANNEX_BYTES_MAX);
        (fits && self.decoded == 0 && !piece.is_empty()).then_some(()).ok_or(Defect::Undecodable)
    }

    fn decode(&mut self, block: &[u8]) -> Result<Vec<Transaction>, Defect> {
        let decoder = self.decoder.as_mut().ok_or(Defect::Undecodable)?;
        match decoder.decode(block) {
            // Empty frames would let a venue fill the ledger for ever, and so seem to have no room for the bodies.
            Ok(transactions) if !transactions.is_empty() => Ok(transactions),
            Err(keelhaul_codec::DecodeError::Version(it)) if LATER_VERSIONS.contains(&it) => {
                Err(Defect::LaterCodec(it))
            }
            _ => Err(Defect::Undecodable),
        }
    }

    fn open_segment(&mut self) -> Result<(), Defect> {
        if self.decoded > 0 || !self.annex.is_empty() {
            return Err(Defect::Undecodable);
        }
        self.segment_start = self.state.clone();
        self.state.segment =
            Some(CodecSegment { after: self.state.watermarks.published, start: self.state.read });
        self.decoder = Some(Decoder::new());
        Ok(())
    }

    /// Counts a frame's transactions toward their batch, and ends it with its last.
    fn count(&mut self, header: &Header, transactions: &[Transaction]) -> Result<(), Defect> {
        let due = header.last.0 - header.first.0 + 1;
        self.decoded += transactions.len() as u64;
        self.hasher.update(transactions.iter().collect::<Packed<Transaction>>().bytes());
        if self.decoded < due {
            return Ok(());
        }
        if self.decoded > due || std::mem::take(&mut self.hasher).finalize() != header.transactions_hash {
            return Err(Defect::Transactions);
        }
        // A start in the middle goes by the first entry that claims a batch, so no body may end unclaimed.
        if self.state.claimed.is_some_and(|claimed| claimed.published.batch < header.number) {
            return Err(Defect::FalseWatermarks(self.state.link.height));
        }
        self.decoded = 0;
        self.state.headers.pop_front();
        self.state.watermarks.published = BatchEnd::after(header);
        self.state.watermarks.segment =
            self.state.segment.expect("a frame was decoded, so a segment is open");
        Ok(())
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<ReaderState>("the reader's state").assert_pinned("audit-state");
}
