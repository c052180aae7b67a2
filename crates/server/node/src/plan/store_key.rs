//! Replacing the store's key, in the three steps of a rotation.
//!
//! A lost key would lose the store. So each version is made from what every copy of the plan has, however old: the first key,
//! and the API keys that the venue began with. No node's file or disk has those. The store's marks say which version it has.

use anyhow::{Context, ensure};
use keelhaul_store::VenueStore;
use serde::{Deserialize, Serialize};

use super::{Plan, Rotation, RotationStep, Secrets};

/// A plan may have missed so many rotations.
const ROTATIONS_MISSED_MAX: usize = 1_000;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Versions {
    pub oldest_valid: usize,
    pub in_use: usize,
    pub newest: usize,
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
        Ok(Self { store_key_versions, ..self.clone() }.store_config()?.open_store()?.patient())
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
    pub(crate) fn follow_store_key(&mut self) -> anyhow::Result<()> {
        let Versions { oldest_valid, in_use, newest } = self.store_key_versions;
        let store = self.with_any_store_key().store_config()?.open_store()?;
        let marked = store.patient().keys_marked().context("cannot read the store")?;
        let [lowest, highest] =
            [marked.proving.first(), marked.proving.last()].map(|it| it.copied().unwrap_or(0));
        self.store_key_versions = Versions {
            oldest_valid: oldest_valid.max(marked.oldest_valid),
            in_use: in_use.max(lowest).max(marked.in_use).max(marked.oldest_valid),
            newest: newest.max(highest),
        };
        Ok(())
    }

    /// Believes whatever any version proves, until the next rotation.
    pub(crate) fn accept_replaced_store_keys(&mut self) {
        self.store_key_versions.oldest_valid = 0;
    }

    /// Whether the store, as last [followed](Self::follow_store_key), has seen secrets replaced that this copy of the plan
    /// still uses, or dropped that it still accepts.
    pub(crate) fn has_missed_rotation(&self) -> bool {
        let Versions { oldest_valid, in_use, .. } = self.store_key_versions;
        let is_dropped = |it: &Secrets| it.store_key_version < oldest_valid;
        self.secrets.store_key_version < in_use || self.accepted_secrets().any(is_dropped)
    }

    /// Does in the store what a step needs before its files are written. If that fails, or an earlier step's failure means that
    /// this rotation cannot retire the old key, the files work all the same.
    pub(super) fn advance_store_key(&mut self, step: RotationStep) -> anyhow::Result<()> {
        if step == RotationStep::Renewed {
            return Ok(());
        }
        let reached = self.follow_store_key();
        if step == RotationStep::AcceptNew {
            return self.draw_store_key(reached);
        }
        let versions = &mut self.store_key_versions;
        versions.in_use = versions.in_use.max(self.secrets.store_key_version);
        let now = *versions;
        reached?;
        match step {
            _ if now.oldest_valid == now.in_use => {}
            RotationStep::DropOld => {
                self.store_with(now)?.retire_older_keys(keelhaul_archive::proofs_in)?;
                self.store_key_versions.oldest_valid = now.in_use;
            }
            _ => self.store_with(now)?.drop_older_marks()?,
        }
        ensure!(
            !self.secrets.keeps_store_key,
            "the first step of this rotation did not give the store a new key"
        );
        Ok(())
    }

    /// Gives the next secrets a version of their own, if the store was `reached` and takes its marks.
    fn draw_store_key(&mut self, reached: anyhow::Result<()>) -> anyhow::Result<()> {
        let now = self.store_key_versions;
        let then = Versions { newest: now.newest + 1, ..now };
        let marked = reached.and_then(|()| Ok(self.store_with(then)?.renew_marks()?));
        let Some(Rotation::Next(next)) = &mut self.rotation else {
            unreachable!("the first step has drawn them")
        };
        // A step that is repeated may have made one before.
        next.store_key_version =
            if marked.is_ok() { then.newest } else { next.store_key_version.max(now.in_use) };
        next.keeps_store_key = next.store_key_version == now.in_use;
        marked.map(|()| self.store_key_versions = then)
    }
}
