//! The role that carries batches to the base ledger.
//!
//! Any number of posters may run at once, and none needs to know of another. An append names its parent,
//! so of two for one height the ledger takes the first, and the loser reads the winner's mark and goes on
//! from there. A crash, a lost reply and a rewrite all come to the same: the tip is not what was thought.

use std::time::Duration;

use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    archive::ArchiveMessage,
    ledger::{Append, ENTRY_BYTES_MAX, LedgerMessage, Reply, Request},
    log::{Command, LogMessage},
    results::ResultMessage,
    settle::Settled,
};

use crate::{
    Asker, Stream, compose,
    fork_check::ForkChecker,
    plan::{Plan, Situation, plan},
    supply::{Anchors, Bodies},
    watch::{Sight, Watch},
};

/// How often `Settled` is repeated, and a halt proposed again.
const REPEAT: Duration = Duration::from_millis(400);

/// Posts headers and bodies, reports how far they have come, and halts the venue on an upheld challenge.
#[derive(Debug)]
pub struct Poster {
    topology: Topology,
    ledger: Asker,
    watch: Watch,
    fork_checker: ForkChecker,
    anchors: Anchors,
    bodies: Bodies,
    settled: Option<Settled>,
    next_repeat: Time,
    /// A resolver has seen the halt in the log.
    halt_is_in: bool,
    appends: u64,
    appends_rejected: u64,
}

impl Poster {
    /// A poster that knows nothing yet.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            topology: topology.clone(),
            ledger: Asker::new(id, Role::Ledger, topology),
            watch: Watch::default(),
            fork_checker: ForkChecker::new(id, topology),
            anchors: Anchors::new(id, topology),
            bodies: Bodies::new(id, topology),
            settled: None,
            next_repeat: Time::ZERO,
            halt_is_in: false,
            appends: 0,
            appends_rejected: 0,
        }
    }

    /// Ends segments at another canonical size. All the posters of one ledger must always use the same.
    #[must_use]
    pub fn with_segment_bytes(mut self, bytes: u64) -> Self {
        self.bodies.stream.segment_bytes_max = bytes;
        self
    }

    /// Reads what is unread, or posts what is due, or looks at the head.
    fn talk_to_ledger(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        let mut wake = Time::MAX;
        if self.ledger.is_free(now) {
            let poll_is_due = self.ledger.is_poll_due(now);
            let request = match (self.watch.wanted(), self.plan(now)) {
                (Some(unread), _) => Some(unread).filter(|_| poll_is_due),
                (None, Plan::Post) => self.next_append().map(Request::Append),
                (None, Plan::Wait(early)) => {
                    wake = now + early;
                    None
                }
                (None, Plan::Rest) => None,
            };
            if let Some(request) = request.or(poll_is_due.then_some(Request::Head)) {
                self.ledger.ask(io, |id| Message::Ledger(LedgerMessage::Ask { id, request }));
            }
        }
        wake.min(self.ledger.wake(now))
    }

    fn plan(&mut self, now: Time) -> Plan {
        let Some(sight) = self.watch.sight.as_ref().filter(|_| self.watch.upheld.is_none()) else {
            return Plan::Rest;
        };
        if !self.fork_checker.is_safe_to_post(now) {
            return Plan::Rest;
        }
        let newest = self.anchors.waiting().last().map_or(sight.tip.anchored.batch, |header| header.number);
        let stream = &self.bodies.stream;
        let fills_entry = stream.ready().saturating_sub(sight.tip.cursor.offset) >= ENTRY_BYTES_MAX as u64;
        plan(Situation {
            slot: self.topology.slot,
            slot_left: sight.slot_end.saturating_sub(now),
            // Past the slot's end the head is stale, and it is read again first.
            slot_is_free: sight.head.next_slot_is_free() && now <= sight.slot_end + self.topology.slot / 12,
            stream_is_ready: fills_entry || stream.done().batch >= newest,
        })
    }

    fn next_append(&mut self) -> Option<Append> {
        let Sight { head, tip, .. } = self.watch.sight.as_ref()?;
        let payload = compose(tip, self.anchors.waiting(), &self.bodies.stream)?.encode();
        Some(Append { height: head.tip().height.next(), parent: head.tip().hash, payload })
    }

    fn announce(&mut self, io: &mut dyn Io) {
        // The stages of another history must not be shown as this one's, nor let the archives prune it.
        let sight = self.watch.sight.as_ref().filter(|_| self.fork_checker.has_matched());
        let settled = sight.map(|sight| settled(sight, &self.bodies.stream, self.topology.slot));
        let is_due = io.now() >= self.next_repeat;
        if is_due {
            self.next_repeat = io.now() + REPEAT;
            if let Some(batch) = self.watch.upheld.filter(|_| !self.halt_is_in) {
                self.tell(Role::Sequencer, &Message::Log(LogMessage::Propose(Command::Halt(batch))), io);
            }
        }
        // These two change all the time, and can wait for the next repeat.
        let stages =
            |settled: &Settled| Settled { revision: 0, drain_bytes_per_second: 0, ..settled.clone() };
        let has_changed = settled.as_ref().map(stages) != self.settled.as_ref().map(stages);
        if let Some(check) = self.fork_checker.result().filter(|_| is_due || has_changed) {
            self.tell(Role::Gateway, &Message::ForkCheck(check), io);
        }
        if let Some(message) = settled.clone().filter(|_| is_due || has_changed).map(Message::Settled) {
            self.tell(Role::Gateway, &message, io);
            self.tell(Role::Archive, &message, io);
        }
        self.settled = settled;
    }

    fn tell(&self, role: Role, message: &Message, io: &mut dyn Io) {
        self.topology.of(role).for_each(|node| io.send(node, message.clone()));
    }
}

