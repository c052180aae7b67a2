//! Where an audit reads the ledger, and what can be looked up there without re-executing.

use std::collections::VecDeque;

use keelhaul_base_ledger::{Chain, http::Client};
use keelhaul_ledger_format::{Notice, Payload, Verdict, Watermarks};
use keelhaul_protocol::{
    ledger::{
        self, Author, ENTRY_BYTES_MAX, EntryRef, Head, Height, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Reply,
        Request, Response,
    },
    settlement::{BatchNumber, Header},
};

use crate::Error;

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

/// A header, and where the ledger has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchored {
    /// The header.
    pub header: Header,
    /// The entry that holds it.
    pub height: Height,
    /// Whether the venue's watermarks say that the batch's transactions are on the ledger too.
    pub is_published: bool,
    /// Whether they are, and deeper than any rewrite.
    pub is_final: bool,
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

    /// A batch's header, if it is anchored.
    fn anchored_header(&mut self, batch: BatchNumber) -> Result<Option<Anchored>, Error> {
        let head = self.head()?;
        let Some((height, header)) = find_header(self, head.included().height, batch)? else {
            return Ok(None);
        };
        let is_final = self.watermarks_at(head.finalized.height)?.published.batch >= batch;
        let is_published = is_final || self.watermarks_at(head.included().height)?.published.batch >= batch;
        Ok(Some(Anchored { header, height, is_published, is_final }))
    }

    /// Whether bodies have stayed unpublished although the ledger had room for them.
    ///
    /// A backlog fills every entry. So if a batch was anchored before the last slots and is still not published,
    /// and those slots were mostly empty, then the posters have failed or the venue is withholding it.
    fn withheld(&mut self) -> Result<Option<Withheld>, Error> {
        let head = self.head()?;
        let latest = self.watermarks_at(head.included().height)?;
        if latest.published == latest.anchored {
            return Ok(None);
        }
        let mut height = head.included().height;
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
        let posted_bytes = latest.cursor.offset.saturating_sub(earlier.cursor.offset);
        let had_room = posted_bytes < WITHHOLDING_SLOTS * ENTRY_BYTES_MAX as u64 / 4;
        let has_waited = earlier.anchored.batch > latest.published.batch;
        Ok((has_waited && had_room).then_some(Withheld { batch: latest.published.next_batch() }))
    }

    /// The referee's verdict on a batch, if there is one.
    fn verdict(&mut self, batch: BatchNumber) -> Result<Option<Verdict>, Error> {
        let mut from = 1;
        while let Reply::Notes(notes) = self.ask(Request::Notes { from, limit: PAGE_NOTES_MAX })?.reply
            && !notes.is_empty()
        {
            for notice in notes.iter().filter_map(Notice::read) {
                if let Notice::Verdict(verdict) = notice
                    && verdict.batch == batch
                {
                    return Ok(Some(verdict));
                }
            }
            from += notes.len() as u64;
        }
        Ok(None)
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
        entry.ok_or_else(|| unchecked(format!("the ledger did not serve its final entry {}", height.0)))
    }
}

/// An entry of the venue's, and what it says.
pub(crate) type VenueEntry = (ledger::LedgerEntry, Payload);

pub(crate) fn read_venue_entry(entry: ledger::LedgerEntry) -> Option<VenueEntry> {
    let payload = Payload::decode(&entry.payload).ok()?;
    (entry.author == Author::Venue).then_some((entry, payload))
}

/// The venue's first entry, up to `top`, whose watermarks have reached some point. They only rise along the chain,
/// so this is a binary search.
pub(crate) fn first_entry_where(
    source: &mut (impl LedgerSource + ?Sized),
    top: Height,
    has_reached: impl Fn(&Watermarks) -> bool,
) -> Result<Option<VenueEntry>, Error> {
    let (mut low, mut high, mut first) = (1, top.0, None);
    // The top comes first, so that a point which the chain has not reached costs only one read.
    let mut probe = high;
    while low <= high {
        match venue_entry_by(source, Height(probe))? {
            Some((entry, payload)) if has_reached(&payload.watermarks) => {
                high = entry.height.0.min(probe).saturating_sub(1);
                first = Some((entry, payload));
            }
            _ => low = probe + 1,
        }
        probe = low.midpoint(high);
    }
    Ok(first)
}

/// A batch's header and the height of its entry, if that is no higher than `top`.
pub(crate) fn find_header(
    source: &mut (impl LedgerSource + ?Sized),
    top: Height,
    batch: BatchNumber,
) -> Result<Option<(Height, Header)>, Error> {
    let found = first_entry_where(source, top, |watermarks| watermarks.anchored.batch >= batch)?;
    Ok(found.and_then(|(entry, payload)| {
        Some((entry.height, payload.headers.into_iter().find(|header| header.number == batch)?))
    }))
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
