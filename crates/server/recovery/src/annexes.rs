//! Finding in the tables the annex of a batch whose seal is lost, and on the base ledger what followed the last annex.

use std::{
    io,
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use keelhaul_audit::LedgerSource;
use keelhaul_clearing::Seq;
use keelhaul_history::{FileAnnexes, Tables};
use keelhaul_ledger_format::Notice;
use keelhaul_sequencing::{AnnexKeys, Registry};

/// What a batch gets in place of an annex that is in no source, since every batch after the switch must have some bytes.
pub(crate) const LOST: Bytes = Bytes::from_static(&[0]);

/// The annexes in the file of the tables that was asked last.
#[derive(Default)]
pub(crate) struct TabledAnnexes {
    rows: Range<Seq>,
    annexes: FileAnnexes,
}

impl TabledAnnexes {
    /// Reads those of the file that holds a transaction, and says whether there is such a file.
    fn read(&mut self, tables: &Tables, keys: &AnnexKeys, seq: Seq) -> io::Result<bool> {
        if !self.rows.contains(&seq)
            && let Some((rows, annexes)) = tables.annexes(seq)?
        {
            *self = Self { rows, annexes: FileAnnexes::open(keys, annexes) };
        }
        Ok(self.rows.contains(&seq))
    }

    /// That of a batch, which is empty if it is from before the switch. If the history now ends within a batch, it is the
    /// annex of the longer one.
    pub fn of(
        &mut self,
        tables: &Tables,
        keys: &AnnexKeys,
        batch: &RangeInclusive<Seq>,
    ) -> io::Result<Option<Bytes>> {
        Ok(self.read(tables, keys, *batch.end())?.then(|| self.annexes.of(batch)).flatten())
    }

    /// The end of the batch that holds a transaction, if an annex shows that. A header may be lost where a table is not.
    pub fn batch_end_from(&mut self, tables: &Tables, keys: &AnnexKeys, seq: Seq) -> io::Result<Option<Seq>> {
        let mut ends = Vec::new();
        // If an earlier recovery ended the batch with a file, only the next file shows that.
        for row in [seq, Seq(seq.0 + 1)] {
            if self.read(tables, keys, row)? {
                ends.extend(self.annexes.spans().flat_map(|span| [Seq(span.start().0 - 1), *span.end()]));
            }
        }
        Ok(ends.into_iter().filter(|&end| end >= seq).min())
    }
}

/// Gives the registry all that any postscript says, and tells whether it lacked a revocation.
pub(crate) fn restore_postscripts(
    ledger: &mut dyn LedgerSource,
    keys: &AnnexKeys,
    registry: &mut Registry,
) -> Result<bool, keelhaul_audit::Error> {
    let mut lacked_revocation = false;
    ledger.read_notes(&mut |note| {
        for closure in Notice::postscript(note).into_iter().flat_map(|sealed| keys.open_postscript(&sealed)) {
            lacked_revocation |= registry.restore_closure(closure);
        }
    })?;
    Ok(lacked_revocation)
}
