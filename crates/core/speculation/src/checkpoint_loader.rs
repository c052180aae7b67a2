//! Fetching a checkpoint from an archive, a page at a time.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, Shard, Time,
    archive::{ArchiveMessage, CheckpointPage, Position},
};

use crate::Rotation;

/// Long enough for an archive that is serving every executor at once.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks for the pages of one checkpoint in order, and moves to the next archive when one is silent.
#[derive(Debug)]
pub struct CheckpointLoader {
    shard: Shard,
    archives: Rotation,
    /// The checkpoint being read, and the page that comes next.
    reading: Option<(Position, u32)>,
    asked: Option<Time>,
    /// Requests in a row that went unanswered.
    silences: u32,
}

impl CheckpointLoader {
    /// A loader that will ask the chosen archive first.
    pub fn new(shard: Shard, archives: Rotation) -> Self {
        Self { shard, archives, reading: None, asked: None, silences: 0 }
    }

    /// Asks for the next page if that is due, and says when it will be due again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        match self.asked {
            Some(asked) if now < asked + PAGE_TIMEOUT => return asked + PAGE_TIMEOUT,
            Some(_) => self.silences += 1,
            None => {}
        }
        // Another archive's checkpoint is another checkpoint, so one half read is not given up lightly.
        if self.silences > if self.reading.is_some() { 3 } else { 0 } {
            self.archives.turn();
            (self.reading, self.silences) = (None, 0);
        }
        let (index, page) = self.reading.map_or((None, 0), |(position, page)| (Some(position.index), page));
        io.send(
            self.archives.current(),
            ArchiveMessage::GetCheckpoint { shard: self.shard, index, page }.into(),
        );
        self.asked = Some(now);
        now + PAGE_TIMEOUT
    }

    /// Whether to apply this page. Page 0 means that whatever was loaded so far must be dropped first.
    pub fn accepts(&mut self, from: NodeId, shard: Shard, page: &CheckpointPage) -> bool {
        let expected = match self.reading {
            Some((reading, next)) if reading == page.position => next,
            _ => 0,
        };
        let accepted = from == self.archives.current() && shard == self.shard && page.page == expected;
        if accepted {
            (self.reading, self.asked, self.silences) = (Some((page.position, expected + 1)), None, 0);
        }
        accepted
    }
}
