//! Everything that the archive holds: a checkpoint, the blocks before and after it, and the batches.
//!
//! Blocks are kept in stretches, each a `segment`, and the one that is still growing is the *tail*. The *floor* is
//! where the history that is still kept begins. `batches` makes each batch's header, and `checkpoints` keeps what
//! other nodes are reading.
//!
//! A restart loads the newest checkpoint's manifest and takes in the later blocks again, from its own
//! files, up to the first that is missing or damaged. The rest is fetched like any new block.

pub(crate) mod annexes;
mod batch_ends;
pub(crate) mod batches;
pub(crate) mod checkpoint;
pub(crate) mod checkpoints;
mod moves;
pub(crate) mod pages;
pub mod root_votes;
pub(crate) mod segment;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    time::Duration,
};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Time,
    archive::{ArchiveFile, Block, Position},
    chain::Fork,
    history::ExecutedBundle,
    log::{Command, LogIndex},
    settlement::BatchNumber,
};
use keelhaul_sequencing::{AnnexKey, AnnexKeys, Registry};
use serde::{Deserialize, Serialize};

use self::{
    batches::Batches,
    checkpoint::Manifest,
    checkpoints::Checkpoints,
    moves::Moves,
    segment::{HistoryRecord, Segment, Tail, WritesRecord},
};
use crate::{
    block_writer::POLL_PERIOD,
    closes::Closes,
    files::Files,
    records::{self, Extent},
    settings::Settings,
};

/// Blocks are synced this often, or sooner once they reach [`SYNC_BYTES`].
const SYNC_PERIOD: Duration = Duration::from_millis(250);
/// The most that one fsync should have to write, since the next blocks and other users of the disk wait for it.
pub(crate) const SYNC_BYTES: u64 = 1 << 20;
/// How much of each file a restart reads at a time.
const REPLAY_BYTES: u64 = 1 << 20;
/// How many ends of segments are remembered while they wait for their roots.
const CANDIDATES_MAX: usize = 4;
/// A node takes in a checkpoint about this many times as fast as blocks of the same size.
const CHECKPOINT_ADVANTAGE: u64 = 8;
/// The file that holds the [`Floors`].
const FLOORS: &str = "floors";

/// Where the history and the writes start, so that what was pruned is not taken for lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Floors {
    history: LogIndex,
    writes: LogIndex,
    is_short: bool,
}

/// A block in memory.
pub(crate) struct Recent {
    pub change: WritesRecord,
    /// Its transactions, if it has any.
    pub bundle: Option<ExecutedBundle>,
    batch_ends: Vec<(BatchNumber, Seq, Bytes)>,
}

impl Recent {
    fn size_bytes(&self) -> u64 {
        self.change.size_bytes() + self.bundle.as_ref().map_or(0, ExecutedBundle::size_bytes) as u64
    }
}

pub(crate) struct Storage {
    pub settings: Settings,
    pub annex_keys: AnnexKeys,
    pub registry: Registry,
    pub batches: Batches,
    pub moves: Moves,
    pub closes: Closes,
    pub checkpoints: Checkpoints,
    /// The finished segments that are not pruned, oldest first and without gaps.
    pub finished: VecDeque<Segment>,
    /// The writes of all blocks after this one are kept.
    pub writes_floor: LogIndex,
    /// Whether the history starts too late, because a refill met a hole in the backup.
    pub is_short: bool,
    /// The registry at some ends of segments, where a checkpoint can be taken.
    pub candidates: VecDeque<Registry>,
    pub tail: Tail,
    /// The newest blocks, up to a segment of them. Executors, every gateway's feed and the historian ask for these many
    /// times a second, and to read them from the files would mean waiting for the write that is under way.
    pub recent: VecDeque<Recent>,
    recent_bytes: u64,
    /// The last block that is synced.
    pub durable: LogIndex,
    /// The same once the block writer is idle.
    syncing: LogIndex,
    /// The size of the blocks after that one.
    unsynced_bytes: u64,
    synced_at: Time,
}

