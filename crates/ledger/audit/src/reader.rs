//! From final entries back to batches of transactions, checking all that needs no execution.
//!
//! Headers run ahead of bodies, so a bad header does not stop the reader: an earlier batch may yet turn out
//! to be the first that is wrong. It stops when the bodies reach the fault, or are themselves at fault.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_codec::Decoder;
use keelhaul_ledger_format::{BatchEnd, CodecSegment, Cursor, DecodeError, Frame, Payload, Watermarks};
use keelhaul_protocol::{
    Hash,
    ledger::{self, Author, EntryRef},
    settlement::{BatchNumber, Header},
};
use serde::{Deserialize, Serialize};

use crate::{Defect, InvalidBatch, source::VenueEntry};

/// All of a reader but its codec. Taken at the start of a segment, it is enough to read on from there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReaderState {
    /// The last entry taken.
    pub link: EntryRef,
    /// The size of the venue's entries up to it.
    pub bytes: u64,
    /// What that entry's watermarks say, until it has been compared with `watermarks`.
    claimed: Option<Watermarks>,
    pub watermarks: Watermarks,
    /// The state root of the last header.
    pub root: Hash,
    /// The headers whose bodies are still to come.
    headers: VecDeque<Header>,
    /// The part of the stream that is not yet decoded, and where it begins.
    unread: Bytes,
    pub read: Cursor,
    pub segment: Option<CodecSegment>,
    pub invalid: Option<InvalidBatch>,
}

/// The transactions of one frame.
#[derive(Debug)]
pub(crate) struct DecodedFrame {
    pub header: Header,
    pub first: Seq,
    pub transactions: Vec<Transaction>,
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
}

impl ReaderState {
    pub fn genesis() -> Self {
        Self { root: keelhaul_state::genesis_root(), ..Self::default() }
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

    /// The state after the venue's next entry, if that passes every check that takes no decoding. Which bodies have
    /// ended is then only its claim.
    pub fn skim(&self, entry: &ledger::LedgerEntry) -> Result<Self, InvalidBatch> {
        let wrong = |defect| InvalidBatch { batch: self.watermarks.published.next_batch(), defect };
        let Payload { headers, watermarks: claimed, body } = read_payload(entry).map_err(wrong)?;
        let mut next = self.clone();
        next.anchor_all(headers);
        next.headers.clear();
        next.invalid.map_or(Ok(()), Err)?;
        let Watermarks { published, segment, .. } = claimed;
        let cursor = self.watermarks.cursor.past(&body);
        next.watermarks = Watermarks { published, segment, cursor, ..next.watermarks };
        let may_be_published = self.watermarks.published.batch..=next.watermarks.anchored.batch;
        if claimed != next.watermarks || !may_be_published.contains(&published.batch) {
            return Err(wrong(Defect::FalseWatermarks(entry.height)));
        }
        Ok(next)
    }

    fn anchor(&mut self, header: Header) -> Result<(), Defect> {
        let expected = self.watermarks.anchored.next_batch();
        if header.number > expected {
            return Err(Defect::Gap(header.number));
        } else if header.number < expected {
            return Err(Defect::Duplicate(header.number));
        } else if header.first.0.checked_sub(1) != Some(self.watermarks.anchored.seq.0)
            || header.last < header.first
        {
            return Err(Defect::Range);
        } else if header.parent != self.watermarks.header_hash {
            return Err(Defect::Parent);
        } else if header.previous_root != self.root {
            return Err(Defect::PreviousRoot);
        }
        self.set_last_header(&header);
        self.headers.push_back(header);
        Ok(())
    }
}

impl Reader {
    pub fn new(state: ReaderState) -> Self {
        Self { segment_start: state.clone(), state, ..Self::default() }
    }

    pub fn genesis() -> Self {
        Self::new(ReaderState::genesis())
    }

    /// Whether no further entry can change the verdict.
    pub fn is_stopped(&self) -> bool {
        self.state
            .invalid
            .is_some_and(|invalid| invalid.batch <= self.state.watermarks.published.next_batch())
    }

    /// Takes the next final entry, once `next_frame` has no more to give.
    pub fn take(&mut self, entry: &ledger::LedgerEntry) {
        let state = &mut self.state;
        state.link = entry.link();
        if entry.author != Author::Venue {
            return;
        }
        state.bytes += entry.payload.len() as u64;
        let Payload { headers, watermarks, body } = match read_payload(entry) {
            Ok(payload) => payload,
            Err(defect) => return state.reject_open_batch(defect),
        };
        state.anchor_all(headers);
        state.watermarks.cursor = state.watermarks.cursor.past(&body);
        if state.watermarks.cursor != watermarks.cursor {
            return state.reject_open_batch(Defect::FalseWatermarks(entry.height));
        }
        state.unread = [&state.unread[..], &body[..]].concat().into();
        state.claimed = Some(watermarks);
    }

    /// Decodes a frame. `None` if it takes another entry, or the reader has stopped.
    pub fn next_frame(&mut self) -> Option<DecodedFrame> {
        if self.is_stopped() {
            return None;
        }
        self.read_frame().unwrap_or_else(|defect| {
            self.state.reject_open_batch(defect);
            None
        })
    }

    fn read_frame(&mut self) -> Result<Option<DecodedFrame>, Defect> {
        let unread = self.state.unread.clone();
        let Some((frame, size)) = Frame::read(&unread).map_err(|_| Defect::Undecodable)? else {
            // After a bad header the watermarks cannot agree, and that header is the better explanation.
            let is_false = self.state.claimed.take().is_some_and(|claimed| claimed != self.state.watermarks)
                && self.state.invalid.is_none();
            return if is_false { Err(Defect::FalseWatermarks(self.state.link.height)) } else { Ok(None) };
        };
        let due = self.state.watermarks.published.next_batch();
        let header =
            *self.state.headers.front().filter(|header| header.number == due).ok_or(Defect::Unanchored)?;
        if frame.opens_segment {
            self.open_segment()?;
        }
        let transactions = self.decode(frame, size)?;
        let first = Seq(header.first.0 + self.decoded);
        self.count(&header, &transactions)?;
        Ok(Some(DecodedFrame { header, first, transactions }))
    }

    /// Decodes the first unread frame, which has this size, and moves past it.
    fn decode(&mut self, frame: Frame, size: usize) -> Result<Vec<Transaction>, Defect> {
        let decoder = self.decoder.as_mut().ok_or(Defect::Undecodable)?;
        let transactions = decoder.decode(frame.block).map_err(|_| Defect::Undecodable)?;
        // Empty frames would let a venue fill the ledger for ever, and so seem to have no room for the bodies.
        if transactions.is_empty() {
            return Err(Defect::Undecodable);
        }
        self.state.read = self.state.read.past(&self.state.unread[..size]);
        self.state.unread.advance(size);
        Ok(transactions)
    }

    fn open_segment(&mut self) -> Result<(), Defect> {
        if self.decoded > 0 {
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

fn read_payload(entry: &ledger::LedgerEntry) -> Result<Payload, Defect> {
    Payload::decode(&entry.payload).map_err(|error| match error {
        DecodeError::Version(version) => Defect::OtherVersion(entry.height, version),
        DecodeError::Foreign => Defect::UnreadableEntry(entry.height),
    })
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<ReaderState>("the reader's state").assert_pinned("audit-state");
}
