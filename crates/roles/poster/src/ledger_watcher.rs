//! What a poster knows of the base ledger: its head, the watermarks of its last entries, and the verdicts.
//!
//! Entries are remembered by hash and reached from the head by their parents, so a rewrite needs no
//! handling: what it took is simply never reached again.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Hash, Time,
    keys::HaltOrder,
    ledger::{self, Author, EntryRef, Head, Height, PAGE_NOTES_MAX, Reply, Request, Response},
    settlement::{BatchNumber, SettlementProgress},
};

use keelhaul_ledger_format::{Notice, Payload, Watermarks};
use tracing::{error, warn};

/// The watermarks that a head leads to.
#[derive(Clone, Debug)]
pub(crate) struct LedgerView {
    pub head: Head,
    /// When the running slot ends, on this node's clock.
    pub slot_end: Time,
    pub finalized: Watermarks,
    pub included: Watermarks,
    pub tip: Watermarks,
}

impl LedgerView {
    /// The stages. How fast the backlog drains is known only to whoever compresses it.
    pub fn progress(&self) -> SettlementProgress {
        SettlementProgress {
            revision: self.head.revision,
            anchored: self.included.anchored.seq,
            published: self.included.published.seq,
            finalized: self.finalized.published.seq,
            // A poster that restarts compresses the whole segment again, so archives keep it from its start.
            released: self.finalized.segment.after.seq,
            drain_bytes_per_second: 0,
            rewrites: self.head.rewrites,
        }
    }
}

#[derive(Debug)]
struct KnownEntry {
    parent: Hash,
    /// `None` for an entry that is somebody else's or unreadable.
    watermarks: Option<Watermarks>,
}

#[derive(Debug, Default)]
pub(crate) struct LedgerWatcher {
    /// The newest head, and when its slot ends.
    head: Option<(Head, Time)>,
    entries: BTreeMap<(Height, Hash), KnownEntry>,
    notes_read: u64,
    /// The wrong batch of an upheld challenge.
    pub upheld: Option<BatchNumber>,
    /// The referee's orders, one for each key that it has had since. Only the sequencers can tell which still holds.
    pub halt_orders: Vec<HaltOrder>,
    /// As of the newest head whose entries have all been read.
    pub view: Option<LedgerView>,
}

impl LedgerWatcher {
    /// Takes in any answer, however late, and says whether it has shown something more to read.
    pub fn receive(&mut self, response: Response, now: Time) -> bool {
        let (Response { head, reply }, unread) = (response, self.next_request());
        match reply {
            Reply::Entries(entries) => entries.iter().for_each(|entry| self.remember(entry)),
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            _ => {}
        }
        if self.head.as_ref().is_none_or(|(known, _)| known.revision <= head.revision) {
            let slot_end = now + Duration::from_millis(head.slot_left_ms);
            self.head = Some((head, slot_end));
        }
        if let Ok(view) = self.build_view() {
            self.forget_before(view.head.finalized, view.finalized);
            if let Some(previous) = &self.view {
                log_changes(previous, &view);
            }
            self.view = Some(view);
        }
        self.next_request().is_some_and(|next| Some(next) != unread)
    }

    /// Whether the view is that of the newest head.
    pub fn has_read_entries(&self) -> bool {
        self.build_view().is_ok()
    }

    /// What must be read before anything may be posted.
    pub fn next_request(&self) -> Option<Request> {
        let unread = self.head.as_ref().is_some_and(|(head, _)| head.notes > self.notes_read);
        let notes = unread.then_some(Request::Notes { from: self.notes_read + 1, limit: PAGE_NOTES_MAX });
        self.build_view().err().or(notes)
    }

    fn remember(&mut self, entry: &ledger::LedgerEntry) {
        let ours = (entry.author == Author::Venue).then(|| Payload::decode(&entry.payload).ok()).flatten();
        let known = KnownEntry { parent: entry.parent, watermarks: ours.map(|ours| ours.watermarks) };
        self.entries.entry((entry.height, entry.hash())).or_insert(known);
    }

    fn read_note(&mut self, note: &ledger::Note) {
        if note.number == self.notes_read + 1 {
            self.notes_read = note.number;
            if let Some(Notice::Verdict(verdict)) = Notice::read(note)
                && let Some(wrong) = verdict.wrong
            {
                if self.upheld.is_none() {
                    error!(
                        batch = wrong.0,
                        verdict.reason, "a challenge was upheld: posting no more, and halting the venue"
                    );
                    self.upheld = Some(wrong);
                }
                self.halt_orders.extend(verdict.halt.filter(|order| !self.halt_orders.contains(order)));
            }
        }
    }

    fn build_view(&self) -> Result<LedgerView, Request> {
        let (head, slot_end) = self.head.as_ref().ok_or(Request::Head)?;
        Ok(LedgerView {
            finalized: self.watermarks_at(head.finalized)?,
            included: self.watermarks_at(head.included())?,
            tip: self.watermarks_at(head.tip())?,
            head: head.clone(),
            slot_end: *slot_end,
        })
    }

    /// The watermarks of the venue's last entry at or before a link, or what to read to find them.
    fn watermarks_at(&self, link: EntryRef) -> Result<Watermarks, Request> {
        let mut hash = link.hash;
        for height in (1..=link.height.0).rev().map(Height) {
            let unread = Request::Entries { from: height, limit: ledger::PAGE_ENTRIES_MAX, pending: true };
            match self.entries.get(&(height, hash)).ok_or(unread)? {
                KnownEntry { watermarks: Some(watermarks), .. } => return Ok(*watermarks),
                KnownEntry { parent, .. } => hash = *parent,
            }
        }
        Ok(Watermarks::default())
    }

    /// The last final entry stands in for all before it.
    fn forget_before(&mut self, finalized: EntryRef, watermarks: Watermarks) {
        self.entries.retain(|&(height, _), _| height >= finalized.height);
        if let Some(known) = self.entries.get_mut(&(finalized.height, finalized.hash)) {
            known.watermarks = Some(watermarks);
        }
    }
}

fn log_changes(previous: &LedgerView, view: &LedgerView) {
    if view.head.rewrites > previous.head.rewrites {
        warn!(
            anchored_before = previous.included.anchored.batch.0,
            anchored_now = view.included.anchored.batch.0,
            "the base ledger has rewritten its newest entries: posting their contents again"
        );
    }
}
