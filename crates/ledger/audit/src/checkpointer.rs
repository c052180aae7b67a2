//! Saves what the referee has verified on its own disk, so that a restart does not send it back to the first batch.
//!
//! The file can always be made again by executing the chain. So no failure to read or write it stops the referee.

use std::io;

use keelhaul_clearing::Seq;
use keelhaul_disk::Disk;
use keelhaul_protocol::{ledger::EntryRef, settlement::BatchNumber};

use crate::{auditor::Auditor, state_file};

const FILE: &str = "verified";
const DRAFT: &str = "verified.new";
/// A checkpoint is due after one transaction for so many bytes of the last, so its cost is in proportion to the work.
const BYTES_PER_TRANSACTION: u64 = 32;
/// But no more than this many lie between two.
const INTERVAL_TRANSACTIONS_MAX: u64 = 16_000_000;

fn due_after(auditor: &Auditor, state_bytes: u64) -> Seq {
    Seq(auditor.verified.seq.0 + (state_bytes / BYTES_PER_TRANSACTION).clamp(1, INTERVAL_TRANSACTIONS_MAX))
}

pub(crate) struct Checkpointer {
    disk: Box<dyn Disk>,
    due: Seq,
    /// Present while the draft is being written.
    encoder: Option<state_file::Encoder>,
    /// The draft's batch. It replaces the file only once that header is final, so no rewrite leaves it with neither.
    drafted: Option<BatchNumber>,
    pub saved_count: u64,
}

impl Checkpointer {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, due: Seq(0), encoder: None, drafted: None, saved_count: 0 }
    }

    /// The auditor that was last saved, and the last entry that it had read. Any draft is given up.
    pub fn load(&mut self) -> Option<(Auditor, EntryRef)> {
        (self.encoder, self.drafted, self.due) = (None, None, Seq(0));
        // It only saves time, as all that it holds follows from the base ledger.
        let bytes = keelhaul_disk::or_missing(self.disk.read(FILE, 0, usize::MAX).map(Some))
            .inspect_err(
                |error| tracing::warn!(%error, "cannot read its checkpoint: verifying from the first batch"),
            )
            .ok()??;
        let Some(saved) = state_file::decode(&bytes).map(|(auditor, link, _)| (auditor, link)) else {
            tracing::warn!("its checkpoint is damaged: verifying from the first batch");
            return None;
        };
        self.due = due_after(&saved.0, bytes.len() as u64);
        Some(saved)
    }

    /// Deletes the last checkpoint, and has another made as soon as may be.
    pub fn forget(&mut self) {
        self.due = Seq(0);
        _ = self.disk.remove(FILE);
    }

    /// Begins a checkpoint, if one is due. The auditor must be between two batches.
    pub fn begin_if_due(&mut self, auditor: &Auditor) {
        if auditor.verified.seq >= self.due && self.drafted.is_none() {
            (self.encoder, self.drafted) =
                (Some(state_file::Encoder::new(auditor)), Some(auditor.verified.batch));
            let removed = self.disk.remove(DRAFT);
            self.tolerate(removed);
        }
    }

    /// Whether one has begun, so that the auditor must stand still.
    pub fn is_writing(&self) -> bool {
        self.encoder.is_some()
    }

    /// Writes a short part of it.
    pub fn step(&mut self, auditor: &Auditor) {
        let Some(encoder) = &mut self.encoder else { return };
        let Some((offset, bytes)) = encoder.next_part(auditor) else { return self.encoder = None };
        self.due = due_after(auditor, encoder.weight);
        // One sync of gigabytes would silence the node.
        let written = self.disk.write(DRAFT, offset, &bytes).and_then(|()| self.disk.sync(DRAFT));
        self.tolerate(written);
    }

    /// Makes the draft the checkpoint, if the headers that it rests on are final.
    pub fn commit(&mut self, final_through: BatchNumber) {
        if !self.is_writing() && self.drafted.take_if(|batch| *batch <= final_through).is_some() {
            let renamed = self.disk.rename(DRAFT, FILE);
            self.saved_count += u64::from(renamed.is_ok());
            self.tolerate(renamed);
        }
    }

    fn tolerate(&mut self, outcome: io::Result<()>) {
        if let Err(error) = outcome {
            keelhaul_protocol::timing::log_limited!(warn, %error, "cannot save a checkpoint: going on without it");
            (self.encoder, self.drafted) = (None, None);
            _ = self.disk.remove(DRAFT);
        }
    }
}
