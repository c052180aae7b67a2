//! API keys, and the other secrets that a request needs besides a node's own key.
//!
//! A key is hashed twice. The first hash is its [`KeyProof`], which a gateway can make only when a client shows it
//! the key, and which goes with each request into the log. The second is its id, and is all that any configuration
//! holds. So whoever steals a gateway's files can make no proof, and whoever reads a sequencer's log learns no key.
//!
//! A key from after a recovery names its [`Epoch`] and its [`family`], and both hashes leave those bytes as they are:
//!
//! | bytes of a proof or an id | hold |
//! |---|---|
//! | 0 to 7 | the family |
//! | 8 to 23 | the hash |
//! | 24 to 31 | a constant, and the epoch |
//!
//! So a recovery voids the older keys without changing the registry, and an id alone shows which key it replaces.

use std::{ops::RangeInclusive, sync::Arc};

use hex::FromHex;
use keelhaul_clearing::BrokerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use crate::keyring::Keyring;
use crate::{
    Hash, Timestamp,
    chain::ChainHash,
    log::{LogIndex, receipts::LogReceipt},
    settlement::{BatchNumber, GenerationName},
};

const FAMILY_BYTES: usize = 8;
const TAG_AT: usize = 24;
/// The last 16 bits are the epoch's. A plain hash has the other 48 once in 10^14 keys.
const TAG: u64 = u64::from_be_bytes(*b"epoch:\0\0");

/// Which recovery a key was made after, or 0 for none. Only keys of the [latest](crate::recoveries) are in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch(pub u16);

impl Epoch {
    /// That of a key, or `None` if no key has such a form.
    pub fn of_key(key: &str) -> Option<Self> {
        let is_plain = || match key.strip_prefix("kh_") {
            Some(digits) => <[u8; 20]>::from_hex(digits).is_ok(),
            None => <[u8; 24]>::from_hex(key).is_ok(),
        };
        Self::parse(key).map(|(epoch, _)| epoch).or_else(|| is_plain().then_some(Self(0)))
    }

    /// That of the key with this id.
    pub fn of_id(id: &Hash) -> Self {
        let tag = u64::from_be_bytes(*id.last_chunk().expect("a hash has 32 bytes"));
        Self((tag ^ TAG).try_into().unwrap_or(0))
    }

    /// The latest of some keys.
    pub fn of_keyring(keys: &Keyring) -> Self {
        keys.iter().map(|(id, _)| Self::of_id(id)).max().unwrap_or_default()
    }

    /// The key of this epoch that is made of these random bytes.
    pub fn key(self, secret: Hash) -> String {
        match self.0 {
            0 => hex::encode(&secret[..24]),
            epoch => format!("kh{epoch}_{}", hex::encode(secret)),
        }
    }

    /// The id of the *hold*, which is listed among the initial keys while those from before this epoch await the venue's
    /// approval. No key has that id. The approval revokes it, and so is logged, stored and recovered as any revocation is.
    pub fn hold(self) -> Hash {
        let hash = blake3::derive_key("keelhaul hold on renewals", &self.0.to_le_bytes());
        self.mark(hash, &hash)
    }

    pub(crate) fn successor_of(self, key: &str, generation: GenerationName) -> String {
        let mut secret = blake3::derive_key("keelhaul renewed key", format!("{key} {generation}").as_bytes());
        secret[..FAMILY_BYTES].copy_from_slice(&KeyProof::of(key).key_id()[..FAMILY_BYTES]);
        self.key(secret)
    }

    fn parse(key: &str) -> Option<(Self, Hash)> {
        let (epoch, secret) = key.strip_prefix("kh")?.split_once('_')?;
        Some((Self(epoch.parse().ok()?), Hash::from_hex(secret).ok()?))
    }

    /// Writes this epoch into a hash, with the family of `relative`.
    fn mark(self, mut hash: Hash, relative: &Hash) -> Hash {
        if self.0 > 0 {
            hash[..FAMILY_BYTES].copy_from_slice(&relative[..FAMILY_BYTES]);
            hash[TAG_AT..].copy_from_slice(&(TAG | u64::from(self.0)).to_be_bytes());
        }
        hash
    }
}

/// The ids that a key, those that it replaces and those that replace it can have.
pub fn family(id: &Hash) -> RangeInclusive<Hash> {
    let [first, last] = [0, u8::MAX].map(|filler| {
        let mut bound = *id;
        bound[FAMILY_BYTES..].fill(filler);
        bound
    });
    first..=last
}

/// The venue's own among the initial keys, as a change of keys must list them.
pub fn initial_venue_keys(initial_keys: &Keyring) -> Vec<Hash> {
    let (epoch, venues) = (Epoch::of_keyring(initial_keys), KeyGrant::full(BrokerId::VENUE));
    let ids = initial_keys.iter().filter(|&(id, &grant)| grant == venues && Epoch::of_id(id) == epoch);
    ids.map(|(&id, _)| id).collect()
}

