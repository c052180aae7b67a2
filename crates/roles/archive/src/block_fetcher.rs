//! Pulling in blocks: from a resolver, or from another archive that is ahead.
//!
//! A *block* is an entry of the log once it is executed: its transactions, their results and their writes. Every
//! source has the same blocks, so it does not matter which one answers.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, Role, Time, Topology,
    archive::{ArchiveMessage, Block},
    log::LogIndex,
};

use crate::peers::{self, Peers, send};

/// A source of blocks may bring nothing for this many times as long as its last blocks took, before the next is asked.
const TIMEOUT_FACTOR: u32 = 4;
/// Brokers that lose a gateway wait for the archives to tell them their results, and a resolver may be lost with it.
const TIMEOUT_MIN: Duration = Duration::from_millis(30);
const TIMEOUT_MAX: Duration = Duration::from_millis(150);

pub(crate) struct BlockFetcher {
    resolvers: Vec<NodeId>,
    /// Picks the resolver that last delivered. It moves on when that one fails to.
    resolver_turn: usize,
    pub delivered_at: Time,
    retry_at: Time,
}

impl BlockFetcher {
    /// Archives start on different resolvers, to share the work of sending.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            resolvers: topology.of(Role::Resolver).collect(),
            resolver_turn: id.index.into(),
            delivered_at: Time::ZERO,
            retry_at: Time::ZERO,
        }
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
        self.retry_at = io.now() + (took * TIMEOUT_FACTOR).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
        if let Some(turn) = self.resolvers.iter().position(|&resolver| resolver == from) {
            self.resolver_turn = turn;
        }
        if from.role == Role::Resolver || peers.matching(|peer| peer.stored.index > after).contains(&from) {
            send(io, from, ArchiveMessage::GetBlocks { after });
        } else {
            self.ask_resolver(after, io);
        }
        io.flush();
        blocks
    }

    /// Turns to other sources if none has delivered, and says when to look again.
    pub fn advance(&mut self, stored: LogIndex, peers: &Peers, io: &mut dyn Io) -> Time {
        if io.now() >= self.retry_at {
            self.retry_at = io.now() + TIMEOUT_MAX;
            self.resolver_turn += 1;
            self.ask_resolver(stored, io);
            ask_peer(stored, peers, io);
        }
        self.retry_at
    }

    fn ask_resolver(&self, after: LogIndex, io: &mut dyn Io) {
        if let Some(resolver) = peers::round_robin(&self.resolvers, self.resolver_turn) {
            send(io, resolver, ArchiveMessage::GetBlocks { after });
        }
    }
}

fn ask_peer(after: LogIndex, peers: &Peers, io: &mut dyn Io) {
    let ahead = peers.matching(|peer| peer.stored.index > after);
    if let Some(peer) = peers::round_robin(&ahead, io.random() as usize) {
        send(io, peer, ArchiveMessage::GetBlocks { after });
    }
}
