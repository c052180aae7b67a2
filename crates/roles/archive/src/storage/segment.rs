//! A stretch of the log on disk.
//!
//! A *segment* ends at a seal that the log alone picks, so all archives cut alike. It is two files with
//! one record for each block: the *history*, which is kept for long, and the *writes*, which go soon after
//! a snapshot covers them. A finished history ends in a footer with two sparse indexes: *marks* find a
//! block or a sequence number, and *buckets* find a number of a stream.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use keelhaul_clearing::{Notes, NotesPacker, Outcome, Packed, Packer, Seq, Transaction, Write, WriteRun};
use keelhaul_protocol::{
    Time, Timestamp,
    archive::{ArchiveFile, Position},
    brokers::Brokers,
    chain::{ChainHash, Link},
    history::{ExecutedBundle, Particulars},
    log::{Command, LogIndex, Reference, Request, StreamId},
};
use keelhaul_sequencing::StreamKey;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    files::Files,
    records::{self, Extent, ReadError},
};

/// The most that is read in vain to reach a block.
pub(crate) const MARK_SPAN_BYTES: u64 = 64 << 10;
/// The most that is read in vain to reach a request.
pub(crate) const STREAM_SPAN_BYTES: u64 = 16 << 10;
/// How many bytes of writes are dealt with in one go: under a millisecond's worth.
pub(crate) const CHANGES_BYTES: u64 = 256 << 10;
const _: () = assert!(CHANGES_BYTES > MARK_SPAN_BYTES, "a read from a mark reaches the block asked for");
/// Looking for a stream in a segment reads this fraction of its index.
const BUCKETS: usize = 64;

/// A block without its writes: one record of the history.
#[derive(Clone, Debug, Deserialize)]
pub struct HistoryRecord {
    /// The log's position after it.
    pub end: Position,
    /// The log's hash before it.
    pub previous: ChainHash,
    /// When it was sequenced.
    pub time: Timestamp,
    /// The entry.
    pub command: Command,
    /// For each request, whether its transactions got sequence numbers. Empty if the bundle did not count.
    pub sequenced: Vec<bool>,
    /// One for each transaction that got a number.
    pub outcomes: Packed<Outcome>,
    /// What else is needed to show them.
    pub particulars: Particulars,
    /// How many API keys had been revoked by its end.
    pub revocation_count: u64,
    /// If it seals a batch that has an annex, that, and if batches end within it, a list of theirs.
    #[serde(deserialize_with = "value_or_end")]
    pub annex: Bytes,
    /// One for each outcome, or else none.
    #[serde(deserialize_with = "value_or_end")]
    pub brokers: Packed<Brokers>,
}

/// A record ends before those of its last two fields that are empty, so older ones keep their bytes.
impl Serialize for HistoryRecord {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self {
            end,
            previous,
            time,
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count,
            annex,
            brokers,
        } = self;
        let head = (end, previous, time, command, sequenced, outcomes, particulars, revocation_count);
        match (annex.is_empty(), brokers.is_empty()) {
            (true, true) => head.serialize(to),
            (false, true) => (head, annex).serialize(to),
            (_, false) => (head, annex, brokers).serialize(to),
        }
    }
}

fn value_or_end<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

impl HistoryRecord {
    /// Its place in the hash chain.
    pub fn link(&self) -> Link {
        Link { previous: self.previous, hash: self.end.hash }
    }

    /// The number of its first transaction, if it has any.
    pub fn first(&self) -> Seq {
        Seq(self.end.seq.0 + 1 - self.outcomes.len() as u64)
    }

    /// The requests whose transactions got sequence numbers.
    pub fn submissions(&self) -> impl Iterator<Item = (Option<&Reference>, &Packed<Transaction>)> {
        self.noted_submissions().map(|(reference, transactions, _)| (reference, transactions))
    }

    /// The same, with their notes.
    pub(crate) fn noted_submissions(
        &self,
    ) -> impl Iterator<Item = (Option<&Reference>, &Packed<Transaction>, &Notes)> {
        self.command.requests().iter().zip(&self.sequenced).filter_map(|pair| match pair {
            (Request::Submit { reference, transactions, notes, .. }, true) => {
                Some((reference.as_ref(), transactions, notes))
            }
            _ => None,
        })
    }

    /// The transactions that got sequence numbers.
    pub fn sequenced_transactions(&self) -> impl Iterator<Item = &Packed<Transaction>> {
        self.submissions().map(|(_, transactions)| transactions)
    }

    /// What brokers may be shown of it, if it has transactions. That shares no memory with the block, which is three times
    /// as large and is needed for far less time.
    pub(crate) fn executed(&self) -> Option<ExecutedBundle> {
        /// A count and an id with its broker.
        const REQUEST_BYTES: usize = 22;
        let mut requests = Packer::with_capacity(self.sequenced.len() * REQUEST_BYTES);
        let mut transactions =
            Packer::with_capacity(self.command.requests().iter().map(Request::transaction_bytes).sum());
        let mut notes = NotesPacker::default();
        for (reference, packed, own_notes) in self.noted_submissions() {
            requests.push_alike(&(packed.len() as u32, reference));
            transactions.append(packed);
            notes.append(own_notes, packed.len());
        }
        (!self.outcomes.is_empty()).then(|| ExecutedBundle {
            first: self.first(),
            time: self.time,
            requests: requests.take(),
            transactions: transactions.take(),
            notes: notes.take(),
            outcomes: self.outcomes.unshared(),
            brokers: self.brokers.unshared(),
            particulars: Particulars { details: self.particulars.details.unshared(), ..self.particulars },
            revocation_count: self.revocation_count,
        })
    }
}

