//! Copies some of this archive's checkpoints to the object store, as snapshots.
//!
//! A snapshot is worth its room once executing the transactions since the last one would cost more than loading
//! it, so the interval grows with the state, up to what a recovery has time for.
//!
//! Archives do not coordinate. Each asks the store for the last snapshot,
//! and waits one more interval for each archive before it that keeps up, so that the others write few while the first does.

use std::{io, time::Duration};

use keelhaul_disk::Task;
use keelhaul_protocol::{Report, Time, archive::Position, log::LogIndex, timing::Backoff};
use keelhaul_store::{Store, VenueStore};

use super::{snapshot::Snapshot, thinning::thin_out};
use crate::{
    compaction::merging_threads,
    files::Files,
    storage::{Storage, checkpoint::Manifest},
};

/// A snapshot is due after one transaction for each this many bytes of the state.
const BYTES_PER_TRANSACTION: u64 = 32;
/// However large the state is, one is due after this many, which a recovery executes again in about five minutes.
const INTERVAL_TRANSACTIONS: u64 = 12_000_000;
/// Those that stay for auditors are no further apart than this, which is about an hour of an audit.
const SPACING_TRANSACTIONS_MAX: u64 = 8 * INTERVAL_TRANSACTIONS;
/// A quiet venue's is due after this many batches, which is two and a quarter hours.
const INTERVAL_BATCHES: u64 = 4096;
/// Reads add entries to the log too, and the log is pruned only up to a snapshot. This many take about 50 MB.
const INTERVAL_ENTRIES: u64 = 1_000_000;

/// How many transactions make a snapshot of a state of this size due.
pub(super) fn interval_transactions(state_bytes: u64) -> u64 {
    state_bytes.div_ceil(BYTES_PER_TRANSACTION).clamp(1, INTERVAL_TRANSACTIONS)
}

/// How many intervals lie between a snapshot, or else the start of the log, and a checkpoint of a state of this size.
fn intervals_between(last: Option<&Snapshot>, checkpoint: &Manifest, state_bytes: u64) -> u64 {
    let (before, bytes_before) = last.map(|last| (last.position, last.batch.total_bytes)).unwrap_or_default();
    let (position, state_bytes) = (checkpoint.position, state_bytes.max(1));
    let replayed = position.seq.0.saturating_sub(before.seq.0);
    let by_transactions = replayed / interval_transactions(state_bytes);
    // The log is pruned only up to a snapshot, so a few huge transactions call for one too.
    let by_bytes =
        checkpoint.batch.map_or(0, |batch| batch.total_bytes).saturating_sub(bytes_before) / state_bytes;
    let by_entries = position.index.0.saturating_sub(before.index.0) / INTERVAL_ENTRIES;
    let by_batches = position.batch.0.saturating_sub(before.batch.0) / INTERVAL_BATCHES;
    by_transactions.max(by_bytes).max(by_entries).max(by_batches)
}

/// Looks at each new checkpoint, and uploads it if a snapshot is due. No failure of the store stops the archive.
pub(crate) struct SnapshotUploader {
    store: VenueStore,
    /// It gives the last snapshot that the store has, and whether that is its own work.
    task: Task<io::Result<(Position, bool)>>,
    /// The last checkpoint that was uploaded, is being uploaded or was not due.
    considered: LogIndex,
    /// The checkpoint that the task reads.
    pub in_use: Option<LogIndex>,
    /// The newest snapshot that it has seen in the store.
    pub newest: Position,
    /// A snapshot that is damaged, until a fresh one is stored.
    damaged: Option<LogIndex>,
    /// A full disk waits for a snapshot that goes this far.
    wanted: LogIndex,
    backoff: Backoff,
    retry_at: Time,
    stored_count: u64,
    failure_count: u64,
}

impl SnapshotUploader {
    pub fn new(store: VenueStore) -> Self {
        let task = Task::new("snapshots", store.is_simulated());
        let backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
        let (considered, newest, damaged, wanted, retry_at, stored_count, failure_count) = Default::default();
        Self {
            store,
            task,
            considered,
            in_use: None,
            newest,
            damaged,
            wanted,
            backoff,
            retry_at,
            stored_count,
            failure_count,
        }
    }

