//! What describes a snapshot, and the keys under which the store has it.

use std::io;

use bytes::Bytes;
use keelhaul_protocol::{
    Hash,
    settlement::{BatchNumber, Header},
    text,
};
use serde::{Deserialize, Serialize};

use crate::invalid;

/// The version of the manifest's fields and of the parts' encoding.
const VERSION: u32 = 2;
/// Manifests are grouped in folders of this many batches, which is 23 days. So a search lists one or two
/// folders, however old the chain is.
const BATCHES_PER_FOLDER: u64 = 1_000_000;
/// Bounds a search from an absurd batch. It is reached after a thousand years.
const FOLDER_MAX: u64 = 16_000;

/// Describes a snapshot. It is written last, so a snapshot that has one is complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    version: u32,
    /// The header of the batch after which the snapshot was taken.
    pub header: Header,
    /// The parts that hold the catalog and the accounts.
    pub state: Vec<Part>,
}

/// One object of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// BLAKE3 of the object, which is also its name.
    #[serde(with = "text::hash")]
    pub hash: Hash,
    /// The object's size.
    pub bytes: u64,
}

impl Manifest {
    /// The manifest of a snapshot that has no parts yet.
    pub fn new(header: Header) -> Self {
        Self { version: VERSION, header, state: Vec::new() }
    }

    /// The batch after which the snapshot was taken.
    pub fn batch(&self) -> BatchNumber {
        self.header.number
    }

    /// Its JSON.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("encoding into memory cannot fail").into()
    }

    /// Reads JSON, whatever it holds.
    pub fn decode(json: &[u8]) -> io::Result<Self> {
        let manifest: Self = serde_json::from_slice(json)
            .map_err(|error| invalid(format!("its manifest is damaged: {error}")))?;
        if manifest.version != VERSION {
            return Err(invalid(format!(
                "it has version {}, and this program reads {VERSION}",
                manifest.version
            )));
        }
        Ok(manifest)
    }
}

pub(crate) const MANIFESTS_FOLDER: &str = "snapshots/manifests";

/// The folders that may hold manifests up to a batch, the newest first.
pub(crate) fn manifest_folders(last: BatchNumber) -> impl Iterator<Item = String> {
    (0..=(last.0 / BATCHES_PER_FOLDER).min(FOLDER_MAX))
        .rev()
        .map(|folder| format!("{MANIFESTS_FOLDER}/{folder:06}"))
}

pub(crate) fn manifest_key(batch: BatchNumber) -> String {
    format!("{MANIFESTS_FOLDER}/{:06}/{:012}.json", batch.0 / BATCHES_PER_FOLDER, batch.0)
}

/// The batch whose manifest has this key.
pub(crate) fn batch_of(key: &str) -> Option<BatchNumber> {
    let batch = BatchNumber(key.rsplit_once('/')?.1.strip_suffix(".json")?.parse().ok()?);
    (manifest_key(batch) == key).then_some(batch)
}

pub(crate) fn parts_folder(batch: BatchNumber) -> String {
    format!("snapshots/parts/{:012}", batch.0)
}

pub(crate) fn part_key(batch: BatchNumber, part: &Part) -> String {
    format!("{}/{}.zst", parts_folder(batch), hex::encode(part.hash))
}
