//! The body stream: every batch's annex and then its transactions, compressed, as one row of bytes.
//!
//! Where frames and segments end depends on the transactions alone, so every archive makes the same bytes,
//! and may continue in the middle of another's frame. The codec's model spans a *segment*. A longer one
//! compresses better, and takes a restarted archive longer to make again.
//!
//! Every frame is decoded again, and a batch's bytes are held back until what was decoded has the hash in its
//! header. Only frames that are final on the ledger already are not decoded.

use std::collections::VecDeque;

use keelhaul_clearing::{Operation, Packed, Transaction};
use keelhaul_codec::Encoder;
use keelhaul_protocol::{
    ledger::ENTRY_BYTES_MAX,
    settlement::{BatchNumber, Header},
};

use crate::{
    BatchEnd, CodecSegment, Cursor, Frame, Step, Watermarks, frame::BLOCK_BYTES_MAX,
    frame_checker::FrameChecker,
};

/// A frame is some milliseconds of work, and its few bytes of overhead vanish.
const FRAME_TRANSACTIONS_MAX: usize = 1024;
/// Ends a frame of large transactions, in canonical bytes.
const FRAME_BYTES_MAX: usize = 256 << 10;
/// A segment ends with the batch that takes it past this many canonical bytes: some 4,000,000 transactions.
const SEGMENT_BYTES: u64 = 64 << 20;
/// A quiet venue's segment ends after this many batches, which is a day and a half.
const SEGMENT_BATCHES: u64 = 1 << 16;
/// The most that is held back of one batch: some 5,000,000 transactions. Past that its frames go out
/// checked against their source, and only the last waits for the header's hash.
const HELD_BYTES_MAX: u64 = 32 << 20;
/// The compression ratio is taken over about this much of the stream's end, which is what will be posted next.
const RATIO_WINDOW_BYTES: u64 = 2 * ENTRY_BYTES_MAX as u64;

/// A batch cannot be posted. The stream is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BodyMismatch {
    /// The codec is at fault.
    #[error("batch {} does not decode to what was encoded", .0.0)]
    Codec(BatchNumber),
    /// The archive is.
    #[error("the transactions of batch {} do not have the hash in its header", .0.0)]
    Hash(BatchNumber),
}

/// Where a batch's body ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BodyEnd {
    pub boundary: BatchEnd,
    pub segment: CodecSegment,
    pub offset: u64,
}

/// A window on the body stream, which grows at its end and is let go at its start.
#[derive(Debug, smart_default::SmartDefault)]
pub struct BodyEncoder {
    /// The [origin](crate::Watermarks::origin) of the stream that it makes.
    pub origin: CodecSegment,
    encoder: Encoder,
    /// It is made from the encoder when the first frame of a segment is to be checked.
    checker: Option<FrameChecker>,
    /// The offset before which nothing will be posted again.
    released: u64,
    segment: CodecSegment,
    segment_bytes: u64,
    #[default(SEGMENT_BYTES)]
    segment_bytes_max: u64,
    /// The transactions of the frame being gathered, and their canonical size.
    gathered: Vec<Transaction>,
    gathered_bytes: usize,
    /// How many transactions of the open batch were taken, and the hash of those that were decoded.
    taken: u64,
    hasher: blake3::Hasher,
    /// The last batch that is complete, and where it ends.
    done: BatchEnd,
    done_offset: u64,
    start: Cursor,
    end: Cursor,
    bytes: Vec<u8>,
    body_ends: VecDeque<BodyEnd>,
    /// The size of the newest frames, and the canonical size of their transactions.
    recent_frame_bytes: u64,
    recent_canonical_bytes: u64,
}

impl BodyEncoder {
    /// The stream from the start of a segment.
    pub fn new(segment: CodecSegment) -> Self {
        let CodecSegment { after: done, start } = segment;
        Self { segment, done, done_offset: start.offset, start, end: start, ..Self::default() }
    }

    /// Ends segments at another canonical size. All who write to one ledger must always use the same.
    #[must_use]
    pub fn with_segment_bytes(self, segment_bytes_max: u64) -> Self {
        Self { segment_bytes_max, ..self }
    }

    /// Forgets everything but its settings, and starts again at the start of a segment, or at `origin` if that is later.
    pub fn restart(&mut self, origin: CodecSegment, segment: CodecSegment) {
        let start = if segment.after > origin.after { segment } else { origin };
        *self = Self { origin, ..Self::new(start).with_segment_bytes(self.segment_bytes_max) };
    }

    /// Whether the next batch has not begun.
    pub fn is_between_batches(&self) -> bool {
        self.taken == 0 && self.end.offset == self.done_offset
    }

    /// Begins the next batch with its annex. An empty one adds nothing.
    pub fn push_annex(&mut self, annex: &[u8]) {
        assert!(self.is_between_batches(), "an annex comes first in its body");
        annex.chunks(BLOCK_BYTES_MAX).for_each(|piece| self.write_frame(true, piece, piece.len()));
    }

    /// Takes the next transaction, which belongs to the batch with this header. Says if it ended a frame.
    pub fn push(&mut self, header: &Header, transaction: Transaction) -> Result<bool, BodyMismatch> {
        assert_eq!(header.number, self.done.next_batch(), "batches enter the stream in order");
        self.gathered_bytes +=
            postcard::experimental::serialized_size(&transaction).expect("measuring cannot fail");
        // An older auditor must be able to read as far as a change of level, whatever follows it.
        let changes_level = matches!(transaction.operation, Operation::SetFeatureLevel { .. });
        self.gathered.push(transaction);
        self.taken += 1;
        let ends_batch = self.done.seq.0 + self.taken == header.last.0;
        let ends_frame = ends_batch
            || changes_level
            || self.gathered.len() == FRAME_TRANSACTIONS_MAX
            || self.gathered_bytes >= FRAME_BYTES_MAX;
        if ends_frame {
            self.end_frame(header.number, ends_batch)?;
        }
        if ends_batch {
            self.end_batch(header)?;
        }
        Ok(ends_frame)
    }