/// Shows that a request came with an API key. It is a secret, and must not reach a node's log.
#[derive(
    Clone, Copy, PartialEq, Eq, std::hash::Hash, Serialize, Deserialize, derive_more::Debug, derive_more::From,
)]
pub struct KeyProof(#[debug(skip)] Hash);

impl KeyProof {
    /// What a sequencer puts in place of the clerks' proof, and takes from no gateway. So the log alone says which requests
    /// were a clerk's, and no resolver needs to be told of that key, nor of its replacement.
    pub const CLERK: Self = Self(*b"a sequencer saw the clerks' key.");

    /// Keys are long and random, so a fast hash is enough.
    pub fn of(key: &str) -> Self {
        let (epoch, secret) = Epoch::parse(key).unwrap_or_default();
        Self(epoch.mark(blake3::hash(key.as_bytes()).into(), &secret))
    }

    /// The epoch of its key.
    pub fn epoch(&self) -> Epoch {
        Epoch::of_id(&self.0)
    }

    /// The id of its key.
    pub fn key_id(&self) -> Hash {
        self.epoch().mark(blake3::hash(&self.0).into(), &self.0)
    }
}

/// What a key allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGrant {
    /// Whose key it is.
    pub broker: BrokerId,
    /// What it may do.
    pub access: Access,
    /// When it stops working, if ever.
    pub expires: Option<Timestamp>,
}

/// The kinds of key. The first two have the bytes of 0.4's flag, and the third needs the formats of 0.5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// All that its broker may do.
    Full,
    /// It can neither submit transactions nor change keys.
    ReadOnly,
    /// It reads bodies and snapshots, and nothing else.
    Auditor,
}

impl KeyGrant {
    /// What a [hold](Epoch::hold) is listed with. It allows nothing.
    pub const HOLD: Self =
        Self { broker: BrokerId::VENUE, access: Access::ReadOnly, expires: Some(Timestamp(0)) };

    /// All that a broker may do, until the key is revoked.
    pub const fn full(broker: BrokerId) -> Self {
        Self { broker, access: Access::Full, expires: None }
    }

    /// Whether it may submit transactions, and if it is the venue's, change keys.
    pub fn may_write(&self) -> bool {
        self.access == Access::Full
    }

    /// Whether it may read bodies and snapshots that are not published. The venue sees every transaction anyway.
    pub fn may_audit(&self) -> bool {
        self.access == Access::Auditor || self.broker == BrokerId::VENUE && *self != Self::HOLD
    }

    /// Whether its holder may renew it after a recovery. An auditor's has the venue's number, but is not the venue's own.
    pub fn is_renewable(&self) -> bool {
        self.broker != BrokerId::VENUE || self.access == Access::Auditor
    }

    /// Whether it no longer works at that time.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.expires.is_some_and(|expires| now >= expires)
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
    /// An order is public, so each generation has its own key, or a poster could bring back a halt that was lifted.
    #[must_use]
    pub fn of_generation(self, name: crate::settlement::GenerationName) -> Self {
        if name == Default::default() { self } else { Self(blake3::keyed_hash(&self.0, &name.0).into()) }
    }

    /// The proof that clerks show. Nothing can be learnt from it of this key.
    pub fn clerk_proof(&self) -> Hash {
        blake3::derive_key("keelhaul clerk key", &self.0)
    }

    /// Makes the order to halt because of this batch.
    pub fn sign(&self, batch: BatchNumber) -> HaltOrder {
        HaltOrder { batch, signature: self.signature(batch).into() }
    }

    fn signature(&self, batch: BatchNumber) -> blake3::Hash {
        blake3::keyed_hash(&self.0, &batch.0.to_le_bytes())
    }

    fn receipt_signature(&self, receipt: &LogReceipt) -> blake3::Hash {
        let key = blake3::derive_key("keelhaul log receipt key", &self.0);
        let &LogReceipt { index, hash, signature: _ } = receipt;
        blake3::Hasher::new_keyed(&key).update(&index.0.to_le_bytes()).update(&hash.0).finalize()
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

    /// Makes the receipt for a log that is committed up to this entry.
    pub fn sign_receipt(&self, index: LogIndex, hash: ChainHash) -> LogReceipt {
        let unsigned = LogReceipt { index, hash, signature: Hash::default() };
        LogReceipt { signature: self.0.lock().0.receipt_signature(&unsigned).into(), ..unsigned }
    }

    /// Whether the receipt was made with either key.
    pub fn has_signed_receipt(&self, receipt: &LogReceipt) -> bool {
        let (key, other) = *self.0.lock();
        other.into_iter().chain([key]).any(|key| key.receipt_signature(receipt) == receipt.signature)
    }

    /// Puts [`KeyProof::CLERK`] in place of each proof that is the clerks' under either key.
    pub fn vouch_for_clerks<'a>(&self, proofs: impl Iterator<Item = &'a mut KeyProof>) {
        for proof in proofs {
            let (key, other) = *self.0.lock();
            if other.into_iter().chain([key]).any(|key| blake3::Hash::from(key.clerk_proof()) == proof.0) {
                *proof = KeyProof::CLERK;
            }
        }
    }

    /// Whether the order was made with either key. The comparison takes constant time.
    pub fn has_signed(&self, order: &HaltOrder) -> bool {
        let (key, other) = *self.0.lock();
        other.into_iter().chain([key]).any(|key| key.signature(order.batch) == order.signature)
    }
}
