//! Where an audit reads the ledger, and what can be looked up there without re-executing.

use std::collections::VecDeque;

use keelhaul_base_ledger::{Chain, http::Client};
use keelhaul_ledger_format::{Notice, Payload, Verdict, Watermarks};
use keelhaul_protocol::{
    ledger::{
        self, Author, ENTRY_BYTES_MAX, EntryRef, Head, Height, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply,
        Request, Response,
    },
    settlement::BatchNumber,
};

use crate::{Anchored, Error, Outline};

/// Bodies are overdue after this many slots with room. A rewrite wastes up to four, and so may a poster's restart.
const WITHHOLDING_SLOTS: u64 = 12;

/// A batch whose body is overdue. That proves no root wrong, but nobody can check the roots from there on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "batch {} is anchored but not published, although the ledger has had room for {WITHHOLDING_SLOTS} slots: \
     the venue may be withholding its transactions",
    batch.0
)]
pub struct Withheld {
    /// The first such batch.
    pub batch: BatchNumber,
}

/// A base ledger, as the public sees it. Calls block.
pub trait LedgerSource {
    /// Asks one thing.
    fn ask(&mut self, request: Request) -> Result<Response, Error>;

    /// The end of the chain.
    fn head(&mut self) -> Result<Head, Error> {
        Ok(self.ask(Request::Head)?.head)
    }

    /// Up to `limit` included entries from `from` on, and the head that they were read under.
    fn entries(&mut self, from: Height, limit: u32) -> Result<(Head, Vec<ledger::LedgerEntry>), Error> {
        match self.ask(Request::Entries { from, limit, pending: false })? {
            Response { head, reply: Reply::Entries(entries) } => Ok((head, entries)),
            _ => Err(Error::Unchecked("the ledger did not answer with entries".into())),
        }
    }

    /// What the venue claims to have settled by a height. Only an audit shows that it is so.
    fn watermarks_at(&mut self, height: Height) -> Result<Watermarks, Error> {
        Ok(venue_entry_by(self, height)?.map_or_else(Watermarks::default, |(_, payload)| payload.watermarks))
    }

    /// A batch's header, if it is anchored. Whoever asks more than once should keep an [`Outline`].
    fn anchored_header(&mut self, batch: BatchNumber) -> Result<Option<Anchored>, Error> {
        Outline::default().anchored_header(self, batch)
    }

    /// Whether bodies have stayed unpublished although the ledger had room for them.
    ///
    /// A backlog fills every entry. So if a batch was anchored before the last slots and is still not published,
    /// and those slots were mostly empty, then the posters have failed or the venue is withholding it.
    ///
    /// Only final watermarks are believed: a false one there fails the audit, where a later one can be taken back.
    fn withheld(&mut self) -> Result<Option<Withheld>, Error> {
        let head = self.head()?;
        let latest = self.watermarks_at(head.finalized.height)?;
        if latest.published == latest.anchored {
            return Ok(None);
        }
        let mut height = head.finalized.height;
        while height > Height(0)
            && self
                .entries(height, 1)?
                .1
                .first()
                .is_some_and(|entry| entry.slot + WITHHOLDING_SLOTS > head.slot)
        {
            height.0 -= 1;
        }
        let earlier = self.watermarks_at(height)?;
        let recent = self.entries(head.finalized.height.next(), PAGE_ENTRIES_MAX)?.1;
        let recent_bytes: usize = recent.iter().map(|entry| entry.payload.len()).sum();
        let posted_bytes =
            latest.cursor.offset.saturating_sub(earlier.cursor.offset).saturating_add(recent_bytes as u64);
        let had_room = posted_bytes < WITHHOLDING_SLOTS * ENTRY_BYTES_MAX as u64 / 4;
        let has_waited = earlier.anchored.batch > latest.published.batch;
        Ok((has_waited && had_room).then_some(Withheld { batch: latest.published.next_batch() }))
    }

    /// The referee's last verdict on a batch, if there is one.
    fn verdict(&mut self, batch: BatchNumber) -> Result<Option<Verdict>, Error> {
        let mut last = None;
        self.read_notes(&mut |note| {
            if let Some(Notice::Verdict(verdict)) = Notice::read(note)
                && verdict.batch == batch
            {
                last = Some(verdict);
            }
        })?;
        Ok(last)
    }

    /// Goes through the whole notice board, in order.
    fn read_notes(&mut self, read: &mut dyn FnMut(&ledger::Note)) -> Result<(), Error> {
        let mut from = 1;
        loop {
            let Reply::Notes(notes) = self.ask(Request::Notes { from, limit: PAGE_NOTES_MAX })?.reply else {
                return Err(unchecked("the ledger did not answer with notes"));
            };
            if notes.is_empty() {
                return Ok(());
            }
            notes.iter().for_each(&mut *read);
            from += notes.len() as u64;
        }
    }
}

/// The venue's last readable entry at or before a height.
fn venue_entry_by(
    source: &mut (impl LedgerSource + ?Sized),
    top: Height,
) -> Result<Option<VenueEntry>, Error> {
    for height in (1..=top.0).rev().map(Height) {
        if let Some(found) = source.entries(height, 1)?.1.pop().and_then(read_venue_entry) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Reads final entries in order, a page at a time.
#[derive(Default)]
pub(crate) struct FinalEntries(VecDeque<ledger::LedgerEntry>);

impl FinalEntries {
    /// The child of an entry, which must be the last one that this gave, or any at first.
    pub fn after(
        &mut self,
        source: &mut dyn LedgerSource,
        parent: EntryRef,
    ) -> Result<ledger::LedgerEntry, Error> {
        let height = parent.height.next();
        if self.0.is_empty() {
            let (head, entries) = source.entries(height, PAGE_ENTRIES_MAX)?;
            self.0.extend(entries.into_iter().take_while(|entry| entry.height <= head.finalized.height));
        }
        let entry = self.0.pop_front().filter(|entry| (entry.height, entry.parent) == (height, parent.hash));
        entry.ok_or_else(|| not_served(height))
    }
}

/// An entry of the venue's, and what it says.
pub(crate) type VenueEntry = (ledger::LedgerEntry, Payload);

pub(crate) fn read_venue_entry(entry: ledger::LedgerEntry) -> Option<VenueEntry> {
    let payload = Payload::decode(&entry.payload).ok()?;
    (entry.author == Author::Venue).then_some((entry, payload))
}

impl LedgerSource for Chain {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        Ok(self.serve(Author::Public, request))
    }
}

impl LedgerSource for Client {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        Client::ask(self, request).map_err(unchecked)
    }
}

pub(crate) fn unchecked(error: impl ToString) -> Error {
    Error::Unchecked(error.to_string())
}

pub(crate) fn not_served(height: Height) -> Error {
    unchecked(format!("the ledger did not serve its final entry {}", height.0))
}
