//! The event loop.

use std::{
    any::Any,
    cell::Cell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Time, Timestamp, Topology};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::{Delivery, Network, NetworkConditions};

/// What one call to `advance` takes, so that a node that always has work does not stop the clock.
const TURN: Duration = Duration::from_micros(100);
/// What one look at the clock takes, so that a loop that watches it ends.
const POLL_PERIOD: Duration = Duration::from_micros(1);
/// Taking in a message is as much work as taking in this many more bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 200;
/// How many messages wait for a paused node, as in its sockets' buffers.
const INBOX_MAX: usize = 4096;
/// The real limit on a message, scaled down as a simulation's data is. It still fits a full page of anything.
const MESSAGE_BYTES_MAX: usize = keelhaul_protocol::MESSAGE_BYTES_MAX / 16;

/// The time of day at which every world begins, in 2027.
const BEGINNING: Duration = Duration::from_secs(1_800_000_000);

/// This bit of a name's index marks a twin.
const TWIN_BIT: u16 = 1 << 15;

/// The world's name for a second process that runs as `id`. It has no links until [`World::lead_to_twin`] gives it some.
pub fn twin_of(id: NodeId) -> NodeId {
    NodeId { index: id.index | TWIN_BIT, ..id }
}

trait Simulated: Node + Any {}
impl<T: Node + Any> Simulated for T {}

struct Process {
    node: Box<dyn Simulated>,
    /// Its clock reads the world's, less `born`, plus `jumped`.
    born: Time,
    jumped: Duration,
    paused: bool,
    turn: Duration,
    /// How long each byte that it receives keeps it busy.
    time_per_byte: Duration,
    inbox: VecDeque<(NodeId, Message)>,
    /// The one `Wake` event that counts.
    wake: Option<Time>,
    busy_until: Time,
}

enum Event {
    Deliver { from: NodeId, to: NodeId, message: Box<Message>, size_bytes: usize },
    Wake(NodeId),
}

struct SimulatedIo<'a> {
    now: Cell<Time>,
    wall_clock: Timestamp,
    sent: Vec<(NodeId, Message)>,
    rng: &'a mut ChaCha8Rng,
    has_stopped: &'a dyn Fn(NodeId) -> bool,
}

impl Io for SimulatedIo<'_> {
    fn now(&self) -> Time {
        self.now.replace(self.now.get() + POLL_PERIOD)
    }

    fn uptime(&self) -> Time {
        self.now.get()
    }

    fn wall_clock(&self) -> Timestamp {
        self.wall_clock
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.sent.push((to, message));
    }

    fn has_stopped(&self, node: NodeId) -> bool {
        (self.has_stopped)(node)
    }

    fn random(&mut self) -> u64 {
        self.rng.random()
    }
}

/// Nodes, the network between them, and time.
pub struct World {
    now: Time,
    rng: ChaCha8Rng,
    network: Network,
    processes: BTreeMap<NodeId, Process>,
    /// Those that were killed and not started again. Their machines refuse connections.
    stopped: BTreeSet<NodeId>,
    /// A node's name, and a peer whose link to it leads to its twin.
    twin_links: BTreeSet<(NodeId, NodeId)>,
    events: BTreeMap<(Time, u64), Event>,
    events_made: u64,
    /// By how many milliseconds a machine's time of day is wrong.
    wall_clock_errors: BTreeMap<NodeId, i64>,
    failures: Vec<(NodeId, Fatal)>,
    checks_permissions: bool,
    time_per_byte_max: Duration,
}

impl World {
    /// An empty world in reliable conditions.
    pub fn new(seed: u64) -> Self {
        Self {
            now: Time::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            network: Network::reliable(),
            processes: BTreeMap::new(),
            stopped: BTreeSet::new(),
            twin_links: BTreeSet::new(),
            events: BTreeMap::new(),
            events_made: 0,
            wall_clock_errors: BTreeMap::new(),
            failures: Vec::new(),
            checks_permissions: false,
            time_per_byte_max: Duration::ZERO,
        }
    }

    /// Makes it a failure to send a message that the runtime would drop as not permitted. A test of one role leaves
    /// this off, as its stand-ins each play several others.
    #[must_use]
    pub fn checking_permissions(self) -> Self {
        Self { checks_permissions: true, ..self }
    }

    /// Makes work take time. Each byte that a node receives keeps it busy for up to this long, so large messages and
    /// bursts hold up its timers and all that follows them. Every process draws a speed of its own as it starts.
    #[must_use]
    pub fn with_time_per_byte(self, time_per_byte_max: Duration) -> Self {
        Self { time_per_byte_max, ..self }
    }

    /// The time since the world began.
    pub fn now(&self) -> Time {
        self.now
    }

