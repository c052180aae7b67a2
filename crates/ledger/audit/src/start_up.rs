//! Whether a referee has verified what was final when it started. Until then another's restart would leave no judge.
//!
//! The goal does not move, or a referee under load might never reach it.

use keelhaul_protocol::{
    ledger::{Head, Height},
    settlement::BatchNumber,
};

use crate::auditor::Auditor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StartUp {
    AwaitsHead,
    Reads(Height),
    Verifies(BatchNumber),
    Done,
}

impl StartUp {
    pub fn review(&mut self, head: &Head, auditor: &Auditor, is_executing: bool) {
        let read = &auditor.reader.state;
        if *self == Self::AwaitsHead {
            *self = Self::Reads(head.finalized.height);
        }
        if let Self::Reads(height) = *self
            && height <= read.link.height
        {
            if read.key.is_some() {
                *self = Self::Verifies(auditor.final_through());
            } else if !is_executing || height < read.link.height {
                // Until the archives have published their key, only the entries have bodies.
                *self = Self::Done;
            }
        }
        let is_verified = matches!(*self, Self::Verifies(batch) if batch <= auditor.verified.batch);
        if is_verified || auditor.invalid().is_some() {
            *self = Self::Done;
        }
    }
}
