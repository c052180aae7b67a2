//! Where an audit reads the ledger, and what can be looked up there without re-executing.

use std::collections::VecDeque;

use keelhaul_base_ledger::{Chain, http::Client};
use keelhaul_ledger_format::{
    ChainState, ChainTail, Digest, NewLedger, Notice, Payload, PublishedKey, Ruling, Signed, SigningKey,
    Standing, Succession, Verdict, Watermarks,
};
use keelhaul_protocol::{
    ledger::{
        self, Author, ENTRY_BYTES_MAX, EntryRef, Head, Height, PAGE_ENTRIES_MAX, PAGE_NOTES_MAX, Rejection,
        Reply, Request, Response,
    },
    settlement::{BatchNumber, Header},
};

use crate::{Anchored, Error, Outline, Verdicts};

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
        let key = self.published_key()?;
        watermarks_at(self, key.as_ref(), height)
    }

    /// Where the venue's chain stands now.
    fn standing(&mut self) -> Result<Standing, Error> {
        let (mut tail, mut last_asked) = (ChainTail::default(), None);
        while let Some(request) = tail.next_request() {
            let response = self.ask(request.clone())?;
            let asked = Some((request, response.head.revision()));
            if asked == last_asked {
                return Err(unchecked("the ledger does not serve all that its head names"));
            }
            last_asked = asked;
            tail.receive(&response);
        }
        Ok(tail.standing().expect("nothing is left to read").clone())
    }

    /// The headers from that of `oldest` on, pending ones too. If there are none so late, the newest.
    fn headers_from(&mut self, oldest: BatchNumber) -> Result<Vec<Header>, Error> {
        let Standing { head, tip, .. } = self.standing()?;
        let (key, oldest) = (self.published_key()?, oldest.min(tip.watermarks.anchored.batch));
        let is_before = |state: &ChainState| state.watermarks.anchored.batch < oldest;
        let (_, mut headers) = fold_up_to(self, key.as_ref(), head.tip().height, is_before)?;
        headers.retain(|header| header.number >= oldest);
        Ok(headers)
    }

    /// The archives' key, if the notice board has it.
    fn published_key(&mut self) -> Result<Option<PublishedKey>, Error> {
        let mut key = None;
        self.update_key(&mut key).map(|()| key)
    }

    /// Reads the notes that have come since a key was read.
    fn update_key(&mut self, key: &mut Option<PublishedKey>) -> Result<(), Error> {
        let mut from = key.as_ref().map_or(0, |key| key.notes_read) + 1;
        loop {
            let notes = notes_from(self, from)?;
            notes.iter().for_each(|note| _ = PublishedKey::learn(key, note));
            if notes.len() < PAGE_NOTES_MAX as usize {
                return Ok(());
            }
            from += notes.len() as u64;
        }
    }

    /// Makes this the archives' key, unless it is another venue's ledger. The source must speak as the operator.
    fn publish_key(&mut self, key: &SigningKey, has_unsigned_past: bool) -> Result<(), Error> {
        let notice = match self.published_key()? {
            None => Some(Notice::Key { key: key.public(), has_unsigned_past }),
            Some(known) => known.replacement(key),
        };
        if let Some(notice) = notice {
            self.ask(Request::Post { body: notice.encode(), stamp: 0 })?;
        }
        match self.published_key()? {
            Some(published) if published.key == key.public() => Ok(()),
            Some(_) => Err(unchecked("the base ledger has published a later key, or another venue's")),
            None => Err(unchecked(
                "the base ledger did not take the archives' key: it must run 0.5 or later, with this plan's files",
            )),
        }
    }

    /// Appends a succession just after the standing's tip. False if that is no longer the tip, or too much is pending.
    fn append_succession(
        &mut self,
        key: &SigningKey,
        Standing { head, tip, .. }: &Standing,
        succession: Succession,
    ) -> Result<bool, Error> {
        // A reader that begins at this entry takes these two on trust.
        if succession.previous != tip.generation {
            return Err(unchecked(format!("generation {} has a successor already", succession.previous)));
        }
        if succession.cut.seq < tip.watermarks.anchored.seq {
            return Err(unchecked("the base ledger holds headers beyond the cut"));
        }
        let key = self.published_key()?.map_or(key.clone(), |published| key.under(&published));
        let append = Signed::succession(succession, tip.watermarks).sign(&key, head.tip());
        match self.ask(Request::Append(append))?.reply {
            Reply::Accepted(_) => Ok(true),
            Reply::Rejected(Rejection::Stale | Rejection::QueueFull) => Ok(false),
            Reply::Rejected(rejection) => Err(unchecked(rejection)),
            _ => Err(unchecked("the ledger did not answer the append")),
        }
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
        let key = self.published_key()?;
        self.withheld_under(key.as_ref())
    }

    /// The same, for whoever has read the notice board.
    fn withheld_under(&mut self, key: Option<&PublishedKey>) -> Result<Option<Withheld>, Error> {
        let head = self.head()?;
        let latest = watermarks_at(self, key, head.finalized.height)?;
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
        let earlier = watermarks_at(self, key, height)?;
        let recent = self.entries(head.finalized.height.next(), PAGE_ENTRIES_MAX)?.1;
        let recent_bytes: usize = recent.iter().map(|entry| entry.payload.len()).sum();
        let posted_bytes =
            latest.cursor.offset.saturating_sub(earlier.cursor.offset).saturating_add(recent_bytes as u64);
        let had_room = posted_bytes < WITHHOLDING_SLOTS * ENTRY_BYTES_MAX as u64 / 4;
        let has_waited = earlier.anchored.batch > latest.published.batch;
        Ok((has_waited && had_room).then_some(Withheld { batch: latest.published.next_batch() }))
    }

    /// The referee's last verdict on a batch, of those that no correction or withdrawal has ended.
    fn verdict(&mut self, batch: BatchNumber) -> Result<Option<Verdict>, Error> {
        let mut verdicts = Verdicts::default();
        verdicts.update(self).map(|()| verdicts.on(batch).cloned())
    }

    /// What the notice board says, if this ledger has taken the place of one that was lost.
    fn new_ledger(&mut self) -> Result<Option<NewLedger>, Error> {
        let mut first = None;
        self.read_notes(&mut |note| {
            if let Some(Notice::NewLedger(notice)) = Notice::read(note) {
                first.get_or_insert(notice);
            }
        })?;
        Ok(first)
    }

    /// Goes through the whole notice board, in order.
    fn read_notes(&mut self, read: &mut dyn FnMut(&ledger::Note)) -> Result<(), Error> {
        let mut from = 1;
        loop {
            let notes = notes_from(self, from)?;
            if notes.is_empty() {
                return Ok(());
            }
            notes.iter().for_each(&mut *read);
            from += notes.len() as u64;
        }
    }
}

