//! Pulling in blocks: from a resolver, or from another archive that is ahead.
//!
//! A *block* is an entry of the log once it is executed: its transactions, their results and their writes. Every
//! source has the same blocks, so it does not matter which one answers.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Block},
    log::LogIndex,
    timing::{FAR_BEHIND_ENTRIES, FAR_BEHIND_TIMEOUT, Patience},
};

use crate::peers::Peers;

/// A source of blocks may bring nothing for this many times as long as its last blocks took, before the next is asked.
const TIMEOUT_FACTOR: u32 = 4;
/// Brokers that lose a gateway wait for the archives to tell them their results, and a resolver may be lost with it.
const TIMEOUT_MIN: Duration = Duration::from_millis(30);
const TIMEOUT_MAX: Duration = Duration::from_millis(150);

pub(crate) struct BlockFetcher {
    resolvers: ReplicaClient,
    pub delivered_at: Time,
    /// What the latest request was for.
    asked_after: LogIndex,
    patience: Patience,
    /// How far the peers had come when any was last heard. Their heartbeats may be queued behind their blocks.
    furthest: LogIndex,
    /// The peer whose answer is awaited.
    asked_peer: Option<NodeId>,
}

impl BlockFetcher {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let (delivered_at, asked_after, patience, furthest, asked_peer) = Default::default();
        let resolvers = ReplicaClient::new(id, Role::Resolver, topology);
        Self { resolvers, delivered_at, asked_after, patience, furthest, asked_peer }
    }

    /// Returns those of the blocks that follow `stored`, and asks for the next ones, which travel while these
    /// are stored.
    pub fn on_blocks(
        &mut self,
        from: NodeId,
        mut blocks: Vec<Block>,
        stored: LogIndex,
        peers: &Peers,
        io: &mut dyn Io,
    ) -> Vec<Block> {
        // A resolver that has dropped the blocks has done so because some archive holds them.
        if blocks.is_empty() && from.role == Role::Resolver && self.asked_peer.is_none() {
            self.ask_peer(stored, peers, io);
        } else if blocks.is_empty() && self.asked_peer.take_if(|peer| *peer == from).is_some() {
            // Its link is free, so another may be asked soon.
            self.patience = Patience::default();
            self.resolvers.ask_again_at(io.now() + TIMEOUT_MAX);
        }
        // To go on from the answers to an earlier request too would have every block come twice from then on.
        let is_awaited = blocks.first().is_some_and(|first| first.index > self.asked_after);
        blocks.retain(|block| block.index > stored);
        if blocks.first().is_some_and(|first| first.index != stored.next()) {
            return Vec::new();
        }
        let took = io.now() - self.delivered_at;
        if !blocks.is_empty() {
            self.delivered_at = io.now();
        }
        if !is_awaited {
            return blocks;
        }
        let after = blocks.last().map_or(stored, |last| last.index);
        self.patience.on_reply(took);
        self.begin_request((took * TIMEOUT_FACTOR).clamp(TIMEOUT_MIN, TIMEOUT_MAX), after, peers);
        self.resolvers.choose(from);
        self.resolvers.ask_again_at(io.now() + self.resolvers.timeout);
        let has_more = peers.statuses().any(|(peer, status)| peer == from && status.stored.index > after);
        self.asked_peer = has_more.then_some(from);
        if has_more {
            io.send(from, ArchiveMessage::GetBlocks { after }.into());
        } else {
            self.resolvers.send(io, |_| ArchiveMessage::GetBlocks { after });
        }
        io.flush();
        blocks
    }

    /// Turns to other sources if none has delivered, and says when to look again.
    pub fn advance(&mut self, stored: LogIndex, peers: &Peers, io: &mut dyn Io) -> Time {
        let now = io.now();
        if self.resolvers.is_due(now) {
            if self.asked_peer.is_some() {
                self.patience.on_timeout(self.resolvers.timeout);
            }
            self.begin_request(TIMEOUT_MAX, stored, peers);
            self.resolvers.send(io, |_| ArchiveMessage::GetBlocks { after: stored });
            self.ask_peer(stored, peers, io);
        }
        self.resolvers.next_wake(now)
    }

    fn begin_request(&mut self, usual_timeout: Duration, after: LogIndex, peers: &Peers) {
        self.furthest = peers.statuses().map(|(_, it)| it.stored.index).max().unwrap_or(self.furthest);
        if self.furthest.0 > after.0 + FAR_BEHIND_ENTRIES {
            self.patience.raise_to(FAR_BEHIND_TIMEOUT);
        }
        (self.asked_after, self.resolvers.timeout) = (after, self.patience.timeout(usual_timeout));
    }

    fn ask_peer(&mut self, after: LogIndex, peers: &Peers, io: &mut dyn Io) {
        self.asked_peer = peers.pick(|peer| peer.stored.index > after, io);
        io.send_each(self.asked_peer, ArchiveMessage::GetBlocks { after });
    }
}