    /// Has a fresh snapshot stored, due or not, in place of one that is damaged.
    pub fn replace(&mut self, damaged: LogIndex) {
        (self.damaged, self.considered) = (Some(damaged), LogIndex(0));
    }

    /// Has the checkpoint at this entry stored, due or not, unless the store has it.
    pub fn hasten(&mut self, checkpoint: LogIndex) {
        if checkpoint > self.wanted {
            (self.wanted, self.considered) = (checkpoint, LogIndex(0));
        }
    }

    /// Takes in the job's result, if it has one.
    pub fn poll(&mut self, now: Time) {
        match self.task.poll(now).inspect(|_| self.in_use = None) {
            None => {}
            Some(Ok((newest, is_own))) => {
                self.newest = newest;
                self.backoff.reset();
                if is_own {
                    tracing::info!(batch = newest.batch.0, "stored a snapshot");
                    self.damaged.take_if(|damaged| *damaged <= newest.index);
                    self.stored_count += 1;
                }
            }
            Some(Err(error)) => {
                let delay = self.backoff.fail();
                tracing::warn!(%error, ?delay, "cannot store a snapshot: trying again later");
                self.failure_count += 1;
                (self.considered, self.retry_at) = (LogIndex(0), now + delay);
            }
        }
    }

    /// Starts the next job, and says when to be called again. The newest checkpoint waits until it `may_upload`, and
    /// `rank` archives have the first turn.
    pub fn advance(
        &mut self,
        may_upload: bool,
        rank: usize,
        storage: &Storage,
        files: &Files,
        now: Time,
    ) -> Time {
        let (checkpoint, index) = (&storage.checkpoints.newest, storage.checkpoints.newest.position.index);
        let is_new = checkpoint.batch.is_some() && index > self.considered;
        if !self.task.is_busy() && may_upload && is_new && now >= self.retry_at {
            (self.considered, self.in_use) = (index, Some(index));
            // An earlier snapshot is of no use: it is damaged, it frees too little, or the archive lacks the blocks that follow it.
            let replaced = self.damaged.filter(|&damaged| damaged <= index);
            let useful_from = replaced
                .map_or(LogIndex(0), LogIndex::next)
                .max(storage.writes_floor)
                .max(self.wanted.min(index));
            // An image that was made because a snapshot is due may show that the state has grown. That must not put it off.
            let weights = storage.checkpoints.all().take(2).map(Manifest::weight).filter(|&it| it > 0);
            let state_bytes = weights.min().unwrap_or_default();
            let (store, checkpoint) = (self.store.clone(), checkpoint.clone());
            let (threads, mut files) = (merging_threads(storage, files), files.share());
            self.task.start(async move {
                let newest =
                    Snapshot::list(&*store.backup())?.into_iter().find(|&taken_at| taken_at <= index);
                let last = newest.map(|index| Snapshot::get(&*store.backup(), index)).transpose()?.flatten();
                let position = last.as_ref().map(|last| last.position).unwrap_or_default();
                if position.index >= useful_from
                    && intervals_between(last.as_ref(), &checkpoint, state_bytes) <= rank as u64
                {
                    return Ok((position, false));
                }
                Snapshot::upload(&store, &checkpoint, threads, &mut files)?;
                let spacing = (checkpoint.weight() / BYTES_PER_TRANSACTION).min(SPACING_TRANSACTIONS_MAX);
                if spacing > INTERVAL_TRANSACTIONS
                    && let Err(error) = thin_out(&store, spacing)
                {
                    tracing::warn!(%error, "cannot delete a snapshot that is no longer needed");
                }
                Ok((checkpoint.position, true))
            });
        }
        self.task.due(now)
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .counter("snapshots_total", "Snapshots that this archive has stored.", self.stored_count)
            .counter("snapshot_failures_total", "Failed attempts to store one.", self.failure_count)
    }
}

#[test]
fn no_state_is_so_large_that_a_recovery_must_execute_without_end() {
    use crate::storage::checkpoint::{Chunk, Contents};
    for state_bytes in [1 << 20, 1 << 30, 1 << 40] {
        let position = Position { seq: keelhaul_clearing::Seq(20_000_000), ..Position::default() };
        let chunks = vec![Chunk { contents: Contents::Catalog, offset: 0, end: state_bytes }];
        assert!(
            intervals_between(None, &Manifest { position, chunks, ..Manifest::default() }, state_bytes) > 0
        );
    }
}