pub(crate) fn notes_from(
    source: &mut (impl LedgerSource + ?Sized),
    from: u64,
) -> Result<Vec<ledger::Note>, Error> {
    match source.ask(Request::Notes { from, limit: PAGE_NOTES_MAX })?.reply {
        Reply::Notes(notes) => Ok(notes),
        _ => Err(unchecked("the ledger did not answer with notes")),
    }
}

pub(crate) fn watermarks_at(
    source: &mut (impl LedgerSource + ?Sized),
    key: Option<&PublishedKey>,
    height: Height,
) -> Result<Watermarks, Error> {
    Ok(fold_up_to(source, key, height, |_| true)?.0.watermarks)
}

/// Folds the entries up to `top`, from the last at which a fold may begin and that `is_early` enough. It also gives the headers
/// that counted after that one.
fn fold_up_to(
    source: &mut (impl LedgerSource + ?Sized),
    key: Option<&PublishedKey>,
    top: Height,
    is_early: impl Fn(&ChainState) -> bool,
) -> Result<(ChainState, Vec<Header>), Error> {
    let (mut state, mut digests) = (ChainState::default(), Vec::new());
    for from in (1..=top.0).rev().map(Height) {
        let Reply::Entries(entries) = source.ask(Request::Entries { from, limit: 1, pending: true })?.reply
        else {
            return Err(unchecked("the ledger did not answer with entries"));
        };
        // A rewrite may have taken it.
        let Some(entry) = entries.first() else { continue };
        let digest = Digest::of(entry, key);
        if let Some(start) = digest.starting_state(digests.iter().rev()).filter(&is_early) {
            state = start;
            break;
        }
        digests.push(digest);
    }
    let counted = digests.iter().rev().filter(|digest| state.step(digest) == Ruling::Counts);
    let headers = counted.flat_map(Digest::headers).copied().collect();
    Ok((state, headers))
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
