//! What a poster knows of the base ledger: its head, the marks of its last entries, and the verdicts.
//!
//! Entries are remembered by hash and reached from the head by their parents, so a rewrite needs no
//! handling: what it took is simply never reached again.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Hash, Time,
    ledger::{self, Answer, Author, Head, Height, Link, PAGE_NOTES_MAX, Reply, Request},
    settle::BatchNumber,
};

use crate::{Entry, Mark, Notice};

/// The marks that a head leads to.
#[derive(Clone, Debug)]
pub(crate) struct Sight {
    pub head: Head,
    /// When the running slot ends, on this node's clock.
    pub slot_end: Time,
    pub finalized: Mark,
    pub included: Mark,
    pub tip: Mark,
}

#[derive(Debug)]
struct Seen {
    parent: Hash,
    /// `None` for an entry that is somebody else's or unreadable.
    mark: Option<Mark>,
}

#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// The newest head, and when its slot ends.
    head: Option<(Head, Time)>,
    entries: BTreeMap<(Height, Hash), Seen>,
    notes_read: u64,
    /// The wrong batch of an upheld challenge.
    pub upheld: Option<BatchNumber>,
    /// As of the newest head whose entries have all been read.
    pub sight: Option<Sight>,
}

impl Watch {
    /// Takes in any answer, however late.
    pub fn receive(&mut self, answer: Answer, now: Time) {
        let Answer { head, reply } = answer;
        match reply {
            Reply::Entries(entries) => entries.iter().for_each(|entry| self.remember(entry)),
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            _ => {}
        }
        if self.head.as_ref().is_none_or(|(known, _)| known.revision <= head.revision) {
            let slot_end = now + Duration::from_millis(head.slot_left_ms);
            self.head = Some((head, slot_end));
        }
        if let Ok(sight) = self.look() {
            self.forget_before(sight.head.finalized, sight.finalized);
            self.sight = Some(sight);
        }
    }

    /// What must be read before anything may be posted.
    pub fn wanted(&self) -> Option<Request> {
        let unread = self.head.as_ref().is_some_and(|(head, _)| head.notes > self.notes_read);
        let notes = unread.then_some(Request::Notes { from: self.notes_read + 1, limit: PAGE_NOTES_MAX });
        self.look().err().or(notes)
    }

    fn remember(&mut self, entry: &ledger::Entry) {
        let ours = (entry.author == Author::Venue).then(|| Entry::decode(&entry.payload).ok()).flatten();
        let seen = Seen { parent: entry.parent, mark: ours.map(|ours| ours.mark) };
        self.entries.entry((entry.height, entry.hash())).or_insert(seen);
    }

    fn read_note(&mut self, note: &ledger::Note) {
        if note.number == self.notes_read + 1 {
            self.notes_read = note.number;
            if let Some(Notice::Verdict(verdict)) = Notice::read(note) {
                self.upheld = self.upheld.or(verdict.wrong);
            }
        }
    }

    fn look(&self) -> Result<Sight, Request> {
        let (head, slot_end) = self.head.as_ref().ok_or(Request::Head)?;
        Ok(Sight {
            finalized: self.mark_at(head.finalized)?,
            included: self.mark_at(head.included())?,
            tip: self.mark_at(head.tip())?,
            head: head.clone(),
            slot_end: *slot_end,
        })
    }

    /// The mark of the venue's last entry at or before a link, or what to read to find it.
    fn mark_at(&self, link: Link) -> Result<Mark, Request> {
        let mut hash = link.hash;
        for height in (1..=link.height.0).rev().map(Height) {
            let unread = Request::Entries { from: height, limit: ledger::PAGE_ENTRIES_MAX, pending: true };
            match self.entries.get(&(height, hash)).ok_or(unread)? {
                Seen { mark: Some(mark), .. } => return Ok(*mark),
                Seen { parent, .. } => hash = *parent,
            }
        }
        Ok(Mark::default())
    }

    /// The last final entry stands in for all before it.
    fn forget_before(&mut self, finalized: Link, mark: Mark) {
        self.entries.retain(|&(height, _), _| height >= finalized.height);
        if let Some(seen) = self.entries.get_mut(&(finalized.height, finalized.hash)) {
            seen.mark = Some(mark);
        }
    }
}
