//! The backup's objects, and their keys within its folder.
//!
//! | key | holds |
//! |---|---|
//! | `pieces/SEGMENT-OFFSET-BATCH` | a [`Piece`]; the key says where the backup ends with it |
//! | `headers/PAGE` | [`PAGE_HEADERS`] consecutive slots of the file of headers, kept for ever |
//! | `start/SEGMENT` | nothing; it says that the history before that segment was let go on purpose |
//!
//! Each piece begins where another ends, so a missing one shows as a gap. Two archives that upload at once may make
//! pieces that overlap, which does no harm, since their files are alike to the byte.

use std::io;

use bytes::Bytes;
use keelhaul_protocol::{
    archive::{ArchiveFile, BackupEnd},
    chain::another_history,
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_store::{Store, if_intact};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::JobError;
use crate::{
    files::Files,
    records::{self, Extent},
    storage::{batches, segment::Segment},
};

const PIECES_FOLDER: &str = "pieces";
const HEADERS_FOLDER: &str = "headers";
const START_FOLDER: &str = "start";
/// A page has 55 KB, and covers eight and a half minutes of a busy venue.
pub(super) const PAGE_HEADERS: u64 = 256;
/// The first byte of whatever [`encode`] makes, before it is compressed.
const VERSION: u8 = 2;
/// The fastest usual level. Higher ones save little more of a history file.
const COMPRESSION_LEVEL: i32 = 1;

/// A place in the backup: a history file with an offset in that, and the last batch that has its header.
/// Places are in the order of their keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub history: (LogIndex, u64),
    pub headers: BatchNumber,
}

impl Place {
    pub fn of(end: &BackupEnd) -> Self {
        Self { history: end.next, headers: end.headers }
    }

    /// The key of the piece that ends here.
    pub fn key(self) -> String {
        let (segment, offset) = self.history;
        format!("{PIECES_FOLDER}/{:020}-{offset:012}-{:012}", segment.0, self.headers.0)
    }

    /// Whether neither its history nor its headers end before those of another.
    pub fn covers(self, other: Self) -> bool {
        self.history >= other.history && self.headers >= other.headers
    }

    /// Where each piece in the backup ends, oldest first.
    pub fn list(backup: &dyn Store) -> io::Result<Vec<Self>> {
        let parse = |key: &str| {
            let mut numbers = key.rsplit('/').next()?.split('-').map(|number| number.parse().ok());
            let history = (LogIndex(numbers.next()??), numbers.next()??);
            Some(Self { history, headers: BatchNumber(numbers.next()??) }).filter(|place| place.key() == key)
        };
        Ok(backup.list(PIECES_FOLDER)?.iter().filter_map(|object| parse(&object.key)).collect())
    }
}

/// What an archive's files have gained since the piece before.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    pub start: Place,
    pub end: BackupEnd,
    pub history: Bytes,
    /// The description of the history file's segment, if `history` completes it.
    pub finished: Option<Segment>,
    pub headers: Bytes,
}

impl Piece {
    pub fn put(&self, backup: &dyn Store) -> io::Result<()> {
        backup.put(&Place::of(&self.end).key(), encode(self)?)
    }

    /// The piece that ends at a place, unless it is missing or damaged.
    pub fn get(backup: &dyn Store, end: Place) -> io::Result<Option<Self>> {
        get(backup, &end.key())
    }

    /// The first of some that is intact. Until a piece has been read, its key is only a claim.
    pub fn first_intact(
        backup: &dyn Store,
        ends: impl IntoIterator<Item = Place>,
    ) -> io::Result<Option<Self>> {
        ends.into_iter().find_map(|end| Self::get(backup, end).transpose()).transpose()
    }

    /// Its history and its headers, each with where it belongs in an archive's files.
    pub fn stretches(&self) -> [Stretch<'_>; 2] {
        let (segment, offset) = self.start.history;
        let headers_offset = batches::headers_through(self.start.headers).end;
        [
            Stretch { file: ArchiveFile::History(segment), offset, bytes: &self.history },
            Stretch { file: ArchiveFile::Headers, offset: headers_offset, bytes: &self.headers },
        ]
    }
}

/// Records from the backup, and where they belong.
pub(super) struct Stretch<'a> {
    pub file: ArchiveFile,
    pub offset: u64,
    pub bytes: &'a [u8],
}

