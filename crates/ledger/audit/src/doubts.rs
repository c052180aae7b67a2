//! The faults that the referee has gone back for. One counts only if a later pass finds it too.
//!
//! A single pass may have been misled by this machine's memory, or by running rules ahead.

use keelhaul_protocol::{ledger::Height, settlement::BatchNumber};

use crate::{InvalidBatch, auditor::Auditor};

/// Each with the last entry that had been read when it was first found.
#[derive(Default)]
pub(crate) struct Doubts(Vec<(InvalidBatch, Height)>);

impl Doubts {
    /// Notes a fault, and says whether this pass is the first to find it.
    pub fn note(&mut self, fault: InvalidBatch, read: Height) -> bool {
        let is_new = self.0.iter().all(|&(known, _)| known != fault);
        if is_new {
            tracing::warn!(%fault, "going back to check that batch again, one transaction at a time");
            self.0.push((fault, read));
        }
        is_new
    }

    /// Drops those that the auditor has now passed without finding.
    pub fn dispel(&mut self, auditor: &Auditor) {
        let read = &auditor.reader.state;
        let is_passed = |&mut (InvalidBatch { batch, .. }, height): &mut (InvalidBatch, Height)| {
            batch <= auditor.verified.batch
                && (batch <= read.watermarks.published.batch || height < read.link.height)
                && auditor.invalid().is_none_or(|invalid| batch < invalid.batch)
        };
        for (fault, _) in self.0.extract_if(.., is_passed) {
            tracing::error!(%fault, "the batch holds after all: suspect this machine's memory, or report a bug");
        }
    }

    pub fn has(&self, batch: BatchNumber) -> bool {
        self.0.iter().any(|(fault, _)| fault.batch == batch)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first batch that may be wrong.
    pub fn first(&self) -> Option<BatchNumber> {
        self.0.iter().filter(|(it, _)| !it.defect.is_unknown_format()).map(|(it, _)| it.batch).min()
    }
}
