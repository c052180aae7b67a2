//! Deciding when this archive adds to the backup, and following what the others add.
//!
//! The archive with the lowest number does the uploading, of those that keep up with the log and can reach the store.
//! The others only check that each piece which it announces is there. If the backup stands still, they step in.

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    NodeId, Report, Time,
    archive::{BackupEnd, Position},
    timing::{Backoff, LogLimiter, Periodic},
};
use keelhaul_store::SharedStore;

use super::{
    layout::rank,
    upload::{Addition, PIECE_BYTES, Upload},
};
use crate::{block_writer::POLL_PERIOD, files::Files, peers::Peers, storage::Storage};

/// A piece is uploaded this many times in a slot, so once a second. That bounds what the loss of every disk costs.
const PIECES_PER_SLOT: u32 = 12;
/// Keeps the number of objects down when tests make the slot very short.
const PERIOD_MIN: Duration = Duration::from_millis(20);
/// Archive *n* steps in when the backup has stood still for *n* times this many periods.
const STALL_PERIODS: u32 = 3;
/// Old pieces are looked for once in this many periods, if the archive has pruned since.
const CLEANING_PERIODS: u32 = 60;

pub(super) struct Uploader {
    id: NodeId,
    store: SharedStore,
    venue: String,
    period: Duration,
    worker: Worker<io::Result<BackupEnd>>,
    /// Where the store has shown the backup to end.
    end: Option<BackupEnd>,
    /// When the backup last grew, or held all that there was.
    advanced_at: Time,
    /// When the last job began.
    started_at: Time,
    retry_at: Time,
    backoff: Backoff,
    is_failing: bool,
    cleaning_timer: Periodic,
    cleaned_before: Position,
    failure_count: u64,
    failure_log: LogLimiter,
}

impl Uploader {
    pub fn new(id: NodeId, store: SharedStore, venue: String, slot: Duration) -> Self {
        let period = (slot / PIECES_PER_SLOT).max(PERIOD_MIN);
        Self {
            id,
            store,
            venue,
            period,
            worker: Worker::new("backup"),
            end: None,
            advanced_at: Time::ZERO,
            started_at: Time::ZERO,
            retry_at: Time::ZERO,
            backoff: Backoff::new(period / 4, period * 4),
            is_failing: false,
            cleaning_timer: Periodic::new(period * CLEANING_PERIODS),
            cleaned_before: Position::default(),
            failure_count: 0,
            failure_log: LogLimiter::default(),
        }
    }

    /// As far as the backup is known to reach.
    pub fn end(&self) -> BackupEnd {
        self.end.unwrap_or_default()
    }

    /// The same for the other archives, which leave the work to this one only while the store serves it.
    pub fn announced_end(&self) -> Option<BackupEnd> {
        self.end.filter(|_| !self.is_failing)
    }

    /// Keeps the worker going, and says when to be called again.
    pub fn advance(
        &mut self,
        storage: &Storage,
        files: &Files,
        peers: &Peers,
        now: Time,
    ) -> io::Result<Time> {
        if let Some(result) = self.worker.poll() {
            self.on_result(result, now);
        }
        if self.worker.is_busy() {
            return Ok(now + POLL_PERIOD);
        }
        if now < self.retry_at {
            return Ok(self.retry_at);
        }
        let announced =
            peers.statuses().filter_map(|(_, status)| status.backup).chain(self.end).max_by_key(rank);
        let end = announced.unwrap_or_default();
        let addition = self.addition(&end, storage, files, peers, now);
        if addition.is_none() && self.end.is_some() && announced == self.end && !self.is_failing {
            // An archive's heartbeat wakes it more often than a piece is due, except in tests.
            return Ok(now + self.period);
        }
        let floor = Some(storage.floor()).filter(|&floor| {
            addition.is_some() && floor != self.cleaned_before && self.cleaning_timer.due(now)
        });
        self.cleaned_before = floor.unwrap_or(self.cleaned_before);
        // The first job asks the store itself, since the peers may know as little as this archive does.
        let believed_end = self.end.and(announced);
        let upload =
            Upload { store: self.store.clone(), venue: self.venue.clone(), believed_end, addition, floor };
        self.started_at = now;
        self.worker.start_job(self.store.is_simulated(), || upload.run())?;
        Ok(now + POLL_PERIOD)
    }

    fn on_result(&mut self, result: io::Result<BackupEnd>, now: Time) {
        match result {
            Ok(end) => {
                if std::mem::take(&mut self.is_failing) {
                    tracing::info!(seq = end.position.seq.0, "the backup works again");
                }
                self.backoff.reset();
                if self.end.replace(end) == Some(end) {
                    // The job found nothing to add, and the next would find no more at once.
                    self.retry_at = now + self.period / 4;
                } else {
                    self.advanced_at = now;
                }
            }
            Err(error) => {
                if let Some(suppressed) = self.failure_log.admit(now) {
                    tracing::warn!(%error, suppressed, "cannot add to the backup, so nothing more may be anchored");
                }
                self.is_failing = true;
                self.failure_count += 1;
                self.retry_at = now + self.backoff.fail();
            }
        }
    }

    /// What this archive should upload now, if anything.
    fn addition(
        &mut self,
        end: &BackupEnd,
        storage: &Storage,
        files: &Files,
        peers: &Peers,
        now: Time,
    ) -> Option<Addition> {
        let segment = storage.segment(|segment_end| segment_end.index <= end.next.0);
        let is_finished = segment.start != storage.tail.segment.start;
        let waiting_bytes = match segment.start.index.cmp(&end.next.0) {
            std::cmp::Ordering::Less => 0,
            std::cmp::Ordering::Equal => segment.history().end.saturating_sub(end.next.1),
            std::cmp::Ordering::Greater => segment.history().end,
        };
        let rooted = storage.batches.rooted();
        let has_headers = rooted > end.headers && (waiting_bytes > 0 || end.position.batch > end.headers);
        if waiting_bytes == 0 && !has_headers {
            self.advanced_at = now;
            return None;
        }
        let has_senior = peers
            .statuses()
            .any(|(peer, status)| peer < self.id && status.is_current && status.backup.is_some());
        let has_stalled = now >= self.advanced_at + self.period * STALL_PERIODS * u32::from(self.id.index);
        // A poster waits for each new header, and a backup that is far behind should not rest.
        let is_due = has_headers
            || is_finished
            || waiting_bytes >= PIECE_BYTES
            || now >= self.started_at + self.period;
        (is_due && (has_stalled || !has_senior)).then(|| Addition {
            files: Files::new(files.disk.share()),
            segment: segment.without_indexes(),
            is_finished,
            rooted,
        })
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .gauge(
                "backup_seq",
                "The last transaction that would survive the loss of every disk.",
                self.end().position.seq.0,
            )
            .counter(
                "backup_failures_total",
                "Attempts to add to the backup that failed.",
                self.failure_count,
            )
    }
}