impl<'a> Stretch<'a> {
    pub fn of_page(page: u64, bytes: &'a [u8]) -> Self {
        Self { file: ArchiveFile::Headers, offset: page_extent(page).offset, bytes }
    }

    /// Says whether an archive's file holds all these records already. Each carries the log's hash, so if the file has
    /// other records in their place, it is of another history.
    pub fn compare(&self, files: &mut Files) -> Result<bool, JobError> {
        let Self { file, offset, bytes } = *self;
        let own = files.intact(Extent { file, offset, end: offset + bytes.len() as u64 }, u64::MAX);
        let own = own.map_err(JobError::Fatal)?;
        if bytes.starts_with(&own) {
            return Ok(own.len() == bytes.len());
        }
        let evidence =
            format!("it has other records than the file {} has from offset {offset} on", records::name(file));
        Err(JobError::Fatal(another_history("the backup in the store", evidence)))
    }
}

/// Where a page lies in the file of headers.
pub(super) fn page_extent(page: u64) -> Extent {
    batches::headers_between(BatchNumber(page * PAGE_HEADERS), BatchNumber((page + 1) * PAGE_HEADERS))
}

pub(super) fn page_key(page: u64) -> String {
    format!("{HEADERS_FOLDER}/{page:010}")
}

/// The pages that the backup lists.
pub(super) fn list_pages(backup: &dyn Store) -> io::Result<Vec<u64>> {
    let parse = |key: &str| key.rsplit('/').next()?.parse().ok().filter(|&page| page_key(page) == key);
    Ok(backup.list(HEADERS_FOLDER)?.iter().filter_map(|object| parse(&object.key)).collect())
}

/// Copies a page from an archive's file, and says whether it was intact there.
pub(super) fn put_page(backup: &dyn Store, page: u64, files: &mut Files) -> io::Result<bool> {
    let bytes = files.intact(page_extent(page), u64::MAX)?;
    if batches::header_count(bytes.len() as u64) < PAGE_HEADERS {
        return Ok(false);
    }
    backup.put(&page_key(page), bytes.into()).map(|()| true)
}

/// The last batch whose header is in a page.
pub(super) fn last_in_pages(backup: &dyn Store) -> io::Result<BatchNumber> {
    Ok(BatchNumber(highest_in(backup, HEADERS_FOLDER)?.map_or(0, |page| (page + 1) * PAGE_HEADERS)))
}

/// The first segment that the backup should hold.
pub(super) fn start(backup: &dyn Store) -> io::Result<LogIndex> {
    Ok(LogIndex(highest_in(backup, START_FOLDER)?.unwrap_or(0)))
}

/// The highest number that an intact object in a folder is named after. A name alone proves nothing.
fn highest_in(backup: &dyn Store, folder: &str) -> io::Result<Option<u64>> {
    for object in backup.list(folder)?.iter().rev() {
        if if_intact(backup.get(&object.key))?.is_some() {
            return Ok(object.key.rsplit('/').next().and_then(|name| name.parse().ok()));
        }
    }
    Ok(None)
}

/// Says that the backup need not hold anything before a segment. No rival's earlier start can undo that.
pub(super) fn mark_start(backup: &dyn Store, segment: LogIndex) -> io::Result<()> {
    let key = format!("{START_FOLDER}/{:020}", segment.0);
    backup.put(&key, Bytes::new())?;
    backup.list(START_FOLDER)?.iter().filter(|old| old.key < key).try_for_each(|old| backup.delete(&old.key))
}

/// Makes an object of a value.
pub(super) fn encode(value: &impl Serialize) -> io::Result<Bytes> {
    let mut encoded = vec![VERSION];
    records::encode(&mut encoded, value);
    Ok(zstd::bulk::compress(&encoded, COMPRESSION_LEVEL)?.into())
}

/// The value that an object was made of, unless it is missing or damaged.
pub(super) fn get<T: DeserializeOwned>(backup: &dyn Store, key: &str) -> io::Result<Option<T>> {
    let Some(object) = if_intact(backup.get(key))? else { return Ok(None) };
    match zstd::decode_all(&object[..])?.strip_prefix(&[VERSION]).map(postcard::from_bytes) {
        Some(Ok(value)) => Ok(Some(value)),
        _ => Err(io::Error::other(format!("{key} in the backup is of another version's format"))),
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Piece>("a piece")
        .with::<super::snapshot::Snapshot>("a snapshot")
        .assert_pinned("backup");
}
