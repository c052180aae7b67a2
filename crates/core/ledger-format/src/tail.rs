//! Folds only the end of the chain, for whoever must know where it stands without reading years of it.
//!
//! Entries are remembered by hash and reached from the head by their parents, so a rewrite needs no
//! handling: what it took is simply never reached again.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    Hash,
    ledger::{
        BoardEnd, EntryRef, Head, Height, LedgerEntry, Note, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply,
        Request, Response,
    },
};

use crate::{ChainState, Digest, Notice, PublishedKey, Watermarks};

/// A head, and where the venue's chain stands at each of its three ends.
#[derive(Clone, Debug)]
pub struct Standing {
    /// The head.
    pub head: Head,
    /// After the last final entry.
    pub finalized: ChainState,
    /// After the last included one.
    pub included: ChainState,
    /// After the last pending one.
    pub tip: ChainState,
    /// How many of the last entries are pending and do not count.
    pub skipped_at_tip: usize,
    /// While a verdict stands that names a last good height, the watermarks there. Those of the three ends may be false.
    pub last_good: Option<Watermarks>,
    /// The entry that the tail [holds](ChainTail::hold), and every later one up to the tip.
    pub steps: Vec<Step>,
}

/// An entry, and the watermarks after it.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Its height.
    pub height: Height,
    /// Its hash.
    pub hash: Hash,
    /// What the fold makes of it.
    pub watermarks: Watermarks,
    /// The hash of its part of the body stream.
    pub body_hash: Hash,
}

#[derive(Debug)]
struct KnownEntry {
    parent: Hash,
    digest: Digest,
}

/// The last good height of the verdicts that stand, and what has been read of it.
#[derive(Clone, Copy, Debug)]
enum LastGood {
    Height(Height),
    Entry(EntryRef),
    Folded(Height, Watermarks),
}

impl LastGood {
    fn height(self) -> Height {
        match self {
            Self::Height(height) | Self::Entry(EntryRef { height, .. }) | Self::Folded(height, _) => height,
        }
    }
}

/// Follows the end of the chain. It does no I/O: ask the ledger its [`Self::next_request`], and give it every answer.
#[derive(Debug, Default)]
pub struct ChainTail {
    head: Option<Head>,
    key: Option<PublishedKey>,
    awaits_key: bool,
    board: BoardEnd,
    entries: BTreeMap<(Height, Hash), KnownEntry>,
    /// The hash of the last final entry that was folded, and the state after it. It stands in for all before.
    base: Option<(Hash, ChainState)>,
    /// The entry that the fold needs next, and whether it lies below the last final one.
    wanted: Option<(Height, bool)>,
    last_good: Option<LastGood>,
    /// The height after which no entry is passed over, and the state at the last such height that was folded.
    hold: Option<Height>,
    held: Option<(Hash, ChainState)>,
    standing: Option<Standing>,
}

impl ChainTail {
    /// For a node that knows its chain to be signed from the start. Nothing counts until the key is published.
    pub fn awaiting_key() -> Self {
        Self { awaits_key: true, ..Self::default() }
    }

    /// From the next answer on, the standing has a step for this final entry and each one after it.
    pub fn hold(&mut self, height: Height) {
        self.hold = self.hold.max(Some(height));
    }

    /// Takes in any answer, however late. It returns true if the ledger may have lost what was read, which is then forgotten.
    pub fn receive(&mut self, Response { head, reply }: &Response) -> bool {
        match reply {
            Reply::Entries(entries) => entries.iter().for_each(|entry| self.remember(entry, head)),
            Reply::Notes(notes) => notes.iter().for_each(|note| self.read_note(note)),
            _ => {}
        }
        let epoch = self.head.as_ref().map(|known| known.revision().epoch);
        let head =
            self.head.take().filter(|known| known.revision() > head.revision()).unwrap_or(head.clone());
        let is_replaced =
            epoch.is_some_and(|it| it < head.revision().epoch) || self.board.is_undone_by(&head);
        if is_replaced {
            *self = Self { awaits_key: self.awaits_key, hold: self.hold, ..Self::default() };
        }
        self.head = Some(head.clone());
        (self.standing, self.wanted) = (None, None);
        if !self.has_unread_notes() {
            let finalized = head.finalized.height;
            match self.fold(head) {
                Ok(standing) => self.standing = Some(standing),
                Err(height) => self.wanted = Some((height, height < finalized)),
            }
        }
        is_replaced
    }

    /// What must be read before there is a standing. With none, ask for the head now and then.
    pub fn next_request(&self) -> Option<Request> {
        if self.head.is_none() {
            return Some(Request::Head);
        }
        if self.has_unread_notes() {
            return Some(Request::Notes { from: self.board.count + 1, limit: PAGE_NOTES_MAX });
        }
        let (height, goes_back) = self.wanted?;
        let back = if goes_back { u64::from(PAGE_ENTRIES_MAX) - 1 } else { 0 };
        let from = Height(height.0.saturating_sub(back).max(1));
        Some(Request::Entries { from, limit: PAGE_ENTRIES_MAX, pending: true })
    }

    /// That of the newest head, unless something of it is still to be read.
    pub fn standing(&self) -> Option<&Standing> {
        self.standing.as_ref()
    }

