//! The loop that a node's thread runs.

use std::{
    io::{self, ErrorKind},
    net::TcpListener,
    time::{Duration, Instant},
};

use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology};
use mio::{Events, Poll, Waker};

use crate::{
    Handle, Identity, Surroundings,
    connection::Arrivals,
    faults::Saboteur,
    greeting::Roster,
    handle::{self, Errand, Errands},
    links::{BELL, Links},
    usage,
};

const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// More sockets than a node of the largest cluster has peers. The rest would come a turn later.
const EVENTS_PER_TURN_MAX: usize = 1024;
/// Other threads can queue errands faster than they are run, and must not keep the sockets waiting.
const ERRANDS_PER_TURN_MAX: usize = 1024;

/// The sockets and the clock for one node of type `N`.
pub struct Runtime<N> {
    poll: Poll,
    events: Events,
    errands: Errands<N>,
    topology: Topology,
    world: World,
    next_advance: Time,
    next_report: Time,
    idle: Duration,
    longest_turn: Duration,
    messages_received: u64,
}

/// What the node sees as its [`Io`].
struct World {
    id: NodeId,
    started: Instant,
    links: Links,
    saboteur: Saboteur,
    arrivals: Arrivals,
}

impl Io for World {
    fn now(&self) -> Time {
        self.started.elapsed()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        if to == self.id {
            self.arrivals.push_back((to, message));
        } else if self.saboteur.is_active() {
            self.saboteur.take(to, message, self.now());
        } else {
            self.links.send(to, &message, self.now());
        }
    }

    fn flush(&mut self) {
        let now = self.now();
        while let Some((to, message)) = self.saboteur.release(now) {
            self.links.send(to, &message, now);
        }
        self.links.flush();
        self.links.upkeep(now);
    }

    fn random(&mut self) -> u64 {
        rand::random()
    }
}

impl<N: Node> Runtime<N> {
    /// Prepares to serve other nodes on `listener`. Nothing happens before [`run`](Self::run).
    pub fn new(
        identity: Identity,
        surroundings: Surroundings,
        listener: TcpListener,
    ) -> io::Result<(Self, Handle<N>)> {
        let Surroundings { topology, addresses, faults } = surroundings;
        let poll = Poll::new()?;
        let (handle, errands) = handle::pair(Waker::new(poll.registry(), BELL)?);
        let world = World {
            id: identity.id,
            started: Instant::now(),
            saboteur: Saboteur::new(identity.id, faults),
            links: Links::new(Roster { identity, addresses }, listener, poll.registry().try_clone()?)?,
            arrivals: Arrivals::new(),
        };
        let runtime = Self {
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN_MAX),
            errands,
            topology,
            world,
            next_advance: Time::ZERO,
            next_report: Time::ZERO,
            idle: Duration::ZERO,
            longest_turn: Duration::ZERO,
            messages_received: 0,
        };
        Ok((runtime, handle))
    }

    /// Runs the node on this thread, until it fails or the last [`Handle`] is dropped.
    pub fn run(mut self, mut node: N) -> Result<(), Fatal> {
        while !self.errands.abandoned() {
            let woken = self.wait()?;
            self.turn(&mut node, woken)?;
            self.longest_turn = self.longest_turn.max(self.world.now() - woken);
        }
        Ok(())
    }

    /// Sleeps until there is something to do, and returns the time then.
    fn wait(&mut self) -> io::Result<Time> {
        let before = self.world.now();
        let due = self
            .next_advance
            .min(self.next_report)
            .min(self.world.links.due())
            .min(self.world.saboteur.due());
        let sleeps = due > before && self.world.arrivals.is_empty() && self.errands.fall_asleep();
        match self.poll.poll(&mut self.events, Some(if sleeps { due - before } else { Duration::ZERO })) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => self.errands.wake(),
        }
        let after = self.world.now();
        self.idle += after - before;
        Ok(after)
    }

    fn turn(&mut self, node: &mut N, now: Time) -> Result<(), Fatal> {
        for event in &self.events {
            self.world.links.notice(event);
        }
        self.world.links.receive(&mut self.world.arrivals, now);
        let inputs = self.deliver(node)? + self.run_errands(node);
        if inputs > 0 || now >= self.next_advance {
            self.next_advance = node.advance(&mut self.world)?;
        }
        if now >= self.next_report {
            self.next_report = now + REPORT_PERIOD;
            let report = self.report(node);
            for gateway in self.topology.of(Role::Gateway) {
                self.world.send(gateway, Message::Report(report.clone()));
            }
            self.longest_turn = Duration::ZERO;
        }
        self.world.flush();
        Ok(())
    }

    /// What the node sends to itself meanwhile waits for the next turn.
    fn deliver(&mut self, node: &mut N) -> Result<usize, Fatal> {
        let count = self.world.arrivals.len();
        for _ in 0..count {
            let (from, message) = self.world.arrivals.pop_front().expect("they were counted");
            node.receive(from, message, &mut self.world)?;
        }
        self.messages_received += count as u64;
        Ok(count)
    }

    fn run_errands(&mut self, node: &mut N) -> usize {
        let mut count = 0;
        while count < ERRANDS_PER_TURN_MAX
            && let Some(errand) = self.errands.next()
        {
            match errand {
                Errand::Call(call) => call(node, &mut self.world),
                Errand::Report(sender) => drop(sender.send(self.report(node))),
                Errand::Reconfigure(surroundings) => self.reconfigure(node, *surroundings),
            }
            count += 1;
        }
        count
    }

    fn reconfigure(&mut self, node: &mut N, Surroundings { topology, addresses, faults }: Surroundings) {
        self.world.links.readdress(addresses);
        self.world.saboteur.set(faults);
        if topology != self.topology {
            node.reconfigure(&topology);
            self.topology = topology;
        }
    }

    fn report(&self, node: &N) -> Report {
        let (traffic, uptime) = (&self.world.links.traffic, self.world.now());
        node.report().with([
            ("uptime_ms", uptime.as_millis() as u64),
            ("memory_resident_bytes", usage::resident_bytes().unwrap_or(0)),
            ("cpu_us_total", usage::cpu_time().as_micros() as u64),
            ("loop_busy_us_total", (uptime - self.idle).as_micros() as u64),
            ("loop_recent_turn_us_max", self.longest_turn.as_micros() as u64),
            ("messages_sent_total", traffic.messages_sent),
            ("messages_received_total", self.messages_received),
            ("messages_dropped_total", traffic.messages_dropped),
            ("bytes_sent_total", traffic.bytes_sent),
            ("bytes_received_total", traffic.bytes_received),
            ("connections_opened_total", traffic.connections_opened),
            ("connections_refused_total", traffic.connections_refused),
        ])
    }
}
