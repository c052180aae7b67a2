//! The mirrors' word that they hold bodies, which takes the place of those bodies on the ledger.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    Hash,
    mirror::{Signature, signatures_needed},
    settlement::{BatchNumber, Header},
};
use serde::{Deserialize, Serialize};

use crate::{BatchEnd, CodecSegment, PublicKey, SigningKey, Watermarks};

/// Signatures on one header. Each says that a mirror has synced that batch's body and all before it, which the header
/// names through its parent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// That header's hash.
    pub header_hash: Hash,
    /// How many mirrors the venue has.
    pub mirror_count: u16,
    /// By the key of each mirror that has signed.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

/// Where a chain's certificates lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certified {
    /// The last batch before the first certificate. So far the ledger alone is enough for an audit.
    pub after: BatchEnd,
    /// The segment that the newest certificate begins, after the last batch that it covers.
    pub resumption: CodecSegment,
}

fn statement(batch: BatchNumber, header_hash: &Hash) -> Vec<u8> {
    [b"KEEL mirror", &batch.0.to_le_bytes()[..], header_hash].concat()
}

impl Certificate {
    /// One that nobody has signed yet.
    pub fn blank(header: &Header, mirror_count: u16) -> Self {
        Self { header_hash: header.hash(), mirror_count, signatures: BTreeMap::new() }
    }

    /// Whether enough mirrors have signed it for this batch, and no signature is false.
    pub fn holds_for(&self, batch: BatchNumber) -> bool {
        self.has_enough_signatures()
            && self
                .signatures
                .iter()
                .all(|(key, signature)| key.vouches_for(batch, &self.header_hash, signature))
    }

    /// Counts the signatures without checking them.
    pub fn has_enough_signatures(&self) -> bool {
        self.signatures.len() >= signatures_needed(self.mirror_count.into())
    }
}

impl SigningKey {
    /// A mirror's signature on a header.
    pub fn vouch_for(&self, header: &Header) -> Signature {
        let signature = self.sign(&statement(header.number, &header.hash()));
        Signature(signature.as_chunks().0.try_into().expect("a signature has two halves"))
    }
}

impl PublicKey {
    /// Whether that is this mirror's signature on that header.
    pub fn vouches_for(&self, batch: BatchNumber, header_hash: &Hash, signature: &Signature) -> bool {
        self.has_signed(&statement(batch, header_hash), signature.0.as_flattened())
    }
}

impl Watermarks {
    /// Those after a certificate that ends with this batch. A body that is only partly posted is given up.
    #[must_use]
    pub fn certifying(self, through: BatchEnd) -> Self {
        let resumption = CodecSegment { after: through, start: self.cursor };
        let after = self.certified.map_or(self.published, |certified| certified.after);
        Self {
            published: through,
            segment: resumption,
            certified: Some(Certified { after, resumption }),
            ..self
        }
    }

    /// Whether a certificate that ends with this batch may follow: it must cover something new, and only what is anchored.
    pub fn may_certify(&self, through: BatchEnd) -> bool {
        self.published.batch < through.batch && through.batch <= self.anchored.batch
    }

    /// Where the stream last began anew. From there on, the log alone decides its bytes.
    pub fn origin(&self) -> CodecSegment {
        self.certified.map(|certified| certified.resumption).unwrap_or_default()
    }
}
