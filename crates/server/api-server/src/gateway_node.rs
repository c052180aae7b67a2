//! The gateway, which runs between the turns of its port.
//!
//! Waking a thread costs more than a whole request does, so the gateway has none of its own. It takes together all the
//! calls that a turn has made, and its replies become steps of the next.

use std::{sync::Arc, task::Context, time::Instant};

use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Time, Topology, api::Failure, keys::Keyring,
};
use keelhaul_runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, mpsc::UnboundedReceiver, oneshot, watch};

use crate::{
    broker_quota::Permit, key_check::KeyCheck, pulse::Pulse, session::SessionTicket, venue_time::VenueTime,
};

/// The most calls that are taken at once, so that the gateway's turn stays short.
const CALLS_PER_TURN_MAX: usize = 2_048;

/// The keys in force, for other threads. There are none until the gateway has learnt of revocations.
pub type KeyWatch = watch::Receiver<Option<Arc<Keyring>>>;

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
    queue: UnboundedReceiver<QueuedCall>,
    calls: Vec<QueuedCall>,
    pulse: Arc<Pulse>,
    pub(crate) time: Arc<VenueTime>,
    pub(crate) key_check: Arc<KeyCheck>,
}

impl GatewayNode {
    pub(crate) fn new(
        gateway: Gateway<Ticket>,
        queue: UnboundedReceiver<QueuedCall>,
        pulse: Arc<Pulse>,
    ) -> (Self, KeyWatch) {
        let (keys, key_watch) = watch::channel(None);
        (
            Self {
                gateway,
                keys,
                queue,
                calls: Vec::new(),
                pulse,
                time: Arc::default(),
                key_check: Arc::default(),
            },
            key_watch,
        )
    }

    pub(crate) async fn run(self, runtime: Runtime<Self>) -> Result<(), Fatal> {
        let poll_calls = |node: &mut Self, context: &mut Context<'_>| {
            node.queue.poll_recv_many(context, &mut node.calls, CALLS_PER_TURN_MAX).map(drop)
        };
        runtime.run_as_task(self, poll_calls).await
    }
}

impl Node for GatewayNode {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.gateway.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = Instant::now();
        self.pulse.beat(now);
        for QueuedCall { ticket, call, since, place: _held } in self.calls.drain(..) {
            self.gateway.call_late(ticket, call, now - since, io);
        }
        let due = self.gateway.advance(io)?;
        let uptime = io.uptime();
        if let Some(time) = self.gateway.venue_time(uptime) {
            self.time.set(time, uptime);
        }
        let keyring = self.gateway.keyring();
        if self.keys.borrow().as_ref().map(Arc::as_ptr) != keyring.map(Arc::as_ptr) {
            self.keys.send_replace(keyring.cloned());
        }
        self.key_check.publish(self.gateway.key_progress());
        self.time.set_key_time(self.gateway.key_time());
        for (ticket, reply) in self.gateway.take_replies() {
            match ticket {
                Ticket::Call(sender, _permit) => drop(sender.send(reply)),
                Ticket::Session(ticket) => ticket.answer(reply),
            }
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
