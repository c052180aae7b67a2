//! Making sure that a batch is published, without taking the venue's word for it and without executing it.

use keelhaul_protocol::settlement::BatchNumber;

use crate::{
    Error, LedgerSource,
    reader::{Reader, ReaderState, WarmUp},
    seek::Start,
    source::{FinalEntries, unchecked},
};

/// Checks that the final entries hold a batch's transactions, with the hash in its header.
///
/// The watermarks say so more cheaply, but the venue writes those. This decodes up to one segment of the stream.
pub fn confirm_published(source: &mut dyn LedgerSource, batch: BatchNumber) -> Result<(), Error> {
    let top = source.head()?.finalized.height;
    let mut reader = match batch.0.saturating_sub(1) {
        0 => Reader::new(ReaderState::genesis(), WarmUp::default()),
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
