//! One request at a time, to any of several replicas that could answer it.

use std::time::Duration;

use crate::{Io, Message, NodeId, Role, Time, Topology};

/// Short enough to try every replica within the lead that an append is given. A late answer still counts.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
/// Looking this often, a poster is never a noticeable part of a slot behind.
const POLLS_PER_SLOT: u32 = 12;
/// Keeps an idle cluster quiet when tests make the slot very short.
const POLL_PERIOD_MIN: Duration = Duration::from_millis(10);

/// Stays with a node while it answers, and turns to the next when it does not.
#[derive(Debug)]
pub struct ReplicaClient {
    nodes: Vec<NodeId>,
    current: usize,
    poll_period: Duration,
    /// The request that is out, and when to give up on it.
    in_flight: Option<(u64, Time)>,
    next_poll: Time,
}

impl ReplicaClient {
    /// Asks the nodes of `role` on behalf of `caller`.
    pub fn new(caller: NodeId, role: Role, topology: &Topology) -> Self {
        Self {
            nodes: topology.of(role).collect(),
            current: caller.index.into(),
            poll_period: (topology.slot / POLLS_PER_SLOT).clamp(POLL_PERIOD_MIN, RESPONSE_TIMEOUT),
            in_flight: None,
            next_poll: Time::ZERO,
        }
    }

    /// Whether a request may be sent: the last one was answered, or has just been given up on.
    pub fn is_idle(&mut self, now: Time) -> bool {
        if self.in_flight.take_if(|&mut (_, deadline)| deadline <= now).is_some() {
            self.current += 1;
        }
        self.in_flight.is_none()
    }

    /// Whether it is time to look for news.
    pub fn is_poll_due(&self, now: Time) -> bool {
        now >= self.next_poll
    }

    /// Sends the message that `request` makes of a new id, and gives that id.
    pub fn send(&mut self, io: &mut dyn Io, request: impl FnOnce(u64) -> Message) -> u64 {
        let id = io.random();
        self.in_flight = Some((id, io.now() + RESPONSE_TIMEOUT));
        self.next_poll = io.now() + self.poll_period;
        if let Some(current) = self.current.checked_rem(self.nodes.len()) {
            io.send(self.nodes[current], request(id));
        }
        id
    }

    /// Notes an answer, and says whether it is the one awaited. If it brought news it is followed up at
    /// once, and otherwise at the next poll.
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

    /// Turns away from a node whose answer was wrong, and lets some time pass before the next request.
    pub fn avoid_current(&mut self, now: Time) {
        self.current += 1;
        self.next_poll = now + RESPONSE_TIMEOUT;
    }

    /// When to look at it again.
    pub fn next_wake(&self, now: Time) -> Time {
        match self.in_flight {
            Some((_, deadline)) => deadline,
            None if self.next_poll > now => self.next_poll,
            None => now + self.poll_period,
        }
    }
}
