//! Two things that every conversation needs: doing something regularly, and trying the next peer.

use std::time::Duration;

use keelhaul_protocol::{NodeId, Role, Time, Topology};

/// Something to do at most once a period.
#[derive(Debug)]
pub struct Every {
    period: Duration,
    next: Time,
}

impl Every {
    /// The first time is due at once.
    pub const fn new(period: Duration) -> Self {
        Self { period, next: Time::ZERO }
    }

    /// Whether it is time. If so, the next period begins.
    pub fn due(&mut self, now: Time) -> bool {
        let due = now >= self.next;
        if due {
            self.next = now + self.period;
        }
        due
    }

    /// When it is next due.
    pub fn next(&self) -> Time {
        self.next
    }
}

/// The nodes of a role, any of which will do, with one of them chosen.
#[derive(Clone, Debug)]
pub struct Rotation {
    nodes: Vec<NodeId>,
    chosen: usize,
}

impl Rotation {
    /// Begins with the node at `start`, counting round.
    pub fn new(topology: &Topology, role: Role, start: usize) -> Self {
        Self { nodes: topology.of(role).collect(), chosen: start }
    }

    /// The chosen node.
    pub fn current(&self) -> NodeId {
        self.nodes[self.chosen % self.nodes.len()]
    }

    /// Chooses the next node.
    pub fn turn(&mut self) {
        self.chosen += 1;
    }

    /// Chooses `node`, if it is one of them.
    pub fn choose(&mut self, node: NodeId) {
        self.chosen = self.nodes.iter().position(|&known| known == node).unwrap_or(self.chosen);
    }

    /// Every node of the role.
    pub fn all(&self) -> &[NodeId] {
        &self.nodes
    }
}
