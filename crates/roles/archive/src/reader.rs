//! Reading the segments: by block, by sequence number, and by a stream's numbers.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    archive::{Block, Position},
    history::ExecutedBundle,
    log::{LogIndex, Reference, StreamId},
    settlement::BatchNumber,
};

use crate::{
    files::Files,
    records::ReadError,
    storage::{
        self, Storage,
        segment::{CHANGES_BYTES, HistoryRecord, MARK_SPAN_BYTES, STREAM_SPAN_BYTES, WritesRecord},
    },
};

/// How much of a file goes into one answer.
const ANSWER_BYTES: u64 = 512 << 10;
/// The same for blocks. An archive that has been refilled lacks millions of transactions, and gets one answer in each
/// round trip.
const BLOCKS_BYTES: u64 = 3 * ANSWER_BYTES;
/// The same for a feed, of whose bytes a gateway gets only some.
const FEED_BYTES: u64 = 4 * ANSWER_BYTES;
/// More than most transactions take of a history file.
const TRANSACTION_BYTES: u64 = 128;

/// At least one of the blocks after an entry, which must have a successor whose writes are kept.
pub(crate) fn blocks(storage: &Storage, files: &mut Files, after: LogIndex) -> Result<Vec<Block>, ReadError> {
    let segment = storage.segment(|end| end.index <= after);
    let mark = segment.mark(files, |position| position.index <= after)?;
    let entries = files.read(segment.entries(mark.history_offset), BLOCKS_BYTES)?;
    let changes = files.read(segment.changes(mark.writes_offset), BLOCKS_BYTES)?;
    let blocks = entries.zip(changes).map(|(entry, change)| storage::join(entry, change));
    let later = blocks.filter(|block| block.as_ref().is_none_or(|block| block.index > after));
    later.collect::<Option<_>>().ok_or(ReadError::Damaged(segment.history().file))
}

/// The position after an entry that the archive has reached, unless that is pruned.
pub(crate) fn position(
    storage: &Storage,
    files: &mut Files,
    index: LogIndex,
) -> Result<Option<Position>, ReadError> {
    let segment = storage.segment(|end| end.index <= index);
    if index <= segment.start.index {
        return Ok(Some(segment.start).filter(|start| start.index == index));
    }
    if let Ok(place) = storage.recent.binary_search_by_key(&index, |block| block.change.end.index) {
        return Ok(Some(storage.recent[place].change.end));
    }
    let mark = segment.mark(files, |position| position.index < index)?;
    // Each record of an entry begins with the log's position after it.
    let mut ends = files.read::<Position>(segment.entries(mark.history_offset), MARK_SPAN_BYTES)?;
    ends.find(|end| end.index == index).map(Some).ok_or(ReadError::Damaged(segment.history().file))
}

/// As [`blocks`], but only what they changed. The newest come from memory.
pub(crate) fn changes(
    storage: &Storage,
    files: &mut Files,
    after: LogIndex,
) -> Result<Vec<WritesRecord>, ReadError> {
    if storage.recent.front().is_none_or(|oldest| oldest.change.end.index > after.next()) {
        return storage.segment(|end| end.index <= after).changes_after(files, after);
    }
    let later =
        storage.recent.range(storage.recent.partition_point(|block| block.change.end.index <= after)..);
    Ok(metered(later.map(|block| &block.change), WritesRecord::size_bytes, CHANGES_BYTES, files))
}

/// Copies from memory up to a size. That counts as reading all the same, so that the archive's other work has its turn.
fn metered<'a, T: Clone + 'a>(
    items: impl Iterator<Item = &'a T>,
    size_bytes: impl Fn(&T) -> u64,
    bytes_max: u64,
    files: &mut Files,
) -> Vec<T> {
    let limit = files.read_bytes + bytes_max;
    let has_room =
        |item: &&T| (files.read_bytes < limit).then(|| files.read_bytes += size_bytes(item)).is_some();
    items.take_while(has_room).cloned().collect()
}

