//! Replacing a running cluster's certificates and secrets.
//!
//! Nodes take new files one by one, so at every moment each must accept what any other may show. That takes three
//! steps, and the files must have reached every node before the next.

use std::{mem, path::Path};

use anyhow::Context;
use keelhaul_manifest::Manifest;
use keelhaul_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{
    Plan,
    authority::{CERTIFICATE_DAYS, Credential},
};

/// What shows that a node, or the venue at the base ledger, belongs to the cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Secrets {
    pub secret: String,
    pub authority: Credential,
    /// Not an API key, as those can be revoked and the base ledger would never hear of it.
    pub ledger_token: String,
}

impl Secrets {
    pub fn generate() -> anyhow::Result<Self> {
        Ok(Self {
            secret: hex::encode(rand::random::<[u8; 32]>()),
            authority: Credential::authority()?,
            ledger_token: hex::encode(rand::random::<[u8; 20]>()),
        })
    }

    /// It comes from the authority's key, which no node holds, and so is replaced whenever that is.
    pub fn halt_key(&self) -> String {
        hex::encode(blake3::derive_key("keelhaul halt key", self.authority.key.as_bytes()))
    }

    /// Likewise. Each node has its own, so that what one is shown is of no use against another.
    pub fn operator_token(&self, id: NodeId) -> String {
        let key = blake3::derive_key("keelhaul operator token", self.authority.key.as_bytes());
        blake3::keyed_hash(&key, id.to_string().as_bytes()).to_string()
    }
}

/// A rotation that is under way, with the secrets that are accepted but not used.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Rotation {
    Next(Secrets),
    Previous(Secrets),
}

/// What a call to [`rotate`] has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Nodes and clients accept the new secrets too, and still use the old.
    AcceptNew,
    /// They use the new ones, and still accept the old.
    UseNew,
    /// They accept only the new ones.
    DropOld,
    /// Each node has a new certificate from the same authority, and nothing else has changed.
    Renewed,
}

/// Takes the plan in a folder one step further in replacing its authority, all its certificates, the cluster's
/// secret, the halt key and the ledger's token. With `certificates_only`, it just renews the certificates.
pub fn rotate(dir: &Path, certificates_only: bool, days: Option<u32>) -> anyhow::Result<RotationStep> {
    let mut plan = Plan::open_existing(dir)?;
    let step = if certificates_only { RotationStep::Renewed } else { plan.advance_rotation()? };
    if matches!(step, RotationStep::Renewed | RotationStep::UseNew) {
        for (&id, member) in &mut plan.members {
            member.credential =
                plan.secrets.authority.issue(id, &member.place.host, days.unwrap_or(CERTIFICATE_DAYS))?;
        }
    }
    plan.write()?;
    // `up` has put its processes into the manifest, so that is amended and not made anew.
    let Manifest { ca, .. } = plan.manifest();
    let manifest = Manifest::read(&plan.manifest_path()).unwrap_or_else(|_| plan.manifest());
    plan.write_manifest(&Manifest { ca, ..manifest }).context("the nodes' files were written")?;
    Ok(step)
}

impl Plan {
    fn advance_rotation(&mut self) -> anyhow::Result<RotationStep> {
        Ok(match self.rotation.take() {
            None => {
                self.rotation = Some(Rotation::Next(Secrets::generate()?));
                RotationStep::AcceptNew
            }
            Some(Rotation::Next(next)) => {
                self.rotation = Some(Rotation::Previous(mem::replace(&mut self.secrets, next)));
                RotationStep::UseNew
            }
            Some(Rotation::Previous(_)) => RotationStep::DropOld,
        })
    }

    /// The secrets that are accepted besides those in use.
    pub(super) fn other_secrets(&self) -> Option<&Secrets> {
        self.rotation.as_ref().map(|(Rotation::Next(secrets) | Rotation::Previous(secrets))| secrets)
    }

    pub(super) fn accepted_secrets(&self) -> impl Iterator<Item = &Secrets> {
        std::iter::once(&self.secrets).chain(self.other_secrets())
    }

    /// The certificates of the authorities to trust, in PEM.
    pub(super) fn authorities(&self) -> String {
        self.accepted_secrets().map(|secrets| secrets.authority.certificate.as_str()).collect()
    }
}
