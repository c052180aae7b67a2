//! Snapshots: the whole state after a batch, kept in the object store.
//!
//! A snapshot lets an audit start in the middle of the chain. It is a small
//! [`Manifest`], and some compressed *parts* that hold the [`Chunk`]s of an archive's checkpoint. The archives
//! make them with a [`Writer`], and anyone reads them from a [`SnapshotSource`].
//!
//! Nothing here is trusted. The hashes in a manifest only reveal damage, and whatever the bytes are, reading them
//! gives an error or a state. That state is the true one if its root is in a header on the base ledger, which is
//! for the caller to check. docs/reference/store.md specifies the objects.

mod manifest;
mod source;
mod writer;

use std::io;

use bytes::Bytes;
use keelhaul_clearing::{Packed, Write};
use keelhaul_image::{Census, Piece, Section};
pub use manifest::{Manifest, Part};
use serde::{Deserialize, Serialize};
pub use source::{SnapshotSource, batches_through, delete, has_parts, read_chunks, read_state, retain};
pub use writer::Writer;

/// A part ends with the chunk that takes it past this size before compression.
pub const PART_BYTES: usize = 4 << 20;
/// No part is larger than this, compressed or not, so that a false one cannot exhaust a reader's memory.
pub const PART_BYTES_MAX: usize = 4 * PART_BYTES;

/// One record of a checkpoint's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Chunk {
    /// Writes that rebuild the date, the assets and the rules.
    Catalog(Packed<Write>),
    /// Writes that rebuild some accounts of one partition.
    Partition(u16, Packed<Write>),
    /// Some accounts of one partition, compressed. Only its rows are then left for writes.
    Accounts(u16, Census, Bytes),
}

impl Chunk {
    /// The one that holds a piece of a section's image.
    pub fn of(section: Section, piece: Piece) -> Self {
        match (section, piece) {
            (Section::Catalog, Piece::Writes(writes)) => Self::Catalog(writes),
            (Section::Partition(number), Piece::Writes(writes)) => Self::Partition(number, writes),
            (Section::Partition(number), Piece::Accounts(census, bytes)) => {
                Self::Accounts(number, census, bytes)
            }
            (Section::Catalog, Piece::Accounts(..)) => unreachable!("accounts are of a partition"),
        }
    }

    /// The piece that it holds.
    pub fn into_piece(self) -> (Section, Piece) {
        match self {
            Self::Catalog(writes) => (Section::Catalog, Piece::Writes(writes)),
            Self::Partition(number, writes) => (Section::Partition(number), Piece::Writes(writes)),
            Self::Accounts(number, census, bytes) => {
                (Section::Partition(number), Piece::Accounts(census, bytes))
            }
        }
    }
}

fn invalid(reason: impl std::fmt::Display) -> io::Error {
    keelhaul_store::damaged("a snapshot", reason)
}
