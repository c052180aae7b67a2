//! A checkpoint: the state at the end of a segment of the log, and a *manifest* of all else that a restart needs.
//!
//! The state file is a sequence of records, here called [`Chunk`]s, which have nothing to do with an executor's. First
//! come the writes that rebuild the catalog, then those of each partition, and last the registry of streams and keys.
//! The file is the same on every archive, so a reader may get each *page* of it from a different one. The manifest is
//! written last, and a checkpoint without one does not exist.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::{Packer, Shard};
use keelhaul_protocol::archive::{ArchiveFile, CheckpointPage, Position};
use keelhaul_sequencing::Registry;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{batches::Batch, segment::Segment};
use crate::{
    files::Files,
    records::{self, Extent, ReadError},
};

/// The chunks that a shard needs are laid end to end and cut at every multiple of this. A page is the chunks that begin
/// between two cuts. No chunk is larger than this, so no page is empty.
const PAGE_BYTES: u64 = 1 << 20;
pub(crate) const MANIFEST: &str = "manifest";

/// What a stretch of a state file is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Section {
    Catalog,
    Partition(u16),
    Registry,
}

impl Section {
    /// All but the registry, in the order of the file.
    pub fn of_state() -> impl Iterator<Item = Self> {
        [Self::Catalog].into_iter().chain(Shard::WHOLE.partitions().map(Self::Partition))
    }

    pub fn partition(self) -> Option<u16> {
        if let Self::Partition(number) = self { Some(number) } else { None }
    }
}

/// One record of a state file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub section: Section,
    pub offset: u64,
    pub end: u64,
}

/// Describes a checkpoint. The default is the start of the log, which needs no file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub position: Position,
    /// The last batch before it.
    pub batch: Option<Batch>,
    pub published_bytes: u64,
    pub chunks: Vec<Chunk>,
    /// The history before it.
    pub segments: Vec<Segment>,
}

impl Manifest {
    /// The newest from which the archive can start, and its registry. Damage anywhere else in the state file is
    /// found while the archive runs.
    pub fn load_newest(files: &mut Files) -> io::Result<(Self, Registry)> {
        for name in files.disk.list()?.iter().rev() {
            let Some((MANIFEST, index)) = records::parse_name(name) else { continue };
            let Some(manifest) = files.load::<Self>(&records::numbered(MANIFEST, index))? else { continue };
            match manifest.read_registry(files) {
                Ok(registry) => return Ok((manifest, registry)),
                Err(ReadError::Damaged(_)) => {
                    tracing::warn!(name = manifest.name(), "passing over a damaged checkpoint")
                }
                Err(ReadError::Fatal(error)) => return Err(error),
            }
        }
        Ok(Default::default())
    }

    pub fn read_registry(&self, files: &mut Files) -> Result<Registry, ReadError> {
        let (mut registry, damaged) = (Registry::default(), || ReadError::Damaged(self.state().file));
        for chunk in self.chunks.iter().filter(|chunk| chunk.section == Section::Registry) {
            registry.load_page(&self.read::<Bytes>(files, chunk)?).map_err(|_| damaged())?;
        }
        if registry.position() == self.position { Ok(registry) } else { Err(damaged()) }
    }

    /// Where its history starts.
    pub fn floor(&self) -> Position {
        self.segments.first().map_or(self.position, |segment| segment.start)
    }

    pub fn name(&self) -> String {
        records::numbered(MANIFEST, self.position.index)
    }

    /// The whole state file.
    pub fn state(&self) -> Extent {
        Extent::whole(ArchiveFile::State(self.position.index), self.chunks.last().map_or(0, |last| last.end))
    }

    pub fn read<T: DeserializeOwned>(&self, files: &mut Files, chunk: &Chunk) -> Result<T, ReadError> {
        files.read_one(Extent { offset: chunk.offset, end: chunk.end, ..self.state() })
    }

    /// Adds a chunk to the state file.
    pub fn append(
        &mut self,
        files: &mut Files,
        section: Section,
        contents: &impl Serialize,
    ) -> io::Result<()> {
        let (Extent { file, end: offset, .. }, mut bytes) = (self.state(), Vec::new());
        records::append(&mut bytes, file, offset, contents);
        self.chunks.push(Chunk { section, offset, end: offset + bytes.len() as u64 });
        files.write(file, offset, &bytes)
    }

    /// Reads one page of a shard's part of the state.
    pub fn page(&self, files: &mut Files, shard: Shard, page: u32) -> Result<CheckpointPage, ReadError> {
        let is_wanted = |chunk: &&Chunk| match chunk.section {
            Section::Catalog => true,
            Section::Partition(partition) => partition % shard.count == shard.index,
            Section::Registry => shard == Shard::WHOLE,
        };
        let (mut writes, mut registry) = (Packer::default(), Vec::new());
        let (mut passed_bytes, mut last) = (0, true);
        for chunk in self.chunks.iter().filter(is_wanted) {
            if passed_bytes / PAGE_BYTES > u64::from(page) {
                last = false;
                break;
            }
            if passed_bytes / PAGE_BYTES == u64::from(page) {
                match chunk.section {
                    Section::Registry => registry.push(self.read(files, chunk)?),
                    _ => writes.append(&self.read(files, chunk)?),
                }
            }
            passed_bytes += chunk.end - chunk.offset;
        }
        Ok(CheckpointPage { position: self.position, page, last, writes: writes.take(), registry })
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Manifest>("a manifest").assert_pinned("archive-checkpoint");
}
