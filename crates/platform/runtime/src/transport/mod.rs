//! How a node's messages reach the sockets: `direct`ly from the node's own thread, or through an `io_thread`.
//! Either way, an outgoing message first meets any faults that a test has configured.

pub mod direct;
pub mod io_thread;

use std::{collections::BTreeMap, io};

use keelhaul_protocol::{Message, NodeId, Time};
use mio::Events;

use crate::{
    config::Identity,
    faults::Faults,
    links::{TrafficCounters, connection::Inbox},
};

/// Sends and receives one node's messages. No method ever blocks.
pub trait Transport: Send {
    /// When there is next something to do, unless the thread is woken before.
    fn due(&self) -> Time;
    /// Appends the messages that have arrived.
    fn collect(&mut self, events: &Events, arrivals: &mut Inbox, now: Time) -> io::Result<()>;
    /// Queues a message for the next [`flush`](Self::flush).
    fn send(&mut self, to: NodeId, message: Message, now: Time);
    /// Starts all queued messages on their way.
    fn flush(&mut self, now: Time);
    /// Takes over new addresses and faults, and disconnects the nodes that have moved or left.
    fn reconfigure(&mut self, addresses: BTreeMap<NodeId, String>, faults: Faults);
    /// Takes over new credentials.
    fn set_identity(&mut self, identity: Identity);
    fn traffic(&self) -> TrafficCounters;
}
