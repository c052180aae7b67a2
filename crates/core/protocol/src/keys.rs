//! API keys, and the other secrets that a request needs besides a node's own key.
//!
//! A key is hashed twice. The first hash is its [`KeyProof`], which a gateway can make only when a client shows it
//! the key, and which goes with each request into the log. The second is its id, and is all that any configuration
//! holds. So whoever steals a gateway's files can make no proof, and whoever reads a sequencer's log learns no key.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::BrokerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Hash, Timestamp, settlement::BatchNumber};

/// Each key in force, by its id.
pub type Keyring = BTreeMap<Hash, KeyGrant>;

/// Shows that a request came with an API key. It is a secret, and must not reach a node's log.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
pub struct KeyProof(#[debug(skip)] Hash);

impl KeyProof {
    /// Keys are long and random, so a fast hash is enough.
    pub fn of(key: &str) -> Self {
        Self(*blake3::hash(key.as_bytes()).as_bytes())
    }

    /// The id of its key.
    pub fn key_id(&self) -> Hash {
        blake3::hash(&self.0).into()
    }
}

/// What a key allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGrant {
    /// Whose key it is.
    pub broker: BrokerId,
    /// Whether it may only read: it can neither submit transactions nor change keys.
    pub is_read_only: bool,
    /// When it stops working, if ever.
    pub expires: Option<Timestamp>,
}

impl KeyGrant {
    /// All that a broker may do, until the key is revoked.
    pub const fn full(broker: BrokerId) -> Self {
        Self { broker, is_read_only: false, expires: None }
    }

    /// Whether it no longer works at that time.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.expires.is_some_and(|expires| now >= expires)
    }
}

/// A secret with which the posters seal what they leave on the base ledger for a recovery. It is never replaced.
#[derive(Clone, Copy, Default)]
pub struct MemoKey(pub Hash);

impl std::fmt::Debug for MemoKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MemoKey(..)")
    }
}

/// A secret that only the referee and the sequencers hold. A poster carries the referee's word to the sequencers,
/// but cannot make it up.
#[derive(Clone, Copy)]
pub struct HaltKey(pub Hash);

/// The referee's word that a batch is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HaltOrder {
    /// The first wrong batch.
    pub batch: BatchNumber,
    /// A hash of that number, keyed by the [`HaltKey`].
    #[serde(with = "crate::text::hash")]
    pub signature: Hash,
}

impl HaltKey {
    /// Makes the order to halt because of this batch.
    pub fn sign(&self, batch: BatchNumber) -> HaltOrder {
        HaltOrder { batch, signature: self.signature(batch).into() }
    }

    fn signature(&self, batch: BatchNumber) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &batch.0.to_le_bytes())
    }
}

/// A running node's halt key, and while that is being replaced, the next or the previous one. Clones share the keys,
/// so that whoever follows the node's configuration can replace them.
#[derive(Clone)]
pub struct HaltKeys(Arc<Mutex<(HaltKey, Option<HaltKey>)>>);

impl From<HaltKey> for HaltKeys {
    fn from(key: HaltKey) -> Self {
        Self(Arc::new(Mutex::new((key, None))))
    }
}

impl HaltKeys {
    /// From now on `key` signs, and both are accepted.
    pub fn replace(&self, key: HaltKey, other: Option<HaltKey>) {
        *self.0.lock() = (key, other);
    }

    /// Makes the order to halt because of this batch.
    pub fn sign(&self, batch: BatchNumber) -> HaltOrder {
        self.0.lock().0.sign(batch)
    }

    /// Whether the order was made with either key. The comparison takes constant time.
    pub fn has_signed(&self, order: &HaltOrder) -> bool {
        let (key, other) = *self.0.lock();
        other.into_iter().chain([key]).any(|key| key.signature(order.batch) == order.signature)
    }
}
