//! Making an archive's files from the backup and a snapshot.

use std::{collections::BTreeMap, io, thread};

use keelhaul_disk::Disk;
use keelhaul_protocol::{
    archive::{ArchiveFile, BackupEnd, Position},
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_snapshot::{self as snapshot, SnapshotSource};
use keelhaul_store::SharedStore;

use super::layout::{self, HEADERS_FOLDER, PAGE_HEADERS, Piece};
use crate::{
    files::Files,
    records,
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
    /// The keys of objects that were damaged, and were left out.
    pub damaged: Vec<String>,
}

/// Writes the backup's files to a disk, with the newest snapshot that they cover as the checkpoint.
pub fn download_backup(store: &SharedStore, disk: Box<dyn Disk>) -> io::Result<Downloaded> {
    let mut files = Files::new(disk);
    let (downloaded, manifest) = download(store, &mut files)?;
    manifest.map_or(Ok(()), |manifest| files.save(&manifest.name(), &manifest))?;
    Ok(downloaded)
}

/// Deletes a damaged piece and all after it, so that the archives upload that stretch again.
pub fn discard_backup_from(store: &SharedStore, key: &str) -> io::Result<()> {
    let keys = layout::piece_keys(&**store)?;
    let first = keys.iter().position(|other| other == key).unwrap_or(keys.len());
    // The newest go first, so that an interruption leaves no gap.
    keys[first..].iter().rev().try_for_each(|key| store.delete(key))
}

/// Leaves everything durable but the manifest, which would make the checkpoint count.
pub(super) fn download(store: &SharedStore, files: &mut Files) -> io::Result<(Downloaded, Option<Manifest>)> {
    let mut download = Download {
        store,
        files,
        end: BackupEnd::default(),
        segments: BTreeMap::new(),
        beginnings: Vec::new(),
        damaged: Vec::new(),
    };
    download.pieces()?;
    download.pages()?;
    let manifest = download.newest_checkpoint()?;
    Ok((Downloaded { end: download.end.position, damaged: download.damaged }, manifest))
}

struct Download<'a> {
    store: &'a SharedStore,
    files: &'a mut Files,
    end: BackupEnd,
    /// The finished segments, by the entry at which each ends.
    segments: BTreeMap<LogIndex, Segment>,
    /// The segments whose first bytes have come. Of the oldest, those may have been deleted already.
    beginnings: Vec<LogIndex>,
    damaged: Vec<String>,
}

impl Download<'_> {
    fn pieces(&mut self) -> io::Result<()> {
        let store = self.store;
        for keys in layout::piece_keys(&**store)?.chunks(PARALLEL_READS) {
            for (key, piece) in keys.iter().zip(read_all(store, keys, |key| Piece::get(&**store, key))) {
                match piece {
                    Ok(piece) => self.write(piece)?,
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        self.damaged.push(key.clone())
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        self.beginnings.iter().try_for_each(|&segment| self.files.sync(ArchiveFile::History(segment)))
    }

    fn write(&mut self, piece: Piece) -> io::Result<()> {
        let (segment, offset) = piece.history_at;
        self.files.write(ArchiveFile::History(segment), offset, &piece.history)?;
        if offset == 0 && !piece.history.is_empty() {
            self.beginnings.push(segment);
        }
        self.segments.extend(piece.finished.map(|segment| (segment.end.position.index, segment)));
        let offset = batches::headers_through(piece.headers_after).end;
        self.files.write(ArchiveFile::Headers, offset, &piece.headers)?;
        self.end = piece.end;
        Ok(())
    }

    fn pages(&mut self) -> io::Result<()> {
        let store = self.store;
        let keys: Vec<_> = store.list(HEADERS_FOLDER)?.into_iter().map(|object| object.key).collect();
        for keys in keys.chunks(PARALLEL_READS) {
            for (key, bytes) in keys.iter().zip(read_all(store, keys, |key| store.get(key))) {
                let page = key.rsplit('/').next().and_then(|page| page.parse::<u32>().ok()).unwrap_or(0);
                let offset = batches::headers_through(BatchNumber(u64::from(page) * PAGE_HEADERS)).end;
                let bytes = bytes?;
                let intact_bytes = records::intact_bytes(ArchiveFile::Headers, offset, &bytes);
                self.files.write(ArchiveFile::Headers, offset, &bytes[..intact_bytes])?;
                if batches::header_count(intact_bytes as u64) < PAGE_HEADERS {
                    self.damaged.push(key.clone());
                }
            }
        }
        self.files.sync(ArchiveFile::Headers)
    }

    /// A snapshot may be ahead of the backup, or damaged. An older one then serves as well.
    fn newest_checkpoint(&mut self) -> io::Result<Option<Manifest>> {
        let mut last = self.end.headers;
        while last > BatchNumber(0) {
            let snapshot = match self.store.newest_through(last) {
                Ok(Some(snapshot)) => snapshot,
                Ok(None) => break,
                // Which manifest is damaged is not known, so the search goes on a batch at a time.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    last.0 -= 1;
                    continue;
                }
                Err(error) => return Err(error),
            };
            last = BatchNumber(snapshot.batch().0 - 1);
            if !self.segments.contains_key(&snapshot.log_index) {
                continue;
            }
            match self.checkpoint(&snapshot) {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) =>
                {
                    tracing::warn!(batch = snapshot.batch().0, %error, "passing over a damaged snapshot");
                }
                other => return other.map(Some),
            }
        }
        Ok(None)
    }

    /// Writes the very state file that the snapshot was made from.
    fn checkpoint(&mut self, snapshot: &snapshot::Manifest) -> io::Result<Manifest> {
        let file = ArchiveFile::State(snapshot.log_index);
        let mut chunks = Vec::new();
        for part in snapshot.state.iter().chain(&snapshot.registry) {
            for chunk in snapshot::read_chunks(self.store, snapshot.batch(), part)? {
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
                self.files.write(file, offset, &bytes)?;
                chunks.push(Chunk { section, offset, end: offset + bytes.len() as u64 });
            }
        }
        self.files.sync(file)?;

        let before =
            |end: LogIndex| self.segments.get(&end).filter(|it| self.beginnings.contains(&it.start.index));
        let newest_first =
            std::iter::successors(before(snapshot.log_index), |segment| before(segment.start.index));
        let mut segments: Vec<_> = newest_first.cloned().collect();
        segments.reverse();
        Ok(Manifest {
            position: self.segments[&snapshot.log_index].end.position,
            batch: Some(Batch { header: snapshot.header, total_bytes: snapshot.total_bytes }),
            // A poster's first report puts this right. Until then, the brake on the backlog stays off.
            published_bytes: snapshot.total_bytes,
            chunks,
            segments,
        })
    }
}

fn read_all<T: Send>(store: &SharedStore, keys: &[String], read: impl Fn(&str) -> T + Sync) -> Vec<T> {
    if store.is_simulated() {
        return keys.iter().map(|key| read(key)).collect();
    }
    thread::scope(|scope| {
        let reads: Vec<_> = keys.iter().map(|key| scope.spawn(|| read(key))).collect();
        reads.into_iter().map(|read| read.join().expect("a read does not panic")).collect()
    })
}