    /// The archives' key, once it has been seen on the notice board.
    pub fn key(&self) -> Option<&PublishedKey> {
        self.key.as_ref()
    }

    fn has_unread_notes(&self) -> bool {
        self.head.as_ref().is_some_and(|head| head.notes > self.board.count)
    }

    fn read_note(&mut self, note: &Note) {
        if self.board.take(note) {
            if PublishedKey::learn(&mut self.key, note) {
                (self.entries, self.base, self.held) = Default::default();
            }
            match Notice::read(note) {
                Some(Notice::Verdict(verdict)) => {
                    let heights = self.last_good.map(LastGood::height).into_iter().chain(verdict.last_good);
                    self.last_good = heights.min().map(LastGood::Height);
                }
                Some(notice) if notice.lifting().is_some() => self.last_good = None,
                _ => {}
            }
        }
    }

    fn remember(&mut self, entry: &LedgerEntry, head: &Head) {
        let key = self.key.clone().or(self.awaits_key.then(PublishedKey::awaited));
        let link = entry.link();
        self.entries
            .entry((link.height, link.hash))
            .or_insert_with(|| KnownEntry { parent: entry.parent, digest: Digest::of(entry, key.as_ref()) });
        if let Some(LastGood::Height(height)) = self.last_good
            && link.height == height
            && height <= head.finalized.height
        {
            self.last_good = Some(LastGood::Entry(link));
        }
    }

    fn fold_last_good(&mut self, head: &Head) -> Result<Option<Watermarks>, Height> {
        // A referee goes by final entries only, so a later height is of another ledger.
        let Some(good) = self.last_good.filter(|it| it.height() <= head.finalized.height) else {
            return Ok(None);
        };
        let watermarks = match good {
            LastGood::Height(Height(0)) => Watermarks::default(),
            LastGood::Height(height) => return Err(height),
            LastGood::Entry(link) => self.state_at(link)?.watermarks,
            LastGood::Folded(_, watermarks) => watermarks,
        };
        self.last_good = Some(LastGood::Folded(good.height(), watermarks));
        Ok(Some(watermarks))
    }

    fn fold_steps(&mut self, head: &Head) -> Result<Vec<Step>, Height> {
        // A later height may be of a ledger that has lost its end, and must not pass over the entries that come in its place.
        self.hold = self.hold.min(Some(head.finalized.height));
        let Some(hold) = self.hold else { return Ok(Vec::new()) };
        let (mut at, mut path) = ((head.tip().height, head.tip().hash), Vec::new());
        while at.0 > hold {
            let known = self.entries.get(&at).ok_or(at.0)?;
            path.push((at, &known.digest));
            at = (Height(at.0.0 - 1), known.parent);
        }
        let mut state = self.state_after(at, self.held.or(self.base))?;
        self.held = Some((at.1, state));
        let mut steps =
            vec![Step { height: at.0, hash: at.1, watermarks: state.watermarks, body_hash: Hash::default() }];
        for ((height, hash), digest) in path.into_iter().rev() {
            state.step(digest);
            steps.push(Step { height, hash, watermarks: state.watermarks, body_hash: digest.body_hash() });
        }
        Ok(steps)
    }

    fn fold(&mut self, head: Head) -> Result<Standing, Height> {
        let last_good = self.fold_last_good(&head)?;
        let finalized = self.state_at(head.finalized)?;
        let steps = self.fold_steps(&head)?;
        self.base = Some((head.finalized.hash, finalized));
        let kept_after = steps.first().map_or(head.finalized.height, |held| held.height);
        self.entries.retain(|&(height, _), _| height > kept_after);
        let (included, tip) = (self.state_at(head.included())?, self.state_at(head.tip())?);
        let (mut before, mut skipped_at_tip) = (included, 0);
        for &link in &head.pending {
            let after = self.state_at(link)?;
            skipped_at_tip = if after.skipped_count > before.skipped_count { skipped_at_tip + 1 } else { 0 };
            before = after;
        }
        Ok(Standing { head, finalized, included, tip, skipped_at_tip, last_good, steps })
    }

    /// The state after an entry, or the height to read to find it. It is folded from as far back as is known.
    fn state_at(&self, link: EntryRef) -> Result<ChainState, Height> {
        self.state_after((link.height, link.hash), self.base)
    }

    fn state_after(
        &self,
        (mut height, mut hash): (Height, Hash),
        base: Option<(Hash, ChainState)>,
    ) -> Result<ChainState, Height> {
        let mut path = Vec::new();
        while let Some(known) = self.entries.get(&(height, hash))
            && base.is_none_or(|(base, _)| base != hash)
        {
            path.push(&known.digest);
            (height, hash) = (Height(height.0.saturating_sub(1)), known.parent);
        }
        let mut state = match base {
            Some((base, state)) if base == hash => state,
            _ if height == Height(0) => ChainState::default(),
            _ => loop {
                if let Some(state) = path.pop().ok_or(height)?.starting_state(path.iter().rev().copied()) {
                    break state;
                }
            },
        };
        path.iter().rev().for_each(|digest| _ = state.step(digest));
        Ok(state)
    }
}
