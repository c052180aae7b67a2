//! Copies some of this archive's checkpoints to the object store, as snapshots.
//!
//! A snapshot is worth its room once executing the transactions since the last one would cost more than loading
//! it, so the interval grows with the state. Archives do not coordinate. Each asks the store for the last snapshot,
//! and archive *n* waits *n* + 1 intervals, so that the others write few while the first is up.

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{NodeId, Report, Time, archive::Position, log::LogIndex, timing::Backoff};
use keelhaul_store::{Store, VenueStore};

use super::{
    SLOW_POLL_PERIOD,
    snapshot::{Snapshot, SnapshotWriter},
};
use crate::{
    files::Files,
    storage::{Storage, checkpoint::Manifest},
};

/// A snapshot is due after one transaction for each this many bytes of the checkpoint.
const BYTES_PER_TRANSACTION: u64 = 32;
/// A quiet venue's is due after this many batches, which is two and a quarter hours.
const INTERVAL_BATCHES: u64 = 4096;
/// Reads add entries to the log too, and the log is pruned only up to a snapshot. This many take about 50 MB.
const INTERVAL_ENTRIES: u64 = 1_000_000;

/// One checkpoint on its way into the store.
struct Upload {
    store: VenueStore,
    /// A snapshot from before this entry is of no use: it is damaged, or the archive lacks the blocks that follow it.
    useful_from: LogIndex,
    /// How many intervals this archive lets pass.
    intervals: u64,
    checkpoint: Manifest,
    /// A real disk keeps the file open, so the upload goes on even if the checkpoint is replaced meanwhile.
    files: Files,
    /// Present once the store has shown that a snapshot is due.
    writer: Option<SnapshotWriter>,
}

enum Step {
    Unfinished(Box<Upload>),
    /// With the last snapshot that the store has.
    NotDue(Position),
    Stored(Position),
}

impl Upload {
    /// Copies a few megabytes. A node that stops waits for the step under way.
    fn step(mut self: Box<Self>) -> io::Result<Step> {
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let (backup, index) = (self.store.backup(), self.checkpoint.position.index);
                let newest = Snapshot::list(&*backup)?.into_iter().find(|&taken_at| taken_at <= index);
                let last = newest.map(|index| Snapshot::get(&*backup, index)).transpose()?.flatten();
                match SnapshotWriter::new(self.store.clone(), self.checkpoint.clone()) {
                    Some(writer) if self.is_due(last.as_ref()) => writer,
                    _ => return Ok(Step::NotDue(last.map(|last| last.position).unwrap_or_default())),
                }
            }
        };
        if !writer.step(&mut self.files)? {
            return Ok(Step::Stored(writer.finish(&mut self.files)?.position));
        }
        self.writer = Some(writer);
        Ok(Step::Unfinished(self))
    }

    fn is_due(&self, last: Option<&Snapshot>) -> bool {
        let (position, before) =
            (self.checkpoint.position, last.map(|last| last.position).unwrap_or_default());
        let total_bytes = self.checkpoint.batch.map_or(0, |batch| batch.total_bytes);
        let bytes_since = total_bytes.saturating_sub(last.map_or(0, |last| last.batch.total_bytes));
        let interval_bytes = self.checkpoint.state().end * self.intervals;
        before.index < self.useful_from
            || position.seq.0.saturating_sub(before.seq.0) >= interval_bytes.div_ceil(BYTES_PER_TRANSACTION)
            // The log is pruned only up to a snapshot, so a few huge transactions call for one too.
            || bytes_since >= interval_bytes
            || position.index.0.saturating_sub(before.index.0) >= INTERVAL_ENTRIES * self.intervals
            || position.batch.0.saturating_sub(before.batch.0) >= INTERVAL_BATCHES * self.intervals
    }
}

/// Looks at each new checkpoint, and uploads it if a snapshot is due. No failure of the store stops the archive.
pub(crate) struct SnapshotUploader {
    id: NodeId,
    store: VenueStore,
    worker: Worker<io::Result<Step>>,
    /// The upload under way, between two jobs.
    paused: Option<Box<Upload>>,
    /// The last checkpoint that was uploaded, is being uploaded or was not due.
    considered: LogIndex,
    /// The newest snapshot that it has seen in the store.
    pub newest: Position,
    /// A snapshot that is damaged, until a fresh one is stored.
    damaged: Option<LogIndex>,
    backoff: Backoff,
    retry_at: Time,
    stored_count: u64,
    failure_count: u64,
}

impl SnapshotUploader {
    pub fn new(id: NodeId, store: VenueStore) -> Self {
        Self {
            id,
            store,
            worker: Worker::new("snapshots"),
            paused: None,
            considered: LogIndex(0),
            newest: Position::default(),
            damaged: None,
            backoff: Backoff::new(Duration::from_secs(1), Duration::from_secs(60)),
            retry_at: Time::ZERO,
            stored_count: 0,
            failure_count: 0,
        }
    }

    /// Has a fresh snapshot stored, due or not, in place of one that is damaged.
    pub fn replace(&mut self, damaged: LogIndex) {
        (self.damaged, self.considered) = (Some(damaged), LogIndex(0));
    }

    /// Takes in the worker's result, if it has one.
    pub fn poll(&mut self, now: Time) {
        match self.worker.poll() {
            None => {}
            Some(Ok(Step::Unfinished(upload))) => self.paused = Some(upload),
            Some(Ok(Step::NotDue(last))) => {
                self.newest = last;
                self.backoff.reset();
            }
            Some(Ok(Step::Stored(position))) => {
                tracing::info!(batch = position.batch.0, "stored a snapshot");
                self.newest = position;
                self.damaged.take_if(|damaged| *damaged <= position.index);
                self.stored_count += 1;
                self.backoff.reset();
            }
            Some(Err(error)) => {
                let delay = self.backoff.fail();
                tracing::warn!(%error, ?delay, "cannot store a snapshot: trying again later");
                self.failure_count += 1;
                self.considered = LogIndex(0);
                self.retry_at = now + delay;
            }
        }
    }

    /// Keeps the worker going, and says when to be called again. The newest checkpoint waits until it `may_upload`.
    pub fn advance(
        &mut self,
        may_upload: bool,
        storage: &Storage,
        files: &Files,
        now: Time,
    ) -> io::Result<Time> {
        let newest = &storage.checkpoints.newest;
        let is_new = newest.batch.is_some() && newest.position.index > self.considered;
        if !self.worker.is_busy() && self.paused.is_none() && may_upload && is_new && now >= self.retry_at {
            self.considered = newest.position.index;
            let replaced = self.damaged.filter(|&damaged| damaged <= newest.position.index);
            self.paused = Some(Box::new(Upload {
                store: self.store.clone(),
                useful_from: replaced.map_or(LogIndex(0), LogIndex::next).max(storage.writes_floor),
                intervals: u64::from(self.id.index) + 1,
                checkpoint: newest.clone(),
                files: Files::new(files.disk.share()),
                writer: None,
            }));
        }
        if let Some(upload) = self.paused.take() {
            self.worker.start_job(self.store.is_simulated(), || upload.step())?;
        }
        Ok(if self.worker.is_busy() { now + SLOW_POLL_PERIOD } else { Time::MAX })
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .counter(
                "snapshots_total",
                "Snapshots that this archive has put in the store.",
                self.stored_count,
            )
            .counter(
                "snapshot_failures_total",
                "Attempts to store a snapshot that failed.",
                self.failure_count,
            )
    }
}
