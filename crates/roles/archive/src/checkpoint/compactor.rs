//! The *compactor* makes checkpoints beside the archive's thread.
//!
//! All that a [`Compaction`] reads is durable and never changes, and nobody reads what it writes until there
//! is a manifest. So a [`Worker`] takes its steps, a *stint* of them at a time.

use std::io;

use keelhaul_disk::Worker;

use super::{Manifest, compaction::Compaction};
use crate::store::{
    Store,
    files::{Fault, Files},
};

/// Some tens of milliseconds, which is how long the archive waits if it has to give a compaction up.
const STINT_STEPS: usize = 64;

/// Sees one compaction after another through.
pub(crate) struct Compactor {
    worker: Worker<Stint>,
    /// The one under way, between two stints.
    resting: Option<Compaction>,
}

/// What the worker hands back.
struct Stint {
    compaction: Compaction,
    outcome: Result<(), Fault>,
    read_bytes: u64,
}

impl Compactor {
    pub fn new() -> Self {
        Self { worker: Worker::new("compactor"), resting: None }
    }

    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    /// Gives up the compaction under way. Nothing more is written after this.
    ///
    /// A disk that failed is still fatal: it reports a failed sync only once, and a transfer may reuse the file.
    pub fn abandon(&mut self) -> io::Result<()> {
        self.resting = None;
        match self.worker.wait() {
            Some(Stint { outcome: Err(Fault::Fatal(error)), .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// Keeps the worker going, and at the end hands over the durable checkpoint. It goes on after a fault.
    pub fn tend(&mut self, store: &mut Store, files: &mut Files) -> Result<Option<Manifest>, Fault> {
        if let Some(Stint { compaction, outcome, read_bytes }) = self.worker.poll() {
            files.read_bytes += read_bytes;
            self.resting = Some(compaction);
            outcome?;
        }
        if let Some(done) = self.resting.as_mut().filter(|compaction| compaction.is_written()) {
            let manifest = done.finish(store, files)?;
            self.resting = None;
            return Ok(Some(manifest));
        }
        if !self.worker.is_busy()
            && let Some(compaction) = self.resting.take().or_else(|| Compaction::begin_if_due(store))
        {
            self.start_stint(compaction, files)?;
        }
        Ok(None)
    }

    fn start_stint(&mut self, mut compaction: Compaction, files: &Files) -> io::Result<()> {
        self.worker.start(files.disk.as_ref(), move |disk| {
            let mut files = Files::new(disk);
            let outcome = (0..STINT_STEPS).try_for_each(|_| compaction.step(&mut files));
            Stint { compaction, outcome, read_bytes: files.read_bytes }
        })
    }
}

#[test]
fn giving_up_does_not_hide_a_failed_sync() -> io::Result<()> {
    use keelhaul_protocol::{
        Time,
        archive::Block,
        log::{Command, LogIndex},
    };

    let disk = keelhaul_disk::SimulatedDisk::new();
    let (mut files, mut compactor) = (Files::new(Box::new(disk.clone())), Compactor::new());
    let mut store =
        Store::open(&mut files, crate::Settings { segment_bytes: 0, ..Default::default() }, Time::ZERO)?;
    let (outcomes, writes) = Default::default();
    store.append(
        &mut files,
        vec![Block {
            index: LogIndex(1),
            command: Command::Seal,
            outcomes,
            particulars: Default::default(),
            writes,
        }],
        Time::ZERO,
    )?;
    while store.durable == LogIndex(0) {
        store.write_behind(&mut files, std::time::Duration::from_secs(1))?;
    }
    let mut compaction = Compaction::begin_if_due(&mut store).unwrap();
    disk.fail_syncs(true);
    while compaction.step(&mut files).is_ok() {}
    compactor.start_stint(compaction, &files)?;
    assert!(compactor.abandon().is_err());
    Ok(())
}
