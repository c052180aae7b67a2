//! The ledger's rules, as a pure state machine.
//!
//! Time is a count of slots. An entry's slot decides everything about it:
//!
//! ```text
//! slot:     ... s-2 | s-1   s  | s+1  s+2 ...        s is running
//! entries:    final |  recent  | pending
//! ```
//!
//! An append waits out the running slot and one whole slot more. A rewrite takes recent entries, of which
//! there are two at most. Empty slots bury an entry as well as full ones do, so an idle chain becomes final
//! without growing, and as the slot never goes back, neither does finality.

use std::collections::VecDeque;

use bytes::Bytes;
use keelhaul_protocol::{
    Hash,
    ledger::{
        Append, Author, ChangeCount, ENTRY_BYTES_MAX, EntryRef, Head, Height, LedgerEntry, PAGE_ENTRIES_MAX,
        PENDING_MAX, Rejection, Reply, Request, Response, Rewrite,
    },
};
use serde::{Deserialize, Serialize};

use crate::notice_board::NoticeBoard;

/// An entry is final once this many later slots have begun.
const FINALITY_SLOTS: u64 = 2;
/// The running slot is partly gone, so a full slot of latency ends when the second after it begins.
const LATENCY_SLOTS: u64 = 2;

/// The chain, and its notice board.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    /// The final entries that have not been handed over, the recent ones and the pending ones.
    entries: VecDeque<(EntryRef, LedgerEntry)>,
    finalized: EntryRef,
    slot: u64,
    revision: u64,
    rewrites: u64,
    /// It only grows, so a replica stores it note by note.
    #[serde(skip)]
    pub(crate) board: NoticeBoard,
}

impl Chain {
    /// Serves any request. In the answer, what only a replica with a clock and a log can tell is 0.
    pub fn serve(&mut self, author: Author, request: Request) -> Response {
        let reply = match request {
            Request::Head => Ok(Reply::Head),
            Request::Entries { from, limit, pending } => Ok(Reply::Entries(self.page(from, limit, pending))),
            Request::Notes { from, limit } => Ok(Reply::Notes(self.board.page(from, limit))),
            Request::Memo(_) | Request::Memos { .. } => Err(Rejection::Forbidden),
            Request::Append(_) | Request::Rewrite(_) | Request::RewriteOnce { .. } if !may_write(author) => {
                Err(Rejection::Forbidden)
            }
            Request::Append(append) => self.append(append).map(Reply::Accepted),
            Request::RewriteOnce { rewrites, .. } if rewrites != self.rewrites => Ok(Reply::Rewritten(0)),
            Request::Rewrite(rewrite) | Request::RewriteOnce { rewrite, .. } => {
                self.rewrite(rewrite).map(Reply::Rewritten)
            }
            Request::Displace { .. } if author != Author::Archive => Err(Rejection::Forbidden),
            Request::Displace { append, displaced } => self.displace(append, displaced).map(Reply::Accepted),
            Request::Post { body, stamp } => self.post(author, body, stamp).map(Reply::Posted),
        };
        Response { head: self.head(), reply: reply.unwrap_or_else(Reply::Rejected) }
    }

    /// Accepts the venue's next entry as pending.
    pub fn append(&mut self, append: Append) -> Result<EntryRef, Rejection> {
        self.check_append(&append)?;
        let Append { height, parent, payload } = append;
        let slot = (self.slot + LATENCY_SLOTS).max(self.head().tip().slot + 1);
        self.revision += 1;
        Ok(self.push(LedgerEntry { height, parent, slot, author: Author::Venue, payload }))
    }

    /// Drops a pending entry and all after it, and accepts another in its place.
    fn displace(&mut self, append: Append, displaced: Hash) -> Result<EntryRef, Rejection> {
        self.entries.truncate(self.find_displaced(&append, displaced)?);
        self.rewrites += 1;
        self.append(append)
    }

    /// Where in `entries` the pending one is that has this hash, and the append's place in the chain.
    fn find_displaced(&self, append: &Append, displaced: Hash) -> Result<usize, Rejection> {
        if append.payload.len() > ENTRY_BYTES_MAX {
            return Err(Rejection::TooLarge);
        }
        let is_displaced = |(link, entry): &(EntryRef, LedgerEntry)| {
            link.slot > self.slot
                && (link.hash, link.height, entry.parent) == (displaced, append.height, append.parent)
        };
        self.entries.iter().rposition(is_displaced).ok_or(Rejection::Stale)
    }

    /// Begins the next slot: includes the append that is due, and finalizes what is now deep enough.
    pub fn tick(&mut self) {
        self.slot += 1;
        self.revision += 1;
        let newly_final = self.not_final().take_while(|link| link.slot + FINALITY_SLOTS <= self.slot).last();
        self.finalized = newly_final.unwrap_or(self.finalized);
    }

    /// Takes up to `depth` recent entries, and with them all that is pending. Says how many it took.
    pub fn rewrite(&mut self, rewrite: Rewrite) -> Result<u8, Rejection> {
        check_depth(rewrite)?;
        let Head { recent, pending, .. } = self.head();
        let taken = &recent[recent.len().saturating_sub(rewrite.depth.into())..];
        if taken.is_empty() {
            return Ok(0);
        }
        self.entries.truncate(self.entries.len() - taken.len() - pending.len());
        self.rewrites += 1;
        self.revision += 1;
        assert!(taken[0].height > self.finalized.height, "a rewrite takes nothing that is final");
        let replaced = if rewrite.replace { taken } else { &[] };
        for &EntryRef { height, slot, .. } in replaced {
            let payload = Bytes::from(format!("filler of rewrite {}", self.rewrites));
            let parent = self.head().tip().hash;
            self.push(LedgerEntry { height, parent, slot, author: Author::Public, payload });
        }
        Ok(taken.len() as u8)
    }

