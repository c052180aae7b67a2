//! A second thread for the sockets, TLS and framing, for a role whose own thread limits the cluster.
//!
//! The two threads share a pair of queues, in which each leaves a whole turn's messages for the other. When the
//! role falls behind, the incoming queue fills and the I/O thread stops reading. TCP's flow control then holds
//! the peers back, just as it does without an I/O thread.

use std::{
    collections::{BTreeMap, BTreeSet},
    io, mem,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use keelhaul_protocol::{NodeId, Time};
use mio::Events;
use parking_lot::Mutex;

use super::{Command, DirectTransport, Transport};
use crate::{
    links::{TrafficCounters, connection::Inbox},
    poller::{Poller, Waker},
};

/// No more is read while this much waits for the role.
const ARRIVED_BYTES_MAX: u64 = 8 << 20;
/// How often the I/O thread then checks whether the role has made room.
const BACKPRESSURE_POLL_PERIOD: Duration = Duration::from_millis(1);
/// The I/O thread never waits for a socket, so only one that gets no processor could have more to send.
const COMMANDS_MAX: usize = 65_536;

#[derive(Default)]
struct Queues {
    arrivals: Inbox,
    arrived_bytes: u64,
    commands: Vec<Command>,
    /// How many commands to reconfigure the I/O thread has carried out.
    reconfigured_count: u64,
    traffic: TrafficCounters,
    /// Why the I/O thread stopped.
    failure: Option<io::Error>,
    is_stopped: bool,
}

type SharedQueues = Arc<Mutex<Queues>>;

/// The role's handle on its I/O thread.
pub struct IoThread {
    queues: SharedQueues,
    waker: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
    unflushed: Vec<Command>,
    messages_dropped: u64,
    addresses: BTreeMap<NodeId, String>,
    /// Nodes that have moved or left. Until the I/O thread has disconnected them, it may still deliver their messages.
    departed: BTreeSet<NodeId>,
    /// How many commands to reconfigure it was given.
    reconfigure_count: u64,
}

impl IoThread {
    /// Starts a thread that sleeps in `poller`, where the sockets are registered, and wakes `role` when messages arrive.
    pub fn spawn(
        direct: DirectTransport,
        poller: Poller,
        role: Arc<Waker>,
        started: Instant,
    ) -> io::Result<Self> {
        let queues = SharedQueues::default();
        let waker = poller.waker.clone();
        let addresses = direct.links.addresses().clone();
        let io_loop = IoLoop { direct, poller, queues: queues.clone(), role, started };
        let thread = thread::Builder::new().name("io".into()).spawn(move || io_loop.run())?;
        Ok(Self {
            queues,
            waker,
            thread: Some(thread),
            unflushed: Vec::new(),
            messages_dropped: 0,
            addresses,
            departed: BTreeSet::new(),
            reconfigure_count: 0,
        })
    }
}

impl Transport for IoThread {
    fn due(&self) -> Time {
        let queues = self.queues.lock();
        if queues.arrivals.is_empty() && queues.failure.is_none() { Time::MAX } else { Time::ZERO }
    }

    fn collect(&mut self, _: &Events, arrivals: &mut Inbox, _: Time) -> io::Result<()> {
        let mut queues = self.queues.lock();
        if !self.departed.is_empty() {
            queues.arrivals.retain(|(from, _)| !self.departed.contains(from));
            if queues.reconfigured_count == self.reconfigure_count {
                self.departed.clear();
            }
        }
        arrivals.append(&mut queues.arrivals);
        queues.arrived_bytes = 0;
        queues.failure.take().map_or(Ok(()), Err)
    }

    fn execute(&mut self, command: Command, _: Time) {
        if let Command::Reconfigure(addresses, _) = &command {
            let before = mem::replace(&mut self.addresses, addresses.clone());
            self.departed.extend(before.keys().filter(|id| before.get(id) != addresses.get(id)));
            self.reconfigure_count += 1;
        }
        self.unflushed.push(command);
    }

    fn flush(&mut self, _: Time) {
        if self.unflushed.is_empty() {
            return;
        }
        let mut queues = self.queues.lock();
        let count = self.unflushed.len();
        if queues.commands.len() >= COMMANDS_MAX {
            // Messages may be lost, but a new configuration may not.
            self.unflushed.retain(|command| !matches!(command, Command::Send(..)));
            self.messages_dropped += (count - self.unflushed.len()) as u64;
        }
        queues.commands.append(&mut self.unflushed);
        drop(queues);
        self.waker.wake();
    }

    fn traffic(&self) -> TrafficCounters {
        let traffic = self.queues.lock().traffic;
        TrafficCounters { messages_dropped: traffic.messages_dropped + self.messages_dropped, ..traffic }
    }
}

impl Drop for IoThread {
    /// The sockets are closed by the time that this returns.
    fn drop(&mut self) {
        self.queues.lock().is_stopped = true;
        self.waker.wake();
        self.thread.take().map(JoinHandle::join);
    }
}

/// The I/O thread's own state.
struct IoLoop {
    direct: DirectTransport,
    poller: Poller,
    queues: SharedQueues,
    role: Arc<Waker>,
    started: Instant,
}

impl IoLoop {
    fn run(mut self) {
        while !self.queues.lock().is_stopped {
            if let Err(error) = self.sleep() {
                self.queues.lock().failure = Some(error);
                return self.role.wake();
            }
            self.direct.links.handle_events(self.poller.events());
            self.send_queued();
            self.receive_arrivals();
        }
    }

    fn sleep(&mut self) -> io::Result<()> {
        self.poller.prepare_to_sleep();
        let timeout = {
            let queues = self.queues.lock();
            if !queues.commands.is_empty() || queues.is_stopped {
                Duration::ZERO
            } else if queues.arrived_bytes > ARRIVED_BYTES_MAX {
                BACKPRESSURE_POLL_PERIOD
            } else {
                self.direct.due().saturating_sub(self.started.elapsed())
            }
        };
        self.poller.sleep(timeout)
    }

    fn send_queued(&mut self) {
        let commands = mem::take(&mut self.queues.lock().commands);
        let now = self.started.elapsed();
        let reconfigured_count = commands.iter().filter(|it| matches!(it, Command::Reconfigure(..))).count();
        commands.into_iter().for_each(|command| self.direct.execute(command, now));
        self.queues.lock().reconfigured_count += reconfigured_count as u64;
        self.direct.flush(now);
    }

    fn receive_arrivals(&mut self) {
        let mut arrivals = Inbox::new();
        let now = self.started.elapsed();
        if self.queues.lock().arrived_bytes <= ARRIVED_BYTES_MAX {
            self.direct.links.receive(&mut arrivals, now);
            // Reading may have left a handshake to answer.
            self.direct.flush(now);
        }
        let traffic = self.direct.traffic();
        let has_arrivals = !arrivals.is_empty();
        let mut queues = self.queues.lock();
        queues.arrivals.append(&mut arrivals);
        if !queues.arrivals.is_empty() {
            queues.arrived_bytes += traffic.bytes_received - queues.traffic.bytes_received;
        }
        queues.traffic = traffic;
        drop(queues);
        if has_arrivals {
            self.role.wake();
        }
    }
}
