//! Pulling in blocks: from a resolver, or from another archive that is ahead.
//!
//! A *block* is an entry of the log once it is executed: its transactions, their results and their writes. Every
//! source has the same blocks, so it does not matter which one answers.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Block},
    log::LogIndex,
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
}

impl BlockFetcher {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { resolvers: ReplicaClient::new(id, Role::Resolver, topology), delivered_at: Time::ZERO }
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
        if blocks.is_empty() && from.role == Role::Resolver {
            ask_peer(stored, peers, io);
        }
        blocks.retain(|block| block.index > stored);
        let after = match (blocks.first(), blocks.last()) {
            (Some(first), Some(last)) if first.index == stored.next() => last.index,
            _ => return Vec::new(),
        };
        let took = io.now() - std::mem::replace(&mut self.delivered_at, io.now());
        self.resolvers.timeout = (took * TIMEOUT_FACTOR).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
        self.resolvers.choose(from);
        self.resolvers.ask_again_at(io.now() + self.resolvers.timeout);
        if peers.statuses().any(|(peer, status)| peer == from && status.stored.index > after) {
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
            self.resolvers.timeout = TIMEOUT_MAX;
            self.resolvers.send(io, |_| ArchiveMessage::GetBlocks { after: stored });
            ask_peer(stored, peers, io);
        }
        self.resolvers.next_wake(now)
    }
}

fn ask_peer(after: LogIndex, peers: &Peers, io: &mut dyn Io) {
    if let Some(peer) = peers.pick(|peer| peer.stored.index > after, io) {
        io.send(peer, ArchiveMessage::GetBlocks { after }.into());
    }
}
