//! Reading what is left of an archive's files, in its folder or in the backup, for a recovery.
//!
//! Either may have holes anywhere, so neither is read as an archive would read it. Every record that is intact is given
//! out with its place in the log, and it is for the caller to join them.
//!
//! Archives write nothing of an entry before it is committed. So whatever has a checksum or a proof, and names a
//! transaction, is a *sign* that the log went so far, even if it holds none.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use bytes::Bytes;
use keelhaul_clearing::{Note, Operation, Packed, Packer, Seq, Status, Transaction, Unopened, View};
use keelhaul_disk::{Disk, SimulatedDisk, record};
use keelhaul_protocol::{
    NodeId, Role, Timestamp,
    archive::{ArchiveFile, Position},
    history::{ExecutedBundle, Particulars},
    log::{Bundle, Channel, Command, LogIndex, Request},
    settlement::BatchNumber,
};
use keelhaul_sequencing::Registry;
use keelhaul_state::{PREFETCH_BATCH, Serial, State};
use keelhaul_store::VenueStore;

use crate::{
    backup::{
        SpooledEntries, SpooledEntry,
        salvage::{self as backup, Pieces},
    },
    closes::{Closes, outbox},
    files::Files,
    records::{self, ReadError},
    storage::{
        batches::Batch,
        checkpoint::{MANIFEST, Manifest},
        segment::HistoryRecord,
    },
};

/// What is left of one copy of the archives' files. It is only read.
pub struct Remains {
    /// Its headers.
    pub batches: BTreeMap<BatchNumber, Batch>,
    /// The transaction after which its history begins, if it has any.
    pub start: Option<Seq>,
    /// Its last entry.
    pub end: Position,
    /// What is wrong with it, in words.
    pub flaws: Vec<String>,
    /// The objects that gave nothing, and whose names say that they may hold or show later entries. The keys are those
    /// within the backup's folder.
    pub beyond_end: Vec<String>,
    /// The last transaction of which it has a sign, and the file or the object with that sign.
    pub last_sign: (Seq, String),
    /// The checkpoint before a close that the archive was yet to record, if the history from there to its newest is whole.
    pub before_unrecorded: Option<LogIndex>,
    /// The closes whose records the archive had made and was yet to store, each with whether its file is intact.
    pub unstored_closes: BTreeMap<Seq, bool>,
    pub(crate) checkpoints: Vec<Position>,
    /// Its history in parts that are read at once, each with its last entry.
    pub(crate) parts: Vec<(Position, Part)>,
    pub(crate) spooled: SpooledEntries,
    origin: Origin,
    /// The next part to read, and what is left of the last.
    cursor: (usize, VecDeque<HistoryRecord>),
}

pub(crate) enum Origin {
    Folder(Files),
    Backup(VenueStore),
}

pub(crate) enum Part {
    File(LogIndex),
    Pieces(Pieces),
}

impl Remains {
    pub(crate) fn new(origin: Origin) -> Self {
        let (batches, start, end, flaws, beyond_end, last_sign, checkpoints, parts, cursor) =
            Default::default();
        Self {
            batches,
            start,
            end,
            flaws,
            beyond_end,
            last_sign,
            before_unrecorded: None,
            unstored_closes: BTreeMap::new(),
            checkpoints,
            parts,
            spooled: SpooledEntries::default(),
            origin,
            cursor,
        }
    }

