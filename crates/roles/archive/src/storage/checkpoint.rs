//! A checkpoint: the state at the end of a segment of the log, and a *manifest* of all else that a restart needs.
//!
//! The state is an *image* in a state file, and then a *layer* of writes for each later segment. The registry of streams and
//! keys follows the image, or has a file of its own after the layers. Each file is a sequence of records, here called
//! [`Chunk`]s, which have nothing to do with an executor's. The manifest is written last, and a checkpoint without one does
//! not exist.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::Shard;
use keelhaul_image::{Builder, Census, Piece, Section};
use keelhaul_protocol::archive::{ArchiveFile, Position};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use super::{SYNC_BYTES, batches::Batch, segment::Segment};
use crate::{
    files::Files,
    records::{self, Extent, ReadError},
};

pub(crate) const MANIFEST: &str = "manifest";

/// What a chunk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    /// Writes to the catalog.
    Catalog,
    /// Writes to a partition.
    Partition(u16),
    /// One of the registry's pages.
    Registry,
    /// Some of a partition's accounts.
    Accounts(u16, Census),
}

/// One record of a checkpoint's file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub contents: Contents,
    pub offset: u64,
    pub end: u64,
}

impl Chunk {
    /// The registry has none.
    pub fn section(&self) -> Option<Section> {
        match self.contents {
            Contents::Catalog => Some(Section::Catalog),
            Contents::Partition(number) | Contents::Accounts(number, _) => Some(Section::Partition(number)),
            Contents::Registry => None,
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.end - self.offset
    }

    /// About its size as plain writes.
    pub fn weight(&self) -> u64 {
        if let Contents::Accounts(_, census) = self.contents { census.weight() } else { self.size_bytes() }
    }
}

/// A chunk, and the file that it is in.
#[derive(Clone, Copy)]
pub(crate) struct Located(pub ArchiveFile, pub Chunk);

impl Located {
    pub fn read<T: DeserializeOwned>(self, files: &mut Files) -> Result<T, ReadError> {
        files.read_one(Extent { file: self.0, offset: self.1.offset, end: self.1.end })
    }

    /// It must be of a section.
    pub fn read_piece(self, files: &mut Files) -> Result<Piece, ReadError> {
        match self.1.contents {
            Contents::Accounts(_, census) => Ok(Piece::Accounts(census, self.read(files)?)),
            _ => self.read(files).map(Piece::Writes),
        }
    }
}

/// A file, and the chunks that it has so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkFile {
    pub file: ArchiveFile,
    pub chunks: Vec<Chunk>,
}

impl ChunkFile {
    pub fn new(file: ArchiveFile) -> Self {
        Self { file, chunks: Vec::new() }
    }

    pub fn push_piece(&mut self, section: Section, piece: &Piece, files: &mut Files) -> io::Result<()> {
        match (section, piece) {
            (Section::Catalog, Piece::Writes(writes)) => self.push(Contents::Catalog, writes, files),
            (Section::Partition(number), Piece::Writes(it)) => {
                self.push(Contents::Partition(number), it, files)
            }
            (Section::Partition(number), Piece::Accounts(census, bytes)) => {
                self.push(Contents::Accounts(number, *census), bytes, files)
            }
            (Section::Catalog, Piece::Accounts(..)) => unreachable!("accounts are of a partition"),
        }
    }

    pub fn push_registry(
        &mut self,
        pages: impl IntoIterator<Item = Bytes>,
        files: &mut Files,
    ) -> io::Result<()> {
        pages.into_iter().try_for_each(|page| self.push(Contents::Registry, &page, files))
    }

    /// It syncs now and then, so that the sync at the end holds up no other user of the disk.
    fn push(&mut self, contents: Contents, value: &impl Serialize, files: &mut Files) -> io::Result<()> {
        let (offset, mut bytes) = (extent(self.file, &self.chunks).end, Vec::new());
        records::append(&mut bytes, self.file, offset, value);
        let end = offset + bytes.len() as u64;
        self.chunks.push(Chunk { contents, offset, end });
        files.write(self.file, offset, &bytes)?;
        if offset / SYNC_BYTES == end / SYNC_BYTES { Ok(()) } else { files.sync(self.file) }
    }
}

fn extent(file: ArchiveFile, chunks: &[Chunk]) -> Extent {
    Extent::whole(file, chunks.last().map_or(0, |last| last.end))
}

