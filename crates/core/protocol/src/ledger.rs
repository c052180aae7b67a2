//! The conversation with the base ledger, which knows nothing of what its entries mean.
//!
//! Any replica takes any [`Request`]. Every [`Response`] carries the [`Head`] that it was read under, so one
//! answer is always consistent, and [`Head::revision`] orders the answers of different replicas.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Hash,
    epochs::{Epoch, Floor},
};

/// The largest payload of an entry.
pub const ENTRY_BYTES_MAX: usize = 262_144;
/// The largest body of a note.
pub const NOTE_BYTES_MAX: usize = 512;
/// The most appends that may be pending. Two use every slot, and the rest is slack for a poster that works ahead.
pub const PENDING_MAX: usize = 4;
/// The most entries in one answer.
pub const PAGE_ENTRIES_MAX: u32 = 8;
/// The most notes in one answer.
pub const PAGE_NOTES_MAX: u32 = 256;

/// An entry's place in the chain, from 1. As a position, the chain of that many entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Height(pub u64);

impl Height {
    /// The one after.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// Who wrote an entry or a note. The ledger vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Author {
    /// A poster, or a holder of the venue's ledger token.
    Venue,
    /// The referee.
    Referee,
    /// Anybody else. The filler entries that a rewrite brings are theirs.
    Public,
    /// An archive, or the operator. Only they can publish the key that signs the venue's entries.
    Archive,
}

/// Offers the venue's next entry. It is accepted only as the child of [`Head::tip`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// The height that the entry is to have.
    pub height: Height,
    /// The hash of the entry before, or zeros at height 1.
    #[serde(with = "crate::text::hash")]
    pub parent: Hash,
    /// At most [`ENTRY_BYTES_MAX`] bytes.
    #[serde(with = "crate::text::bytes")]
    pub payload: Bytes,
}

impl Append {
    /// Offers a payload as the child of an entry.
    pub fn after(parent: EntryRef, payload: Bytes) -> Self {
        Self { height: parent.height.next(), parent: parent.hash, payload }
    }
}

/// One entry of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEntry {
    /// Its place.
    pub height: Height,
    /// The hash of the entry before, or zeros at height 1.
    #[serde(with = "crate::text::hash")]
    pub parent: Hash,
    /// The slot that included it, or that will.
    pub slot: u64,
    /// Readers of the venue's chain skip all but [`Author::Venue`].
    pub author: Author,
    /// Its contents.
    #[serde(with = "crate::text::bytes")]
    pub payload: Bytes,
}

impl LedgerEntry {
    /// BLAKE3 of its height (8 bytes, little-endian), parent, author (1 byte) and payload.
    pub fn hash(&self) -> Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.height.0.to_le_bytes()).update(&self.parent);
        hasher.update(&[self.author as u8]).update(&self.payload);
        hasher.finalize().into()
    }

    /// Names it.
    pub fn link(&self) -> EntryRef {
        EntryRef { height: self.height, hash: self.hash(), slot: self.slot }
    }
}

/// Names an entry. The default names the start of the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryRef {
    /// Its place.
    pub height: Height,
    /// Its hash.
    #[serde(with = "crate::text::hash")]
    pub hash: Hash,
    /// The slot that included it, or that will.
    pub slot: u64,
}

/// How often the chain has changed. It has no order, since ledgers that have lost their end count again from there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ChangeCount(pub u64);

/// Orders the heads of the ledger, also across a loss of its end.
///
/// A loss that an archive has witnessed begins an epoch. Empty slots can be lost without one, so they count last, and the
/// next write outranks them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision {
    /// That of the leader which answered.
    pub epoch: Epoch,
    /// How many appends, rewrites and notes there have been.
    pub writes: u64,
    /// The slot that was running.
    pub slot: u64,
}

/// The notice board up to some note, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BoardEnd {
    /// How many notes that is.
    pub count: u64,
    /// Tells them from any other so many.
    pub checksum: u64,
}

impl BoardEnd {
    /// Takes in a note if it is the next one, and says whether it was.
    pub fn take(&mut self, Note { number, slot, author, body }: &Note) -> bool {
        let is_next = *number == self.count + 1;
        if is_next {
            let mut hasher = blake3::Hasher::new();
            hasher.update(&self.checksum.to_le_bytes()).update(&slot.to_le_bytes());
            let hash = hasher.update(&[*author as u8]).update(body).finalize();
            let checksum = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
            *self = Self { count: *number, checksum };
        }
        is_next
    }

    /// Whether a later head shows that its ledger lacks some of these notes. If it has more, they must be read first.
    pub fn is_undone_by(&self, head: &Head) -> bool {
        head.notes < self.count
            || head.notes == self.count && head.notes_checksum.is_some_and(|it| it != self.checksum)
    }
}

/// What a head has shown to be final, and every later ledger must therefore hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FinalEnd {
    /// The height of the last final entry.
    pub height: Height,
    /// Its hash.
    pub hash: Hash,
    /// How many notes there were.
    pub notes: u64,
    /// Their checksum, unless an earlier release made the record.
    pub notes_checksum: Option<u64>,
}