    /// Reads through the folder of an archive that is not running.
    pub fn of_folder(disk: Box<dyn Disk>) -> io::Result<Self> {
        let mut files = Files::new(disk.share());
        let mut remains = Self::new(Origin::Folder(Files::new(disk)));
        let names = files.disk.list()?;
        let named = names.iter().filter_map(|name| records::parse_name(name));
        let segments = named.clone().filter(|(kind, _)| *kind == "history").map(|(_, index)| index);
        for (file, segment) in segments.map(|index| (ArchiveFile::History(index), index)) {
            let bytes = read_whole(&mut files, file)?;
            if remains.start.is_some() && remains.end.index < segment {
                remains.flaws.push(format!("it lacks the entries after {}", remains.end.index.0));
            }
            remains.take_history(span_of(&decode_history(segment, 0, &bytes)));
            remains.parts.push((remains.end, Part::File(segment)));
            if !remains.check_records(file, &bytes) {
                let found = all_values(file, 0, &bytes).filter_map(|(value, _)| decode_entry(segment, value));
                remains.note_sign(found.last().map_or(Seq(0), |last| last.end.seq), &records::name(file));
            }
        }
        let headers = read_whole(&mut files, ArchiveFile::Headers)?;
        remains.take_headers(0, &headers, &records::name(ArchiveFile::Headers));
        remains.check_records(ArchiveFile::Headers, &headers);
        for name in names.iter().filter(|name| name.starts_with(MANIFEST) && !name.ends_with(".new")) {
            let manifest = files.load::<Manifest>(name)?;
            manifest.iter().filter_map(|it| it.batch).for_each(|batch| remains.take_batch(batch, name));
            match manifest {
                Some(manifest)
                    if manifest
                        .extents()
                        .try_fold(true, |all, it| files.is_intact(it).map(|it| all && it))? =>
                {
                    remains.checkpoints.push(manifest.position)
                }
                _ => remains.flaws.push(format!("the checkpoint of {name} is damaged")),
            }
        }
        for (kind, index) in named.filter(|&(kind, _)| kind != "history") {
            remains.note_file(kind, index, &mut files)?;
        }
        let (shown, held) = (remains.last_shown(), remains.end.seq);
        if shown > held {
            remains.flaws.push(format!("its history ends at transaction {held}, but once reached {shown}"));
        }
        remains.before_unrecorded = remains.find_unrecorded(&mut files)?;
        for at in outbox::list(&*files.disk)? {
            let is_intact = outbox::read(&mut *files.disk, at)?.is_some();
            // An archive that runs may have stored it meanwhile.
            if is_intact || outbox::list(&*files.disk)?.contains(&at) {
                remains.unstored_closes.insert(at, is_intact);
            }
        }
        Ok(remains)
    }

    fn find_unrecorded(&self, files: &mut Files) -> io::Result<Option<LogIndex>> {
        // The start of the log needs no files.
        let is_there =
            |&base: &LogIndex| base == LogIndex(0) || self.checkpoints.iter().any(|it| it.index == base);
        let Some((base, newest)) = Closes::bases_in(files)?.find(is_there).zip(self.checkpoints.last())
        else {
            return Ok(None);
        };
        let newest = files.load::<Manifest>(&records::numbered(MANIFEST, newest.index))?.unwrap_or_default();
        let mut is_whole = newest.segments.iter().any(|it| it.start.index == base);
        for segment in newest.segments.iter().filter(|it| it.start.index >= base) {
            is_whole = is_whole && files.is_intact(segment.history())?;
        }
        Ok(is_whole.then_some(base))
    }

    /// Stores the records of closes that the archive had made, and was yet to store. Each names the generation that made it.
    pub fn store_closes(&mut self, store: &VenueStore) -> io::Result<()> {
        let Origin::Folder(Files { disk, .. }) = &mut self.origin else { return Ok(()) };
        let mut intact = self.unstored_closes.iter().filter(|(_, is_intact)| **is_intact);
        intact.try_for_each(|(&at, _)| outbox::upload(&mut **disk, at, store).map(drop))
    }

    /// Looks for signs in a file of writes, or in a registry that has lost its manifest.
    fn note_file(&mut self, kind: &str, index: LogIndex, files: &mut Files) -> io::Result<()> {
        let writes = ArchiveFile::Writes(index);
        let state = if kind == "state" { ArchiveFile::State(index) } else { ArchiveFile::Registry(index) };
        if kind == "writes" {
            self.note_writes(writes, 0, &read_whole(files, writes)?, &records::name(writes));
        } else if matches!(kind, "state" | "registry")
            && index > self.end.index
            && self.checkpoints.iter().all(|it| it.index < index)
        {
            let bytes = read_whole(files, state)?;
            let pages = all_values(state, 0, &bytes)
                .filter_map(|(value, _)| postcard::from_bytes::<Bytes>(value).ok());
            pages.for_each(|page| self.note_registry(index, &page, &records::name(state)));
        }
        Ok(())
    }

