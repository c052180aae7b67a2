//! Making a checkpoint from the one before and the writes since, in small steps.
//!
//! The archive never holds the whole state. A *pass* reads all the new writes and keeps those of as many
//! partitions as fit in memory. Then each of those partitions in turn is loaded, brought up to date and
//! written out. One that nothing touched is copied as it is.

use std::{collections::VecDeque, io};

use bytes::Bytes;
use keelhaul_clearing::{AccountId, PARTITIONS, Packed, Packer, Shard, Write};
use keelhaul_protocol::{
    archive::{ArchiveFile, Position},
    log::LogIndex,
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;
use serde::Serialize;

use crate::{
    files::Files,
    records::{self, Extent, ReadError},
    storage::{
        SYNC_BYTES, Storage,
        checkpoint::{Chunk, Manifest, Section},
        segment::Segment,
        split::Split,
    },
};

/// About 12,000 writes, which take under a millisecond to apply.
const CHUNK_BYTES: usize = 128 << 10;
/// A checkpoint waits until the blocks since the last are as large as that one was, so that its cost is in
/// proportion to the traffic, but never for more than this, which bounds the disk and a restart's work.
const BLOCK_BYTES_MAX: u64 = 512 << 20;
/// A compaction is behind once so many full segments have come after its end, which is half of that.
const BEHIND_SEGMENTS: u64 = 8;

/// The catalog or one partition, on its way into the new checkpoint.
struct Part {
    partition: Option<u16>,
    /// Its chunks in the old checkpoint that are yet to be read.
    old: VecDeque<Chunk>,
    /// Its new writes that are yet to be applied.
    new: VecDeque<Packed<Write>>,
    state: Option<Box<State>>,
    /// Its first account that is not in the new checkpoint yet.
    unwritten: AccountId,
}

pub(crate) struct Compaction {
    base: Manifest,
    /// From `base` to `end`.
    segments: Vec<Segment>,
    end: Position,
    /// The registry's pages that are not written yet. They come last, so this is `None` once all is written.
    registry_pages: Option<Box<dyn Iterator<Item = Bytes> + Send>>,
    /// The parts that are not written yet.
    parts: VecDeque<Part>,
    parts_per_pass: usize,
    /// How many of `parts` belong to this pass.
    parts_in_pass: usize,
    /// How far this pass has read.
    gathered: LogIndex,
    chunks: Vec<Chunk>,
    synced_bytes: u64,
}

impl Compaction {
    /// Begins one at the latest end of a segment that is durable and has its root, if it is time to.
    pub fn begin_if_due(storage: &mut Storage) -> Option<Self> {
        let is_ready = |end: Position| end.index <= storage.durable && end.batch <= storage.batches.rooted();
        let ready_count = storage.candidates.partition_point(|candidate| is_ready(candidate.position));
        storage.candidates.drain(..ready_count.checked_sub(1)?);
        let (base, end) = (&storage.checkpoints.newest, storage.candidates[0].position);
        let covered = base.position.index..end.index;
        let segments = || storage.finished.iter().filter(|segment| covered.contains(&segment.start.index));
        let block_bytes: u64 = segments().map(|segment| segment.block_bytes()).sum();
        let due = block_bytes >= base.state().end.min(BLOCK_BYTES_MAX)
            || end.batch.0 - base.position.batch.0 >= storage.settings.segment_batches;
        if !due || covered.is_empty() || storage.checkpoints.all().count() > 1 {
            return None;
        }
        let writes_bytes: u64 = segments().map(|segment| segment.end.writes_offset).sum();
        let passes = writes_bytes.div_ceil(storage.settings.compaction_bytes.max(1)).max(1);
        let parts: VecDeque<_> = Part::all(base).collect();
        Some(Self {
            base: base.clone(),
            segments: segments().cloned().collect(),
            end,
            registry_pages: Some(Box::new(storage.candidates[0].registry.clone().into_pages())),
            parts_per_pass: parts.len().div_ceil(passes as usize),
            parts,
            parts_in_pass: 0,
            gathered: base.position.index,
            chunks: Vec::new(),
            synced_bytes: 0,
        })
    }

    /// Whether the whole state file is durable.
    pub fn is_written(&self) -> bool {
        self.registry_pages.is_none()
    }

    /// How much of the state file is written.
    pub fn written_bytes(&self) -> u64 {
        self.chunks.last().map_or(0, |last| last.end)
    }

    /// Whether so many blocks have come since its end that the next checkpoint would be late, unless this one hurries.
    pub fn is_behind(&self, storage: &Storage) -> bool {
        let later = storage.segments().rev().take_while(|segment| segment.start.index >= self.end.index);
        later.map(Segment::block_bytes).sum::<u64>() >= BEHIND_SEGMENTS * storage.settings.segment_bytes
    }

    /// Does one step, if any is left. A failed step can be repeated.
    pub fn step(&mut self, files: &mut Files) -> Result<(), ReadError> {
        let Some(registry_pages) = &mut self.registry_pages else { return Ok(()) };
        if self.parts.is_empty() {
            if let Some(page) = registry_pages.next() {
                return self.write(files, Section::Registry, &page);
            }
            files.sync(self.file())?;
            self.registry_pages = None;
            return Ok(());
        }
        if self.parts_in_pass == 0 {
            (self.parts_in_pass, self.gathered) = (self.parts_per_pass, self.base.position.index);
        }
        if self.gathered < self.end.index { self.gather(files) } else { self.fold(files) }
    }

    fn gather(&mut self, files: &mut Files) -> Result<(), ReadError> {
        let passed = self.segments.partition_point(|segment| segment.end.position.index <= self.gathered);
        let changes = self.segments[passed].changes_after(files, self.gathered)?;
        self.gathered = changes.last().expect("the cut lies ahead").end.index;
        let split = Split::new(&changes, PARTITIONS);
        for part in self.parts.iter_mut().take(self.parts_in_pass) {
            let writes = part.partition.map_or(&split.catalog, |number| &split.shards[usize::from(number)]);
            if !writes.is_empty() {
                // A copy has no spare capacity, which would otherwise be half of a pass's memory.
                part.new.push_back(Packed::from_parts(writes.len() as u32, writes.bytes().to_vec().into()));
            }
        }
        Ok(())
    }

    fn fold(&mut self, files: &mut Files) -> Result<(), ReadError> {
        let part = &mut self.parts[0];
        let section = part.section();
        if let Some(chunk) = part.old.front() {
            let writes: Packed<Write> = self.base.read(files, chunk)?;
            part.old.pop_front();
            if part.new.is_empty() {
                return self.write(files, section, &writes);
            }
            part.apply(&writes);
        } else if !part.new.is_empty() {
            part.apply_new();
        } else if part.state.is_some() {
            for writes in part.next_chunks() {
                self.write(files, section, &writes)?;
            }
        } else {
            self.parts.pop_front();
            self.parts_in_pass -= 1;
        }
        Ok(())
    }

    fn file(&self) -> ArchiveFile {
        ArchiveFile::State(self.end.index)
    }

    fn write(
        &mut self,
        files: &mut Files,
        section: Section,
        contents: &impl Serialize,
    ) -> Result<(), ReadError> {
        let (offset, mut bytes) = (self.written_bytes(), Vec::new());
        records::append(&mut bytes, self.file(), offset, contents);
        files.write(self.file(), offset, &bytes)?;
        let end = offset + bytes.len() as u64;
        self.chunks.push(Chunk { section, offset, end });
        if end >= self.synced_bytes + SYNC_BYTES {
            files.sync(self.file())?;
            self.synced_bytes = end;
        }
        Ok(())
    }

    /// Makes the checkpoint count, once it is written.
    pub fn finish(&mut self, storage: &Storage, files: &mut Files) -> Result<Manifest, ReadError> {
        let position = self.end;
        let batch = storage.batches.read(files, position.batch, u32::from(position.batch.0 > 0))?.pop();
        let before = storage.finished.iter().take_while(|segment| segment.start.index < position.index);
        let manifest = Manifest {
            position,
            batch,
            published_bytes: storage.batches.published_bytes,
            chunks: std::mem::take(&mut self.chunks),
            segments: before.cloned().collect(),
        };
        files.save(&manifest.name(), &manifest)?;
        Ok(manifest)
    }
}

impl Part {
    fn all(base: &Manifest) -> impl Iterator<Item = Self> {
        let mut chunks = base.chunks.iter().copied().peekable();
        [None].into_iter().chain(Shard::WHOLE.partitions().map(Some)).map(move |partition| {
            let section = partition.map_or(Section::Catalog, Section::Partition);
            let old = std::iter::from_fn(|| chunks.next_if(|chunk| chunk.section == section)).collect();
            let mut part =
                Self { partition, old, new: VecDeque::new(), state: None, unwritten: AccountId(0) };
            // A snapshot has one form, which lists what the state holds from the start even if nothing touched it.
            if part.old.is_empty() && partition.is_none_or(|number| number == AccountId::FEES.partition()) {
                part.apply(&Packed::default());
            }
            part
        })
    }

    fn section(&self) -> Section {
        self.partition.map_or(Section::Catalog, Section::Partition)
    }

    fn apply(&mut self, writes: &Packed<Write>) {
        let shard = Shard { index: self.partition.unwrap_or(0), count: PARTITIONS };
        let state = self.state.get_or_insert_with(|| Box::new(State::genesis(shard)));
        state.apply_all(writes.iter());
    }

    fn apply_new(&mut self) {
        let mut applied_bytes = 0;
        while applied_bytes < CHUNK_BYTES
            && let Some(writes) = self.new.pop_front()
        {
            self.apply(&writes);
            applied_bytes += writes.bytes().len();
        }
    }

    /// The next of its state, if that was loaded, as chunks. The state is dropped after the last.
    fn next_chunks(&mut self) -> Vec<Packed<Write>> {
        let (chunks, next) = match (&self.state, self.partition) {
            (None, _) => (Vec::new(), None),
            (Some(state), None) => chunked(state.catalog_writes()),
            (Some(state), Some(partition)) => chunked(state.partition_writes_from(partition, self.unwritten)),
        };
        match next {
            Some(account) => self.unwritten = account,
            None => self.state = None,
        }
        chunks
    }
}

/// One chunk of writes, and the account to go on from. Only the catalog or a huge account makes several.
fn chunked(writes: impl Iterator<Item = Write>) -> (Vec<Packed<Write>>, Option<AccountId>) {
    let (mut chunks, mut packer, mut next) = (Vec::new(), Packer::default(), None);
    for write in writes {
        if let Write::Accounts { first, .. } = write
            && (packer.size_bytes() >= CHUNK_BYTES || !chunks.is_empty())
        {
            next = Some(first);
            break;
        }
        if packer.size_bytes() >= 2 * CHUNK_BYTES {
            chunks.push(packer.take());
        }
        packer.push_write(&write);
    }
    chunks.push(packer.take());
    (chunks, next)
}

/// Writes the state file of a checkpoint that has no chunks yet, from a state that is all in memory.
pub(crate) fn write_whole(
    checkpoint: &mut Manifest,
    state: &State,
    registry: Registry,
    files: &mut Files,
) -> io::Result<()> {
    let mut append = |section, contents: &dyn Fn(&mut Vec<u8>)| {
        let (Extent { file, end: offset, .. }, mut bytes) = (checkpoint.state(), Vec::new());
        records::append_with(&mut bytes, file, offset, contents);
        checkpoint.chunks.push(Chunk { section, offset, end: offset + bytes.len() as u64 });
        files.write(file, offset, &bytes)
    };
    for writes in chunked(state.catalog_writes()).0 {
        append(Section::Catalog, &|bytes| records::encode(bytes, &writes))?;
    }
    for partition in Shard::WHOLE.partitions() {
        let mut unwritten = Some(AccountId(0));
        while let Some(first) = unwritten {
            let chunks;
            (chunks, unwritten) = chunked(state.partition_writes_from(partition, first));
            for writes in chunks.iter().filter(|writes| !writes.is_empty()) {
                append(Section::Partition(partition), &|bytes| records::encode(bytes, writes))?;
            }
        }
    }
    registry
        .into_pages()
        .try_for_each(|page| append(Section::Registry, &|bytes| records::encode(bytes, &page)))
}
