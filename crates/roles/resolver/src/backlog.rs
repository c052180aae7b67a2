//! Keeps count of the backlog while no archive does.
//!
//! Only archives publish, so without them the backlog can only grow, and by just what is executed here.

use keelhaul_protocol::{archive::ArchiveStatus, log::LogIndex};

#[derive(Default)]
pub(crate) struct Backlog {
    /// The last entry that the furthest archive had counted.
    counted: LogIndex,
    /// There is no figure until an archive has given one.
    pub bytes: Option<u64>,
}

impl Backlog {
    pub fn on_archive_status(&mut self, status: &ArchiveStatus) {
        if status.backlog_bytes.is_some() && status.stored.index >= self.counted {
            (self.counted, self.bytes) = (status.stored.index, status.backlog_bytes);
        }
    }

    /// Adds the transactions of an entry that is finished.
    pub fn add(&mut self, index: LogIndex, transaction_bytes: usize) {
        if index > self.counted {
            self.bytes = self.bytes.map(|bytes| bytes + transaction_bytes as u64);
        }
    }
}
