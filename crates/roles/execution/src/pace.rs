//! Two things that every conversation needs: doing something regularly, and trying the next peer.

use std::time::Duration;

use keelhaul_protocol::{NodeId, Role, Time, Topology};

/// Something to do at most once a period.
#[derive(Debug)]
pub(crate) struct Every {
    period: Duration,
    next: Time,
}

impl Every {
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

    pub fn next(&self) -> Time {
        self.next
    }
}

/// The nodes of a role, any of which will do, with one of them chosen.
#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    nodes: Vec<NodeId>,
    chosen: usize,
}

impl Rotation {
    pub fn new(topology: &Topology, role: Role, start: usize) -> Self {
        Self { nodes: topology.of(role).collect(), chosen: start }
    }

    pub fn current(&self) -> NodeId {
        self.nodes[self.chosen % self.nodes.len()]
    }

    pub fn turn(&mut self) {
        self.chosen += 1;
    }

    pub fn choose(&mut self, node: NodeId) {
        self.chosen = self.nodes.iter().position(|&known| known == node).unwrap_or(self.chosen);
    }

    pub fn all(&self) -> &[NodeId] {
        &self.nodes
    }
}
