//! Syncing the log's last file, on the replica's thread or beside it.

use std::io;

use keelhaul_disk::{Disk, Worker};

/// Knows which entries have been written but not yet synced. They are all in one file.
pub struct Syncer {
    /// The file, and the last entry written to it, if no sync has begun since.
    dirty: Option<(String, u64)>,
    /// Its result is the last entry that it made durable.
    worker: Worker<io::Result<u64>>,
}

impl Syncer {
    pub fn new() -> Self {
        Self { dirty: None, worker: Worker::new("log-sync") }
    }

    /// Whether all that was written is durable.
    pub fn is_idle(&self) -> bool {
        self.dirty.is_none() && !self.worker.is_busy()
    }

    pub fn note_write(&mut self, name: String, last_index: u64) {
        assert!(
            self.dirty.as_ref().is_none_or(|(dirty, _)| *dirty == name),
            "a file is synced before the next is begun"
        );
        self.dirty = Some((name, last_index));
    }

    /// Keeps a sync going in the background. If one has ended, returns the last entry that it made durable.
    pub fn poll(&mut self, disk: &dyn Disk) -> io::Result<Option<u64>> {
        let synced = self.worker.poll().transpose()?;
        if !self.worker.is_busy()
            && let Some((name, last_index)) = self.dirty.take()
        {
            self.worker.start(disk, move |mut disk| disk.sync(&name).map(|()| last_index))?;
        }
        Ok(synced)
    }

    /// Makes all that was written durable before it returns.
    pub fn finish(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        self.worker.wait().transpose()?;
        self.dirty.take().map_or(Ok(()), |(name, _)| disk.sync(&name))
    }
}
