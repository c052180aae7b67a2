//! The role that carries batches to the base ledger.
//!
//! Any number of posters may run at once, and none needs to know of another. An append names its parent,
//! so of two for one height the ledger takes the first, and the loser reads the winner's watermarks and goes on
//! from there. A crash, a lost reply and a rewrite all come to the same: the tip is not what was thought.

use std::time::Duration;

use keelhaul_ledger_format::{BodyEncoder, CodecSegment, compose};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    archive::{ArchiveMessage, LookupResult},
    keys::MemoKey,
    ledger::{Append, ENTRY_BYTES_MAX, LedgerMessage, Reply, Request},
    log::LogMessage,
    results::ResultMessage,
    settlement::{ForkCheck, SettlementProgress},
    timing::{CatchUp, Periodic},
};

use crate::{
    feeds::{BodyFeed, HeaderFeed},
    fork_check::ForkChecker,
    ledger_watcher::{LedgerView, LedgerWatcher},
    memos::MemoQueue,
    pace::{Background, Pace},
    schedule::{Action, SlotState, next_action},
};

/// How often `SettlementProgress` is repeated, and a halt proposed again.
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(400);
/// Since an older view, the ledger may have gone on with another poster.
const VIEW_AGE_MAX: Duration = Duration::from_secs(1);
const DIVERGED: &str =
    "the base ledger holds other compressed bytes than this poster makes, so it posts headers only";

/// Posts headers and bodies, reports how far they have come, and halts the venue on an upheld challenge.
#[derive(Debug, smart_default::SmartDefault)]
pub struct Poster {
    topology: Topology,
    ledger: ReplicaClient,
    /// When a timely answer last showed that the view was of the ledger's newest head.
    view_confirmed_at: Option<Time>,
    watcher: LedgerWatcher,
    fork_checker: ForkChecker,
    headers: HeaderFeed,
    bodies: BodyFeed,
    memos: MemoQueue,
    progress: Option<SettlementProgress>,
    #[default(Periodic::new(ANNOUNCE_PERIOD))]
    announce_timer: Periodic,
    /// A resolver has seen the halt in the log.
    is_halt_in_log: bool,
    has_diverged: bool,
    /// Whether it has compressed as much as is posted, so that it could post the next bytes.
    catch_up: CatchUp<u64>,
    archive_contact: CatchUp<()>,
    appends: u64,
    appends_rejected: u64,
}

impl Poster {
    /// A poster that knows nothing yet.
    pub fn new(id: NodeId, topology: &Topology, memo_key: MemoKey) -> Self {
        Self {
            topology: topology.clone(),
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            fork_checker: ForkChecker::new(id, topology),
            headers: HeaderFeed::new(id, topology),
            bodies: BodyFeed::new(id, topology),
            memos: MemoQueue::new(id, topology, memo_key),
            ..Self::default()
        }
    }

    /// Ends segments at another canonical size. All the posters of one ledger must always use the same.
    #[must_use]
    pub fn with_segment_bytes(mut self, bytes: u64) -> Self {
        self.bodies.encoder = BodyEncoder::new(CodecSegment::default()).with_segment_bytes(bytes);
        self
    }

    /// Compresses in the background while it keeps up.
    #[must_use]
    pub fn with_background(mut self, background: Background) -> Self {
        self.bodies.pace = Pace::new(background, self.topology.slot);
        self
    }

    /// Reads what is unread, or posts what is due, or looks at the head.
    fn poll_ledger(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        let mut wake = Time::MAX;
        if self.ledger.is_idle(now) {
            let poll_is_due = self.ledger.is_due(now);
            let request = match (self.watcher.next_request(), self.next_action(now)) {
                (Some(unread), _) => poll_is_due.then_some(unread),
                (None, Action::Post) => self.next_append().map(Request::Append),
                (None, Action::Wait(early)) => {
                    wake = now + early;
                    None
                }
                (None, Action::Skip) => None,
            };
            if let Some(request) = request.or(poll_is_due.then_some(Request::Head)) {
                self.ledger.send(io, |id| LedgerMessage::Request { id, request });
            }
        }
        wake.min(self.ledger.next_wake(now))
    }

