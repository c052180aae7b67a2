//! Asking the base ledger which generation its chain belongs to.

use keelhaul_ledger_format::ChainTail;
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    lease::LeaseMessage,
    ledger::{Request, Response},
    settlement::GenerationName,
    timing::LEASE_LEDGER_TIMEOUT,
};

pub enum LedgerWord {
    /// No successor had been offered by this uptime.
    Ours {
        asked_at: Time,
    },
    /// One has been, but a rewrite may still drop it.
    SuccessionPending,
    Superseded,
}

/// Each `Time` here is an uptime.
pub struct LedgerCheck {
    name: GenerationName,
    client: ReplicaClient,
    tail: ChainTail,
    /// The last requests, and when each was sent.
    questions: Vec<(u64, Time)>,
    /// When the ledger last gave its word, or this node began to ask: at its start, or after a long pause.
    awaited_since: Time,
    last_turn: Option<Time>,
}

impl LedgerCheck {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        let (name, client) = (topology.generation_name, ReplicaClient::new(id, Role::Ledger, topology));
        let (tail, questions, awaited_since, last_turn) = Default::default();
        Self { name, client, tail, questions, awaited_since, last_turn }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.client.reconfigure(Role::Ledger, topology);
    }

    /// Whether it has been asked for long enough, and has given no word.
    pub fn is_silent(&self) -> bool {
        self.last_turn.is_some_and(|now| now >= self.awaited_since + LEASE_LEDGER_TIMEOUT)
    }

    pub fn advance(&mut self, io: &mut dyn Io) {
        let now = io.uptime();
        if self.last_turn.replace(now).is_none_or(|last| now >= last + LEASE_LEDGER_TIMEOUT) {
            self.awaited_since = now;
        }
        if self.client.is_due(io.now()) {
            let request = self.tail.next_request().unwrap_or(Request::Head);
            let id = self.client.send(io, |id| LeaseMessage::ReadLedger { id, request });
            self.questions.retain(|&(_, asked_at)| now < asked_at + LEASE_LEDGER_TIMEOUT);
            self.questions.push((id, now));
        }
    }

    /// The ledger's reads are linearizable, so the newest head that is known holds every append from before a question.
    pub fn receive(&mut self, id: u64, response: &Response, io: &dyn Io) -> Option<LedgerWord> {
        let &(_, asked_at) = self.questions.iter().find(|question| question.0 == id)?;
        self.client.measure(id, io.now());
        let unread = self.tail.next_request();
        self.tail.receive(response);
        self.client.on_response(id, self.tail.next_request().is_some_and(|next| Some(next) != unread));
        let standing = self.tail.standing()?;
        self.awaited_since = io.uptime();
        Some(match [standing.tip, standing.finalized].map(|state| state.generation == self.name) {
            [true, _] => LedgerWord::Ours { asked_at },
            [false, true] => LedgerWord::SuccessionPending,
            [false, false] => LedgerWord::Superseded,
        })
    }
}
