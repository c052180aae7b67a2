//! Reading what is left of the backup, for a recovery.

use std::{io, sync::Arc};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{archive::ArchiveFile, log::LogIndex};
use keelhaul_store::{PARALLEL_CALLS, Store, VenueStore, if_intact, in_parallel};

use super::{
    layout::{self, PAGE_HEADERS, Piece, Place},
    snapshot::{self, Snapshot},
    spooled::SpooledEntries,
    writes,
};
use crate::{
    files::Files,
    salvage::{Origin, Part, Remains, decode_history, span_of},
    storage::{checkpoint::Manifest, segment::HistoryRecord},
};

/// As many consecutive pieces as are read side by side.
pub(crate) struct Pieces {
    ends: Vec<Place>,
    /// All that the backup had when it was listed, in order.
    listed: Arc<[Place]>,
}

impl Pieces {
    /// Their entries, in order and each once.
    pub fn read(&self, store: &VenueStore) -> io::Result<Vec<HistoryRecord>> {
        let backup = store.backup();
        let mut records = Vec::<HistoryRecord>::new();
        for entries in in_parallel(&*backup, &self.ends, |&end| self.entries_up_to(end, &*backup)) {
            records.extend(entries?);
        }
        records.sort_by_key(|record| record.end.index);
        records.dedup_by_key(|record| record.end.index);
        Ok(records)
    }

    /// A live venue may have replaced the piece by a shorter one, which follows one that was not listed.
    fn entries_up_to(&self, mut end: Place, backup: &dyn Store) -> io::Result<Vec<HistoryRecord>> {
        let mut entries = Vec::new();
        while let Some(piece) = Piece::get(backup, end)? {
            entries.extend(entries_of(&piece));
            if piece.start >= end || self.listed.binary_search(&piece.start).is_ok() {
                break;
            }
            end = piece.start;
        }
        Ok(entries)
    }
}

fn entries_of(piece: &Piece) -> Vec<HistoryRecord> {
    let (segment, offset) = piece.start.history;
    decode_history(segment, offset, &piece.history)
}

/// What is made from the backup is listed before it, so that beside a live venue the pieces reach at least as far.
pub(crate) fn survey(store: &VenueStore) -> io::Result<Remains> {
    let (backup, mut remains) = (store.backup(), Remains::new(Origin::Backup(store.clone())));
    let mut pages = layout::list_pages(&*backup)?;
    let mut missed = survey_snapshots(&*backup, &mut remains)?;
    survey_writes(&*backup, &mut remains)?;
    let (places, mut covered) = (Arc::<[Place]>::from(Place::list(&*backup)?), (layout::start(&*backup)?, 0));
    let (mut page_count, mut damaged_end) = (0, Vec::new());
    for pieces in
        places.chunks(PARALLEL_CALLS).map(|ends| Pieces { ends: ends.to_vec(), listed: places.clone() })
    {
        let read = |&end: &Place| {
            io::Result::Ok(Piece::get(&*backup, end)?.map(|it| (span_of(&entries_of(&it)), it)))
        };
        for (place, piece) in pieces.ends.iter().zip(in_parallel(&*backup, &pieces.ends, read)) {
            let Some((span, piece)) = piece? else {
                // A live venue may just have pruned it.
                if place.history >= (layout::start(&*backup)?, 0) {
                    remains.flaws.push(format!("{} is damaged", place.key()));
                }
                covered = covered.max(place.history);
                damaged_end.push(place.key());
                continue;
            };
            if piece.start.history > covered {
                remains.flaws.push(format!("a piece is missing before {}", place.key()));
            }
            covered = covered.max(place.history);
            damaged_end.clear();
            page_count = page_count.max(piece.end.headers.0 / PAGE_HEADERS);
            // The piece itself may hold only headers.
            remains.note_sign(piece.end.position.seq, &place.key());
            remains.take_history(span);
            remains.take_headers(piece.stretches()[1].offset, &piece.headers, &place.key());
        }
        remains.parts.push((remains.end, Part::Pieces(pieces)));
    }

    missed.retain(|(index, _)| *index > remains.end.index);
    remains.beyond_end.extend(damaged_end.into_iter().chain(missed.into_iter().map(|(_, key)| key)));

    remains.spooled = SpooledEntries::list(&*backup)?;

    // The pages may have outlived all the pieces.
    pages.retain(|&page| page >= page_count);
    pages.splice(..0, 0..page_count);
    let read = |&page: &u64| if_intact(backup.get(&layout::page_key(page)));
    for (&page, bytes) in pages.iter().zip(in_parallel(&*backup, &pages, read)) {
        match bytes? {
            Some(bytes) => {
                remains.take_headers(layout::page_extent(page).offset, &bytes, &layout::page_key(page))
            }
            None => {
                remains.flaws.push(format!("{} is missing or damaged", layout::page_key(page)));
                remains.beyond_end.extend((page >= page_count).then(|| layout::page_key(page)));
            }
        }
    }
    Ok(remains)
}

