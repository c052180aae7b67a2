//! A compressor that learns the venue's traffic.
//!
//! An [`Encoder`] turns transactions into blocks. Its model carries over from block to block, so a
//! [`Decoder`] must be given the same blocks in the same order, starting from the same `new`. To reset the
//! model, make a new one; to remember a point in the stream, clone it.
//!
//! Each field is predicted from all that came before, and an arithmetic coder turns good predictions into
//! few bits. The model knows what the fields mean, but nothing about any traffic until it has seen some.
//! It uses integers only and never iterates a hash map, so every machine makes the same bytes.

mod accounts;
mod assets;
pub mod coder;
mod mixing;
mod model;
mod movements;
mod predictor;
mod recent;
mod verbatim;

use keelhaul_clearing::{BrokerId, Operation, Transaction};

use crate::{
    coder::{BitReader, BitWriter, Coder},
    model::Model,
};

/// The first byte of every block. It changes whenever the model does, for operations that a release has written.
pub const VERSION: u8 = 2;
/// Those that later releases may use. A block that begins with any other byte is of no release.
pub const LATER_VERSIONS: std::ops::Range<u8> = VERSION + 1..16;
/// The most transactions in one block.
pub const BLOCK_TRANSACTIONS_MAX: usize = 65_536;

/// Why a block could not be decoded. The decoder is of no more use afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The block is of another version.
    #[error("the block is of codec version {0}, and this program reads version {VERSION}")]
    Version(u8),
    /// The block is not something that an encoder wrote at this point of a stream.
    #[error("the block is damaged or out of order")]
    Damaged,
}

/// Compresses a stream of transactions, a block at a time.
#[derive(Clone, Debug, Default)]
pub struct Encoder {
    model: Model,
}

impl Encoder {
    /// An encoder that has learnt nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// Encodes the next block. The caller records its length.
    ///
    /// # Panics
    /// If there are more than [`BLOCK_TRANSACTIONS_MAX`] transactions.
    pub fn encode(&mut self, transactions: &[Transaction]) -> Vec<u8> {
        assert!(transactions.len() <= BLOCK_TRANSACTIONS_MAX, "too many transactions for one block");
        let mut writer = BitWriter::after(vec![VERSION]);
        self.model.count(&mut writer, transactions.len() as u32);
        for transaction in transactions {
            let coded = self.model.transaction(&mut writer, transaction);
            assert_eq!(coded.as_ref(), Some(transaction), "the model wrote something else than it was given");
        }
        writer.finish()
    }

    /// A decoder that carries on where the blocks encoded so far end.
    pub fn to_decoder(&self) -> Decoder {
        Decoder { model: self.model.clone() }
    }
}

/// Undoes an [`Encoder`].
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    model: Model,
}

impl Decoder {
    /// A decoder that has learnt nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes the next block. Garbage gives an error or other transactions, which need not be well formed.
    pub fn decode(&mut self, block: &[u8]) -> Result<Vec<Transaction>, DecodeError> {
        match block {
            [VERSION, rest @ ..] => self.read(BitReader::new(rest)).ok_or(DecodeError::Damaged),
            [version, ..] => Err(DecodeError::Version(*version)),
            [] => Err(DecodeError::Damaged),
        }
    }

    fn read(&mut self, mut reader: BitReader) -> Option<Vec<Transaction>> {
        let placeholder = Transaction { by: BrokerId::VENUE, operation: Operation::Atomic(Vec::new()) };
        let count = self.model.count(&mut reader, 0) as usize;
        if count > BLOCK_TRANSACTIONS_MAX {
            return None;
        }
        let next = |_| self.model.transaction(&mut reader, &placeholder).filter(|_| !reader.overrun());
        (0..count).map(next).collect::<Option<_>>().filter(|_| reader.is_finished())
    }
}
