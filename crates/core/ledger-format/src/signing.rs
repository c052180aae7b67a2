//! The archives' key, with which the venue signs its entries. The scheme is Ed25519.

use std::{borrow::Cow, sync::Arc};

use keelhaul_protocol::Hash;
use ring::{
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};

use crate::PublishedKey;

pub(crate) type Signature = [u8; 64];

/// The secret half. No poster holds it.
#[derive(Clone, Debug)]
pub struct SigningKey {
    pair: Arc<Ed25519KeyPair>,
    /// Whether a rotation has made it, so that it is to take the place of the key that the ledger has.
    pub(crate) is_replacement: bool,
    /// How many corrections its holder knows of.
    correction_count: usize,
}

/// The public half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "keelhaul_protocol::text::hash")] pub [u8; 32]);

impl SigningKey {
    /// The key of the venue whose store has this one. It lasts until the first rotation.
    pub fn derive(store_key: &Hash) -> Self {
        let seed = digest(&SHA256, &[b"keelhaul ledger signing key", &store_key[..]].concat());
        Self::from_seed(seed.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// The key that is made of these random bytes, as a mirror's is.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"));
        Self { pair, is_replacement: false, correction_count: 0 }
    }

    /// The key that a rotation has drawn this seed for.
    pub fn replacement(seed: &[u8; 32]) -> Self {
        Self { is_replacement: true, ..Self::from_seed(seed) }
    }

    /// The same key, for entries that follow the corrections on the board.
    #[must_use]
    pub fn under(&self, published: &PublishedKey) -> Self {
        Self { correction_count: published.corrections.len(), ..self.clone() }
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        self.pair
            .sign(&after_corrections(self.correction_count, message))
            .as_ref()
            .try_into()
            .expect("a signature has 64 bytes")
    }
}

impl PublicKey {
    pub(crate) fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}

/// What is signed in the place of a message, once there have been so many corrections.
pub(crate) fn after_corrections(count: usize, message: &[u8]) -> Cow<'_, [u8]> {
    match count {
        0 => message.into(),
        _ => [b"CORRECTED", &(count as u64).to_le_bytes()[..], message].concat().into(),
    }
}