    /// The true time of day.
    pub fn wall_clock(&self) -> Timestamp {
        Timestamp((BEGINNING + self.now).as_millis() as u64)
    }

    /// Makes the time of day on a node's machine wrong by this much, also after a restart.
    pub fn set_wall_clock_error(&mut self, id: NodeId, error_ms: i64) {
        self.wall_clock_errors.insert(id, error_ms);
    }

    /// The seeded generator, for a test's own choices.
    pub fn rng(&mut self) -> &mut ChaCha8Rng {
        &mut self.rng
    }

    /// A number that two runs share only if they went alike.
    pub fn fingerprint(&self) -> u128 {
        self.rng.get_word_pos() << 64 | u128::from(self.events_made)
    }

    /// Starts a node with its clock at zero, in place of any that had its name.
    pub fn start(&mut self, id: NodeId, node: impl Node + Any) {
        self.stopped.remove(&id);
        let is_instant = self.time_per_byte_max.is_zero();
        let slowness = if is_instant { 0.0 } else { self.rng.random() };
        let process = Process {
            node: Box::new(node),
            born: self.now,
            jumped: Duration::ZERO,
            paused: false,
            turn: TURN,
            time_per_byte: self.time_per_byte_max.mul_f64(slowness),
            inbox: VecDeque::new(),
            wake: None,
            busy_until: self.now,
        };
        self.processes.insert(id, process);
        self.wake(id, self.now);
    }

    /// Ends a node at once.
    pub fn kill(&mut self, id: NodeId) {
        self.stopped.insert(id);
        self.processes.remove(&id);
    }

    /// Whether a node was started, and has been neither killed nor stopped by a fatal error.
    pub fn is_up(&self, id: NodeId) -> bool {
        self.processes.contains_key(&id)
    }

    /// Freezes or wakes a node. Its clock runs on and its messages wait.
    pub fn set_paused(&mut self, id: NodeId, paused: bool) {
        self.adjust(id, |process| process.paused = paused);
    }

    /// Makes every turn of a node take this long, or with `None` no longer than usual.
    pub fn set_slow(&mut self, id: NodeId, turn: Option<Duration>) {
        self.adjust(id, |process| process.turn = turn.unwrap_or(TURN));
    }

    /// Moves one node's own clock ahead, and so sets off its timers. Its time of day stays right.
    pub fn jump_clock(&mut self, id: NodeId, by: Duration) {
        self.adjust(id, |process| process.jumped += by);
    }

    /// Tells every node that executors were added or removed.
    pub fn reconfigure(&mut self, topology: &Topology) {
        self.processes.values_mut().for_each(|process| process.node.reconfigure(topology));
    }