    pub(crate) fn note_sign(&mut self, seq: Seq, place: &str) {
        if seq > self.last_sign.0 {
            self.last_sign = (seq, place.to_owned());
        }
    }

    /// Each record of writes begins with the log's position after it.
    pub(crate) fn note_writes(&mut self, file: ArchiveFile, offset: u64, bytes: &[u8], place: &str) {
        let ends = all_values(file, offset, bytes).filter_map(|(value, _)| postcard::from_bytes(value).ok());
        self.note_sign(ends.last().map_or(Seq(0), |end: Position| end.seq), place);
    }

    /// The first page of the registry at an entry has the log's position there.
    pub(crate) fn note_registry(&mut self, index: LogIndex, page: &[u8], place: &str) {
        let mut registry = Registry::default();
        if registry.load_page(page).is_ok() && registry.position().index == index {
            self.note_sign(registry.position().seq, place);
        }
    }

    /// Reads through the backup of a generation, and lists its snapshots.
    pub fn of_backup(store: &VenueStore) -> io::Result<Self> {
        backup::survey(store)
    }

    /// Says whether a file is intact. A record that is cut short is no damage: it is what a loss of power leaves.
    fn check_records(&mut self, file: ArchiveFile, bytes: &[u8]) -> bool {
        let rest = &bytes[records::intact_bytes(file, 0, bytes)..];
        let is_intact = record::parse(rest).err() == Some(record::RecordError::Truncated);
        if !is_intact {
            self.flaws.push(format!(
                "{} is damaged at offset {}",
                records::name(file),
                bytes.len() - rest.len()
            ));
        }
        is_intact
    }

    pub(crate) fn take_history(&mut self, span: Option<(Seq, Position)>) {
        let Some((start, end)) = span else { return };
        self.start.get_or_insert(start);
        self.end = std::cmp::max_by_key(end, self.end, |end| end.index);
    }

    pub(crate) fn take_headers(&mut self, offset: u64, bytes: &[u8], place: &str) {
        let values = all_values(ArchiveFile::Headers, offset, bytes);
        values
            .filter_map(|(value, _)| postcard::from_bytes(value).ok())
            .for_each(|it| self.take_batch(it, place));
    }

    pub(crate) fn take_batch(&mut self, batch: Batch, place: &str) {
        self.note_sign(batch.header.last, place);
        self.batches.insert(batch.header.number, batch);
    }

    /// How far it reaches, in words, unless it holds nothing.
    pub fn describe(&self) -> Option<String> {
        let is_empty = self.start.is_none() && self.batches.is_empty() && self.checkpoints.is_empty();
        let holds = format!("transactions {} to {}", self.start.unwrap_or(self.end.seq).0 + 1, self.end.seq);
        (!is_empty).then_some(holds)
    }

    /// The last transaction that it holds, or has a sign of.
    pub fn last_shown(&self) -> Seq {
        self.end.seq.max(self.last_sign.0)
    }

    /// Where it has checkpoints or snapshots.
    pub fn checkpoints(&self) -> &[Position] {
        &self.checkpoints
    }

    /// One of those, unless it is damaged. It is for the caller to check the state's root.
    pub fn load(&mut self, position: Position) -> io::Result<Option<(State, Registry)>> {
        let mut scratch = Files::new(Box::new(SimulatedDisk::new()));
        let (manifest, files) = match &mut self.origin {
            Origin::Folder(files) => (files.load(&records::numbered(MANIFEST, position.index))?, files),
            Origin::Backup(store) => {
                (backup::download_snapshot(store, position.index, &mut scratch)?, &mut scratch)
            }
        };
        let read = |it: Manifest| {
            Ok((
                it.read_state(keelhaul_clearing::Shard::WHOLE, keelhaul_image::core_count(), files)?,
                it.read_registry(files)?,
            ))
        };
        match manifest.map(read) {
            None | Some(Err(ReadError::Damaged(_))) => Ok(None),
            Some(Err(ReadError::Fatal(error))) => Err(error),
            Some(Ok(checkpoint)) => Ok(Some(checkpoint)),
        }
    }

