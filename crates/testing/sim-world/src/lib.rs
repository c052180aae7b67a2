//! A seeded network and clock on which any set of [`Node`]s runs in one thread.
//!
//! The [`World`] jumps from event to event, so idle time costs nothing, and one seed replays a whole run.
//! Disks are not its business: give a node a simulated one, and keep a handle to damage it.

mod network;
mod world;

#[cfg(doc)]
use keelhaul_protocol::Node;
pub use network::{Delivery, NetworkConditions};
pub use world::{World, twin_of};