/// Describes a checkpoint. The default is the start of the log, which needs no file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub position: Position,
    /// The last batch before it.
    pub batch: Option<Batch>,
    pub published_bytes: u64,
    /// Those of the state file.
    pub chunks: Vec<Chunk>,
    /// The history before it.
    pub segments: Vec<Segment>,
    /// The layers, and then the registry's file. Without any, the manifest ends before it, as those of 0.4 do.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "files_or_end")]
    pub later: Vec<ChunkFile>,
}

fn files_or_end<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<ChunkFile>, D::Error> {
    Ok(Vec::deserialize(from).unwrap_or_default())
}

impl Manifest {
    /// The newest from which the archive can start, and its registry. Damage anywhere else in its files is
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
        let (mut registry, damaged) = (Registry::default(), || ReadError::Damaged(self.last_file().0));
        for page in self.registry() {
            registry.load_page(&page.read::<Bytes>(files)?).map_err(|_| damaged())?;
        }
        if registry.position() == self.position { Ok(registry) } else { Err(damaged()) }
    }

    pub fn read_state(&self, shard: Shard, threads: usize, files: &mut Files) -> Result<State, ReadError> {
        let mut builder = Builder::new(shard, threads);
        let wanted = Vec::from_iter(Section::of(shard));
        for (section, chunks) in self.sections().into_iter().filter(|(section, _)| wanted.contains(section)) {
            for chunk in chunks {
                builder.push(section, chunk.read_piece(files)?)?;
            }
        }
        Ok(builder.finish()?)
    }

    /// Where its history starts.
    pub fn floor(&self) -> Position {
        self.segments.first().map_or(self.position, |segment| segment.start)
    }

    pub fn name(&self) -> String {
        records::numbered(MANIFEST, self.position.index)
    }

    /// The whole state file, which was made where the first layer begins.
    pub fn state(&self) -> Extent {
        let index = match self.later.first() {
            Some(&ChunkFile { file: ArchiveFile::Layer(start), .. }) => start,
            _ => self.position.index,
        };
        extent(ArchiveFile::State(index), &self.chunks)
    }

    fn files(&self) -> impl Iterator<Item = (ArchiveFile, &[Chunk])> {
        let later = self.later.iter().map(|it| (it.file, &it.chunks[..]));
        [(self.state().file, &self.chunks[..])].into_iter().chain(later)
    }

    fn last_file(&self) -> (ArchiveFile, &[Chunk]) {
        self.files().last().expect("there is a state file")
    }

    /// All of each of its files.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.files().map(|(file, chunks)| extent(file, chunks))
    }

    pub fn size_bytes(&self) -> u64 {
        self.extents().map(|extent| extent.end).sum()
    }

    /// Every section, with its chunks in the order in which they are applied.
    pub fn sections(&self) -> Vec<(Section, Vec<Located>)> {
        let mut sections = Vec::from_iter(Section::of(Shard::WHOLE).map(|section| (section, Vec::new())));
        for (file, chunks) in self.files() {
            for (chunk, section) in chunks.iter().filter_map(|chunk| Some((chunk, chunk.section()?))) {
                let place = sections.partition_point(|(other, _)| *other < section);
                sections[place].1.push(Located(file, *chunk));
            }
        }
        sections
    }

    pub fn registry(&self) -> impl Iterator<Item = Located> {
        let (file, chunks) = self.last_file();
        chunks.iter().filter(|it| it.contents == Contents::Registry).map(move |&chunk| Located(file, chunk))
    }

    /// About the size of its image as plain writes.
    pub fn weight(&self) -> u64 {
        self.chunks.iter().filter(|chunk| chunk.contents != Contents::Registry).map(Chunk::weight).sum()
    }
}

/// Reads some sections, so many at a time, and gives each one's image.
pub(crate) fn merged<'a>(
    sections: &'a [(Section, Vec<Located>)],
    threads: usize,
    files: &Files,
) -> impl Iterator<Item = Result<(Section, Vec<Piece>), ReadError>> + use<'a> {
    let files = parking_lot::Mutex::new(files.share());
    keelhaul_image::side_by_side(sections, threads, move |(section, chunks)| {
        let mut files = files.lock().share();
        let pieces: Result<Vec<_>, _> = chunks.iter().map(|chunk| chunk.read_piece(&mut files)).collect();
        Ok((*section, keelhaul_image::merge(*section, &pieces?)?))
    })
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Manifest>("a manifest").assert_pinned("archive-checkpoint");
}
