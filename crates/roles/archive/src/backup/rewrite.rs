//! Writing the backup of a new generation, as if an archive had been given these transactions and nothing else.
//!
//! Its log has one entry for each bundle that has transactions and one for each seal, with new indexes and hashes.
//! It ends with a snapshot, so none of it is ever executed or put through a registry again.

use std::{collections::BTreeSet, io};

use keelhaul_clearing::{Seq, Shard};
use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_image::{Section, images_of};
use keelhaul_protocol::{
    Time,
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
    /// The last entry, and the annex of a seal that has followed it. The next entry may go on with its last request, which
    /// must not be stored in parts: one could be lost, and the other would pass for the whole.
    held: Option<HistoryRecord>,
    held_seal: Option<bytes::Bytes>,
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
        let hash = ChainHash(store.derive("the start of a generation", &store.generation().to_le_bytes()));
        let start = Position { index: LogIndex(batch.0 + 1), seq, batch, hash };
        Ok(Self {
            store: store.clone(),
            key: ChainKey::of("recovery"),
            memory,
            files,
            start,
            finished: Vec::new(),
            tail: Tail::new(start),
            held: None,
            held_seal: None,
            last_batch: earlier.last().copied(),
            range_ends: range_ends.split_off(&Seq(seq.0 + 1)),
        })
    }

    /// Adds an entry's transactions. Its own place in a log does not count.
    pub fn push(&mut self, record: HistoryRecord) -> io::Result<()> {
        if let Some(held) = &mut self.held
            && let Some(annex) = self.held_seal.take_if(|_| record.continues(held))
        {
            held.rejoin(annex, record);
            return Ok(());
        }
        self.release()?;
        let mut end = self.tail.segment.end.position;
        end.seq.0 += record.outcomes.len() as u64;
        // A recovery cuts, joins and corrects records, so their brokers may no longer fit.
        self.held = Some(HistoryRecord { end, brokers: Default::default(), ..record });
        Ok(())
    }

    fn append(&mut self, mut record: HistoryRecord) {
        let before = self.tail.segment.end.position;
        let index = before.index.next();
        let link = self.key.link(before.hash, index, record.outcomes.bytes());
        record.previous = link.previous;
        record.end = Position { index, hash: link.hash, ..record.end };
        let later = self.range_ends.split_off(&Seq(record.end.seq.0 + 1));
        self.tail.segment.range_ends.extend(std::mem::replace(&mut self.range_ends, later));
        self.tail.push(
            &record,
            &WritesRecord {
                end: record.end,
                previous: link.previous,
                sealed: record.end.batch > before.batch,
                writes: Default::default(),
                runs: Default::default(),
            },
        );
    }

    /// Ends a batch. If that was ever sealed before, it must get the same annex, which is part of its body on the base ledger.
    pub fn seal(&mut self, batch: Batch, annex: bytes::Bytes) -> io::Result<()> {
        assert_eq!(self.held.as_ref().map(|it| it.end.seq), Some(batch.header.last), "the batch ends here");
        (self.held_seal, self.last_batch) = (Some(annex), Some(batch));
        batches::save(&mut self.files, &[batch])
    }

    fn release(&mut self) -> io::Result<()> {
        let Some(record @ HistoryRecord { mut end, time, .. }) = self.held.take() else { return Ok(()) };
        self.append(record);
        let Some(annex) = self.held_seal.take() else { return Ok(()) };
        end.batch.0 += 1;
        self.append(HistoryRecord { annex, end, ..HistoryRecord::of_command(Command::Seal, time) });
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

    fn upload_rest(&mut self) -> io::Result<Position> {
        self.release()?;
        let position = self.tail.segment.end.position;
        if position != self.tail.segment.start {
            self.finished.push(self.tail.finish(&mut self.files, Time::ZERO)?);
        }
        self.upload_segments()?;
        layout::mark_start(&*self.store.backup(), self.start.index)?;
        Ok(position)
    }

    /// Stores the rest, and the snapshot after the last batch, and says where that is. Without any batch, the backup stays empty.
    pub fn finish(mut self, state: &State, mut registry: Registry) -> io::Result<Position> {
        let Some(batch) = self.last_batch else { return Ok(Position::default()) };
        let position = self.upload_rest()?;
        registry.restart_at(position);
        let sections = Vec::from_iter(Section::of(Shard::WHOLE));
        let images = images_of(state, &sections).map(Ok);
        Snapshot::put(&self.store, (position, batch), images, registry.into_pages().map(Ok))?;
        Ok(position)
    }
}

#[test]
fn a_request_that_batches_end_within_is_one_record_so_that_no_gap_can_cut_it() {
    use keelhaul_clearing::{BrokerId, Date, Operation, Transaction};
    use keelhaul_protocol::{
        RequestId, Timestamp,
        log::{Reference, Request},
    };

    let store = VenueStore::simulated(&keelhaul_store::MemoryStore::default());
    let mut backup = NewBackup::begin(&store, &[], BTreeSet::new()).unwrap();
    let (mut serial, mut open) = (keelhaul_state::Serial::new(), crate::OpenBatch::after(None));
    let mut parts = Vec::new();
    for (seq, id) in (0..).zip([1, 1, 1, 2]) {
        let line = Transaction { by: BrokerId::VENUE, operation: Operation::SetDate { date: Date(9 + id) } };
        let mut part = HistoryRecord::of_transactions(Seq(seq), Timestamp(5), [line].iter().collect());
        let Command::Bundle(bundle) = &mut part.command else { unreachable!() };
        let Request::Submit { reference, .. } = &mut bundle.requests[0] else { unreachable!() };
        *reference = Some(Reference::Id(BrokerId::VENUE, RequestId::new(5, id.into())));
        part.execute(&mut serial).unwrap();
        open.add(&part);
        backup.push(part.clone()).unwrap();
        let annex = bytes::Bytes::from(vec![seq as u8]);
        let batch = open.seal(Seq(seq + 1), &annex).finished(backup.last_batch.as_ref(), serial.root());
        backup.seal(batch, annex.clone()).unwrap();
        parts.extend([(part.executed(), Default::default()), (None, annex)]);
    }
    backup.upload_rest().unwrap();

    let (mut remains, mut records) =
        (crate::Remains::of_backup(&store).unwrap(), Vec::<HistoryRecord>::new());
    while let Some(record) =
        remains.next_record(|end| Some(end.index) > records.last().map(|it| it.end.index)).unwrap()
    {
        records.push(record.clone());
    }
    let requests = records.iter().flat_map(|it| it.sequenced_transactions().map(|it| it.len()));
    assert_eq!(Vec::from_iter(requests), [3, 1]);
    assert_eq!(Vec::from_iter(records.iter().map(|it| it.end.batch.0)), [2, 3, 3, 4]);
    let read = records.into_iter().flat_map(HistoryRecord::split_at_batch_ends);
    assert_eq!(Vec::from_iter(read.map(|it| (it.executed(), it.annex))), parts);
}
