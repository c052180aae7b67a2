//! What the archive's files are called, and how their records are encoded and checked.
//!
//! Every [`ArchiveFile`] is a row of checksummed records, and a pure function of the log. So nothing is
//! ever truncated: whatever is written again, after a crash or from the store, lands on the same bytes.
//!
//! A checksum shows that a record is whole, but not that it is where it belongs. So each record begins with a *tag*
//! made from its file's name and its offset, and one that is found anywhere else counts as damaged.

use std::io;

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{archive::ArchiveFile, log::LogIndex};
use serde::{Serialize, de::DeserializeOwned};

/// Why a read gave nothing.
#[derive(Debug, derive_more::From)]
pub(crate) enum ReadError {
    /// A record is missing or fails its checksum. A refill puts that right.
    Damaged(ArchiveFile),
    /// The disk itself failed.
    #[from]
    Fatal(io::Error),
}

impl From<ReadError> for io::Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Damaged(file) => Self::other(format!("the file {} is damaged or gone", name(file))),
            ReadError::Fatal(error) => error,
        }
    }
}

/// The records of a file from `offset`, where one begins, to `end`, where one ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub file: ArchiveFile,
    pub offset: u64,
    pub end: u64,
}

impl Extent {
    pub fn whole(file: ArchiveFile, length: u64) -> Self {
        Self { file, offset: 0, end: length }
    }

    pub fn is_empty(&self) -> bool {
        self.offset >= self.end
    }
}

pub(crate) fn name(file: ArchiveFile) -> String {
    match file {
        ArchiveFile::State(index) => numbered("state", index),
        ArchiveFile::Writes(index) => numbered("writes", index),
        ArchiveFile::History(index) => numbered("history", index),
        ArchiveFile::Layer(index) => numbered("layer", index),
        ArchiveFile::Registry(index) => numbered("registry", index),
        ArchiveFile::Headers => "headers".to_owned(),
    }
}

/// A name that sorts by its number.
pub(crate) fn numbered(kind: &str, index: LogIndex) -> String {
    format!("{kind}-{:020}", index.0)
}

/// Takes apart what [`numbered`] made.
pub(crate) fn parse_name(name: &str) -> Option<(&str, LogIndex)> {
    let (kind, number) = name.split_once('-')?;
    Some((kind, LogIndex(number.strip_suffix(".new").unwrap_or(number).parse().ok()?)))
}

/// Appends a value's encoding to a buffer.
pub(crate) fn encode(buffer: &mut Vec<u8>, value: &impl Serialize) {
    keelhaul_clearing::Packer::encode_onto(buffer, value);
}

type Tag = [u8; 4];

/// Where in a record its value begins.
const VALUE_OFFSET: usize = record::HEADER_BYTES + size_of::<Tag>();

pub(crate) fn tag(name: &str, offset: u64) -> Tag {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.finalize().to_le_bytes()
}

/// Appends a record to a buffer that will be written to `file` at `buffer_offset`. `fill` appends its value.
pub(crate) fn append_with(
    buffer: &mut Vec<u8>,
    file: ArchiveFile,
    buffer_offset: u64,
    fill: impl FnOnce(&mut Vec<u8>),
) {
    let tag = tag(&name(file), buffer_offset + buffer.len() as u64);
    record::append_with(buffer, |buffer| {
        buffer.extend(tag);
        fill(buffer);
    });
}

/// Appends a value, as one record, to a buffer that will be written to `file` at `buffer_offset`.
pub(crate) fn append(buffer: &mut Vec<u8>, file: ArchiveFile, buffer_offset: u64, value: &impl Serialize) {
    append_with(buffer, file, buffer_offset, |buffer| encode(buffer, value));
}

/// How many of these bytes, which were read at `offset`, are intact records that belong there.
pub(crate) fn intact_bytes(file: ArchiveFile, offset: u64, bytes: &[u8]) -> usize {
    let (name, mut intact) = (name(file), 0);
    while let Ok((payload, rest)) = record::parse(&bytes[intact..])
        && payload.starts_with(&tag(&name, offset + intact as u64))
    {
        intact = bytes.len() - rest.len();
    }
    intact
}

/// Decodes, one by one, records that are known to be intact.
pub(crate) fn decode<T: DeserializeOwned>(bytes: impl AsRef<[u8]>) -> impl Iterator<Item = T> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let value = values(&bytes.as_ref()[offset..]).next()?;
        offset += VALUE_OFFSET + value.len();
        Some(postcard::from_bytes(value).expect("an intact record holds what was written"))
    })
}

/// The size of the first of some intact records, as far as their values pass a test.
pub(crate) fn prefix_bytes<T: DeserializeOwned>(bytes: &[u8], test: impl Fn(T) -> bool) -> usize {
    let passing = values(bytes).take_while(|value| postcard::from_bytes(value).is_ok_and(&test));
    passing.map(|value| VALUE_OFFSET + value.len()).sum()
}

/// The encoded values of records that are known to be intact.
pub(crate) fn values(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record;
        (record, bytes) = bytes.split_at(record::size(bytes).ok()?);
        Some(&record[VALUE_OFFSET..])
    })
}

pub(crate) fn sync(disk: &mut dyn Disk, file: ArchiveFile) -> io::Result<()> {
    or_missing(disk.sync(&name(file)))
}
