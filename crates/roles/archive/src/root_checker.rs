//! Hashing the part of the state for which only one executor has voted, from the archive's own checkpoint and writes.
//!
//! An archive has too little memory for a large state. So it takes one *slice* of a shard at a time, and hashes that at
//! every seal that waits. It keeps as many slices as fit for the next batch, and loads the others again.
//!
//! The archives deal the slices out among themselves, and tell each other their hashes. So the work is done once, and all
//! their memories serve. One hashes another's slice only if that one is away, gives no hashes, or disagrees with the executor.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{PARTITIONS, Shard};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    NodeId, Role, Time, Topology,
    archive::{Delta, Position, ShardRoots},
    settlement::BatchNumber,
};
use keelhaul_state::{Commitment, State};

use crate::{
    files::Files,
    peers::Peers,
    records::ReadError,
    scrub::PAUSE,
    server::Range,
    storage::{Storage, root_votes::Doubt},
};

/// A slice has at most about this much of a checkpoint's weight.
const SLICE_WEIGHT: u64 = 256 << 20;
/// The most state that is kept beside the slice at work.
const KEPT_BYTES: u64 = 1536 << 20;
/// The slices are dropped once none has been needed for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A slice is hashed for at most this many batches before the next has its turn.
const RUN_BATCHES: u64 = 128;
/// The writes for one job end once so much has been read, since that is done on the archive's own thread.
const JOB_BYTES: u64 = 1 << 20;
/// An archive's slices go to the next once it has been awaited for this long. Loading one takes a few seconds.
const PEER_TIMEOUT: Duration = Duration::from_secs(15);

/// Which archive checks which parts.
pub(crate) struct Shares<'a> {
    pub id: NodeId,
    pub topology: &'a Topology,
    pub peers: &'a Peers,
}

impl Shares<'_> {
    /// Each shard's parts go to the archives in turn, and those of an archive that cannot check them to the next.
    fn checker_of(&self, part: u16, waits: &BTreeMap<NodeId, Duration>) -> NodeId {
        let archives = Vec::from_iter(self.topology.of(Role::Archive));
        let is_able = |archive| {
            self.peers.statuses().any(|(it, said)| it == archive && said.is_current && said.is_whole)
                && waits.get(&archive).is_none_or(|&wait| wait < PEER_TIMEOUT)
        };
        let in_turn = archives.iter().copied().cycle().skip((part / self.topology.shards).into());
        in_turn.take(archives.len()).find(|&it| it == self.id || is_able(it)).unwrap_or(self.id)
    }

    fn archive_count(&self) -> u16 {
        self.topology.of(Role::Archive).count().max(1) as u16
    }
}

struct Slice {
    state: State,
    commitment: Commitment,
    position: Position,
}

impl Slice {
    /// Applies the next deltas, and gives the roots at each seal after the batch `rooted`.
    fn apply(&mut self, deltas: Vec<Delta>, rooted: BatchNumber) -> Vec<ShardRoots> {
        let mut roots = Vec::new();
        for Delta { end, writes, .. } in deltas {
            self.state.apply_all(writes.iter().inspect(|write| self.commitment.touch(write)));
            if end.batch > self.position.batch.max(rooted) {
                self.commitment.update(&self.state);
                roots.push(ShardRoots {
                    batch: end.batch,
                    log_hash: end.hash,
                    shard: self.state.shard(),
                    partitions: self.commitment.partition_roots(),
                    catalog: self.commitment.catalog_root(),
                });
            }
            self.position = end;
        }
        roots
    }
}

pub(crate) struct RootChecker {
    task: Task<Result<(Slice, Vec<ShardRoots>), ReadError>>,
    /// Those that the task does not have. The last was the latest at work.
    slices: Vec<Slice>,
    /// The batch at which that one's turn ends.
    goal: BatchNumber,
    worked_at: Time,
    /// After damage, nothing is tried before this.
    retry_at: Time,
    /// How long batches have waited for each other archive since it last gave a new hash.
    waits: BTreeMap<NodeId, Duration>,
    looked_at: Time,
    pub load_count: u64,
}

impl RootChecker {
    pub fn new(files: &Files) -> Self {
        let (slices, goal, worked_at, retry_at, waits, looked_at, load_count) = Default::default();
        let task = Task::new("root-checker", files.disk.is_simulated());
        Self { task, slices, goal, worked_at, retry_at, waits, looked_at, load_count }
    }

    /// Works towards the root that the oldest unfinished batch waits for, and gives those that it has found.
    pub fn advance(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        shares: &Shares<'_>,
        now: Time,
    ) -> Result<Vec<ShardRoots>, ReadError> {
        self.step(storage, files, shares, now).inspect_err(|_| self.retry_at = now + PAUSE)
    }

    /// Notes that another archive has given a new hash.
    pub fn note_progress(&mut self, peer: NodeId) {
        self.waits.remove(&peer);
    }

    /// When it should next be advanced.
    pub fn due(&self, now: Time) -> Time {
        self.task.due(now)
    }

