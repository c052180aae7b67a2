//! Fetching a checkpoint from an archive, a page at a time.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Shard, Time,
    archive::{ArchiveMessage, CheckpointPage, Position},
};

/// Long enough for an archive that is serving every executor at once.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Another archive's checkpoint is another checkpoint, so one that is half read is asked for this many more times.
const SILENCES_MAX: u32 = 3;

/// Asks for the pages of one checkpoint in order, and moves to the next archive when one is silent.
#[derive(Debug)]
pub struct CheckpointLoader {
    shard: Shard,
    archives: ReplicaClient,
    /// The checkpoint being read, and the page that comes next.
    reading: Option<(Position, u32)>,
    /// Requests in a row that went unanswered.
    silences: u32,
}

impl CheckpointLoader {
    /// A loader that will ask the chosen archive first.
    pub fn new(shard: Shard, mut archives: ReplicaClient) -> Self {
        archives.timeout = PAGE_TIMEOUT;
        archives.ask_again_at(Time::ZERO);
        Self { shard, archives, reading: None, silences: 0 }
    }

    /// Asks for the next page if that is due, and says when it will be due again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        if self.archives.is_overdue(io.now()) {
            self.silences += 1;
            if self.reading.is_some() && self.silences <= SILENCES_MAX {
                self.archives.ask_again_at(Time::ZERO);
            } else {
                self.reading = None;
            }
        }
        let (index, page) = self.reading.map_or((None, 0), |(position, page)| (Some(position.index), page));
        self.archives.poll(io, |_| ArchiveMessage::GetCheckpoint { shard: self.shard, index, page })
    }

    /// Whether to apply this page. Page 0 means that whatever was loaded so far must be dropped first.
    pub fn accepts(&mut self, from: NodeId, shard: Shard, page: &CheckpointPage) -> bool {
        let expected = match self.reading {
            Some((reading, next)) if reading == page.position => next,
            _ => 0,
        };
        let accepted = Some(from) == self.archives.current() && shard == self.shard && page.page == expected;
        if accepted {
            (self.reading, self.silences) = (Some((page.position, expected + 1)), 0);
            self.archives.ask_again_at(Time::ZERO);
        }
        accepted
    }
}
