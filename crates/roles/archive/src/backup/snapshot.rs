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
use keelhaul_image::{Piece, Section};
use keelhaul_protocol::{
    archive::{ArchiveFile, Position},
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_snapshot::{self as public, PART_BYTES, SnapshotSource};
use keelhaul_store::{SharedStore, Store, VenueStore, if_intact, in_parallel};
use serde::{Deserialize, Serialize};

use super::{JobError, layout, thinning::NEWEST_KEPT};
use crate::{
    files::Files,
    storage::{
        batches::Batch,
        checkpoint::{ChunkFile, Manifest, merged},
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

/// What a part holds: chunks of the state, or else pages of the registry.
type Contents = (Vec<public::Chunk>, Vec<Bytes>);

pub(super) fn key(index: LogIndex) -> String {
    format!("{FOLDER}/{:020}", index.0)
}

/// The entry at which the snapshot that an object belongs to was taken.
fn index_of(key: &str) -> Option<LogIndex> {
    key.rsplit('/').next()?.split('-').next()?.parse().ok().map(LogIndex)
}

impl Snapshot {
    /// The entries at which snapshots were taken, the newest first.
    pub fn list(backup: &dyn Store) -> io::Result<Vec<LogIndex>> {
        let parse = |name: &str| index_of(name).filter(|&index| key(index) == name);
        Ok(backup.list(FOLDER)?.iter().rev().filter_map(|object| parse(&object.key)).collect())
    }

    /// The objects with pages of a registry, each with the entry that it claims to be of, the newest first.
    pub fn list_registries(backup: &dyn Store) -> io::Result<Vec<(LogIndex, String)>> {
        let objects = backup.list(REGISTRY_FOLDER)?.into_iter().rev();
        Ok(objects.filter_map(|object| Some((index_of(&object.key)?, object.key))).collect())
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

    /// Deletes its private half, and its state unless another snapshot names that. Each description goes before its parts, so
    /// that an interruption leaves no damage.
    ///
    /// An archive that is behind may be writing that very state. Each looks again once it is done, so one of the two sees what
    /// the other did, and takes the torn snapshot away.
    pub fn delete(&self, store: &VenueStore) -> io::Result<()> {
        let (backup, batch) = (store.backup(), self.batch.header.number);
        self.delete_private_half(&*backup)?;
        let mut may_have_state = true;
        loop {
            match Self::newest_of(&*backup, batch)? {
                Some(other) if !other.is_torn(store)? => return Ok(()),
                Some(torn) => {
                    torn.delete_private_half(&*backup)?;
                    may_have_state = true;
                }
                None if std::mem::take(&mut may_have_state) => public::delete(store, batch)?,
                None => return Ok(()),
            }
        }
    }

    fn delete_private_half(&self, backup: &dyn Store) -> io::Result<()> {
        backup.delete(&key(self.position.index))?;
        self.parts.iter().try_for_each(|part| match part {
            Part::Registry(key) => backup.delete(key),
            Part::State(_) => Ok(()),
        })
    }

    /// The log also grows without transactions, so several snapshots may be of one batch. They share its state.
    fn newest_of(backup: &dyn Store, batch: BatchNumber) -> io::Result<Option<Self>> {
        for index in Self::list(backup)? {
            if let Some(found) = Self::get(backup, index)?.filter(|it| it.batch.header.number <= batch) {
                return Ok(Some(found).filter(|it| it.batch.header.number == batch));
            }
        }
        Ok(None)
    }

    /// The manifest that auditors are to find.
    fn manifest(&self) -> public::Manifest {
        let mut manifest = public::Manifest::new(self.batch.header);
        for part in &self.parts {
            manifest.state.extend(if let Part::State(part) = part { Some(part) } else { None });
        }
        manifest
    }

    /// Whether it is so old that it may have been thinned out, and lacks a part or its manifest. Damage to a newer one is
    /// mended instead.
    fn is_torn(&self, store: &VenueStore) -> io::Result<bool> {
        let backup = store.backup();
        if Self::list(&*backup)?.get(NEWEST_KEPT - 1).is_none_or(|&kept| kept <= self.position.index) {
            return Ok(false);
        }
        let registries = Self::list_registries(&*backup)?;
        let has_registry = self.parts.iter().all(|part| match part {
            Part::Registry(key) => registries.iter().any(|(_, listed)| listed == key),
            Part::State(_) => true,
        });
        let has_state = public::has_parts(store, self.batch.header.number, &self.manifest().state)?;
        Ok(!(has_registry && has_state && self.is_published(store)?))
    }

    /// Reads all of it.
    pub fn is_intact(&self, store: &VenueStore) -> io::Result<bool> {
        let parts = in_parallel(store, &self.parts, |part| Ok(self.read(store, part)?.is_some()));
        Ok(!parts.collect::<io::Result<Vec<_>>>()?.contains(&false) && self.is_published(store)?)
    }

    /// Whether auditors find its manifest, as it was written.
    pub fn is_published(&self, store: &VenueStore) -> io::Result<bool> {
        let (source, manifest): (SharedStore, _) = (Arc::new(store.clone()), self.manifest());
        Ok(if_intact(source.newest_through(manifest.batch()))?.flatten() == Some(manifest))
    }

    /// What one of its parts holds, unless that is missing or damaged.
    pub fn read(&self, store: &VenueStore, part: &Part) -> io::Result<Option<Contents>> {
        let source: SharedStore = Arc::new(store.clone());
        Ok(match part {
            Part::State(part) => if_intact(public::read_chunks(&source, self.batch.header.number, part))?
                .map(|chunks| (chunks, Vec::new())),
            Part::Registry(key) => layout::get(&*store.backup(), key)?.map(|pages| (Vec::new(), pages)),
        })
    }

    /// Writes the state file that an archive makes at that entry, and gives that checkpoint's manifest, without any history.
    /// There is none if a part is missing or damaged.
    pub(super) fn download(
        &self,
        store: &VenueStore,
        files: &mut Files,
    ) -> Result<Option<Manifest>, JobError> {
        let mut state = ChunkFile::new(ArchiveFile::State(self.position.index));
        for part in in_parallel(store, &self.parts, |part| self.read(store, part)) {
            let Some((chunks, pages)) = part? else { return Ok(None) };
            for (section, piece) in chunks.into_iter().map(public::Chunk::into_piece) {
                state.push_piece(section, &piece, files).map_err(JobError::Fatal)?;
            }
            state.push_registry(pages, files).map_err(JobError::Fatal)?;
        }
        files.sync(state.file).map_err(JobError::Fatal)?;
        Ok(Some(Manifest {
            position: self.position,
            batch: Some(self.batch),
            // A poster's first report puts this right. Until then, the brake on the backlog stays off.
            published_bytes: self.batch.total_bytes,
            chunks: state.chunks,
            ..Manifest::default()
        }))
    }

    /// Stores a checkpoint, which must be from after the first batch. Its layers are merged in on the way.
    pub fn upload(
        store: &VenueStore,
        checkpoint: &Manifest,
        threads: usize,
        files: &mut Files,
    ) -> io::Result<()> {
        let (sections, mut own) = (checkpoint.sections(), files.share());
        let images: Box<dyn Iterator<Item = _>> = if checkpoint.later.is_empty() {
            Box::new(sections.iter().map(move |(section, chunks)| {
                Ok((
                    *section,
                    chunks.iter().map(|chunk| chunk.read_piece(&mut own)).collect::<Result<_, _>>()?,
                ))
            }))
        } else {
            Box::new(merged(&sections, threads, files))
        };
        let registry = checkpoint.registry().map(|page| Ok(page.read(files)?));
        let batch = checkpoint.batch.expect("it follows a batch");
        Self::put(store, (checkpoint.position, batch), images.map(|image| Ok(image?)), registry)
    }

    /// Stores the image of each section, and the registry's pages.
    pub fn put(
        store: &VenueStore,
        (position, batch): (Position, Batch),
        images: impl Iterator<Item = io::Result<(Section, Vec<Piece>)>>,
        registry: impl Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let (mut state, mut keys) = (public::Writer::new(public::Manifest::new(batch.header)), Vec::new());
        for image in images {
            let (section, pieces) = image?;
            pieces.into_iter().try_for_each(|piece| state.push(store, &public::Chunk::of(section, piece)))?;
        }
        let (mut registry, mut pages) = (registry.peekable(), Vec::new());
        while let Some(page) = registry.next() {
            pages.push(page?);
            if registry.peek().is_none() || pages.iter().map(Bytes::len).sum::<usize>() >= PART_BYTES {
                let object = layout::encode(&std::mem::take(&mut pages))?;
                let key = format!("{REGISTRY_FOLDER}/{:020}-{}", position.index.0, blake3::hash(&object));
                store.backup().put(&key, object)?;
                keys.push(Part::Registry(key));
            }
        }
        let parts = state.finish(store)?.state.into_iter().map(Part::State).chain(keys).collect();
        let snapshot = Self { position, batch, parts };
        store.backup().put(&key(position.index), layout::encode(&snapshot)?)?;
        if !snapshot.is_torn(store)? {
            return Ok(());
        }
        snapshot.delete(store)?;
        Err(io::Error::other("another archive has thinned this snapshot out as it was written"))
    }
}
