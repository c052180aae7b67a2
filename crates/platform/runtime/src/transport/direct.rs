//! The transport that works the sockets on the thread that calls it.

use std::{collections::BTreeMap, io};

use keelhaul_protocol::{Message, NodeId, Time};
use mio::Events;

use super::Transport;
use crate::{
    config::Identity,
    faults::{FaultInjector, Faults},
    links::{Links, TrafficCounters, connection::Inbox},
};

/// The links, behind whatever faults a test has asked for.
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

    fn send(&mut self, to: NodeId, message: Message, now: Time) {
        if self.fault_injector.is_active() {
            self.fault_injector.take(to, message, now);
        } else {
            self.links.send(to, &message, now);
        }
    }

    fn flush(&mut self, now: Time) {
        while let Some((to, message)) = self.fault_injector.release(now) {
            self.links.send(to, &message, now);
        }
        self.links.flush();
        self.links.run_timers(now);
    }

    fn reconfigure(&mut self, addresses: BTreeMap<NodeId, String>, faults: Faults) {
        self.links.set_addresses(addresses);
        self.fault_injector.set(faults);
    }

    fn set_identity(&mut self, identity: Identity) {
        self.links.set_identity(identity);
    }

    fn traffic(&self) -> TrafficCounters {
        self.links.traffic
    }
}
