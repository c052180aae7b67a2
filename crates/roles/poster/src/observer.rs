//! What a poster finds on the base ledger, for a node that hears no poster and must look for itself.

use keelhaul_protocol::{
    Io, Message, NodeId, ReplicaClient, Role, Time, Topology,
    archive::ArchiveMessage,
    ledger::{LedgerMessage, Request},
    settlement::{ForkCheck, SettlementProgress},
};

use crate::{fork_check::ForkChecker, ledger_watcher::LedgerWatcher};

/// Reads the base ledger, and compares its newest header with the archives'. It posts nothing.
#[derive(Debug)]
pub struct Observer {
    ledger: ReplicaClient,
    watcher: LedgerWatcher,
    fork_checker: ForkChecker,
}

impl Observer {
    /// An observer inside the node `id`, which knows nothing yet.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            watcher: LedgerWatcher::default(),
            fork_checker: ForkChecker::new(id, topology),
        }
    }

    /// Looks at a message, which may be an answer to one of its own.
    pub fn receive(&mut self, message: &Message, now: Time) {
        match message {
            Message::Ledger(LedgerMessage::Response { id, response }) => {
                let has_more_to_read = self.watcher.receive(response.clone(), now);
                self.ledger.on_response(*id, has_more_to_read);
            }
            Message::Archive(ArchiveMessage::LookupResult { id, result }) => {
                self.fork_checker.receive(*id, result, now);
            }
            _ => {}
        }
    }

    /// Asks what is due, and says when to be called again.
    pub fn advance(&mut self, io: &mut dyn Io) -> Time {
        let request = self.watcher.next_request().unwrap_or(Request::Head);
        let wake = self.ledger.poll(io, |id| LedgerMessage::Request { id, request });
        self.watcher.view.as_ref().map_or(wake, |view| wake.min(self.fork_checker.advance(&view.tip, io)))
    }

    /// What is known of the ledger's newest header.
    pub fn fork_check(&self) -> Option<ForkCheck> {
        self.fork_checker.result()
    }

    /// How far settlement has come, if the ledger's headers are the venue's own.
    pub fn progress(&self) -> Option<SettlementProgress> {
        self.watcher.view.as_ref().filter(|_| self.fork_checker.has_matched()).map(|view| view.progress())
    }
}
