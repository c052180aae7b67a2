//! The boundary between a role's logic and the world.

use std::task::Waker;

use crate::{Message, NodeId, Report, Time, Timestamp, Topology};

/// A failure that a node cannot work around, such as a failed fsync. The process stops.
pub type Fatal = std::io::Error;

/// The network, the clock and the source of randomness.
pub trait Io {
    /// The time now. It moves during a call, so long work can watch it.
    fn now(&self) -> Time;
    /// As [`Self::now`], but it runs on while the machine is suspended, and may count from any moment.
    fn uptime(&self) -> Time {
        self.now()
    }
    /// For how long the calling thread has run on a processor. Where nothing can starve it, the time stands in.
    fn processor_time(&self) -> Time {
        self.now()
    }
    /// The time of day. It may jump, and differ between nodes. Where there is none, the node's own time stands in.
    fn wall_clock(&self) -> Timestamp {
        Timestamp(self.now().as_millis() as u64)
    }
    /// Sends without waiting. The message is dropped if its link is down or full.
    fn send(&mut self, to: NodeId, message: Message);
    /// Starts on their way all messages sent so far. Call it before blocking, as on an fsync.
    fn flush(&mut self) {}
    /// Whether a node's machine refused the latest connection, which suggests that its process has ended.
    fn has_stopped(&self, _node: NodeId) -> bool {
        false
    }
    /// Any thread may call this to have the node advance again. Where there are no threads, it does nothing.
    fn waker(&self) -> Waker {
        Waker::noop().clone()
    }
    /// A number that an earlier life of this node did not draw.
    fn random(&mut self) -> u64;
}

impl dyn Io + '_ {
    /// Sends the same message to each of some nodes.
    pub fn send_each(&mut self, nodes: impl IntoIterator<Item = NodeId>, message: impl Into<Message>) {
        let message = message.into();
        nodes.into_iter().for_each(|node| self.send(node, message.clone()));
    }
}

/// One role's logic.
pub trait Node {
    /// Takes in one message.
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal>;

    /// Does a short slice of work, and says when to be called again: now, if more is waiting.
    /// It is also called after every burst of messages.
    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal>;

    /// Learns that nodes were added or removed. Only archives never are.
    /// It has no default, as a node that forgot it would never tell a new one anything.
    fn reconfigure(&mut self, topology: &Topology);

    /// Describes the node for status pages, metrics and health checks.
    fn report(&self) -> Report;

    /// Asserts what its fields promise each other. The simulation calls it after every turn, and a real process never.
    fn check_invariants(&self) {}
}
