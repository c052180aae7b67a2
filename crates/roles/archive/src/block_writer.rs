//! The *block writer* writes and syncs blocks, so that the archive's thread need not wait for the disk.
//!
//! Finding pages for new bytes and syncing them are the slowest things that an archive does, and nothing
//! waits for them but the word that a block is durable. So a [`Worker`] does both. Only a read of bytes that
//! are not in their file yet has to wait.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker};
use keelhaul_protocol::archive::ArchiveFile;

use crate::records;

/// How soon to look again whether a worker has finished.
pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(2);
/// With a second of blocks at the top rate queued, the archive waits for its disk.
const QUEUED_BYTES_MAX: usize = 64 << 20;

struct QueuedWrite {
    file: ArchiveFile,
    offset: u64,
    bytes: Vec<u8>,
}

pub(crate) struct BlockWriter {
    worker: Worker<io::Result<()>>,
    /// What the worker has not been given yet.
    queued: Vec<QueuedWrite>,
    queued_bytes: usize,
    /// Where each of the writes begins that the worker has.
    writing: Vec<(ArchiveFile, u64)>,
}

impl BlockWriter {
    pub fn new(disk: &dyn Disk) -> Self {
        Self {
            worker: Worker::new("block-writer", disk.is_simulated()),
            queued: Vec::new(),
            queued_bytes: 0,
            writing: Vec::new(),
        }
    }

    /// Queues bytes that follow all that was queued for their file before.
    pub fn append(
        &mut self,
        disk: &mut dyn Disk,
        file: ArchiveFile,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        if !bytes.is_empty() {
            self.queued_bytes += bytes.len();
            self.queued.push(QueuedWrite { file, offset, bytes });
        }
        if self.queued_bytes > QUEUED_BYTES_MAX { self.catch_up(disk) } else { Ok(()) }
    }

    /// Whether some of a file before `end` may not be written yet.
    pub fn has_unwritten(&self, file: ArchiveFile, end: u64) -> bool {
        self.writing
            .iter()
            .copied()
            .chain(self.queued_places())
            .any(|(unwritten, offset)| unwritten == file && offset < end)
    }

    /// Whether all that was [started](Self::start) is done.
    pub fn is_idle(&mut self) -> io::Result<bool> {
        if self.worker.poll().transpose()?.is_some() {
            self.writing.clear();
        }
        Ok(!self.worker.is_busy())
    }

    /// Has all that is queued written, and then some files synced. It must be idle. False if that is nothing.
    pub fn start(&mut self, disk: &dyn Disk, to_sync: Vec<ArchiveFile>) -> bool {
        if self.queued.is_empty() && to_sync.is_empty() {
            return false;
        }
        self.writing = self.queued_places().collect();
        let (writes, mut disk) = (self.take_queued(), disk.share());
        self.worker.start(move || {
            write(disk.as_mut(), writes)?;
            to_sync.into_iter().try_for_each(|file| records::sync(disk.as_mut(), file))
        });
        true
    }

    /// Waits for the worker, and writes the rest itself.
    pub fn catch_up(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.worker.wait().transpose()?;
        self.writing.clear();
        write(disk, self.take_queued())
    }

    fn queued_places(&self) -> impl Iterator<Item = (ArchiveFile, u64)> {
        self.queued.iter().map(|write| (write.file, write.offset))
    }

    fn take_queued(&mut self) -> Vec<QueuedWrite> {
        self.queued_bytes = 0;
        std::mem::take(&mut self.queued)
    }
}

fn write(disk: &mut dyn Disk, writes: Vec<QueuedWrite>) -> io::Result<()> {
    writes
        .into_iter()
        .try_for_each(|piece| disk.write(&records::name(piece.file), piece.offset, &piece.bytes))
}
