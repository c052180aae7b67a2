//! What becomes of the API keys.
//!
//! They stay only if nothing can have been lost. Otherwise a new epoch begins, which voids them all, so that no broker goes on
//! without noticing. No source can show that it has the last revocation, so none is renewed before the venue approves their list.

use std::collections::BTreeMap;

use anyhow::ensure;
use keelhaul_protocol::{
    Hash,
    keys::{Epoch, Keyring},
    log::Command,
    recoveries::{FirstKey, Loss, Recoveries, Recovery},
    settlement::GenerationName,
};
use keelhaul_sequencing::{Authorizer, Registry};

use crate::Kept;

/// What the operator's own files say of the keys.
#[derive(Clone, Default)]
pub struct KeyPlan {
    /// The keys that the venue began with. Each of their brokers gets a new one if they are voided.
    pub original: Keyring,
    /// The recoveries that those files know of. They hold the secrets of the last epoch's first keys.
    pub recoveries: Recoveries,
    /// A random secret, from which any new keys are made.
    pub seed: Hash,
}

/// The keys of the generation that a recovery has made. It has no `Debug` of its secrets.
#[derive(Clone, Default, derive_more::Debug)]
pub struct NewKeys {
    /// All recoveries, with this one last.
    pub recoveries: Recoveries,
    /// Each broker's new key, or none if the old ones stay.
    #[debug(skip)]
    pub secrets: BTreeMap<u16, String>,
}

/// The keys of the generation that is read.
pub(crate) struct OldKeys {
    plan: KeyPlan,
    recoveries: Recoveries,
    authorizer: Authorizer,
    /// Whether that generation's own recovery is in neither the plan nor the store.
    lacks_recovery: bool,
    /// The latest of any key that was added. It may be that of a recovery which is not listed.
    latest_epoch: Epoch,
}

impl OldKeys {
    /// `stored` are the recoveries that the store lists.
    pub fn new(plan: &KeyPlan, stored: &Recoveries, lacks_recovery: bool) -> Self {
        let recoveries =
            if plan.recoveries.0.starts_with(&stored.0) { &plan.recoveries } else { stored }.clone();
        let authorizer = Authorizer::new(recoveries.initial_keys(plan.original.clone()));
        Self { plan: plan.clone(), recoveries, authorizer, lacks_recovery, latest_epoch: Epoch(0) }
    }

    /// The keys to which the resolvers held an entry of a sequencer's log.
    pub fn authorizer_for(&self, command: &Command) -> anyhow::Result<&Authorizer> {
        let Command::Bundle(bundle) = command else { return Ok(&self.authorizer) };
        let epoch = self.recoveries.key_epoch();
        ensure!(
            !self.lacks_recovery || bundle.key_proofs.iter().all(|proof| proof.epoch() <= epoch),
            "the sequencers' logs hold requests with keys that a later recovery made; use that recovery's plan.json, or put \
             generations/ back in the store"
        );
        Ok(&self.authorizer)
    }

    /// What may be missing from the registry at the end of a pass.
    pub fn judge(&mut self, registry: &Registry, kept: &Kept) -> Loss {
        self.latest_epoch = registry.keys().iter().map(|(id, _)| Epoch::of_id(id)).max().unwrap_or_default();
        let has_secrets = self.plan.recoveries.first_keys() == self.recoveries.first_keys()
            && self.latest_epoch <= self.recoveries.key_epoch()
            && !self.lacks_recovery;
        let is_whole = kept.is_end_known && !kept.has_gap && kept.results_change_from().is_none();
        if is_whole && has_secrets { Loss::Nothing } else { Loss::Revocations }
    }

    /// Whether an earlier recovery asked for the venue's approval, which has not been given.
    pub fn await_approval(&self, registry: &Registry) -> bool {
        let epoch = self.recoveries.approval_epoch();
        epoch > Epoch(0) && !registry.keys().contains(&(epoch.hold(), None))
    }

    /// The last transaction that is the same in what was kept and in every generation that may have come before.
    pub fn shared_through(&self, kept: &Kept) -> u64 {
        // What was published may be an unknown generation's, under numbers that the earlier ones gave to other transactions.
        let shared = kept.lost().map(|(first, _)| first - 1).fold(told_through(kept), u64::min);
        if self.lacks_recovery { 0 } else { shared }
    }

    /// Adds the recovery that has kept this much.
    pub fn succeed(&self, name: GenerationName, kept: &Kept) -> NewKeys {
        let Recoveries(mut list) = self.recoveries.clone();
        let (kept_through, unknown) = (told_through(kept), Recovery::unknown(self.shared_through(kept)));
        let count = list.len() + usize::from(self.lacks_recovery || kept.follows_rival);
        list.resize(count.max(self.latest_epoch.0.into()), unknown);

        let epoch = Epoch(list.len() as u16 + 1);
        let brokers =
            self.plan.original.iter().map(|(_, grant)| grant).filter(|_| kept.may_have_lost > Loss::Nothing);
        let key_of = |broker: u16| {
            (broker, epoch.key(blake3::keyed_hash(&self.plan.seed, &broker.to_le_bytes()).into()))
        };
        let secrets = brokers.map(|grant| key_of(grant.broker.0)).collect();
        list.push(Recovery {
            generation: Some(name),
            kept_through,
            loss: kept.may_have_lost,
            first_keys: FirstKey::of_each(&secrets),
            without_notes: kept.lost().collect(),
        });
        NewKeys { recoveries: Recoveries(list), secrets }
    }
}

/// The last transaction that brokers are told was kept.
fn told_through(kept: &Kept) -> u64 {
    // Brokers may have been told of other transactions under the numbers of an end that was overruled.
    let kept_through = if kept.is_end_known { kept.kept_through } else { kept.certain_through };
    kept.results_change_from().map_or(kept_through, |first| kept_through.min(first - 1))
}
