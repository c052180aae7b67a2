//! Asking for the state root of a batch that lacks it: from the executors, or from a peer that has checked some of it or finished it.
//!
//! Executors send their shards' roots unasked, so this matters only when a message was lost or a node was away.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup},
    settlement::BatchNumber,
    timing::Periodic,
};

use crate::{peers::Peers, storage::batches::HEADERS_MAX};

/// How often a peer that has finished more headers is asked for them.
const HEADERS_PERIOD: Duration = Duration::from_millis(50);
/// How long a batch waits for its roots before all executors are asked, and between two such requests.
const ROOTS_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct RootCollector {
    executors: Vec<NodeId>,
    /// The batch that waits for its root.
    awaited: Option<BatchNumber>,
    headers_timer: Periodic,
    ask_executors_at: Time,
}

impl RootCollector {
    pub fn new(topology: &Topology) -> Self {
        Self {
            executors: topology.of(Role::Executor).collect(),
            awaited: None,
            headers_timer: Periodic::new(HEADERS_PERIOD),
            ask_executors_at: Time::ZERO,
        }
    }

    /// Asks for the root of the oldest batch that lacks it, if that has waited too long.
    pub fn advance(&mut self, awaited: Option<BatchNumber>, peers: &Peers, io: &mut dyn Io) {
        if self.awaited != awaited {
            self.awaited = awaited;
            self.ask_executors_at = io.now() + ROOTS_TIMEOUT;
        }
        let Some(from) = awaited else { return };
        if io.now() >= self.ask_executors_at {
            io.send_each(peers.statuses().map(|(peer, _)| peer), ArchiveMessage::GetRoots(from));
        }
        if let Some(peer) = peers.pick(|peer| peer.rooted >= from, io)
            && self.headers_timer.due(io.now())
        {
            let lookup = Lookup::Headers { from, limit: HEADERS_MAX };
            io.send(peer, ArchiveMessage::Lookup { id: from.0, lookup }.into());
        }
        // Even a peer that is ahead may have nothing but a damaged copy.
        self.ask_executors(from, io);
    }

    /// Asks all executors for their roots, unless they were asked lately.
    pub fn ask_executors(&mut self, batch: BatchNumber, io: &mut dyn Io) {
        if io.now() >= self.ask_executors_at {
            self.ask_executors_at = io.now() + ROOTS_TIMEOUT;
            self.executors
                .iter()
                .for_each(|&executor| io.send(executor, ArchiveMessage::GetRoots(batch).into()));
        }
    }
}