    /// Its first record whose end `is_wanted`, which must then hold of all later ones. Those before are forgotten.
    pub fn next_record(
        &mut self,
        is_wanted: impl Fn(Position) -> bool,
    ) -> io::Result<Option<&HistoryRecord>> {
        let (next_part, records) = &mut self.cursor;
        loop {
            while records.pop_front_if(|record| !is_wanted(record.end)).is_some() {}
            let Some((last, part)) = self.parts.get(*next_part).filter(|_| records.is_empty()) else { break };
            *next_part += 1;
            *records = match (part, &mut self.origin) {
                _ if !is_wanted(*last) => continue,
                (&Part::File(segment), Origin::Folder(files)) => {
                    decode_history(segment, 0, &read_whole(files, ArchiveFile::History(segment))?).into()
                }
                (Part::Pieces(pieces), Origin::Backup(store)) => pieces.read(store)?.into(),
                _ => unreachable!("a folder has files, and the backup has pieces"),
            };
        }
        Ok(records.front())
    }

    /// The entry that continues the history from a position, if an archive backed it up while it waited for a refill.
    pub fn spooled_after(&mut self, position: Position) -> io::Result<Option<SpooledEntry>> {
        let Origin::Backup(store) = &self.origin else { return Ok(None) };
        self.spooled.after(position, &*store.backup(), &mut self.beyond_end)
    }

    /// Makes [`Self::next_record`] begin again.
    pub fn rewind(&mut self) {
        self.cursor = Default::default();
    }
}

/// The transaction after which some records begin, and where they end.
pub(crate) fn span_of(records: &[HistoryRecord]) -> Option<(Seq, Position)> {
    let (first, last) = (records.first()?, records.last()?);
    Some((Seq(first.first().0 - 1), last.end))
}

fn read_whole(files: &mut Files, file: ArchiveFile) -> io::Result<Vec<u8>> {
    keelhaul_disk::or_missing(files.disk.read(&records::name(file), 0, usize::MAX))
}

/// The value of each intact record in bytes that were read at `offset`, and whether sizes alone led to it.
///
/// After a damaged size it tries every byte. What it finds so may be an imitation inside somebody's transaction.
fn all_values(file: ArchiveFile, offset: u64, bytes: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    let (mut passed, mut is_in_step) = (0, true);
    let runs = std::iter::from_fn(move || {
        let skipped = (passed..bytes.len()).position(|place| record::size(&bytes[place..]).is_ok())?;
        (passed, is_in_step) = (passed + skipped, is_in_step && skipped == 0);
        let rest = &bytes[passed..];
        let intact = &rest[..records::intact_bytes(file, offset + passed as u64, rest)];
        passed += intact.len().max(if is_in_step { record::size(rest).ok()? } else { 1 });
        Some(records::values(intact).zip(std::iter::repeat(is_in_step)))
    });
    runs.flatten()
}

/// The entries in bytes of a history file, without its footer, and only as far as they are sure to be its own.
pub(crate) fn decode_history(segment: LogIndex, offset: u64, bytes: &[u8]) -> Vec<HistoryRecord> {
    let values = all_values(ArchiveFile::History(segment), offset, bytes);
    values
        .take_while(|&(_, is_in_step)| is_in_step)
        .filter_map(|(value, _)| decode_entry(segment, value))
        .collect()
}

fn decode_entry(segment: LogIndex, value: &[u8]) -> Option<HistoryRecord> {
    let (record, rest) = postcard::take_from_bytes::<HistoryRecord>(value).ok()?;
    (rest.is_empty() && record.end.index > segment && record.end.seq.0 >= record.outcomes.len() as u64)
        .then_some(record)
}

