//! What a node finds on the base ledger, and how it tells the cluster.

use std::time::Duration;

use keelhaul_ledger_format::Standing;
use keelhaul_protocol::{
    Io, Message, NodeId, ReplicaClient, Role, Time, Topology,
    archive::ArchiveMessage,
    epochs::Epoch,
    ledger::{LedgerMessage, Request},
    settlement::{ForkCheck, SettlementProgress},
    timing::Periodic,
};

use crate::{fork_check::ForkChecker, ledger_watcher::LedgerWatcher, voucher::Vouched};

/// How often an announcement is repeated.
pub(crate) const ANNOUNCE_PERIOD: Duration = Duration::from_millis(400);
/// Since an older view, the ledger may have gone on.
const VIEW_AGE_MAX: Duration = Duration::from_secs(1);

/// Reads the base ledger, and compares its newest header with the archives'.
#[derive(Debug)]
pub struct Observer {
    ledger: ReplicaClient,
    epoch: Epoch,
    pub(crate) watcher: LedgerWatcher,
    pub(crate) fork_checker: ForkChecker,
    /// Only an archive has any.
    pub(crate) vouched: Option<Vouched>,
    /// When a timely answer last showed that the view was of the ledger's newest head.
    view_confirmed_at: Option<Time>,
    announced: Option<SettlementProgress>,
    announce_timer: Periodic,
}

impl Observer {
    /// An observer inside the node `id`, which knows nothing yet.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            epoch: Epoch::default(),
            watcher: LedgerWatcher::new(),
            fork_checker: ForkChecker::new(id, topology),
            vouched: None,
            view_confirmed_at: None,
            announced: None,
            announce_timer: Periodic::new(ANNOUNCE_PERIOD),
        }
    }

    /// Learns which ledgers there are now.
    pub fn reconfigure(&mut self, topology: &Topology) {
        self.ledger.reconfigure(Role::Ledger, topology);
    }

    /// Looks at a message, which may be an answer to one of its own.
    pub fn receive(&mut self, message: &Message, now: Time) {
        match message {
            Message::Ledger(LedgerMessage::Response { id, response })
                if self.epoch.admits(Epoch::of(response.head.term)) =>
            {
                self.ledger.measure(*id, now);
                let has_more_to_read = self.watcher.receive(response, now);
                // A late answer, as after a pause, tells of any time since it was asked for.
                let is_late = self.ledger.is_overdue(now);
                if self.ledger.on_response(*id, has_more_to_read)
                    && !is_late
                    && self.watcher.has_read_entries()
                {
                    self.view_confirmed_at = Some(now);
                }
            }
            Message::Archive(ArchiveMessage::LookupResult { id, result }) => {
                self.fork_checker.receive(*id, result, now);
            }
            _ => {}
        }
    }

    /// Asks what is due, and says when to be called again.
    pub fn advance(&mut self, io: &mut dyn Io) -> Time {
        self.advance_writing(&mut None, io)
    }

    /// The same, but it takes `write` and sends it as soon as nothing is left to read.
    pub(crate) fn advance_writing(&mut self, write: &mut Option<Request>, io: &mut dyn Io) -> Time {
        let now = io.now();
        if self.ledger.is_idle(now) {
            let (unread, is_due) = (self.watcher.next_request(), self.ledger.is_due(now));
            let write = write.take_if(|_| unread.is_none());
            if let Some(request) = write.or(is_due.then(|| unread.unwrap_or(Request::Head))) {
                self.ledger.send(io, |id| LedgerMessage::Request { id, request });
            }
        }
        let (wake, view) = (self.ledger.next_wake(now), self.watcher.view.as_ref());
        view.map_or(wake, |view| wake.min(self.fork_checker.advance(&view.standing.tip.watermarks, io)))
    }

    pub(crate) fn names_another_generation(&self, topology: &Topology) -> bool {
        self.watcher
            .view
            .as_ref()
            .is_some_and(|view| view.standing.tip.generation != topology.generation_name)
    }

    /// What is known of the ledger's newest header.
    pub fn fork_check(&self) -> Option<ForkCheck> {
        self.fork_checker.result()
    }

    /// How far settlement has come, if the ledger's headers are the venue's own. The stages of another history must not
    /// be shown as this one's, nor let the archives prune it.
    pub fn progress(&self) -> Option<SettlementProgress> {
        self.watcher
            .view
            .as_ref()
            .filter(|_| self.fork_checker.has_matched())
            .map(|view| view.progress(self.vouched))
    }

    pub(crate) fn check_invariants(&self) {
        if let Some(SettlementProgress { released, finalized, certified, anchored, .. }) = self.progress() {
            assert!(
                [released, finalized, certified, anchored].is_sorted(),
                "no stage is ahead of the one before"
            );
        }
        if let Some(Standing { finalized, included, tip, .. }) =
            self.watcher.view.as_ref().map(|it| &it.standing)
        {
            assert!([finalized, included, tip].is_sorted_by_key(|state| state.watermarks.cursor.offset));
        }
    }

    /// Tells the gateways and the archives what has changed, and all of it now and then. Says when that is next due.
    pub(crate) fn announce(
        &mut self,
        topology: &Topology,
        drain_bytes_per_second: u64,
        known: Option<&SettlementProgress>,
        io: &mut dyn Io,
    ) -> Time {
        let progress = self.progress().zip(self.watcher.view.as_ref()).map(|(own, view)| {
            // A correction or a loss of the ledger's end may have taken back what was vouched for.
            let vouched = |known: &SettlementProgress| known.vouched.min(view.standing.head.finalized.height);
            own.merge(known.map(|it| SettlementProgress { vouched: vouched(it), ..it.remembered() }).as_ref())
        });
        // The revision changes all the time, and can wait for the timer.
        let stages = progress.clone().map(|progress| SettlementProgress { revision: None, ..progress });
        if self.announce_timer.due(io.now()) || stages != self.announced {
            self.announced = stages;
            let is_stale = self.view_confirmed_at.is_none_or(|at| io.now() > at + VIEW_AGE_MAX);
            if let Some(progress) = progress {
                let progress = SettlementProgress { drain_bytes_per_second, ..progress };
                // A gateway that has restarted could not tell that it has shown later stages before.
                io.send_each(topology.of(Role::Gateway).filter(|_| !is_stale), progress.clone());
                io.send_each(topology.of(Role::Archive), progress);
            }
            if let Some(known) = known.filter(|_| is_stale) {
                // What was vouched for still holds, and a gateway that reads the ledger itself needs it.
                io.send_each(topology.of(Role::Gateway), known.remembered());
            }
            // This lets a gateway start, so it comes after the stages.
            if let Some(check) = self.fork_check() {
                io.send_each(topology.of(Role::Gateway), Message::ForkCheck(ForkCheck { is_stale, ..check }));
            }
        }
        self.announce_timer.next()
    }
}
