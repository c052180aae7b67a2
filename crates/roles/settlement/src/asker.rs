//! One question at a time, to any of several nodes that could answer it.

use std::time::Duration;

use keelhaul_protocol::{Io, Message, NodeId, Role, Time, Topology};

/// Short enough to try every replica within the lead that an append is given. A late answer still counts.
const PATIENCE: Duration = Duration::from_millis(250);
/// Looking this often, a poster is never a noticeable part of a slot behind.
const POLLS_PER_SLOT: u32 = 12;
/// Keeps an idle cluster quiet when tests make the slot very short.
const POLL_MIN: Duration = Duration::from_millis(10);

/// Stays with a node while it answers, and turns to the next when it does not.
#[derive(Debug)]
pub struct Asker {
    nodes: Vec<NodeId>,
    turn: usize,
    poll: Duration,
    /// The question that is out, and when to give up on it.
    waiting: Option<(u64, Time)>,
    next_poll: Time,
}

impl Asker {
    /// Asks the nodes of `role` on behalf of `asking`.
    pub fn new(asking: NodeId, role: Role, topology: &Topology) -> Self {
        Self {
            nodes: topology.of(role).collect(),
            turn: asking.index.into(),
            poll: (topology.slot / POLLS_PER_SLOT).clamp(POLL_MIN, PATIENCE),
            waiting: None,
            next_poll: Time::ZERO,
        }
    }

    /// Whether a question may be asked: the last one was answered, or has just been given up on.
    pub fn is_free(&mut self, now: Time) -> bool {
        if self.waiting.take_if(|&mut (_, deadline)| deadline <= now).is_some() {
            self.turn += 1;
        }
        self.waiting.is_none()
    }

    /// Whether it is time to look for news.
    pub fn is_poll_due(&self, now: Time) -> bool {
        now >= self.next_poll
    }

    /// Sends the message that `question` makes of a new id, and gives that id.
    pub fn ask(&mut self, io: &mut dyn Io, question: impl FnOnce(u64) -> Message) -> u64 {
        let id = io.random();
        self.waiting = Some((id, io.now() + PATIENCE));
        self.next_poll = io.now() + self.poll;
        if let Some(turn) = self.turn.checked_rem(self.nodes.len()) {
            io.send(self.nodes[turn], question(id));
        }
        id
    }

    /// Notes an answer, and says whether it is the one awaited. If it brought news it is followed up at
    /// once, and otherwise at the next poll.
    pub fn answered(&mut self, id: u64, brought_news: bool) -> bool {
        let is_awaited = self.waiting.take_if(|&mut (asked, _)| asked == id).is_some();
        if is_awaited && brought_news {
            self.next_poll = Time::ZERO;
        }
        is_awaited
    }

    /// Like `answered`, for nodes that may be behind: after no news, the next one is asked.
    pub(crate) fn answered_or_behind(&mut self, id: u64, brought_news: bool) {
        if self.answered(id, brought_news) && !brought_news {
            self.turn += 1;
        }
    }

    /// Turns away from a node whose answer was wrong, and lets some time pass before the next question.
    pub(crate) fn shun(&mut self, now: Time) {
        self.turn += 1;
        self.next_poll = now + PATIENCE;
    }

    /// When to look at it again.
    pub fn wake(&self, now: Time) -> Time {
        match self.waiting {
            Some((_, deadline)) => deadline,
            None if self.next_poll > now => self.next_poll,
            None => now + self.poll,
        }
    }
}
