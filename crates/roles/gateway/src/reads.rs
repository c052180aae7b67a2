//! Why questions are asked, and what becomes of their answers.

use keelhaul_clearing::{Packer, Seq};
use keelhaul_protocol::{
    Io, NodeId, Time,
    api::{Code, Failure},
    archive::{ArchiveMessage, CheckpointPage, Delta, Looked},
    log::LogIndex,
    results::{Read, ReadResult},
};

use crate::{Gateway, PATIENCE, Reply, StateCursor, StatePage, asks::Question, line::Job};

pub(crate) enum Purpose<Ticket> {
    /// The answer is a caller's reply.
    Reply(Ticket),
    /// The job repeats numbers of a stream that expects this one.
    Recall(Job<Ticket>, u64),
    /// The job fails so, unless it turns out to be a repeat.
    Refusal(Job<Ticket>, Failure),
    /// The keys have changed.
    Keys,
}

impl<Ticket> Gateway<Ticket> {
    pub(crate) fn read(&mut self, ticket: Ticket, read: Read, min_seq: Seq, io: &mut dyn Io) {
        if self.cluster.has_resolver(io.now()) {
            self.ask_for(ticket, Question::Read { read, min_seq, min_index: LogIndex(0) }, io);
        } else {
            self.fail(ticket, Code::Unavailable.because("this gateway reaches no resolver"));
        }
    }

    pub(crate) fn ask_for(&mut self, ticket: Ticket, question: Question, io: &mut dyn Io) {
        self.ask(question, Purpose::Reply(ticket), io.now() + PATIENCE, io);
    }

    pub(crate) fn ask(
        &mut self,
        question: Question,
        purpose: Purpose<Ticket>,
        deadline: Time,
        io: &mut dyn Io,
    ) {
        if self.asks.is_full() {
            self.give_up(purpose);
        } else {
            self.asks.ask(question, purpose, deadline, &self.cluster.topology, io);
        }
    }

    /// A gateway that has just started asks for the keys as of the log's end, if a leader tells it of that.
    pub(crate) fn refresh_keys(&mut self, io: &mut dyn Io) {
        let progress = &self.cluster.progress;
        let is_due = self.keys.is_older_than(progress.keys_version) && self.cluster.has_listened(io.now());
        if is_due && !self.keys.is_asking {
            self.keys.is_asking = true;
            let committed = if self.keys.ring().is_none() { self.cluster.committed() } else { LogIndex(0) };
            let question = Question::Read {
                read: Read::Keys,
                min_seq: Seq(0),
                min_index: committed.max(progress.index),
            };
            self.ask(question, Purpose::Keys, io.now() + PATIENCE / 8, io);
        }
    }

    pub(crate) fn advance_asks(&mut self, io: &mut dyn Io) -> Time {
        let (expired, due) = self.asks.advance(&self.cluster.topology, io);
        expired.into_iter().for_each(|purpose| self.give_up(purpose));
        due
    }

    fn give_up(&mut self, purpose: Purpose<Ticket>) {
        match purpose {
            Purpose::Reply(ticket) => {
                self.fail(ticket, Code::Unavailable.because("no node could serve this read in time"))
            }
            Purpose::Recall(job, _) => self.give_up_recall(job),
            Purpose::Refusal(job, failure) => self.fail(job.ticket, failure),
            Purpose::Keys => self.keys.is_asking = false,
        }
    }

    pub(crate) fn take_found(&mut self, from: NodeId, id: u64, seq: Seq, found: ReadResult, io: &mut dyn Io) {
        let Some(purpose) = self.asks.close(id, from) else { return };
        if let ReadResult::Keys(version, changes) = &found {
            self.keys.learn(*version, changes);
        }
        match (purpose, found) {
            (Purpose::Reply(ticket), found) => self.reply(ticket, Reply::Found(seq, found)),
            (Purpose::Refusal(job, failure), ReadResult::Stream(next)) => {
                self.resume_refusal(job, failure, next, io)
            }
            (purpose, _) => self.give_up(purpose),
        }
    }

    pub(crate) fn take_archive_message(&mut self, from: NodeId, message: ArchiveMessage, io: &mut dyn Io) {
        match message {
            ArchiveMessage::Looked { id, looked } => {
                if matches!(looked, Looked::Pruned(_))
                    && !self.asks.is_lacking(id, from, &self.cluster.topology, io)
                {
                    return;
                }
                match self.asks.close(id, from) {
                    Some(Purpose::Recall(job, next)) => self.resume_recall(job, next, looked, io),
                    Some(Purpose::Reply(ticket)) => self.reply(ticket, Reply::Looked(looked)),
                    other => other.into_iter().for_each(|purpose| self.give_up(purpose)),
                }
            }
            ArchiveMessage::Proof { id, batch, path } => self.pass_on(id, from, Reply::Path(batch, path)),
            ArchiveMessage::Checkpoint(_, page) => {
                self.pass_on_state(from, |cursor| checkpoint_page(cursor, &page));
            }
            ArchiveMessage::Deltas { after, deltas, .. } => {
                self.pass_on_state(from, |cursor| {
                    (cursor == Some(StateCursor::Deltas(after))).then(|| delta_page(&deltas))
                });
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, id: u64, from: NodeId, reply: Reply) {
        if let Some(Purpose::Reply(ticket)) = self.asks.close(id, from) {
            self.reply(ticket, reply);
        }
    }

    fn pass_on_state(&mut self, from: NodeId, page_for: impl Fn(Option<StateCursor>) -> Option<StatePage>) {
        for (id, cursor) in self.asks.state_cursors() {
            if let Some(page) = page_for(cursor) {
                self.pass_on(id, from, Reply::State(page));
            }
        }
    }
}

/// What an archive's page means to a reader at `cursor`, if anything.
fn checkpoint_page(cursor: Option<StateCursor>, page: &CheckpointPage) -> Option<StatePage> {
    let index = page.position.index;
    let at = |page| StateCursor::Checkpoint { index, page };
    let restart = match cursor {
        Some(cursor) if cursor == at(page.page) => false,
        Some(StateCursor::Checkpoint { index: wanted, .. }) if wanted != index && page.page == 0 => true,
        None if page.page == 0 => true,
        _ => return None,
    };
    let next = if page.last { StateCursor::Deltas(index) } else { at(page.page + 1) };
    let seq = page.last.then_some(page.position.seq);
    Some(StatePage { restart, writes: page.writes.clone(), seq, next: Some(next) })
}

/// No deltas at all means that they are gone, and the reading starts over.
fn delta_page(deltas: &[Delta]) -> StatePage {
    let Some(last) = deltas.last() else { return StatePage { restart: true, ..StatePage::default() } };
    let mut writes = Packer::default();
    deltas.iter().for_each(|delta| writes.append(&delta.writes));
    let next = Some(StateCursor::Deltas(last.end.index));
    StatePage { restart: false, writes: writes.take(), seq: Some(last.end.seq), next }
}
