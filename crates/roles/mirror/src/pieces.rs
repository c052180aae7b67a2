//! An answer that is read from a body's file piece by piece, so that a slow reader holds little memory.

use std::io::{self, Read};

use keelhaul_disk::{Disk, record};
use keelhaul_protocol::{Hash, settlement::BatchNumber};

use crate::{BodyFile, read_body_file, storage::body_name};

const PIECE_BYTES: usize = 1 << 20;

/// What is wanted of a body's file.
#[derive(Clone, Copy)]
pub(crate) enum Form {
    Body,
    File,
}

pub(crate) struct Pieces {
    source: Box<dyn Read + Send>,
    pub bytes_left: usize,
    /// The file may be replaced while it is read, so the last piece is given only if all together have this hash.
    expected: blake3::Hash,
    hasher: blake3::Hasher,
}

impl Pieces {
    /// Checks the whole file first, and gives nothing if it is missing or damaged.
    pub fn open(
        mut disk: Box<dyn Disk>,
        batch: BatchNumber,
        hash: &Hash,
        form: Form,
    ) -> io::Result<Option<Self>> {
        let (name, bytes) = (body_name(batch, hash), read_body_file(&mut *disk, batch, hash)?);
        Ok(BodyFile::parse(&bytes).and_then(|file| {
            let body = file.body_with(hash)?;
            let offset = (record::size(&bytes).ok()? - file.compressed.len()) as u64;
            let (source, bytes_left, expected): (Box<dyn Read + Send>, _, _) = match form {
                Form::File => {
                    (Box::new(FileReader { disk, name, offset: 0 }), bytes.len(), blake3::hash(&bytes))
                }
                Form::Body => {
                    let decoder = zstd::Decoder::new(FileReader { disk, name, offset });
                    (Box::new(decoder.expect("it has no dictionary to refuse")), body.len(), (*hash).into())
                }
            };
            Some(Self { source, bytes_left, expected, hasher: blake3::Hasher::new() })
        }))
    }

    pub fn read_piece(&mut self) -> io::Result<Vec<u8>> {
        let mut piece = vec![0; self.bytes_left.min(PIECE_BYTES)];
        self.source.read_exact(&mut piece)?;
        self.bytes_left -= piece.len();
        self.hasher.update(&piece);
        if self.bytes_left == 0 && self.hasher.finalize() != self.expected {
            return Err(io::Error::other("a body's file changed while it was read"));
        }
        Ok(piece)
    }
}

struct FileReader {
    disk: Box<dyn Disk>,
    name: String,
    offset: u64,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.disk.read(&self.name, self.offset, buffer.len())?;
        self.offset += bytes.len() as u64;
        bytes.as_slice().read(buffer)
    }
}
