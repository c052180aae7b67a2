//! What the runtime is told about its own node and about the cluster.

use std::collections::BTreeMap;

use keelhaul_protocol::{Hash, NodeId, Topology};

use crate::{faults::Faults, tls::Tls};

/// How a node proves who it is.
#[derive(Clone)]
pub struct Identity {
    /// Its name.
    pub id: NodeId,
    /// Known to every node of the cluster, and to nobody else.
    pub secret: Hash,
    /// While the secret is being replaced: the one that some of the other nodes may be using.
    pub other_secret: Option<Hash>,
    /// Mutual TLS, which only a cluster on loopback may do without.
    pub tls: Option<Tls>,
}

/// What may change while a node runs.
#[derive(Clone, Debug)]
pub struct ClusterView {
    /// Who is in the cluster.
    pub topology: Topology,
    /// Where each of them listens, as `host:port`.
    pub addresses: BTreeMap<NodeId, String>,
    /// What to do to outgoing messages, for tests.
    pub faults: Faults,
}
