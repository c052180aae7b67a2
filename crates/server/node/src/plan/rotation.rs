//! Replacing a running cluster's certificates and secrets.
//!
//! Nodes take new files one by one, so at every moment each must accept what any other may show. That takes three
//! steps, and the files must have reached every node before the next.

use std::{collections::BTreeSet, iter, mem, path::Path};

use anyhow::Context;
use keelhaul_manifest::{Manifest, NodeEntry};
use keelhaul_protocol::Role;
use serde::{Deserialize, Serialize};

use super::{
    Plan, PlanLock,
    authority::{CERTIFICATE_DAYS, RENEWAL_PERIOD, authority_of, tls_host},
    secrets::Secrets,
};

/// A rotation that is under way, with the secrets that are accepted but not used.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Rotation {
    Next(Secrets),
    Previous(Secrets),
}

/// What a call to [`rotate`] has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Nodes and clients accept the new secrets too, and still use the old.
    AcceptNew,
    /// They use the new ones, and still accept the old.
    UseNew,
    /// They accept only the new ones.
    DropOld,
    /// Each node has a new certificate, from the same authority unless that had expired.
    Renewed,
}

/// Takes the plan in a folder one step further in replacing its authorities, all its certificates, the nodes' keys,
/// the archives' signing key, the store's key, the halt key and the ledger's token. With `certificates_only`, it just renews the certificates.
///
/// A step counts only once `announce` has told the operator what to do about it. Until then, a new run repeats it.
/// It gives the reason if this step, or the first, could not do its part for the store's key.
pub fn rotate(
    dir: &Path,
    certificates_only: bool,
    days: Option<u32>,
    announce: impl FnOnce(RotationStep),
) -> anyhow::Result<Option<anyhow::Error>> {
    let mut lock = PlanLock::take(dir)?;
    let mut plan = Plan::open_existing(dir)?;
    plan.ensure_may_keep_mode()?;
    let step = match plan.unfinished_step {
        _ if certificates_only => RotationStep::Renewed,
        Some(step) => step,
        None => plan.advance_rotation(),
    };
    let renews_all = matches!(step, RotationStep::Renewed | RotationStep::UseNew);
    plan.provide_for_members(renews_all.then_some(days.unwrap_or(CERTIFICATE_DAYS)))?;
    let store_failure = plan.advance_store_key(step).err();
    plan.write_for_rotation(&mut lock)
        .context("the step is unfinished: copy no file out, and run this again")?;
    announce(step);
    plan.unfinished_step.take_if(|unfinished| *unfinished == step);
    plan.save().context("the step could not be noted as finished, so the next run will repeat it")?;
    Ok(store_failure)
}

impl Plan {
    fn advance_rotation(&mut self) -> RotationStep {
        let step = match self.rotation.take() {
            None => {
                self.rotation = Some(Rotation::Next(Secrets::generate_next()));
                RotationStep::AcceptNew
            }
            Some(Rotation::Next(next)) => {
                self.rotation = Some(Rotation::Previous(mem::replace(&mut self.secrets, next)));
                RotationStep::UseNew
            }
            Some(Rotation::Previous(_)) => RotationStep::DropOld,
        };
        *self.unfinished_step.insert(step)
    }

    fn write_for_rotation(&self, lock: &mut PlanLock) -> anyhow::Result<()> {
        lock.write(self)?;
        // `up` has put its processes into the manifest, so those are kept.
        let mut manifest = self.manifest();
        for known in Manifest::read(&self.manifest_path()).map_or(Vec::new(), |known| known.nodes) {
            if let Some(node) = manifest.nodes.iter_mut().find(|node| node.name == known.name) {
                *node = NodeEntry { url: mem::take(&mut node.url), ..known };
            }
        }
        self.write_manifest(&manifest)
    }

    /// Gives each node what it lacks, and renews what has expired or soon will. With `days`, it renews every certificate.
    pub(super) fn provide_for_members(&mut self, days: Option<u32>) -> anyhow::Result<()> {
        let mut new_authorities = BTreeSet::new();
        for (&id, member) in &mut self.members {
            if let Some(Rotation::Next(other) | Rotation::Previous(other)) = &mut self.rotation {
                other.provide_for(id)?;
            }
            let name = authority_of(id);
            if self.secrets.provide_for(id)? {
                new_authorities.insert(name.clone());
            }
            let host = tls_host(id, &member.place.host, self.public_certificate.is_some());
            if days.is_some()
                || !member.credential.names(host)
                || new_authorities.contains(&name)
                || member.credential.expires_within(RENEWAL_PERIOD)
            {
                let authority = &self.secrets.authorities[&name];
                let mut hosts = BTreeSet::from([host]);
                hosts.extend((id.role == Role::Gateway).then_some(member.place.host.as_str()));
                member.credential = authority.issue(id, &hosts, days.unwrap_or(CERTIFICATE_DAYS))?;
            }
        }
        Ok(())
    }

    pub(super) fn accepted_secrets_mut(&mut self) -> impl Iterator<Item = &mut Secrets> {
        let other =
            self.rotation.as_mut().map(|(Rotation::Next(secrets) | Rotation::Previous(secrets))| secrets);
        iter::once(&mut self.secrets).chain(other)
    }

    /// The secrets that are accepted besides those in use.
    pub(super) fn other_secrets(&self) -> Option<&Secrets> {
        self.rotation.as_ref().map(|(Rotation::Next(secrets) | Rotation::Previous(secrets))| secrets)
    }

    /// The secrets that the next step will bring into use.
    pub(super) fn next_secrets(&self) -> Option<&Secrets> {
        self.other_secrets().filter(|_| matches!(self.rotation, Some(Rotation::Next(_))))
    }

    pub(super) fn accepted_secrets(&self) -> impl Iterator<Item = &Secrets> {
        iter::once(&self.secrets).chain(self.other_secrets())
    }

    /// The certificates, in PEM, of the accepted authorities whose names are wanted. There are none without TLS.
    pub(super) fn authorities(&self, is_wanted: impl Fn(&str) -> bool) -> Option<String> {
        let all = self.accepted_secrets().flat_map(|secrets| &secrets.authorities);
        self.tls
            .then(|| all.filter(|(name, _)| is_wanted(name)).map(|(_, it)| it.certificate.as_str()).collect())
    }

    /// Those of the mirrors, if there are any.
    pub(super) fn mirror_authorities(&self) -> Option<String> {
        let is_mirror =
            |name: &str| self.nodes(keelhaul_protocol::Role::Mirror).any(|id| authority_of(id) == name);
        self.authorities(is_mirror).filter(|pem| !pem.is_empty())
    }
}
