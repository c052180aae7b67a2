//! The archive's side of its historian: feeding it, and passing questions and answers between it and the network.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_history::{Destination, Historian};
use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, Lookup},
    timing::Periodic,
};

use crate::{
    block_writer::POLL_PERIOD, files::Files, peers::send, reader, records::ReadError, storage::Storage,
};

/// Each read of the newest blocks also decodes some that were read before, so they are left to gather.
const FEED_PERIOD: Duration = Duration::from_millis(50);

pub(crate) struct HistoryService {
    pub historian: Historian,
    feed_timer: Periodic,
}

impl HistoryService {
    pub fn new(id: NodeId, destination: Destination, slot: Duration) -> Self {
        Self {
            historian: Historian::new(destination, id.index, slot),
            feed_timer: Periodic::new(FEED_PERIOD),
        }
    }

    /// Whether a lookup is for the historian, and not for the archive's own files.
    pub fn takes(&self, lookup: &Lookup, storage: &Storage) -> bool {
        match *lookup {
            Lookup::Entries { from, .. } => from <= storage.floor().seq && !self.historian.lacks(from),
            Lookup::Statement(_) => true,
            Lookup::Skip { .. } => self.historian.can_answer(lookup),
            _ => false,
        }
    }

    /// Gives the historian some of what it wants, and says when there may be more.
    pub fn feed(&mut self, storage: &Storage, files: &mut Files, now: Time) -> Result<Time, ReadError> {
        self.historian.set_held(Seq(storage.floor().seq.0 + 1)..Seq(storage.position().seq.0 + 1));
        let Some(wanted) = self.historian.wanted() else { return Ok(Time::MAX) };
        if !self.historian.is_waiting() && !self.feed_timer.due(now) {
            return Ok(self.feed_timer.next());
        }
        self.historian.feed(reader::bundles(storage, files, wanted, u32::MAX)?)?;
        if self.historian.wanted().is_some() {
            self.feed_timer = Periodic::new(FEED_PERIOD);
            return Ok(now);
        }
        Ok(Time::MAX)
    }

    /// Lets the historian work, sends its answers, and says when to be called again. It stores nothing after
    /// `backed_up`, which a recovery could lose.
    pub fn advance(&mut self, backed_up: Seq, storage: &Storage, io: &mut dyn Io) -> std::io::Result<Time> {
        let due = self.historian.advance(backed_up, |first| storage.range_end(first), io.now())?;
        for ((asker, id), result) in self.historian.take_answers() {
            send(io, asker, ArchiveMessage::LookupResult { id, result });
        }
        let is_starved = self.historian.is_waiting() && self.historian.wanted().is_some();
        Ok(if is_starved { due.min(io.now() + POLL_PERIOD) } else { due })
    }
}
