//! All that `keelhaul rotate` replaces.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use keelhaul_protocol::{NodeId, keys::HaltKey, settlement::GenerationName};
use keelhaul_runtime::NodeKey;
use serde::{Deserialize, Serialize};

use super::authority::{Credential, authority_of};

/// What shows that a node, or the venue at the base ledger, belongs to the cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Secrets {
    /// No node holds it. The halt key and the operator's tokens are made from it.
    pub root: String,
    /// Not an API key, as those can be revoked and the base ledger would never hear of it.
    pub ledger_token: String,
    /// The seed of the archives' key. Until the first rotation that key comes from the store's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signing_seed: Option<String>,
    /// The version of the store's key that comes into use with them.
    pub store_key_version: usize,
    /// Whether the secrets before them had that version too, as the rotation's first step could not make another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_store_key: bool,
    pub node_keys: BTreeMap<NodeId, KeyPair>,
    pub authorities: BTreeMap<String, Credential>,
}

/// A node's key, for its own file, and that key's fingerprint, for every file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyPair {
    pub secret: String,
    pub fingerprint: String,
}

impl Secrets {
    /// Secrets for a cluster that has no nodes yet.
    pub fn generate() -> Self {
        Self {
            root: hex::encode(rand::random::<[u8; 32]>()),
            ledger_token: hex::encode(rand::random::<[u8; 20]>()),
            ..Self::default()
        }
    }

    /// Those that replace earlier ones.
    pub fn generate_next() -> Self {
        let signing_seed = Some(hex::encode(rand::random::<[u8; 32]>()));
        Self { signing_seed, ..Self::generate() }
    }

    /// Gives a node whichever it lacks of a key, and of an authority that has not expired. Says whether the authority is new.
    pub fn provide_for(&mut self, id: NodeId) -> anyhow::Result<bool> {
        if let Entry::Vacant(entry) = self.node_keys.entry(id) {
            let secret = rand::random();
            let fingerprint = hex::encode(NodeKey::new(&secret).fingerprint());
            entry.insert(KeyPair { secret: hex::encode(secret), fingerprint });
        }
        let authority = self.authorities.entry(authority_of(id)).or_default();
        let is_new = authority.expires_within(Duration::ZERO);
        if is_new {
            *authority = Credential::authority(id)?;
        }
        Ok(is_new)
    }

    /// Forgets all that was one node's alone, so that nothing in its file is of use to a later node of its name.
    pub fn forget(&mut self, id: NodeId) {
        self.node_keys.remove(&id);
        self.authorities.remove(&id.to_string());
    }

    pub fn halt_key(&self, generation: Option<GenerationName>) -> String {
        hex::encode(self.halt_secret(generation).0)
    }

    pub fn clerk_key(&self, generation: Option<GenerationName>) -> String {
        hex::encode(self.halt_secret(generation).clerk_proof())
    }

    fn halt_secret(&self, generation: Option<GenerationName>) -> HaltKey {
        HaltKey(blake3::derive_key("keelhaul halt key", self.root.as_bytes()))
            .of_generation(generation.unwrap_or_default())
    }

    /// Each node has its own, so that what one is shown is of no use against another, nor against its successor.
    pub fn operator_token(&self, id: NodeId) -> String {
        let key = blake3::derive_key("keelhaul operator token", self.root.as_bytes());
        blake3::keyed_hash(&key, self.node_keys[&id].fingerprint.as_bytes()).to_string()
    }
}
