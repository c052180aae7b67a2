//! The role that decides challenges.
//!
//! The referee trusts nothing but the ledger and its own execution. It verifies every batch as soon as that is anchored,
//! whether or not anybody asks. So a challenge costs it no work, and none can keep another waiting: it reads them from
//! the notice board, and posts there what it has already found, once the batch's header is final. A wrong batch
//! needs no challenge, but it must be [found twice](crate::doubts).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keelhaul_clearing::TooOld;
use keelhaul_disk::Disk;
use keelhaul_engine::Speculator;
use keelhaul_ledger_format::{Notice, PublishedKey, Verdict};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology,
    archive::ArchiveMessage,
    epochs::Epoch,
    keys::{HaltKeys, HaltOrder},
    ledger::{
        self, BoardEnd, EntryRef, Head, LedgerMessage, Note, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply,
        Request, Response, Revision,
    },
    settlement::BatchNumber,
    timing::CatchUp,
};

use crate::{
    InvalidBatch,
    auditor::Auditor,
    body_fetcher::{self, BodyFetcher},
    checkpointer::Checkpointer,
    doubts::Doubts,
    start_up::StartUp,
};

/// A few milliseconds of work, at tens of microseconds for a rule.
const TRANSACTIONS_PER_SLICE: usize = 128;
const FRAMES_PER_SLICE: usize = 4;
/// After a restart both wait, and an entry takes as long to decode as a large batch to execute. A slot brings six batches.
const BODIES_PER_ENTRY: u64 = 4;

/// Decides every challenge on the notice board by re-execution.
pub struct Referee {
    halt_keys: HaltKeys,
    ledger: ReplicaClient,
    ledger_contact: CatchUp<()>,
    start_up: StartUp,
    head: Option<Head>,
    epoch: Epoch,
    /// The last request, and the revision that was known by then. Only a ledger that has lost its end answers with a lower one.
    asked: (u64, Revision),
    /// The notes that it has read.
    board: BoardEnd,
    key: Option<PublishedKey>,
    /// The wrong batch that it last logged.
    logged_wrong: Option<InvalidBatch>,
    /// The batches with a challenge and no verdict.
    open: BTreeSet<BatchNumber>,
    /// The batches with a verdict, and whether it upheld the challenge. The board bounds both.
    decided: BTreeMap<BatchNumber, bool>,
    /// Those of them whose challenge was ever rejected.
    rejected: BTreeSet<BatchNumber>,
    /// The orders that came with the verdicts.
    halt_orders: Vec<HaltOrder>,
    auditor: Auditor,
    speculator: Option<Speculator>,
    /// Between two turns, any fault that the auditor holds was one of these before its pass began.
    doubts: Doubts,
    bodies: BodyFetcher,
    /// The newest included entry whose headers it has read.
    previewed: Option<EntryRef>,
    /// The first batch for which the venue has posted a header again, after a later one.
    restated: Option<BatchNumber>,
    /// The level beyond which this release cannot follow the chain, once that is met.
    too_old: Option<TooOld>,
    checkpointer: Checkpointer,
    /// The entry that the ledger must be seen to have, before an auditor from the disk is believed.
    unconfirmed: Option<EntryRef>,
    /// That entry's slot. Its checkpoint was made in knowledge of every correction of an earlier one.
    resumed_slot: u64,
    /// At most one page of final entries.
    page: VecDeque<ledger::LedgerEntry>,
}

impl Referee {
    /// A referee that goes on from the checkpoint on its disk, or else from the first batch.
    pub fn new(id: NodeId, topology: &Topology, halt_keys: impl Into<HaltKeys>, disk: Box<dyn Disk>) -> Self {
        let mut referee = Self {
            halt_keys: halt_keys.into(),
            ledger: ReplicaClient::new(id, Role::Ledger, topology),
            ledger_contact: CatchUp::default(),
            start_up: StartUp::AwaitsHead,
            head: None,
            epoch: Epoch::default(),
            asked: Default::default(),
            board: BoardEnd::default(),
            key: None,
            logged_wrong: None,
            open: BTreeSet::new(),
            decided: BTreeMap::new(),
            rejected: BTreeSet::new(),
            halt_orders: Vec::new(),
            restated: None,
            too_old: None,
            auditor: Auditor::genesis(),
            speculator: None,
            doubts: Doubts::default(),
            bodies: BodyFetcher::new(id, topology),
            previewed: None,
            checkpointer: Checkpointer::new(disk),
            unconfirmed: None,
            resumed_slot: 0,
            page: VecDeque::new(),
        };
        referee.resume_from_checkpoint();
        referee
    }

