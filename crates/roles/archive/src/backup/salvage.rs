//! Reading what is left of the backup, for a recovery.

use std::io;

use keelhaul_protocol::{archive::Position, log::LogIndex};
use keelhaul_store::{PARALLEL_CALLS, Store, VenueStore, if_intact, in_parallel};

use super::{
    layout::{self, PAGE_HEADERS, Piece, Place},
    snapshot::Snapshot,
};
use crate::{
    files::Files,
    salvage::{Origin, Part, Remains, decode_history, span_of},
    storage::{checkpoint::Manifest, segment::HistoryRecord},
};

/// As many consecutive pieces as are read side by side.
pub(crate) struct Pieces(Vec<Place>);

impl Pieces {
    /// Their entries, in order and each once.
    pub fn read(&self, store: &VenueStore) -> io::Result<Vec<HistoryRecord>> {
        let backup = store.backup();
        let read = |&end: &Place| io::Result::Ok(Piece::get(&*backup, end)?.as_ref().map(entries_of));
        let mut records = Vec::<HistoryRecord>::new();
        for entries in in_parallel(&*backup, &self.0, read) {
            records.extend(entries?.unwrap_or_default());
        }
        records.sort_by_key(|record| record.end.index);
        records.dedup_by_key(|record| record.end.index);
        Ok(records)
    }
}

fn entries_of(piece: &Piece) -> Vec<HistoryRecord> {
    let (segment, offset) = piece.start.history;
    decode_history(segment, offset, &piece.history)
}

/// What is made from the backup is listed before it, so that beside a live venue the pieces reach at least as far.
pub(crate) fn survey(store: &VenueStore) -> io::Result<Remains> {
    let (backup, mut remains) = (store.backup(), Remains::new(Origin::Backup(store.clone())));
    remains.checkpoints = list_snapshots(&*backup)?;
    let (places, mut covered) = (Place::list(&*backup)?, (layout::start(&*backup)?, 0));
    for pieces in places.chunks(PARALLEL_CALLS).map(|places| Pieces(places.to_vec())) {
        let read = |&end: &Place| {
            io::Result::Ok(Piece::get(&*backup, end)?.map(|it| (span_of(&entries_of(&it)), it)))
        };
        for (place, piece) in pieces.0.iter().zip(in_parallel(&*backup, &pieces.0, read)) {
            let Some((span, piece)) = piece? else {
                // A live venue may just have pruned it.
                if place.history >= (layout::start(&*backup)?, 0) {
                    remains.flaws.push(format!("{} is damaged", place.key()));
                }
                covered = covered.max(place.history);
                continue;
            };
            if piece.start.history > covered {
                remains.flaws.push(format!("a piece is missing before {}", place.key()));
            }
            covered = covered.max(place.history);
            remains.once_held = remains.once_held.max(piece.end.position.seq);
            remains.take_history(span);
            remains.take_headers(piece.stretches()[1].offset, &piece.headers);
        }
        remains.parts.push((remains.end, Part::Pieces(pieces)));
    }

    // The pages may have outlived all the pieces.
    let expected = places.iter().map(|place| place.headers.0 / PAGE_HEADERS).max().unwrap_or(0);
    let pages: Vec<_> = (0..expected.max(layout::page_count(&*backup)?)).collect();
    let read = |&page: &u64| if_intact(backup.get(&layout::page_key(page)));
    for (&page, bytes) in pages.iter().zip(in_parallel(&*backup, &pages, read)) {
        match bytes? {
            Some(bytes) => remains.take_headers(layout::page_extent(page).offset, &bytes),
            None => remains.flaws.push(format!("{} is missing or damaged", layout::page_key(page))),
        }
    }
    Ok(remains)
}

fn list_snapshots(backup: &dyn Store) -> io::Result<Vec<Position>> {
    let snapshots =
        Snapshot::list(backup)?.into_iter().filter_map(|index| Snapshot::get(backup, index).transpose());
    snapshots.map(|snapshot| Ok(snapshot?.position)).collect()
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
    let is_intact = |index| {
        let Some(snapshot) = Snapshot::get(&*store.backup(), index)? else { return Ok(false) };
        let parts = in_parallel(store, &snapshot.parts, |part| Ok(snapshot.read(store, part)?.is_some()));
        io::Result::Ok(
            !parts.collect::<io::Result<Vec<_>>>()?.contains(&false) && snapshot.is_published(store)?,
        )
    };
    let (backup, mut damaged) = (store.backup(), Vec::new());
    for index in Snapshot::list(&*backup)? {
        damaged.extend((!is_intact(index)?).then_some(index));
    }
    // A live venue may have pruned some meanwhile.
    let listed = Snapshot::list(&*backup)?.into_iter().filter(|index| damaged.contains(index));
    Ok(listed.map(|index| format!("the one at entry {} is damaged", index.0)).collect())
}
