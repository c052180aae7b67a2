//! Reading what is published, without taking the venue's word for it and without executing it.

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_protocol::{
    ledger::{Reply, Request},
    settlement::BatchNumber,
};

use crate::{
    Error, LedgerSource,
    reader::Reader,
    seek::Start,
    source::{FinalEntries, unchecked},
};

/// Checks that the final entries hold a batch's transactions, with the hash in its header.
///
/// The watermarks say so more cheaply, but the venue writes those. This decodes up to one segment of the stream.
pub fn confirm_published(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
    let top = source.head()?.finalized.height;
    let mut reader = match batch.0.saturating_sub(1) {
        0 => Reader::genesis(),
        before => Start::after(source, top, BatchNumber(before), Some(batch))?.reader,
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

/// Decodes what the ledger has published, final or not, for a recovery that has lost those transactions.
pub struct Published(Reader);

impl Published {
    /// Begins after a batch, unless that is not published itself.
    pub fn after(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<Option<Self>, Error> {
        if batch == BatchNumber(0) {
            return Ok(Some(Self(Reader::genesis())));
        }
        let top = source.head()?.included().height;
        let is_published = source.watermarks_at(top)?.published.batch >= batch;
        is_published.then(|| Ok(Self(Start::after(source, top, batch, None)?.reader))).transpose()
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