    fn resume_from_checkpoint(&mut self) {
        let (auditor, last_read) = self.checkpointer.load().unzip();
        self.auditor = auditor.unwrap_or_else(Auditor::genesis);
        self.unconfirmed = last_read.filter(|last_read| last_read.height.0 > 0);
        self.resumed_slot = last_read.map_or(0, |last_read| last_read.slot);
    }

    /// Forgets what a restart would, since other entries and notes come in the place of those that the ledger has lost.
    fn start_again(&mut self) {
        tracing::warn!("the base ledger has lost its end: reading it afresh");
        (self.head, self.asked, self.board, self.key, self.logged_wrong, self.too_old) = Default::default();
        (self.open, self.decided, self.rejected, self.halt_orders) = Default::default();
        (self.restated, self.doubts, self.page, self.previewed) = Default::default();
        // The machine may have room for only one state.
        (self.auditor, self.start_up) = (Auditor::genesis(), StartUp::AwaitsHead);
        self.resume_from_checkpoint();
    }

    /// Whether the ledger has gone on from a replica that was behind. Once it has made up for that, only its entries show it.
    fn shows_a_loss(&self, id: u64, Response { head, reply }: &Response) -> bool {
        let ((asked, revision), read) = (self.asked, self.auditor.reader.state.link);
        let has_other_parent =
            |entry: &ledger::LedgerEntry| entry.height == read.height.next() && entry.parent != read.hash;
        let has_forked =
            matches!(reply, Reply::Entries(entries) if entries.first().is_some_and(has_other_parent));
        let ends_otherwise = head.finalized.height == read.height && head.finalized.hash != read.hash;
        let is_shorter = self.head.as_ref().is_some_and(|known| {
            known.revision() < head.revision() && head.finalized.height < known.finalized.height
        });
        (id == asked && head.revision() < revision)
            || is_shorter
            || ((has_forked || ends_otherwise) && self.unconfirmed.is_none())
    }

    /// Has it run rules ahead of their turn.
    #[must_use]
    pub fn with_speculator(self, speculator: Option<Speculator>) -> Self {
        Self { speculator, ..self }
    }

    /// How far it has read the ledger.
    fn bookmarks(&self) -> impl PartialEq + use<> {
        let previewed = self.auditor.preview.next_height(&self.auditor.reader.state);
        (
            self.board.count,
            self.page.len(),
            previewed,
            self.head.as_ref().map(|head| (head.notes, head.included())),
        )
    }

    /// Takes in any answer, however late, and says whether it moved things on.
    fn learn(&mut self, Response { head, reply }: Response) -> bool {
        let before = self.bookmarks();
        match reply {
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            Reply::Entries(entries) if self.unconfirmed.is_some() => self.confirm(entries.first()),
            Reply::Entries(entries) if self.can_judge(&head) => self.read_entries(&head, entries),
            _ => {}
        }
        if self.head.as_ref().is_none_or(|known| known.revision() <= head.revision()) {
            self.head = Some(head);
        }
        before != self.bookmarks()
    }

    fn read_entries(&mut self, head: &Head, entries: Vec<ledger::LedgerEntry>) {
        let (Some(first), may_fetch) = (entries.first(), self.may_fetch()) else { return };
        let Auditor { reader, preview, .. } = &mut self.auditor;
        if may_fetch && first.height == preview.next_height(&reader.state) {
            preview.read(&reader.state, head, &entries);
            self.previewed = entries.last().map(ledger::LedgerEntry::link);
        }
        if self.page.is_empty() && reader.state.is_followed_by(first) {
            self.page.extend(entries.into_iter().take_while(|entry| entry.height <= head.finalized.height));
        }
    }

    /// Whether it may ask for bodies. Until the archives have published their key, some may be of 0.4, which serves none.
    fn may_fetch(&self) -> bool {
        self.auditor.reader.state.key.is_some() && self.unconfirmed.is_none() && self.too_old.is_none()
    }

    fn confirm(&mut self, entry: Option<&ledger::LedgerEntry>) {
        if self.unconfirmed.take().map(|last_read| last_read.hash) != entry.map(ledger::LedgerEntry::hash) {
            tracing::warn!("its checkpoint is of another ledger: verifying from the first batch");
            (self.auditor, self.doubts) = (Auditor::genesis(), Doubts::default());
            self.checkpointer.forget();
        }
    }

