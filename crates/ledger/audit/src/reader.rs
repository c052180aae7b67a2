//! From final entries back to batches of transactions, checking all that needs no execution.
//!
//! Headers run ahead of bodies, so a bad header does not stop the reader: an earlier batch may yet turn out
//! to be the first that is wrong. It stops when the bodies reach the fault, or are themselves at fault.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_codec::Decoder;
use keelhaul_protocol::{
    Hash,
    ledger::{self, Author, Link},
    settle::{BatchNumber, Header},
};
use keelhaul_settlement::{Boundary, Cursor, Entry, Frame, Mark, Segment, Unreadable};
use serde::{Deserialize, Serialize};

use crate::{Fault, Flaw};

/// All of a reader but its codec. Taken at the start of a segment, it is enough to read on from there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The last entry taken.
    pub link: Link,
    /// The size of the venue's entries up to it.
    pub bytes: u64,
    /// What that entry's mark says, until it has been compared with `mark`.
    claimed: Option<Mark>,
    mark: Mark,
    /// The state root of the last header.
    root: Hash,
    /// The headers whose bodies are still to come.
    headers: VecDeque<Header>,
    /// The part of the stream that is not yet decoded, and where it begins.
    unread: Bytes,
    read: Cursor,
    segment: Option<Segment>,
    pub fault: Option<Fault>,
}

/// The transactions of one frame.
#[derive(Debug)]
pub(crate) struct Piece {
    pub header: Header,
    pub first: Seq,
    pub transactions: Vec<Transaction>,
}

#[derive(Debug)]
pub(crate) struct Reader {
    pub place: Place,
    /// The place at the start of the current segment.
    pub bookmark: Place,
    decoder: Option<Decoder>,
    /// How many transactions of the open batch were decoded, and their hash.
    decoded: u64,
    hasher: blake3::Hasher,
}

impl Place {
    pub fn genesis() -> Self {
        Self {
            link: Link::default(),
            bytes: 0,
            claimed: None,
            mark: Mark::default(),
            root: keelhaul_state::genesis_root(),
            headers: VecDeque::new(),
            unread: Bytes::new(),
            read: Cursor::default(),
            segment: None,
            fault: None,
        }
    }

    /// Records a fault, unless one is known in an earlier batch or the same.
    pub fn blame(&mut self, batch: BatchNumber, flaw: Flaw) {
        if self.fault.is_none_or(|known| batch < known.batch) {
            self.fault = Some(Fault { batch, flaw });
        }
    }

    fn blame_open_batch(&mut self, flaw: Flaw) {
        self.blame(self.mark.published.next_batch(), flaw);
    }

    fn anchor(&mut self, header: Header) -> Result<(), Flaw> {
        let expected = self.mark.anchored.next_batch();
        if header.number > expected {
            return Err(Flaw::Gap(header.number));
        } else if header.number < expected {
            return Err(Flaw::Duplicate(header.number));
        } else if header.first.0.checked_sub(1) != Some(self.mark.anchored.seq.0)
            || header.last < header.first
        {
            return Err(Flaw::Range);
        } else if header.parent != self.mark.header_hash {
            return Err(Flaw::Parent);
        } else if header.previous_root != self.root {
            return Err(Flaw::PreviousRoot);
        }
        (self.mark.anchored, self.mark.header_hash) = (Boundary::after(&header), header.hash());
        self.root = header.root;
        self.headers.push_back(header);
        Ok(())
    }
}

impl Reader {
    pub fn new(place: Place) -> Self {
        Self { bookmark: place.clone(), place, decoder: None, decoded: 0, hasher: blake3::Hasher::new() }
    }

    /// Whether no further entry can change the verdict.
    pub fn is_stopped(&self) -> bool {
        self.place.fault.is_some_and(|fault| fault.batch <= self.place.mark.published.next_batch())
    }

    /// Takes the next final entry, once `next_piece` has no more to give.
    pub fn take(&mut self, entry: &ledger::Entry) {
        let place = &mut self.place;
        place.link = entry.link();
        if entry.author != Author::Venue {
            return;
        }
        place.bytes += entry.payload.len() as u64;
        let Entry { headers, mark, body } = match Entry::decode(&entry.payload) {
            Ok(decoded) => decoded,
            Err(Unreadable::Version(version)) => {
                return place.blame_open_batch(Flaw::OtherVersion(entry.height, version));
            }
            Err(Unreadable::Foreign) => return place.blame_open_batch(Flaw::UnreadableEntry(entry.height)),
        };
        if place.fault.is_none()
            && let Err(flaw) = headers.into_iter().try_for_each(|header| place.anchor(header))
        {
            place.blame(place.mark.anchored.next_batch(), flaw);
        }
        place.mark.cursor = place.mark.cursor.past(&body);
        if place.mark.cursor != mark.cursor {
            return place.blame_open_batch(Flaw::FalseMark(entry.height));
        }
        place.unread = [&place.unread[..], &body[..]].concat().into();
        place.claimed = Some(mark);
    }

    /// Decodes a frame. `None` if it takes another entry, or the reader has stopped.
    pub fn next_piece(&mut self) -> Option<Piece> {
        if self.is_stopped() {
            return None;
        }
        self.read_frame().unwrap_or_else(|flaw| {
            self.place.blame_open_batch(flaw);
            None
        })
    }

    fn read_frame(&mut self) -> Result<Option<Piece>, Flaw> {
        let unread = self.place.unread.clone();
        let Some((frame, size)) = Frame::read(&unread).map_err(|_| Flaw::Undecodable)? else {
            let claimed = self.place.claimed.take().filter(|_| self.place.fault.is_none());
            let is_false = claimed.is_some_and(|claimed| claimed != self.place.mark);
            return if is_false { Err(Flaw::FalseMark(self.place.link.height)) } else { Ok(None) };
        };
        let header = *self.place.headers.front().ok_or(Flaw::Unanchored)?;
        if frame.opens_segment {
            self.open_segment()?;
        }
        let decoder = self.decoder.as_mut().ok_or(Flaw::Undecodable)?;
        let transactions = decoder.decode(frame.block).map_err(|_| Flaw::Undecodable)?;
        self.place.read = self.place.read.past(&unread[..size]);
        self.place.unread.advance(size);
        let first = Seq(header.first.0 + self.decoded);
        self.count(&header, &transactions)?;
        Ok(Some(Piece { header, first, transactions }))
    }

    fn open_segment(&mut self) -> Result<(), Flaw> {
        if self.decoded > 0 {
            return Err(Flaw::Undecodable);
        }
        self.bookmark = self.place.clone();
        self.place.segment = Some(Segment { after: self.place.mark.published, start: self.place.read });
        self.decoder = Some(Decoder::new());
        Ok(())
    }

    /// Counts a frame's transactions toward their batch, and ends it with its last.
    fn count(&mut self, header: &Header, transactions: &[Transaction]) -> Result<(), Flaw> {
        let due = header.last.0 - header.first.0 + 1;
        self.decoded += transactions.len() as u64;
        self.hasher.update(transactions.iter().collect::<Packed<Transaction>>().bytes());
        if self.decoded < due {
            return Ok(());
        }
        if self.decoded > due || std::mem::take(&mut self.hasher).finalize() != header.transactions_hash {
            return Err(Flaw::Transactions);
        }
        self.decoded = 0;
        self.place.headers.pop_front();
        self.place.mark.published = Boundary::after(header);
        self.place.mark.segment = self.place.segment.expect("a frame was decoded, so a segment is open");
        Ok(())
    }
}
