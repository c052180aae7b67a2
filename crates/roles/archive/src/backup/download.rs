//! Making an archive's files from the backup and a snapshot.
//!
//! The files are pure functions of the log. So the download writes into whatever the disk has already, leaves out the
//! pieces that it would not add to, and can harm nothing that is intact, even while the archive goes on.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_protocol::{archive::ArchiveFile, log::LogIndex, settlement::BatchNumber};
use keelhaul_store::{SharedStore, VenueStore, if_intact, in_parallel};

use super::{
    JobError,
    layout::{self, PAGE_HEADERS, Piece, Place, Stretch},
    snapshot::Snapshot,
    writes,
};
use crate::{
    files::Files,
    records::Extent,
    storage::{batches, checkpoint::Manifest, segment::Segment},
};

/// Each round is shorter than the last, unless the store is slower than the venue.
const ROUNDS_MAX: usize = 10;

/// Leaves everything durable but the manifest, which would make the checkpoint count. The disk has been holding the
/// finished segments `own`. The manifest's segments may have holes, if any piece was left out.
pub(super) fn download(
    store: &VenueStore,
    files: &mut Files,
    own: Vec<Segment>,
) -> Result<Option<Manifest>, JobError> {
    let mut download = Download {
        backup: store.backup(),
        files,
        segments: own.into_iter().map(|segment| (segment.end.position.index, segment)).collect(),
        written: BTreeSet::new(),
        listed: BTreeSet::new(),
    };
    let last_header = download.catch_up()?;
    let manifest = download.newest_checkpoint(store, last_header)?;
    manifest.iter().try_for_each(|manifest| download.writes(manifest.position.index))?;
    Ok(manifest)
}

struct Download<'a> {
    backup: SharedStore,
    files: &'a mut Files,
    /// The finished segments, by the entry at which each ends.
    segments: BTreeMap<LogIndex, Segment>,
    /// The segments of which a piece has come.
    written: BTreeSet<LogIndex>,
    /// The pieces of earlier rounds.
    listed: BTreeSet<Place>,
}