fn settled(sight: &Sight, stream: &Stream, slot: Duration) -> Settled {
    Settled {
        revision: sight.head.revision,
        anchored: sight.included.anchored.seq,
        published: sight.included.published.seq,
        finalized: sight.finalized.published.seq,
        released: sight.finalized.segment.after.seq,
        drain_bytes_per_second: (ENTRY_BYTES_MAX as f64 / slot.as_secs_f64() * stream.compression_ratio())
            .ceil() as u64,
        rewrites: sight.head.rewrites,
    }
}

impl Node for Poster {
    fn receive(&mut self, _from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Ledger(LedgerMessage::Answer { id, answer }) => {
                self.appends += u64::from(matches!(answer.reply, Reply::Accepted(_)));
                self.appends_rejected += u64::from(matches!(answer.reply, Reply::Rejected(_)));
                let unread = self.watch.wanted();
                self.watch.receive(answer, io.now());
                self.ledger.answered(id, self.watch.wanted().is_some_and(|next| Some(next) != unread));
            }
            Message::Archive(ArchiveMessage::Looked { id, looked }) => {
                self.fork_checker.receive(id, &looked, io.now());
                self.anchors.receive(id, &looked);
                self.bodies.receive(id, &looked);
            }
            Message::Results(ResultMessage::Progress(progress)) => {
                self.halt_is_in |= progress.halted.is_some();
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let mut wake = Time::MAX;
        if let Some(Sight { finalized, tip, .. }) = self.watch.sight.as_ref() {
            wake = self.fork_checker.advance(tip, io).min(self.anchors.advance(tip, io));
            if self.fork_checker.has_matched() {
                wake = wake.min(self.bodies.advance(finalized, tip, io));
            }
        }
        self.announce(io);
        Ok(wake.min(self.talk_to_ledger(io)).min(self.next_repeat))
    }

    fn report(&self) -> Report {
        let stream = &self.bodies.stream;
        let tip = self.watch.sight.as_ref().map(|sight| sight.tip);
        let has_diverged = tip.is_some_and(|tip| {
            stream.ready() >= tip.cursor.offset && stream.following(tip.cursor, tip.anchored.batch).is_none()
        });
        let objection = self.fork_checker.objection();
        Report::healthy()
            .not_ready_if(tip.is_none(), "it has not yet heard from the base ledger")
            .not_ready_if(objection.is_some(), objection.unwrap_or_default())
            .counter("appends_total", "Entries offered to the base ledger.", self.appends)
            .counter("appends_rejected_total", "Offers that the base ledger rejected.", self.appends_rejected)
            .counter(
                "body_mismatches_total",
                "Bodies that differed from their header.",
                self.bodies.mismatches,
            )
            .gauge("encoded_seq", "The last transaction that is compressed for posting.", stream.done().seq.0)
            .gauge("stream_window_bytes", "Compressed bytes held in memory.", stream.window_bytes())
            .gauge("stream_diverged", "Whether the ledger holds other bytes than ours.", has_diverged)
            .gauge(
                "halted_batch",
                "The batch whose challenge was upheld, or 0.",
                self.watch.upheld.map_or(0, |batch| batch.0),
            )
    }
}
