//! Making an archive's files from the backup and a snapshot.
//!
//! The files are pure functions of the log. So the download writes into whatever the disk has already, leaves out the
//! pieces that it would not add to, and can harm nothing that is intact, even while the archive goes on.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    thread,
};

use keelhaul_disk::Disk;
use keelhaul_protocol::{
    archive::{ArchiveFile, Position},
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_snapshot::{self as snapshot, SnapshotSource};
use keelhaul_store::{SharedStore, VenueStore};

use super::{
    JobError,
    layout::{self, PAGE_HEADERS, Piece, Place, Stretch},
};
use crate::{
    files::Files,
    records::{self, Extent},
    storage::{
        batches::{self, Batch},
        checkpoint::{Chunk, Manifest, Section},
        segment::Segment,
    },
};

/// A distant store answers in tens of milliseconds, and a day's backup has 86,400 pieces.
const PARALLEL_READS: usize = 16;

/// What the store gave.
#[derive(Debug, Default)]
pub struct Downloaded {
    /// The last entry of the log that the backup was written through.
    pub end: Position,
    /// The keys, within the backup's folder, of the objects that were damaged or missing, and were left out.
    pub damaged: Vec<String>,
}

/// Writes the backup's files to a disk, with the newest snapshot that they cover as the checkpoint.
pub fn download_backup(store: &VenueStore, disk: Box<dyn Disk>) -> io::Result<Downloaded> {
    let mut files = Files::new(disk);
    let (downloaded, manifest) = download(store, &mut files, Vec::new())?;
    manifest.map_or(Ok(()), |manifest| files.save(&manifest.name(), &manifest))?;
    Ok(downloaded)
}

/// Leaves everything durable but the manifest, which would make the checkpoint count. The disk has been holding the
/// finished segments `own`. The manifest's segments may have holes, if any piece was left out.
pub(super) fn download(
    store: &VenueStore,
    files: &mut Files,
    own: Vec<Segment>,
) -> Result<(Downloaded, Option<Manifest>), JobError> {
    let backup = store.backup();
    let pieces = Place::list(&*backup)?;
    let last_header = pieces.iter().map(|place| place.headers).max().unwrap_or_default();
    let mut download = Download {
        backup,
        public: Arc::new(store.clone()),
        files,
        segments: own.into_iter().map(|segment| (segment.end.position.index, segment)).collect(),
        written: BTreeSet::new(),
        downloaded: Downloaded::default(),
    };
    download.pages(last_header.0 / PAGE_HEADERS)?;
    download.pieces(pieces, last_header)?;
    let manifest = download.newest_checkpoint(last_header)?;
    Ok((download.downloaded, manifest))
}

struct Download<'a> {
    backup: SharedStore,
    public: SharedStore,
    files: &'a mut Files,
    /// The finished segments, by the entry at which each ends.
    segments: BTreeMap<LogIndex, Segment>,
    /// The segments of which a piece has come.
    written: BTreeSet<LogIndex>,
    downloaded: Downloaded,
}