    /// Whether it knows all that the board says of the entries under this head.
    fn can_judge(&self, head: &Head) -> bool {
        self.key.is_some() && head.notes <= self.board.count
    }

    fn read_note(&mut self, note: &Note) {
        if !self.board.take(note) {
            return;
        }
        let is_news = PublishedKey::learn(&mut self.key, note);
        match Notice::read(note) {
            Some(Notice::Correction(correction)) => {
                self.reopen();
                if is_news && self.resumed_slot <= note.slot {
                    tracing::warn!(
                        batch = correction.batch.0,
                        "the venue has corrected its chain: going back"
                    );
                    (self.restated, self.doubts, self.page, self.previewed) = Default::default();
                    self.load_before(correction.batch);
                }
            }
            Some(Notice::Withdrawal { .. }) => self.reopen(),
            Some(Notice::Challenge(batch))
                if !self.decided.contains_key(&batch) && self.open.insert(batch) =>
            {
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
                self.rejected.extend(verdict.wrong.is_none().then_some(verdict.batch));
                *self.decided.entry(verdict.batch).or_default() |= verdict.wrong.is_some();
                self.halt_orders.extend(verdict.halt.filter(|order| !self.halt_orders.contains(order)));
            }
            _ => {}
        }
    }

    /// Once a halt is lifted, each challenge that was upheld is decided anew. The board would take no rejection twice.
    fn reopen(&mut self) {
        self.open
            .extend(self.decided.extract_if(.., |batch, _| !self.rejected.contains(batch)).map(|it| it.0));
        self.decided.values_mut().for_each(|is_upheld| *is_upheld = false);
        self.halt_orders.clear();
    }

    fn has_unread_notes(&self) -> bool {
        self.head.as_ref().is_none_or(|head| head.notes > self.board.count)
    }

    fn has_unread_entries(&self) -> bool {
        let read = self.auditor.reader.state.link.height;
        self.head.as_ref().is_some_and(|head| head.finalized.height > read)
    }

    /// Re-executes a slice, and says whether there is more at hand.
    fn execute(&mut self) -> Result<bool, TooOld> {
        if self.checkpointer.is_writing() {
            let (checkpointer, auditor) = (&mut self.checkpointer, &mut self.auditor);
            let background = self.speculator.as_ref().filter(|_| !auditor.is_late());
            let mut step = move || checkpointer.step(auditor);
            match background {
                Some(speculator) => speculator.workers.in_background(step),
                None => step(),
            }
            return Ok(true);
        }
        self.checkpointer.commit(self.auditor.final_through());
        // A correction on a later page of the board would otherwise seem newer than the checkpoint.
        if !self.has_unread_notes() || !self.page.is_empty() {
            if self.auditor.reader.state.is_voided_by(self.key.as_ref()) {
                self.doubts = Doubts::default();
            }
            self.auditor.learn_key(self.key.as_ref());
        }
        let has_more = self.execute_slice();
        if self.go_back_if_due() {
            return Ok(true);
        }
        let has_more = has_more?;
        // A restart must read again whatever broke the chain.
        if self.auditor.is_between_batches() && self.auditor.invalid().is_none() {
            self.checkpointer.begin_if_due(&self.auditor);
        }
        Ok(has_more || self.checkpointer.is_writing())
    }

    fn execute_slice(&mut self) -> Result<bool, TooOld> {
        let is_doubted = self.doubts.has(self.auditor.verified.next_batch());
        // A whole entry takes half a second of a core, and the node is silent meanwhile.
        if (0..FRAMES_PER_SLICE).all(|_| self.auditor.read_past_frame()) {
            return Ok(true);
        }
        for _ in 0..TRANSACTIONS_PER_SLICE {
            match self.auditor.step(self.speculator.as_mut().filter(|_| !is_doubted))? {
                Some(executed) if executed.ends_batch => break,
                Some(_) => {}
                None => return Ok(self.feed()),
            }
        }
        Ok(true)
    }

    /// Gives the auditor an entry and a body, so that neither kind waits for the other. False if it has none.
    fn feed(&mut self) -> bool {
        let is_entrys_turn =
            self.bodies.is_empty() || self.auditor.verified.batch.0.is_multiple_of(BODIES_PER_ENTRY);
        let can_take = self.auditor.can_take() && is_entrys_turn;
        let entry = self.page.pop_front_if(|_| can_take).map(|entry| self.take(entry));
        let body = self.auditor.wanted().next().and_then(|header| self.bodies.take(&header));
        body.map(|body| self.auditor.supply(body)).or(entry).is_some()
    }

