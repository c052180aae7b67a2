//! The role that decides challenges.
//!
//! The referee trusts nothing but the ledger and its own execution. It verifies every batch as that becomes final,
//! whether or not anybody asks. So a challenge costs it no work, and none can keep another waiting: it reads them from
//! the notice board, and posts there what it has already found.

use std::collections::{BTreeSet, VecDeque};

use keelhaul_clearing::TooOld;
use keelhaul_disk::Disk;
use keelhaul_ledger_format::{Notice, Verdict};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    keys::HaltKeys,
    ledger::{
        self, EntryRef, Head, LedgerMessage, Note, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply, Request, Response,
    },
    settlement::BatchNumber,
    timing::CatchUp,
};

use crate::{InvalidBatch, auditor::Auditor, checkpointer::Checkpointer};

/// A few milliseconds of work, at tens of microseconds for a rule.
const TRANSACTIONS_PER_SLICE: usize = 128;

/// Decides every challenge on the notice board by re-execution.
pub struct Referee {
    halt_keys: HaltKeys,
    ledger: ReplicaClient,
    ledger_contact: CatchUp<()>,
    head: Option<Head>,
    notes_read: u64,
    /// The batches with a challenge and no verdict.
    open: BTreeSet<BatchNumber>,
    /// The batches with a verdict. The board bounds both.
    decided: BTreeSet<BatchNumber>,
    upheld: u64,
    auditor: Auditor,
    checkpointer: Checkpointer,
    /// The entry that the ledger must be seen to have, before an auditor from the disk is believed.
    unconfirmed: Option<EntryRef>,
    /// At most one page of final entries.
    page: VecDeque<ledger::LedgerEntry>,
}

impl Referee {
    /// A referee that goes on from the checkpoint on its disk, or else from the first batch.
    pub fn new(id: NodeId, topology: &Topology, halt_keys: impl Into<HaltKeys>, disk: Box<dyn Disk>) -> Self {
        let mut checkpointer = Checkpointer::new(disk);
        let (auditor, unconfirmed) = checkpointer.load().unzip();
        Self {
            halt_keys: halt_keys.into(),
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            ledger_contact: CatchUp::default(),
            head: None,
            notes_read: 0,
            open: BTreeSet::new(),
            decided: BTreeSet::new(),
            upheld: 0,
            auditor: auditor.unwrap_or_else(Auditor::genesis),
            checkpointer,
            unconfirmed,
            page: VecDeque::new(),
        }
    }

