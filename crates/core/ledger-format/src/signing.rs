//! The archives' key, with which the venue signs its entries. The scheme is Ed25519.

use std::sync::Arc;

use keelhaul_protocol::Hash;
use ring::{
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};

pub(crate) type Signature = [u8; 64];

/// The secret half. No poster holds it.
#[derive(Clone, Debug)]
pub struct SigningKey(Arc<Ed25519KeyPair>);

/// The public half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "keelhaul_protocol::text::hash")] pub [u8; 32]);

/// The key as the notice board gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublishedKey {
    /// The key.
    pub key: PublicKey,
    /// Whether the venue began before 0.5, so that its unsigned entries count until the first signed one.
    pub has_unsigned_past: bool,
    /// The slot in which it was published. It bears only on the signatures of later slots.
    pub slot: u64,
}

impl PublishedKey {
    /// Stands in while a new venue's nodes wait for the true one. No entry counts under it.
    pub(crate) const AWAITED: Self =
        Self { key: PublicKey([0; 32]), has_unsigned_past: false, slot: u64::MAX };
}

impl SigningKey {
    /// The key of the venue whose store has this one. So it lasts through every rotation and recovery.
    pub fn derive(store_key: &Hash) -> Self {
        let seed = digest(&SHA256, &[b"keelhaul ledger signing key", &store_key[..]].concat());
        Self::from_seed(seed.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }

    /// The key that is made of these random bytes, as a mirror's is.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")))
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message).as_ref().try_into().expect("a signature has 64 bytes")
    }
}

impl PublicKey {
    pub(crate) fn has_signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature).is_ok()
    }
}
