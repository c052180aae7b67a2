//! Trying the next peer when one fails.

use keelhaul_protocol::{NodeId, Role, Topology};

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