    /// Takes in any answer, however late, and says whether it moved things on.
    fn learn(&mut self, Response { head, reply }: Response) -> bool {
        let before = (self.notes_read, self.page.len(), self.head.as_ref().map(|head| head.notes));
        match reply {
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            Reply::Entries(entries) if self.unconfirmed.is_some() => self.confirm(entries.first()),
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

    fn confirm(&mut self, entry: Option<&ledger::LedgerEntry>) {
        if self.unconfirmed.take().map(|last_read| last_read.hash) != entry.map(ledger::LedgerEntry::hash) {
            tracing::warn!("its checkpoint is of another ledger: verifying from the first batch");
            self.auditor = Auditor::genesis();
            self.checkpointer.forget();
        }
    }

    fn wants(&self, entry: &ledger::LedgerEntry) -> bool {
        self.page.is_empty() && self.auditor.follows(entry)
    }

    fn read_note(&mut self, note: &Note) {
        if note.number != self.notes_read + 1 {
            return;
        }
        self.notes_read = note.number;
        match Notice::read(note) {
            Some(Notice::Challenge(batch)) if !self.decided.contains(&batch) && self.open.insert(batch) => {
                tracing::info!(batch = batch.0, note = note.number, "a batch was challenged");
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

    /// Re-executes a slice, and says whether there is more at hand.
    fn execute(&mut self) -> Result<bool, TooOld> {
        if self.checkpointer.step(&self.auditor) {
            return Ok(true);
        }
        for _ in 0..TRANSACTIONS_PER_SLICE {
            match self.auditor.step()? {
                Some(executed) if executed.ends_batch => {
                    self.checkpointer.begin_if_due(&self.auditor);
                    break;
                }
                Some(_) => {}
                None => {
                    let is_stopped = self.auditor.reader.is_stopped();
                    let Some(entry) = self.page.pop_front_if(|_| !is_stopped) else { return Ok(false) };
                    self.auditor.reader.take(&entry);
                    break;
                }
            }
        }
        Ok(true)
    }

    /// The first wrong batch, once no earlier one can turn out to be wrong.
    ///
    /// A bad header does not wait for the bodies before it, once all that is final is read.
    fn first_wrong(&self, is_executing: bool) -> Option<InvalidBatch> {
        self.auditor.invalid().filter(|_| !is_executing && !self.has_unread_entries())
    }

    /// A verdict that can be given by now. One that halts the venue goes first, and then the newest batch's.
    fn decide(&self, is_executing: bool) -> Option<Verdict> {
        if let Some(invalid) = self.first_wrong(is_executing)
            && let Some(&batch) = self.open.range(invalid.batch..).next()
        {
            let halt = Some(self.halt_keys.sign(invalid.batch));
            return Some(Verdict { batch, wrong: Some(invalid.batch), reason: invalid.to_string(), halt });
        }
        let &batch = self.open.range(..=self.auditor.verified.batch).next_back()?;
        let reason = "re-execution gives the results and the state root in its header".to_owned();
        Some(Verdict { batch, wrong: None, reason, halt: None })
    }

    fn next_request(&self, is_executing: bool) -> Request {
        if let Some(last_read) = self.unconfirmed {
            Request::Entries { from: last_read.height, limit: 1, pending: false }
        } else if self.page.is_empty() && self.has_unread_entries() {
            let from = self.auditor.reader.state.link.height.next();
            Request::Entries { from, limit: PAGE_ENTRIES_MAX, pending: false }
        } else if self.has_unread_notes() {
            Request::Notes { from: self.notes_read + 1, limit: PAGE_NOTES_MAX }
        } else if let Some(verdict) = self.decide(is_executing) {
            Request::Post { body: Notice::Verdict(verdict).encode(), stamp: 0 }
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
        let is_executing = match self.execute() {
            Err(too_old) if self.open.last() > Some(&self.auditor.verified.batch) => {
                return Err(too_old.into());
            }
            // What lies before a level that this release does not know can still be decided.
            outcome => outcome.unwrap_or(false),
        };
        let now = io.now();
        self.ledger_contact.review(now, |()| true);
        if self.ledger.is_due(now) {
            let request = self.next_request(is_executing);
            self.ledger.send(io, |id| LedgerMessage::Request { id, request });
        }
        Ok(if is_executing { now } else { self.ledger.next_wake(now) })
    }

    fn check_invariants(&self) {
        assert!(self.open.is_disjoint(&self.decided), "a batch is decided once");
        assert!(self.page.len() <= PAGE_ENTRIES_MAX as usize);
        let finalized = self.head.as_ref().map(|head| head.finalized.height);
        assert!(self.page.back().map(|entry| entry.height) <= finalized, "only what is final is judged");
    }

    fn report(&self) -> Report {
        Report::healthy()
            .not_ready_if(!self.ledger_contact.is_current(), "the base ledger does not answer it")
            .gauge("challenges_open", "Challenges that wait for a verdict.", self.open.len())
            .counter(
                "referee_checkpoints_total",
                "Times that it saved what it has verified.",
                self.checkpointer.saved_count,
            )
            .gauge(
                "wrong_batch",
                "A batch that it has found to be wrong, or 0.",
                self.auditor.invalid().map_or(0, |it| it.batch.0),
            )
            .counter("verdicts_total", "Challenges decided.", self.decided.len())
            .counter("challenges_upheld_total", "Challenges that showed a wrong state root.", self.upheld)
            .gauge(
                "verified_batch",
                "The last batch that the referee has executed again.",
                self.auditor.verified.batch.0,
            )
    }
}