/// What a block changed: one record of the writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WritesRecord {
    /// The log's position after it.
    pub end: Position,
    /// The log's hash before it.
    pub previous: ChainHash,
    /// Whether a batch ends with it, or within it.
    pub sealed: bool,
    pub writes: Packed<Write>,
    /// Without any, the record ends before them.
    #[serde(skip_serializing_if = "Packed::is_empty", deserialize_with = "value_or_end")]
    pub runs: Packed<WriteRun>,
}

impl WritesRecord {
    /// The memory that it takes.
    pub fn size_bytes(&self) -> u64 {
        (size_of::<Self>() + self.writes.bytes().len() + self.runs.bytes().len()) as u64
    }
}

/// A point between two blocks, and where it lies in both files.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub position: Position,
    pub history_offset: u64,
    pub writes_offset: u64,
}

/// For some streams, some of their numbers, each with the offset of the entry in which a request began so.
type Bucket = BTreeMap<StreamKey, Vec<(u64, u64)>>;

/// The name has no say, so a broker can fill only its own bucket.
fn bucket_of(stream: &StreamId) -> usize {
    usize::from(stream.broker.0) % BUCKETS
}

fn offset_in(bucket: &Bucket, stream: &StreamId, number: u64) -> Option<u64> {
    let known = bucket.get(&StreamKey::of(stream))?;
    known[..known.partition_point(|&(first, _)| first <= number)].last().map(|&(_, offset)| offset)
}

/// A segment's indexes, which are in memory only while it grows.
#[derive(Clone, Debug, Default)]
struct Indexes {
    marks: Vec<Mark>,
    buckets: Vec<Bucket>,
}

/// All that is remembered of a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub start: Position,
    pub end: Mark,
    /// The last transaction before each [`Command::EndRange`] in it, or wherever a recovery has ended a range.
    pub range_ends: Vec<Seq>,
    /// Where each record of the footer ends: the marks, then the buckets.
    footer: Vec<u64>,
    #[serde(skip)]
    indexes: Option<Indexes>,
    /// Since when this life of this archive has known it to be finished.
    #[serde(skip)]
    pub finished_at: Time,
}

impl Segment {
    /// The whole history file, with its footer if it has one.
    pub fn history(&self) -> Extent {
        let length = self.footer.last().copied().unwrap_or(self.end.history_offset);
        Extent::whole(ArchiveFile::History(self.start.index), length)
    }

    pub fn is_finished(&self) -> bool {
        !self.footer.is_empty()
    }

    /// The entries from an offset on.
    pub fn entries(&self, offset: u64) -> Extent {
        Extent { offset, end: self.end.history_offset, ..self.history() }
    }

    /// The changes from an offset on.
    pub fn changes(&self, offset: u64) -> Extent {
        Extent { file: ArchiveFile::Writes(self.start.index), offset, end: self.end.writes_offset }
    }

    /// What some of the blocks after an entry changed. The next block must be one of this segment's.
    pub fn changes_after(&self, files: &mut Files, after: LogIndex) -> Result<Vec<WritesRecord>, ReadError> {
        let mark = self.mark(files, |position| position.index <= after)?;
        let changes = files.read::<WritesRecord>(self.changes(mark.writes_offset), CHANGES_BYTES)?;
        Ok(changes.skip_while(|change| change.end.index <= after).collect())
    }

    /// A cheap copy, which says where its records lie but cannot search them while it is the tail.
    pub fn without_indexes(&self) -> Self {
        Self { range_ends: self.range_ends.clone(), footer: self.footer.clone(), indexes: None, ..*self }
    }

    /// The size of its blocks.
    pub fn block_bytes(&self) -> u64 {
        self.end.history_offset + self.end.writes_offset
    }

    /// The last mark that is `early` enough. The segment's start must be.
    pub fn mark(&self, files: &mut Files, early: impl Fn(Position) -> bool) -> Result<Mark, ReadError> {
        let find = |marks: &[Mark]| marks[marks.partition_point(|mark| early(mark.position)) - 1];
        Ok(match &self.indexes {
            Some(indexes) => find(&indexes.marks),
            None => find(&files.read_one::<Vec<Mark>>(self.footer_record(0))?),
        })
    }

    /// Where to look for a number of a stream, unless the stream had passed it before this segment or
    /// does not occur in it.
    pub fn locate(
        &self,
        files: &mut Files,
        stream: &StreamId,
        number: u64,
    ) -> Result<Option<u64>, ReadError> {
        let bucket = bucket_of(stream);
        Ok(match &self.indexes {
            Some(indexes) => offset_in(&indexes.buckets[bucket], stream, number),
            None => offset_in(&files.read_one(self.footer_record(1 + bucket))?, stream, number),
        })
    }

