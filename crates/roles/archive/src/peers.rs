//! What the other archives have lately said that they hold.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{NodeId, Role, Time, Topology, archive::Holding};

/// A peer that has been silent this long is taken to hold nothing.
const SILENCE: Duration = Duration::from_secs(1);

pub(crate) struct Peers {
    heard: BTreeMap<NodeId, (Holding, Time)>,
    pub others: Vec<NodeId>,
}

impl Peers {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            heard: BTreeMap::new(),
            others: topology.of(Role::Archive).filter(|&peer| peer != id).collect(),
        }
    }

    pub fn hear(&mut self, peer: NodeId, holding: Holding, now: Time) {
        if self.others.contains(&peer) {
            self.heard.insert(peer, (holding, now));
        }
    }

    pub fn forget_silent(&mut self, now: Time) {
        self.heard.retain(|_, &mut (_, at)| now < at + SILENCE);
    }

    /// The live peers whose holding passes a test.
    pub fn that(&self, test: impl Fn(&Holding) -> bool) -> Vec<NodeId> {
        self.heard.iter().filter(|(_, (holding, _))| test(holding)).map(|(&peer, _)| peer).collect()
    }

    /// Whether there is any such peer.
    pub fn any(&self, test: impl Fn(&Holding) -> bool) -> bool {
        self.heard.values().any(|(holding, _)| test(holding))
    }
}

/// Goes round some nodes, one for each attempt.
pub(crate) fn in_turn(nodes: &[NodeId], attempt: usize) -> Option<NodeId> {
    nodes.get(attempt.checked_rem(nodes.len())?).copied()
}
