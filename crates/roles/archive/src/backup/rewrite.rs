//! Writing the backup of a new generation, as if an archive had been given these transactions and nothing else.
//!
//! Its log has one entry for each bundle that has transactions and one for each seal, with new indexes and hashes.
//! It ends with a snapshot, so none of it is ever executed or put through a registry again.

use std::{collections::BTreeSet, io};

use keelhaul_clearing::{Seq, Shard};
use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_image::{Section, images_of};
use keelhaul_protocol::{
    Time, Timestamp,
    archive::{BackupEnd, Position},
    chain::{ChainHash, ChainKey},
    log::{Command, LogIndex},
    settlement::BatchNumber,
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;
use keelhaul_store::{VenueStore, in_parallel};

use super::{
    layout::{self, Place},
    snapshot::Snapshot,
    upload::add_piece,
};
use crate::{
    files::Files,
    records,
    settings::Settings,
    storage::{
        batches::{self, Batch},
        segment::{HistoryRecord, Segment, Tail, WritesRecord},
    },
};

/// Compressing is most of the work, so this many segments are uploaded side by side. Each takes about 100 MB meanwhile.
const SEGMENTS_AT_ONCE: usize = 6;

/// A backup on its way into the store.
pub struct NewBackup {
    store: VenueStore,
    key: ChainKey,
    /// It holds the headers, and the segments that are not uploaded yet.
    memory: SimulatedDisk,
    files: Files,
    start: Position,
    finished: Vec<Segment>,
    tail: Tail,
    time: Timestamp,
    last_batch: Option<Batch>,
    /// Those that the history has yet to reach.
    range_ends: BTreeSet<Seq>,
}

impl NewBackup {
    /// Begins the history after these batches, in place of anything that the generation's backup holds. The archives
    /// will end a file of the tables at each of the `range_ends`.
    pub fn begin(store: &VenueStore, earlier: &[Batch], mut range_ends: BTreeSet<Seq>) -> io::Result<Self> {
        let backup = store.backup();
        backup.list("")?.iter().try_for_each(|object| backup.delete(&object.key))?;
        let memory = SimulatedDisk::new();
        let mut files = Files::new(memory.share());
        batches::save(&mut files, earlier)?;
        let (seq, batch) =
            earlier.last().map(|last| (last.header.last, last.header.number)).unwrap_or_default();
        // Not even a history that has every transaction may pass for one that can be followed from an empty registry.
        let hash = ChainHash(store.prove("the start of a generation", &store.generation().to_le_bytes()));
        let start = Position { index: LogIndex(batch.0 + 1), seq, batch, hash };
        Ok(Self {
            store: store.clone(),
            key: ChainKey::of("recovery"),
            memory,
            files,
            start,
            finished: Vec::new(),
            tail: Tail::new(start),
            time: Timestamp::default(),
            last_batch: earlier.last().copied(),
            range_ends: range_ends.split_off(&Seq(seq.0 + 1)),
        })
    }

    /// Adds an entry's transactions. Its own place in a log does not count.
    pub fn push(&mut self, mut record: HistoryRecord) {
        let before = self.tail.segment.end.position;
        let index = before.index.next();
        let link = self.key.link(before.hash, index, record.outcomes.bytes());
        let is_seal = record.command == Command::Seal;
        record.previous = link.previous;
        record.end = Position { index, hash: link.hash, ..before };
        record.end.seq.0 += record.outcomes.len() as u64;
        record.end.batch.0 += u64::from(is_seal);
        self.time = record.time;
        let later = self.range_ends.split_off(&Seq(record.end.seq.0 + 1));
        self.tail.segment.range_ends.extend(std::mem::replace(&mut self.range_ends, later));
        self.tail.push(
            &record,
            &WritesRecord {
                end: record.end,
                previous: link.previous,
                sealed: is_seal,
                writes: Default::default(),
            },
        );
    }

    /// Ends a batch. If that was ever sealed before, it must get the same annex, which is part of its body on the base ledger.
    pub fn seal(&mut self, batch: Batch, annex: bytes::Bytes) -> io::Result<()> {
        self.push(HistoryRecord { annex, ..HistoryRecord::of_command(Command::Seal, self.time) });
        assert_eq!(self.tail.segment.end.position.seq, batch.header.last, "the batch ends here");
        batches::save(&mut self.files, &[batch])?;
        self.last_batch = Some(batch);
        let is_full = self.tail.segment.block_bytes() >= Settings::default().segment_bytes;
        if is_full {
            self.finished.push(self.tail.finish(&mut self.files, Time::ZERO)?);
        }
        if self.finished.len() == SEGMENTS_AT_ONCE { self.upload_segments() } else { Ok(()) }
    }

    fn upload_segments(&mut self) -> io::Result<()> {
        let (backup, segments) = (self.store.backup(), std::mem::take(&mut self.finished));
        self.files.block_writer.catch_up(self.files.disk.as_mut())?;
        let upload = |segment: &Segment| {
            let (start, end) = (segment.start, segment.end.position);
            let headers = if start == self.start { BatchNumber(0) } else { start.batch };
            let mut uploaded = BackupEnd { position: start, next: (start.index, 0), headers };
            let until = Place { history: (end.index, 0), headers: end.batch };
            let mut files = Files::new(self.memory.share());
            while let Some(end) = add_piece(&*backup, &mut files, Some(segment), uploaded, until)? {
                uploaded = end;
            }
            assert_eq!(Place::of(&uploaded), until, "files in memory are intact");
            let mut names = [segment.history().file, segment.changes(0).file].into_iter().map(records::name);
            names.try_for_each(|name| files.disk.remove(&name))
        };
        in_parallel(&*backup, &segments, upload).collect()
    }

    /// Stores the rest, and the snapshot after the last batch, and says where that is. Without any batch, the backup stays empty.
    pub fn finish(mut self, state: &State, mut registry: Registry) -> io::Result<Position> {
        let Some(batch) = self.last_batch else { return Ok(Position::default()) };
        let position = self.tail.segment.end.position;
        if position != self.tail.segment.start {
            self.finished.push(self.tail.finish(&mut self.files, Time::ZERO)?);
        }
        self.upload_segments()?;
        layout::mark_start(&*self.store.backup(), self.start.index)?;
        registry.restart_at(position);
        let sections = Vec::from_iter(Section::of(Shard::WHOLE));
        let images = images_of(state, &sections).map(Ok);
        Snapshot::put(&self.store, (position, batch), images, registry.into_pages().map(Ok))?;
        Ok(position)
    }
}