    /// Goes on from the checkpoint, or if that is too late, from the first batch.
    fn load_before(&mut self, batch: BatchNumber) {
        // The machine may have room for only one state.
        self.auditor = Auditor::genesis();
        match self.checkpointer.load().filter(|(saved, _)| saved.verified.batch < batch) {
            Some((saved, _)) => self.auditor = saved,
            None => self.checkpointer.forget(),
        }
    }

    /// Goes back to the checkpoint if this pass has found a new fault, or has gone by a header that was replaced.
    fn go_back_if_due(&mut self) -> bool {
        let Auditor { reader, fault, replaced, verified, .. } = &self.auditor;
        self.doubts.dispel(&self.auditor);
        if let Some(batch) = replaced {
            tracing::warn!(batch = batch.0, "after a rewrite the venue anchored another header: going back");
            self.doubts = Doubts::default();
        }
        let [is_misread, is_misexecuted] = [reader.state.invalid, fault.filter(|_| replaced.is_none())]
            .map(|fault| fault.is_some_and(|fault| self.doubts.note(fault, reader.state.link.height)));
        if is_misexecuted {
            keelhaul_rule_engine::forget_rules();
        }
        let is_due = is_misread || is_misexecuted || replaced.is_some();
        if is_due {
            // Roots vouch for a state that is past the reader's fault, and no checkpoint's reader is.
            self.go_back_before(replaced.unwrap_or(verified.next_batch()), is_misread);
        }
        is_due
    }

    fn go_back_before(&mut self, batch: BatchNumber, must_read_again: bool) {
        let Auditor { reader, preview, .. } = std::mem::replace(&mut self.auditor, Auditor::genesis());
        self.load_before(batch);
        // Under a backlog the reader has passed nothing that is needed, which spares decoding its segment again.
        if !must_read_again
            && reader.state.watermarks.published < self.auditor.verified
            && reader.state.is_intact()
        {
            (self.auditor.reader, self.auditor.preview) = (reader, preview);
        } else {
            (self.page, self.previewed, self.restated) = Default::default();
        }
    }

    /// Takes the next final entry. Past a wrong batch, it only looks for a second history of those before.
    fn take(&mut self, entry: ledger::LedgerEntry) {
        let read = &self.auditor.reader.state;
        let (before, skipped_before) = (read.watermarks, read.chain.skipped_count);
        let headers = self.auditor.take(&entry);
        if self.auditor.reader.state.chain.skipped_count > skipped_before {
            tracing::error!(
                height = entry.height.0,
                "skipping an entry that the venue's archives did not sign"
            );
        }
        let restated = headers
            .into_iter()
            .filter(|header| header.number <= before.anchored.batch && header.hash() != before.header_hash);
        self.restated = restated.map(|header| header.number).chain(self.restated).min();
    }

    /// The first wrong batch, once no earlier one can turn out to be wrong.
    ///
    /// A bad header waits for the bodies before it only while somebody serves them.
    fn first_wrong(&self, is_executing: bool) -> Option<InvalidBatch> {
        let is_certain = self.auditor.reader.is_stopped() || !self.has_unread_entries();
        let awaits_body =
            self.may_fetch() && self.auditor.wanted().next().is_some() && self.bodies.unserved.is_none();
        // A rewrite may yet take back the header that execution has refuted.
        let fault = self.auditor.fault.filter(|fault| fault.batch <= self.auditor.final_through());
        self.first_of(fault).filter(|_| !is_executing && !awaits_body && is_certain)
    }

    /// That or the reader's fault, whichever comes first. A format that it does not know proves nothing.
    fn first_of(&self, fault: Option<InvalidBatch>) -> Option<InvalidBatch> {
        let read = self.auditor.reader.state.invalid.filter(|invalid| !invalid.defect.is_unknown_format());
        fault.into_iter().chain(read).min_by_key(|invalid| invalid.batch)
    }

