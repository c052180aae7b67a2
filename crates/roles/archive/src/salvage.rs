//! Making one whole archive from what is left of several, while none of them runs.
//!
//! Every archive's files are alike to the byte, and so are those that are downloaded from the backup. So each record
//! is taken from whichever source still has it intact. The sources are only read.

use std::io;

use keelhaul_clearing::{Packed, Seq, Shard, Write};
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    archive::{ArchiveFile, Position},
    chain::Link,
    log::{Command, LogIndex},
    settlement::{BatchNumber, Header},
};
use keelhaul_sequencing::Registry;
use keelhaul_state::{Serial, State};

use crate::{
    files::Files,
    records::{self, Extent, ReadError},
    storage::{
        batches::{self, Batch},
        checkpoint::{Manifest, Section},
        segment::HistoryRecord,
    },
};

/// How much of a file is read at a time.
const STEP_BYTES: u64 = 4 << 20;

struct Source {
    name: String,
    files: Files,
}

/// The folders of archives, each of which may be old, incomplete or damaged.
#[derive(Default)]
pub struct Salvage {
    sources: Vec<Source>,
}

/// The checkpoint that a salvaged archive starts from.
pub struct SalvagedCheckpoint {
    /// The source whose checkpoint it is, unless it is the start of the log.
    pub source: Option<String>,
    /// The registry, which knows the checkpoint's position.
    pub registry: Registry,
    /// Where the history that was kept begins.
    pub floor: Position,
    /// Where the last segment before the checkpoint begins.
    pub last_segment: LogIndex,
}

impl Salvage {
    /// Adds a source, unless its headers show that it is of another history than an earlier one's.
    pub fn add(&mut self, name: &str, disk: Box<dyn Disk>) -> io::Result<bool> {
        let mut files = Files::new(disk);
        for other in &mut self.sources {
            let common_bytes =
                files.length(ArchiveFile::Headers)?.min(other.files.length(ArchiveFile::Headers)?);
            // Each header names the one before, so the last that both have intact speaks for all.
            for batch in (1..=batches::header_count(common_bytes)).rev().map(BatchNumber) {
                match (read_header(&mut files, batch)?, read_header(&mut other.files, batch)?) {
                    (Some(ours), Some(theirs)) if ours == theirs => break,
                    (Some(_), Some(_)) => return Ok(false),
                    _ => {}
                }
            }
        }
        self.sources.push(Source { name: name.to_owned(), files });
        Ok(true)
    }

    /// A batch's header, if any source has it.
    pub fn header(&mut self, batch: BatchNumber) -> io::Result<Option<Header>> {
        self.sources
            .iter_mut()
            .find_map(|source| read_header(&mut source.files, batch).transpose())
            .transpose()
    }

    /// Writes to an empty disk the newest checkpoint that can be had whole, with its headers and with the history
    /// before it, which must reach back to the transaction after `needed_after`. If there is no such checkpoint it
    /// writes nothing, and the archive starts at the start of the log.
    pub fn write_archive(
        &mut self,
        disk: Box<dyn Disk>,
        needed_after: Seq,
    ) -> io::Result<SalvagedCheckpoint> {
        let mut candidates = Vec::new();
        for source in &mut self.sources {
            candidates.extend(
                Manifest::load_all(&mut source.files)?.into_iter().map(|it| (source.name.clone(), it)),
            );
        }
        candidates.sort_by_key(|(_, manifest)| std::cmp::Reverse(manifest.position.index));
        let mut target = Files::new(disk);
        for (source, mut manifest) in candidates {
            if let Some(registry) = self.copy_checkpoint(&mut manifest, needed_after, &mut target)? {
                target.save(&manifest.name(), &manifest)?;
                let starts =
                    || manifest.segments.iter().map(|segment| segment.start).chain([manifest.position]);
                let floor = starts().next().expect("the chain is not empty");
                let last_segment = starts().nth_back(1).unwrap_or(floor).index;
                return Ok(SalvagedCheckpoint { source: Some(source), registry, floor, last_segment });
            }
            target.disk.list()?.iter().try_for_each(|name| target.disk.remove(name))?;
        }
        let floor = Position::default();
        Ok(SalvagedCheckpoint {
            source: None,
            registry: Registry::default(),
            floor,
            last_segment: floor.index,
        })
    }

