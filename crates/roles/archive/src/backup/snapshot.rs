//! A checkpoint as the store holds it.
//!
//! Its state is a public snapshot, for auditors. The rest is private, and lies in the backup's folder:
//!
//! | key | holds |
//! |---|---|
//! | `registry/INDEX-HASH` | some pages of the registry, which knows the brokers' streams and keys |
//! | `snapshots/INDEX` | a [`Snapshot`], which is written last and names every part by its hash |
//!
//! An archive goes by the private objects alone, so nobody without the venue's key can add to what it reads.

use std::{io, sync::Arc};

use bytes::Bytes;
use keelhaul_clearing::{Packed, Write};
use keelhaul_protocol::{
    archive::{ArchiveFile, Position},
    log::LogIndex,
};
use keelhaul_snapshot::{self as public, PART_BYTES, SnapshotSource};
use keelhaul_store::{SharedStore, Store, VenueStore};
use serde::{Deserialize, Serialize};

use super::{
    JobError,
    layout::{self, if_intact},
};
use crate::{
    files::Files,
    records,
    storage::{
        batches::Batch,
        checkpoint::{Chunk, Manifest, Section},
    },
};

const FOLDER: &str = "snapshots";
const REGISTRY_FOLDER: &str = "registry";

/// Describes a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub position: Position,
    pub batch: Batch,
    /// In the order of the state file.
    pub parts: Vec<Part>,
}

/// One object of a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) enum Part {
    State(public::Part),
    /// The object's key.
    Registry(String),
}

/// One record of a state file.
pub(crate) enum Record {
    Writes(Section, Packed<Write>),
    Registry(Bytes),
}

fn key(index: LogIndex) -> String {
    format!("{FOLDER}/{:020}", index.0)
}

/// The entry at which the snapshot that an object belongs to was taken.
fn index_of(key: &str) -> Option<LogIndex> {
    key.rsplit('/').next()?.split('-').next()?.parse().ok().map(LogIndex)
}

impl Snapshot {
    /// The entries at which snapshots were taken, the newest first.
    pub fn list(backup: &dyn Store) -> io::Result<Vec<LogIndex>> {
        Ok(backup.list(FOLDER)?.iter().rev().filter_map(|object| index_of(&object.key)).collect())
    }

    /// The description of the one that was taken at an entry, unless that is missing or damaged.
    pub fn get(backup: &dyn Store, index: LogIndex) -> io::Result<Option<Self>> {
        layout::get(backup, &key(index))
    }

    /// Deletes the private halves of those before an entry. Their states stay, for auditors.
    pub fn delete_before(backup: &dyn Store, index: LogIndex) -> io::Result<()> {
        let objects = backup.list(FOLDER)?.into_iter().chain(backup.list(REGISTRY_FOLDER)?);
        let mut old = objects.filter(|object| index_of(&object.key).is_some_and(|taken_at| taken_at < index));
        old.try_for_each(|object| backup.delete(&object.key))
    }

    /// Whether auditors find its manifest, as it was written.
    pub fn is_published(&self, store: &VenueStore) -> io::Result<bool> {
        let source: SharedStore = Arc::new(store.clone());
        let mut manifest = public::Manifest::new(self.batch.header);
        for part in &self.parts {
            manifest.state.extend(if let Part::State(part) = part { Some(part) } else { None });
        }
        Ok(if_intact(source.newest_through(manifest.batch()))?.flatten() == Some(manifest))
    }

    /// The records in one of its parts, unless that is missing or damaged.
    pub fn read(&self, store: &VenueStore, part: &Part) -> io::Result<Option<Vec<Record>>> {
        let record = |chunk| match chunk {
            public::Chunk::Catalog(writes) => Record::Writes(Section::Catalog, writes),
            public::Chunk::Partition(number, writes) => Record::Writes(Section::Partition(number), writes),
        };
        let source: SharedStore = Arc::new(store.clone());
        Ok(match part {
            Part::State(part) => if_intact(public::read_chunks(&source, self.batch.header.number, part))?
                .map(|chunks| chunks.into_iter().map(record).collect()),
            Part::Registry(key) => layout::get::<Vec<Bytes>>(&*store.backup(), key)?
                .map(|pages| pages.into_iter().map(Record::Registry).collect()),
        })
    }