    /// Sets the conditions on every link.
    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        self.network.conditions = conditions;
    }

    /// Shows every message to `filter` as it is sent, even one to a node that does not exist.
    pub fn set_filter(&mut self, filter: impl FnMut(NodeId, NodeId, &Message) -> Delivery + 'static) {
        self.network.filter = Box::new(filter);
    }

    /// Makes all that one node sends to another take this much longer.
    pub fn set_distance(&mut self, from: NodeId, to: NodeId, extra: Duration) {
        self.network.distances.insert((from, to), extra);
    }

    /// Loses all that one node sends to another.
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.network.cuts.insert((from, to));
    }

    /// Has a peer talk with a node's twin, and no longer with the node itself.
    pub fn lead_to_twin(&mut self, id: NodeId, peer: NodeId) {
        self.twin_links.insert((id, peer));
    }

    /// Heals every cut, and takes their links from all twins.
    pub fn heal(&mut self) {
        self.network.cuts.clear();
        self.twin_links.clear();
    }

    /// Sends a message in any node's name.
    ///
    /// # Panics
    /// If it is too large. A real link would drop it every time that it was sent, and stall the sender for ever.
    pub fn send(&mut self, sender: NodeId, to: NodeId, message: Message) {
        let from = if sender == NodeId::SIGNER {
            sender
        } else {
            NodeId { index: sender.index & !TWIN_BIT, ..sender }
        };
        let end_at = |id, peer| match id == peer {
            true => sender,
            false if self.twin_links.contains(&(id, peer)) => twin_of(id),
            false => id,
        };
        if end_at(from, to) != sender {
            return;
        }
        let receiver = end_at(to, from);
        let size_bytes = postcard::experimental::serialized_size(&message).expect("a message can be encoded");
        assert!(size_bytes <= MESSAGE_BYTES_MAX, "{from} sent {to} a message of {size_bytes} bytes");
        assert!(
            !self.checks_permissions || message.is_permitted(from, to.role),
            "{from} sent {to} {}, which the protocol's table of permissions does not list",
            message.kind()
        );
        for delay in self.network.delays(from, to, &message, &mut self.rng) {
            self.schedule(
                self.now + delay,
                Event::Deliver { from, to: receiver, message: Box::new(message.clone()), size_bytes },
            );
        }
    }

    /// Looks at a node, if it is up and is a `T`.
    pub fn node<T: Any>(&self, id: NodeId) -> Option<&T> {
        (self.processes.get(&id)?.node.as_ref() as &dyn Any).downcast_ref()
    }

    /// A node's account of itself, if it is up.
    pub fn report(&self, id: NodeId) -> Option<Report> {
        Some(self.processes.get(&id)?.node.report())
    }

    /// Calls into a node as its process would, if it is up, not paused, and a `T`.
    pub fn call<T: Any, R>(&mut self, id: NodeId, call: impl FnOnce(&mut T, &mut dyn Io) -> R) -> Option<R> {
        let result = self.enter(id, |process, io| {
            (process.node.as_mut() as &mut dyn Any).downcast_mut().map(|node| call(node, io))
        });
        self.wake(id, self.now);
        result.flatten()
    }

    /// The fatal errors that have stopped nodes since this was last asked.
    pub fn take_failures(&mut self) -> Vec<(NodeId, Fatal)> {
        std::mem::take(&mut self.failures)
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            match entry.remove() {
                Event::Deliver { from, to, message, size_bytes } => {
                    self.deliver(from, to, *message, size_bytes)
                }
                Event::Wake(id) => self.turn(id),
            }
        }
        self.now = end;
    }

    /// Lets time pass, asking every millisecond, until `done` says yes. False if `timeout` ran out first.
    #[must_use]
    pub fn run_until(&mut self, timeout: Duration, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end = self.now + timeout;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(Duration::from_millis(1));
        }
        true
    }

    fn schedule(&mut self, at: Time, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), event);
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message, size_bytes: usize) {
        let now = self.now;
        self.adjust(to, |process| {
            if process.inbox.len() < INBOX_MAX {
                process.inbox.push_back((from, message));
                let work = process.time_per_byte * (size_bytes + MESSAGE_OVERHEAD_BYTES) as u32;
                process.busy_until = process.busy_until.max(now) + work;
            }
        });
    }

    fn adjust(&mut self, id: NodeId, change: impl FnOnce(&mut Process)) {
        if let Some(process) = self.processes.get_mut(&id) {
            change(process);
            self.wake(id, self.now);
        }
    }

    fn wake(&mut self, id: NodeId, at: Time) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        let at = at.max(process.busy_until);
        if process.wake.is_none_or(|planned| at < planned) {
            process.wake = Some(at);
            self.schedule(at, Event::Wake(id));
        }
    }

    fn enter<R>(&mut self, id: NodeId, work: impl FnOnce(&mut Process, &mut dyn Io) -> R) -> Option<R> {
        let error_ms = self.wall_clock_errors.get(&id).copied().unwrap_or(0);
        let wall_clock = Timestamp(self.wall_clock().0.saturating_add_signed(error_ms));
        let process = self.processes.get_mut(&id).filter(|process| !process.paused)?;
        let now = Cell::new(self.now - process.born + process.jumped);
        let is_cut =
            |peer| self.network.cuts.contains(&(id, peer)) || self.network.cuts.contains(&(peer, id));
        let has_stopped = &|peer| self.stopped.contains(&peer) && !is_cut(peer);
        let mut io = SimulatedIo { now, wall_clock, sent: Vec::new(), rng: &mut self.rng, has_stopped };
        let result = work(process, &mut io);
        // The time that its looks at the clock took is kept, so that the node's clock never goes back.
        process.jumped = io.now.get() - (self.now - process.born);
        for (to, message) in io.sent {
            self.send(id, to, message);
        }
        Some(result)
    }

    fn turn(&mut self, id: NodeId) {
        let now = self.now;
        let Some(process) = self.processes.get_mut(&id).filter(|process| process.wake == Some(now)) else {
            return;
        };
        process.wake = None;
        let sleep = self.enter(id, |process, io| {
            process.busy_until = process.busy_until.max(now) + process.turn;
            while let Some((from, message)) = process.inbox.pop_front() {
                process.node.receive(from, message, io)?;
            }
            let due = process.node.advance(io)?;
            process.node.check_invariants();
            Ok(due.saturating_sub(io.now()))
        });
        match sleep {
            Some(Ok(sleep)) => self.wake(id, now.saturating_add(sleep)),
            Some(Err(error)) => {
                self.kill(id);
                self.failures.push((id, error));
            }
            None => {}
        }
    }
}
