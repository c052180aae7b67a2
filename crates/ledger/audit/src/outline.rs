//! Finding one's place in the chain, without taking the venue's word for it.
//!
//! The watermarks are the venue's claims, so a search that jumped by them could be led past the true header of a batch
//! to a second one. Only the entries before it show that a header is the first of its number. So all of those are
//! read, and held to each other. No body is decoded for that, and nothing is executed.

use keelhaul_ledger_format::{
    ChainState, Claim, CodecSegment, Digest, Flaw, Payload, PublishedKey, Ruling, Watermarks,
};
use keelhaul_protocol::{
    ledger::{self, EntryRef, Height, PAGE_ENTRIES_MAX},
    settlement::{BatchNumber, GenerationName, Header},
};

use crate::{
    Defect, Error, InvalidBatch, LedgerSource,
    reader::ReaderState,
    source::{VenueEntry, not_served},
};

/// A header, and where the ledger has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchored {
    /// The header.
    pub header: Header,
    /// The entry that holds it.
    pub height: Height,
    /// Whether the venue's watermarks say that the batch's transactions are on the ledger too, or their certificate.
    pub is_published: bool,
    /// Whether they are, and deeper than any rewrite.
    pub is_final: bool,
}

/// Where things stand after one of the venue's entries. No batch or offset falls from one entry to the next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Milestone {
    entry: EntryRef,
    pub anchored: BatchNumber,
    pub published: BatchNumber,
    /// The last batch of the newest certificate.
    pub certified: BatchNumber,
    pub offset: u64,
    segment: CodecSegment,
    generation: GenerationName,
    is_signed: bool,
    skipped_count: u64,
}

/// The one chain of headers that starts at the first entry, as far as it has been read.
pub struct Outline {
    /// Only its link, its size, its key and its fold are kept up.
    state: ReaderState,
    milestones: Vec<Milestone>,
    /// With it, the height of the entry before.
    flaw: Option<(Height, InvalidBatch)>,
}

impl Default for Outline {
    fn default() -> Self {
        let mut state = ReaderState::genesis(None);
        state.chain.root = Some(state.root);
        Self { state, milestones: Vec::new(), flaw: None }
    }
}

impl Outline {
    /// What is wrong with the first entry that did not continue the chain. An earlier batch may be wrong too.
    pub fn flaw(&self) -> Option<InvalidBatch> {
        self.flaw.map(|(_, flaw)| flaw)
    }

    /// The entry before that one, and the flaw.
    pub(crate) fn last_sound(&self) -> Option<(Height, InvalidBatch)> {
        self.flaw
    }

    /// A batch's header, if it is anchored. Final entries are read only once, however often this is asked.
    pub fn anchored_header(
        &mut self,
        source: &mut (impl LedgerSource + ?Sized),
        batch: BatchNumber,
    ) -> Result<Option<Anchored>, Error> {
        let head = source.head()?;
        self.read_final(source, head.finalized.height, Some(batch))?;
        // A rewrite may take the later entries, so they are not kept.
        let mut recent = Self { state: self.state.clone(), milestones: Vec::new(), flaw: self.flaw };
        recent.read(source, head.included().height, |it| it.is_done(Some(batch)))?;
        let holder = if self.watermarks().anchored.batch >= batch { &*self } else { &recent };
        let Some((height, header)) = holder.find_header(source, batch)? else {
            return recent.flaw().map_or(Ok(None), |flaw| Err(flaw.into()));
        };
        let (is_published, is_final) = (recent.has_published(batch), self.has_published(batch));
        Ok(Some(Anchored { header, height, is_published, is_final }))
    }

    /// Reads the final entries up to a flaw, or to the one that publishes `last` if that is given.
    pub(crate) fn of_final(source: &mut dyn LedgerSource, last: Option<BatchNumber>) -> Result<Self, Error> {
        let (mut outline, top) = (Self::default(), source.head()?.finalized.height);
        outline.read_final(source, top, last)?;
        Ok(outline)
    }

    fn read_final(
        &mut self,
        source: &mut (impl LedgerSource + ?Sized),
        top: Height,
        last: Option<BatchNumber>,
    ) -> Result<(), Error> {
        let is_served = self.read(source, top, |outline| outline.is_done(last))?;
        is_served.then_some(()).ok_or_else(|| not_served(self.state.link.height.next()))
    }

    fn is_done(&self, last: Option<BatchNumber>) -> bool {
        self.flaw.is_some() || last.is_some_and(|last| self.has_published(last))
    }

