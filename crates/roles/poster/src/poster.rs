//! The role that carries the archives' entries to the base ledger, and the referee's order to halt back from it.

use keelhaul_ledger_format::{BatchEnd, Cursor};
use keelhaul_protocol::{
    Fatal, Hash, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::ArchiveMessage,
    ledger::{Append, LedgerMessage, Reply, Request},
    log::LogMessage,
    results::ResultMessage,
    timing::{CatchUp, Periodic, Stall},
};

use crate::{Observer, composer::RETRY_PERIOD, observer::ANNOUNCE_PERIOD};

/// Appends what the archives offer, and halts the venue on an upheld challenge.
pub struct Poster {
    topology: Topology,
    observer: Observer,
    /// The append that waits for the ledger to be free.
    append: Option<Request>,
    /// The parent of the last one, and until when another archive's child of it is not worth sending.
    carried: (Hash, Time),
    halt_timer: Periodic,
    /// A resolver has seen the halt in the log.
    is_halt_in_log: bool,
    ledger_contact: CatchUp<()>,
    archive_contact: CatchUp<()>,
    /// A large body takes many slots to become final, so its bytes count as progress too.
    finality: Stall<(BatchEnd, Cursor)>,
    appends: u64,
    appends_rejected: u64,
}

impl Poster {
    /// A poster that knows nothing yet.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            topology: topology.clone(),
            observer: Observer::new(id, topology),
            append: None,
            carried: Default::default(),
            halt_timer: Periodic::new(ANNOUNCE_PERIOD),
            is_halt_in_log: false,
            ledger_contact: CatchUp::default(),
            archive_contact: CatchUp::default(),
            finality: Stall::new(topology.slot),
            appends: 0,
            appends_rejected: 0,
        }
    }

    fn carry(&mut self, append: Append, now: Time) {
        if self.carried.0 != append.parent || now >= self.carried.1 {
            self.carried = (append.parent, now + RETRY_PERIOD / 2);
            self.append = Some(Request::Append(append));
        }
    }
}

impl Node for Poster {
    fn receive(&mut self, _: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        self.observer.receive(&message, now);
        match message {
            Message::Ledger(LedgerMessage::Request { request: Request::Append(append), .. }) => {
                self.carry(append, now);
            }
            Message::Ledger(LedgerMessage::Response { response, .. }) => {
                self.appends += u64::from(matches!(response.reply, Reply::Accepted(_)));
                self.appends_rejected += u64::from(matches!(response.reply, Reply::Rejected(_)));
                if self.observer.watcher.view.is_some() {
                    self.ledger_contact.hear((), now);
                }
            }
            Message::Archive(ArchiveMessage::LookupResult { .. }) => {
                // An offer comes unasked, and so does not show that any archive hears this poster.
                self.archive_contact.hear((), now);
            }
            Message::Results(ResultMessage::Progress(progress)) => {
                progress.feature_level.ensure_supported()?;
                self.is_halt_in_log |= progress.halted.is_some();
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let now = io.now();
        self.ledger_contact.review(now, |()| true);
        self.archive_contact.review(now, |()| true);
        if let Some(view) = &self.observer.watcher.view {
            let (done, anchored) =
                (view.standing.finalized.watermarks, view.standing.included.watermarks.anchored);
            self.finality.review((done.published, done.cursor), done.published.seq < anchored.seq, now);
        }
        if self.halt_timer.due(now) && !self.is_halt_in_log {
            // Only the leader takes a proposal, and it may be lost, so it is repeated until it shows in the log.
            for &order in &self.observer.watcher.halt_orders {
                io.send_each(self.topology.of(Role::Sequencer), LogMessage::ProposeHalt(order));
            }
        }
        self.append.take_if(|_| self.observer.watcher.upheld.is_some());
        let wake = self.observer.advance_writing(&mut self.append, io).min(self.halt_timer.next());
        Ok(wake.min(self.observer.announce(&self.topology, 0, None, io)))
    }

    fn check_invariants(&self) {
        self.observer.check_invariants();
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
        self.observer.reconfigure(topology);
    }

    fn report(&self) -> Report {
        let (watcher, objection) = (&self.observer.watcher, self.observer.fork_checker.objection());
        Report::healthy()
            .not_ready_if(watcher.view.is_none(), "it has not yet heard from the base ledger")
            .not_ready_if(objection.is_some(), objection.unwrap_or_default())
            .not_ready_if(!self.archive_contact.is_current(), "no archive answers it")
            .not_ready_if(!self.ledger_contact.is_current(), "the base ledger does not answer it")
            .not_ready_if(self.finality.is_stalled() && watcher.upheld.is_some(), "`final` stands still, as the venue is halted")
            .not_ready_if(self.finality.is_stalled(), "`final` stands still, as no body or certificate reaches the base ledger: look at the archives and any mirrors")
            .gauge("finality_stalled", "Whether `final` stands still while transactions wait.", self.finality.is_stalled())
            .counter("appends_total", "Entries that the base ledger accepted.", self.appends)
            .counter("appends_rejected_total", "Offers that the base ledger rejected.", self.appends_rejected)
            .gauge(
                "halted_batch",
                "The batch whose challenge was upheld, or 0.",
                watcher.upheld.map_or(0, |batch| batch.0),
            )
    }
}