impl Download<'_> {
    /// Fetches the headers and the history, and says which header is the last. The log is pruned up to each snapshot that
    /// is stored meanwhile, so it goes round again for what has been added until there was none.
    fn catch_up(&mut self) -> Result<BatchNumber, JobError> {
        let (mut last_header, mut snapshots) = (BatchNumber::default(), Snapshot::list(&*self.backup)?);
        for _ in 0..ROUNDS_MAX {
            let mut pieces = Place::list(&*self.backup)?;
            pieces.retain(|&place| self.listed.insert(place));
            let mut by_headers = pieces.clone();
            by_headers.sort_by_key(|place| std::cmp::Reverse(place.headers));
            let furthest = Piece::first_intact(&*self.backup, by_headers)?;
            last_header = furthest.map_or(last_header, |piece| last_header.max(piece.end.headers));
            self.pages(last_header.0 / PAGE_HEADERS)?;
            self.pieces(pieces, last_header)?;
            if std::mem::replace(&mut snapshots, Snapshot::list(&*self.backup)?) == snapshots {
                break;
            }
        }
        Ok(last_header)
    }

    fn pages(&mut self, count: u64) -> Result<(), JobError> {
        let mut wanted = Vec::new();
        for page in 0..count {
            wanted.extend((!self.holds(layout::page_extent(page))?).then_some(page));
        }
        let backup = self.backup.clone();
        let read = |&page: &u64| if_intact(backup.get(&layout::page_key(page)));
        for (&page, bytes) in wanted.iter().zip(in_parallel(&*backup, &wanted, read)) {
            match bytes? {
                Some(bytes) => self.write(&Stretch::of_page(page, &bytes))?,
                None => tracing::warn!(page, "passing over a page of headers that is missing or damaged"),
            }
        }
        Ok(())
    }

    fn pieces(&mut self, mut wanted: Vec<Place>, last_header: BatchNumber) -> Result<(), JobError> {
        let mut whole = Vec::new();
        for segment in self.segments.values() {
            if self.files.is_intact(segment.history()).map_err(JobError::Fatal)? {
                whole.push((segment.start.index, 1)..=(segment.end.position.index, 0));
            }
        }
        let paged = BatchNumber(last_header.0 / PAGE_HEADERS * PAGE_HEADERS);
        let later = self.files.intact(batches::headers_between(paged, last_header), u64::MAX);
        let held = BatchNumber(paged.0 + batches::header_count(later.map_err(JobError::Fatal)?.len() as u64));
        wanted.retain(|end| end.headers > held || !whole.iter().any(|it| it.contains(&end.history)));

        let backup = self.backup.clone();
        for (end, piece) in
            wanted.iter().zip(in_parallel(&*backup, &wanted, |&end| Piece::get(&*backup, end)))
        {
            match piece? {
                Some(piece) => self.take(piece)?,
                None => tracing::warn!(key = end.key(), "passing over a piece that is missing or damaged"),
            }
        }
        // What the disk had may be left from a download that was interrupted, and be no more durable than the rest.
        let starts = self.segments.values().map(|segment| &segment.start.index).chain(&self.written);
        let mut all = starts.map(|&start| ArchiveFile::History(start)).chain([ArchiveFile::Headers]);
        all.try_for_each(|file| self.files.sync(file)).map_err(JobError::Fatal)
    }

    /// The archive takes in as many of these as have no gap, and syncs them, when it opens its files.
    fn writes(&mut self, snapshot: LogIndex) -> Result<(), JobError> {
        let (backup, mut wanted) = (self.backup.clone(), writes::list(&*self.backup)?);
        wanted.retain(|&(segment, _)| segment >= snapshot);
        let read = |&start: &writes::Start| if_intact(backup.get(&writes::key(start)));
        for (&(segment, offset), bytes) in wanted.iter().zip(in_parallel(&*backup, &wanted, read)) {
            if let Some(bytes) = bytes? {
                self.write(&Stretch { file: ArchiveFile::Writes(segment), offset, bytes: &bytes })?;
            }
        }
        Ok(())
    }

    fn take(&mut self, piece: Piece) -> Result<(), JobError> {
        piece.stretches().iter().try_for_each(|stretch| self.write(stretch))?;
        self.written.insert(piece.start.history.0);
        self.segments.extend(piece.finished.map(|segment| (segment.end.position.index, segment)));
        Ok(())
    }

    fn holds(&mut self, extent: Extent) -> Result<bool, JobError> {
        self.files.is_intact(extent).map_err(JobError::Fatal)
    }

    fn write(&mut self, stretch: &Stretch) -> Result<(), JobError> {
        if stretch.compare(self.files)? {
            return Ok(());
        }
        self.files.write(stretch.file, stretch.offset, stretch.bytes).map_err(JobError::Fatal)
    }

    /// A snapshot may be damaged, or have been stored since the pieces were listed. An older one then serves as well.
    fn newest_checkpoint(
        &mut self,
        store: &VenueStore,
        last_header: BatchNumber,
    ) -> Result<Option<Manifest>, JobError> {
        for index in Snapshot::list(&*self.backup)? {
            let snapshot = Snapshot::get(&*self.backup, index)?.filter(|it| it.position.batch <= last_header);
            match snapshot.map(|snapshot| snapshot.download(store, self.files)).transpose()?.flatten() {
                Some(manifest) => return self.with_history(manifest).map(Some),
                None => tracing::warn!(index = index.0, "passing over a snapshot"),
            }
        }
        Ok(None)
    }

    /// Joins a checkpoint to the segment before it, and each segment to the one before that.
    fn with_history(&self, mut manifest: Manifest) -> Result<Manifest, JobError> {
        let (first_kept, mut start) = (layout::start(&*self.backup)?, manifest.position);
        while let Some(segment) = self.segments.get(&start.index).filter(|_| start.index > first_kept) {
            let joined = segment.end.position.hash.ensure_same(start.hash, start.index);
            joined.map_err(|fork| JobError::Fatal(fork.met_in("a part of the backup")))?;
            manifest.segments.push(segment.clone());
            start = segment.start;
        }
        manifest.segments.reverse();
        Ok(manifest)
    }
}