    /// Leaves in the manifest only the segments that were copied.
    fn copy_checkpoint(
        &mut self,
        manifest: &mut Manifest,
        needed_after: Seq,
        target: &mut Files,
    ) -> io::Result<Option<Registry>> {
        if !self.copy(manifest.state(), target)?
            || !self.copy(batches::headers_through(manifest.position.batch), target)?
        {
            return Ok(None);
        }
        let mut kept = manifest.segments.len();
        while kept > 0 && self.copy(manifest.segments[kept - 1].history(), target)? {
            kept -= 1;
        }
        manifest.segments.drain(..kept);
        if manifest.segments.first().map_or(manifest.position, |segment| segment.start).seq > needed_after {
            return Ok(None);
        }
        match has_its_root(manifest, target).and_then(|has_it| Ok((has_it, manifest.read_registry(target)?)))
        {
            Ok((has_its_root, registry)) => Ok(has_its_root.then_some(registry)),
            Err(ReadError::Damaged(_)) => Ok(None),
            Err(ReadError::Fatal(error)) => Err(error),
        }
    }

    /// Whether the whole of it could be copied.
    fn copy(&mut self, mut extent: Extent, target: &mut Files) -> io::Result<bool> {
        while !extent.is_empty() {
            let Some((_, bytes)) = self.read(extent)? else { return Ok(false) };
            target.write(extent.file, extent.offset, &bytes)?;
            extent.offset += bytes.len() as u64;
        }
        target.sync(extent.file).map(|()| true)
    }

    /// The first records of an extent, from the first source that has them.
    fn read(&mut self, extent: Extent) -> io::Result<Option<(&str, Vec<u8>)>> {
        for Source { name, files } in &mut self.sources {
            let bytes = files.intact(extent, STEP_BYTES)?;
            if !bytes.is_empty() {
                return Ok(Some((name, bytes)));
            }
        }
        Ok(None)
    }

    /// Shows `visit` each entry of the log from the start of a segment on, with the name of its source, as far as
    /// the sources have them without a gap.
    pub fn read_log(
        &mut self,
        after: LogIndex,
        mut visit: impl FnMut(&str, LogIndex, Link, Command),
    ) -> io::Result<()> {
        let (mut segment, mut last) = (after, after);
        loop {
            let mut extent = Extent::whole(ArchiveFile::History(segment), u64::MAX);
            'file: while let Some((source, bytes)) = self.read(extent)? {
                extent.offset += bytes.len() as u64;
                for value in records::values(&bytes) {
                    match postcard::from_bytes::<HistoryRecord>(value) {
                        Ok(record) if record.end.index == last.next() => {
                            last = record.end.index;
                            visit(source, last, record.link(), record.command);
                        }
                        // This is the footer.
                        _ => break 'file,
                    }
                }
            }
            // The next file is named for this one's last entry. After a gap, no file has that name.
            if last == segment {
                return Ok(());
            }
            segment = last;
        }
    }
}

/// Whether a checkpoint's state is the one that its batch's header names. Checksums cannot show that.
fn has_its_root(manifest: &Manifest, files: &mut Files) -> Result<bool, ReadError> {
    let mut state = State::genesis(Shard::WHOLE);
    for chunk in manifest.chunks.iter().filter(|chunk| chunk.section != Section::Registry) {
        state.apply_all(manifest.read::<Packed<Write>>(files, chunk)?.iter());
    }
    let expected = match manifest.position.batch {
        BatchNumber(0) => Some(keelhaul_state::genesis_root()),
        batch => read_header(files, batch)?.map(|header| header.root),
    };
    Ok(expected == Some(Serial::resume(state).root()))
}

fn read_header(files: &mut Files, batch: BatchNumber) -> io::Result<Option<Header>> {
    let bytes = files.intact(batches::headers_between(BatchNumber(batch.0 - 1), batch), u64::MAX)?;
    Ok(records::decode::<Batch>(bytes).next().map(|batch| batch.header))
}
