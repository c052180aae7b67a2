//! Which nodes to start on this machine.

use std::collections::BTreeMap;

use keelhaul_protocol::{NodeId, Role};

use super::ports::Ports;
use crate::{Options, Plan, plan::count};

/// The smallest cluster that loses nothing, and keeps serving, when any one node fails.
fn default_count(role: Role) -> u16 {
    match role {
        Role::Executor => 4,
        Role::Sequencer | Role::Archive | Role::Ledger => 3,
        Role::Gateway | Role::Resolver | Role::Poster | Role::Clerk => 2,
        Role::Referee => 1,
        Role::Mirror => 0,
    }
}

impl Options {
    /// Applies these options to a plan, and puts every node on ports that were claimed for it.
    pub(super) fn apply(&self, plan: &mut Plan, ports: &mut Ports) -> anyhow::Result<()> {
        let (places, mut before) = (plan.endpoints(), plan.endpoints());
        before.retain(|id, _| !plan.leaving().contains(id));
        let mut counts = self.counts.clone();
        counts.extend(self.mirrors.map(|count| (Role::Mirror, count)));
        plan.clerks = self.clerks.or(counts.get(&Role::Clerk).copied()).or(plan.clerks);
        counts.insert(Role::Clerk, plan.clerks.unwrap_or(default_count(Role::Clerk)));
        let mut nodes = Vec::new();
        for role in Role::ALL {
            let numbered = |count| (0..count).map(|index| NodeId { role, index }).collect::<Vec<_>>();
            nodes.extend(match counts.get(&role) {
                Some(&wanted) if wanted != count(&before, role) => numbered(wanted),
                None if before.is_empty() => numbered(default_count(role)),
                _ => before.keys().copied().filter(|id| id.role == role).collect(),
            });
        }
        let leaving = plan.replicas_besides(&nodes);
        nodes.extend(&leaving);
        let place_before = |id: &NodeId| places.get(id).filter(|_| self.base_port.is_none());
        // Those that stay come first, so that no newcomer takes their ports.
        nodes.sort_by_key(|id| place_before(id).is_none());
        let mut endpoints = BTreeMap::new();
        for id in nodes {
            endpoints.insert(id, ports.claim(place_before(&id))?);
        }
        if count(&endpoints, Role::Executor) != count(&before, Role::Executor) {
            plan.shards = None;
        }
        plan.place(endpoints, leaving)?;
        plan.is_local = true;
        plan.tune(self)
    }
}
