//! The referee's verdicts that no correction or withdrawal has ended.

use keelhaul_ledger_format::{Notice, Verdict};
use keelhaul_protocol::{ledger::PAGE_NOTES_MAX, settlement::BatchNumber};

use crate::{Error, LedgerSource, source::notes_from};

/// Those on the notice board, as far as it has been read.
#[derive(Default)]
pub struct Verdicts {
    notes_read: u64,
    standing: Vec<Verdict>,
}

impl Verdicts {
    /// Reads the notes that have come since.
    pub fn update(&mut self, source: &mut (impl LedgerSource + ?Sized)) -> Result<(), Error> {
        loop {
            let notes = notes_from(source, self.notes_read + 1)?;
            self.notes_read += notes.len() as u64;
            for notice in notes.iter().filter_map(Notice::read) {
                if let Notice::Verdict(verdict) = notice {
                    self.standing.push(verdict);
                } else if notice.lifting().is_some() {
                    self.standing.retain(|verdict| verdict.wrong.is_none());
                }
            }
            if notes.len() < PAGE_NOTES_MAX as usize {
                return Ok(());
            }
        }
    }

    /// The last one on a batch.
    pub fn on(&self, batch: BatchNumber) -> Option<&Verdict> {
        self.standing.iter().rfind(|verdict| verdict.batch == batch)
    }

    /// The first batch that any calls wrong. The venue is halted for it, and posts nothing more.
    pub fn first_wrong(&self) -> Option<BatchNumber> {
        self.standing.iter().filter_map(|verdict| verdict.wrong).min()
    }
}
