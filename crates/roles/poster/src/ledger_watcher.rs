//! What a node knows of the base ledger: where the venue's chain stands, and the verdicts.

use std::time::Duration;

use keelhaul_ledger_format::{ChainTail, Notice, PublishedKey, Standing, Verdict};
use keelhaul_protocol::{
    Time,
    keys::HaltOrder,
    ledger::{EntryRef, Note, PAGE_NOTES_MAX, PENDING_MAX, Reply, Request, Response, Revision},
    settlement::{BatchNumber, Claimed, Coverage, SettlementProgress},
};
use tracing::{error, warn};

use crate::voucher::Vouched;

/// The ledger as of one head.
#[derive(Clone, Debug)]
pub(crate) struct LedgerView {
    pub standing: Standing,
    /// When the running slot ends, on this node's clock.
    pub slot_end: Time,
}

impl LedgerView {
    /// The parent of the venue's next entry, and the entry that it displaces if a thief has filled the ledger's queue.
    pub fn next_place(&self) -> (EntryRef, Option<EntryRef>) {
        let Standing { head, skipped_at_tip, .. } = &self.standing;
        let displaced_count = if head.pending.len() < PENDING_MAX { 0 } else { *skipped_at_tip };
        let (kept, displaced) = head.pending.split_at(head.pending.len() - displaced_count);
        (kept.last().copied().unwrap_or(head.included()), displaced.first().copied())
    }

    /// The stages, as far as they are vouched for. How fast the backlog drains is known only to whoever compresses it.
    pub fn progress(&self, vouched: Option<Vouched>) -> SettlementProgress {
        let Standing { head, finalized, included, .. } = &self.standing;
        let (true_final, true_included) =
            vouched.map(|it| (it.finalized.watermarks, it.included.watermarks)).unwrap_or_default();
        let claimed = Claimed {
            certified: included.watermarks.published.seq,
            finalized: finalized.watermarks.published.seq,
        };
        let coverage = match vouched {
            _ if true_included.published >= included.watermarks.published => Coverage::Whole,
            Some(Vouched { is_refuted: true, .. }) => Coverage::Refuted(claimed),
            _ => Coverage::Behind(claimed),
        };
        SettlementProgress {
            revision: Some(head.revision()),
            anchored: included.watermarks.anchored.seq,
            certified: included.watermarks.published.seq.min(true_included.published.seq),
            finalized: finalized.watermarks.published.seq.min(true_final.published.seq),
            // After a restart the whole segment is compressed again, so archives keep it from its start.
            released: finalized.watermarks.segment.after.seq.min(true_final.segment.after.seq),
            drain_bytes_per_second: 0,
            rewrites: head.rewrites,
            before_certificates: included.watermarks.certified.map(|certified| certified.after.seq),
            vouched: vouched.map(|it| it.finalized.height).unwrap_or_default(),
            coverage,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct LedgerWatcher {
    pub tail: ChainTail,
    /// Of the newest head: its revision, when its slot ends, and how many notes it has.
    revision: Revision,
    slot_end: Time,
    notes: u64,
    notes_read: u64,
    /// The wrong batch of an upheld challenge.
    pub upheld: Option<BatchNumber>,
    /// It is logged once no unread note can lift the halt.
    unlogged_reason: Option<String>,
    /// The referee's orders, one for each key that it has had since. Only the sequencers can tell which still holds.
    pub halt_orders: Vec<HaltOrder>,
    /// As of the newest head whose entries have all been read.
    pub view: Option<LedgerView>,
    /// How many entries it has seen that do not count, including those that a rewrite has taken since.
    pub skipped_count: u64,
    /// How often it has read the ledger afresh, as that may have lost its end.
    pub restart_count: u64,
}

impl LedgerWatcher {
    pub fn new() -> Self {
        Self { tail: ChainTail::awaiting_key(), ..Self::default() }
    }

    /// Takes in any answer, however late, and says whether it has shown something more to read.
    pub fn receive(&mut self, response: &Response, now: Time) -> bool {
        let (Response { head, reply }, unread) = (response, self.next_request());
        if self.tail.receive(response) {
            (self.notes_read, self.upheld, self.unlogged_reason, self.halt_orders) = Default::default();
            self.restart_count += 1;
        } else if let Reply::Notes(notes) = reply {
            notes.iter().for_each(|note| self.read_note(note));
        }
        if self.revision <= head.revision() {
            (self.revision, self.notes) = (head.revision(), head.notes);
            self.slot_end = now + Duration::from_millis(head.slot_left_ms);
        }
        if let Some(mut standing) = self.tail.standing().cloned() {
            if let Some(last_good) = standing.last_good {
                for end in [&mut standing.finalized, &mut standing.included, &mut standing.tip] {
                    end.watermarks = last_good;
                }
            }
            if let Some(reason) = self.unlogged_reason.take() {
                error!(reason, "a challenge was upheld: posting no more, and halting the venue");
            }
            self.log_changes(&standing);
            self.view = Some(LedgerView { standing, slot_end: self.slot_end });
        }
        self.next_request().is_some_and(|next| Some(next) != unread)
    }

    /// The archives' key, once the ledger has it.
    pub fn key(&self) -> Option<&PublishedKey> {
        self.tail.key()
    }

    /// Whether the view is that of the newest head.
    pub fn has_read_entries(&self) -> bool {
        self.tail.standing().is_some()
    }

    /// What must be read before anything may be posted.
    pub fn next_request(&self) -> Option<Request> {
        let notes = Request::Notes { from: self.notes_read + 1, limit: PAGE_NOTES_MAX };
        self.tail.next_request().or((self.notes > self.notes_read).then_some(notes))
    }

    fn read_note(&mut self, note: &Note) {
        if note.number == self.notes_read + 1 {
            self.notes_read = note.number;
            match Notice::read(note) {
                Some(Notice::Verdict(Verdict { wrong: Some(wrong), reason, halt, .. })) => {
                    if self.upheld.is_none() {
                        (self.upheld, self.unlogged_reason) = (Some(wrong), Some(reason));
                    }
                    self.halt_orders.extend(halt.filter(|order| !self.halt_orders.contains(order)));
                }
                Some(notice) if notice.lifting().is_some() => {
                    (self.upheld, self.unlogged_reason, self.halt_orders) = Default::default();
                }
                _ => {}
            }
        }
    }

    fn log_changes(&mut self, now: &Standing) {
        let before = self.view.as_ref().map(|view| &view.standing);
        let count = now.tip.skipped_count.saturating_sub(before.map_or(0, |it| it.tip.skipped_count));
        if count > 0 {
            self.skipped_count += count;
            error!(
                count,
                tip = now.head.tip().height.0,
                "skipping entries on the base ledger that this venue's archives did not sign: a poster's file or the ledger token may be stolen"
            );
        }
        if let Some(flaw) = now.tip.flaw.filter(|_| before.is_none_or(|it| it.tip.flaw.is_none())) {
            error!(
                ?flaw,
                "an entry of the venue's on the base ledger does not continue the chain: posting no more"
            );
        }
        if let Some(before) = before.filter(|before| now.head.rewrites > before.head.rewrites) {
            warn!(
                anchored_before = before.included.watermarks.anchored.batch.0,
                anchored_now = now.included.watermarks.anchored.batch.0,
                "the base ledger has rewritten its newest entries: posting their contents again"
            );
        }
    }
}