    fn end_frame(&mut self, batch: BatchNumber, ends_batch: bool) -> Result<(), BodyMismatch> {
        // How long the frame will be is not known yet, so this leaves room for the longest.
        if self.end.offset + 2 * FRAME_BYTES_MAX as u64 > self.released {
            self.checker.get_or_insert_with(|| FrameChecker::new(self.encoder.to_decoder()));
        }
        let block = self.encoder.encode(&self.gathered);
        self.hasher.update(self.gathered.iter().collect::<Packed<Transaction>>().bytes());
        let canonical_bytes = std::mem::take(&mut self.gathered_bytes);
        self.write_frame(false, &block, canonical_bytes);
        let transactions = std::mem::take(&mut self.gathered);
        let may_be_posted = ends_batch || self.ready() == self.end.offset;
        match &mut self.checker {
            Some(checker) if !may_be_posted => checker.check_later(block, transactions),
            Some(checker) => {
                return checker.check(&block, &transactions).then_some(()).ok_or(BodyMismatch::Codec(batch));
            }
            None => {}
        }
        Ok(())
    }

    fn write_frame(&mut self, is_annex: bool, block: &[u8], canonical_bytes: usize) {
        let written = self.bytes.len();
        Frame { opens_segment: self.end == self.segment.start, is_annex, block }.write(&mut self.bytes);
        self.end = self.end.past(&self.bytes[written..]);
        if self.recent_frame_bytes > RATIO_WINDOW_BYTES {
            self.recent_frame_bytes /= 2;
            self.recent_canonical_bytes /= 2;
        }
        self.recent_frame_bytes += (self.bytes.len() - written) as u64;
        self.recent_canonical_bytes += canonical_bytes as u64;
        self.segment_bytes += canonical_bytes as u64;
    }

    fn end_batch(&mut self, header: &Header) -> Result<(), BodyMismatch> {
        if std::mem::take(&mut self.hasher).finalize() != header.transactions_hash {
            return Err(BodyMismatch::Hash(header.number));
        }
        self.done = BatchEnd::after(header);
        self.done_offset = self.end.offset;
        self.taken = 0;
        self.body_ends.push_back(BodyEnd {
            boundary: self.done,
            segment: self.segment,
            offset: self.end.offset,
        });
        let batches = self.done.batch.0 - self.segment.after.batch.0;
        if self.segment_bytes >= self.segment_bytes_max || batches >= SEGMENT_BATCHES {
            self.encoder = Encoder::new();
            self.checker = None;
            self.segment = CodecSegment { after: self.done, start: self.end };
            self.segment_bytes = 0;
        }
        Ok(())
    }

    /// The last batch that is complete.
    pub fn done(&self) -> BatchEnd {
        self.done
    }

    /// The offset up to which bytes may be posted.
    pub fn ready(&self) -> u64 {
        if self.end.offset - self.done_offset < HELD_BYTES_MAX { self.done_offset } else { self.end.offset }
    }

    /// The bytes from `cursor` on that may be posted once `batch` is anchored. `None` if the stream has not
    /// come as far as the cursor, or got there with other bytes.
    pub fn following(&self, cursor: Cursor, batch: BatchNumber) -> Option<&[u8]> {
        let index = |offset: u64| usize::try_from(offset.checked_sub(self.start.offset)?).ok();
        let before = self.bytes.get(..index(cursor.offset)?)?;
        let limit = if batch > self.done.batch {
            self.ready()
        } else {
            self.body_ends.iter().find(|end| end.boundary.batch == batch).map_or(0, |end| end.offset)
        };
        let following = &self.bytes[before.len()..index(limit.max(cursor.offset))?];
        (self.start.past(before) == cursor).then_some(following)
    }

    /// Whether an entry has this stream's bytes, and says truly which bodies they end. `None` if those are not at hand.
    pub fn has_made(
        &self,
        before: &Watermarks,
        Step { watermarks: after, body_hash, .. }: &Step,
    ) -> Option<bool> {
        if self.origin != before.origin() || self.ready() < after.cursor.offset {
            return None;
        }
        let index = |at: Cursor| usize::try_from(at.offset.checked_sub(self.start.offset)?).ok();
        let bytes = self.bytes.get(index(before.cursor)?..index(after.cursor)?)?;
        let end = self.last_body_by(after.cursor.offset);
        let due = end.map_or((before.published, before.segment), |end| (end.boundary, end.segment));
        Some(blake3::hash(bytes) == *body_hash && due == (after.published, after.segment))
    }

    /// The last body in the window that ends at or before an offset.
    pub(crate) fn last_body_by(&self, offset: u64) -> Option<BodyEnd> {
        self.body_ends.iter().take_while(|end| end.offset <= offset).last().copied()
    }

    /// Lets go of what comes before an offset.
    pub fn release(&mut self, offset: u64) {
        self.released = offset;
        let count = offset.min(self.end.offset).saturating_sub(self.start.offset) as usize;
        self.start = self.start.past(&self.bytes[..count]);
        self.bytes.drain(..count);
        while self.body_ends.pop_front_if(|end| end.offset <= offset).is_some() {}
    }

    /// How many canonical bytes a byte of the stream has lately stood for. Before any frame, it is 1.
    pub fn compression_ratio(&self) -> f64 {
        self.recent_canonical_bytes.max(1) as f64 / self.recent_frame_bytes.max(1) as f64
    }

    /// How many bytes the window holds.
    pub fn window_bytes(&self) -> usize {
        self.bytes.len()
    }
}