    /// A verdict that can be given by now. One that halts the venue goes first, and then the newest batch's.
    fn decide(&self, is_executing: bool) -> Option<Verdict> {
        if let Some(verdict) = self.first_wrong(is_executing).and_then(|invalid| self.uphold(invalid)) {
            return Some(verdict);
        }
        // The rest of a broken chain may yet hold a second history of a batch that was verified.
        if !self.doubts.is_empty() && self.has_unread_entries() {
            return None;
        }
        let doubted = self.doubts.first();
        let mut checked = self.open.range(..=self.auditor.verified.batch.min(self.auditor.final_through()));
        let &batch = checked.rfind(|&&batch| doubted.is_none_or(|doubted| batch < doubted))?;
        let reason = "re-execution gives the results and the state root in its header".to_owned();
        Some(Verdict { batch, wrong: None, reason, halt: None, last_good: None })
    }

    /// A verdict against the venue that the board lacks. Once the chain is signed, and so can be corrected, it waits for
    /// no challenge.
    ///
    /// A rejection is overturned if its batch has been restated since. And a verdict is given again once the halt key
    /// has been replaced, as no poster may have carried the old order while the sequencers took it.
    fn uphold(&self, invalid: InvalidBatch) -> Option<Verdict> {
        let first = self.restated.map_or(invalid.batch, |restated| restated.min(invalid.batch));
        let halt = self.halt_keys.sign(invalid.batch);
        let lacks_order = !self.halt_orders.contains(&halt);
        let again = self.decided.range(first..).filter(|&(_, &is_upheld)| !is_upheld || lacks_order);
        let unasked = (lacks_order && self.auditor.reader.state.chain.is_signed).then_some(&invalid.batch);
        let &batch = self.open.range(first..).chain(again.map(|(batch, _)| batch)).chain(unasked).next()?;
        let reason = if batch < invalid.batch {
            format!("the venue has posted its chain again from batch {} on, and {invalid}", first.0)
        } else {
            invalid.to_string()
        };
        let last_good = self.first_of(None).and(self.auditor.reader.state.last_good);
        Some(Verdict { batch, wrong: Some(invalid.batch), reason, halt: Some(halt), last_good })
    }

    fn next_request(&self, is_executing: bool) -> Request {
        if let Some(last_read) = self.unconfirmed {
            Request::Entries { from: last_read.height, limit: 1, pending: false }
        } else if self.page.is_empty()
            && self.has_unread_entries()
            && self.head.iter().all(|it| self.can_judge(it))
        {
            let from = self.auditor.reader.state.link.height.next();
            Request::Entries { from, limit: PAGE_ENTRIES_MAX, pending: false }
        } else if self.has_unread_notes() {
            Request::Notes { from: self.board.count + 1, limit: PAGE_NOTES_MAX }
        } else if let Some(verdict) = self.decide(is_executing) {
            Request::Post { body: Notice::Verdict(verdict).encode(), stamp: 0 }
        } else if let from = self.auditor.preview.next_height(&self.auditor.reader.state)
            && self.may_fetch()
            && self
                .head
                .iter()
                .any(|head| from <= head.included().height && self.previewed != Some(head.included()))
        {
            Request::Entries { from, limit: PAGE_ENTRIES_MAX, pending: false }
        } else {
            Request::Head
        }
    }
}

fn alert(invalid: InvalidBatch) -> String {
    let batch = invalid.batch.0;
    format!(
        "{invalid}; if the venue does not halt and `keelhaul audit` agrees, halt it with `keelhaul challenge --batch {batch}`"
    )
}

impl Node for Referee {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        match message {
            Message::Ledger(LedgerMessage::Response { id, response })
                if self.epoch.admits(Epoch::of(response.head.term)) =>
            {
                self.ledger_contact.hear((), io.now());
                if self.shows_a_loss(id, &response) {
                    self.start_again();
                }
                let brought_news = self.learn(response);
                if self.head.as_ref().is_some_and(|head| self.board.is_undone_by(head)) {
                    self.start_again();
                }
                self.ledger.on_response(id, brought_news);
            }
            Message::Archive(ArchiveMessage::LookupResult { id, result }) => {
                self.bodies.receive(from, id, &result, io.now())
            }
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        // What lies before a level that this release does not know can still be decided.
        let is_executing = self.execute().unwrap_or_else(|too_old| {
            if self.too_old.replace(too_old).is_none() {
                tracing::error!(%too_old, "it can verify no further batch");
            }
            false
        });
        let wrong = self.first_of(self.auditor.fault).filter(|_| self.unconfirmed.is_none());
        if let Some(invalid) = wrong.filter(|_| wrong != self.logged_wrong) {
            tracing::error!(batch = invalid.batch.0, "{}", alert(invalid));
        }
        self.logged_wrong = wrong;
        if let Some(head) = self.head.as_ref().filter(|_| self.unconfirmed.is_none()) {
            self.start_up.review(head, &self.auditor, is_executing);
        }
        let now = io.now();
        self.ledger_contact.review(now, |()| true);
        if self.ledger.is_due(now) {
            let request = self.next_request(is_executing);
            let id = self.ledger.send(io, |id| LedgerMessage::Request { id, request });
            self.asked = (id, self.head.as_ref().map(Head::revision).unwrap_or_default());
        }
        let may_fetch = self.may_fetch();
        let bodies_due = self.bodies.advance(self.auditor.wanted().take_while(|_| may_fetch), io);
        Ok(if is_executing { now } else { self.ledger.next_wake(now).min(bodies_due) })
    }

