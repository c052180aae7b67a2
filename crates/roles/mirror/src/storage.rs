//! A mirror's files: one for each body, and one of headers.
//!
//! A header is written only once its body is synced. A recovery or a correction can give a batch another header, so a
//! body's file is named by its hash too. Whatever headers the venue shows later, what was signed for can still be served.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{
    Hash,
    settlement::{BatchNumber, Header},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const HEADERS: &str = "headers";
/// The longest encoding of a header. Each is padded to it, so that its number gives its place.
const HEADER_BYTES: usize = 3 * 10 + 5 * size_of::<Hash>();
const COMPRESSION_LEVEL: i32 = 1;

/// What a mirror keeps of one batch.
#[derive(Serialize, Deserialize)]
pub struct BodyFile {
    /// Only the venue can read it, or tell whether it is true.
    pub annex: Bytes,
    pub(crate) compressed: Bytes,
}

impl BodyFile {
    /// Reads a file's bytes, unless they are damaged.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        parse(bytes)
    }

    /// The canonical encodings of the transactions, back to back.
    pub fn body(&self) -> Option<Bytes> {
        zstd::decode_all(&self.compressed[..]).ok().map(Bytes::from)
    }

    /// The same, if they have this hash. A misdirected write leaves a file whose checksum is right.
    pub(crate) fn body_with(&self, transactions_hash: &Hash) -> Option<Bytes> {
        self.body().filter(|body| blake3::hash(body) == *transactions_hash)
    }

    /// The transactions, if they are those of this header.
    pub fn transactions(&self, header: &Header) -> Option<Packed<Transaction>> {
        let body = self.body_with(&header.transactions_hash)?;
        Some(Packed::from_parts((header.last.0 + 1 - header.first.0).try_into().ok()?, body))
    }
}

/// A batch whose transactions have its header's hash.
pub(crate) struct Batch {
    pub header: Header,
    pub annex: Bytes,
    pub body: Bytes,
}

pub(crate) fn body_name(batch: BatchNumber, transactions_hash: &Hash) -> String {
    format!("body-{:012}-{}", batch.0, hex::encode(transactions_hash))
}

fn header_offset(batch: BatchNumber) -> u64 {
    (batch.0 - 1) * (record::HEADER_BYTES + HEADER_BYTES) as u64
}

/// What the first record in these bytes holds, unless it is damaged.
pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(record::parse(bytes).ok()?.0).ok()
}

/// A missing file reads as an empty one.
pub(crate) fn read_file(disk: &mut dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    or_missing(disk.length(name).and_then(|length| disk.read(name, 0, length as usize)))
}

/// The bytes of a [`BodyFile`], or none if the disk lacks it.
pub fn read_body_file(
    disk: &mut dyn Disk,
    batch: BatchNumber,
    transactions_hash: &Hash,
) -> io::Result<Vec<u8>> {
    read_file(disk, &body_name(batch, transactions_hash))
}

/// Makes some batches durable.
pub(crate) fn write(disk: &mut dyn Disk, batches: &[Batch]) -> io::Result<()> {
    let mut names = Vec::new();
    for Batch { header, annex, body } in batches {
        let name = body_name(header.number, &header.transactions_hash);
        // The venue may have lost an annex since it first gave it.
        let earlier = if annex.is_empty() {
            BodyFile::parse(&read_file(disk, &name).unwrap_or_default())
                .filter(|file| file.transactions(header).is_some())
        } else {
            None
        };
        let annex = earlier.map_or_else(|| annex.clone(), |earlier| earlier.annex);
        let compressed = zstd::bulk::compress(body, COMPRESSION_LEVEL)?.into();
        let contents = postcard::to_stdvec(&BodyFile { annex, compressed });
        let contents = contents.expect("encoding into memory cannot fail");
        if or_missing(disk.length(&name))? > 0 {
            // It may have been signed for under another header, so no crash may tear it.
            record::replace(disk, &name, &contents)?;
        } else {
            let mut bytes = Vec::new();
            record::append(&mut bytes, &contents);
            disk.write(&name, 0, &bytes)?;
            names.push(name);
        }
    }
    names.iter().try_for_each(|name| disk.sync(name))?;
    write_headers(disk, batches.iter().map(|batch| &batch.header))
}

