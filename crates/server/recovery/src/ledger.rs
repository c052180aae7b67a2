//! What a recovery must know of the base ledger.

use bytes::Bytes;
use keelhaul_audit::{DecodedFrame, LedgerSource, Published};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_protocol::settlement::{BatchNumber, Header};

use crate::correction::Doubt;

use crate::{mirrors, survey::Survey};

/// What the ledger binds the venue to. Pending entries count, as they will be included.
pub(crate) struct Anchors {
    newest: Option<Header>,
    /// The transaction after which the posters need the history, to compress it again.
    pub needed_after: Seq,
    /// The last transaction that is final. They can also read those up to here from the tables.
    pub finalized: Seq,
    /// Whether a signature vouches for the newest header, and so for all.
    is_signed: bool,
}

impl Anchors {
    pub fn read(ledger: &mut dyn LedgerSource) -> anyhow::Result<Self> {
        let finalized = ledger.head()?.finalized.height;
        let marks = ledger.watermarks_at(finalized)?;
        let (needed_after, finalized) = (marks.segment.after.seq, marks.published.seq);
        // This is asked first, since no unsigned entry counts after a signed one.
        let is_signed = ledger.standing()?.tip.is_signed;
        Ok(Self {
            is_signed,
            newest: ledger.headers_from(BatchNumber(u64::MAX))?.pop(),
            needed_after,
            finalized,
        })
    }

    /// Those of a ledger whose last entries cannot be believed.
    pub fn in_doubt(doubt: &Doubt, ledger: &mut dyn LedgerSource) -> anyhow::Result<Self> {
        let (newest, is_signed) = (doubt.binding_headers().last(), ledger.standing()?.tip.is_signed);
        let is_signed = is_signed && newest.is_none_or(|header| !doubt.covers(header.number));
        Ok(Self { is_signed, newest, needed_after: doubt.needed_after(ledger)?, finalized: Seq(0) })
    }

    /// The last transaction that has a header.
    pub fn last(&self) -> Seq {
        self.newest.map_or(Seq(0), |header| header.last)
    }

    /// The last transaction that only the venue can have put there, given the headers that it has kept itself, which are of
    /// the same chain.
    pub fn authentic_through(&self, own: impl Iterator<Item = Header>) -> Seq {
        let mut own = Vec::from_iter(own.map(|header| (header.first, header.last)));
        own.sort_unstable();
        let signed = if self.is_signed { self.last() } else { Seq(0) };
        own.into_iter().fold(signed, |through, (first, last)| {
            if first.0 <= through.max(self.last()).0 + 1 { through.max(last) } else { through }
        })
    }

    /// The newest header, and those before it back to `oldest`.
    pub fn headers_from(
        &self,
        oldest: BatchNumber,
        ledger: &mut dyn LedgerSource,
    ) -> anyhow::Result<Vec<Header>> {
        let Some(newest) = self.newest else { return Ok(Vec::new()) };
        let earlier = if oldest < newest.number { ledger.headers_from(oldest)? } else { Vec::new() };
        Ok(earlier.into_iter().filter(|header| header.number < newest.number).chain([newest]).collect())
    }
}

/// The transactions that the ledger has published or the mirrors hold, read forwards.
#[derive(Default)]
pub(crate) struct Bodies {
    published: Option<Published>,
    /// The last that were decoded, with their batch's annex.
    frame: Option<DecodedFrame>,
}

impl Bodies {
    /// Some of the transactions after one and up to `last`, which all follow the batch `sealed`. There are none if the
    /// ledger and the mirrors lack them.
    pub fn read(
        &mut self,
        survey: &mut Survey,
        sealed: BatchNumber,
        after: Seq,
        last: Seq,
    ) -> anyhow::Result<Packed<Transaction>> {
        let goes_beyond =
            |frame: &DecodedFrame| frame.first.0 + frame.transactions.len() as u64 > after.0 + 1;
        let Some(frame) =
            self.seek(survey, sealed, goes_beyond)?.filter(|frame| frame.first.0 <= after.0 + 1)
        else {
            return Ok(Packed::default());
        };
        let numbered = frame.transactions.iter().zip(frame.first.0..);
        Ok(numbered
            .filter(|(_, seq)| (after.0 + 1..=last.0).contains(seq))
            .map(|(transaction, _)| transaction)
            .collect())
    }

    /// The annex of the batch after `sealed`, unless they all lack it. It is empty if that batch has none.
    pub fn annex(&mut self, survey: &mut Survey, sealed: BatchNumber) -> anyhow::Result<Option<Bytes>> {
        let frame = self.seek(survey, sealed, |frame| frame.header.number > sealed)?;
        Ok(frame.filter(|frame| frame.header.number.0 == sealed.0 + 1).map(|frame| frame.annex.clone()))
    }

    /// The first frame that is wanted, which must follow the batch `sealed`. The mirrors may have a batch that the ledger
    /// has lost or has yet to anchor, and then the venue's own header vouches for it.
    fn seek(
        &mut self,
        survey: &mut Survey,
        sealed: BatchNumber,
        is_wanted: impl Fn(&DecodedFrame) -> bool,
    ) -> anyhow::Result<Option<&DecodedFrame>> {
        let next = survey.batches.get(&BatchNumber(sealed.0 + 1)).map(|batch| batch.header);
        let unanchored = next.filter(|header| header.last > survey.anchors.last());
        if self.seek_on_ledger(survey, sealed, &is_wanted)?.is_none()
            && let Some(header) = unanchored
        {
            self.frame = from_mirrors(survey, header)?.or(self.frame.take());
        }
        Ok(self.frame.as_ref().filter(|frame| is_wanted(frame)))
    }

    fn seek_on_ledger(
        &mut self,
        survey: &mut Survey,
        sealed: BatchNumber,
        is_wanted: impl Fn(&DecodedFrame) -> bool,
    ) -> anyhow::Result<Option<&DecodedFrame>> {
        if self.published.is_none() {
            self.published = Published::after(survey.ledger, sealed)?;
        }
        while !self.frame.as_ref().is_some_and(&is_wanted) {
            let Some(published) = &mut self.published else { return Ok(None) };
            let Some(mut frame) = published.next_frame(survey.ledger)? else { return Ok(None) };
            if frame.transactions.is_empty() && frame.header.number > sealed {
                frame = from_mirrors(survey, frame.header)?.unwrap_or(frame);
            }
            if let Some(before) = self.frame.take().filter(|before| before.header == frame.header) {
                frame.annex = before.annex;
            }
            self.frame = Some(frame);
        }
        Ok(self.frame.as_ref())
    }
}

/// A whole batch.
fn from_mirrors(survey: &mut Survey, header: Header) -> anyhow::Result<Option<DecodedFrame>> {
    let body =
        mirrors::fetch(survey.mirrors, &survey.annex_keys, &header, |time| _ = survey.ledger.pause(time))?;
    Ok(body.map(|(annex, transactions)| DecodedFrame {
        header,
        first: header.first,
        transactions: transactions.iter().collect(),
        annex,
    }))
}
