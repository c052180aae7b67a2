//! Replacing the store's key, in the three steps of a rotation.
//!
//! A lost key would lose the store. So each version is made from what every copy of the plan has, however old: the first key,
//! and the API keys that the venue began with. No node's file or disk has those. The store's marks say which version it has.

use anyhow::Context;
use keelhaul_store::VenueStore;
use serde::{Deserialize, Serialize};

use super::{Plan, RotationStep};

/// A plan may have missed so many rotations.
const ROTATIONS_MISSED_MAX: usize = 1_000;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Versions {
    pub oldest_valid: usize,
    pub in_use: usize,
    pub newest: usize,
    /// The one that the first step has given to every node, for the second to bring into use.
    next: Option<usize>,
}

impl Plan {
    /// Versions 1 to `newest`.
    pub(super) fn later_store_keys(&self, newest: usize) -> Vec<String> {
        let mut secret = blake3::Hasher::new_derive_key("keelhaul later store keys");
        for text in [&self.store_key].into_iter().chain(self.keys.values()).filter(|_| newest > 0) {
            secret.update(text.as_bytes()).update(b"\n");
        }
        let key = |version| secret.clone().update(&(version as u64).to_le_bytes()).finalize().to_string();
        (1..=newest).map(key).collect()
    }

    fn store_with(&self, store_key_versions: Versions) -> anyhow::Result<VenueStore> {
        Self { store_key_versions, ..self.clone() }.store_config()?.open_store()
    }

    /// A copy that has the keys of all rotations which this one may have missed.
    pub(crate) fn with_any_store_key(&self) -> Self {
        let newest = self.store_key_versions.newest + ROTATIONS_MISSED_MAX;
        Self { store_key_versions: Versions { newest, ..self.store_key_versions }, ..self.clone() }
    }

    /// Gives the nodes a version that seals annexes, although the store may not know it.
    pub(crate) fn provide_store_key(&mut self, version: usize) {
        self.store_key_versions.newest = self.store_key_versions.newest.max(version);
    }

    /// Learns from the store of any rotation that this copy of the plan has missed. It never goes back to an older key, which
    /// a thief may have used to make what looks like an old copy.
    pub(crate) fn follow_store_key(&mut self, prepare: fn(VenueStore) -> VenueStore) -> anyhow::Result<()> {
        let Versions { oldest_valid, in_use, newest, next } = self.store_key_versions;
        let store = self.with_any_store_key().store_config()?.open_store()?;
        let marked = prepare(store).keys_marked().context("cannot read the store")?;
        let [lowest, highest] =
            [marked.proving.first(), marked.proving.last()].map(|it| it.copied().unwrap_or(0));
        self.store_key_versions = Versions {
            oldest_valid: oldest_valid.max(marked.oldest_valid),
            in_use: in_use.max(lowest).max(marked.in_use).max(marked.oldest_valid),
            newest: newest.max(highest),
            next,
        };
        Ok(())
    }

    /// Believes whatever any version proves, until the next rotation.
    pub(crate) fn accept_replaced_store_keys(&mut self) {
        self.store_key_versions.oldest_valid = 0;
    }

    /// Does in the store what a step needs before its files are written. If that fails, the files work all the same, and
    /// the old key stays valid.
    pub(super) fn advance_store_key(&mut self, step: RotationStep) -> anyhow::Result<()> {
        if step == RotationStep::Renewed {
            return Ok(());
        }
        // The other secrets must not wait long for a store that is away.
        let reached = self.follow_store_key(|store| store);
        let versions = &mut self.store_key_versions;
        if let Some(next) = versions.next.take().filter(|_| step == RotationStep::UseNew) {
            versions.in_use = versions.in_use.max(next);
        }
        let now = *versions;
        reached?;
        match step {
            RotationStep::AcceptNew => {
                let then = Versions { newest: now.newest + 1, next: Some(now.newest + 1), ..now };
                self.store_with(then)?.patient().renew_marks()?;
                self.store_key_versions = then;
            }
            _ if now.oldest_valid == now.in_use => {}
            RotationStep::DropOld => {
                self.store_with(now)?.patient().retire_older_keys(keelhaul_archive::proofs_in)?;
                self.store_key_versions.oldest_valid = now.in_use;
            }
            _ => self.store_with(now)?.patient().drop_older_marks()?,
        }
        Ok(())
    }
}
