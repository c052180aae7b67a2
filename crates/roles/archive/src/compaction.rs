//! The *compactor* makes a checkpoint from the one before and the writes since, in the background.
//!
//! It sorts each new segment's writes by section, into a *layer*. Most checkpoints are no more than the last one, those
//! layers and the registry. Once the layers are heavy enough they are merged into a new image, a few sections at a time,
//! so the archive never holds the whole state.
//!
//! All that it reads is durable and never changes, and nobody reads what it writes until there is a manifest.

use std::{io, time::Duration};

use keelhaul_clearing::{PARTITIONS, Packer, Seq, Shard};
use keelhaul_disk::{Task, pause};
use keelhaul_image::{Piece, Section, append_unreplaced, split_onto};
use keelhaul_protocol::{
    Time,
    archive::{ArchiveFile, Position},
};
use keelhaul_sequencing::Registry;

use crate::{
    files::Files,
    records::ReadError,
    scrub::PAUSE,
    storage::{
        Storage,
        checkpoint::{Chunk, ChunkFile, Contents, Manifest, merged},
        segment::Segment,
    },
};

/// A section's writes are gathered up to this size, and then those that were replaced are dropped.
const CHUNK_BYTES: usize = 256 << 10;
/// A checkpoint waits until the blocks since the last are this many times as large as what it must write again, so that
/// its cost is in proportion to the traffic.
const BLOCKS_PER_REWRITE: u64 = 3;
/// But it never waits for more than this, which bounds a restart's work.
const BLOCK_BYTES_MAX: u64 = 512 << 20;
/// Layers are merged once the image weighs only this many times as much. By then they are a third of a loader's work.
const IMAGE_PER_LAYERS: u64 = 4;
/// A layer's writes to the catalog count this many times, as every executor applies them all, on one thread.
const CATALOG_WEIGHT: u64 = 8;
/// A step merges this many sections, which is as long as the archive waits if it has to give a checkpoint up.
const STEP_SECTIONS: usize = 65;
/// Enough to merge 200,000,000 accounts in a few seconds.
const THREADS_MAX: usize = 4;

/// Makes one checkpoint after another.
pub(crate) struct Compactor {
    /// It gives the checkpoint's manifest, without its history.
    pub task: Task<Result<Manifest, ReadError>>,
    /// One that has met damage is not tried again before this.
    retry_at: Time,
}

/// What the rest of the archive needs of the next checkpoint.
#[derive(Clone, Copy)]
pub(crate) struct Needs {
    /// Whether it must wait for no more blocks.
    pub is_urgent: bool,
    /// The transaction after which this archive's next snapshot is due, if it is the one that makes them.
    pub snapshot_due: Option<Seq>,
}

impl Compactor {
    pub fn new(files: &Files) -> Self {
        Self { task: Task::new("compactor", files.disk.is_simulated()), retry_at: Time::ZERO }
    }

    /// Gives up the checkpoint under way. Nothing more is written after this.
    ///
    /// A disk that failed is still fatal: it reports a failed sync only once, and a refill may reuse the file.
    pub fn abandon(&mut self) -> io::Result<()> {
        if let Some(Err(ReadError::Fatal(error))) = self.task.abandon() { Err(error) } else { Ok(()) }
    }

    /// Keeps the work going, and at the end hands over the durable checkpoint.
    pub fn advance(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
        needs: Needs,
        now: Time,
    ) -> Result<Option<Manifest>, ReadError> {
        // It stops yielding long before the brake would slow the venue down for it.
        let behind = storage.position().seq.0 - storage.checkpoints.newest.position.seq.0;
        self.task.set_late(behind > storage.settings.unrooted_max);
        let Some(made) = self.task.poll(now) else {
            let has_rested =
                storage.checkpoints.replaced_at.is_none_or(|at| now >= at + storage.settings.grace());
            if !self.task.is_busy() && now >= self.retry_at && has_rested {
                self.start_if_due(storage, files, needs);
            }
            return Ok(None);
        };
        self.retry_at = now + PAUSE;
        let mut manifest = made?;
        let Position { index, batch, .. } = manifest.position;
        manifest.batch = storage.batches.read(files, batch, u32::from(batch.0 > 0))?.pop();
        manifest.published_bytes = storage.batches.published_bytes;
        manifest.segments =
            storage.finished.iter().take_while(|it| it.start.index < index).cloned().collect();
        storage.closes.save_before(index, &storage.checkpoints, files)?;
        files.save(&manifest.name(), &manifest)?;
        self.retry_at = now;
        Ok(Some(manifest))
    }

