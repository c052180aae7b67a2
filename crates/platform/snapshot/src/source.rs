//! Finding and reading snapshots, which may be damaged or forged.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use keelhaul_image::{Builder, Piece, core_count, side_by_side};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_state::State;
use keelhaul_store::{Fault, Object, PARALLEL_CALLS, SharedStore, Store, VenueStore, if_intact};

use crate::{
    Chunk, Manifest, PART_BYTES_MAX, Part, invalid,
    manifest::{MANIFESTS_FOLDER, batch_of, manifest_folders, manifest_key, part_key, parts_folder},
};

/// Somewhere that has snapshots: the store, or a gateway in front of it. Calls block.
pub trait SnapshotSource: Send + Sync {
    /// The newest snapshot that was taken after this batch or an earlier one.
    ///
    /// The search takes longer the further `last` is past the newest snapshot, so it should be a batch that exists.
    fn newest_through(&self, last: BatchNumber) -> io::Result<Option<Manifest>>;

    /// One of a snapshot's objects, unchecked.
    fn part(&self, batch: BatchNumber, part: &Part) -> io::Result<Bytes>;
}

impl SnapshotSource for SharedStore {
    fn newest_through(&self, last: BatchNumber) -> io::Result<Option<Manifest>> {
        let Some(batch) = batches_through(&**self, last).next().transpose()? else { return Ok(None) };
        let manifest = Manifest::decode(&self.get(&manifest_key(batch))?)?;
        if manifest.batch() != batch {
            return Err(invalid(format!("the manifest of batch {} describes another", batch.0)));
        }
        Ok(Some(manifest))
    }

    fn part(&self, batch: BatchNumber, part: &Part) -> io::Result<Bytes> {
        self.get(&part_key(batch, part))
    }
}

/// The batches up to one that manifests are named after, the newest first.
pub fn batches_through(
    store: &dyn Store,
    last: BatchNumber,
) -> impl Iterator<Item = io::Result<BatchNumber>> {
    manifest_folders(last).flat_map(move |folder| match store.list(&folder) {
        Ok(objects) => {
            let batches = objects.iter().rev().filter_map(|object| batch_of(&object.key));
            batches.filter(|batch| (1..=last.0).contains(&batch.0)).map(Ok).collect()
        }
        Err(error) => vec![Err(error)],
    })
}

/// The chunks in one part of a snapshot. Their writes have not been decoded, so they may yet be malformed.
pub fn read_chunks(source: &dyn SnapshotSource, batch: BatchNumber, part: &Part) -> io::Result<Vec<Chunk>> {
    let object = source.part(batch, part)?;
    if blake3::hash(&object) != part.hash {
        return Err(invalid("one of its parts does not have the hash in its manifest"));
    }
    let encoded = zstd::bulk::decompress(&object, PART_BYTES_MAX).map_err(invalid)?;
    let (mut chunks, mut rest) = (Vec::new(), &encoded[..]);
    while !rest.is_empty() {
        let (chunk, after) = postcard::take_from_bytes(rest).map_err(invalid)?;
        chunks.push(chunk);
        rest = after;
    }
    Ok(chunks)
}

/// The state that a snapshot holds. It is for the caller to check its root.
pub fn read_state(source: &dyn SnapshotSource, manifest: &Manifest) -> io::Result<State> {
    let mut builder = Builder::distrustful(core_count());
    for chunks in
        side_by_side(&manifest.state, PARALLEL_CALLS, |part| read_chunks(source, manifest.batch(), part))
    {
        for (section, piece) in chunks?.into_iter().map(Chunk::into_piece) {
            match piece {
                Piece::Writes(writes) => builder.push_writes(&writes),
                Piece::Accounts(..) => builder.push(section, piece),
            }
            .map_err(invalid)?;
        }
    }
    builder.finish().map_err(invalid)
}

/// Deletes the snapshot after a batch. The manifest goes first, so that an interruption leaves none that lacks parts.
pub fn delete(store: &VenueStore, batch: BatchNumber) -> io::Result<()> {
    store.delete(&manifest_key(batch))?;
    store.list(&parts_folder(batch))?.iter().try_for_each(|part| store.delete(&part.key))
}

/// Whether the store lists all these parts of a batch's state. None is read.
pub fn has_parts(store: &dyn Store, batch: BatchNumber, parts: &[Part]) -> io::Result<bool> {
    let listed = BTreeSet::from_iter(store.list(&parts_folder(batch))?.into_iter().map(|object| object.key));
    Ok(parts.iter().all(|part| listed.contains(&part_key(batch, part))))
}

/// Sets aside the manifests that are damaged, and the snapshots whose headers are not wanted.
///
/// What cannot be read stays. It can mislead nobody, as whoever uses a snapshot holds it against the base ledger.
pub fn retain(store: &VenueStore, is_wanted: impl Fn(&Header) -> bool) -> io::Result<()> {
    let is_withheld = |error: &io::Error| matches!(Fault::of(error), Some(Fault::Refused | Fault::BadSector));
    for Object { key, .. } in store.list(MANIFESTS_FOLDER)? {
        let Some(batch) = batch_of(&key) else { continue };
        let parts = match if_intact(store.get(&key).and_then(|json| Manifest::decode(&json))) {
            Err(error) if is_withheld(&error) => continue,
            Err(error) => return Err(error),
            Ok(Some(manifest)) if is_wanted(&manifest.header) => continue,
            Ok(Some(manifest)) => manifest.state,
            // The backup may name the parts of this batch, and needs no manifest.
            Ok(None) => Vec::new(),
        };
        store.set_aside(&key)?;
        // Without a manifest nobody finds them.
        for part in parts {
            store
                .set_aside(&part_key(batch, &part))
                .or_else(|it| is_withheld(&it).then_some(()).ok_or(it))?;
        }
    }
    Ok(())
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Chunk>("a chunk").assert_pinned("snapshot");
}
