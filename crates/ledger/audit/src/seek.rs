//! Starting in the middle of the chain, after the batch of a snapshot.
//!
//! An [`Outline`] leads to that batch's header, the end of its body, and the start of the codec's segment that holds
//! it. So only one segment is decoded. Where a body ends is the venue's claim, but a false one cannot make a wrong
//! batch pass: its transactions must still have the hash in its header, and lead from the root before it to its own.

use std::io;

use keelhaul_ledger_format::{BatchEnd, CodecSegment, Watermarks};
use keelhaul_protocol::{
    ledger::{EntryRef, Height, PAGE_ENTRIES_MAX},
    settlement::{BatchNumber, Header},
};
use keelhaul_snapshot::{Manifest, SnapshotSource, read_state};
use keelhaul_state::Serial;

use crate::{
    Error, LedgerSource, Outline,
    auditor::Auditor,
    reader::{Reader, ReaderState, WarmUp},
    source::{not_served, read_venue_entry},
};

/// Loads a snapshot and hashes it, which are the slow parts of starting from one.
pub(crate) fn load(snapshots: &dyn SnapshotSource, manifest: &Manifest) -> io::Result<Serial> {
    let mut serial = Serial::resume(read_state(snapshots, manifest)?);
    serial.root();
    Ok(serial)
}

/// Why a snapshot cannot be used.
pub(crate) fn refusal(batch: BatchNumber, reason: impl std::fmt::Display) -> Error {
    Error::Unchecked(format!("the snapshot after batch {} is refused: {reason}", batch.0))
}

/// A place in the chain just after a batch, which lacks only the state there.
pub(crate) struct Start {
    /// That batch's header, as the ledger has it.
    header: Header,
    pub reader: Reader,
}

impl Start {
    /// Finds the end of a batch whose body the outline has reached.
    ///
    /// If `last` is given, the reader can go no further than the entry in which that batch ends. That spares
    /// reading the headers of a whole backlog.
    pub fn after(
        source: &mut dyn LedgerSource,
        outline: &Outline,
        batch: BatchNumber,
        last: Option<BatchNumber>,
    ) -> Result<Self, Error> {
        let lost = || Error::Unchecked(format!("the ledger's watermarks do not lead to batch {}", batch.0));
        let (header_height, header) = outline.find_header(source, batch)?.ok_or_else(lost)?;
        let (through, claimed, segment) = find_body_end(source, outline, batch)?.ok_or_else(lost)?;
        let (link, skipped_bytes) = find_segment(source, outline, segment)?.ok_or_else(lost)?;
        let transactions = header.last.0.checked_sub(segment.after.seq.0).ok_or_else(lost)?;

        let mut state = ReaderState::genesis();
        state.link = link;
        state.read = segment.start;
        state.segment = Some(segment);
        state.watermarks = Watermarks { published: BatchEnd::after(&header), segment, ..claimed };
        state.set_last_header(&header);
        let needed = match last {
            Some(last) => outline.first_entry_where(source, |at| at.published >= last)?,
            None => None,
        };
        // The entry that ends `last` may also begin the batch after those that it completes.
        let needed = needed.map(|(_, payload)| payload.watermarks.published.next_batch());
        let is_complete = read_headers(source, &mut state, header_height, through, needed)?;
        if !is_complete && state.invalid.is_none() {
            state.set_last_header(&outline.find_header(source, claimed.anchored.batch)?.ok_or_else(lost)?.1);
        }
        Ok(Self { header, reader: Reader::new(state, WarmUp { through, skipped_bytes, transactions }) })
    }

    /// Joins it with a snapshot's state, unless that is false.
    pub fn with_state(self, mut serial: Serial) -> Result<Auditor, Error> {
        if serial.root() != self.header.root {
            return Err(refusal(self.header.number, "it does not have the state root that is on the ledger"));
        }
        let mut auditor = Auditor::resume(self.reader, serial, BatchEnd::after(&self.header));
        auditor.first_batch = auditor.verified.next_batch();
        Ok(auditor)
    }
}

/// The entry in which a batch's body ends, that entry's watermarks, and a segment from which to decode up to there.
pub(crate) fn find_body_end(
    source: &mut dyn LedgerSource,
    outline: &Outline,
    batch: BatchNumber,
) -> Result<Option<(Height, Watermarks, CodecSegment)>, Error> {
    let Some((entry, payload)) = outline.first_entry_where(source, |at| at.published >= batch)? else {
        return Ok(None);
    };
    // That entry may go on into a later segment, but the entry before it cannot.
    let segment = match payload.watermarks.segment {
        segment if segment.after.batch <= batch => segment,
        _ => source.watermarks_at(Height(entry.height.0 - 1))?.segment,
    };
    Ok(Some((entry.height, payload.watermarks, segment)))
}

/// The entry before the one in which a segment begins, and how much of that one's body comes before the segment.
fn find_segment(
    source: &mut dyn LedgerSource,
    outline: &Outline,
    segment: CodecSegment,
) -> Result<Option<(EntryRef, usize)>, Error> {
    let found = outline.first_entry_where(source, |at| at.offset > segment.start.offset)?;
    Ok(found.and_then(|(entry, payload)| {
        let kept_bytes = usize::try_from(payload.watermarks.cursor.offset - segment.start.offset).ok()?;
        let before = EntryRef { height: Height(entry.height.0 - 1), hash: entry.parent, slot: 0 };
        Some((before, payload.body.len().checked_sub(kept_bytes)?))
    }))
}

/// Anchors the headers that follow the reader's last, which is in the entry at `from`, up to the entry at `through`.
/// Says whether it came that far, as it stops early once it has the batch `needed`.
fn read_headers(
    source: &mut dyn LedgerSource,
    state: &mut ReaderState,
    from: Height,
    through: Height,
    needed: Option<BatchNumber>,
) -> Result<bool, Error> {
    let mut next = from;
    while next <= through {
        if state.invalid.is_some() || needed.is_some_and(|needed| state.watermarks.anchored.batch >= needed) {
            return Ok(false);
        }
        let limit = (through.0 - next.0 + 1).min(PAGE_ENTRIES_MAX.into());
        let (_, entries) = source.entries(next, limit as u32)?;
        if entries.is_empty() {
            return Err(not_served(next));
        }
        next.0 += entries.len() as u64;
        for (entry, payload) in entries.into_iter().filter_map(read_venue_entry) {
            let known = state.watermarks.anchored.batch;
            let is_known = |header: &Header| entry.height == from && header.number <= known;
            state.anchor_all(payload.headers.into_iter().skip_while(is_known));
        }
    }
    Ok(true)
}
