//! The *compactor* makes checkpoints beside the archive's thread.
//!
//! All that a [`Compaction`] reads is durable and never changes, and nobody reads what it writes until there
//! is a manifest. So a [`Worker`] takes its steps, a few of them at a time.

mod job;

use std::io;

use keelhaul_disk::Worker;

use self::job::Compaction;
use crate::{
    files::Files,
    records::ReadError,
    storage::{Storage, checkpoint::Manifest},
};

/// Some tens of milliseconds, which is how long the archive waits if it has to give a compaction up.
const STEPS_PER_JOB: usize = 64;

/// Sees one compaction after another through.
pub(crate) struct Compactor {
    worker: Worker<JobResult>,
    /// The one under way, between two jobs.
    paused: Option<Compaction>,
}

/// What the worker hands back.
struct JobResult {
    compaction: Compaction,
    outcome: Result<(), ReadError>,
    read_bytes: u64,
}

impl Compactor {
    pub fn new() -> Self {
        Self { worker: Worker::new("compactor"), paused: None }
    }

    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    /// Gives up the compaction under way. Nothing more is written after this.
    ///
    /// A disk that failed is still fatal: it reports a failed sync only once, and a transfer may reuse the file.
    pub fn abandon(&mut self) -> io::Result<()> {
        self.paused = None;
        match self.worker.wait() {
            Some(JobResult { outcome: Err(ReadError::Fatal(error)), .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// Keeps the worker going, and at the end hands over the durable checkpoint. It goes on after a fault.
    pub fn advance(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
    ) -> Result<Option<Manifest>, ReadError> {
        if let Some(JobResult { compaction, outcome, read_bytes }) = self.worker.poll() {
            files.read_bytes += read_bytes;
            self.paused = Some(compaction);
            outcome?;
        }
        if let Some(done) = self.paused.as_mut().filter(|compaction| compaction.is_written()) {
            let manifest = done.finish(storage, files)?;
            self.paused = None;
            return Ok(Some(manifest));
        }
        if !self.worker.is_busy()
            && let Some(compaction) = self.paused.take().or_else(|| Compaction::begin_if_due(storage))
        {
            self.start_job(compaction, files)?;
        }
        Ok(None)
    }

    fn start_job(&mut self, mut compaction: Compaction, files: &Files) -> io::Result<()> {
        self.worker.start(files.disk.as_ref(), move |disk| {
            let mut files = Files::new(disk);
            let outcome = (0..STEPS_PER_JOB).try_for_each(|_| compaction.step(&mut files));
            JobResult { compaction, outcome, read_bytes: files.read_bytes }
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
    let mut storage =
        Storage::open(&mut files, crate::Settings { segment_bytes: 0, ..Default::default() }, Time::ZERO)?;
    let (outcomes, writes) = Default::default();
    storage.append(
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
    while storage.durable == LogIndex(0) {
        storage.write_behind(&mut files, std::time::Duration::from_secs(1))?;
    }
    let mut compaction = Compaction::begin_if_due(&mut storage).unwrap();
    disk.fail_syncs(true);
    while compaction.step(&mut files).is_ok() {}
    compactor.start_job(compaction, &files)?;
    assert!(compactor.abandon().is_err());
    Ok(())
}
