//! Keeping a shard current: a checkpoint, then deltas, from any archive.

use std::{sync::Arc, time::Duration};

use keelhaul_protocol::{
    Fatal, Io, NodeId, ReplicaClient, Report, Shard, Time,
    archive::{ArchiveMessage, Delta},
    chain::Fork,
    log::LogIndex,
    settlement::BatchNumber,
    timing::Patience,
};
use keelhaul_speculation::{CheckpointLoader, Loaded};
use keelhaul_state::State;

use super::{pass::Helpers, versioned_shard::VersionedShard};

/// Speculation bears stale state well, and messages are expensive.
const DELTA_PERIOD: Duration = Duration::from_millis(30);
/// A reply this large suggests that more is waiting.
const BEHIND_BYTES: usize = 128 << 10;
/// An archive with nothing new is silent too, so moving on is routine.
const DELTA_TIMEOUT: Duration = Duration::from_millis(400);
/// An archive keeps deltas for 5 s after they were last asked for.
const PIN_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct ShardFollower {
    archives: ReplicaClient,
    /// The archive that it returns to, so that the executors stay spread over them.
    preferred: Option<NodeId>,
    /// The archive that last fed it, and so has pinned what follows, and when it was last reminded of that.
    pin: Option<(NodeId, Time)>,
    patience: Patience,
    /// How far an archive that keeps up last said it has come.
    pub archived: LogIndex,
    loader: Option<CheckpointLoader>,
    shard: VersionedShard,
    /// The last batch that an archive said has its root.
    pub rooted: BatchNumber,
    /// When a page or a delta last came.
    pub fed_at: Time,
    /// Whether its shards are hashed without a thread.
    pub is_simulated: bool,
    /// They serve each shard that it loads.
    pub helpers: Arc<Helpers>,
}

impl ShardFollower {
    pub fn new(shard: Shard, mut archives: ReplicaClient) -> Self {
        archives.timeout = DELTA_TIMEOUT;
        archives.ask_again_at(Time::ZERO);
        Self {
            loader: Some(CheckpointLoader::new(shard, archives.clone(), true, Time::ZERO)),
            preferred: archives.current(),
            pin: None,
            patience: Patience::default(),
            archived: LogIndex(0),
            archives,
            shard: VersionedShard::new(State::genesis(shard), Default::default(), BatchNumber(0), true),
            rooted: BatchNumber(0),
            fed_at: Time::ZERO,
            is_simulated: true,
            helpers: Arc::default(),
        }
    }

