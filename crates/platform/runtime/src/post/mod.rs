//! The way that a node's messages come and go.
//!
//! The node's own thread works the [`Wire`], or else its `courier` does. Either way, what is sent first meets any
//! `faults` that are being rehearsed.

pub mod courier;
pub mod faults;

use std::{collections::BTreeMap, io};

use keelhaul_protocol::{Message, NodeId, Time};
use mio::Events;

use self::faults::Saboteur;
use crate::{
    Faults,
    links::{Links, Traffic, connection::Arrivals},
};

/// Either the [`Wire`] itself, or a [`Courier`](courier::Courier) that works it from another thread.
pub trait Post: Send {
    /// When there is next something to do, unless the thread is woken before.
    fn due(&self) -> Time;
    /// Adds what has arrived.
    fn collect(&mut self, events: &Events, arrivals: &mut Arrivals, now: Time) -> io::Result<()>;
    /// Queues a message for the next [`flush`](Self::flush).
    fn send(&mut self, to: NodeId, message: Message, now: Time);
    fn flush(&mut self, now: Time);
    fn reconfigure(&mut self, addresses: BTreeMap<NodeId, String>, faults: Faults);
    fn traffic(&self) -> Traffic;
}

/// The links, behind whatever faults a test has asked for.
pub struct Wire {
    pub links: Links,
    pub saboteur: Saboteur,
}

impl Post for Wire {
    fn due(&self) -> Time {
        self.links.due().min(self.saboteur.due())
    }

    fn collect(&mut self, events: &Events, arrivals: &mut Arrivals, now: Time) -> io::Result<()> {
        self.links.notice(events);
        self.links.receive(arrivals, now);
        Ok(())
    }

    fn send(&mut self, to: NodeId, message: Message, now: Time) {
        if self.saboteur.is_active() {
            self.saboteur.take(to, message, now);
        } else {
            self.links.send(to, &message, now);
        }
    }

    fn flush(&mut self, now: Time) {
        while let Some((to, message)) = self.saboteur.release(now) {
            self.links.send(to, &message, now);
        }
        self.links.flush();
        self.links.upkeep(now);
    }

    fn reconfigure(&mut self, addresses: BTreeMap<NodeId, String>, faults: Faults) {
        self.links.readdress(addresses);
        self.saboteur.set(faults);
    }

    fn traffic(&self) -> Traffic {
        self.links.traffic
    }
}