impl Storage {
    pub fn open(files: &mut Files, settings: Settings, annex_keys: AnnexKeys, now: Time) -> io::Result<Self> {
        files.block_writer.catch_up(files.disk.as_mut())?;
        let (manifest, registry) = Manifest::load_newest(files)?;
        let unpruned = Floors { history: LogIndex(0), writes: manifest.position.index, is_short: false };
        let floors = files.load(FLOORS)?.unwrap_or(unpruned);
        let kept = manifest.segments.iter().filter(|segment| segment.start.index >= floors.history);
        let mut finished: VecDeque<_> = kept.cloned().collect();
        finished.iter_mut().for_each(|segment| segment.finished_at = now);
        let mut storage = Self {
            settings,
            annex_keys,
            registry,
            batches: Batches::new(manifest.batch, manifest.published_bytes),
            moves: Moves::load(files, manifest.position.seq)?,
            closes: Closes::default(),
            finished,
            writes_floor: floors.writes.min(manifest.position.index),
            is_short: floors.is_short,
            candidates: VecDeque::new(),
            tail: Tail::new(manifest.position),
            recent: VecDeque::new(),
            recent_bytes: 0,
            durable: manifest.position.index,
            syncing: manifest.position.index,
            unsynced_bytes: 0,
            synced_at: now,
            checkpoints: Checkpoints::new(manifest),
        };
        // What the floors do not account for was not pruned. They may be lost, or be from before a refill that was killed.
        storage.is_short |= storage.floor().index > floors.history;
        let floor = storage.floor().index.max(storage.writes_floor);
        storage.closes = Closes::load(&mut storage.checkpoints, floor, files, now)?;
        while storage.replay(files, now)? {}
        storage.batches.recover(files)?;
        files.block_writer.catch_up(files.disk.as_mut())?;
        storage.begin_sync(now).into_iter().try_for_each(|file| files.sync(file))?;
        storage.durable = storage.syncing;
        files.save(FLOORS, &storage.floors())?;
        storage.sweep(files)?;
        let (checkpoint, stored) = (storage.checkpoints.newest.position.index.0, storage.durable.0);
        tracing::info!(checkpoint, stored, "opened its files");
        Ok(storage)
    }

    /// Sets every later checkpoint aside, and opens the files from one whose own files are all there.
    pub fn start_over(
        (settings, annex_keys): (Settings, AnnexKeys),
        manifest: &Manifest,
        is_short: bool,
        files: &mut Files,
        now: Time,
    ) -> io::Result<Self> {
        files.save(&manifest.name(), manifest)?;
        for name in files.disk.list()? {
            if matches!(records::parse_name(&name), Some((checkpoint::MANIFEST, at)) if at > manifest.position.index)
            {
                files.disk.remove(&name)?;
            }
        }
        files.save(
            FLOORS,
            &Floors { history: manifest.floor().index, writes: manifest.position.index, is_short },
        )?;
        Self::open(files, settings, annex_keys, now)
    }

    /// Takes in some of the blocks that the files hold beyond the tail. False if there are none.
    fn replay(&mut self, files: &mut Files, now: Time) -> io::Result<bool> {
        let (before, segment) = (self.position(), &self.tail.segment);
        let beyond = |extent: Extent| Extent { offset: extent.end, end: u64::MAX, ..extent };
        let changes = files.intact(beyond(segment.changes(0)), REPLAY_BYTES)?;
        let entries = files.intact(beyond(segment.history()), REPLAY_BYTES)?;
        // The changes come first, so that the history's footer is never read as an entry.
        for (change, entry) in records::decode(changes).zip(records::decode(entries)) {
            let Some(block) = join(entry, change) else { break };
            let ends_segment =
                self.take(block, &self.annex_key()?, now).map_err(|fork| fork.met_in("one of its files"))?;
            self.tail.assume_flushed();
            if ends_segment {
                self.finish_segment(files, now)?;
            }
        }
        Ok(self.position() != before)
    }

    pub fn check_invariants(&self) {
        let (position, checkpoint) = (self.position(), self.checkpoints.newest.position);
        assert_eq!(
            self.tail.segment.end.position, position,
            "the registry and the files take the same blocks"
        );
        let joints =
            self.finished.iter().map(|it| it.end.position).zip(self.segments().skip(1).map(|it| it.start));
        assert!(joints.into_iter().all(|(end, start)| end == start), "the segments have no gap");
        let (floor, oldest) = (self.floor().index, self.checkpoints.needed_after());
        let stages = [
            floor.max(self.writes_floor),
            oldest,
            checkpoint.index,
            self.durable,
            self.syncing,
            position.index,
        ];
        assert!(
            stages.is_sorted(),
            "a checkpoint keeps its blocks, and is made only of those that are durable"
        );
        assert!([checkpoint.batch, self.batches.rooted(), position.batch].is_sorted());
        assert!(self.recent.back().is_none_or(|newest| newest.change.end == position));
        self.closes.check_invariants(&self.checkpoints);
    }

    pub fn position(&self) -> Position {
        self.registry.position()
    }

    /// Every segment, oldest first, ending with the tail.
    pub fn segments(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.finished.iter().chain([&self.tail.segment])
    }

    /// The first segment that is not `over` by its end, or else the tail.
    pub fn segment(&self, over: impl Fn(Position) -> bool) -> &Segment {
        let number = self.finished.partition_point(|segment| over(segment.end.position));
        self.finished.get(number).unwrap_or(&self.tail.segment)
    }

    /// Where the history starts.
    pub fn floor(&self) -> Position {
        self.segment(|_| false).start
    }

