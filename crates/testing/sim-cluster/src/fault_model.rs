//! What a fault is made of, and how many disks may have forgotten something at one time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelhaul_protocol::{NodeId, Time, ledger::Rewrite};
use keelhaul_sim_world::NetworkConditions;

use crate::{cluster::Cluster, scenario::LOG_ROLES};

/// Holds while a phase lasts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Condition {
    Down(NodeId),
    Paused(NodeId),
    /// Each of its turns takes this long.
    Slow(NodeId, Duration),
    /// From the first to the second.
    Cut(NodeId, NodeId),
    /// The second talks with the first's twin, and not with the first.
    TwinLink(NodeId, NodeId),
    Network(NetworkConditions),
    Store(keelhaul_store::Condition),
    SyncFails(NodeId),
    Full(NodeId),
}

/// Happens as a phase begins, after its conditions are set.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    /// The disk takes so many more changes.
    FailDiskAfter(NodeId, u64),
    LosePower(NodeId),
    Wipe(NodeId),
    BackUp(NodeId),
    Restore(NodeId),
    /// A second process starts under its name, on the backup of its disk.
    StartTwin(NodeId),
    EndTwin(NodeId),
    FlipBit(NodeId),
    /// The last bytes of its log go bad.
    DamageEnd(NodeId),
    JumpClock(NodeId, Duration),
    Rewrite(NodeId, Rewrite),
    Join(NodeId),
    Leave(NodeId),
}

pub(crate) struct Phase {
    pub duration: Duration,
    pub conditions: Vec<Condition>,
    pub actions: Vec<Action>,
}

/// The disks that may lack something that they had synced.
#[derive(Default)]
pub(crate) struct UntrustedDisks {
    /// When each has done its forgetting.
    forgetful: BTreeMap<NodeId, Time>,
    /// Nothing tells when a flipped bit has been found, so these stay suspect.
    flipped: BTreeSet<NodeId>,
}

impl UntrustedDisks {
    pub fn has_room_for(&self, node: NodeId, cluster: &Cluster) -> bool {
        if cluster.scenario.is_mixed && LOG_ROLES.contains(&node.role) {
            // However many are listed, the log may have only three voters, now or soon.
            return self.forgetful.keys().chain(&self.flipped).all(|&id| id.role != node.role || id == node);
        }
        let is_untrusted =
            |id: &&NodeId| **id == node || self.forgetful.contains_key(id) || self.flipped.contains(id);
        let replicas = cluster.of(node.role);
        replicas.iter().filter(is_untrusted).count() <= replicas.len() / 2
    }

    pub fn note(&mut self, action: Action, ends: Time) {
        match action {
            Action::Wipe(id) | Action::Restore(id) | Action::StartTwin(id) | Action::DamageEnd(id) => {
                let forgetting = self.forgetful.entry(id).or_default();
                *forgetting = ends.max(*forgetting);
            }
            Action::FlipBit(id) => _ = self.flipped.insert(id),
            _ => {}
        }
    }

    /// A disk is trusted again as soon as its node is healthy, which is all that an operator has to go by.
    pub fn review(&mut self, cluster: &Cluster) {
        self.forgetful.retain(|&id, forgotten_at| {
            cluster.world.now() <= *forgotten_at || !cluster.report(id).is_ready()
        });
    }
}
