//! The *compactor* makes a checkpoint from the one before and the writes since, in the background.
//!
//! The archive never holds the whole state. A *pass* reads all the new writes and keeps those of as many
//! partitions as fit in memory. Then each of those partitions in turn is loaded, brought up to date and
//! written out. One that nothing touched is copied as it is.
//!
//! All that it reads is durable and never changes, and nobody reads what it writes until there is a manifest.

use std::{io, time::Duration};

use keelhaul_clearing::{AccountId, PARTITIONS, Packed, Packer, Shard, Write};
use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{Time, archive::Position};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;

use crate::{
    files::Files,
    records::ReadError,
    scrub::PAUSE,
    storage::{
        SYNC_BYTES, Storage,
        checkpoint::{Manifest, Section},
        segment::Segment,
        split::Split,
    },
};

/// About 12,000 writes, which a reader applies in under a millisecond.
const CHUNK_BYTES: usize = 128 << 10;
/// A checkpoint waits until the blocks since the last are this many times as large as that one was, so that its cost is
/// in proportion to the traffic.
const BLOCKS_PER_STATE: u64 = 3;
/// But it never waits for more than this, which bounds the disk and a restart's work.
const BLOCK_BYTES_MAX: u64 = 512 << 20;
/// A step writes this many partitions, which is as long as the archive waits if it has to give a checkpoint up.
const STEP_PARTITIONS: u16 = 64;

/// Makes one checkpoint after another.
pub(crate) struct Compactor {
    /// It gives the checkpoint's manifest, without its history.
    pub task: Task<Result<Manifest, ReadError>>,
    /// One that has met damage is not tried again before this.
    retry_at: Time,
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

