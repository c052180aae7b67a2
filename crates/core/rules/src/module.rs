//! A rule's code, and the hash that names it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A rule's WebAssembly, exactly as its issuer wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Module {
    hash: ModuleHash,
    wasm: Bytes,
}

/// Names a module by its contents. A rule's id does so only for somebody who has the exact state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ModuleHash(pub [u8; 32]);

impl Module {
    /// Hashes the bytes, which need not be a valid rule.
    pub fn new(wasm: Bytes) -> Self {
        Self { hash: ModuleHash(blake3::hash(&wasm).into()), wasm }
    }

    /// Its bytes.
    pub fn wasm(&self) -> &Bytes {
        &self.wasm
    }

    /// Their hash.
    pub fn hash(&self) -> ModuleHash {
        self.hash
    }
}

/// The hash is never sent or stored with the bytes, so the two cannot disagree.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Module")]
struct Encoded(Bytes);

impl From<Encoded> for Module {
    fn from(Encoded(wasm): Encoded) -> Self {
        Self::new(wasm)
    }
}

impl From<Module> for Encoded {
    fn from(module: Module) -> Self {
        Self(module.wasm)
    }
}