/// The bundles from the one that holds a transaction on, if they are in memory.
fn recent_bundles(storage: &Storage, from: Seq) -> Option<impl Iterator<Item = &ExecutedBundle>> {
    let later = storage.recent.range(storage.recent.partition_point(|block| block.change.end.seq < from)..);
    let are_recent = storage.recent.front().is_some_and(|oldest| oldest.change.end.seq < from);
    are_recent.then(|| later.filter_map(|block| block.bundle.as_ref()))
}

/// As [`bundles`], for a gateway's feeds. That must keep up with one answer in each round trip.
pub(crate) fn feed_bundles(
    storage: &Storage,
    files: &mut Files,
    from: Seq,
) -> Result<Vec<ExecutedBundle>, ReadError> {
    if let Some(later) = recent_bundles(storage, from) {
        return Ok(metered(later, |bundle| bundle.size_bytes() as u64, FEED_BYTES, files));
    }
    let (mut found, mut next, limit) = (Vec::new(), from, files.read_bytes + FEED_BYTES);
    while next <= storage.position().seq && files.read_bytes < limit {
        found.extend(bundles(storage, files, next, u32::MAX)?);
        next = Seq(found.last().expect("the transaction is executed").last().0 + 1);
    }
    Ok(found)
}

/// Whole bundles from the one that holds a transaction that is not pruned: at least one if there is any, and
/// no more than it takes to reach `limit` transactions.
pub(crate) fn bundles(
    storage: &Storage,
    files: &mut Files,
    from: Seq,
    limit: u32,
) -> Result<Vec<ExecutedBundle>, ReadError> {
    let (mut bundles, mut next) = (Vec::new(), from);
    let end = Seq(from.0.saturating_add(limit.max(1).into()).min(storage.position().seq.0 + 1));
    if let Some(later) = recent_bundles(storage, from) {
        let wanted = later.take_while(|bundle| bundle.first < end);
        return Ok(metered(wanted, |bundle| bundle.size_bytes() as u64, ANSWER_BYTES, files));
    }
    // A few transactions need not be paid for with a whole answer's worth of reading.
    let wanted_bytes = (MARK_SPAN_BYTES + u64::from(limit) * TRANSACTION_BYTES).min(ANSWER_BYTES);
    let began = files.read_bytes;
    while next < end && (bundles.is_empty() || files.read_bytes - began < ANSWER_BYTES) {
        let segment = storage.segment(|end| end.seq < next);
        let mark = segment.mark(files, |position| position.seq < next)?;
        for entry in files.read::<HistoryRecord>(segment.entries(mark.history_offset), wanted_bytes)? {
            if entry.end.seq >= next && next < end {
                next = Seq(entry.end.seq.0 + 1);
                bundles.extend(entry.executed());
            }
        }
    }
    Ok(bundles)
}

/// The annexes of some batches, from one that is sealed and not pruned.
pub(crate) fn annexes(
    storage: &Storage,
    files: &mut Files,
    from: BatchNumber,
) -> Result<Vec<(BatchNumber, Bytes)>, ReadError> {
    let segment = storage.segment(|end| end.batch < from);
    let mark = segment.mark(files, |position| position.batch < from)?;
    let entries = files.read::<HistoryRecord>(segment.entries(mark.history_offset), MARK_SPAN_BYTES)?;
    let mut annexes = Vec::from_iter(
        entries
            .flat_map(|it| it.batch_ends())
            .map(|(batch, _, annex)| (batch, annex))
            .filter(|it| it.0 >= from),
    );
    // The first entry to reach a batch is the one that ends it.
    annexes.dedup_by_key(|&mut (batch, _)| batch);
    Ok(annexes)
}

/// The transaction that has a used number of a stream, unless it was pruned, or recovered without its stream.
pub(crate) fn find_number(
    storage: &Storage,
    files: &mut Files,
    stream: &StreamId,
    number: u64,
) -> Result<Option<Seq>, ReadError> {
    for segment in storage.segments().rev() {
        let Some(offset) = segment.locate(files, stream, number)? else { continue };
        let wanted = Reference::Stream(stream.clone(), number);
        let mut entries = files.read::<HistoryRecord>(segment.entries(offset), STREAM_SPAN_BYTES)?;
        return Ok(entries.find_map(|entry| entry.executed()?.find(wanted.borrowed())));
    }
    Ok(None)
}
