//! A compressor that learns the venue's traffic.
//!
//! An [`Encoder`] turns transactions into blocks. Its model carries over from block to block, so a
//! [`Decoder`] must be given the same blocks in the same order, starting from the same `new`. To reset the
//! model, make a new one; to remember a point in the stream, clone it.

use keelhaul_clearing::Transaction;

/// The first byte of every block. It changes whenever the model does.
pub const VERSION: u8 = 0;
/// The most transactions in one block.
pub const BLOCK_TRANSACTIONS_MAX: usize = 65_536;

/// Why a block could not be decoded. The decoder is of no more use afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corrupt {
    /// The block is of another version.
    #[error("the block is of codec version {0}, and this program reads version {VERSION}")]
    Version(u8),
    /// The block is not something that an encoder wrote at this point of a stream.
    #[error("the block is damaged or out of order")]
    Damaged,
}

/// Compresses a stream of transactions, a block at a time.
#[derive(Clone, Debug, Default)]
pub struct Encoder {}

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
        postcard::to_extend(transactions, vec![VERSION]).expect("encoding into memory cannot fail")
    }
}

/// Undoes an [`Encoder`].
#[derive(Clone, Debug, Default)]
pub struct Decoder {}

impl Decoder {
    /// A decoder that has learnt nothing.
    pub fn new() -> Self {
        Self::default()
    }

    /// Decodes the next block. Garbage gives an error or other transactions, which need not be well formed.
    pub fn decode(&mut self, block: &[u8]) -> Result<Vec<Transaction>, Corrupt> {
        match block {
            [VERSION, rest @ ..] => postcard::from_bytes(rest).map_err(|_| Corrupt::Damaged),
            [version, ..] => Err(Corrupt::Version(*version)),
            [] => Err(Corrupt::Damaged),
        }
    }

    /// An encoder that carries on where the blocks decoded so far end.
    pub fn to_encoder(&self) -> Encoder {
        Encoder {}
    }
}
