//! The loop that a node's thread runs.

use std::{
    io,
    net::TcpListener,
    time::{Duration, Instant},
};

use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology};

use crate::{
    Handle, Identity, Surroundings,
    bed::Bed,
    handle::{self, Errand, Errands},
    links::{Links, connection::Arrivals, greeting::Roster},
    post::{Post, Wire, courier::Courier, faults::Saboteur},
    usage,
};

const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// Other threads can queue errands faster than they are run, and must not keep the sockets waiting.
const ERRANDS_PER_TURN_MAX: usize = 1024;

/// Which thread works a node's sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sockets {
    /// The node's own, which costs the least in all.
    Inline,
    /// A second one, which leaves the node's own thread the most time.
    Courier,
}

/// The sockets and the clock for one node of type `N`.
pub struct Runtime<N> {
    bed: Bed,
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
    post: Box<dyn Post>,
    arrivals: Arrivals,
}

impl Io for World {
    fn now(&self) -> Time {
        self.started.elapsed()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        if to == self.id {
            self.arrivals.push_back((to, message));
        } else {
            self.post.send(to, message, self.now());
        }
    }

    fn flush(&mut self) {
        self.post.flush(self.now());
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
        sockets: Sockets,
    ) -> io::Result<(Self, Handle<N>)> {
        let Surroundings { topology, addresses, faults } = surroundings;
        let (id, started, mut bed) = (identity.id, Instant::now(), Bed::new()?);
        let links = Links::new(Roster { identity, addresses }, listener, bed.registry()?)?;
        let wire = Wire { links, saboteur: Saboteur::new(id, faults) };
        let post: Box<dyn Post> = match sockets {
            Sockets::Inline => Box::new(wire),
            Sockets::Courier => {
                let beside_sockets = std::mem::replace(&mut bed, Bed::new()?);
                Box::new(Courier::hire(wire, beside_sockets, bed.bell.clone(), started)?)
            }
        };
        let (handle, errands) = handle::pair(bed.bell.clone());
        let world = World { id, started, post, arrivals: Arrivals::new() };
        let runtime = Self {
            bed,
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
        self.bed.sleep(|| {
            let is_idle = self.world.arrivals.is_empty() && self.errands.is_empty();
            let due = self.next_advance.min(self.next_report).min(self.world.post.due());
            if is_idle { due.saturating_sub(before) } else { Duration::ZERO }
        })?;
        let after = self.world.now();
        self.idle += after - before;
        Ok(after)
    }

    fn turn(&mut self, node: &mut N, now: Time) -> Result<(), Fatal> {
        self.world.post.collect(self.bed.events(), &mut self.world.arrivals, now)?;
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
        self.world.post.reconfigure(addresses, faults);
        if topology != self.topology {
            node.reconfigure(&topology);
            self.topology = topology;
        }
    }

    fn report(&self, node: &N) -> Report {
        let (traffic, uptime) = (self.world.post.traffic(), self.world.now());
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
