//! The *compactor* makes checkpoints beside the archive's thread.
//!
//! All that a [`Compaction`] reads is durable and never changes, and nobody reads what it writes until there
//! is a manifest. So a [`Worker`] takes its steps, a few of them at a time.
//!
//! All archives begin a checkpoint at the same seal, and may share their cores and disks with the sequencers. So the work
//! is spread out, as PostgreSQL spreads its checkpoints, unless blocks come so fast that it would fall behind.

mod job;

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::Time;

use self::job::Compaction;
pub(crate) use self::job::write_whole;
use crate::{
    block_writer::POLL_PERIOD,
    files::Files,
    records::ReadError,
    storage::{Storage, checkpoint::Manifest},
};

/// These take some tens of milliseconds, which is how long the archive waits if it has to give a compaction up.
const STEPS_PER_JOB: usize = 64;
/// A compaction that is not behind reads and writes this much a second, which takes about a tenth of a core.
const SPREAD_BYTES_PER_S: f64 = 32e6;
/// It does so in jobs of this size, which take a millisecond or two.
const SPREAD_JOB_BYTES: u64 = 512 << 10;

/// Runs one compaction after another.
pub(crate) struct Compactor {
    worker: Worker<JobResult>,
    /// The one under way, between two jobs.
    paused: Option<Compaction>,
    /// When its next job may start, unless it is behind.
    resume_at: Time,
}

/// What the worker hands back.
struct JobResult {
    compaction: Compaction,
    outcome: Result<(), ReadError>,
    read_bytes: u64,
    written_bytes: u64,
}

impl Compactor {
    pub fn new() -> Self {
        Self { worker: Worker::new("compactor"), paused: None, resume_at: Time::ZERO }
    }

    /// When to call [`Self::advance`] again.
    pub fn due(&self, now: Time) -> Time {
        match self.paused {
            _ if self.worker.is_busy() => now + POLL_PERIOD,
            Some(_) if now < self.resume_at => self.resume_at,
            _ => Time::MAX,
        }
    }

    /// Gives up the compaction under way. Nothing more is written after this.
    ///
    /// A disk that failed is still fatal: it reports a failed sync only once, and a refill may reuse the file.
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
        now: Time,
    ) -> Result<Option<Manifest>, ReadError> {
        if let Some(JobResult { compaction, outcome, read_bytes, written_bytes }) = self.worker.poll() {
            // A small job needs no rest after it.
            let bytes = read_bytes + written_bytes;
            if bytes >= SPREAD_JOB_BYTES {
                self.resume_at = now + Duration::from_secs_f64(bytes as f64 / SPREAD_BYTES_PER_S);
            }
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
            if compaction.is_behind(storage) {
                self.start_job(compaction, files, u64::MAX)?;
            } else if now >= self.resume_at {
                self.start_job(compaction, files, SPREAD_JOB_BYTES)?;
            } else {
                self.paused = Some(compaction);
            }
        }
        Ok(None)
    }

    fn start_job(&mut self, mut compaction: Compaction, files: &Files, bytes_max: u64) -> io::Result<()> {
        self.worker.start(files.disk.as_ref(), move |disk| {
            let mut files = Files::new(disk);
            let written_before = compaction.written_bytes();
            let outcome = (0..STEPS_PER_JOB).try_for_each(|_| {
                let bytes = files.read_bytes + compaction.written_bytes() - written_before;
                if bytes < bytes_max { compaction.step(&mut files) } else { Ok(()) }
            });
            let written_bytes = compaction.written_bytes() - written_before;
            JobResult { compaction, outcome, read_bytes: files.read_bytes, written_bytes }
        })
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Write};
    use keelhaul_disk::SimulatedDisk;
    use keelhaul_protocol::{archive::Block, log::Command};

    use super::*;
    use crate::Settings;

    /// Stores a seal that opens so many accounts, each with a balance.
    fn append(storage: &mut Storage, files: &mut Files, accounts: u32) -> io::Result<()> {
        let open = |first| {
            let (account, asset, amount) = (AccountId(first), AssetId(1), Amount(1 << 50));
            [
                Write::Accounts { first: account, count: 1, record: Account::default() },
                Write::Balance { account, asset, amount },
            ]
        };
        let (index, writes) = (storage.position().index.next(), (1..=accounts).flat_map(open).collect());
        let (outcomes, particulars) = Default::default();
        storage.append(
            files,
            vec![Block {
                index,
                link: Default::default(),
                command: Command::Seal,
                outcomes,
                particulars,
                writes,
            }],
            Time::ZERO,
        )?;
        while storage.durable < index {
            storage.write_behind(files, Duration::from_secs(index.0))?;
        }
        Ok(())
    }

    #[test]
    fn giving_up_does_not_hide_a_failed_sync() -> io::Result<()> {
        let disk = SimulatedDisk::new();
        let (mut files, mut compactor) = (Files::new(Box::new(disk.clone())), Compactor::new());
        let mut storage =
            Storage::open(&mut files, Settings { segment_bytes: 0, ..Default::default() }, Time::ZERO)?;
        append(&mut storage, &mut files, 0)?;
        let mut compaction = Compaction::begin_if_due(&mut storage).unwrap();
        disk.fail_syncs(true);
        while compaction.step(&mut files).is_ok() {}
        compactor.start_job(compaction, &files, u64::MAX)?;
        assert!(compactor.abandon().is_err());
        Ok(())
    }

    #[test]
    fn a_checkpoint_is_spread_out_unless_blocks_outrun_it() -> io::Result<()> {
        for later_accounts in [0, 100_000] {
            let (mut files, mut compactor) = (Files::new(Box::new(SimulatedDisk::new())), Compactor::new());
            let mut storage = Storage::open(&mut files, Settings::small(), Time::ZERO)?;
            append(&mut storage, &mut files, 300_000)?;
            compactor.paused = Compaction::begin_if_due(&mut storage);
            append(&mut storage, &mut files, later_accounts)?;
            // The clock hardly moves between two calls, so all the time that it takes is rest.
            let mut now = Time::ZERO;
            let manifest = loop {
                now += Duration::from_micros(50);
                if let Some(manifest) = compactor.advance(&mut storage, &mut files, now).ok().unwrap() {
                    break manifest;
                }
            };
            let spread = Duration::from_secs_f64(manifest.state().end as f64 / SPREAD_BYTES_PER_S);
            assert_eq!(now > spread, later_accounts == 0, "it took {now:?}");
        }
        Ok(())
    }
}