    /// Posts a note and gives its number.
    pub fn post(&mut self, author: Author, body: Bytes, stamp: u64) -> Result<u64, Rejection> {
        let before = self.board.len();
        let number = self.board.post(self.slot, author, body, stamp)?;
        self.revision += self.board.len() - before;
        Ok(number)
    }

    /// The end of the chain.
    pub fn head(&self) -> Head {
        let (recent, pending) = self.not_final().partition(|link| link.slot <= self.slot);
        Head {
            changes: ChangeCount(self.revision),
            slot: self.slot,
            slot_left_ms: 0,
            finalized: self.finalized,
            recent,
            pending,
            notes: self.board.len(),
            rewrites: self.rewrites,
            term: 0,
            index: 0,
            notes_checksum: self.board.checksum(self.board.len()),
            leadership: 0,
        }
    }

    /// The final entries, in order.
    pub fn final_entries(&self) -> impl Iterator<Item = &LedgerEntry> {
        self.entries.iter().map(|(_, entry)| entry).take_while(|entry| entry.height <= self.finalized.height)
    }

    /// Whether serving a request would change anything. If not, it need not be replicated.
    pub(crate) fn would_change(&self, author: Author, request: &Request) -> bool {
        match request {
            Request::Head | Request::Entries { .. } | Request::Notes { .. } => false,
            Request::Memo(_) | Request::Memos { .. } => false,
            Request::Append(_) | Request::Rewrite(_) | Request::RewriteOnce { .. } if !may_write(author) => {
                false
            }
            Request::Append(append) => self.check_append(append).is_ok(),
            Request::RewriteOnce { rewrites, .. } if *rewrites != self.rewrites => false,
            Request::Rewrite(rewrite) | Request::RewriteOnce { rewrite, .. } => {
                check_depth(*rewrite).is_ok() && !self.head().recent.is_empty()
            }
            Request::Displace { append, displaced } => {
                author == Author::Archive && self.find_displaced(append, *displaced).is_ok()
            }
            Request::Post { body, stamp } => self.board.check(self.slot, author, body, *stamp) == Ok(None),
        }
    }

    /// Hands over the oldest final entry, which the chain then no longer serves.
    pub(crate) fn take_final(&mut self) -> Option<LedgerEntry> {
        let finalized = self.finalized.height;
        self.entries.pop_front_if(|(link, _)| link.height <= finalized).map(|(_, entry)| entry)
    }

    /// The entries form one chain with at most one in each slot, and all that are deep enough are final.
    pub(crate) fn check_invariants(&self) {
        for ((parent, _), (_, entry)) in self.entries.iter().zip(self.entries.iter().skip(1)) {
            assert_eq!((entry.height, entry.parent), (parent.height.next(), parent.hash));
            assert!(entry.slot > parent.slot);
        }
        assert!(self.not_final().all(|link| link.slot + FINALITY_SLOTS > self.slot));
        assert!(self.not_final().filter(|link| link.slot > self.slot).count() <= PENDING_MAX);
    }

    fn check_append(&self, append: &Append) -> Result<(), Rejection> {
        let head = self.head();
        if append.payload.len() > ENTRY_BYTES_MAX {
            Err(Rejection::TooLarge)
        } else if (append.height, append.parent) != (head.tip().height.next(), head.tip().hash) {
            Err(Rejection::Stale)
        } else if head.pending.len() >= PENDING_MAX {
            Err(Rejection::QueueFull)
        } else {
            Ok(())
        }
    }

    pub(crate) fn page(&self, from: Height, limit: u32, pending: bool) -> Vec<LedgerEntry> {
        let start = self.entries.partition_point(|(link, _)| link.height < from);
        let entries = self.entries.range(start..).map(|(_, entry)| entry);
        let visible = entries.take_while(|entry| pending || entry.slot <= self.slot);
        visible.take(limit.min(PAGE_ENTRIES_MAX) as usize).cloned().collect()
    }

    /// The recent entries, then the pending ones.
    fn not_final(&self) -> impl Iterator<Item = EntryRef> + '_ {
        let start = self.entries.partition_point(|(link, _)| link.height <= self.finalized.height);
        self.entries.range(start..).map(|&(link, _)| link)
    }

    fn push(&mut self, entry: LedgerEntry) -> EntryRef {
        let link = entry.link();
        self.entries.push_back((link, entry));
        link
    }
}

fn may_write(author: Author) -> bool {
    matches!(author, Author::Venue | Author::Archive)
}

fn check_depth(rewrite: Rewrite) -> Result<(), Rejection> {
    if (1..=FINALITY_SLOTS).contains(&rewrite.depth.into()) { Ok(()) } else { Err(Rejection::BadDepth) }
}

/// The rewrite that a seed brings at the end of a slot: one in `one_in` slots, or never if that is 0.
pub fn seeded_rewrite(seed: u64, one_in: u32, slot: u64) -> Option<Rewrite> {
    let hash = blake3::hash(&[seed.to_le_bytes(), slot.to_le_bytes()].concat());
    let [a, b, c, d, shape, ..] = *hash.as_bytes();
    let is_due = u32::from_le_bytes([a, b, c, d]).checked_rem(one_in) == Some(0);
    is_due.then_some(Rewrite { depth: 1 + (shape & 1), replace: shape & 2 != 0 })
}
