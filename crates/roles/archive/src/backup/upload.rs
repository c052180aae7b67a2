//! One job of the backup's worker: find where the backup ends, and add a piece to it.

use std::io;

use keelhaul_protocol::{archive::BackupEnd, settlement::BatchNumber};
use keelhaul_store::{Store, if_intact};

use super::layout::{self, PAGE_HEADERS, Piece, Place};
use crate::{
    files::Files,
    records::{self, Extent},
    storage::{batches, segment::Segment},
};

/// A piece holds about this much of a history file at most, which is a second's worth at 250,000 transactions.
pub(super) const PIECE_BYTES: u64 = 8 << 20;
/// A backup that is new to an old venue gets its pages of headers a few with each piece.
const PIECE_HEADERS: u64 = 16 * PAGE_HEADERS;

/// What to add, unless another archive is doing that.
pub(super) struct Addition {
    pub files: Files,
    /// The first segment that is not wholly in the backup.
    pub segment: Segment,
    /// Where the archive's files end.
    pub until: Place,
    /// Whether the archive lacks older history that it has not pruned.
    pub is_short: bool,
}

/// Says where the backup ends afterwards. It takes the `believed` end only if the store has that piece.
pub(super) fn upload(
    backup: &dyn Store,
    believed: BackupEnd,
    addition: Option<Addition>,
) -> io::Result<BackupEnd> {
    let is_there = |end| if_intact(backup.size(&Place::of(end).key())).map(|size| size.is_some());
    if believed == BackupEnd::default() || !is_there(&believed)? {
        let found = find_end(backup)?;
        // The addition was chosen for another end, so it waits for the next job.
        if found != believed {
            return Ok(found);
        }
    }
    let Some(Addition { mut files, segment, until, is_short }) = addition else { return Ok(believed) };
    let mut end = believed;
    // A backup that is new to an old venue begins where this archive's history does, if the rest was pruned. What the
    // archive merely lacks is left as a hole, for another to mend.
    if segment.start.index > end.next.0 {
        if !is_short {
            layout::mark_start(backup, segment.start.index)?;
        }
        (end.position, end.next) = (segment.start, (segment.start.index, 0));
    }
    Ok(add_piece(backup, &mut files, Some(&segment), end, until)?.unwrap_or(believed))
}

/// What a damaged piece at the end held is uploaded again.
fn find_end(backup: &dyn Store) -> io::Result<BackupEnd> {
    let newest = Piece::first_intact(backup, Place::list(backup)?.into_iter().rev())?;
    Ok(newest.map(|piece| piece.end).unwrap_or_default())
}

/// Stores the piece that follows `before`, up to `until` at most, and says where it ends. There is none if the
/// archive's files have nothing more that is written and intact.
pub(super) fn add_piece(
    backup: &dyn Store,
    files: &mut Files,
    segment: Option<&Segment>,
    before: BackupEnd,
    until: Place,
) -> io::Result<Option<BackupEnd>> {
    let (history, headers) = Default::default();
    let mut piece = Piece { start: Place::of(&before), end: before, history, finished: None, headers };
    if let Some(segment) = segment.filter(|it| it.start.index == before.next.0 && before.next < until.history)
    {
        read_history(&mut piece, files, segment, until)?;
    }
    // A header never goes ahead of its batch's transactions.
    let sealed = if piece.end.next < until.history { piece.end.position.batch } else { until.headers };
    let last = until.headers.min(sealed).min(BatchNumber(before.headers.0 + PIECE_HEADERS));
    if last > before.headers {
        piece.headers = files.intact(batches::headers_between(before.headers, last), u64::MAX)?.into();
        piece.end.headers.0 += batches::header_count(piece.headers.len() as u64);
    }
    if piece.end == before {
        return Ok(None);
    }
    for page in before.headers.0 / PAGE_HEADERS..piece.end.headers.0 / PAGE_HEADERS {
        if !layout::put_page(backup, page, files)? {
            return Ok(None);
        }
    }
    piece.put(backup).map(|()| Some(piece.end))
}

fn read_history(piece: &mut Piece, files: &mut Files, segment: &Segment, until: Place) -> io::Result<()> {
    let ((start, offset), whole) = (piece.start.history, segment.history());
    let end = if until.history.0 == start { until.history.1 } else { whole.end };
    let bytes = files.intact(Extent { offset, end, ..whole }, PIECE_BYTES)?;
    let entry_bytes = bytes.len().min(segment.end.history_offset.saturating_sub(offset) as usize);
    // Each record of an entry begins with the log's position after it.
    piece.end.position = records::decode(&bytes[..entry_bytes]).last().unwrap_or(piece.end.position);
    piece.end.next.1 += bytes.len() as u64;
    if segment.is_finished() && piece.end.next.1 == whole.end {
        piece.end.next = (segment.end.position.index, 0);
        piece.finished = Some(segment.clone());
    }
    piece.history = bytes.into();
    Ok(())
}
