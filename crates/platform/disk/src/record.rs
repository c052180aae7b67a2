//! Checksummed records.
//!
//! A record is a header of three little-endian `u32`s, then a payload: the payload's length, its CRC-32,
//! and the CRC-32 of those two. The header has its own checksum so that a flipped bit in a length is
//! seen as damage, and not as a file that ends early.

use std::io;

use crate::Disk;

/// What a record adds to its payload.
pub const HEADER_BYTES: usize = 12;

/// Why some bytes are not a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    /// The bytes end before the record does, or there are none.
    #[error("the record is cut short")]
    Truncated,
    /// A checksum does not match.
    #[error("the record fails its checksum")]
    Corrupt,
}

/// Appends a record to a buffer.
///
/// # Panics
/// If the payload has 4 GiB or more.
pub fn append(buffer: &mut Vec<u8>, payload: &[u8]) {
    append_with(buffer, |buffer| buffer.extend_from_slice(payload));
}

/// Appends a record whose payload is whatever `fill` appends, which saves a copy.
///
/// # Panics
/// If the payload has 4 GiB or more.
pub fn append_with(buffer: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.resize(start + HEADER_BYTES, 0);
    fill(buffer);
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("a record is smaller than 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let checksum = crc32fast::hash(&header[..8]);
    header[8..].copy_from_slice(&checksum.to_le_bytes());
}

/// The size of the record that starts these bytes, header included. Only the header need be there.
pub fn size(bytes: &[u8]) -> Result<usize, RecordError> {
    let header = bytes.get(..HEADER_BYTES).ok_or(RecordError::Truncated)?;
    if crc32fast::hash(&header[..8]) != word(header, 2) {
        return Err(RecordError::Corrupt);
    }
    Ok(HEADER_BYTES + word(header, 0) as usize)
}

/// The payload of the record that starts these bytes, and the bytes after it.
pub fn parse(bytes: &[u8]) -> Result<(&[u8], &[u8]), RecordError> {
    let (record, rest) = bytes.split_at_checked(size(bytes)?).ok_or(RecordError::Truncated)?;
    let payload = &record[HEADER_BYTES..];
    if crc32fast::hash(payload) == word(record, 1) { Ok((payload, rest)) } else { Err(RecordError::Corrupt) }
}

/// Reads the payload of the record at an offset. The next record is [`HEADER_BYTES`] plus its length on.
pub fn read(disk: &mut dyn Disk, name: &str, offset: u64) -> io::Result<Result<Vec<u8>, RecordError>> {
    let mut bytes = match size(&disk.read(name, offset, HEADER_BYTES)?) {
        Ok(size) => disk.read(name, offset, size)?,
        Err(error) => return Ok(Err(error)),
    };
    if let Err(error) = parse(&bytes) {
        return Ok(Err(error));
    }
    bytes.drain(..HEADER_BYTES);
    Ok(Ok(bytes))
}

/// Makes one record the whole of a file, atomically and durably, by way of `NAME.new`.
pub fn replace(disk: &mut dyn Disk, name: &str, payload: &[u8]) -> io::Result<()> {
    let (draft, mut bytes) = (format!("{name}.new"), Vec::new());
    append(&mut bytes, payload);
    disk.write(&draft, 0, &bytes)?;
    disk.truncate(&draft, bytes.len() as u64)?;
    disk.sync(&draft)?;
    disk.rename(&draft, name)
}

fn word(header: &[u8], number: usize) -> u32 {
    u32::from_le_bytes(header.as_chunks().0[number])
}
