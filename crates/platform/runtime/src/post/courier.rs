//! The *courier* is a second thread for the sockets, TLS and framing of a role whose own thread limits the cluster.
//!
//! The two threads meet at a *tray*, where each leaves a whole turn's messages for the other. A role that
//! falls behind finds the tray full, and the courier then stops reading, so its peers are held back by TCP
//! just as they are without a courier.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use keelhaul_protocol::{Message, NodeId, Time};
use mio::Events;

use super::{Post, Wire};
use crate::{
    Faults,
    bed::{Bed, Bell},
    links::{Traffic, connection::Arrivals},
};

/// No more is read while this much waits for the role.
const ARRIVED_BYTES_MAX: u64 = 8 << 20;
/// How often the courier then looks whether the role has made room.
const FULL_TRAY_PERIOD: Duration = Duration::from_millis(1);
/// The courier never waits for a socket, so only one that gets no processor could have more to send.
const ORDERS_MAX: usize = 65_536;

/// What the role asks of the wire. The order counts, as a message meets the faults of its own time.
enum Order {
    Send(NodeId, Message),
    Reconfigure(BTreeMap<NodeId, String>, Faults),
}

#[derive(Default)]
struct Tray {
    arrivals: Arrivals,
    arrived_bytes: u64,
    orders: Vec<Order>,
    /// How many orders to reconfigure the courier has carried out.
    reconfigured_count: u64,
    traffic: Traffic,
    /// Why the courier stopped.
    failure: Option<io::Error>,
    is_dismissed: bool,
}

#[derive(Clone, Default)]
struct SharedTray(Arc<Mutex<Tray>>);

impl SharedTray {
    fn lock(&self) -> MutexGuard<'_, Tray> {
        self.0.lock().expect("neither thread panics at the tray")
    }
}

/// The role's side of the tray.
pub struct Courier {
    tray: SharedTray,
    bell: Arc<Bell>,
    thread: Option<JoinHandle<()>>,
    unflushed: Vec<Order>,
    messages_dropped: u64,
    addresses: BTreeMap<NodeId, String>,
    /// Nodes that have moved or left. Until the courier has hung up on them, it may still bring their messages.
    departed: BTreeSet<NodeId>,
    /// How many orders to reconfigure it was given.
    reconfigure_count: u64,
}

impl Courier {
    /// Starts a thread that sleeps in `bed`, where the wire's sockets are, and rings `role` for arrivals.
    pub fn hire(wire: Wire, bed: Bed, role: Arc<Bell>, started: Instant) -> io::Result<Self> {
        let (tray, bell) = (SharedTray::default(), bed.bell.clone());
        let addresses = wire.links.addresses().clone();
        let rounds = Rounds { wire, bed, tray: tray.clone(), role, started };
        let thread = thread::Builder::new().name("courier".into()).spawn(move || rounds.run())?;
        Ok(Self {
            tray,
            bell,
            thread: Some(thread),
            unflushed: Vec::new(),
            messages_dropped: 0,
            addresses,
            departed: BTreeSet::new(),
            reconfigure_count: 0,
        })
    }
}

impl Post for Courier {
    fn due(&self) -> Time {
        let tray = self.tray.lock();
        if tray.arrivals.is_empty() && tray.failure.is_none() { Time::MAX } else { Time::ZERO }
    }

    fn collect(&mut self, _: &Events, arrivals: &mut Arrivals, _: Time) -> io::Result<()> {
        let mut tray = self.tray.lock();
        if !self.departed.is_empty() {
            tray.arrivals.retain(|(from, _)| !self.departed.contains(from));
            if tray.reconfigured_count == self.reconfigure_count {
                self.departed.clear();
            }
        }
        arrivals.append(&mut tray.arrivals);
        tray.arrived_bytes = 0;
        tray.failure.take().map_or(Ok(()), Err)
    }

    fn send(&mut self, to: NodeId, message: Message, _: Time) {
        self.unflushed.push(Order::Send(to, message));
    }

    fn flush(&mut self, _: Time) {
        if self.unflushed.is_empty() {
            return;
        }
        let (mut tray, count) = (self.tray.lock(), self.unflushed.len());
        if tray.orders.len() >= ORDERS_MAX {
            self.unflushed.retain(|order| matches!(order, Order::Reconfigure(..)));
            self.messages_dropped += (count - self.unflushed.len()) as u64;
        }
        tray.orders.append(&mut self.unflushed);
        drop(tray);
        self.bell.ring();
    }

    fn reconfigure(&mut self, addresses: BTreeMap<NodeId, String>, faults: Faults) {
        let before = mem::replace(&mut self.addresses, addresses.clone());
        self.departed.extend(before.keys().filter(|id| before.get(id) != addresses.get(id)));
        self.reconfigure_count += 1;
        self.unflushed.push(Order::Reconfigure(addresses, faults));
    }

    fn traffic(&self) -> Traffic {
        let traffic = self.tray.lock().traffic;
        Traffic { messages_dropped: traffic.messages_dropped + self.messages_dropped, ..traffic }
    }
}

impl Drop for Courier {
    /// The sockets are closed by the time that this returns.
    fn drop(&mut self) {
        self.tray.lock().is_dismissed = true;
        self.bell.ring();
        self.thread.take().map(JoinHandle::join);
    }
}

/// The courier's own side.
struct Rounds {
    wire: Wire,
    bed: Bed,
    tray: SharedTray,
    role: Arc<Bell>,
    started: Instant,
}

impl Rounds {
    fn run(mut self) {
        while !self.tray.lock().is_dismissed {
            if let Err(error) = self.sleep() {
                self.tray.lock().failure = Some(error);
                return self.role.ring();
            }
            self.wire.links.notice(self.bed.events());
            self.take_out();
            self.bring_in();
        }
    }

    fn sleep(&mut self) -> io::Result<()> {
        self.bed.sleep(|| {
            let tray = self.tray.lock();
            if !tray.orders.is_empty() || tray.is_dismissed {
                Duration::ZERO
            } else if tray.arrived_bytes > ARRIVED_BYTES_MAX {
                FULL_TRAY_PERIOD
            } else {
                self.wire.due().saturating_sub(self.started.elapsed())
            }
        })
    }

    fn take_out(&mut self) {
        let orders = mem::take(&mut self.tray.lock().orders);
        let now = self.started.elapsed();
        for order in orders {
            match order {
                Order::Send(to, message) => self.wire.send(to, message, now),
                Order::Reconfigure(addresses, faults) => {
                    self.wire.reconfigure(addresses, faults);
                    self.tray.lock().reconfigured_count += 1;
                }
            }
        }
        self.wire.flush(now);
    }

    fn bring_in(&mut self) {
        let (mut arrivals, now) = (Arrivals::new(), self.started.elapsed());
        if self.tray.lock().arrived_bytes <= ARRIVED_BYTES_MAX {
            self.wire.links.receive(&mut arrivals, now);
            // Reading may have left a greeting to answer.
            self.wire.flush(now);
        }
        let (traffic, has_arrivals) = (self.wire.traffic(), !arrivals.is_empty());
        let mut tray = self.tray.lock();
        tray.arrivals.append(&mut arrivals);
        if !tray.arrivals.is_empty() {
            tray.arrived_bytes += traffic.bytes_received - tray.traffic.bytes_received;
        }
        tray.traffic = traffic;
        drop(tray);
        if has_arrivals {
            self.role.ring();
        }
    }
}
