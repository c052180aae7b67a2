//! Writing a snapshot, a part at a time.

use std::io;

use keelhaul_store::Store;

use crate::{
    Chunk, Manifest, PART_BYTES, PART_BYTES_MAX, Part,
    manifest::{manifest_key, part_key},
};

/// The fastest level. An archive's cores have other work, and higher levels gain little on balances.
const ZSTD_LEVEL: i32 = 1;

/// A snapshot on its way into the store. After an error it must be dropped.
///
/// Equal chunks give equal objects, so several archives may write one snapshot at once.
#[derive(Debug)]
pub struct Writer {
    manifest: Manifest,
    /// The encoded chunks of the part that is being gathered.
    gathered: Vec<u8>,
}

impl Writer {
    /// Begins the snapshot that a manifest without parts describes.
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, gathered: Vec::new() }
    }

    /// Adds the next chunk, and stores a part if that completes one.
    pub fn push(&mut self, store: &dyn Store, chunk: &Chunk) -> io::Result<()> {
        postcard::to_io(chunk, &mut self.gathered).expect("encoding into memory cannot fail");
        if self.gathered.len() >= PART_BYTES { self.store_part(store) } else { Ok(()) }
    }

    /// Stores the last part, and then the manifest, unless a part has been deleted meanwhile.
    pub fn finish(mut self, store: &dyn Store) -> io::Result<Manifest> {
        self.store_part(store)?;
        if !crate::has_parts(store, self.manifest.batch(), &self.manifest.state)? {
            return Err(io::Error::other("parts of the snapshot were deleted as it was written"));
        }
        store.put(&manifest_key(self.manifest.batch()), self.manifest.encode())?;
        Ok(self.manifest)
    }

    fn store_part(&mut self, store: &dyn Store) -> io::Result<()> {
        if self.gathered.is_empty() {
            return Ok(());
        }
        assert!(self.gathered.len() < PART_BYTES_MAX, "a checkpoint's chunks are far smaller than a part");
        let object = zstd::bulk::compress(&std::mem::take(&mut self.gathered), ZSTD_LEVEL)?;
        let part = Part { hash: blake3::hash(&object).into(), bytes: object.len() as u64 };
        store.put(&part_key(self.manifest.batch(), &part), object.into())?;
        self.manifest.state.push(part);
        Ok(())
    }
}