    fn check_invariants(&self) {
        assert!(
            !self.open.iter().any(|batch| self.decided.contains_key(batch)),
            "a decided batch is not open"
        );
        assert!(self.page.len() <= PAGE_ENTRIES_MAX as usize);
        let finalized = self.head.as_ref().map(|head| head.finalized.height);
        assert!(self.page.back().map(|entry| entry.height) <= finalized, "only what is final is judged");
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.ledger.reconfigure(Role::Ledger, topology);
        self.bodies.reconfigure(topology);
    }

    fn report(&self) -> Report {
        let obstacle = self.too_old.filter(|_| self.open.last() > Some(&self.auditor.verified.batch));
        let upheld = self.decided.values().filter(|&&is_upheld| is_upheld).count();
        // Once a challenge is upheld, the halt speaks for itself.
        let unchallenged = self.logged_wrong.filter(|_| upheld == 0);
        let unreadable =
            self.auditor.reader.state.invalid.filter(|invalid| invalid.defect.is_unknown_format());
        let unreadable = unreadable.map(|it| format!("it cannot check batch {}: {}", it.batch.0, it.defect));
        let unserved = self.bodies.unserved;
        let calls = |count: fn(&Speculator) -> u64| self.speculator.as_ref().map_or(0, count);
        Report::healthy()
            .not_ready_if(unchallenged.is_some(), unchallenged.map(alert).unwrap_or_default())
            .not_ready_if(obstacle.is_some(), obstacle.map(|too_old| too_old.to_string()).unwrap_or_default())
            .not_ready_if(unreadable.is_some(), unreadable.unwrap_or_default())
            .not_ready_if(unserved.is_some(), unserved.map(body_fetcher::alarm).unwrap_or_default())
            .not_ready_if(!self.ledger_contact.is_current(), "the base ledger does not answer it")
            .not_ready_if(
                self.start_up != StartUp::Done && self.too_old.is_none(),
                "it is catching up with the base ledger",
            )
            .gauge("challenges_open", "Challenges that wait for a verdict.", self.open.len())
            .counter(
                "referee_checkpoints_total",
                "Times that it saved what it has verified.",
                self.checkpointer.saved_count,
            )
            .gauge(
                "wrong_batch",
                "A batch that it has found to be wrong, or 0.",
                self.doubts.first().unwrap_or_default().0,
            )
            .counter(
                "entries_skipped_total",
                "Entries on the base ledger that bear the venue's name and do not count.",
                self.auditor.reader.state.chain.skipped_count,
            )
            .counter("verdicts_total", "Challenges decided.", self.decided.len())
            .counter("challenges_upheld_total", "Challenges that showed a wrong state root.", upheld)
            .gauge(
                "verified_batch",
                "The last batch that the referee has executed again.",
                self.auditor.verified.batch.0,
            )
            .gauge("checked_seq", "The last transaction of that batch.", self.auditor.verified.seq.0)
            .gauge(
                "unserved_batch",
                "An anchored batch whose body nobody serves, or 0.",
                unserved.unwrap_or_default().0,
            )
            .counter(
                "false_bodies_total",
                "Bodies that were served with another hash than their header's.",
                self.bodies.mismatch_count,
            )
            .counter(
                "referee_calls_ahead_total",
                "Calls of rules that it ran ahead of their turn.",
                calls(|it| it.validated_count),
            )
            .counter(
                "referee_calls_in_turn_total",
                "Those that it had to run in their turn.",
                calls(|it| it.missed_count),
            )
    }
}