    /// Whether a resolver or an executor may follow the log from an entry, and if so pins the blocks for it. It may not
    /// if they are gone, or if nobody has been reading them and it would be quicker to load a checkpoint.
    pub fn admit_follower(&mut self, after: LogIndex, now: Time) -> bool {
        let newest = &self.checkpoints.newest;
        let is_quicker = || {
            let later = self.finished.iter().rev().take_while(|it| it.end.position.index > after);
            let covered = later.filter(|it| it.start.index < newest.position.index);
            covered.map(Segment::block_bytes).sum::<u64>() * CHECKPOINT_ADVANTAGE < self.checkpoints.weight
        };
        let is_admitted =
            after >= self.checkpoints.needed_after() || (after >= self.writes_floor && is_quicker());
        if is_admitted {
            self.checkpoints.pin_blocks(self.segment(|end| end.index <= after).start.index, now);
        }
        is_admitted
    }

    /// Where the log ends the range that a transaction is in, if it has done so.
    pub fn range_end(&self, seq: Seq) -> Option<Seq> {
        let later =
            self.finished.range(self.finished.partition_point(|segment| segment.end.position.seq < seq)..);
        later
            .chain([&self.tail.segment])
            .flat_map(|segment| &segment.range_ends)
            .copied()
            .find(|&end| end >= seq)
    }

    /// Every file that should be on the disk, the most needed first.
    pub fn inventory(&self) -> impl Iterator<Item = Extent> {
        let writes = self.segments().filter(|segment| segment.start.index >= self.writes_floor);
        let states = self.checkpoints.all().flat_map(Manifest::extents);
        let history = self.segments().rev().map(Segment::history);
        states
            .chain(writes.map(|segment| segment.changes(0)))
            .chain([batches::headers_through(self.batches.rooted())])
            .chain(history)
    }

    /// Whether a file should be on the disk.
    pub fn keeps(&self, file: ArchiveFile) -> bool {
        self.inventory().any(|extent| extent.file == file)
    }

    /// Names a file that is plainly missing or cut short, or one of the two that are not made of records and is damaged.
    pub fn find_lost_file(&self, files: &mut Files) -> io::Result<Option<String>> {
        let (names, manifest) = (files.disk.list()?, &self.checkpoints.newest);
        for extent in self.inventory().filter(|extent| !extent.is_empty()) {
            let name = records::name(extent.file);
            if !files.block_writer.has_unwritten(extent.file, extent.end)
                && (names.binary_search(&name).is_err() || files.length(extent.file)? < extent.end)
            {
                return Ok(Some(name));
            }
        }
        if manifest.position.index > LogIndex(0) && files.load::<Manifest>(&manifest.name())?.is_none() {
            return Ok(Some(manifest.name()));
        }
        Ok(files.load::<Floors>(FLOORS)?.is_none().then(|| FLOORS.to_owned()))
    }

    fn floors(&self) -> Floors {
        Floors { history: self.floor().index, writes: self.writes_floor, is_short: self.is_short }
    }

    /// Prunes the history and the writes up to these entries, which no checkpoint may be before.
    pub fn raise_floors(
        &mut self,
        history: LogIndex,
        writes: LogIndex,
        is_short: bool,
        files: &mut Files,
    ) -> io::Result<()> {
        assert!(history.max(writes) <= self.checkpoints.needed_after(), "a checkpoint keeps its blocks");
        let before = self.floors();
        self.finished.retain(|segment| segment.start.index >= history);
        (self.writes_floor, self.is_short) = (before.writes.max(writes).max(history), is_short);
        if self.floors() == before {
            return Ok(());
        }
        if history > before.history {
            tracing::info!(through_seq = self.floor().seq.0, "pruned the history");
        }
        // The floors are saved first, or a restart would take the missing files for damage.
        files.save(FLOORS, &self.floors())?;
        self.sweep(files)
    }

    /// The key for the annexes of the next block.
    pub fn annex_key(&self) -> io::Result<AnnexKey> {
        self.annex_keys.in_force(&self.registry)
    }

    /// Stores blocks, the first of which must be the next, as far as it has the keys for their annexes.
    pub fn append(&mut self, files: &mut Files, blocks: Vec<Block>, now: Time) -> io::Result<()> {
        for block in blocks {
            let Ok(annex_key) = self.annex_key() else { break };
            if self.take(block, &annex_key, now).map_err(|fork| fork.met_in("a block that it was sent"))? {
                self.finish_segment(files, now)?;
            }
        }
        self.tail.flush(files)
    }

