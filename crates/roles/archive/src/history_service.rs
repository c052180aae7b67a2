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
    files::Files,
    peers::{self, Peers, send},
    reader,
    records::ReadError,
    storage::Storage,
};

/// Each read of the newest blocks also decodes some that were read before, so they are left to gather.
const FEED_PERIOD: Duration = Duration::from_millis(50);
/// How long a peer may take to answer from its store before the next is asked.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct HistoryService {
    pub historian: Historian,
    feed_timer: Periodic,
    /// What a peer was last asked for, and when to ask the next.
    asked: (Seq, Time),
    peer_turn: usize,
}

impl HistoryService {
    pub fn new(id: NodeId, destination: Destination, slot: Duration) -> Self {
        Self {
            historian: Historian::new(destination, id.index, slot),
            feed_timer: Periodic::new(FEED_PERIOD),
            asked: (Seq(0), Time::ZERO),
            peer_turn: 0,
        }
    }

    /// Whether a lookup is for the historian, and not for the archive's own files.
    pub fn takes(&self, lookup: &Lookup, storage: &Storage) -> bool {
        match *lookup {
            Lookup::Entries { from, .. } => from <= storage.floor().seq && !self.historian.lacks(from),
            Lookup::Statement(_) => true,
            Lookup::Reference { .. } | Lookup::Skip { .. } => self.historian.can_answer(lookup),
            _ => false,
        }
    }

    /// Gives the historian some of what it wants, and says when there may be more.
    pub fn feed(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        peers: &Peers,
        io: &mut dyn Io,
    ) -> Result<Time, ReadError> {
        let now = io.now();
        self.historian.set_newest(storage.position().seq);
        let Some(wanted) = self.historian.wanted().filter(|&wanted| wanted <= storage.position().seq) else {
            return Ok(Time::MAX);
        };
        // An archive that has lost its disk, and a private store with it, is sent only what its peers have not
        // pruned. They read the rest from their own stores.
        if wanted <= storage.floor().seq {
            return Ok(self.ask_peer(wanted, peers, io));
        }
        if !self.historian.has_questions() && !self.feed_timer.due(now) {
            return Ok(self.feed_timer.next());
        }
        self.historian.feed(reader::bundles(storage, files, wanted, u32::MAX)?, now);
        if self.historian.wanted().is_some_and(|wanted| wanted <= storage.position().seq) {
            self.feed_timer = Periodic::new(FEED_PERIOD);
            return Ok(now);
        }
        Ok(Time::MAX)
    }

    fn ask_peer(&mut self, wanted: Seq, peers: &Peers, io: &mut dyn Io) -> Time {
        let (last_wanted, due) = self.asked;
        if wanted == last_wanted && io.now() < due {
            return due;
        }
        self.peer_turn += usize::from(wanted == last_wanted);
        self.asked = (wanted, io.now() + PEER_TIMEOUT);
        if let Some(peer) = peers::round_robin(&peers.others, self.peer_turn) {
            let lookup = Lookup::Entries { from: wanted, limit: u32::MAX, min_seq: wanted };
            send(io, peer, ArchiveMessage::Lookup { id: wanted.0, lookup });
        }
        self.asked.1
    }

    /// Lets the historian work, sends its answers, and says when to be called again. It stores nothing after
    /// `backed_up`, which a recovery could lose.
    pub fn advance(&mut self, backed_up: Seq, io: &mut dyn Io) -> std::io::Result<Time> {
        let due = self.historian.advance(backed_up, io.now())?;
        for ((asker, id), result) in self.historian.take_answers() {
            send(io, asker, ArchiveMessage::LookupResult { id, result });
        }
        Ok(due)
    }
}