    fn footer_record(&self, number: usize) -> Extent {
        let offset = number.checked_sub(1).map_or(self.end.history_offset, |before| self.footer[before]);
        Extent { offset, end: self.footer[number], ..self.history() }
    }
}

/// The segment that is growing.
pub(crate) struct Tail {
    pub segment: Segment,
    /// The newest records of each file, until they are flushed.
    history: Vec<u8>,
    writes: Vec<u8>,
}

impl Tail {
    pub fn new(start: Position) -> Self {
        let end = Mark { position: start, ..Mark::default() };
        let indexes = Some(Indexes { marks: vec![end], buckets: vec![Bucket::new(); BUCKETS] });
        let segment = Segment { start, end, indexes, ..Segment::default() };
        Self { segment, history: Vec::new(), writes: Vec::new() }
    }

    pub fn push(&mut self, entry: &HistoryRecord, change: &WritesRecord) {
        self.index(entry);
        self.segment.range_ends.extend((entry.command == Command::EndRange).then_some(entry.end.seq));
        let before = (self.history.len(), self.writes.len());
        let (history, writes) = (self.segment.history(), self.segment.changes(0));
        records::append(&mut self.history, history.file, history.end - before.0 as u64, entry);
        records::append(&mut self.writes, writes.file, writes.end - before.1 as u64, change);
        let end = &mut self.segment.end;
        end.position = entry.end;
        end.history_offset += (self.history.len() - before.0) as u64;
        end.writes_offset += (self.writes.len() - before.1) as u64;
    }

    fn index(&mut self, entry: &HistoryRecord) {
        let (here, block_bytes) = (self.segment.end, self.segment.block_bytes());
        let Indexes { marks, buckets } = self.segment.indexes.as_mut().expect("the tail has its indexes");
        let last = marks.last().expect("the start is marked");
        if block_bytes >= last.history_offset + last.writes_offset + MARK_SPAN_BYTES {
            marks.push(here);
        }
        for (stream, number) in entry.submissions().filter_map(|(reference, _)| reference?.stream()) {
            let (bucket, place) = (&mut buckets[bucket_of(stream)], (number, here.history_offset));
            let known = bucket.entry(StreamKey::of(stream)).or_default();
            if known.last().is_none_or(|&(_, offset)| place.1 >= offset + STREAM_SPAN_BYTES) {
                known.push(place);
            }
        }
    }

    /// Hands what was pushed to the block writer.
    pub fn flush(&mut self, files: &mut Files) -> io::Result<()> {
        let pending =
            [(self.segment.history(), &mut self.history), (self.segment.changes(0), &mut self.writes)];
        for (extent, buffer) in pending {
            // The next blocks are likely to need about as much room.
            let bytes = std::mem::replace(buffer, Vec::with_capacity(buffer.len() * 3 / 2));
            files.block_writer.append(
                files.disk.as_mut(),
                extent.file,
                extent.end - bytes.len() as u64,
                bytes,
            )?;
        }
        Ok(())
    }

    /// Forgets what was pushed, which the files hold already.
    pub fn assume_flushed(&mut self) {
        self.history.clear();
        self.writes.clear();
    }

    /// Adds the footer, and begins the next segment.
    pub fn finish(&mut self, files: &mut Files, now: Time) -> io::Result<Segment> {
        self.flush(files)?;
        let Indexes { marks, buckets } = self.segment.indexes.take().expect("the tail has its indexes");
        let Extent { file, end: start, .. } = self.segment.history();
        records::append(&mut self.history, file, start, &marks);
        self.segment.footer.push(start + self.history.len() as u64);
        for bucket in &buckets {
            records::append(&mut self.history, file, start, bucket);
            self.segment.footer.push(start + self.history.len() as u64);
        }
        self.flush(files)?;
        self.segment.finished_at = now;
        Ok(std::mem::replace(self, Self::new(self.segment.end.position)).segment)
    }
}

#[test]
fn a_record_keeps_its_annex_and_its_brokers_and_takes_no_room_for_those_that_it_lacks() {
    let bare = HistoryRecord::of_command(Command::Seal, Timestamp(1));
    let (annex, brokers) = (Bytes::from_static(b"annex"), Packed::from_iter([Brokers::default()]));
    let records = [
        bare.clone(),
        HistoryRecord { annex: annex.clone(), ..bare.clone() },
        HistoryRecord { brokers: brokers.clone(), ..bare.clone() },
        HistoryRecord { annex, brokers, ..bare },
    ];
    let sizes = records.map(|record| {
        let bytes = postcard::to_stdvec(&record).unwrap();
        let read: HistoryRecord = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((read.annex, read.brokers), (record.annex, record.brokers));
        bytes.len()
    });
    assert_eq!(sizes.map(|size| size - sizes[0]), [0, 6, 4, 9]);
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<HistoryRecord>("a record of history")
        .with::<WritesRecord>("a record of writes")
        .with::<Brokers>("an item of the brokers")
        .with::<WriteRun>("an item of the runs")
        .assert_pinned("archive-segment");
}