/// A recovery's ways to make records. Their places in the log count for nothing, as the new backup gives them others.
impl HistoryRecord {
    pub(crate) fn of_command(command: Command, time: Timestamp) -> Self {
        let (end, previous, sequenced, outcomes, particulars, annex, brokers) = Default::default();
        Self {
            end,
            previous,
            time,
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count: 0,
            annex,
            brokers,
        }
    }

    fn of_requests(last: Seq, time: Timestamp, requests: Vec<Request>) -> Self {
        let channel =
            Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
        let (end, sequenced) = (Position { seq: last, ..Position::default() }, vec![true; requests.len()]);
        let bundle = Bundle { requests, time, ..Bundle::new(channel, 0, []) };
        Self { end, sequenced, ..Self::of_command(Command::Bundle(bundle), time) }
    }

    /// The record of transactions that follow `after`, and that have yet to be executed. They come from the base ledger, which has no notes.
    pub fn of_transactions(after: Seq, time: Timestamp, transactions: Packed<Transaction>) -> Self {
        let last = Seq(after.0 + transactions.len() as u64);
        let notes = std::iter::repeat_n(Note::Lost, transactions.len()).collect();
        Self::of_requests(
            last,
            time,
            vec![Request::Submit { reference: None, transactions, notes, recall: None }],
        )
    }

    /// The record of rows from the tables.
    pub fn of_bundle(bundle: &ExecutedBundle) -> Self {
        let (mut transactions, mut notes) = (bundle.transactions.iter(), bundle.notes.iter());
        let requests = bundle.requests.iter().map(|(count, reference)| Request::Submit {
            reference,
            transactions: transactions.by_ref().take(count as usize).collect(),
            notes: notes.by_ref().take(count as usize).collect(),
            recall: None,
        });
        let record = Self::of_requests(bundle.last(), bundle.time, requests.collect());
        Self { outcomes: bundle.outcomes.clone(), particulars: bundle.particulars.clone(), ..record }
    }

    /// Executes its transactions, and takes their results in place of any that it has.
    pub fn execute(&mut self, serial: &mut Serial) -> io::Result<()> {
        self.execute_with_closes(serial, |_, _| {})
    }

    /// The same, and shows `on_close` the state after each day's last transaction, with that one's number.
    pub fn execute_with_closes(
        &mut self,
        serial: &mut Serial,
        mut on_close: impl FnMut(&State, Seq),
    ) -> io::Result<()> {
        let (date, mut outcomes, mut details) = (serial.state().date(), Packer::default(), Packer::default());
        let mut transactions = Vec::new();
        for packed in self.sequenced_transactions() {
            if !packed.decodes_all(|transaction| {
                transaction.check().inspect(|()| transactions.push(transaction.clone())).is_ok()
            }) {
                return Err(io::Error::other(format!("a transaction up to {} is malformed", self.end.seq)));
            }
        }
        let mut last = Seq(self.end.seq.0 - transactions.len() as u64);
        for group in transactions.chunks(PREFETCH_BATCH) {
            serial.state().prefetch_for(group);
            for transaction in group {
                if crate::closes::may_close_by_date(transaction, serial.state()) {
                    on_close(serial.state(), last);
                }
                let (outcome, mut detail) = serial.execute_in_detail(transaction);
                last.0 += 1;
                if matches!(
                    (&transaction.operation, outcome.status),
                    (Operation::CloseDay { .. }, Status::Ok)
                ) {
                    on_close(serial.state(), last);
                }
                Unopened::note(transaction, outcome.status, serial.state(), &mut detail);
                detail.into_iter().for_each(|detail| details.push(&(outcomes.count(), detail)));
                outcomes.push(&outcome);
            }
        }
        (self.outcomes, self.particulars) = (outcomes.take(), Particulars { date, details: details.take() });
        serial.state().feature_level().ensure_supported().map_err(io::Error::other)
    }

    /// Its sequenced transactions that have neither an id nor a stream.
    pub fn transactions_without_reference(&self) -> impl Iterator<Item = Transaction> {
        self.submissions().filter(|(reference, _)| reference.is_none()).flat_map(|(_, packed)| packed.iter())
    }
}
