//! A shard's part of a checkpoint, cut into pages for sending.

use keelhaul_clearing::Shard;
use keelhaul_image::Census;
use keelhaul_protocol::{
    archive::Position,
    checkpoint::{CheckpointId, Page},
};
use keelhaul_state::State;

use super::checkpoint::{Contents, Located, Manifest};
use crate::{files::Files, records::ReadError};

/// The chunks that a shard needs are laid end to end and cut at every multiple of this. A page is the chunks that begin
/// between two cuts.
const PAGE_BYTES: u64 = 1 << 20;
/// The catalog and the registry take about this many times their size on disk once they are loaded.
const MEMORY_PER_BYTE: u64 = 2;

/// By what a page is measured.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Measure {
    AsStored,
    /// For a reader that passes it on as plain writes.
    AsWrites,
}

pub(crate) struct Pages {
    pub checkpoint: CheckpointId,
    position: Position,
    memory_bytes: u64,
    pages: Vec<Vec<Located>>,
}

impl Pages {
    pub fn new(manifest: &Manifest, shard: Shard, measure: Measure) -> Self {
        let sections = manifest.sections().into_iter().filter(|(section, _)| section.is_of(shard));
        let registry = manifest.registry().filter(|_| shard == Shard::WHOLE);
        let (mut pages, mut passed_bytes, mut layout) = (vec![Vec::new()], 0, crc32fast::Hasher::new());
        let (mut census, mut other_bytes) = (Census::default(), 0);
        for located @ Located(file, chunk) in sections.flat_map(|(_, chunks)| chunks).chain(registry) {
            pages.resize((passed_bytes / PAGE_BYTES) as usize + 1, Vec::new());
            pages.last_mut().expect("there is a page").push(located);
            passed_bytes += if measure == Measure::AsWrites { chunk.weight() } else { chunk.size_bytes() };
            [chunk.offset, chunk.end].iter().for_each(|place| layout.update(&place.to_le_bytes()));
            match chunk.contents {
                Contents::Accounts(_, more) => census = census + more,
                // A layer mostly changes what is there.
                Contents::Catalog | Contents::Partition(_) if file != manifest.state().file => {}
                Contents::Catalog | Contents::Partition(_) | Contents::Registry => {
                    other_bytes += chunk.size_bytes()
                }
            }
        }
        Self {
            checkpoint: CheckpointId { index: manifest.position.index, layout: layout.finalize() },
            position: manifest.position,
            memory_bytes: State::memory_for(census.accounts, census.balances) + other_bytes * MEMORY_PER_BYTE,
            pages,
        }
    }

    pub fn read(&self, number: u32, files: &mut Files) -> Result<Page, ReadError> {
        let Self { checkpoint, position, memory_bytes, .. } = *self;
        let (mut pieces, mut registry) = (Vec::new(), Vec::new());
        for chunk in self.pages.get(number as usize).into_iter().flatten() {
            match chunk.1.section() {
                Some(section) => pieces.push((section, chunk.read_piece(files)?)),
                None => registry.push(chunk.read(files)?),
            }
        }
        Ok(Page {
            checkpoint,
            in_place_of: None,
            position,
            number,
            count: self.pages.len() as u32,
            memory_bytes,
            pieces,
            registry,
        })
    }
}
