//! The gateway on its own thread, and the way there and back.
//!
//! Waking a thread costs more than a whole request does. So the calls of one turn of the port cross together, and so
//! do the replies of one turn of the gateway.

use std::{sync::Arc, time::Instant};

use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Time, Topology, api::Failure, keys::Keyring,
};
use keelhaul_runtime::Handle;
use tokio::sync::{
    OwnedSemaphorePermit,
    mpsc::{self, UnboundedReceiver, UnboundedSender},
    oneshot, watch,
};

use crate::{broker_quota::Permit, session::SessionTicket};

/// The most calls that cross at once, so that the gateway's turn stays short.
const CROSSING_CALLS_MAX: usize = 2_048;

/// The keys in force, for other threads. There are none until the gateway has learnt of revocations.
pub type KeyWatch = watch::Receiver<Option<Arc<Keyring>>>;

type Replies = Vec<(Ticket, Result<Reply, Failure>)>;

/// Where a reply goes.
pub enum Ticket {
    /// The permit lasts as long as the work does, even if the caller hangs up.
    Call(oneshot::Sender<Result<Reply, Failure>>, Option<Permit>),
    Session(SessionTicket),
}

/// A call on its way to the gateway. Its broker's memory bounds how many there are.
pub struct QueuedCall {
    pub ticket: Ticket,
    pub call: Call,
    /// When it reached the socket. What it has waited since counts towards its deadline.
    pub since: Instant,
    /// It is held until the gateway has taken the call in.
    pub place: Option<OwnedSemaphorePermit>,
}

/// A [`Gateway`] whose callers are tokio tasks.
pub struct GatewayNode {
    gateway: Gateway<Ticket>,
    keys: watch::Sender<Option<Arc<Keyring>>>,
    replies: UnboundedSender<Replies>,
}

/// What comes from a [`GatewayNode`].
pub struct GatewayOutput {
    pub(crate) keys: KeyWatch,
    pub(crate) replies: UnboundedReceiver<Replies>,
}

impl GatewayNode {
    /// Wraps a gateway. The [`Api`](crate::Api) needs its output.
    pub fn new(gateway: Gateway<Ticket>) -> (Self, GatewayOutput) {
        let ((keys, key_watch), (replies, receiver)) = (watch::channel(None), mpsc::unbounded_channel());
        (Self { gateway, keys, replies }, GatewayOutput { keys: key_watch, replies: receiver })
    }
}

/// Carries calls to the gateway, and hands out its replies, until it stops.
pub async fn exchange(
    gateway: Handle<GatewayNode>,
    mut queue: UnboundedReceiver<QueuedCall>,
    mut replies: UnboundedReceiver<Replies>,
) {
    let there = async {
        loop {
            let mut calls = Vec::with_capacity(queue.len().min(CROSSING_CALLS_MAX));
            queue.recv_many(&mut calls, CROSSING_CALLS_MAX).await;
            let places: Vec<_> = calls.iter_mut().filter_map(|call| call.place.take()).collect();
            let taken_in = gateway.call(move |node, io| {
                let now = Instant::now();
                for QueuedCall { ticket, call, since, .. } in calls {
                    node.gateway.call_late(ticket, call, now - since, io);
                }
            });
            _ = taken_in.await;
            drop(places);
        }
    };
    let back = async {
        while let Some(replies) = replies.recv().await {
            for (ticket, reply) in replies {
                match ticket {
                    Ticket::Call(sender, _permit) => drop(sender.send(reply)),
                    Ticket::Session(ticket) => ticket.answer(reply),
                }
            }
        }
    };
    tokio::select! {
        () = there => {}
        () = back => {}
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
        let replies = self.gateway.take_replies();
        if !replies.is_empty() {
            _ = self.replies.send(replies);
        }
        Ok(due)
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.gateway.reconfigure(topology);
    }

    fn report(&self) -> Report {
        self.gateway.report()
    }
}