    /// A checkpoint is taken at the latest end of a segment that is durable and has its root.
    fn start_if_due(&mut self, storage: &mut Storage, files: &Files, needs: Needs) {
        let is_ready = |end: Position| end.index <= storage.durable && end.batch <= storage.batches.rooted();
        let ready_count = storage.candidates.partition_point(|registry| is_ready(registry.position()));
        let Some(passed_count) = ready_count.checked_sub(1) else { return };
        storage.candidates.drain(..passed_count);
        let (base, registry) = (&storage.checkpoints.newest, &storage.candidates[0]);
        let end = registry.position();
        let [first, last] =
            [base.position, end].map(|at| storage.finished.partition_point(|it| it.start.index < at.index));
        let segments = || storage.finished.range(first..last.max(first));
        let block_bytes: u64 = segments().map(Segment::block_bytes).sum();
        let is_due = needs.is_urgent
            || block_bytes >= (storage.checkpoints.registry_bytes * BLOCKS_PER_REWRITE).min(BLOCK_BYTES_MAX)
            || end.batch.0 - base.position.batch.0 >= storage.settings.segment_batches;
        // A peer may have one from before the switch of formats, which would have this one's name and other bytes.
        if is_due && first < last && !registry.formats().is_old() {
            let is_snapshot = needs.snapshot_due.is_some_and(|due| base.position.seq < due && due <= end.seq);
            let has_image = needs_image(base, is_snapshot);
            let (segments, threads) = (segments().cloned().collect(), merging_threads(storage, files));
            let checkpoint =
                compact(base.clone(), segments, registry.clone(), has_image, threads, files.share());
            let (moves, mut files) = (storage.moves.clone(), files.share());
            self.task.start(async move {
                moves.save(&mut files)?;
                checkpoint.await
            });
        }
    }
}

/// How many sections of the newest checkpoint may be merged at once.
pub(crate) fn merging_threads(storage: &Storage, files: &Files) -> usize {
    let section_bytes = storage.checkpoints.newest.size_bytes() / u64::from(PARTITIONS);
    let affordable = (storage.settings.compaction_bytes / section_bytes.max(1)) as usize;
    // A thread is started for each section, which a light one would not repay.
    let is_heavy = storage.checkpoints.weight / u64::from(PARTITIONS) > CHUNK_BYTES as u64;
    if is_heavy && !files.disk.is_simulated() {
        affordable.min(keelhaul_image::core_count() / 2).clamp(1, THREADS_MAX)
    } else {
        1
    }
}

/// Whether the checkpoint after this one should have an image of its own. One that will be a snapshot is merged anyway, and
/// to keep the result costs only writing it.
fn needs_image(base: &Manifest, is_snapshot: bool) -> bool {
    let image_per_layers = if is_snapshot { 4 * IMAGE_PER_LAYERS } else { IMAGE_PER_LAYERS };
    let weight = |it: &Chunk| match it.contents {
        Contents::Catalog => it.weight() * CATALOG_WEIGHT,
        Contents::Partition(_) | Contents::Accounts(..) => it.weight(),
        Contents::Registry => 0,
    };
    let layers_weight: u64 = base.later.iter().flat_map(|file| &file.chunks).map(weight).sum();
    // The start of the log has no image, and one of 0.4 has only writes.
    layers_weight * image_per_layers >= base.weight()
        || !base.chunks.iter().any(|chunk| matches!(chunk.contents, Contents::Accounts(..)))
}