    /// Adds a block to the tail, and says whether the segment ends with it.
    fn take(&mut self, block: Block, annex_key: &AnnexKey, now: Time) -> Result<bool, Fork> {
        let Block { index, link, command, outcomes, particulars, writes, runs, brokers } = block;
        let before = self.position();
        let admitted = self.registry.admit(index, link, &command)?;
        let end = self.position();
        assert_eq!(end.seq.0 - before.seq.0, outcomes.len() as u64, "each transaction has one outcome");
        let sequenced = admitted.are_sequenced().collect();
        let entry = HistoryRecord {
            end,
            previous: link.previous,
            time: self.registry.time(),
            command,
            sequenced,
            outcomes,
            particulars,
            revocation_count: self.registry.revocation_count(),
            annex: HistoryRecord::annex_for(&admitted, annex_key),
            brokers,
        };
        let sealed = end.batch > before.batch;
        let (change, bytes_before) = (
            WritesRecord { end, previous: link.previous, sealed, writes, runs },
            self.tail.segment.block_bytes(),
        );
        self.tail.push(&entry, &change);
        self.unsynced_bytes += self.tail.segment.block_bytes() - bytes_before;
        let bundle = entry.executed().inspect(|bundle| self.moves.take(bundle));
        bundle.iter().for_each(|bundle| self.closes.take(bundle, before.index));
        self.remember(Recent { change, bundle, batch_ends: entry.batch_ends() });
        self.batches.take(&entry, sealed, now);
        let segment = &self.tail.segment;
        // A snapshot must follow the last batch that has no annex.
        let is_switch = self.registry.switched_at() > Some(segment.start.seq);
        Ok(entry.command == Command::Seal
            && (is_switch
                || segment.block_bytes() >= self.settings.segment_bytes
                || end.batch.0 - segment.start.batch.0 >= self.settings.segment_batches))
    }

    fn remember(&mut self, block: Recent) {
        self.recent_bytes += block.size_bytes();
        self.recent.push_back(block);
        while self.recent_bytes > self.settings.segment_bytes
            && let Some(oldest) = self.recent.pop_front()
        {
            self.recent_bytes -= oldest.size_bytes();
        }
    }

    fn finish_segment(&mut self, files: &mut Files, now: Time) -> io::Result<()> {
        self.finished.push_back(self.tail.finish(files, now)?);
        self.candidates.truncate(CANDIDATES_MAX - 1);
        self.candidates.push_back(self.registry.clone());
        Ok(())
    }

    /// Keeps the block writer at work, learns from it what is durable, and says when to look again.
    pub fn write_behind(&mut self, files: &mut Files, now: Time) -> io::Result<Time> {
        if !files.block_writer.is_idle()? {
            return Ok(now + POLL_PERIOD);
        }
        assert!(self.syncing >= self.durable, "what is durable stays so");
        self.durable = self.syncing;
        let sync_due = match self.unsynced_bytes {
            0 => Time::MAX,
            1..SYNC_BYTES => self.synced_at + SYNC_PERIOD,
            _ => now,
        };
        let to_sync = if now >= sync_due { self.begin_sync(now) } else { Vec::new() };
        Ok(if files.block_writer.start(files.disk.as_ref(), to_sync) { now + POLL_PERIOD } else { sync_due })
    }

    /// The files that must be synced for all blocks so far to be durable.
    fn begin_sync(&mut self, now: Time) -> Vec<ArchiveFile> {
        (self.syncing, self.unsynced_bytes, self.synced_at) = (self.position().index, 0, now);
        let unsynced = self.segments().rev().take_while(|segment| segment.end.position.index > self.durable);
        unsynced.flat_map(|segment| [segment.history().file, segment.changes(0).file]).collect()
    }

    /// Deletes the files that a checkpoint or pruning has left behind.
    pub fn sweep(&self, files: &mut Files) -> io::Result<()> {
        let of_checkpoints =
            self.checkpoints.all().flat_map(Manifest::extents).map(|it| records::name(it.file));
        let kept = BTreeSet::from_iter(of_checkpoints.chain(self.checkpoints.all().map(Manifest::name)));
        for name in files.disk.list()? {
            let Some((kind, index)) = records::parse_name(&name) else { continue };
            let floor = match kind {
                "history" => self.floor().index,
                "writes" => self.writes_floor,
                _ if kept.contains(&name) => continue,
                _ => self.checkpoints.newest.position.index,
            };
            if index < floor {
                files.disk.remove(&name)?;
            }
        }
        Ok(())
    }
}

/// Puts a block together again, unless the two records are not of one entry.
pub(crate) fn join(entry: HistoryRecord, change: WritesRecord) -> Option<Block> {
    (entry.end == change.end).then(|| Block {
        index: entry.end.index,
        link: entry.link(),
        command: entry.command,
        outcomes: entry.outcomes,
        particulars: entry.particulars,
        writes: change.writes,
        runs: change.runs,
        brokers: entry.brokers,
    })
}