    /// Writes the very state file that it was made from, and gives that checkpoint's manifest, without any history.
    /// There is none if a part is missing or damaged.
    pub(super) fn download(
        &self,
        store: &VenueStore,
        files: &mut Files,
    ) -> Result<Option<Manifest>, JobError> {
        let mut manifest = Manifest {
            position: self.position,
            batch: Some(self.batch),
            // A poster's first report puts this right. Until then, the brake on the backlog stays off.
            published_bytes: self.batch.total_bytes,
            ..Manifest::default()
        };
        let file = ArchiveFile::State(self.position.index);
        for part in layout::read_all(store, &self.parts, |part| self.read(store, part)) {
            let Some(part) = part? else { return Ok(None) };
            for record in part {
                let (offset, mut bytes) = (manifest.state().end, Vec::new());
                let section = match record {
                    Record::Writes(section, writes) => {
                        records::append(&mut bytes, file, offset, &writes);
                        section
                    }
                    Record::Registry(page) => {
                        records::append(&mut bytes, file, offset, &page);
                        Section::Registry
                    }
                };
                files.write(file, offset, &bytes).map_err(JobError::Fatal)?;
                manifest.chunks.push(Chunk { section, offset, end: offset + bytes.len() as u64 });
            }
        }
        files.sync(file).map_err(JobError::Fatal)?;
        Ok(Some(manifest))
    }
}

/// A checkpoint on its way into the store. After an error it must be dropped.
pub(crate) struct SnapshotWriter {
    store: VenueStore,
    checkpoint: Manifest,
    batch: Batch,
    chunks_done: usize,
    state: public::Writer,
    registry: Vec<Part>,
}

impl SnapshotWriter {
    /// There is none for a checkpoint from before the first batch.
    pub fn new(store: VenueStore, checkpoint: Manifest) -> Option<Self> {
        let batch = checkpoint.batch?;
        let state = public::Writer::new(public::Manifest::new(batch.header));
        Some(Self { store, checkpoint, batch, chunks_done: 0, state, registry: Vec::new() })
    }

    /// Copies about one part, and says whether there is more.
    pub fn step(&mut self, files: &mut Files) -> io::Result<bool> {
        let (checkpoint, mut pages) = (&self.checkpoint, Vec::<Bytes>::new());
        let rest = &checkpoint.chunks[self.chunks_done..];
        for chunk in rest.iter().take_while(|chunk| chunk.offset < rest[0].offset + PART_BYTES as u64) {
            match chunk.section {
                Section::Catalog => {
                    self.state.push(&self.store, &public::Chunk::Catalog(checkpoint.read(files, chunk)?))?
                }
                Section::Partition(number) => {
                    let writes = checkpoint.read(files, chunk)?;
                    self.state.push(&self.store, &public::Chunk::Partition(number, writes))?
                }
                Section::Registry => pages.push(checkpoint.read(files, chunk)?),
            }
            self.chunks_done += 1;
        }
        if !pages.is_empty() {
            let object = layout::encode(&pages)?;
            let key =
                format!("{REGISTRY_FOLDER}/{:020}-{}", checkpoint.position.index.0, blake3::hash(&object));
            self.store.backup().put(&key, object)?;
            self.registry.push(Part::Registry(key));
        }
        Ok(self.chunks_done < checkpoint.chunks.len())
    }

    /// Copies what is left, and makes the snapshot count.
    pub fn finish(mut self, files: &mut Files) -> io::Result<Snapshot> {
        while self.step(files)? {}
        let state = self.state.finish(&self.store)?.state;
        let parts = state.into_iter().map(Part::State).chain(self.registry).collect();
        let snapshot = Snapshot { position: self.checkpoint.position, batch: self.batch, parts };
        self.store.backup().put(&key(snapshot.position.index), layout::encode(&snapshot)?)?;
        Ok(snapshot)
    }
}
