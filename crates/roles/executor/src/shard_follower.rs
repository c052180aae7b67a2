//! Keeping a shard current: a checkpoint, then deltas, from any archive.

use std::time::Duration;

use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Shard, Time,
    archive::{ArchiveMessage, CheckpointPage, Delta},
    chain::Fork,
    log::LogIndex,
};
use keelhaul_speculation::CheckpointLoader;

use super::versioned_shard::VersionedShard;

/// Speculation bears stale state well, and messages are expensive.
const DELTA_PERIOD: Duration = Duration::from_millis(30);
/// A reply this large suggests that more is waiting.
const BEHIND_BYTES: usize = 128 << 10;
/// An archive with nothing new is silent too, so moving on is routine.
const DELTA_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) struct ShardFollower {
    archives: ReplicaClient,
    /// The archive that it returns to, so that the executors stay spread over them.
    preferred: Option<NodeId>,
    loader: Option<CheckpointLoader>,
    shard: VersionedShard,
    /// When a page or a delta last came.
    pub fed_at: Time,
    /// Whether its shards are hashed without a thread.
    pub is_simulated: bool,
}

impl ShardFollower {
    pub fn new(shard: Shard, mut archives: ReplicaClient) -> Self {
        archives.timeout = DELTA_TIMEOUT;
        archives.ask_again_at(Time::ZERO);
        Self {
            loader: Some(CheckpointLoader::new(shard, archives.clone())),
            preferred: archives.current(),
            archives,
            shard: VersionedShard::new(shard, Default::default(), true),
            fed_at: Time::ZERO,
            is_simulated: true,
        }
    }

    /// Drops the state, and loads `shard` afresh.
    pub fn reload(&mut self, shard: Shard) {
        *self = Self {
            preferred: self.preferred,
            fed_at: self.fed_at,
            is_simulated: self.is_simulated,
            ..Self::new(shard, self.archives.clone())
        };
    }

    pub fn shard(&self) -> Shard {
        self.shard.shard()
    }

    pub fn archives(&self) -> &[NodeId] {
        self.archives.nodes()
    }

    /// The shard, once it is loaded.
    pub fn loaded(&self) -> Option<&VersionedShard> {
        self.loader.is_none().then_some(&self.shard)
    }

    pub fn loaded_mut(&mut self) -> Option<&mut VersionedShard> {
        self.loader.is_none().then_some(&mut self.shard)
    }

    pub fn on_page(&mut self, from: NodeId, shard: Shard, page: &CheckpointPage, now: Time) {
        if !self.loader.as_mut().is_some_and(|loader| loader.accepts(from, shard, page)) {
            return;
        }
        self.fed_at = now;
        if page.page == 0 {
            self.shard = VersionedShard::new(shard, page.position, self.is_simulated);
        }
        self.shard.load(page.writes.iter());
        if page.last {
            tracing::info!(shard = shard.index, seq = page.position.seq.0, "loaded a checkpoint");
            self.loader = None;
            self.archives.choose(from);
        }
    }

    pub fn on_deltas(
        &mut self,
        from: NodeId,
        shard: Shard,
        after: LogIndex,
        deltas: &[Delta],
        now: Time,
    ) -> Result<(), Fork> {
        if self.loaded().is_none_or(|held| (held.shard(), held.head().index) != (shard, after)) {
            return Ok(());
        }
        if deltas.is_empty() {
            self.archives.choose(from);
            self.reload(shard);
            return Ok(());
        }
        for delta in deltas {
            let head = self.shard.head();
            head.hash.ensure_same(delta.previous, head.index)?;
            self.shard.push(delta, now);
        }
        let bytes: usize = deltas.iter().map(|delta| delta.writes.bytes().len()).sum();
        self.archives.ask_again_at(if bytes > BEHIND_BYTES { now } else { now + DELTA_PERIOD });
        self.fed_at = now;
        Ok(())
    }

    /// Asks this archive next.
    pub fn choose(&mut self, archive: NodeId) {
        self.archives.choose(archive);
    }

    /// Goes back to the usual archive, which may have returned.
    pub fn return_to_preferred(&mut self) {
        if let Some(archive) = self.preferred {
            self.archives.choose(archive);
        }
    }

    /// Asks for what comes next if that is due, and says when it will be due again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        if let Some(loader) = &mut self.loader {
            return loader.poll(io);
        }
        if self.shard.is_full() {
            // Hashing makes room, and that keeps the executor awake.
            return Time::MAX;
        }
        let (shard, after) = (self.shard(), self.shard.head().index);
        self.archives.poll(io, |_| ArchiveMessage::GetDeltas { shard, after })
    }
}