    fn next_action(&mut self, now: Time) -> Action {
        let Some(view) = &self.watcher.view else { return Action::Skip };
        if self.watcher.upheld.is_some() || !self.fork_checker.is_safe_to_post(now) {
            return Action::Skip;
        }
        let newest = self.headers.waiting().last().map_or(view.tip.anchored.batch, |header| header.number);
        let encoder = &self.bodies.encoder;
        let fills_entry = encoder.ready().saturating_sub(view.tip.cursor.offset) >= ENTRY_BYTES_MAX as u64;
        next_action(SlotState {
            slot: self.topology.slot,
            slot_left: view.slot_end.saturating_sub(now),
            // Past the slot's end the head is stale, and it is read again first.
            slot_is_free: view.head.next_slot_is_free() && now <= view.slot_end + self.topology.slot / 12,
            body_is_ready: fills_entry || encoder.done().batch >= newest,
        })
    }

    fn next_append(&mut self) -> Option<Append> {
        let LedgerView { head, tip, .. } = self.watcher.view.as_ref()?;
        let payload = compose(tip, self.headers.waiting(), &self.bodies.encoder)?.encode();
        Some(Append { height: head.tip().height.next(), parent: head.tip().hash, payload })
    }

    fn announce(&mut self, io: &mut dyn Io) {
        // The stages of another history must not be shown as this one's, nor let the archives prune it.
        let progress = match &self.watcher.view {
            Some(view) if self.fork_checker.has_matched() => {
                Some(progress(view, &self.bodies.encoder, self.topology.slot))
            }
            _ => None,
        };
        let is_due = self.announce_timer.due(io.now());
        if is_due {
            self.check_divergence();
            // Only the leader takes a proposal, and it may be lost, so it is repeated until it shows in the log.
            for &order in self.watcher.halt_orders.iter().filter(|_| !self.is_halt_in_log) {
                io.send_each(self.topology.of(Role::Sequencer), LogMessage::ProposeHalt(order));
            }
        }
        // These two change all the time, and can wait for the timer.
        let stages = |progress: &SettlementProgress| SettlementProgress {
            revision: 0,
            drain_bytes_per_second: 0,
            ..progress.clone()
        };
        let has_changed = progress.as_ref().map(stages) != self.progress.as_ref().map(stages);
        self.progress = progress;
        if !is_due && !has_changed {
            return;
        }
        let is_stale = self.view_confirmed_at.is_none_or(|at| io.now() > at + VIEW_AGE_MAX);
        if let Some(message) = self.progress.clone().map(Message::Settlement) {
            // A gateway that has restarted could not tell that it has shown later stages before.
            io.send_each(self.topology.of(Role::Gateway).filter(|_| !is_stale), message.clone());
            io.send_each(self.topology.of(Role::Archive), message);
        }
        // This lets a gateway start, so it comes after the stages.
        if let Some(check) = self.fork_checker.result() {
            io.send_each(
                self.topology.of(Role::Gateway),
                Message::ForkCheck(ForkCheck { is_stale, ..check }),
            );
        }
    }

    /// Notices if the ledger's body stream is not the one that this poster makes, as after a change of codec.
    fn check_divergence(&mut self) {
        let Some(LedgerView { tip, .. }) = &self.watcher.view else { return };
        let encoder = &self.bodies.encoder;
        let has_diverged = encoder.ready() >= tip.cursor.offset
            && encoder.following(tip.cursor, tip.anchored.batch).is_none();
        if has_diverged && !self.has_diverged {
            tracing::error!(offset = tip.cursor.offset, "{DIVERGED}");
        }
        self.has_diverged = has_diverged;
    }
}

fn progress(view: &LedgerView, encoder: &BodyEncoder, slot: Duration) -> SettlementProgress {
    let drain_rate = ENTRY_BYTES_MAX as f64 / slot.as_secs_f64() * encoder.compression_ratio();
    SettlementProgress { drain_bytes_per_second: drain_rate.ceil() as u64, ..view.progress() }
}

