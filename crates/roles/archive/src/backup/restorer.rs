//! Reading a stretch of a history file or of the headers back from the backup, when no peer has an intact copy of it.
//!
//! That happens when an archive's copy is damaged before the others have caught up with it.

use std::{io, time::Duration};

use bytes::Bytes;
use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Time,
    archive::{ArchiveFile, BackupEnd},
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_store::SharedStore;

use super::layout::{self, PAGE_HEADERS, Piece};
use crate::{
    block_writer::POLL_PERIOD,
    records::{self, Extent},
    storage::batches,
};

/// The rest after a search that found nothing, since each one lists the whole backup.
const RETRY_PERIOD: Duration = Duration::from_secs(5);
/// Pieces may overlap, so the first that ends after a record is not always one that holds it.
const PIECES_TRIED_MAX: usize = 4;

/// Intact records of a file, and the offset at which they begin.
pub(crate) struct Restored {
    pub file: ArchiveFile,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Restored {
    /// The intact records at the beginning of `wanted`, if they are among bytes that belong at `bytes_offset`.
    fn cut(wanted: Extent, bytes_offset: u64, bytes: &Bytes) -> Option<Self> {
        let Extent { file, offset, .. } = wanted;
        let rest = bytes.get(offset.checked_sub(bytes_offset)? as usize..)?;
        let intact = &rest[..records::intact_bytes(file, offset, rest)];
        (!intact.is_empty()).then(|| Self { file, offset, bytes: bytes.slice_ref(intact) })
    }
}

pub(super) struct Restorer {
    store: SharedStore,
    venue: String,
    worker: Worker<io::Result<Restored>>,
    retry_at: Time,
}

impl Restorer {
    pub fn new(store: SharedStore, venue: String) -> Self {
        Self { store, venue, worker: Worker::new("restore"), retry_at: Time::ZERO }
    }

    /// Looks for the beginning of any of the `wanted` extents. Gives what has come, and says when to call again.
    pub fn advance(
        &mut self,
        wanted: impl Iterator<Item = Extent>,
        now: Time,
    ) -> io::Result<(Option<Restored>, Time)> {
        match self.worker.poll() {
            Some(Ok(restored)) => return Ok((Some(restored), now)),
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot repair a file from the backup");
                self.retry_at = now + RETRY_PERIOD;
            }
            None if self.worker.is_busy() => return Ok((None, now + POLL_PERIOD)),
            None => {}
        }
        let wanted: Vec<_> = wanted
            .filter(|extent| matches!(extent.file, ArchiveFile::History(_) | ArchiveFile::Headers))
            .collect();
        if wanted.is_empty() {
            return Ok((None, Time::MAX));
        }
        if now < self.retry_at {
            return Ok((None, self.retry_at));
        }
        let (store, venue) = (self.store.clone(), self.venue.clone());
        self.worker.start_job(self.store.is_simulated(), move || {
            // The store may have gone to the venue's next generation, whose history is not this one's.
            keelhaul_store::claim(&*store, &venue)?;
            find(&store, &wanted)
        })?;
        Ok((None, now + POLL_PERIOD))
    }
}

/// The beginning of the first extent that the backup holds.
fn find(store: &SharedStore, wanted: &[Extent]) -> io::Result<Restored> {
    let keys = layout::piece_keys(&**store)?;
    for &extent in wanted {
        let restored = match extent.file {
            ArchiveFile::History(segment) => find_history(store, &keys, segment, extent)?,
            ArchiveFile::Headers => find_headers(store, &keys, extent)?,
            ArchiveFile::State(_) | ArchiveFile::Writes(_) => None,
        };
        if let Some(restored) = restored {
            return Ok(restored);
        }
    }
    Err(io::Error::other("the backup does not hold what is damaged"))
}

fn find_history(
    store: &SharedStore,
    keys: &[String],
    segment: LogIndex,
    wanted: Extent,
) -> io::Result<Option<Restored>> {
    let first_key =
        layout::piece_key(&BackupEnd { next: (segment, wanted.offset + 1), ..BackupEnd::default() });
    search_pieces(store, keys.iter().filter(|&key| *key >= first_key), |piece| {
        let (piece_segment, offset) = piece.history_at;
        Restored::cut(wanted, offset, &piece.history).filter(|_| piece_segment == segment)
    })
}

fn find_headers(store: &SharedStore, keys: &[String], wanted: Extent) -> io::Result<Option<Restored>> {
    let after = BatchNumber(batches::header_count(wanted.offset));
    let page = after.0 / PAGE_HEADERS;
    let page_offset = batches::headers_through(BatchNumber(page * PAGE_HEADERS)).end;
    let from_page = match store.get(&layout::page_key(page)) {
        // Until a page is full, its headers are only in the pieces.
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        other => Restored::cut(wanted, page_offset, &other?),
    };
    if from_page.is_some() {
        return Ok(from_page);
    }
    search_pieces(store, keys.iter().filter(|key| layout::last_header(key) > Some(after)), |piece| {
        Restored::cut(wanted, batches::headers_through(piece.headers_after).end, &piece.headers)
    })
}

/// Tries the first few of some pieces, and passes over those that are damaged.
fn search_pieces<'a>(
    store: &SharedStore,
    keys: impl Iterator<Item = &'a String>,
    cut: impl Fn(Piece) -> Option<Restored>,
) -> io::Result<Option<Restored>> {
    for key in keys.take(PIECES_TRIED_MAX) {
        match Piece::get(&**store, key).map(&cut) {
            Ok(None) => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            other => return other,
        }
    }
    Ok(None)
}
