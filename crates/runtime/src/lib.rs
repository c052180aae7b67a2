//! Runs a [`Node`](keelhaul_protocol::Node) on real sockets and a real clock.
//!
//! One thread does everything, in *turns*: it reads what has arrived, hands that to the node, lets the node
//! advance, and writes all that the node said with one system call for each peer. A message therefore
//! reaches the node without a context switch, and the busier the node, the larger its batches.
//!
//! A role that is short of time and not of cores can leave its [`Sockets`] to a second thread.

mod bed;
mod connection;
mod courier;
mod faults;
mod frame;
mod greeting;
mod handle;
mod links;
mod peer;
mod post;
mod tls;
mod turns;
mod usage;

use std::collections::BTreeMap;

use keelhaul_protocol::{Hash, NodeId, Topology};

pub use faults::{Cut, Faults};
pub use handle::{Busy, Handle};
pub use tls::Tls;
pub use turns::{Runtime, Sockets};

/// How a node proves who it is.
pub struct Identity {
    /// Its name.
    pub id: NodeId,
    /// Known to every node of the cluster, and to nobody else.
    pub secret: Hash,
    /// Mutual TLS, which only a cluster on loopback may do without.
    pub tls: Option<Tls>,
}

/// What may change while a node runs.
#[derive(Clone, Debug)]
pub struct Surroundings {
    /// Who is in the cluster.
    pub topology: Topology,
    /// Where each of them listens, as `host:port`.
    pub addresses: BTreeMap<NodeId, String>,
    /// What to do to outgoing messages, for tests.
    pub faults: Faults,
}
