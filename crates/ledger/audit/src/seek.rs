//! Starting in the middle of the chain, after the batch of a snapshot.
//!
//! Where a body ends and where a segment of the codec begins are the venue's claims, which only decoding can check. So
//! the reader begins at the segment that the entries *before* the batch's own name, and checks all from there on. If the
//! chain holds through that batch, those entries are true, and the reader finds just what one from the first entry would.

use std::io;

use keelhaul_ledger_format::{BatchEnd, CodecSegment};
use keelhaul_protocol::{
    ledger::{Height, PAGE_ENTRIES_MAX},
    settlement::{BatchNumber, Header},
};
use keelhaul_snapshot::{Manifest, SnapshotSource, read_state};
use keelhaul_state::Serial;

use crate::{
    Error, LedgerSource, Outline,
    auditor::Auditor,
    reader::{Reader, ReaderState},
    source::not_served,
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

/// Joins a reader that stands after a batch with that batch's snapshot, unless the snapshot is false.
pub(crate) fn with_state(mut reader: Reader, header: &Header, mut serial: Serial) -> Result<Auditor, Error> {
    if serial.root() != header.root {
        return Err(refusal(header.number, "it does not have the state root that is on the ledger"));
    }
    reader.state.bytes = 0;
    let mut auditor = Auditor::resume(reader, serial, BatchEnd::after(header));
    auditor.first_batch = auditor.verified.next_batch();
    Ok(auditor)
}

/// A reader from which [`read_through`] leads to the end of this batch, or of a later one that the outline has reached.
///
/// If `last` is given, the reader can go no further than the entry in which that batch ends. That spares
/// reading the headers of a whole backlog.
pub(crate) fn reader_before(
    source: &mut dyn LedgerSource,
    outline: &Outline,
    batch: BatchNumber,
    last: Option<BatchNumber>,
) -> Result<Reader, Error> {
    let state = find_segment(source, outline, outline.segment_before(batch), last)?;
    Ok(state.map_or_else(|| Reader::genesis(outline.key()), Reader::new))
}

/// Decodes up to the end of a batch, and gives its header. A fault shows that the chain is wrong, but not where it first is.
pub(crate) fn read_through(
    source: &mut dyn LedgerSource,
    reader: &mut Reader,
    batch: BatchNumber,
) -> Result<Header, Error> {
    let mut page = Vec::new().into_iter();
    loop {
        while let Some(frame) = reader.next_frame() {
            if reader.state.watermarks.published.batch == batch {
                return Ok(frame.header);
            }
        }
        if let Some(invalid) = reader.state.invalid.filter(|_| reader.is_stopped()) {
            return Err(invalid.into());
        }
        let link = reader.state.link;
        if page.len() == 0 {
            page = source.entries(link.height.next(), PAGE_ENTRIES_MAX)?.1.into_iter();
        }
        let entry = page.next().filter(|entry| entry.parent == link.hash);
        reader.take(&entry.ok_or_else(|| not_served(link.height.next()))?);
    }
}

/// The state at the start of a segment. `None` if that is the first, or the watermarks do not lead there.
fn find_segment(
    source: &mut dyn LedgerSource,
    outline: &Outline,
    CodecSegment { after, start }: CodecSegment,
    last: Option<BatchNumber>,
) -> Result<Option<ReaderState>, Error> {
    let Some((from, before)) = outline.find_header(source, after.batch)? else { return Ok(None) };
    let Some(entry) =
        outline.first_entry_where(source, |at| at.offset > start.offset || at.certified >= after.batch)?
    else {
        return Ok(None);
    };
    let Some(mut state) = ReaderState::at_segment(&entry, &before, start) else { return Ok(None) };
    let Some(chain) = outline.state_after(&entry) else { return Ok(None) };
    (state.chain, state.key) = (chain, outline.key());
    let needed = match last {
        Some(last) => outline.first_entry_where(source, |at| at.published >= last)?,
        None => None,
    };
    // The entry that ends `last` may also begin the batch after those that it completes.
    let needed = needed.map(|(_, payload)| payload.watermarks.published.next_batch());
    let is_complete = read_headers(source, outline, &mut state, from, entry.0.height, needed)?;
    if !is_complete && state.invalid.is_none() {
        let anchored = entry.1.watermarks.anchored.batch;
        let Some((_, newest)) = outline.find_header(source, anchored)? else { return Ok(None) };
        state.set_last_header(&newest);
    }
    Ok(Some(state))
}

/// Anchors the headers that follow the reader's last, which is in the entry at `from`, up to the entry at `through`.
/// Says whether it came that far, as it stops early once it has the batch `needed`.
fn read_headers(
    source: &mut dyn LedgerSource,
    outline: &Outline,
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
        for (entry, payload) in entries.iter().filter_map(|entry| Some((entry, outline.payload_of(entry)?))) {
            let known = state.watermarks.anchored.batch;
            let is_known = |header: &Header| entry.height == from && header.number <= known;
            state.anchor_all(payload.headers.into_iter().skip_while(is_known));
        }
    }
    Ok(true)
}
