//! Batches, and how far they have come on the base ledger.

use keelhaul_clearing::Seq;
use serde::{Deserialize, Serialize};

use crate::Hash;

/// A batch's place in the chain, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchNumber(pub u64);

/// What binds the venue to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Its place in the chain.
    pub number: BatchNumber,
    /// Its first transaction.
    pub first: Seq,
    /// Its last. No batch is empty.
    pub last: Seq,
    /// The hash of the header before, or zeros for batch 1.
    pub parent: Hash,
    /// The state root before it.
    pub previous_root: Hash,
    /// The state root after it.
    pub root: Hash,
    /// Plain BLAKE3 of its transactions' canonical encodings, back to back.
    pub transactions_hash: Hash,
    /// Plain BLAKE3 of its outcomes' canonical encodings, back to back.
    pub results_hash: Hash,
}

impl Header {
    /// Plain BLAKE3 of its canonical encoding.
    pub fn hash(&self) -> Hash {
        blake3::hash(&postcard::to_stdvec(self).expect("encoding into memory cannot fail")).into()
    }
}

/// What a poster last saw on the base ledger. Sent at every change, and at least twice a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settled {
    /// Orders what different posters saw: it grows with every append and rewrite.
    pub revision: u64,
    /// The last transaction whose header is on the ledger.
    pub anchored: Seq,
    /// The last whose whole batch is.
    pub published: Seq,
    /// The last whose batch is deeper than any rewrite.
    pub finalized: Seq,
    /// The last that no poster will need to read from an archive again.
    pub released: Seq,
    /// How many transactions the ledger takes in a second when its entries are full.
    pub drain_rate: u64,
    /// How many rewrites the ledger has made.
    pub rewrites: u64,
}
