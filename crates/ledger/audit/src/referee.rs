//! The role that decides challenges.
//!
//! The referee trusts nothing but the ledger and keeps nothing but memory. It reads challenges from the notice
//! board, and takes them in turn. It re-executes the final chain as far as the challenged batch, from a snapshot
//! if the store has a true one, and posts its verdict on the board. While nobody challenges, it executes nothing.

use std::collections::{BTreeSet, VecDeque};

use keelhaul_clearing::TooOld;
use keelhaul_ledger_format::{Notice, Verdict};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    keys::HaltKeys,
    ledger::{self, Head, LedgerMessage, Note, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply, Request, Response},
    settlement::BatchNumber,
    timing::CatchUp,
};

use keelhaul_store::SharedStore;

use crate::{auditor::Auditor, snapshot_seeker::SnapshotSeeker};

/// A few milliseconds of work, at tens of microseconds for a rule.
const TRANSACTIONS_PER_SLICE: usize = 128;

/// Decides every challenge on the notice board by re-execution.
pub struct Referee {
    halt_keys: HaltKeys,
    ledger: ReplicaClient,
    ledger_contact: CatchUp<()>,
    head: Option<Head>,
    notes_read: u64,
    /// The batches with a challenge and no verdict. The first is being worked on. They are taken in the order
    /// of their challenges, so that a flood of later ones cannot keep one waiting.
    open: VecDeque<BatchNumber>,
    /// The batches with a verdict. The board bounds both.
    decided: BTreeSet<BatchNumber>,
    upheld: u64,
    auditor: Auditor,
    /// If the auditor started from a snapshot, the last batch that it is sure to be able to reach.
    reach: Option<BatchNumber>,
    seeker: Option<SnapshotSeeker>,
    snapshots_used: u64,
    /// At most one page of final entries.
    page: VecDeque<ledger::Entry>,
}

impl Referee {
    /// A referee that has read nothing yet. Without a store, it starts from the first batch.
    pub fn new(
        id: NodeId,
        topology: &Topology,
        halt_keys: impl Into<HaltKeys>,
        store: Option<SharedStore>,
    ) -> Self {
        Self {
            halt_keys: halt_keys.into(),
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            ledger_contact: CatchUp::default(),
            head: None,
            notes_read: 0,
            open: VecDeque::new(),
            decided: BTreeSet::new(),
            upheld: 0,
            auditor: Auditor::genesis(),
            reach: None,
            seeker: store.map(|store| SnapshotSeeker::new(id, topology, store)),
            snapshots_used: 0,
            page: VecDeque::new(),
        }
    }

    /// Takes in any answer, however late, and says whether it moved things on.
    fn learn(&mut self, Response { head, reply }: Response) -> bool {
        let before = (self.notes_read, self.page.len(), self.head.as_ref().map(|head| head.notes));
        match reply {
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            Reply::Entries(entries) if entries.first().is_some_and(|first| self.wants(first)) => {
                self.page
                    .extend(entries.into_iter().take_while(|entry| entry.height <= head.finalized.height));
            }
            _ => {}
        }
        if self.head.as_ref().is_none_or(|known| known.revision <= head.revision) {
            self.head = Some(head);
        }
        before != (self.notes_read, self.page.len(), self.head.as_ref().map(|head| head.notes))
    }

    fn wants(&self, entry: &ledger::Entry) -> bool {
        self.page.is_empty() && self.auditor.follows(entry)
    }

    fn read_note(&mut self, note: &Note) {
        if note.number != self.notes_read + 1 {
            return;
        }
        self.notes_read = note.number;
        match Notice::read(note) {
            Some(Notice::Challenge(batch))
                if !self.decided.contains(&batch) && !self.open.contains(&batch) =>
            {
                tracing::info!(batch = batch.0, note = note.number, "a batch was challenged");
                self.open.push_back(batch);
            }
            Some(Notice::Verdict(verdict)) => {
                tracing::info!(
                    batch = verdict.batch.0,
                    upheld = verdict.wrong.is_some(),
                    verdict.reason,
                    "a challenge was decided"
                );
                self.open.retain(|&batch| batch != verdict.batch);
                self.decided.insert(verdict.batch);
                self.upheld += u64::from(verdict.wrong.is_some());
            }
            _ => {}
        }
    }

    fn has_unread_notes(&self) -> bool {
        self.head.as_ref().is_none_or(|head| head.notes > self.notes_read)
    }

    fn has_unread_entries(&self) -> bool {
        let reader = &self.auditor.reader;
        let is_behind =
            self.head.as_ref().is_some_and(|head| head.finalized.height > reader.state.link.height);
        is_behind && !reader.is_stopped()
    }

    /// Whether the auditor has checked a batch, or will come to it.
    fn covers(&self, batch: BatchNumber) -> bool {
        // There is no batch 0, and so nothing to go back for.
        (batch >= self.auditor.first_batch || batch.0 == 0) && self.reach.is_none_or(|reach| batch <= reach)
    }

    fn replace_auditor(&mut self, auditor: Auditor, reach: Option<BatchNumber>) {
        self.auditor = auditor;
        self.reach = reach;
        self.page.clear();
    }

    /// The challenged batch that calls for more execution, if one does.
    fn target(&self) -> Option<BatchNumber> {
        let &batch = self.open.front()?;
        (!self.has_verified(batch) && !self.has_unread_notes()).then_some(batch)
    }

    fn has_verified(&self, batch: BatchNumber) -> bool {
        batch.0 == 0 || (self.auditor.first_batch..=self.auditor.verified.batch).contains(&batch)
    }