/// Writes the files of the checkpoint after some segments, which lead from `base` to the registry's position.
async fn compact(
    mut base: Manifest,
    segments: Vec<Segment>,
    registry: Registry,
    has_image: bool,
    threads: usize,
    mut files: Files,
) -> Result<Manifest, ReadError> {
    let position = registry.position();
    for segment in &segments {
        base.later.push(write_layer(segment, &mut files)?);
    }
    let name = if has_image { ArchiveFile::State } else { ArchiveFile::Registry };
    let mut last = ChunkFile::new(name(position.index));
    for step in if has_image { base.sections() } else { Vec::new() }.chunks(STEP_SECTIONS) {
        pause(Duration::ZERO).await;
        for image in merged(step, threads, &files) {
            let (section, pieces) = image?;
            pieces.iter().try_for_each(|piece| last.push_piece(section, piece, &mut files))?;
        }
    }
    last.push_registry(registry.into_pages(), &mut files)?;
    files.sync(last.file)?;
    if has_image {
        return Ok(Manifest { position, chunks: last.chunks, ..Manifest::default() });
    }
    base.later.push(last);
    base.later.retain(|it| it.file != ArchiveFile::Registry(base.position.index));
    Ok(Manifest { position, ..base })
}

/// Sorts the writes of a segment that still count by section, and makes that durable.
fn write_layer(segment: &Segment, files: &mut Files) -> Result<ChunkFile, ReadError> {
    let (mut layer, mut after) =
        (ChunkFile::new(ArchiveFile::Layer(segment.start.index)), segment.start.index);
    let mut gathered = Vec::from_iter(Section::of(Shard::WHOLE).map(|_| Packer::default()));
    while after < segment.end.position.index {
        let changes = segment.changes_after(files, after)?;
        after = changes.last().expect("the segment's end lies ahead").end.index;
        let (catalog, partitions) = gathered.split_first_mut().expect("the catalog comes first");
        split_onto(catalog, partitions, changes.iter().map(|it| (&it.writes, &it.runs)));
        let full_bytes = if after < segment.end.position.index { CHUNK_BYTES } else { 1 };
        for (section, writes) in Section::of(Shard::WHOLE).zip(&mut gathered) {
            if writes.size_bytes() < full_bytes {
                continue;
            }
            if section != Section::Catalog {
                append_unreplaced(&writes.take_copy(), writes);
            }
            // What has shrunk that much is likely to be replaced again.
            if writes.size_bytes() >= full_bytes.div_ceil(2) {
                layer.push_piece(section, &Piece::Writes(writes.take_copy()), files)?;
            }
        }
    }
    files.sync(layer.file)?;
    Ok(layer)
}

#[test]
fn an_image_comes_early_for_a_snapshot_unless_it_is_nearly_new() {
    let chunk = |contents, end| vec![Chunk { contents, offset: 0, end }];
    let census = keelhaul_image::Census { accounts: 10_000, balances: 0 };
    let image = Manifest { chunks: chunk(Contents::Accounts(0, census), 1), ..Manifest::default() };
    let due_percent = |is_snapshot| {
        (0..).find(|percent| {
            let chunks = chunk(Contents::Partition(0), image.weight() * percent / 100);
            let later = vec![ChunkFile { file: ArchiveFile::Headers, chunks }];
            needs_image(&Manifest { later, ..image.clone() }, is_snapshot)
        })
    };
    assert_eq!([true, false].map(due_percent), [Some(7), Some(25)]);
}

#[test]
fn giving_up_does_not_hide_a_failed_sync() {
    let disk = keelhaul_disk::SimulatedDisk::new();
    let (mut files, mut made) = (Files::new(Box::new(disk.clone())), ChunkFile::new(ArchiveFile::Headers));
    let mut compactor = Compactor::new(&files);
    disk.fail_syncs(true);
    compactor.task.start(async move {
        made.push_registry(Registry::default().into_pages(), &mut files)?;
        Ok(files.sync(made.file).map(|()| Manifest::default())?)
    });
    assert!(compactor.abandon().is_err());
}