fn write_headers<'a>(disk: &mut dyn Disk, headers: impl IntoIterator<Item = &'a Header>) -> io::Result<()> {
    for header in headers {
        let (mut padded, mut bytes) = ([0; HEADER_BYTES], Vec::new());
        postcard::to_slice(header, &mut padded).expect("no header is longer");
        record::append(&mut bytes, &padded);
        disk.write(HEADERS, header_offset(header.number), &bytes)?;
    }
    disk.sync(HEADERS)
}

/// A mirror's disk, and what is known to be on it.
pub struct Storage {
    pub(crate) disk: Box<dyn Disk>,
    /// The last batch that has a header.
    pub(crate) end: BatchNumber,
    /// The batches up to there whose bodies or headers are missing or damaged.
    pub(crate) lost: BTreeSet<BatchNumber>,
}

impl Storage {
    /// Reads every header, and looks for its body's name. It changes nothing.
    pub fn survey(disk: Box<dyn Disk>) -> io::Result<Self> {
        let names = disk.list()?;
        let (mut storage, mut parent) =
            (Self { disk, end: BatchNumber(0), lost: BTreeSet::new() }, Some([0; 32]));
        let length = or_missing(storage.disk.length(HEADERS))?;
        for batch in (1..).map(BatchNumber).take_while(|&batch| header_offset(batch) < length) {
            let header = storage.read_header(batch)?;
            if header.zip(parent).is_some_and(|(header, parent)| header.parent != parent) {
                break;
            }
            if header.is_none_or(|it| names.binary_search(&body_name(batch, &it.transactions_hash)).is_err())
            {
                storage.lost.insert(batch);
            }
            (storage.end, parent) = (header.map_or(storage.end, |_| batch), header.map(|it| it.hash()));
        }
        storage.lost.split_off(&BatchNumber(storage.end.0 + 1));
        Ok(storage)
    }

    /// The batch up to which it has every body.
    pub fn held(&self) -> BatchNumber {
        self.lost.first().map_or(self.end, |first| BatchNumber(first.0 - 1))
    }

    /// A batch's header, unless there is none or it is damaged.
    pub(crate) fn header(&mut self, batch: BatchNumber) -> io::Result<Option<Header>> {
        if (1..=self.end.0).contains(&batch.0) { self.read_header(batch) } else { Ok(None) }
    }

    fn read_header(&mut self, batch: BatchNumber) -> io::Result<Option<Header>> {
        let bytes = self.disk.read(HEADERS, header_offset(batch), record::HEADER_BYTES + HEADER_BYTES);
        Ok(parse(&or_missing(bytes)?).filter(|header: &Header| header.number == batch))
    }

    /// Writes a header in the place of a damaged one. Its body, if it is here, was synced before that one was written.
    pub(crate) fn mend_header(&mut self, header: &Header) -> io::Result<()> {
        write_headers(&mut *self.disk, [header])?;
        if or_missing(self.disk.length(&body_name(header.number, &header.transactions_hash)))? > 0 {
            self.lost.remove(&header.number);
        }
        Ok(())
    }

    /// Drops the headers from one on, and syncs the others, which a process that was killed may not have done.
    pub(crate) fn cut_from(&mut self, batch: BatchNumber) -> io::Result<()> {
        self.end = BatchNumber(batch.0 - 1);
        self.lost.split_off(&batch);
        or_missing(self.disk.truncate(HEADERS, header_offset(batch)).and_then(|()| self.disk.sync(HEADERS)))
    }

    /// Learns that a batch was [written](write).
    pub(crate) fn note_written(&mut self, batch: BatchNumber) {
        assert!(batch.0 <= self.end.0 + 1, "headers are written without a gap");
        self.lost.remove(&batch);
        self.end = self.end.max(batch);
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<BodyFile>("a body's file").assert_pinned("mirror-files");
}