    /// Drops the state, and loads `shard` afresh.
    pub fn reload(&mut self, shard: Shard) {
        *self = Self {
            preferred: self.preferred,
            fed_at: self.fed_at,
            is_simulated: self.is_simulated,
            helpers: self.helpers.clone(),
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

    pub fn on_page(&mut self, from: NodeId, page: ArchiveMessage, now: Time) -> Result<(), Fatal> {
        let Some(loader) = &mut self.loader else { return Ok(()) };
        loader.is_simulated = self.is_simulated;
        let loaded = loader.receive(from, page, now)?;
        self.fed_at = self.fed_at.max(loader.progressed_at);
        if let Some(Loaded { state, position, .. }) = loaded {
            tracing::info!(shard = state.shard().index, seq = position.seq.0, "loaded a checkpoint");
            self.shard = VersionedShard::new(state, position, self.rooted, self.is_simulated);
            self.shard.helpers = self.helpers.clone();
            (self.loader, self.pin) = (None, Some((from, now)));
            self.archives.choose(from);
        }
        Ok(())
    }

    pub fn report(&self) -> Report {
        self.loader.iter().fold(Report::healthy(), |report, loader| loader.report(report))
    }

    pub fn on_deltas(
        &mut self,
        from: NodeId,
        shard: Shard,
        after: LogIndex,
        deltas: &[Delta],
        now: Time,
    ) -> Result<(), Fork> {
        if self.loaded().is_none_or(|held| (held.shard(), held.received().index) != (shard, after)) {
            return Ok(());
        }
        if deltas.is_empty() {
            let source = self.pin.take().map_or(from, |(archive, _)| archive);
            self.archives.choose(source);
            self.archives.ask_again_at(now);
            if source == from {
                self.reload(shard);
            }
            return Ok(());
        }
        self.pin = Some((from, now));
        if self.shard.is_full() {
            return Ok(());
        }
        for delta in deltas {
            let head = self.shard.received();
            head.hash.ensure_same(delta.previous, head.index)?;
            self.shard.push(delta, now);
        }
        self.shard.note();
        let bytes: usize = deltas.iter().map(|delta| delta.writes.bytes().len()).sum();
        self.archives.ask_again_at(if bytes > BEHIND_BYTES { now } else { now + DELTA_PERIOD });
        self.patience.on_reply(now - std::mem::replace(&mut self.fed_at, now));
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
        let (shard, after) = (self.shard(), self.shard.received().index);
        if self.shard.is_full() {
            if let Some((archive, _)) = self.pin.filter(|&(_, at)| io.now() >= at + PIN_PERIOD) {
                io.send(archive, ArchiveMessage::GetDeltas { shard, after }.into());
                self.pin = Some((archive, io.now()));
            }
            // Hashing makes room, and that keeps the executor awake.
            return Time::MAX;
        }
        if self.archives.is_overdue(io.now()) && self.archived > after {
            self.patience.on_timeout(DELTA_TIMEOUT);
        }
        self.archives.timeout = self.patience.timeout(DELTA_TIMEOUT);
        self.archives.poll(io, |_| ArchiveMessage::GetDeltas { shard, after })
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Date, Write};
    use keelhaul_protocol::{Message, Role, Topology, archive::Position};

    use super::*;

    const ARCHIVES: [NodeId; 2] =
        [NodeId { role: Role::Archive, index: 0 }, NodeId { role: Role::Archive, index: 1 }];

    /// The time, and who was asked for deltas.
    struct Asked(Time, Vec<NodeId>);

    impl Io for Asked {
        fn now(&self) -> Time {
            self.0
        }

        fn send(&mut self, to: NodeId, message: Message) {
            self.1
                .extend(matches!(message, Message::Archive(ArchiveMessage::GetDeltas { .. })).then_some(to));
        }

        fn random(&mut self) -> u64 {
            0
        }
    }

    fn loaded_from_first() -> ShardFollower {
        let topology = Topology { nodes: ARCHIVES.into(), ..Topology::default() };
        let mut follower =
            ShardFollower::new(Shard::WHOLE, ReplicaClient::new(ARCHIVES[0], Role::Archive, &topology));
        (follower.loader, follower.pin) = (None, Some((ARCHIVES[0], Time::ZERO)));
        follower
    }

    #[test]
    fn one_that_is_too_busy_for_deltas_keeps_them_pinned() {
        let (mut follower, mut io) = (loaded_from_first(), Asked(Time::ZERO, Vec::new()));
        let end = Position { index: LogIndex(1), ..Position::default() };
        let writes = std::iter::repeat_n(Write::Date(Date(1)), 3_000_000).collect();
        let deltas = [Delta { previous: Default::default(), end, writes }];
        follower.on_deltas(ARCHIVES[0], Shard::WHOLE, LogIndex(0), &deltas, io.0).unwrap();
        assert!(follower.shard.is_full());
        for tenth in 0..=100 {
            io.0 = Duration::from_millis(100) * tenth;
            follower.poll(&mut io);
        }
        assert_eq!(io.1, [ARCHIVES[0]; 10]);
    }

    #[test]
    fn it_loads_afresh_only_if_the_archive_that_fed_it_lacks_the_deltas_too() {
        let mut follower = loaded_from_first();
        for (archive, is_kept) in [(ARCHIVES[1], true), (ARCHIVES[0], false)] {
            follower.on_deltas(archive, Shard::WHOLE, LogIndex(0), &[], Time::ZERO).unwrap();
            assert_eq!(follower.loaded().is_some(), is_kept);
        }
    }
}