    /// Keeps the work going, and at the end hands over the durable checkpoint. One that `is_urgent` waits for no more blocks.
    pub fn advance(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
        is_urgent: bool,
        now: Time,
    ) -> Result<Option<Manifest>, ReadError> {
        let Some(made) = self.task.poll(now) else {
            let has_rested =
                storage.checkpoints.replaced_at.is_none_or(|at| now >= at + storage.settings.grace());
            if !self.task.is_busy() && now >= self.retry_at && has_rested {
                self.start_if_due(storage, files, is_urgent);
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
        files.save(&manifest.name(), &manifest)?;
        self.retry_at = now;
        Ok(Some(manifest))
    }

    /// A checkpoint is taken at the latest end of a segment that is durable and has its root.
    fn start_if_due(&mut self, storage: &mut Storage, files: &Files, is_urgent: bool) {
        let is_ready = |end: Position| end.index <= storage.durable && end.batch <= storage.batches.rooted();
        let ready_count = storage.candidates.partition_point(|registry| is_ready(registry.position()));
        let Some(passed_count) = ready_count.checked_sub(1) else { return };
        storage.candidates.drain(..passed_count);
        let (base, end) = (&storage.checkpoints.newest, storage.candidates[0].position());
        let covered = base.position.index..end.index;
        let segments = || storage.finished.iter().filter(|segment| covered.contains(&segment.start.index));
        let block_bytes: u64 = segments().map(Segment::block_bytes).sum();
        let is_due = is_urgent
            || block_bytes >= (base.state().end * BLOCKS_PER_STATE).min(BLOCK_BYTES_MAX)
            || end.batch.0 - base.position.batch.0 >= storage.settings.segment_batches;
        if is_due && !covered.is_empty() {
            let writes_bytes: u64 = segments().map(|segment| segment.end.writes_offset).sum();
            let pass_count = writes_bytes.div_ceil(storage.settings.compaction_bytes.max(1)).max(1);
            let (segments, registry) = (segments().cloned().collect(), storage.candidates[0].clone());
            self.task.start(compact(base.clone(), segments, registry, pass_count as usize, files.share()));
        }
    }
}

/// Writes the state file after some segments, which lead from the checkpoint `base` to the registry's position.
async fn compact(
    base: Manifest,
    segments: Vec<Segment>,
    registry: Registry,
    pass_count: usize,
    mut files: Files,
) -> Result<Manifest, ReadError> {
    let (mut made, mut synced_bytes) = (Manifest { position: registry.position(), ..Manifest::default() }, 0);
    let sections: Vec<_> = Section::of_state().collect();
    for pass in sections.chunks(sections.len().div_ceil(pass_count)) {
        for (&section, new) in pass.iter().zip(gather(&segments, pass, &mut files)?) {
            fold(&base, section, &new, &mut made, &mut files)?;
            if made.state().end >= synced_bytes + SYNC_BYTES {
                synced_bytes = made.state().end;
                files.sync(made.state().file)?;
            }
            if matches!(section, Section::Partition(number) if number % STEP_PARTITIONS == STEP_PARTITIONS / 2)
            {
                pause(Duration::ZERO).await;
            }
        }
    }
    write_registry(&mut made, registry, &mut files)?;
    Ok(made)
}

/// The segments' writes to each of some sections.
fn gather(
    segments: &[Segment],
    sections: &[Section],
    files: &mut Files,
) -> Result<Vec<Vec<Packed<Write>>>, ReadError> {
    let mut gathered = vec![Vec::new(); sections.len()];
    for segment in segments {
        let mut after = segment.start.index;
        while after < segment.end.position.index {
            let changes = segment.changes_after(files, after)?;
            after = changes.last().expect("the segment's end lies ahead").end.index;
            let split = Split::new(&changes, PARTITIONS);
            for (section, new) in sections.iter().zip(&mut gathered) {
                let writes =
                    section.partition().map_or(&split.catalog, |number| &split.shards[usize::from(number)]);
                // A copy has no spare capacity, which would otherwise be half of a pass's memory.
                new.extend((!writes.is_empty()).then(|| Packed::concat([writes].into_iter())));
            }
        }
    }
    Ok(gathered)
}

/// Adds a section of the checkpoint `base` to the one that is being `made`, with its new writes applied.
fn fold(
    base: &Manifest,
    section: Section,
    new: &[Packed<Write>],
    made: &mut Manifest,
    files: &mut Files,
) -> Result<(), ReadError> {
    let old = base.chunks.iter().filter(|chunk| chunk.section == section);
    let old = old.map(|chunk| base.read(files, chunk)).collect::<Result<Vec<Packed<Write>>, _>>()?;
    // A snapshot has one form, which lists what the state holds from the start even if nothing touched it.
    let is_in_genesis = section.partition().is_none_or(|number| number == AccountId::FEES.partition());
    if new.is_empty() && !(old.is_empty() && is_in_genesis) {
        return Ok(old.iter().try_for_each(|writes| made.append(files, section, writes))?);
    }
    let mut state = State::genesis(Shard { index: section.partition().unwrap_or(0), count: PARTITIONS });
    old.iter().chain(new).for_each(|writes| state.apply_all(writes.iter()));
    Ok(write_section(made, &state, section, files)?)
}

/// A chunk ends before an account. Only the catalog or a huge account is cut elsewhere.
fn write_section(made: &mut Manifest, state: &State, section: Section, files: &mut Files) -> io::Result<()> {
    let mut packer = Packer::default();
    let push = |write: Write| {
        let size_max = if matches!(write, Write::Accounts { .. }) { CHUNK_BYTES } else { 2 * CHUNK_BYTES };
        let full = (packer.size_bytes() >= size_max).then(|| packer.take_copy());
        packer.push_write(&write);
        full.map_or(Ok(()), |writes| made.append(files, section, &writes))
    };
    match section.partition() {
        None => state.catalog_writes().try_for_each(push)?,
        Some(number) => state.partition_writes(number).try_for_each(push)?,
    }
    if packer.count() > 0 { made.append(files, section, &packer.take()) } else { Ok(()) }
}

/// Ends a state file, and makes it durable.
fn write_registry(made: &mut Manifest, registry: Registry, files: &mut Files) -> io::Result<()> {
    registry.into_pages().try_for_each(|page| made.append(files, Section::Registry, &page))?;
    files.sync(made.state().file)
}

/// Writes the state file of a checkpoint that has no chunks yet, from a state that is all in memory.
pub(crate) fn write_whole(
    made: &mut Manifest,
    state: &State,
    registry: Registry,
    files: &mut Files,
) -> io::Result<()> {
    Section::of_state().try_for_each(|section| write_section(made, state, section, files))?;
    write_registry(made, registry, files)
}

#[test]
fn giving_up_does_not_hide_a_failed_sync() {
    let disk = keelhaul_disk::SimulatedDisk::new();
    let (mut files, mut made) = (Files::new(Box::new(disk.clone())), Manifest::default());
    let mut compactor = Compactor::new(&files);
    disk.fail_syncs(true);
    compactor
        .task
        .start(async move { Ok(write_registry(&mut made, Registry::default(), &mut files).map(|()| made)?) });
    assert!(compactor.abandon().is_err());
}
