//! Saves what the referee has verified on its own disk, so that a restart does not send it back to the first batch.
//!
//! The file can always be made again from the ledger. So no failure to read or write it stops the referee.

use std::{io, ops::Range};

use keelhaul_clearing::{PARTITIONS, Packer, Seq, Write};
use keelhaul_disk::Disk;
use keelhaul_protocol::ledger::EntryRef;

use crate::{auditor::Auditor, state_file};

const FILE: &str = "verified";
const DRAFT: &str = "verified.new";
/// A checkpoint is due after one transaction for so many bytes of the last, so its cost is in proportion to the work.
const BYTES_PER_TRANSACTION: u64 = 32;

pub(crate) struct Checkpointer {
    disk: Box<dyn Disk>,
    due: Seq,
    /// The partitions that are yet to be encoded, and those that are.
    draft: Option<(Range<u16>, Packer<Write>)>,
    pub saved_count: u64,
}

impl Checkpointer {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, due: Seq(0), draft: None, saved_count: 0 }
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
        self.due = Seq(saved.0.verified.seq.0 + bytes.len() as u64 / BYTES_PER_TRANSACTION);
        Some(saved)
    }

    /// Has the last checkpoint replaced as soon as may be.
    pub fn forget(&mut self) {
        self.due = Seq(0);
    }

    /// Begins a checkpoint, if one is due. The auditor must have just ended a batch.
    pub fn begin_if_due(&mut self, auditor: &Auditor) {
        if auditor.verified.seq >= self.due {
            let mut writes = Packer::default();
            auditor.serial.state().catalog_writes().for_each(|write| writes.push(&write));
            self.draft = Some((0..PARTITIONS, writes));
        }
    }

    /// Does a short part of a checkpoint that has begun. While this says yes, the auditor must stand still.
    pub fn step(&mut self, auditor: &Auditor) -> bool {
        const STEP_BYTES: usize = 256 << 10;
        let Some((partitions, writes)) = &mut self.draft else { return false };
        let goal = writes.size_bytes() + STEP_BYTES;
        for partition in partitions {
            let of_partition = auditor.serial.state().partition_writes(partition);
            of_partition.for_each(|write| writes.push_write(&write));
            if writes.size_bytes() >= goal {
                return true;
            }
        }
        let bytes = state_file::encode(auditor, writes.take());
        self.draft = None;
        self.due = Seq(auditor.verified.seq.0 + bytes.len() as u64 / BYTES_PER_TRANSACTION);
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
