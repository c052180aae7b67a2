//! Repairing one file: it walks along the file, steps over each intact record, and fetches the others from a
//! peer's identical copy. So three copies that are damaged in different places all recover, and a file that
//! is missing is simply repaired from nothing.

use std::{io, time::Duration};

use keelhaul_protocol::{Io, NodeId, Time, archive::ArchiveMessage};

use crate::{
    files::Files,
    peers::{self, send},
    records::Extent,
};

/// How much of a file is checked in one step, or sent in one message.
pub(crate) const STEP_BYTES: u64 = 1 << 20;
/// How long a peer has to answer before the next is asked.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(150);

/// Where intact records came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Peer,
    Backup,
}

pub(crate) struct FileRepair {
    /// What is not known to be intact yet.
    pub rest: Extent,
    /// Until when an answer is awaited.
    waiting_until: Option<Time>,
    /// Picks the peer.
    pub turn: usize,
    /// Requests in a row that went unanswered.
    pub failures: usize,
    /// Whether the records just before `rest` had to come from the backup. The next will too, most likely.
    pub follows_backup: bool,
}

impl FileRepair {
    pub fn new(rest: Extent, turn: usize) -> Self {
        Self { rest, waiting_until: None, turn, failures: 0, follows_backup: false }
    }

    /// Checks a little more, or asks for it. Says when to step again.
    pub fn step(&mut self, files: &mut Files, peers: &[NodeId], io: &mut dyn Io) -> io::Result<Time> {
        let now = io.now();
        match self.waiting_until {
            Some(until) if now < until => return Ok(until),
            Some(_) => {
                self.turn += 1;
                self.failures += 1;
            }
            None => {}
        }
        let intact_bytes = files.intact(self.rest, STEP_BYTES)?.len() as u64;
        self.rest.offset += intact_bytes;
        self.follows_backup &= intact_bytes == 0 && !self.rest.is_empty();
        self.waiting_until = (intact_bytes == 0 && !self.rest.is_empty()).then_some(now + REQUEST_TIMEOUT);
        if let Some(peer) = peers::round_robin(peers, self.turn).filter(|_| self.waiting_until.is_some()) {
            send(io, peer, ArchiveMessage::GetRecords { file: self.rest.file, offset: self.rest.offset });
        }
        Ok(self.waiting_until.unwrap_or(now))
    }

    pub fn patch(&mut self, files: &mut Files, bytes: &[u8], source: Source) -> io::Result<()> {
        files.write(self.rest.file, self.rest.offset, bytes)?;
        files.sync(self.rest.file)?;
        self.rest.offset += bytes.len() as u64;
        self.waiting_until = None;
        self.failures = 0;
        self.follows_backup = source == Source::Backup;
        Ok(())
    }
}
