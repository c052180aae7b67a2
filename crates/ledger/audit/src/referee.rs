//! The role that decides challenges.
//!
//! The referee trusts nothing but the ledger and keeps nothing but memory. It reads challenges from the
//! notice board, re-executes the final chain as far as the challenged batch, and posts its verdict there.
//! While nobody challenges, it executes nothing.

use std::collections::{BTreeSet, VecDeque};

use keelhaul_ledger_format::{Notice, Verdict};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    ledger::{self, Head, LedgerMessage, Note, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply, Request, Response},
    settlement::BatchNumber,
    timing::CatchUp,
};

use crate::auditor::Auditor;

/// A few milliseconds of work, at tens of microseconds for a rule.
const TRANSACTIONS_PER_SLICE: usize = 128;

/// Decides every challenge on the notice board by re-execution.
pub struct Referee {
    ledger: ReplicaClient,
    ledger_contact: CatchUp<()>,
    head: Option<Head>,
    notes_read: u64,
    /// The batches with a challenge and no verdict, and those with a verdict. The board bounds both.
    open: BTreeSet<BatchNumber>,
    decided: BTreeSet<BatchNumber>,
    upheld: u64,
    auditor: Auditor,
    /// At most one page of final entries.
    page: VecDeque<ledger::Entry>,
}

impl Referee {
    /// A referee that has read nothing yet.
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            ledger_contact: CatchUp::default(),
            head: None,
            notes_read: 0,
            open: BTreeSet::new(),
            decided: BTreeSet::new(),
            upheld: 0,
            auditor: Auditor::genesis(),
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
            Some(Notice::Challenge(batch)) if !self.decided.contains(&batch) => {
                tracing::info!(batch = batch.0, note = note.number, "a batch was challenged");
                self.open.insert(batch);
            }
            Some(Notice::Verdict(verdict)) => {
                tracing::info!(
                    batch = verdict.batch.0,
                    upheld = verdict.wrong.is_some(),
                    verdict.reason,
                    "a challenge was decided"
                );
                self.open.remove(&verdict.batch);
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

    /// Re-executes a slice, if a challenge calls for it. Says whether there is more at hand.
    fn execute(&mut self) -> bool {
        if self.has_unread_notes() || self.open.last().is_none_or(|&last| last <= self.auditor.verified.batch)
        {
            return false;
        }
        for _ in 0..TRANSACTIONS_PER_SLICE {
            if self.auditor.step().is_none() {
                let entry = self.page.pop_front().filter(|_| !self.auditor.reader.is_stopped());
                return entry.map(|entry| self.auditor.reader.take(&entry)).is_some();
            }
        }
        true
    }

    /// The verdict on the first challenge that can be decided by now.
    fn decide(&self, is_executing: bool) -> Option<Verdict> {
        if let Some(&batch) = self.open.first().filter(|&&batch| batch <= self.auditor.verified.batch) {
            let reason = "re-execution gives the results and the state root in its header".into();
            return Some(Verdict { batch, wrong: None, reason });
        }
        // A bad header is upheld without waiting for the bodies before it, once all that is final is read.
        let invalid = self.auditor.invalid().filter(|_| !is_executing && !self.has_unread_entries())?;
        let batch = *self.open.range(invalid.batch..).next()?;
        Some(Verdict { batch, wrong: Some(invalid.batch), reason: invalid.to_string() })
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
            let brought_news = self.learn(response);
            self.ledger.on_response(id, brought_news);
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let is_executing = self.execute();
        let now = io.now();
        self.ledger_contact.review(now, |()| true);
        if self.ledger.is_idle(now) && self.ledger.is_poll_due(now) {
            let request = self.next_request(is_executing);
            self.ledger.send(io, |id| Message::Ledger(LedgerMessage::Request { id, request }));
        }
        Ok(if is_executing { now } else { self.ledger.next_wake(now) })
    }

    fn report(&self) -> Report {
        Report::healthy()
            .not_ready_if(!self.ledger_contact.is_current(), "the base ledger does not answer it")
            .gauge("challenges_open", "Challenges that wait for a verdict.", self.open.len())
            .counter("verdicts_total", "Challenges decided.", self.decided.len())
            .counter("challenges_upheld_total", "Challenges that showed a wrong state root.", self.upheld)
            .gauge(
                "verified_batch",
                "The last batch that the referee has executed again.",
                self.auditor.verified.batch.0,
            )
    }
}
