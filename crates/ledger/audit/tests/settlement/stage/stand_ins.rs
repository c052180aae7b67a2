//! Archives and ledger replicas reduced to what a poster sees of them.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{Notes, Outcome, Packer, Seq, Status};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time,
    archive::{ArchiveMessage, Lookup, LookupResult},
    history::ExecutedBundle,
    ledger::{Author, LedgerMessage},
    settlement::SettlementProgress,
};

use super::History;

/// As on a real archive, an answer stops early at a size that fits in a message.
const PAGE_BYTES: usize = 1 << 20;

/// What all the stand-ins see.
#[derive(Default)]
pub struct Shared {
    pub chain: Chain,
    pub slot_left: Duration,
    /// How many batches have been sealed.
    pub sealed: usize,
    /// Whether the archives answer no question for transactions.
    pub withholds_bodies: bool,
    /// The newest word from the posters. History is pruned as soon as they release it.
    pub settled: SettlementProgress,
}

/// An archive or a replica of the ledger.
pub struct StandIn {
    pub shared: Rc<RefCell<Shared>>,
    pub history: Rc<History>,
}

impl StandIn {
    fn look_up(&self, lookup: &Lookup) -> LookupResult {
        let Shared { sealed, ref settled, .. } = *self.shared.borrow();
        let sealed = sealed.min(self.history.headers.len());
        match *lookup {
            Lookup::Headers { from, limit } => {
                let headers = self.history.headers[..sealed].iter().skip(from.0 as usize - 1);
                LookupResult::Headers(headers.take(limit as usize).copied().collect())
            }
            Lookup::HeaderOf(seq) => LookupResult::HeaderOf(
                self.history.headers[..sealed].iter().find(|header| header.last >= seq).copied(),
            ),
            Lookup::Entries { from, .. } if from <= settled.released => {
                LookupResult::Pruned(Seq(settled.released.0 + 1))
            }
            Lookup::Entries { from, limit, .. } => {
                let transactions = self.history.transactions[from.0 as usize - 1..].iter();
                let mut page = Packer::default();
                for transaction in transactions.take(limit as usize) {
                    if page.size_bytes() >= PAGE_BYTES {
                        break;
                    }
                    page.push(transaction);
                }
                let (transactions, outcome) =
                    (page.take(), Outcome { status: Status::Ok, amount: Default::default() });
                let bundle = ExecutedBundle {
                    brokers: Default::default(),
                    first: from,
                    notes: Notes::NONE,
                    outcomes: std::iter::repeat_n(outcome, transactions.len()).collect(),
                    transactions,
                    time: Default::default(),
                    requests: Default::default(),
                    particulars: Default::default(),
                    revocation_count: 0,
                };
                LookupResult::Entries(vec![bundle])
            }
            Lookup::Transactions { from, limit } => {
                let transactions = self.history.transactions[from.0 as usize - 1..].iter();
                LookupResult::Transactions(from, transactions.take(limit.min(1000) as usize).collect())
            }
            Lookup::Annexes { from, .. } => {
                LookupResult::Annexes(vec![(from, self.history.annexes[from.0 as usize - 1].clone())])
            }
            _ => panic!("a poster has no use for {lookup:?}"),
        }
    }
}

impl Node for StandIn {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Archive(ArchiveMessage::Lookup { lookup: Lookup::Entries { .. }, .. })
                if self.shared.borrow().withholds_bodies => {}
            Message::Archive(ArchiveMessage::Lookup { id, lookup }) => {
                io.send(
                    from,
                    Message::Archive(ArchiveMessage::LookupResult { id, result: self.look_up(&lookup) }),
                );
            }
            Message::Ledger(LedgerMessage::Request { id, request }) => {
                let author = match from.role {
                    Role::Poster => Author::Venue,
                    Role::Archive => Author::Archive,
                    _ => Author::Referee,
                };
                let mut shared = self.shared.borrow_mut();
                let mut response = shared.chain.serve(author, request);
                response.head.slot_left_ms = shared.slot_left.as_millis() as u64;
                io.send(from, Message::Ledger(LedgerMessage::Response { id, response }));
            }
            Message::Settlement(settled) => {
                let known = &mut self.shared.borrow_mut().settled;
                let settled = settled.merge(Some(known));
                assert!(settled.finalized >= known.finalized, "what is final stays final");
                *known = settled;
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(io.now() + Duration::from_secs(3600))
    }

    fn reconfigure(&mut self, _: &keelhaul_protocol::Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}
