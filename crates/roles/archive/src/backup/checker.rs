//! Checking the backup over and over, slowly, while the archive can still mend it.

use std::io;

use keelhaul_disk::Worker;
use keelhaul_protocol::{Report, Time, archive::BackupEnd, log::LogIndex};
use keelhaul_store::{Store, VenueStore};

use super::{JobError, SLOW_POLL_PERIOD, check::Check};
use crate::{
    files::Files,
    scrub::{PAUSE, STEP_PERIOD},
    storage::{Storage, segment::Segment},
};

/// A job reads this many objects at most, since a store may charge for each.
const JOB_OBJECTS: usize = 8;
/// It also ends after this much, and the rest after it is in proportion. That makes 4 MiB a second.
const JOB_BYTES: u64 = 400 << 10;

pub(super) struct Checker {
    store: VenueStore,
    /// It hands the check back, and says whether there is more of it.
    worker: Worker<(Box<Check>, Result<bool, JobError>)>,
    /// The check under way, between two jobs.
    paused: Option<Box<Check>>,
    resume_at: Time,
    check_count: u64,
    damage_count: u64,
    /// As many as the last whole check found, or more if the present one has.
    hole_count: u64,
}

impl Checker {
    pub fn new(store: VenueStore) -> Self {
        Self {
            store,
            worker: Worker::new("backup-checker"),
            paused: None,
            resume_at: Time::ZERO,
            check_count: 0,
            damage_count: 0,
            hole_count: 0,
        }
    }

    /// Takes in the worker's result, and says whether it found the newest snapshot damaged.
    pub fn poll(&mut self, now: Time) -> io::Result<bool> {
        let Some((mut check, outcome)) = self.worker.poll() else { return Ok(false) };
        self.damage_count += std::mem::take(&mut check.findings.damage_count);
        self.hole_count = self.hole_count.max(check.findings.hole_count);
        let is_snapshot_damaged = std::mem::take(&mut check.findings.is_snapshot_damaged);
        self.resume_at = now + PAUSE;
        match outcome {
            Ok(true) => {
                let jobs = (std::mem::take(&mut check.read_bytes) / JOB_BYTES).max(1);
                self.resume_at = now + STEP_PERIOD * jobs as u32;
                self.paused = Some(check);
            }
            Ok(false) => {
                self.check_count += 1;
                self.hole_count = check.findings.hole_count;
            }
            // The next check begins afresh, and the uploader says what is wrong with the store.
            Err(JobError::Store(error)) => tracing::debug!(%error, "cannot check the backup"),
            Err(JobError::Fatal(error)) => return Err(error),
        }
        Ok(is_snapshot_damaged)
    }

    /// Keeps the worker going, and says when to be called again. A new check reaches to `end` and `snapshot`.
    pub fn advance(
        &mut self,
        (end, snapshot): (BackupEnd, LogIndex),
        storage: &Storage,
        files: &Files,
        now: Time,
    ) -> io::Result<Time> {
        let holds_all = storage.position().index >= end.position.index && end != BackupEnd::default();
        if !self.worker.is_busy() && now >= self.resume_at && holds_all {
            let mut check = self.paused.take().unwrap_or_else(|| {
                let segments = storage.segments().map(Segment::without_indexes).collect();
                Box::new(Check::new(&self.store, segments, end, snapshot))
            });
            // An archive that could not refill all of its history has not pruned the rest, and it must stay.
            let pruned = if storage.is_short { LogIndex(0) } else { storage.floor().index };
            let mut files = Files::new(files.disk.share());
            self.worker.start_job(self.store.is_simulated(), move || {
                let mut outcome = Ok(true);
                for _ in 0..JOB_OBJECTS {
                    if matches!(outcome, Ok(true)) && check.read_bytes < JOB_BYTES {
                        outcome = check.step(&mut files, pruned);
                    }
                }
                (check, outcome)
            })?;
        }
        Ok(if self.worker.is_busy() { now + SLOW_POLL_PERIOD } else { Time::MAX })
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .not_ready_if(
                self.hole_count > 0,
                "the backup has a hole that it cannot mend, and its log names the objects",
            )
            .counter(
                "backup_checks_total",
                "Checks of the whole backup that were finished.",
                self.check_count,
            )
            .counter(
                "backup_damage_total",
                "Objects of the backup that were found missing or damaged.",
                self.damage_count,
            )
            .gauge("backup_holes", "Those that this archive could not store again.", self.hole_count)
    }
}
