//! Saves what the referee has verified on its own disk, so that a restart does not send it back to the first batch.
//!
//! The file can always be made again from the ledger. So no failure to read or write it stops the referee.

use std::io;

use keelhaul_clearing::{Seq, Shard};
use keelhaul_disk::Disk;
use keelhaul_image::{Piece, Section};
use keelhaul_protocol::ledger::EntryRef;

use crate::{auditor::Auditor, state_file};

const FILE: &str = "verified";
const DRAFT: &str = "verified.new";
/// A checkpoint is due after one transaction for so many bytes of the last, so its cost is in proportion to the work.
const BYTES_PER_TRANSACTION: u64 = 32;
/// But a restart never has to execute more than this many again.
const INTERVAL_TRANSACTIONS_MAX: u64 = 16_000_000;
const SECTIONS_AT_ONCE: usize = 8;
const STEP_WEIGHT: u64 = 256 << 10;

fn due_after(auditor: &Auditor, state_bytes: u64) -> Seq {
    Seq(auditor.verified.seq.0 + (state_bytes / BYTES_PER_TRANSACTION).min(INTERVAL_TRANSACTIONS_MAX))
}

pub(crate) struct Checkpointer {
    disk: Box<dyn Disk>,
    due: Seq,
    /// The sections that are yet to be encoded, and the pieces of those that are.
    sections: Vec<Section>,
    pieces: Vec<(Section, Piece)>,
    pub saved_count: u64,
}

impl Checkpointer {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, due: Seq(0), sections: Vec::new(), pieces: Vec::new(), saved_count: 0 }
    }

    /// The auditor that was last saved, and the last entry that it had read.
    pub fn load(&mut self) -> Option<(Auditor, EntryRef)> {
        // It only saves time, as all that it holds follows from the base ledger.
        let bytes = keelhaul_disk::or_missing(self.disk.read(FILE, 0, usize::MAX).map(Some))
            .inspect_err(
                |error| tracing::warn!(%error, "cannot read its checkpoint: verifying from the first batch"),
            )
            .ok()??;
        let Some(saved) = state_file::decode(&bytes) else {
            tracing::warn!("its checkpoint is damaged: verifying from the first batch");
            return None;
        };
        self.due = due_after(&saved.0, bytes.len() as u64);
        Some(saved)
    }

    /// Has the last checkpoint replaced as soon as may be.
    pub fn forget(&mut self) {
        self.due = Seq(0);
    }

    /// Begins a checkpoint, if one is due. The auditor must have just ended a batch.
    pub fn begin_if_due(&mut self, auditor: &Auditor) {
        if auditor.verified.seq >= self.due {
            self.sections = Section::of(Shard::WHOLE).collect();
        }
    }

    /// Does a short part of a checkpoint that has begun. While this says yes, the auditor must stand still.
    pub fn step(&mut self, auditor: &Auditor) -> bool {
        if self.sections.is_empty() {
            return false;
        }
        let mut weight = 0;
        while !self.sections.is_empty() {
            if weight >= STEP_WEIGHT {
                return true;
            }
            let sections = Vec::from_iter(self.sections.drain(..SECTIONS_AT_ONCE.min(self.sections.len())));
            self.pieces.extend(
                state_file::pieces(auditor, &sections).into_iter().inspect(|it| weight += it.1.weight()),
            );
        }
        self.due = due_after(auditor, self.pieces.iter().map(|(_, piece)| piece.weight()).sum());
        let bytes = state_file::encode(auditor, std::mem::take(&mut self.pieces));
        match self.write(&bytes) {
            Ok(()) => self.saved_count += 1,
            Err(error) => {
                tracing::warn!(%error, "cannot save a checkpoint: going on without it");
                _ = self.disk.remove(DRAFT);
            }
        }
        true
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.disk.remove(DRAFT)?;
        self.disk.write(DRAFT, 0, bytes)?;
        self.disk.sync(DRAFT)?;
        self.disk.rename(DRAFT, FILE)
    }
}
