//! Ask, wait, and try the next peer: one request at a time, to any of several nodes that could answer it.

use std::time::Duration;

use crate::{Io, Message, NodeId, Role, Time, Topology};

/// Short enough to try every replica within the lead that an append is given. A late answer still counts.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
/// Looking this often, a poster is never a noticeable part of a slot behind.
const POLLS_PER_SLOT: u32 = 12;
/// Keeps an idle cluster quiet when tests make the slot very short.
const POLL_PERIOD_MIN: Duration = Duration::from_millis(10);
/// A round trip is the shortest of so many, so that a stall does not count.
const ROUND_TRIP_SAMPLES: usize = 4;
/// No timeout is shorter than so many round trips.
const TIMEOUT_ROUND_TRIPS: u32 = 2;

/// Stays with a node while it answers, and turns to the next when it does not.
#[derive(Clone, Debug, Default)]
pub struct ReplicaClient {
    nodes: Vec<NodeId>,
    current: usize,
    /// How long a request may go unanswered before the next node is asked.
    pub timeout: Duration,
    poll_period: Duration,
    /// The request that is out, and when to give up on it.
    in_flight: Option<(u64, Time)>,
    next_poll: Time,
    /// The last requests with their times, and the last round trips, newest first.
    asked: [Option<(u64, Time)>; ROUND_TRIP_SAMPLES],
    round_trips: [Duration; ROUND_TRIP_SAMPLES],
}

impl ReplicaClient {
    /// Asks the nodes of `role` on behalf of `caller`. Callers begin with different nodes, to share the work.
    pub fn new(caller: NodeId, role: Role, topology: &Topology) -> Self {
        Self {
            nodes: topology.of(role).collect(),
            current: caller.index.into(),
            timeout: RESPONSE_TIMEOUT,
            poll_period: (topology.slot / POLLS_PER_SLOT).clamp(POLL_PERIOD_MIN, RESPONSE_TIMEOUT),
            ..Self::default()
        }
    }

    /// Learns which nodes `role` has now, and stays with the one that is being asked if that is among them.
    pub fn reconfigure(&mut self, role: Role, topology: &Topology) {
        self.set_nodes(topology.of(role));
    }

    /// The same for nodes of any roles.
    pub fn set_nodes(&mut self, nodes: impl Iterator<Item = NodeId>) {
        let current = self.current();
        self.nodes = nodes.collect();
        current.into_iter().for_each(|node| self.choose(node));
    }

    /// Every node that could be asked.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The node that is being asked.
    pub fn current(&self) -> Option<NodeId> {
        self.nodes.get(self.current.checked_rem(self.nodes.len())?).copied()
    }

    /// The node that a request would go to now.
    pub fn addressee(&self, now: Time) -> Option<NodeId> {
        let place = self.current + usize::from(self.is_overdue(now));
        self.nodes.get(place.checked_rem(self.nodes.len())?).copied()
    }

    /// Turns to `node`, if it is one of them.
    pub fn choose(&mut self, node: NodeId) {
        self.current = self.nodes.iter().position(|&known| known == node).unwrap_or(self.current);
    }

    /// Whether the last request has timed out, so that the next will go to another node.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.in_flight.is_some_and(|(_, deadline)| deadline <= now)
    }

    /// Whether no answer is awaited any more.
    pub fn is_idle(&self, now: Time) -> bool {
        self.in_flight.is_none() || self.is_overdue(now)
    }

    /// Whether it is time to ask again.
    pub fn is_due(&self, now: Time) -> bool {
        self.in_flight.map_or(self.next_poll, |(_, deadline)| deadline) <= now
    }

    /// Sends the message that `request` makes of a new id, and gives that id.
    pub fn send<M: Into<Message>>(&mut self, io: &mut dyn Io, request: impl FnOnce(u64) -> M) -> u64 {
        let (id, now) = (io.random(), io.now());
        self.current += usize::from(self.is_overdue(now));
        self.in_flight = Some((id, now + self.timeout.max(TIMEOUT_ROUND_TRIPS * self.round_trip())));
        self.asked.rotate_right(1);
        self.asked[0] = Some((id, now));
        self.next_poll = now + self.poll_period;
        if let Some(node) = self.current() {
            io.send(node, request(id).into());
        }
        id
    }

    /// Sends if that is due, and says when to be called again.
    pub fn poll<M: Into<Message>>(&mut self, io: &mut dyn Io, request: impl FnOnce(u64) -> M) -> Time {
        let now = io.now();
        if self.is_due(now) {
            self.send(io, request);
        }
        self.next_wake(now)
    }

    /// Awaits no answer any more, and stays with this node, which is asked again at `time`.
    pub fn ask_again_at(&mut self, time: Time) {
        (self.in_flight, self.next_poll) = (None, time);
    }

    /// Times an answer, even a late one. Call this for nodes that answer at once, and the timeout follows their distance.
    pub fn measure(&mut self, id: u64, now: Time) {
        if let Some((_, sent_at)) = self.asked.iter_mut().find_map(|it| it.take_if(|(asked, _)| *asked == id))
        {
            self.round_trips.rotate_right(1);
            self.round_trips[0] = now.saturating_sub(sent_at);
        }
    }

    /// How long an answer takes, or nothing until some have been measured.
    pub fn round_trip(&self) -> Duration {
        self.round_trips.into_iter().min().unwrap_or_default()
    }

    /// Notes an answer that bears an id, and says whether it is the one awaited. If it brought news it is followed
    /// up at once, and otherwise at the next poll.
    pub fn on_response(&mut self, id: u64, brought_news: bool) -> bool {
        let is_awaited = self.in_flight.take_if(|&mut (sent, _)| sent == id).is_some();
        if is_awaited && brought_news {
            self.next_poll = Time::ZERO;
        }
        is_awaited
    }

    /// Like `on_response`, for nodes that may be behind: after no news, the next one is asked.
    pub fn on_response_or_rotate(&mut self, id: u64, brought_news: bool) {
        if self.on_response(id, brought_news) && !brought_news {
            self.current += 1;
        }
    }

    /// Turns away from this node, and asks the next one when a timeout has passed.
    pub fn avoid_current(&mut self, now: Time) {
        self.current += 1;
        self.ask_again_at(now + self.timeout);
    }

    /// When to look at it again.
    pub fn next_wake(&self, now: Time) -> Time {
        let due = self.in_flight.map_or(self.next_poll, |(_, deadline)| deadline);
        if due > now { due } else { now + self.poll_period }
    }
}
