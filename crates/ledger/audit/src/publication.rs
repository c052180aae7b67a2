//! Reading what is published, without taking the venue's word for it and without executing it.

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_protocol::{
    ledger::{Reply, Request},
    settlement::BatchNumber,
};

use crate::{
    Error, LedgerSource, Outline,
    reader::Reader,
    seek::Start,
    source::{FinalEntries, unchecked},
};

/// Checks that the final entries hold a batch's transactions, with the hash in its header.
///
/// The watermarks say so more cheaply, but the venue writes those. This decodes up to one segment of the stream.
pub fn confirm_published(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
    Outline::of_final(source, Some(batch))?.confirm_published(source, batch)
}

impl Outline {
    /// The same as [`confirm_published`], for a batch that this outline has found to be final.
    pub fn confirm_published(&self, source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
        if let Some(flaw) = self.flaw() {
            return Err(flaw.into());
        }
        let top = source.head()?.finalized.height;
        let mut reader = match batch.0.saturating_sub(1) {
            0 => Reader::genesis(),
            before => Start::after(source, self, BatchNumber(before), Some(batch))?.reader,
        };
        let mut entries = FinalEntries::default();
        while reader.state.watermarks.published.batch < batch {
            if reader.next_frame().is_some() {
                continue;
            }
            if reader.is_stopped() || reader.state.link.height >= top {
                let unpublished = || unchecked(format!("batch {} is not in the final chain", batch.0));
                return Err(reader.state.invalid.map_or_else(unpublished, Error::Wrong));
            }
            reader.take(&entries.after(source, reader.state.link)?);
        }
        Ok(())
    }
}

/// Decodes what the ledger has published, final or not, for a recovery that has lost those transactions.
pub struct Published(Reader);

impl Published {
    /// Begins after a batch, unless that is not published itself.
    pub fn after(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<Option<Self>, Error> {
        if batch == BatchNumber(0) {
            return Ok(Some(Self(Reader::genesis())));
        }
        let (mut outline, top) = (Outline::default(), source.head()?.included().height);
        // Posters step over an entry that they cannot read, so a flaw does not end the search.
        outline.read(source, top, |outline| outline.has_published(batch))?;
        let start = outline.has_published(batch).then(|| Start::after(source, &outline, batch, None));
        Ok(start.transpose()?.map(|start| Self(start.reader)))
    }

    /// The next transactions, and the number of the first. They are of one batch.
    pub fn next_frame(
        &mut self,
        source: &mut dyn LedgerSource,
    ) -> Result<Option<(Seq, Vec<Transaction>)>, Error> {
        loop {
            if let Some(frame) = self.0.next_frame() {
                return Ok(Some((frame.first, frame.transactions)));
            }
            let link = self.0.state.link;
            match source.ask(Request::Entries { from: link.height.next(), limit: 1, pending: true })?.reply {
                Reply::Entries(entries)
                    if !self.0.is_stopped() && entries.first().is_some_and(|it| it.parent == link.hash) =>
                {
                    self.0.take(&entries[0])
                }
                _ => return Ok(None),
            }
        }
    }
}
