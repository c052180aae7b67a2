//! Reading and writing the archive's folder, a record at a time.

use std::io;

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::archive::ArchiveFile;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    block_writer::BlockWriter,
    records::{Extent, ReadError, decode, encode, intact_bytes, name, sync, tag},
};

/// How much of a file is checked at a time.
pub(crate) const STEP_BYTES: u64 = 1 << 20;

/// The disk, and a count of what has been read from it.
pub(crate) struct Files {
    pub disk: Box<dyn Disk>,
    pub block_writer: BlockWriter,
    /// Nearly all of an archive's work is in proportion to this, so slices of work are measured by it.
    pub read_bytes: u64,
}

impl Files {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { block_writer: BlockWriter::new(&*disk), disk, read_bytes: 0 }
    }

    /// Another handle, for a job on another thread.
    pub fn share(&self) -> Self {
        Self::new(self.disk.share())
    }

    /// The records that begin within the first `reach_bytes` of an extent, up to any damage.
    pub fn intact(&mut self, extent: Extent, reach_bytes: u64) -> io::Result<Vec<u8>> {
        let available = extent.end.saturating_sub(extent.offset);
        let reach = reach_bytes.min(available) as usize;
        let length = available.min((reach + record::HEADER_BYTES) as u64) as usize;
        let mut bytes = self.read_at(extent.file, extent.offset, length)?;
        let mut wanted = 0;
        while wanted < reach
            && let Some(Ok(size)) = bytes.get(wanted..).map(record::size)
        {
            wanted += size;
        }
        if wanted > bytes.len() {
            let offset = extent.offset + bytes.len() as u64;
            bytes.extend(self.read_at(extent.file, offset, wanted - bytes.len())?);
        }
        bytes.truncate(wanted);
        self.read_bytes += bytes.len() as u64;
        bytes.truncate(intact_bytes(extent.file, extent.offset, &bytes));
        Ok(bytes)
    }

    /// Whether every record of an extent is there and undamaged.
    pub fn is_intact(&mut self, mut extent: Extent) -> io::Result<bool> {
        while !extent.is_empty() {
            match self.intact(extent, STEP_BYTES)?.len() as u64 {
                0 => return Ok(false),
                intact_bytes => extent.offset += intact_bytes,
            }
        }
        Ok(true)
    }

    fn read_at(&mut self, file: ArchiveFile, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if self.block_writer.has_unwritten(file, offset + length as u64) {
            self.block_writer.catch_up(self.disk.as_mut())?;
        }
        or_missing(self.disk.read(&name(file), offset, length))
    }

    /// The values of all the records that begin within the first `reach_bytes` of an extent.
    pub fn read<T: DeserializeOwned>(
        &mut self,
        extent: Extent,
        reach_bytes: u64,
    ) -> Result<impl Iterator<Item = T> + use<T>, ReadError> {
        let bytes = self.intact(extent, reach_bytes)?;
        if (bytes.len() as u64) < reach_bytes.min(extent.end - extent.offset) {
            return Err(ReadError::Damaged(extent.file));
        }
        Ok(decode(bytes))
    }

    /// The value of an extent that is one record.
    pub fn read_one<T: DeserializeOwned>(&mut self, extent: Extent) -> Result<T, ReadError> {
        self.read(extent, u64::MAX)?.next().ok_or(ReadError::Damaged(extent.file))
    }

    pub fn write(&mut self, file: ArchiveFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() { Ok(()) } else { self.disk.write(&name(file), offset, bytes) }
    }

    pub fn sync(&mut self, file: ArchiveFile) -> io::Result<()> {
        sync(self.disk.as_mut(), file)
    }

    pub fn length(&mut self, file: ArchiveFile) -> io::Result<u64> {
        or_missing(self.disk.length(&name(file)))
    }

    /// Reads a file that holds one value, unless it is missing or damaged.
    pub fn load<T: DeserializeOwned>(&mut self, name: &str) -> io::Result<Option<T>> {
        let payload = or_missing(record::read(self.disk.as_mut(), name, 0).map(Result::ok))?;
        Ok(payload.and_then(|payload| postcard::from_bytes(payload.strip_prefix(&tag(name, 0))?).ok()))
    }

    /// Makes one value the whole of a file, atomically and durably.
    pub fn save(&mut self, name: &str, value: &impl Serialize) -> io::Result<()> {
        let mut payload = tag(name, 0).to_vec();
        encode(&mut payload, value);
        record::replace(self.disk.as_mut(), name, &payload)
    }
}

#[test]
fn a_read_finds_what_is_still_queued() -> io::Result<()> {
    let (mut files, file) = (Files::new(Box::new(keelhaul_disk::SimulatedDisk::new())), ArchiveFile::Headers);
    let mut records = Vec::new();
    crate::records::append(&mut records, file, 0, &"block");
    let size_bytes = records.len() as u64;
    files.block_writer.append(files.disk.as_mut(), file, 0, records.clone())?;
    crate::records::append(&mut records, file, 0, &"block");
    files.block_writer.start(files.disk.as_ref(), Vec::new());
    files.block_writer.append(
        files.disk.as_mut(),
        file,
        size_bytes,
        records[size_bytes as usize..].to_vec(),
    )?;
    assert!(files.block_writer.is_idle()? && !files.block_writer.has_unwritten(file, size_bytes));
    assert_eq!(files.intact(Extent::whole(file, 2 * size_bytes), u64::MAX)?, records);
    Ok(())
}
