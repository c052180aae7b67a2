//! Copies some of this archive's checkpoints to the object store, as snapshots.
//!
//! A snapshot is worth its room once executing the transactions since the last one would cost more than loading
//! it, so the interval grows with the state. Archives do not coordinate. Each asks the store for the last snapshot,
//! and archive *n* waits *n* + 1 intervals, so that the others write few while the first is up.

use std::{io, sync::Arc, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{NodeId, Report, Time, archive::Position, log::LogIndex, timing::Backoff};
use keelhaul_snapshot::{self as snapshot, SnapshotSource, Writer};
use keelhaul_store::{SharedStore, VenueStore};

use super::{SLOW_POLL_PERIOD, layout};
use crate::{
    files::Files,
    records::ReadError,
    storage::{
        Storage,
        checkpoint::{Manifest, Section},
    },
};

/// A snapshot is due after one transaction for each this many bytes of the checkpoint.
const BYTES_PER_TRANSACTION: u64 = 32;
/// A quiet venue's is due after this many batches, which is two and a quarter hours.
const INTERVAL_BATCHES: u64 = 4096;
/// Reads add entries to the log too, and the log is pruned only up to a snapshot. This many take about 50 MB.
const INTERVAL_ENTRIES: u64 = 1_000_000;
/// One job copies this many chunks, which is a few megabytes. A node that stops waits for the job under way.
const CHUNKS_PER_JOB: usize = 32;

/// One checkpoint on its way into the store.
struct Upload {
    store: SharedStore,
    /// A snapshot from before this entry is of no use: it is damaged, or the archive lacks the blocks that follow it.
    useful_from: LogIndex,
    /// How many intervals this archive lets pass.
    intervals: u64,
    checkpoint: Manifest,
    /// A real disk keeps the file open, so the upload goes on even if the checkpoint is replaced meanwhile.
    files: Files,
    /// Present once the store has shown that a snapshot is due.
    writer: Option<Writer>,
    chunks_done: usize,
}

enum Step {
    Unfinished(Box<Upload>),
    /// With the last snapshot that the store has.
    NotDue(Position),
    Stored(Box<snapshot::Manifest>),
}

impl Upload {
    fn step(mut self: Box<Self>) -> io::Result<Step> {
        let batch = self.checkpoint.batch.expect("only a checkpoint that follows a batch is uploaded");
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let last = layout::if_intact(self.store.newest_through(batch.header.number))?.flatten();
                if !self.is_due(last.as_ref()) {
                    return Ok(Step::NotDue(
                        last.as_ref().map(snapshot::Manifest::position).unwrap_or_default(),
                    ));
                }
                let Position { index, hash, .. } = self.checkpoint.position;
                Writer::new(snapshot::Manifest::new(batch.header, index, hash, batch.total_bytes))
            }
        };
        for chunk in self.checkpoint.chunks.iter().skip(self.chunks_done).take(CHUNKS_PER_JOB) {
            let (checkpoint, files) = (&self.checkpoint, &mut self.files);
            let read = match chunk.section {
                Section::Catalog => checkpoint.read(files, chunk).map(snapshot::Chunk::Catalog),
                Section::Partition(number) => {
                    checkpoint.read(files, chunk).map(|writes| snapshot::Chunk::Partition(number, writes))
                }
                Section::Registry => checkpoint.read(files, chunk).map(snapshot::Chunk::Registry),
            };
            match read {
                Ok(chunk) => writer.push(&*self.store, &chunk)?,
                Err(ReadError::Damaged(_)) => {
                    return Err(io::Error::other("the checkpoint is damaged or gone"));
                }
                Err(ReadError::Fatal(error)) => return Err(error),
            }
            self.chunks_done += 1;
        }
        if self.chunks_done == self.checkpoint.chunks.len() {
            return writer.finish(&*self.store).map(Box::new).map(Step::Stored);
        }
        self.writer = Some(writer);
        Ok(Step::Unfinished(self))
    }

    fn is_due(&self, last: Option<&snapshot::Manifest>) -> bool {
        let (position, before) =
            (self.checkpoint.position, last.map(snapshot::Manifest::position).unwrap_or_default());
        let total_bytes = self.checkpoint.batch.map_or(0, |batch| batch.total_bytes);
        let bytes_since = total_bytes.saturating_sub(last.map_or(0, |last| last.total_bytes));
        let interval_bytes = self.checkpoint.state().end * self.intervals;
        before.index < self.useful_from
            || position.seq.0.saturating_sub(before.seq.0) >= interval_bytes.div_ceil(BYTES_PER_TRANSACTION)
            // The log is pruned only up to a snapshot, so a few huge transactions call for one too.
            || bytes_since >= interval_bytes
            || position.index.0.saturating_sub(before.index.0) >= INTERVAL_ENTRIES * self.intervals
            || position.batch.0 - before.batch.0 >= INTERVAL_BATCHES * self.intervals
    }
}

/// Looks at each new checkpoint, and uploads it if a snapshot is due. No failure of the store stops the archive.
pub(crate) struct SnapshotUploader {
    id: NodeId,
    store: SharedStore,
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
            store: Arc::new(store),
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
            Some(Ok(Step::Stored(manifest))) => {
                let bytes: u64 = manifest.state.iter().chain(&manifest.registry).map(|part| part.bytes).sum();
                tracing::info!(batch = manifest.batch().0, bytes, "stored a snapshot");
                self.newest = manifest.position();
                self.damaged.take_if(|damaged| *damaged <= manifest.log_index);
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
                chunks_done: 0,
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