impl Download<'_> {
    fn pages(&mut self, count: u64) -> Result<(), JobError> {
        let mut wanted = Vec::new();
        for page in 0..count {
            wanted.extend((!self.holds(layout::page_extent(page))?).then_some(page));
        }
        let backup = self.backup.clone();
        for pages in wanted.chunks(PARALLEL_READS) {
            let read = |page| layout::if_intact(backup.get(&layout::page_key(page)));
            for (&page, bytes) in pages.iter().zip(read_all(&backup, pages, read)) {
                match bytes? {
                    Some(bytes) => {
                        self.write(&Stretch::of_headers(BatchNumber(page * PAGE_HEADERS), &bytes))?
                    }
                    None => self.downloaded.damaged.push(layout::page_key(page)),
                }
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
        for ends in wanted.chunks(PARALLEL_READS) {
            for (end, piece) in ends.iter().zip(read_all(&backup, ends, |end| Piece::get(&*backup, end))) {
                match piece? {
                    Some(piece) => self.take(piece)?,
                    None => self.downloaded.damaged.push(end.key()),
                }
            }
        }
        // What the disk had may be left from a download that was interrupted, and be no more durable than the rest.
        let starts = self.segments.values().map(|segment| &segment.start.index).chain(&self.written);
        let mut all = starts.map(|&start| ArchiveFile::History(start)).chain([ArchiveFile::Headers]);
        all.try_for_each(|file| self.files.sync(file)).map_err(JobError::Fatal)
    }

    fn take(&mut self, piece: Piece) -> Result<(), JobError> {
        piece.stretches().iter().try_for_each(|stretch| self.write(stretch))?;
        self.written.insert(piece.start.history.0);
        self.segments.extend(piece.finished.map(|segment| (segment.end.position.index, segment)));
        self.downloaded.end = piece.end.position;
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

    /// A snapshot may be damaged. An older one then serves as well.
    fn newest_checkpoint(&mut self, mut last: BatchNumber) -> Result<Option<Manifest>, JobError> {
        while last > BatchNumber(0) {
            match layout::if_intact(self.public.newest_through(last))? {
                Some(None) => break,
                Some(Some(snapshot)) => {
                    if let Some(chunks) = self.state(&snapshot)? {
                        return self.checkpoint(&snapshot, chunks).map(Some);
                    }
                    tracing::warn!(batch = snapshot.batch().0, "passing over a damaged snapshot");
                    last = BatchNumber(snapshot.batch().0 - 1);
                }
                // Which manifest is damaged is not known, so the search goes on a batch at a time.
                None => last.0 -= 1,
            }
        }
        Ok(None)
    }

    /// Writes the very state file that a snapshot was made from, unless a part is missing or damaged.
    fn state(&mut self, snapshot: &snapshot::Manifest) -> Result<Option<Vec<Chunk>>, JobError> {
        let (file, public) = (ArchiveFile::State(snapshot.log_index), &self.public);
        let parts: Vec<_> = snapshot.state.iter().chain(&snapshot.registry).collect();
        let read = |part| layout::if_intact(snapshot::read_chunks(public, snapshot.batch(), part));
        let mut chunks = Vec::new();
        for part in parts.chunks(PARALLEL_READS).flat_map(|parts| read_all(public, parts, read)) {
            let Some(part) = part? else { return Ok(None) };
            for chunk in part {
                let (offset, mut bytes) = (chunks.last().map_or(0, |last: &Chunk| last.end), Vec::new());
                let section = match &chunk {
                    snapshot::Chunk::Catalog(_) => Section::Catalog,
                    snapshot::Chunk::Partition(number, _) => Section::Partition(*number),
                    snapshot::Chunk::Registry(_) => Section::Registry,
                };
                match &chunk {
                    snapshot::Chunk::Catalog(writes) | snapshot::Chunk::Partition(_, writes) => {
                        records::append(&mut bytes, file, offset, writes);
                    }
                    snapshot::Chunk::Registry(page) => records::append(&mut bytes, file, offset, page),
                }
                self.files.write(file, offset, &bytes).map_err(JobError::Fatal)?;
                chunks.push(Chunk { section, offset, end: offset + bytes.len() as u64 });
            }
        }
        self.files.sync(file).map_err(JobError::Fatal)?;
        Ok(Some(chunks))
    }

    /// Joins the snapshot to the segments before it, and each of those to the one before.
    fn checkpoint(&self, snapshot: &snapshot::Manifest, chunks: Vec<Chunk>) -> Result<Manifest, JobError> {
        let (mut segments, mut start) = (Vec::new(), snapshot.position());
        let first_kept = layout::start(&*self.backup)?;
        while let Some(segment) = self.segments.get(&start.index).filter(|_| start.index > first_kept) {
            segment.end.position.hash.ensure_same(start.hash, start.index).map_err(|fork| {
                JobError::Fatal(fork.met_in(format_args!("the snapshot of batch {}", snapshot.batch().0)))
            })?;
            segments.push(segment.clone());
            start = segment.start;
        }
        segments.reverse();
        Ok(Manifest {
            position: snapshot.position(),
            batch: Some(Batch { header: snapshot.header, total_bytes: snapshot.total_bytes }),
            // A poster's first report puts this right. Until then, the brake on the backlog stays off.
            published_bytes: snapshot.total_bytes,
            chunks,
            segments,
        })
    }
}

fn read_all<K: Copy + Sync, T: Send>(
    store: &SharedStore,
    keys: &[K],
    read: impl Fn(K) -> T + Sync,
) -> Vec<T> {
    if store.is_simulated() {
        return keys.iter().map(|&key| read(key)).collect();
    }
    thread::scope(|scope| {
        let reads: Vec<_> = keys.iter().map(|key| scope.spawn(|| read(*key))).collect();
        reads.into_iter().map(|read| read.join().expect("a read does not panic")).collect()
    })
}
