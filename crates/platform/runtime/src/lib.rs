//! Runs a [`Node`](keelhaul_protocol::Node) on real sockets and a real clock.
//!
//! A node's thread works in `turns`: it reads what has arrived, hands that to the node, lets the node advance,
//! and writes all that the node said with one system call for each peer. A message therefore reaches the node
//! without a context switch, and the busier the node, the larger its batches. Between turns the thread sleeps in
//! its `bed`, and other threads reach it through a [`Handle`].
//!
//! Messages come and go by the `post`, over the `links` to other nodes. A role that is short of time and not of
//! cores can leave its [`Sockets`] to a second thread, the *courier*.

mod bed;
mod handle;
mod links;
mod post;
mod turns;
mod usage;

use std::collections::BTreeMap;

use keelhaul_protocol::{Hash, NodeId, Topology};

pub use handle::{Busy, Handle};
pub use links::tls::Tls;
pub use post::faults::{Cut, Faults};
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