/// The end of the chain at one instant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Differs after every change. [`Self::revision`] orders heads.
    #[serde(rename = "revision")]
    pub changes: ChangeCount,
    /// The slot that is running. An append accepted now is included as slot `slot + 2` begins, or in the
    /// first slot after that which no pending append has taken.
    pub slot: u64,
    /// About how long it has left. An append just before its end waits least.
    pub slot_left_ms: u64,
    /// The last entry that no rewrite can touch.
    pub finalized: EntryRef,
    /// The entries after it, two at most, which a rewrite may still take.
    pub recent: Vec<EntryRef>,
    /// The appends after those, accepted but not yet included. A rewrite drops them all.
    pub pending: Vec<EntryRef>,
    /// How many notes there are.
    pub notes: u64,
    /// How many rewrites there have been.
    pub rewrites: u64,
    /// The Raft term of the replica that answered. A reader ignores a head once it knows of a later [epoch](crate::epochs).
    #[serde(default)]
    pub term: u64,
    /// The last entry of the replicas' log that has been applied.
    #[serde(default)]
    pub index: u64,
    /// The [checksum](BoardEnd) of all the notes. An earlier release gives none.
    #[serde(default)]
    pub notes_checksum: Option<u64>,
    /// Drawn by the leader as its term began. Ledgers on old disks can reach a term again, but not this.
    #[serde(default)]
    pub leadership: u64,
}

impl Head {
    /// Its place among all the heads that the ledger has shown.
    pub fn revision(&self) -> Revision {
        let writes = self.changes.0.saturating_sub(self.slot);
        Revision { epoch: Epoch::of(self.term), writes, slot: self.slot }
    }

    /// What the replicas' log must hold from now on.
    pub fn floor(&self) -> Floor {
        Floor { term: self.term, index: self.index }
    }

    /// The last included entry.
    pub fn included(&self) -> EntryRef {
        self.recent.last().copied().unwrap_or(self.finalized)
    }

    /// What the next append must name as its parent: the last entry, pending or included.
    pub fn tip(&self) -> EntryRef {
        self.pending.last().copied().unwrap_or_else(|| self.included())
    }

    /// Whether an append accepted now would be included with the least latency, not queued.
    pub fn next_slot_is_free(&self) -> bool {
        self.tip().slot < self.slot + 2
    }
}

/// A change of mind about the newest entries. It stops short of any that is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// How many entries it takes: 1 or 2.
    pub depth: u8,
    /// Whether filler entries take their places. If not, the chain gets shorter.
    pub replace: bool,
}

/// Something on the notice board. It is final as soon as it can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Its place on the board, from 1.
    pub number: u64,
    /// The slot in which it was posted.
    pub slot: u64,
    /// Who posted it.
    pub author: Author,
    /// At most [`NOTE_BYTES_MAX`] bytes.
    #[serde(with = "crate::text::bytes")]
    pub body: Bytes,
}

/// What can be asked of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Request {
    /// Only the head.
    Head,
    /// Up to `limit` entries from `from` on, running on into the pending ones if `pending` is set.
    Entries { from: Height, limit: u32, pending: bool },
    /// Up to `limit` notes from number `from` on.
    Notes { from: u64, limit: u32 },
    /// For the venue only.
    Append(Append),
    /// For the venue only.
    Rewrite(Rewrite),
    /// Posts a note, or finds the one with the same author and body. `stamp` is the proof of work that
    /// the public must bring while the board is busy, and otherwise anything.
    Post { body: Bytes, stamp: u64 },
    /// It is in logs that 0.4 wrote, and changes nothing.
    Memo(Bytes),
    /// Nothing sends this. It keeps the next variant at its place in the logs.
    Memos { from: u64, limit: u32 },
    /// A `Rewrite` that is safe to repeat: it takes nothing unless the head has just this count of `rewrites`.
    RewriteOnce { rewrite: Rewrite, rewrites: u64 },
    /// For an archive only: an append in the place of the pending entry with this hash. That is a rewrite of the entry, and of
    /// all that are pending after it.
    Displace { append: Append, displaced: Hash },
}

/// What came of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// See [`Response::head`].
    Head,
    /// Consecutive entries, perhaps none.
    Entries(Vec<LedgerEntry>),
    /// Consecutive notes, perhaps none.
    Notes(Vec<Note>),
    /// The append is durable and pending.
    Accepted(EntryRef),
    /// This many entries were taken.
    Rewritten(u8),
    /// The note is durable under this number.
    Posted(u64),
    /// Nothing changed.
    Rejected(Rejection),
}

/// Why the ledger turned a request down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// The author may not do that.
    #[error("only the venue may do this: show its ledger token")]
    Forbidden,
    /// The payload or the body is over its limit.
    #[error("an entry holds at most {ENTRY_BYTES_MAX} bytes, and a note {NOTE_BYTES_MAX}")]
    TooLarge,
    /// The append is a repeat, or its parent is not the tip.
    #[error("the append is not a child of the tip: read the head again")]
    Stale,
    /// Too many appends are pending.
    #[error("too many appends are pending: wait for a slot")]
    QueueFull,
    /// The depth is not 1 or 2.
    #[error("a rewrite takes one entry or two")]
    BadDepth,
    /// The board is busy, and the stamp must show this many bits of work.
    #[error("the notice board is busy: bring a stamp of {0} bits, or wait for a slot")]
    NeedsWork(u8),
}

/// A reply, and the head just after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The end of the chain.
    pub head: Head,
    /// What was asked for.
    pub reply: Reply,
}

/// To or from a replica of the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum LedgerMessage {
    /// To any replica. Posters speak as the venue, and referees as the referee. A replica that knows
    /// of no leader stays silent, so ask another after a while. From an archive to a poster, it is an append to carry.
    Request { id: u64, request: Request },
    /// The answer to the `Request` with that id.
    Response { id: u64, response: Response },
    /// From a replica to its leader: another node's request, whose `Response` it will pass back.
    Forward { id: u64, author: Author, request: Request },
    /// From a leader that has reads to answer, to the other replicas: do you still follow me? This and the answer name
    /// their sender's life, as a process that was replaced must have no say.
    ConfirmLeader { round: u64, life: (u64, u64) },
    /// From a replica that does.
    LeaderConfirmed { round: u64, life: (u64, u64) },
}