/// Returns the objects that gave nothing, each with the entry that it is named after.
fn survey_snapshots(backup: &dyn Store, remains: &mut Remains) -> io::Result<Vec<(LogIndex, String)>> {
    let mut missed = Vec::new();
    for index in Snapshot::list(backup)? {
        if let Some(Snapshot { position, batch, .. }) = Snapshot::get(backup, index)? {
            remains.take_batch(batch, &snapshot::key(index));
            remains.checkpoints.push(position);
        } else {
            missed.push((index, snapshot::key(index)));
        }
    }
    let newest = remains.checkpoints.first().map(|position| position.index);
    for (index, key) in Snapshot::list_registries(backup)?.into_iter().filter(|it| Some(it.0) > newest) {
        match layout::get::<Vec<Bytes>>(backup, &key)? {
            Some(pages) => pages.iter().for_each(|page| remains.note_registry(index, page, &key)),
            None => missed.push((index, key)),
        }
    }
    Ok(missed)
}

fn survey_writes(backup: &dyn Store, remains: &mut Remains) -> io::Result<()> {
    for start @ (segment, offset) in writes::list(backup)?.into_iter().rev() {
        if let Some(bytes) = if_intact(backup.get(&writes::key(start)))? {
            remains.note_writes(ArchiveFile::Writes(segment), offset, &bytes, &writes::key(start));
            break;
        }
        remains.beyond_end.push(writes::key(start));
    }
    Ok(())
}

impl Remains {
    /// Whether an object may help to follow the log after a transaction. Those that are known not to are the writes, the
    /// marks of the start, the auditors' manifests, and all of a snapshot that a later one up to there has replaced.
    pub fn may_fill_gap(&self, key: &str, after: Seq) -> bool {
        let earlier = self.checkpoints.iter().filter(|it| it.seq <= after);
        let newest = earlier.max_by_key(|it| it.index).copied().unwrap_or_default();
        let is_before = |name: &str, limit| {
            name.split('-').next().and_then(|it| it.parse().ok()).is_some_and(|it: u64| it < limit)
        };
        match Vec::from_iter(key.split('/'))[..] {
            ["backup", _, "writes" | "start", _] | ["snapshots", "manifests", ..] => false,
            ["backup", _, "snapshots" | "registry", name] => !is_before(name, newest.index.0),
            ["snapshots", "parts", batch, _] => !is_before(batch, newest.batch.0),
            _ => true,
        }
    }
}

pub(crate) fn download_snapshot(
    store: &VenueStore,
    index: LogIndex,
    files: &mut Files,
) -> io::Result<Option<Manifest>> {
    let Some(snapshot) = Snapshot::get(&*store.backup(), index)? else { return Ok(None) };
    Ok(snapshot.download(store, files)?)
}

/// Reads every snapshot that a generation's backup lists, and says which are damaged.
pub fn check_snapshots(store: &VenueStore) -> io::Result<Vec<String>> {
    let is_intact =
        |index| Snapshot::get(&*store.backup(), index)?.map_or(Ok(false), |it| it.is_intact(store));
    let (backup, mut damaged) = (store.backup(), Vec::new());
    for index in Snapshot::list(&*backup)? {
        damaged.extend((!is_intact(index)?).then_some(index));
    }
    // A live venue may have pruned some meanwhile.
    let listed = Snapshot::list(&*backup)?.into_iter().filter(|index| damaged.contains(index));
    Ok(listed.map(|index| format!("the one at entry {} is damaged", index.0)).collect())
}

#[test]
fn a_snapshot_may_fill_a_gap_unless_a_later_one_precedes_the_gap() {
    use keelhaul_protocol::{archive::Position, settlement::BatchNumber};
    let mut remains = Remains::new(Origin::Backup(VenueStore::simulated(&Default::default())));
    remains.checkpoints.push(Position {
        index: LogIndex(50),
        seq: Seq(90),
        batch: BatchNumber(5),
        ..Default::default()
    });
    let keys = [
        "backup/0/snapshots/49",
        "snapshots/parts/4/a.zst",
        "backup/0/registry/51-ab",
        "backup/0/pieces/1-2-3",
    ];
    assert_eq!(keys.map(|key| remains.may_fill_gap(key, Seq(90))), [false, false, true, true]);
    assert_eq!(keys.map(|key| remains.may_fill_gap(key, Seq(89))), [true; 4]);
}

#[test]
fn a_piece_that_is_replaced_by_a_shorter_one_after_the_survey_leaves_no_gap() {
    use keelhaul_protocol::{Timestamp, archive::BackupEnd, log::Command};
    let store = VenueStore::simulated(&Default::default());
    let (mut history, mut offsets) = (Vec::new(), vec![0]);
    for index in 1..=3 {
        let mut record = HistoryRecord::of_command(Command::Seal, Timestamp(0));
        record.end.index = LogIndex(index);
        crate::records::append(&mut history, ArchiveFile::History(LogIndex(0)), 0, &record);
        offsets.push(history.len());
    }
    let put = |after: usize, last: usize| {
        let [start, next] = [after, last].map(|entry| (LogIndex(0), offsets[entry] as u64));
        let piece = Piece {
            start: Place { history: start, ..Place::default() },
            end: BackupEnd { next, ..BackupEnd::default() },
            history: history[offsets[after]..offsets[last]].to_vec().into(),
            finished: None,
            headers: Bytes::new(),
        };
        piece.put(&*store.backup()).unwrap();
    };
    put(0, 3);
    let mut remains = survey(&store).unwrap();
    (0..3).for_each(|after| put(after, after + 1));
    for index in (1..=3).map(LogIndex) {
        assert_eq!(remains.next_record(|end| end.index >= index).unwrap().unwrap().end.index, index);
    }
}
