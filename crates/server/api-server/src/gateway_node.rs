//! The gateway on its own thread, and the way back from there to those who wait.

use std::{sync::Arc, time::Duration};

use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Time, Topology, api::Failure, keys::Keyring,
};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};

use crate::{broker_quota::Permit, memory::Reservation};

/// The keys in force, for other threads. There are none until the gateway has learnt of revocations.
pub type KeyWatch = watch::Receiver<Option<Arc<Keyring>>>;

/// The replies for one session that became ready together.
pub type Replies = Vec<(SessionTicket, Result<Reply, Failure>)>;

/// Where a session's replies go. The broker's memory bounds it.
pub type SessionSender = Arc<mpsc::UnboundedSender<Replies>>;

/// What must be remembered of a submission to answer it.
pub struct SessionTicket {
    pub id: u64,
    pub packed: bool,
    /// For the submission and then its answer, until the transport takes that.
    pub memory: Reservation,
}

/// Where a reply goes.
pub enum Ticket {
    /// The permit lasts as long as the work does, even if the caller hangs up.
    Call(oneshot::Sender<Result<Reply, Failure>>, Option<Permit>),
    Session(SessionSender, SessionTicket),
}

/// A [`Gateway`] whose callers are tokio tasks.
pub struct GatewayNode {
    gateway: Gateway<Ticket>,
    keys: watch::Sender<Option<Arc<Keyring>>>,
}

impl GatewayNode {
    /// Wraps a gateway. [`crate::router`] needs the watch.
    pub fn new(gateway: Gateway<Ticket>) -> (Self, KeyWatch) {
        let (keys, watch) = watch::channel(None);
        (Self { gateway, keys }, watch)
    }

    pub(crate) fn call(&mut self, ticket: Ticket, call: Call, waited: Duration, io: &mut dyn Io) {
        self.gateway.call_late(ticket, call, waited, io);
    }

    /// A session gets all its replies together, so that they share a packet.
    fn hand_out_replies(&mut self) {
        let mut sessions = FxHashMap::default();
        for (ticket, reply) in self.gateway.take_replies() {
            match ticket {
                Ticket::Call(sender, _permit) => drop(sender.send(reply)),
                Ticket::Session(sender, ticket) => {
                    sessions
                        .entry(Arc::as_ptr(&sender))
                        .or_insert((sender, Vec::new()))
                        .1
                        .push((ticket, reply));
                }
            }
        }
        sessions.into_values().for_each(|(sender, replies)| drop(sender.send(replies)));
    }
}

impl Node for GatewayNode {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.gateway.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let due = self.gateway.advance(io)?;
        let keyring = self.gateway.keyring();
        if self.keys.borrow().as_ref().map(Arc::as_ptr) != keyring.map(Arc::as_ptr) {
            self.keys.send_replace(keyring.cloned());
        }
        self.hand_out_replies();
        Ok(due)
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.gateway.reconfigure(topology);
    }

    fn report(&self) -> Report {
        self.gateway.report()
    }
}