    fn step(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        shares: &Shares<'_>,
        now: Time,
    ) -> Result<Vec<ShardRoots>, ReadError> {
        if let Some((slice, roots)) = self.task.poll(now).transpose()? {
            self.slices.push(slice);
            self.worked_at = now;
            // What is wanted next is known only once these are counted.
            if !roots.is_empty() {
                return Ok(roots);
            }
        }
        let is_idle = !self.task.is_busy() && now >= self.worked_at + IDLE_TIMEOUT;
        self.slices.retain(|slice| !is_idle && slice.position.index >= storage.writes_floor);
        if !self.task.is_busy()
            && let Some((batch, part)) = self.wanted(storage, shares, now)
            && now >= self.retry_at
        {
            // Each slice takes about a batch's time to load. A copy that returns meanwhile must not wait behind that.
            let usual_lag = 1 + storage.checkpoints.weight / SLICE_WEIGHT;
            self.task.set_late(storage.position().batch.0 > batch.0 + usual_lag);
            let shard_count = shares.topology.shards;
            let shard = slice_of(part, shard_count, shares.archive_count(), storage.checkpoints.weight);
            match self.take_slice(shard, batch, storage.position().batch) {
                Some(slice) => self.hash(slice, storage, files)?,
                None => self.load(shard, storage, files),
            }
        }
        Ok(Vec::new())
    }

    /// The oldest unfinished batch, and a part of it that this archive should hash.
    fn wanted(&mut self, storage: &Storage, shares: &Shares<'_>, now: Time) -> Option<(BatchNumber, u16)> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        let (batch, doubts) = storage.batches.unconfirmed()?;
        let checker =
            |it: &Doubt| if it.is_disputed { shares.id } else { shares.checker_of(it.part, &self.waits) };
        let first_parts = BTreeMap::from_iter(doubts.iter().rev().map(|it| (checker(it), it.part)));
        for &peer in first_parts.keys().filter(|&&it| it != shares.id) {
            *self.waits.entry(peer).or_default() += elapsed;
        }
        Some((*batch, *first_parts.get(&shares.id)?))
    }

    /// The slice whose turn is not over, or else the `wanted` one, if it is kept from before the batch.
    fn take_slice(&mut self, wanted: Shard, batch: BatchNumber, sealed: BatchNumber) -> Option<Slice> {
        self.slices.pop_if(|slice| slice.position.batch < self.goal && batch <= self.goal).or_else(|| {
            self.goal = sealed.min(BatchNumber(batch.0 + RUN_BATCHES));
            let place = self.slices.iter().position(|slice| slice.state.shard() == wanted)?;
            Some(self.slices.remove(place)).filter(|slice| slice.position.batch < batch)
        })
    }

    /// Nothing pins the checkpoint. It is replaced only after more batches were finished, and the next try takes the new one.
    fn load(&mut self, shard: Shard, storage: &Storage, files: &Files) {
        tracing::info!(shard.index, shard.count, "loading state to check a root that only one executor gave");
        self.load_count += 1;
        let mut kept_bytes = 0;
        let evicted = Vec::from_iter(self.slices.extract_if(.., |slice| {
            kept_bytes += slice.state.used_bytes();
            kept_bytes > KEPT_BYTES
        }));
        let (manifest, mut files) = (storage.checkpoints.newest.clone(), files.share());
        self.task.start(async move {
            drop(evicted);
            let state = manifest.read_state(shard, 0, &mut files)?;
            Ok((Slice { state, commitment: Commitment::new(shard), position: manifest.position }, Vec::new()))
        });
    }

    fn hash(&mut self, mut slice: Slice, storage: &Storage, files: &mut Files) -> Result<(), ReadError> {
        let (mut ranges, mut end, limit) = (Vec::new(), slice.position, files.read_bytes + JOB_BYTES);
        while end.batch < self.goal && files.read_bytes < limit {
            let next = Range::after(storage, files, end.index)?.expect("the goal is sealed");
            end = next.end();
            ranges.push(next);
        }
        let rooted = storage.batches.rooted();
        self.task.start(async move {
            let shard = slice.state.shard();
            let roots =
                slice.apply(ranges.into_iter().flat_map(|it| it.into_deltas(shard)).collect(), rooted);
            Ok((slice, roots))
        });
        Ok(())
    }
}

/// The slice that has a part. It lies within one executor's shard, and one archive's share of that.
fn slice_of(part: u16, shard_count: u16, archive_count: u16, weight: u64) -> Shard {
    let share_count = u64::from(shard_count) * u64::from(archive_count);
    let count =
        weight.div_ceil(SLICE_WEIGHT).max(1).next_multiple_of(share_count).min(PARTITIONS.into()) as u16;
    Shard { index: part % count, count }
}

#[test]
fn a_slice_has_its_part_and_lies_within_that_parts_shard_and_share() {
    for (shard_count, weight) in [(1, 0), (3, 1), (3, 10 * SLICE_WEIGHT), (7, u64::MAX / 2), (100, 1)] {
        let place = |part: u16| (part % shard_count, part / shard_count % 3);
        for part in 0..PARTITIONS {
            let parts = Vec::from_iter(slice_of(part, shard_count, 3, weight).partitions());
            assert!(parts.contains(&part) && parts.iter().all(|&it| place(it) == place(part)));
        }
    }
    assert_eq!(slice_of(7, 3, 1, 10 * SLICE_WEIGHT).count, 12);
}
