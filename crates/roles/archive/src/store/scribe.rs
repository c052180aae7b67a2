//! The *scribe* writes and syncs blocks, so that the archive's thread need not wait for the disk.
//!
//! Finding pages for new bytes and syncing them are the slowest things that an archive does, and nothing
//! waits for them but the word that a block is durable. So a [`Worker`] does both. Only a read of bytes that
//! are not in their file yet has to wait.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker};
use keelhaul_protocol::archive::ArchiveFile;

use super::files;

/// How soon to look again whether a worker has finished.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(2);
/// With a second of blocks at the top rate in line, the archive waits for its disk.
const QUEUED_BYTES_MAX: usize = 64 << 20;

struct Piece {
    file: ArchiveFile,
    offset: u64,
    bytes: Vec<u8>,
}

pub(crate) struct Scribe {
    worker: Worker<io::Result<()>>,
    /// What the worker has not been given yet.
    queued: Vec<Piece>,
    queued_bytes: usize,
    /// For each file that waits for the worker or the queue, the offset from which it does.
    owed: Vec<(ArchiveFile, u64)>,
}

impl Scribe {
    pub fn new() -> Self {
        Self { worker: Worker::new("scribe"), queued: Vec::new(), queued_bytes: 0, owed: Vec::new() }
    }

    /// Lines up bytes that follow all that was lined up for their file before.
    pub fn append(
        &mut self,
        disk: &mut dyn Disk,
        file: ArchiveFile,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        if !bytes.is_empty() {
            self.owe(file, offset);
            self.queued_bytes += bytes.len();
            self.queued.push(Piece { file, offset, bytes });
        }
        if self.queued_bytes > QUEUED_BYTES_MAX { self.catch_up(disk) } else { Ok(()) }
    }

    /// Whether some of a file before `end` may not be written yet.
    pub fn owes(&self, file: ArchiveFile, end: u64) -> bool {
        self.owed.iter().any(|&(owed, offset)| owed == file && offset < end)
    }

    /// Whether all that was [started](Self::start) is done.
    pub fn is_idle(&mut self) -> io::Result<bool> {
        if self.worker.poll().transpose()?.is_some() {
            self.owed.clear();
            for place in 0..self.queued.len() {
                self.owe(self.queued[place].file, self.queued[place].offset);
            }
        }
        Ok(!self.worker.is_busy())
    }

    /// Has all that is in line written, and then some files synced. It must be idle. False if that is nothing.
    pub fn start(&mut self, disk: &dyn Disk, to_sync: Vec<ArchiveFile>) -> io::Result<bool> {
        if self.queued.is_empty() && to_sync.is_empty() {
            return Ok(false);
        }
        let pieces = self.take_queued();
        self.worker.start(disk, move |mut disk| {
            write(disk.as_mut(), pieces)?;
            to_sync.into_iter().try_for_each(|file| files::sync(disk.as_mut(), file))
        })?;
        Ok(true)
    }

    /// Waits for the worker, and writes the rest itself.
    pub fn catch_up(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.worker.wait().transpose()?;
        self.owed.clear();
        write(disk, self.take_queued())
    }

    fn owe(&mut self, file: ArchiveFile, offset: u64) {
        if !self.owes(file, u64::MAX) {
            self.owed.push((file, offset));
        }
    }

    fn take_queued(&mut self) -> Vec<Piece> {
        self.queued_bytes = 0;
        std::mem::take(&mut self.queued)
    }
}

fn write(disk: &mut dyn Disk, pieces: Vec<Piece>) -> io::Result<()> {
    pieces.into_iter().try_for_each(|piece| disk.write(&files::name(piece.file), piece.offset, &piece.bytes))
}

#[test]
fn a_read_finds_what_is_still_in_line() -> io::Result<()> {
    let (mut files, file) =
        (files::Files::new(Box::new(keelhaul_disk::SimulatedDisk::new())), ArchiveFile::Headers);
    let mut records = Vec::new();
    files::append(&mut records, file, 0, &"block");
    let size_bytes = records.len() as u64;
    files.scribe.append(files.disk.as_mut(), file, 0, records.clone())?;
    files::append(&mut records, file, 0, &"block");
    files.scribe.start(files.disk.as_ref(), Vec::new())?;
    files.scribe.append(files.disk.as_mut(), file, size_bytes, records[size_bytes as usize..].to_vec())?;
    assert!(files.scribe.is_idle()? && !files.scribe.owes(file, size_bytes));
    assert_eq!(files.intact(files::Extent::whole(file, 2 * size_bytes), u64::MAX)?, records);
    Ok(())
}
