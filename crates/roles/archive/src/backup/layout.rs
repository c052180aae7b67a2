//! The backup's objects, and their keys.
//!
//! | key | holds |
//! |---|---|
//! | `backup/pieces/SEGMENT-OFFSET-BATCH` | a [`Piece`]; the key says where the backup ends with it |
//! | `backup/headers/PAGE` | [`PAGE_HEADERS`] consecutive slots of the file of headers, kept for ever |
//!
//! No object is ever changed. Two archives that upload at once may make pieces that overlap, which does no harm,
//! since their files are alike to the byte.

use std::io;

use bytes::Bytes;
use keelhaul_disk::record;
use keelhaul_protocol::{archive::BackupEnd, log::LogIndex, settlement::BatchNumber};
use keelhaul_store::Store;
use serde::{Deserialize, Serialize};

use crate::{records, storage::segment::Segment};

const PIECES_FOLDER: &str = "backup/pieces";
pub(super) const HEADERS_FOLDER: &str = "backup/headers";
/// A page has 55 KB, and covers eight and a half minutes of a busy venue.
pub(super) const PAGE_HEADERS: u64 = 256;
/// The first byte of a piece.
const VERSION: u8 = 1;
/// The fastest usual level. Higher ones save little more of a history file.
const COMPRESSION_LEVEL: i32 = 1;

/// What an archive's files have gained since the piece before.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    pub end: BackupEnd,
    /// The history file that `history` belongs to, and its offset there.
    pub history_at: (LogIndex, u64),
    pub history: Bytes,
    /// The description of that file's segment, if `history` completes it.
    pub finished: Option<Segment>,
    /// The batch after which `headers` begin.
    pub headers_after: BatchNumber,
    pub headers: Bytes,
}

/// Orders the ends of backups as their keys are ordered.
pub(super) fn rank(end: &BackupEnd) -> impl Ord + use<> {
    (end.next, end.headers)
}

pub(super) fn piece_key(end: &BackupEnd) -> String {
    let (segment, offset) = end.next;
    format!("{PIECES_FOLDER}/{:020}-{offset:012}-{:012}", segment.0, end.headers.0)
}

/// The last batch whose header is in the backup that ends with a piece.
pub(super) fn last_header(piece_key: &str) -> Option<BatchNumber> {
    piece_key.rsplit('-').next()?.parse().ok().map(BatchNumber)
}

/// Every key before this one is of a piece that holds nothing after the start of a segment.
pub(super) fn first_key_of(segment: LogIndex) -> String {
    piece_key(&BackupEnd { next: (segment, 0), ..BackupEnd::default() })
}

pub(super) fn page_key(page: u64) -> String {
    format!("{HEADERS_FOLDER}/{page:010}")
}

/// The keys of all pieces, oldest first.
pub(super) fn piece_keys(store: &dyn Store) -> io::Result<Vec<String>> {
    Ok(store.list(PIECES_FOLDER)?.into_iter().map(|object| object.key).collect())
}

impl Piece {
    pub fn put(&self, store: &dyn Store) -> io::Result<()> {
        let mut encoded = Vec::new();
        records::encode(&mut encoded, self);
        let mut object = vec![VERSION];
        record::append(&mut object, &zstd::bulk::compress(&encoded, COMPRESSION_LEVEL)?);
        store.put(&piece_key(&self.end), object.into())
    }

    /// Fails with [`io::ErrorKind::InvalidData`] if the object is damaged.
    pub fn get(store: &dyn Store, key: &str) -> io::Result<Self> {
        let object = store.get(key)?;
        let decode = || {
            let (compressed, _) = record::parse(object.strip_prefix(&[VERSION])?).ok()?;
            let piece: Self = postcard::from_bytes(&zstd::decode_all(compressed).ok()?).ok()?;
            (piece_key(&piece.end) == key).then_some(piece)
        };
        decode().ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, format!("{key} is damaged")))
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Piece>("a piece").assert_pinned("backup");
}
