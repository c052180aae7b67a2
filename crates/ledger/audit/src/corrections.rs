//! Judging the venue's corrections, and finding what one must take back.
//!
//! A correction voids the end of the chain, and the batches in it are posted again. An audit executes only what counts, so
//! it never meets the fault. It is found here: each new header must commit to the same transactions as the one that it
//! replaces. So if the new one holds and the old one differs, the old one was wrong, whether or not its body was published.

use keelhaul_ledger_format::{Correction, PublishedKey};
use keelhaul_protocol::{
    ledger::{Height, PAGE_ENTRIES_MAX, Request, Response},
    settlement::{BatchNumber, GenerationName, Header},
};

use crate::{Defect, Error, InvalidBatch, LedgerSource, Outline, seek::reader_before, source::not_served};

/// All that can be told of a chain without executing it.
pub struct Inspection {
    /// Each header that continues the one before, from the first on, with the height of its entry.
    pub headers: Vec<(Height, Header)>,
    /// A fault, and an entry up to which there is nothing of it.
    pub fault: Option<(Height, InvalidBatch)>,
}

impl Inspection {
    /// Reads the entries up to `top`. It decodes the bodies from the batch that is `suspect` on.
    pub fn of(
        source: &mut dyn LedgerSource,
        top: Height,
        suspect: Option<BatchNumber>,
    ) -> Result<Self, Error> {
        let mut outline = Outline::default();
        if !outline.read(source, top, |_| false)? {
            return Err(not_served(top));
        }
        let in_bodies = suspect.map_or(Ok(None), |batch| fault_in_bodies(source, &outline, batch, top))?;
        let fault = outline.last_sound().into_iter().chain(in_bodies).min_by_key(|&(after, _)| after);
        Ok(Self { headers: outline.headers(source)?, fault })
    }
}

fn fault_in_bodies(
    source: &mut dyn LedgerSource,
    outline: &Outline,
    suspect: BatchNumber,
    top: Height,
) -> Result<Option<(Height, InvalidBatch)>, Error> {
    let mut reader = reader_before(source, outline, BatchNumber(suspect.0.saturating_sub(1)), None)?;
    let before = |height: Height| Height(height.0.saturating_sub(1));
    // Only the end of a batch vouches for its bytes, and the entry that has it may also begin the next.
    let (mut sound, mut vouched) = (before(reader.state.link.height), reader.state.read);
    let mut page = Vec::new().into_iter();
    loop {
        let link = reader.state.link;
        while let Some(frame) = reader.next_frame() {
            if reader.state.watermarks.published.batch == frame.header.number {
                (sound, vouched) = (before(link.height), reader.state.read);
            }
        }
        if reader.is_stopped() {
            return Ok(reader.state.invalid.map(|invalid| (sound, invalid)));
        } else if link.height >= top {
            return Ok(None);
        } else if vouched == reader.state.watermarks.cursor {
            sound = link.height;
        }
        if page.len() == 0 {
            page = source.entries(link.height.next(), PAGE_ENTRIES_MAX)?.1.into_iter();
        }
        let entry = page.next().filter(|entry| entry.parent == link.hash);
        reader.take(&entry.ok_or_else(|| not_served(link.height.next()))?);
    }
}

/// A ledger as it is under some other word of the notice board.
struct Earlier<'a>(&'a mut dyn LedgerSource, PublishedKey);

impl LedgerSource for Earlier<'_> {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        self.0.ask(request)
    }

    fn update_key(&mut self, key: &mut Option<PublishedKey>) -> Result<(), Error> {
        *key = Some(self.1.clone());
        Ok(())
    }
}

/// What a correction took back, compared with what stands in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Review {
    /// The generation that made it.
    pub generation: GenerationName,
    /// A fault that shows without execution.
    flaw: Option<InvalidBatch>,
    /// The first header that was replaced by another for the same transactions. It is wrong if that one holds.
    replaced: Option<InvalidBatch>,
    /// The first whose batch now has other transactions.
    disowned: Option<BatchNumber>,
    /// The first whose batch has no final header yet.
    missing: Option<BatchNumber>,
}

/// What an audit makes of a correction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Judgement {
    /// It is accepted.
    #[error("batch {} was wrong: {}", .0.batch.0, .0.defect)]
    Founded(InvalidBatch),
    /// It cannot be judged yet.
    #[error("batch {} has yet to be posted again and checked", .0.0)]
    Unfinished(BatchNumber),
    /// It is held against the venue.
    #[error("nothing was wrong with what it took back")]
    Unfounded,
    /// So is this.
    #[error("from batch {} on, it has replaced transactions that the venue's key had signed", .0.0)]
    Disowning(BatchNumber),
}

impl Review {
    /// One for each correction on the board. If there is any, this reads the chain once, and once more for each.
    pub fn of_all(source: &mut dyn LedgerSource) -> Result<Vec<Self>, Error> {
        let head = source.head()?;
        let Some(key) = source.published_key()?.filter(|key| !key.corrections.is_empty()) else {
            return Ok(Vec::new());
        };
        let present = Inspection::of(&mut Earlier(source, key.clone()), head.finalized.height, None)?.headers;
        let mut reviews = Vec::new();
        for (place, (correction, _)) in key.corrections.iter().enumerate() {
            let earlier = &mut Earlier(source, key.before_correction(place));
            let past = Inspection::of(earlier, head.included().height, Some(correction.batch))?;
            reviews.push(Self::compare(correction, past, &present));
        }
        Ok(reviews)
    }

    fn compare(correction: &Correction, past: Inspection, present: &[(Height, Header)]) -> Self {
        let pairs = || past.headers.iter().zip(present).map(|(old, new)| (old.1, new.1));
        let replaced =
            pairs().find(|(old, new)| old != new).filter(|(old, new)| old.has_transactions_of(new));
        Self {
            generation: correction.generation,
            flaw: past.fault.map(|(_, invalid)| invalid),
            replaced: replaced.map(|(old, new)| InvalidBatch {
                batch: old.number,
                defect: if old.root == new.root { Defect::Results } else { Defect::Root },
            }),
            disowned: pairs().find(|(old, new)| !old.has_transactions_of(new)).map(|(old, _)| old.number),
            missing: past.headers.get(present.len()).map(|(_, old)| old.number),
        }
    }

    /// Whether it has changed the header of this batch, or of one before.
    pub fn bears_on(&self, batch: BatchNumber) -> bool {
        [self.replaced.map(|it| it.batch), self.disowned, self.missing]
            .into_iter()
            .flatten()
            .any(|it| it <= batch)
    }

    /// The judgement of an audit that has found the chain to hold through the batch `checked`.
    pub fn judge(&self, checked: BatchNumber) -> Judgement {
        let unchecked = self.replaced.map(|it| it.batch).filter(|&batch| batch > checked);
        match (self.disowned, unchecked.or(self.missing), self.replaced.or(self.flaw)) {
            (Some(batch), ..) => Judgement::Disowning(batch),
            (_, Some(batch), _) => Judgement::Unfinished(batch),
            (.., Some(fault)) => Judgement::Founded(fault),
            _ => Judgement::Unfounded,
        }
    }
}