    /// Reads on up to `top`, or until that is enough. It steps over entries that do not continue the chain.
    ///
    /// False if the ledger did not serve the next entry, as when a rewrite has taken it.
    pub(crate) fn read(
        &mut self,
        source: &mut (impl LedgerSource + ?Sized),
        top: Height,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Result<bool, Error> {
        let mut key = self.key();
        source.update_key(&mut key)?;
        if self.state.is_voided_by(key.as_ref()) {
            *self = Self::default();
        }
        self.state.key = key;
        let goes_on = |outline: &Self| outline.state.link.height < top && !is_enough(outline);
        while goes_on(self) {
            let from = self.state.link.height.next();
            for entry in &source.entries(from, PAGE_ENTRIES_MAX)?.1 {
                if goes_on(self) && entry.parent == self.state.link.hash {
                    self.take(entry);
                }
            }
            if self.state.link.height < from {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn take(&mut self, entry: &ledger::LedgerEntry) {
        let ruling = self.state.chain.step(&Digest::of(entry, self.state.key.as_ref()));
        self.state.pass(entry, ruling);
        let ChainState { generation, is_signed, skipped_count, watermarks, .. } = self.state.chain;
        if let Some(defect) = Defect::of(ruling, entry.height) {
            let batch = match ruling {
                Ruling::Flawed(Flaw::Header(batch, _)) => batch,
                _ => watermarks.published.next_batch(),
            };
            self.flaw.get_or_insert((Height(entry.height.0 - 1), InvalidBatch { batch, defect }));
        } else if ruling == Ruling::Counts {
            self.milestones.push(Milestone {
                entry: self.state.link,
                anchored: watermarks.anchored.batch,
                published: watermarks.published.batch,
                certified: watermarks.origin().after.batch,
                offset: watermarks.cursor.offset,
                segment: watermarks.segment,
                generation,
                is_signed,
                skipped_count,
            });
        }
    }

    /// Those of the last entry that continued the chain.
    pub(crate) fn watermarks(&self) -> Watermarks {
        self.state.chain.watermarks
    }

    pub(crate) fn has_published(&self, batch: BatchNumber) -> bool {
        self.watermarks().published.batch >= batch
    }

    /// Where to begin decoding, to come to the end of a batch: at the segment that the entries before its own name.
    pub(crate) fn segment_before(&self, batch: BatchNumber) -> CodecSegment {
        let earlier = &self.milestones[..self.milestones.partition_point(|at| at.published < batch)];
        let named = earlier
            .last()
            .filter(|at| at.segment.after.batch < at.published || at.segment.after.batch == at.certified);
        named.map_or_else(CodecSegment::default, |at| at.segment)
    }

    /// The first entry with which the chain has reached some point, unless a rewrite has taken it since.
    pub(crate) fn first_entry_where(
        &self,
        source: &mut (impl LedgerSource + ?Sized),
        has_reached: impl Fn(&Milestone) -> bool,
    ) -> Result<Option<VenueEntry>, Error> {
        let first = self.milestones.partition_point(|milestone| !has_reached(milestone));
        let Some(&Milestone { entry: link, .. }) = self.milestones.get(first) else { return Ok(None) };
        let entry = source.entries(link.height, 1)?.1.pop();
        Ok(entry.and_then(|entry| self.payload_of(&entry).map(|payload| (entry, payload))))
    }

    pub(crate) fn key(&self) -> Option<PublishedKey> {
        self.state.key.clone()
    }

    fn milestone_of(&self, entry: &ledger::LedgerEntry) -> Option<&Milestone> {
        let place = self.milestones.binary_search_by_key(&entry.height, |at| at.entry.height).ok()?;
        Some(&self.milestones[place]).filter(|at| at.entry.hash == entry.hash())
    }

    /// What an entry says, if it continued the chain.
    pub(crate) fn payload_of(&self, entry: &ledger::LedgerEntry) -> Option<Payload> {
        self.milestone_of(entry).and_then(|_| Claim::of(entry, self.state.key.as_ref()).into_payload())
    }

    /// Whose the chain is after an entry that continued it.
    pub(crate) fn state_after(&self, (entry, _): &VenueEntry) -> Option<ChainState> {
        let &Milestone { generation, is_signed, skipped_count, .. } = self.milestone_of(entry)?;
        Some(ChainState { generation, is_signed, skipped_count, ..ChainState::default() })
    }

    /// Every header, and the height of its entry.
    pub(crate) fn headers(&self, source: &mut dyn LedgerSource) -> Result<Vec<(Height, Header)>, Error> {
        let mut headers = Vec::new();
        while let count = headers.len() as u64
            && count < self.watermarks().anchored.batch.0
        {
            let found = self.first_entry_where(source, |at| at.anchored.0 > count)?;
            let (entry, payload) = found.ok_or_else(|| not_served(self.state.link.height))?;
            headers.extend(payload.headers.into_iter().map(|header| (entry.height, header)));
        }
        Ok(headers)
    }

    /// A batch's header, and the height of its entry.
    pub(crate) fn find_header(
        &self,
        source: &mut (impl LedgerSource + ?Sized),
        batch: BatchNumber,
    ) -> Result<Option<(Height, Header)>, Error> {
        let found = self.first_entry_where(source, |at| at.anchored >= batch)?;
        Ok(found.and_then(|(entry, payload)| {
            Some((entry.height, payload.headers.into_iter().find(|header| header.number == batch)?))
        }))
    }
}
