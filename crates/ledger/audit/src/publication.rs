//! Reading what is published, without taking the venue's word for it and without executing it.

use keelhaul_protocol::{
    ledger::{Reply, Request},
    settlement::BatchNumber,
};

use crate::{
    Error, LedgerSource, Outline,
    reader::{DecodedFrame, Reader},
    seek::{read_through, reader_before},
    source::unchecked,
};

/// Checks that the final entries hold a batch's transactions, with the hash in its header.
///
/// The watermarks say so more cheaply, but the venue writes those. This decodes up to one segment of the stream.
pub fn confirm_published(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
    Outline::of_final(source, Some(batch))?.confirm_published(source, batch)
}

/// Checks that the included entries hold the transactions of every batch after one, up to `last`.
pub fn confirm_published_between(
    source: &mut dyn LedgerSource,
    after: BatchNumber,
    last: BatchNumber,
) -> Result<(), Error> {
    let (mut outline, top) = (Outline::default(), source.head()?.included().height);
    outline.read(source, top, |outline| outline.has_published(last))?;
    let mut reader = reader_before(source, &outline, after, Some(last))?;
    read_through(source, &mut reader, last).map(drop)
}

impl Outline {
    /// The same as [`confirm_published`], for a batch that this outline has found to be final.
    pub fn confirm_published(&self, source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
        if let Some(flaw) = self.flaw() {
            return Err(flaw.into());
        }
        let Some(before) = batch.0.checked_sub(1).filter(|_| self.has_published(batch)) else {
            return Err(unchecked(format!("batch {} is not in the final chain", batch.0)));
        };
        // A false claim of the entry that ends the batch before is this one's fault.
        let mut reader = reader_before(source, self, BatchNumber(before), Some(batch))?;
        read_through(source, &mut reader, batch).map(drop)
    }
}

/// Decodes what the ledger has published, final or not, for a recovery that has lost those transactions.
pub struct Published(Reader);

impl Published {
    /// Begins after a batch, unless that is not published itself.
    pub fn after(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<Option<Self>, Error> {
        if batch == BatchNumber(0) {
            return Ok(Some(Self(Reader::genesis(source.published_key()?))));
        }
        let (mut outline, top) = (Outline::default(), source.head()?.included().height);
        // Posters step over an entry that they cannot read, so a flaw does not end the search.
        outline.read(source, top, |outline| outline.has_published(batch))?;
        if !outline.has_published(batch) {
            return Ok(None);
        }
        let mut reader = reader_before(source, &outline, batch, None)?;
        match read_through(source, &mut reader, batch) {
            Err(Error::Wrong(_)) => Ok(None),
            end => end.map(|_| Some(Self(reader))),
        }
    }

    /// The next transactions. They are of one batch.
    pub fn next_frame(&mut self, source: &mut dyn LedgerSource) -> Result<Option<DecodedFrame>, Error> {
        loop {
            if let Some(frame) = self.0.next_frame() {
                return Ok(Some(frame));
            }
            let link = self.0.state.link;
            match source.ask(Request::Entries { from: link.height.next(), limit: 1, pending: true })?.reply {
                Reply::Entries(entries)
                    if !self.0.is_stopped() && entries.first().is_some_and(|it| it.parent == link.hash) =>
                {
                    self.0.take(&entries[0]);
                }
                _ => return Ok(None),
            }
        }
    }
}
