//! A gateway with the queues that its sockets would be. Calls wait there while it is paused.

use std::{cell::RefCell, rc::Rc};

use keelhaul_gateway::{Call, Gateway, Reply};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Time, Topology, api::Failure, timing::QUEUE_DEADLINE,
};

/// One call in so many has waited long in its socket.
const LATE_CALL_PERIOD: u64 = 4;

/// Pairs a reply with its call.
pub(crate) type CallId = u64;

/// Between the clients and one life of a gateway.
#[derive(Default)]
pub(crate) struct Connection {
    pub calls: Vec<(CallId, Call)>,
    pub replies: Vec<(CallId, Result<Reply, Failure>)>,
}

pub(crate) struct GatewayHost {
    pub gateway: Gateway<CallId>,
    pub connection: Rc<RefCell<Connection>>,
}

impl Node for GatewayHost {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.gateway.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let mut connection = self.connection.borrow_mut();
        for (call_id, call) in connection.calls.drain(..) {
            // Execution takes no time here, so only a call that was late already can pass the queue's deadline.
            let waited = QUEUE_DEADLINE * u32::from(call_id.is_multiple_of(LATE_CALL_PERIOD));
            self.gateway.call_late(call_id, call, waited, io);
        }
        let due = self.gateway.advance(io);
        connection.replies.extend(self.gateway.take_replies());
        due
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.gateway.reconfigure(topology);
    }

    fn report(&self) -> Report {
        self.gateway.report()
    }

    fn check_invariants(&self) {
        self.gateway.check_invariants();
    }
}
