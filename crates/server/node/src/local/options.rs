//! What to start on this machine.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicBool},
};

use keelhaul_protocol::{NodeId, Role};
use keelhaul_store::Location;

use super::ports::Ports;
use crate::{Plan, Tuning, plan::count};

/// A local cluster's shape. Whatever is left out is as it was in that folder before, or else the default.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How many nodes a role has.
    pub counts: BTreeMap<Role, u16>,
    /// How many shards the executors divide the accounts into.
    pub shards: Option<u16>,
    /// The base ledger's slot.
    pub slot_ms: Option<u64>,
    /// The first gateway's port, which the others follow. Ports in use are skipped.
    pub base_port: Option<u16>,
    /// Whether to use TLS, which loopback does not need.
    pub tls: bool,
    /// The object store. By default it is the folder `store` in the cluster's own.
    pub store: Option<Location>,
    /// Changes to the roles' settings, each as `role.key=value`.
    pub settings: Vec<String>,
    /// Once this is set, waiting for nodes to be ready fails.
    pub interrupted: Arc<AtomicBool>,
}

/// The smallest cluster that loses nothing, and keeps serving, when any one node fails.
fn default_count(role: Role) -> u16 {
    match role {
        Role::Executor => 4,
        Role::Sequencer | Role::Archive | Role::Ledger => 3,
        Role::Gateway | Role::Resolver | Role::Poster => 2,
        Role::Referee => 1,
    }
}

impl Options {
    /// Applies these options to a plan, and puts every node on ports that were claimed for it.
    pub(super) fn apply(&self, plan: &mut Plan, ports: &mut Ports) -> anyhow::Result<()> {
        let before = plan.endpoints();
        let mut endpoints = BTreeMap::new();
        for role in Role::ALL {
            let numbered = |count| (0..count).map(|index| NodeId { role, index }).collect::<Vec<_>>();
            let nodes = match self.counts.get(&role) {
                Some(&wanted) if wanted != count(&before, role) => numbered(wanted),
                None if before.is_empty() => numbered(default_count(role)),
                _ => before.keys().copied().filter(|id| id.role == role).collect(),
            };
            for id in nodes {
                endpoints.insert(id, ports.claim(before.get(&id).filter(|_| self.base_port.is_none()))?);
            }
        }
        if count(&endpoints, Role::Executor) != count(&before, Role::Executor) {
            plan.forget_shards();
        }
        plan.place(endpoints)?;
        let &Self { shards, slot_ms, tls, .. } = self;
        plan.keep_store_beside();
        plan.tune(&Tuning {
            shards,
            slot_ms,
            tls,
            store: self.store.clone(),
            settings: self.settings.clone(),
            public_certificate: None,
        })
    }
}