    /// Puts the auditor where it gets to the target soonest, and says when to look again.
    fn position_auditor(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let (Some(target), Some(head)) = (self.target(), self.head.clone()) else {
            if self.open.is_empty() {
                self.seeker.iter_mut().for_each(SnapshotSeeker::cancel);
            }
            return Ok(Time::MAX);
        };
        if !self.covers(target) {
            self.replace_auditor(Auditor::genesis(), None);
        }
        // A snapshot must not carry the auditor past a fault that already decides the challenge.
        let is_decided = self.auditor.invalid().is_some_and(|invalid| invalid.batch <= target);
        let (Some(seeker), false) = (&mut self.seeker, is_decided) else { return Ok(Time::MAX) };
        let (auditor, wake) = seeker.advance(target, self.auditor.verified.batch, &head, io)?;
        if let Some(auditor) = auditor {
            tracing::info!(
                batch = target.0,
                snapshot = auditor.verified.batch.0,
                "checking a challenge from a snapshot"
            );
            self.snapshots_used += 1;
            self.replace_auditor(auditor, Some(target));
        }
        Ok(wake)
    }

    /// If the first challenge must wait for its batch to become final, lets one go ahead that need not.
    fn yield_turn(&mut self) {
        let Some(&waiting) = self.open.front() else { return };
        if let Some(place) = self.open.iter().position(|&batch| batch < waiting && !self.covers(batch)) {
            self.open.swap(0, place);
        }
    }

    /// Re-executes a slice, if a challenge calls for it. Says whether there is more at hand.
    fn execute(&mut self) -> Result<bool, TooOld> {
        let Some(target) = self.target() else { return Ok(false) };
        for _ in 0..TRANSACTIONS_PER_SLICE {
            if self.has_verified(target) {
                return Ok(false);
            }
            if self.auditor.step()?.is_none() {
                let is_stopped = self.auditor.reader.is_stopped();
                let Some(entry) = self.page.pop_front_if(|_| !is_stopped) else { return Ok(false) };
                self.auditor.reader.take(&entry);
                break;
            }
        }
        Ok(true)
    }

    /// The verdict on the first challenge that can be decided by now.
    fn decide(&self, is_executing: bool) -> Option<Verdict> {
        if let Some(&batch) = self.open.iter().find(|&&batch| self.has_verified(batch)) {
            let mut reason = "re-execution gives the results and the state root in its header".to_owned();
            if self.auditor.first_batch.0 > 1 {
                reason += &format!(", starting from the root of batch {}", self.auditor.first_batch.0 - 1);
            }
            return Some(Verdict { batch, wrong: None, reason, halt: None });
        }
        // A bad header is upheld without waiting for the bodies before it, once all that is final is read.
        if is_executing || self.has_unread_entries() {
            return None;
        }
        let invalid = self.auditor.invalid()?;
        let &batch = self.open.iter().find(|&&batch| batch >= invalid.batch)?;
        Some(Verdict {
            batch,
            wrong: Some(invalid.batch),
            reason: invalid.to_string(),
            halt: Some(self.halt_keys.sign(invalid.batch)),
        })
    }

    fn next_request(&self, is_executing: bool) -> Request {
        if self.has_unread_notes() {
            Request::Notes { from: self.notes_read + 1, limit: PAGE_NOTES_MAX }
        } else if let Some(verdict) = self.decide(is_executing) {
            Request::Post { body: Notice::Verdict(verdict).encode(), stamp: 0 }
        } else if !self.open.is_empty() && self.page.is_empty() && self.has_unread_entries() {
            let from = self.auditor.reader.state.link.height.next();
            Request::Entries { from, limit: PAGE_ENTRIES_MAX, pending: false }
        } else {
            Request::Head
        }
    }
}

impl Node for Referee {
    fn receive(&mut self, _from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        if let Message::Ledger(LedgerMessage::Response { id, response }) = message {
            self.ledger_contact.hear((), io.now());
            if let Some(seeker) = &mut self.seeker {
                seeker.receive(id, &response);
            }
            let brought_news = self.learn(response);
            self.ledger.on_response(id, brought_news);
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let wake = self.position_auditor(io)?;
        let is_waiting = self.seeker.as_ref().is_some_and(|seeker| seeker.is_worth_waiting_for(io.now()));
        // A verdict on a bad header must wait for the bodies before it, so waiting counts as executing.
        let is_executing = is_waiting || self.execute()?;
        if !is_executing && self.target().is_some() && !self.has_unread_entries() {
            self.yield_turn();
        }
        let now = io.now();
        self.ledger_contact.review(now, |()| true);
        if self.ledger.is_idle(now) && self.ledger.is_poll_due(now) {
            let request = self.next_request(is_executing);
            self.ledger.send(io, |id| Message::Ledger(LedgerMessage::Request { id, request }));
        }
        Ok(if is_executing && !is_waiting { now } else { wake.min(self.ledger.next_wake(now)) })
    }

    fn report(&self) -> Report {
        Report::healthy()
            .not_ready_if(!self.ledger_contact.is_current(), "the base ledger does not answer it")
            .gauge("challenges_open", "Challenges that wait for a verdict.", self.open.len())
            .counter("snapshots_used_total", "Times that it started from a snapshot.", self.snapshots_used)
            .counter("verdicts_total", "Challenges decided.", self.decided.len())
            .counter("challenges_upheld_total", "Challenges that showed a wrong state root.", self.upheld)
            .gauge(
                "verified_batch",
                "The last batch that the referee has executed again.",
                self.auditor.verified.batch.0,
            )
    }
}
