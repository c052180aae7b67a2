//! Runs a [`Node`](keelhaul_protocol::Node) on real sockets and a real clock.
//!
//! A node's thread runs an `event_loop`. In each turn of it, the thread reads what has arrived, hands that to the
//! node, lets the node advance, and writes all that the node sent with one system call for each peer. A message
//! therefore reaches the node without a context switch, and the busier the node, the larger its batches. Between
//! turns the thread sleeps in its `poller`, and other threads reach it through a [`Handle`].
//!
//! Messages come and go through a `transport`, over the TCP `links` to other nodes. A role whose own thread is
//! the bottleneck can leave its [`Sockets`] to an I/O thread.

mod config;
mod event_loop;
mod faults;
mod frame;
mod handle;
mod links;
mod node_key;
mod poller;
mod tls;
mod transport;
mod usage;

pub use config::{ClusterView, Identity, Listing};
pub use event_loop::{Runtime, Sockets, uptime};
pub use faults::{Cut, Faults};
pub use handle::{Busy, Handle};
pub use node_key::NodeKey;
pub use tls::{Tls, certificate_expiry, client_cryptography, cryptography};
pub use usage::resident_bytes;
