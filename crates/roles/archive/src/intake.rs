//! Pulling in what the log brings: blocks from resolvers, roots from executors, and either from peers.

use std::time::Duration;

use keelhaul_protocol::{
    Fatal, Io, NodeId, Role, Time,
    archive::{ArchiveMessage, Block, Lookup},
    log::LogIndex,
    settlement::BatchNumber,
};

use crate::{Archive, peers, send, store::batches::HEADERS_MAX};

/// How long a source of blocks may bring nothing before the next is asked.
const BLOCKS_PATIENCE: Duration = Duration::from_millis(150);
/// How often a peer that has finished more headers is asked for them.
const HEADERS_PATIENCE: Duration = Duration::from_millis(50);
/// How long a batch waits for its roots before all executors are asked, and between two such calls.
const ROOTS_PATIENCE: Duration = Duration::from_millis(500);

/// Whom the archive asks, and when it asks next.
#[derive(Default)]
pub(crate) struct Intake {
    /// Picks the resolver. It moves on only when one fails to deliver.
    resolver_turn: usize,
    peer_turn: usize,
    blocks_due: Time,
    /// The batch that waits for its root.
    awaited: Option<BatchNumber>,
    headers_due: Time,
    roots_due: Time,
}

impl Intake {
    /// Archives start on different resolvers.
    pub fn new(id: NodeId) -> Self {
        Self { resolver_turn: id.index.into(), ..Self::default() }
    }
}

impl Archive {
    pub(crate) fn receive_blocks(
        &mut self,
        from: NodeId,
        mut blocks: Vec<Block>,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        let stored = self.store.position().index;
        if blocks.is_empty() && from.role == Role::Archive {
            self.repair.want_checkpoint(from, stored, io);
        } else if blocks.is_empty() {
            self.ask_peer_for_blocks(stored, io);
        }
        blocks.retain(|block| block.index > stored);
        let Some(last) = blocks.last().filter(|_| blocks[0].index == stored.next()) else { return Ok(()) };
        // The next blocks travel while these are stored.
        let after = last.index;
        self.intake.blocks_due = io.now() + BLOCKS_PATIENCE;
        if from.role == Role::Resolver || self.peers.that(|peer| peer.stored.index > after).contains(&from) {
            send(io, from, ArchiveMessage::WantBlocks { after });
        } else {
            self.ask_resolver_for_blocks(after, io);
        }
        io.flush();
        self.store.append(&mut self.files, blocks, io.now())
    }

    /// Turns to other sources if none has delivered, and says when to look again.
    pub(crate) fn chase_blocks(&mut self, io: &mut dyn Io) -> Time {
        if io.now() >= self.intake.blocks_due {
            let stored = self.store.position().index;
            self.intake.blocks_due = io.now() + BLOCKS_PATIENCE;
            self.intake.resolver_turn += 1;
            self.ask_resolver_for_blocks(stored, io);
            self.ask_peer_for_blocks(stored, io);
        }
        self.intake.blocks_due
    }

    fn ask_resolver_for_blocks(&mut self, after: LogIndex, io: &mut dyn Io) {
        let resolvers: Vec<_> = self.topology.of(Role::Resolver).collect();
        if let Some(resolver) = peers::in_turn(&resolvers, self.intake.resolver_turn) {
            send(io, resolver, ArchiveMessage::WantBlocks { after });
        }
    }

    fn ask_peer_for_blocks(&mut self, after: LogIndex, io: &mut dyn Io) {
        let ahead = self.peers.that(|peer| peer.stored.index > after);
        if let Some(peer) = peers::in_turn(&ahead, io.random() as usize) {
            send(io, peer, ArchiveMessage::WantBlocks { after });
        }
    }

    /// Asks for the root of the oldest batch that has waited too long for it.
    pub(crate) fn chase_roots(&mut self, io: &mut dyn Io) {
        let (now, awaited) = (io.now(), self.store.batches.unrooted());
        let ahead = self.peers.that(|peer| Some(peer.rooted) >= awaited);
        if self.intake.awaited != awaited {
            self.intake.awaited = awaited;
            self.intake.roots_due = now + ROOTS_PATIENCE;
        }
        let Some(from) = awaited else { return };
        if let Some(peer) =
            peers::in_turn(&ahead, self.intake.peer_turn).filter(|_| now >= self.intake.headers_due)
        {
            self.intake.peer_turn += 1;
            self.intake.headers_due = now + HEADERS_PATIENCE;
            let lookup = Lookup::Headers { from, limit: HEADERS_MAX };
            send(io, peer, ArchiveMessage::Lookup { id: from.0, lookup });
        }
        // Even a peer that is ahead may have nothing but a damaged copy.
        self.want_roots(from, io);
    }

    /// Asks all executors for their roots, unless they were asked lately.
    pub(crate) fn want_roots(&mut self, batch: BatchNumber, io: &mut dyn Io) {
        if io.now() >= self.intake.roots_due {
            self.intake.roots_due = io.now() + ROOTS_PATIENCE;
            self.tell(&[Role::Executor], &ArchiveMessage::WantRoots(batch), io);
        }
    }
}
