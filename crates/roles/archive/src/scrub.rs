//! The *scrub* slowly reads all of the archive's files, over and over, so that damage is found before it matters.

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_protocol::Time;

use crate::{
    files::{Files, STEP_BYTES},
    records::{self, Extent},
    storage::Storage,
};

/// With [`STEP_BYTES`], this reads 10 MiB a second.
pub(crate) const STEP_PERIOD: Duration = Duration::from_millis(100);
/// The rest between two scrubs, which keeps a small archive quiet.
pub(crate) const PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Scrub {
    unread: VecDeque<Extent>,
    pub due: Time,
}

impl Scrub {
    /// Reads a little more if it is time to, and names a file that is damaged.
    pub fn step(&mut self, storage: &Storage, files: &mut Files, now: Time) -> io::Result<Option<String>> {
        if now < self.due {
            return Ok(None);
        }
        let mut damaged = None;
        if self.unread.is_empty() {
            self.unread = storage.inventory().collect();
            damaged = storage.find_lost_file(files)?;
        }
        let limit = files.read_bytes + STEP_BYTES;
        while files.read_bytes < limit
            && let Some(mut extent) = self.unread.pop_front()
        {
            let intact_bytes = files.intact(extent, STEP_BYTES)?.len() as u64;
            extent.offset += intact_bytes;
            if intact_bytes > 0 && !extent.is_empty() {
                self.unread.push_front(extent);
            } else if !extent.is_empty() && storage.keeps(extent.file) {
                damaged = Some(records::name(extent.file));
            }
        }
        self.due = now + if self.unread.is_empty() { PAUSE } else { STEP_PERIOD };
        Ok(damaged)
    }
}
