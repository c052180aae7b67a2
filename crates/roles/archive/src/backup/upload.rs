//! One job of the backup's worker: find where the backup ends, add a piece to it, and delete what is not needed.

use std::io;

use keelhaul_protocol::{
    archive::{BackupEnd, Position},
    settlement::BatchNumber,
};
use keelhaul_snapshot::SnapshotSource;
use keelhaul_store::SharedStore;

use super::layout::{self, PAGE_HEADERS, Piece};
use crate::{
    files::Files,
    records::{self, Extent},
    storage::{batches, segment::Segment},
};

/// A piece holds about this much of a history file at most, which is a second's worth at 250,000 transactions.
pub(super) const PIECE_BYTES: u64 = 8 << 20;
/// A store that is new to an old venue gets its pages of headers a few in each job.
const HEADERS_PER_JOB: u64 = 16 * PAGE_HEADERS;

pub(super) struct Upload {
    pub store: SharedStore,
    pub venue: String,
    /// Where the backup is thought to end. The job believes it only if the store has that piece.
    pub believed_end: Option<BackupEnd>,
    /// What to add, unless another archive is doing that.
    pub addition: Option<Addition>,
    /// Where the archive's history begins, if it is time to delete the pieces before that.
    pub floor: Option<Position>,
}

pub(super) struct Addition {
    pub files: Files,
    /// The first segment that is not wholly in the backup.
    pub segment: Segment,
    pub is_finished: bool,
    pub rooted: BatchNumber,
}

impl Upload {
    /// Says where the backup ends afterwards.
    pub fn run(self) -> io::Result<BackupEnd> {
        // A recovery gives the store to the venue's next generation, and this shuts out the one before.
        keelhaul_store::claim(&*self.store, &self.venue)?;
        let end = match self.believed_end {
            Some(end) if self.exists(&end)? => end,
            // The addition was chosen for another end, so it waits for the next job.
            _ => return self.find_end(),
        };
        if let Some(floor) = self.floor {
            self.delete_before(floor, &end)?;
        }
        self.addition.map_or(Ok(end), |addition| addition.put(&self.store, end))
    }

    fn exists(&self, end: &BackupEnd) -> io::Result<bool> {
        if *end == BackupEnd::default() {
            return Ok(true);
        }
        match self.store.size(&layout::piece_key(end)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            other => other.map(|_| true),
        }
    }

    fn find_end(&self) -> io::Result<BackupEnd> {
        for key in layout::piece_keys(&*self.store)?.iter().rev() {
            match Piece::get(&*self.store, key) {
                // What it held is uploaded again.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => self.store.delete(key)?,
                other => return other.map(|piece| piece.end),
            }
        }
        Ok(BackupEnd::default())
    }

    /// A recovery needs the history that an archive keeps, all that follows a snapshot, and every header.
    fn delete_before(&self, floor: Position, end: &BackupEnd) -> io::Result<()> {
        let paged = BatchNumber(end.headers.0 / PAGE_HEADERS * PAGE_HEADERS);
        let Some(snapshot) = self.store.newest_through(paged)? else { return Ok(()) };
        let first_kept = layout::first_key_of(floor.index.min(snapshot.log_index).min(end.next.0));
        let keys = layout::piece_keys(&*self.store)?;
        keys.iter().take_while(|&key| *key < first_kept).try_for_each(|key| self.store.delete(key))
    }
}

impl Addition {
    fn put(mut self, store: &SharedStore, before: BackupEnd) -> io::Result<BackupEnd> {
        let mut piece = self.read_history(before)?;
        let last =
            self.rooted.min(piece.end.position.batch).min(BatchNumber(before.headers.0 + HEADERS_PER_JOB));
        if last > before.headers {
            let extent = batches::headers_between(before.headers, last);
            piece.headers = self.files.intact(extent, u64::MAX)?.into();
            piece.end.headers.0 += batches::header_count(piece.headers.len() as u64);
        }
        // The bytes are not written yet, or are damaged, in which case another archive will go on.
        if layout::rank(&piece.end) <= layout::rank(&before) {
            return Ok(before);
        }
        for page in before.headers.0 / PAGE_HEADERS..piece.end.headers.0 / PAGE_HEADERS {
            let [after, last] = [page, page + 1].map(|page| BatchNumber(page * PAGE_HEADERS));
            let bytes = self.files.intact(batches::headers_between(after, last), u64::MAX)?;
            if batches::header_count(bytes.len() as u64) < PAGE_HEADERS {
                return Err(io::Error::other("the file of headers is damaged"));
            }
            store.put(&layout::page_key(page), bytes.into())?;
        }
        piece.put(&**store).map(|()| piece.end)
    }

    fn read_history(&mut self, before: BackupEnd) -> io::Result<Piece> {
        let (start, whole) = (self.segment.start, self.segment.history());
        let mut piece = Piece {
            end: before,
            history_at: before.next,
            history: Default::default(),
            finished: None,
            headers_after: before.headers,
            headers: Default::default(),
        };
        // An archive that is behind the backup may still have headers to add.
        if start.index < before.next.0 {
            return Ok(piece);
        }
        // In a store that is new to the venue, the backup begins where this archive's history does.
        let offset = if start.index == before.next.0 { before.next.1 } else { 0 };
        let bytes = self.files.intact(Extent { offset, ..whole }, PIECE_BYTES)?;
        if bytes.is_empty() {
            return Ok(piece);
        }
        let entry_bytes = bytes.len().min(self.segment.end.history_offset.saturating_sub(offset) as usize);
        // Each record of an entry begins with the log's position after it.
        piece.end.position = records::decode(&bytes[..entry_bytes]).last().unwrap_or(before.position);
        piece.history_at = (start.index, offset);
        piece.end.next = (start.index, offset + bytes.len() as u64);
        if self.is_finished && piece.end.next.1 == whole.end {
            piece.end.next = (self.segment.end.position.index, 0);
            piece.finished = Some(self.segment.clone());
        }
        piece.history = bytes.into();
        Ok(piece)
    }
}
