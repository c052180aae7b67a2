//! Writing the backup of a new generation, as if an archive had been given these transactions and nothing else.
//!
//! Its log has one entry for each bundle that has transactions and one for each seal, with new indexes and hashes.
//! It ends with a snapshot, so none of it is ever executed or put through a registry again.

use std::io;

use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Time, Timestamp,
    archive::{BackupEnd, Position},
    chain::{ChainHash, ChainKey},
    log::{Command, LogIndex},
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;
use keelhaul_store::VenueStore;

use super::{
    layout::{self, Place},
    snapshot::Snapshot,
    upload::add_piece,
};
use crate::{
    compaction,
    files::Files,
    records,
    settings::Settings,
    storage::{
        batches::{self, Batch},
        checkpoint::Manifest,
        segment::{HistoryRecord, Tail, WritesRecord},
    },
};

/// A backup on its way into the store.
pub struct NewBackup {
    store: VenueStore,
    key: ChainKey,
    /// In memory: the headers, and the segment that is growing.
    files: Files,
    tail: Tail,
    time: Timestamp,
    last_batch: Option<Batch>,
    uploaded: BackupEnd,
}

impl NewBackup {
    /// Begins the history after these batches, in place of anything that the generation's backup holds.
    pub fn begin(store: &VenueStore, earlier: &[Batch]) -> io::Result<Self> {
        let backup = store.backup();
        backup.list("")?.iter().try_for_each(|object| backup.delete(&object.key))?;
        let mut files = Files::new(Box::new(SimulatedDisk::new()));
        batches::save(&mut files, earlier)?;
        let (seq, batch) =
            earlier.last().map(|last| (last.header.last, last.header.number)).unwrap_or_default();
        // Not even a history that has every transaction may pass for one that can be followed from an empty registry.
        let hash = ChainHash(store.prove("the start of a generation", &store.generation().to_le_bytes()));
        let start = Position { index: LogIndex(batch.0 + 1), seq, batch, hash };
        Ok(Self {
            store: store.clone(),
            key: ChainKey::of("recovery"),
            files,
            tail: Tail::new(start),
            time: Timestamp::default(),
            last_batch: earlier.last().copied(),
            uploaded: BackupEnd { position: start, next: (start.index, 0), ..BackupEnd::default() },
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

    /// Ends a batch.
    pub fn seal(&mut self, batch: Batch) -> io::Result<()> {
        self.push(HistoryRecord::of_command(Command::Seal, self.time));
        assert_eq!(self.tail.segment.end.position.seq, batch.header.last, "the batch ends here");
        batches::save(&mut self.files, &[batch])?;
        self.last_batch = Some(batch);
        let is_full = self.tail.segment.block_bytes() >= Settings::default().segment_bytes;
        if is_full { self.upload_segment() } else { Ok(()) }
    }

    fn upload_segment(&mut self) -> io::Result<()> {
        let (backup, segment) = (self.store.backup(), self.tail.finish(&mut self.files, Time::ZERO)?);
        if self.uploaded.headers.0 == 0 {
            layout::mark_start(&*backup, segment.start.index)?;
        }
        let until = Place { history: (segment.end.position.index, 0), headers: segment.end.position.batch };
        while let Some(end) = add_piece(&*backup, &mut self.files, Some(&segment), self.uploaded, until)? {
            self.uploaded = end;
        }
        assert_eq!(Place::of(&self.uploaded), until, "files in memory are intact");
        self.files.block_writer.catch_up(self.files.disk.as_mut())?;
        [segment.history().file, segment.changes(0).file]
            .into_iter()
            .try_for_each(|file| self.files.disk.remove(&records::name(file)))
    }

    /// Stores the rest, and the snapshot after the last batch, and says where that is. Without any batch, the backup stays empty.
    pub fn finish(mut self, state: &State, mut registry: Registry) -> io::Result<Position> {
        let Some(batch) = self.last_batch else { return Ok(Position::default()) };
        let position = self.tail.segment.end.position;
        if position != self.uploaded.position {
            self.upload_segment()?;
        }
        registry.restart_at(position);
        let mut checkpoint = Manifest { position, batch: Some(batch), ..Manifest::default() };
        compaction::write_whole(&mut checkpoint, state, registry, &mut self.files)?;
        Snapshot::upload(&self.store, &checkpoint, &mut self.files)?;
        Ok(position)
    }
}
