//! Finding in the tables the annex of a batch whose seal is lost.

use std::{
    io,
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_history::Tables;
use keelhaul_sequencing::AnnexKey;

/// What a batch gets in place of an annex that is in no source, since every batch after the switch must have some bytes.
pub(crate) const LOST: Bytes = Bytes::from_static(&[0]);

/// The annexes in the file of the tables that was asked last.
#[derive(Default)]
pub(crate) struct TabledAnnexes {
    rows: Range<Seq>,
    /// Each with its batch's transactions, unless it is [`LOST`].
    annexes: Vec<(Option<RangeInclusive<Seq>>, Bytes)>,
}

impl TabledAnnexes {
    /// Reads those of the file that holds a transaction, and says whether there is such a file.
    fn read(&mut self, tables: &Tables, key: &AnnexKey, seq: Seq) -> io::Result<bool> {
        if !self.rows.contains(&seq)
            && let Some((rows, annexes)) = tables.annexes(seq)?
        {
            let with_span = |sealed: Bytes| (key.open(&sealed).map(|annex| annex.span()), sealed);
            *self = Self { rows, annexes: annexes.into_iter().map(with_span).collect() };
        }
        Ok(self.rows.contains(&seq))
    }

    /// That of a batch, which is empty if it is from before the switch. If the history now ends within a batch, it is the
    /// annex of the longer one.
    pub fn of(
        &mut self,
        tables: &Tables,
        key: &AnnexKey,
        batch: &RangeInclusive<Seq>,
    ) -> io::Result<Option<Bytes>> {
        if !self.read(tables, key, *batch.end())? {
            return Ok(None);
        }
        let is_later = |span: &RangeInclusive<Seq>| span.start() > batch.end();
        if self.annexes.first().is_none_or(|(span, _)| span.as_ref().is_some_and(is_later)) {
            return Ok(Some(Bytes::new()));
        }
        let is_own = |span: &RangeInclusive<Seq>| span.start() == batch.start() && span.end() >= batch.end();
        Ok(self.annexes.iter().find(|(span, _)| span.as_ref().is_some_and(is_own)).map(|(_, it)| it.clone()))
    }

    /// The end of the batch that holds a transaction, if an annex shows that. A header may be lost where a table is not.
    pub fn batch_end_from(&mut self, tables: &Tables, key: &AnnexKey, seq: Seq) -> io::Result<Option<Seq>> {
        let mut ends = Vec::new();
        // If an earlier recovery ended the batch with a file, only the next file shows that.
        for row in [seq, Seq(seq.0 + 1)] {
            if self.read(tables, key, row)? {
                let spans = self.annexes.iter().filter_map(|(span, _)| span.as_ref());
                ends.extend(spans.flat_map(|span| [Seq(span.start().0 - 1), *span.end()]));
            }
        }
        Ok(ends.into_iter().filter(|&end| end >= seq).min())
    }
}
