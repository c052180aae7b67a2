//! The gateway, as the resident task of its port.
//!
//! Waking a thread costs as much as a whole request does, so on a few cores it has none of its own.

use std::{sync::Arc, task::Context, time::Instant};

use keelhaul_gateway::Gateway;
use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Time, Topology, keys::Keyring};
use keelhaul_runtime::Runtime;
use tokio::sync::watch;

use crate::{
    inbox::{Inbox, QueuedCall, Ticket, deliver},
    key_check::KeyCheck,
    venue_time::VenueTime,
};

/// The keys in force, for other threads. There are none until the gateway has learnt of revocations.
pub type KeyWatch = watch::Receiver<Option<Arc<Keyring>>>;

/// A [`Gateway`] whose callers are tokio tasks.
pub struct GatewayNode {
    gateway: Gateway<Ticket>,
    keys: watch::Sender<Option<Arc<Keyring>>>,
    inbox: Arc<Inbox>,
    calls: Vec<QueuedCall>,
    pub(crate) time: Arc<VenueTime>,
    pub(crate) key_check: Arc<KeyCheck>,
}

impl GatewayNode {
    pub(crate) fn new(gateway: Gateway<Ticket>, inbox: Arc<Inbox>) -> (Self, KeyWatch) {
        let (keys, key_watch) = watch::channel(None);
        (
            Self { gateway, keys, inbox, calls: Vec::new(), time: Arc::default(), key_check: Arc::default() },
            key_watch,
        )
    }

    pub(crate) async fn run(self, runtime: Runtime<Self>) -> Result<(), Fatal> {
        let poll_calls =
            |node: &mut Self, context: &mut Context<'_>| node.inbox.poll_take(context, &mut node.calls);
        runtime.run_as_task(self, poll_calls).await
    }
}

impl Node for GatewayNode {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.gateway.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = Instant::now();
        for QueuedCall { ticket, call, since } in self.calls.drain(..) {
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
        self.time.set_unreplaced_until(self.gateway.unreplaced_until());
        deliver(self.gateway.take_replies());
        Ok(due)
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.gateway.reconfigure(topology);
    }

    fn report(&self) -> Report {
        self.gateway.report()
    }
}