impl Node for Poster {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Ledger(LedgerMessage::Response { id, response }) => {
                self.memos.receive(id, &response.reply, io.now());
                self.appends += u64::from(matches!(response.reply, Reply::Accepted(_)));
                self.appends_rejected += u64::from(matches!(response.reply, Reply::Rejected(_)));
                let has_more_to_read = self.watcher.receive(response, io.now());
                if let Some(view) = &self.watcher.view {
                    self.catch_up.hear(view.tip.cursor.offset, io.now());
                    self.memos.begin_after(view.finalized.published.seq);
                }
                // A late answer, as after a pause, tells of any time since it was asked for.
                let is_late = self.ledger.is_overdue(io.now());
                if self.ledger.on_response(id, has_more_to_read)
                    && !is_late
                    && self.watcher.has_read_entries()
                {
                    self.view_confirmed_at = Some(io.now());
                }
            }
            Message::Archive(ArchiveMessage::LookupResult { id, result }) => {
                self.fork_checker.receive(id, &result, io.now());
                self.archive_contact.hear((), io.now());
                self.headers.receive(id, &result);
                self.bodies.receive(id, &result);
                if let LookupResult::Entries(bundles) = &result {
                    let published = self.watcher.view.as_ref().map(|view| view.tip.published.seq);
                    self.memos.note_fetched(bundles, published.unwrap_or_default());
                }
            }
            Message::Results(ResultMessage::Progress(progress)) => {
                progress.feature_level.ensure_supported()?;
                self.is_halt_in_log |= progress.halted.is_some();
                self.memos.note_revoked(progress.revocation_count);
                self.memos.note_closed(from, progress.closures, io.now());
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let mut wake = self.memos.advance(io);
        if let Some(LedgerView { finalized, tip, .. }) = self.watcher.view.as_ref() {
            wake = wake.min(self.fork_checker.advance(tip, io)).min(self.headers.advance(tip, io));
            // No transaction enters the stream before its memos are on the ledger.
            if self.fork_checker.has_matched() && self.memos.is_posted() {
                wake = wake.min(self.bodies.advance(finalized, tip, io));
            }
        }
        self.catch_up.review(io.now(), |&posted| self.bodies.encoder.ready() >= posted);
        self.archive_contact.review(io.now(), |()| true);
        self.announce(io);
        Ok(wake.min(self.poll_ledger(io)).min(self.announce_timer.next()))
    }

    fn check_invariants(&self) {
        self.bodies.check_invariants();
        if let Some(SettlementProgress { released, finalized, published, anchored, .. }) = self.progress {
            assert!(
                [released, finalized, published, anchored].is_sorted(),
                "no stage is ahead of the one before"
            );
        }
        if let Some(LedgerView { finalized, included, tip, .. }) = &self.watcher.view {
            assert!([finalized, included, tip].is_sorted_by_key(|marks| marks.cursor.offset));
        }
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.topology = topology.clone();
    }

    fn report(&self) -> Report {
        let encoder = &self.bodies.encoder;
        let objection = self.fork_checker.objection();
        Report::healthy()
            .not_ready_if(self.watcher.view.is_none(), "it has not yet heard from the base ledger")
            .not_ready_if(objection.is_some(), objection.unwrap_or_default())
            .not_ready_if(self.has_diverged, DIVERGED)
            .not_ready_if(!self.archive_contact.is_current(), "no archive answers it")
            .not_ready_if(
                !self.catch_up.is_current() && self.catch_up.is_behind(),
                "it is compressing again what is already posted",
            )
            .not_ready_if(!self.catch_up.is_current(), "the base ledger does not answer it")
            .counter("appends_total", "Entries that the base ledger accepted.", self.appends)
            .counter("appends_rejected_total", "Offers that the base ledger rejected.", self.appends_rejected)
            .counter(
                "body_mismatches_total",
                "Bodies that differed from their header.",
                self.bodies.mismatches,
            )
            .gauge(
                "encoded_seq",
                "The last transaction that is compressed for posting.",
                encoder.done().seq.0,
            )
            .gauge("stream_window_bytes", "Compressed bytes held in memory.", encoder.window_bytes())
            .gauge("stream_diverged", "Whether the ledger holds other bytes than ours.", self.has_diverged)
            .gauge(
                "halted_batch",
                "The batch whose challenge was upheld, or 0.",
                self.watcher.upheld.map_or(0, |batch| batch.0),
            )
    }
}
