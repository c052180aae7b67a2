//! How a node's messages reach the sockets: directly from the node's own thread, or through an `io_thread`.
//! Either way, an outgoing message first meets any faults that a test has configured.

pub mod io_thread;

use std::{collections::BTreeMap, io};

use keelhaul_protocol::{Message, NodeId, Time};
use mio::Events;

use crate::{
    config::Identity,
    faults::{FaultInjector, Faults},
    links::{Links, TrafficCounters, connection::Inbox},
};

/// What a node asks of its transport. The order counts, as a message meets the faults of its own time.
pub enum Command {
    /// Queues a message for the next flush.
    Send(NodeId, Message),
    /// Takes over new addresses and faults, and disconnects the nodes that have moved or left.
    Reconfigure(BTreeMap<NodeId, String>, Faults),
    /// Takes over new credentials.
    SetIdentity(Box<Identity>),
}

/// Sends and receives one node's messages. No method ever blocks.
pub trait Transport: Send {
    /// When there is next something to do, unless the thread is woken before.
    fn due(&self) -> Time;
    /// Appends the messages that have arrived.
    fn collect(&mut self, events: &Events, arrivals: &mut Inbox, now: Time) -> io::Result<()>;
    fn execute(&mut self, command: Command, now: Time);
    /// Starts all queued messages on their way.
    fn flush(&mut self, now: Time);
    fn traffic(&self) -> TrafficCounters;
}

/// The transport that works the sockets on the thread that calls it.
pub struct DirectTransport {
    pub links: Links,
    pub fault_injector: FaultInjector,
}

impl Transport for DirectTransport {
    fn due(&self) -> Time {
        self.links.due().min(self.fault_injector.due())
    }

    fn collect(&mut self, events: &Events, arrivals: &mut Inbox, now: Time) -> io::Result<()> {
        self.links.handle_events(events);
        self.links.receive(arrivals, now);
        Ok(())
    }

    fn execute(&mut self, command: Command, now: Time) {
        match command {
            Command::Send(to, message) if self.fault_injector.is_active() => {
                self.fault_injector.take(to, message, now)
            }
            Command::Send(to, message) => self.links.send(to, &message, now),
            Command::SetIdentity(identity) => self.links.set_identity(*identity),
            Command::Reconfigure(addresses, faults) => {
                self.links.set_addresses(addresses);
                self.fault_injector.set(faults);
            }
        }
    }

    fn flush(&mut self, now: Time) {
        while let Some((to, message)) = self.fault_injector.release(now) {
            self.links.send(to, &message, now);
        }
        self.links.flush();
        self.links.run_timers(now);
    }

    fn traffic(&self) -> TrafficCounters {
        self.links.traffic
    }
}
