//! What the runtime is told about its own node and about the cluster.

use std::collections::BTreeMap;

use keelhaul_protocol::{Hash, NodeId, Topology};

use crate::{faults::Faults, node_key::NodeKey, tls::Tls};

/// How a node proves who it is.
#[derive(Clone)]
pub struct Identity {
    /// Its name.
    pub id: NodeId,
    /// The key that other nodes demand of it.
    pub key: NodeKey,
    /// What all nodes' files must agree on, by name. A node that differs in any of it gets no link.
    pub terms: BTreeMap<&'static str, String>,
    /// For its HTTP port, which only a cluster on loopback may leave plain.
    pub tls: Option<Tls>,
}

/// How another node is found, and known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Where it listens, as `host:port`.
    pub address: String,
    /// The fingerprint of its key, and while that is being replaced, of the next or the previous one.
    pub keys: Vec<Hash>,
}

impl Listing {
    /// Whether both describe one machine.
    pub(crate) fn is_same_node(&self, other: &Self) -> bool {
        self.address == other.address && self.keys.iter().any(|key| other.keys.contains(key))
    }
}

/// What may change while a node runs.
#[derive(Clone, Debug)]
pub struct ClusterView {
    /// Who is in the cluster.
    pub topology: Topology,
    /// Each one's address and key.
    pub listings: BTreeMap<NodeId, Listing>,
    /// What to do to outgoing messages, for tests.
    pub faults: Faults,
}
