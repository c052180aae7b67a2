//! Deciding when this archive adds to the backup, and following what the others add.
//!
//! The archive with the lowest number does the uploading, of those that keep up with the log and can reach the store.
//! The others only see that each piece which it announces is there. If the backup stands still, they step in.

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    NodeId, Report, Time,
    archive::{BackupEnd, Position},
    log::LogIndex,
    timing::{Backoff, IDLE_POLL_PERIOD_MAX, IdleBackoff, log_limited},
};
use keelhaul_store::SharedStore;

use super::{
    layout::Place,
    upload::{Addition, PIECE_BYTES, upload},
};
use crate::{block_writer::POLL_PERIOD, files::Files, peers::Peers, storage::Storage};

/// A piece is uploaded this many times in a slot, so once a second. That bounds what the loss of every disk costs.
const PIECES_PER_SLOT: u32 = 12;
/// Keeps the number of objects down when tests make the slot very short.
const PERIOD_MIN: Duration = Duration::from_millis(20);
/// Archive *n* steps in when the backup has stood still for *n* times this many periods. An idle archive looks at the
/// store once in this many, and less often after a while.
const STALL_PERIODS: u32 = 3;
/// Any broker can make a gateway wait for the backup. So only this many pieces go early for that, and then one a period.
const EARLY_PIECES_BURST: u32 = 10_000;

pub(crate) struct Uploader {
    id: NodeId,
    backup: SharedStore,
    pub period: Duration,
    worker: Worker<io::Result<BackupEnd>>,
    /// Where the store last showed the backup to end.
    pub end: Option<BackupEnd>,
    /// The furthest that it has ever shown.
    furthest: Option<Position>,
    /// When the backup last grew, or held all that there was.
    advanced_at: Time,
    /// When the last job began.
    started_at: Time,
    /// The latest version of the keys, and an entry of the log by which it was reached.
    keys_changed: (u64, LogIndex),
    /// The entry for which a gateway last said that it waits.
    pub wanted: Option<LogIndex>,
    /// When the token bucket for early pieces is full again.
    early_pieces_full_at: Time,
    idle: IdleBackoff<(u64, u64)>,
    retry_at: Time,
    backoff: Backoff,
    /// Why the last job failed, if it did.
    failure: Option<io::Error>,
    failure_count: u64,
}

impl Uploader {
    pub fn new(id: NodeId, backup: SharedStore, slot: Duration) -> Self {
        let period = (slot / PIECES_PER_SLOT).max(PERIOD_MIN);
        Self {
            id,
            worker: Worker::new("backup", backup.is_simulated()),
            backup,
            period,
            end: None,
            furthest: None,
            advanced_at: Time::ZERO,
            started_at: Time::ZERO,
            keys_changed: Default::default(),
            wanted: None,
            early_pieces_full_at: Time::ZERO,
            idle: IdleBackoff::default(),
            retry_at: Time::ZERO,
            backoff: Backoff::new(period / 4, period * 4),
            failure: None,
            failure_count: 0,
        }
    }

    /// The end for the other archives, which leave the work to this one only while the store serves it.
    pub fn announced_end(&self) -> Option<BackupEnd> {
        self.end.filter(|_| self.failure.is_none())
    }

    /// Whether the backup has reached what a gateway waits for, since this was last asked.
    pub fn take_wanted(&mut self) -> bool {
        let end = self.announced_end();
        self.wanted.take_if(|wanted| end.is_some_and(|end| end.position.index >= *wanted)).is_some()
    }

    /// The furthest that the backup has been seen to reach, unless the store is now empty or another's.
    pub fn store_end(&self) -> Option<Position> {
        self.furthest.filter(|_| self.refusal().is_none())
    }

    /// How many archives have a lower number, keep up with the log and can reach the store.
    pub fn rank(&self, peers: &Peers) -> usize {
        peers
            .statuses()
            .filter(|&(peer, status)| peer < self.id && status.is_current && status.backup.is_some())
            .count()
    }

    fn refusal(&self) -> Option<&io::Error> {
        self.failure.as_ref().filter(|error| error.kind() == io::ErrorKind::PermissionDenied)
    }

    /// Takes in the worker's result, if it has one.
    pub fn poll(&mut self, now: Time) {
        match self.worker.poll() {
            None => {}
            Some(Ok(end)) => {
                if self.failure.take().is_some() {
                    tracing::info!(seq = end.position.seq.0, "the backup works again");
                }
                self.backoff.reset();
                self.furthest = self.furthest.into_iter().chain([end.position]).max_by_key(|it| it.index);
                if self.end.replace(end) == Some(end) {
                    // The job found nothing to add, and the next would find no more at once.
                    self.retry_at = now + self.period / 4;
                } else {
                    self.advanced_at = now;
                }
            }
            Some(Err(error)) => {
                log_limited!(warn, %error, "cannot add to the backup, so nothing more may be anchored");
                self.failure = Some(error);
                self.failure_count += 1;
                self.retry_at = now + self.backoff.fail();
            }
        }
    }

    /// Keeps the worker going, and says when to be called again. It adds only to an end that is `confirmed` to be of
    /// this archive's history.
    pub fn advance(
        &mut self,
        confirmed: BackupEnd,
        storage: &Storage,
        files: &Files,
        peers: &Peers,
        now: Time,
    ) -> Time {
        if self.worker.is_busy() {
            return now + POLL_PERIOD;
        }
        if now < self.retry_at {
            return self.retry_at;
        }
        let announced =
            peers.statuses().filter_map(|(_, status)| status.backup).chain(self.end).max_by_key(Place::of);
        let is_confirmed = announced == Some(confirmed);
        let addition = self.addition(&confirmed, storage, files, peers, now).filter(|_| is_confirmed);
        let has_news = self.end.is_none() || announced != self.announced_end();
        let idle_period = self.idle.period((storage.position().seq.0, self.failure_count), now);
        let poll_period = idle_period.min(IDLE_POLL_PERIOD_MAX).max(self.period * STALL_PERIODS);
        if addition.is_none() && !has_news && now < self.started_at + poll_period {
            // An archive's heartbeat wakes it more often than a piece is due, except in tests.
            return now + self.period;
        }
        // The first job asks the store itself, since the peers may know as little as this archive does.
        let (backup, believed) = (self.backup.clone(), self.end.and(announced).unwrap_or_default());
        self.started_at = now;
        self.worker.start(move || upload(&*backup, believed, addition));
        now + POLL_PERIOD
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
        let tail = &storage.tail.segment;
        let until =
            Place { history: (tail.start.index, tail.history().end), headers: storage.batches.rooted() };
        if Place::of(end).covers(until) {
            self.advanced_at = now;
            return None;
        }
        let has_stalled = now >= self.advanced_at + self.period * STALL_PERIODS * u32::from(self.id.index);
        if storage.registry.keys_version() != self.keys_changed.0 {
            self.keys_changed = (storage.registry.keys_version(), storage.position().index);
        }
        // A poster waits for each new header, and a gateway for each change of keys. A backup that is far behind should not rest.
        let is_due = until.headers > end.headers
            || self.keys_changed.1 > end.position.index
            || until.history >= (end.next.0, end.next.1 + PIECE_BYTES)
            || now >= self.started_at + self.period;
        let is_early = !is_due
            && self.wanted.is_some_and(|it| end.position.index < it && it <= storage.position().index)
            // A job sees only what is written, and one that adds nothing is followed by a rest.
            && !files.block_writer.has_unwritten(tail.history().file, tail.history().end)
            && self.early_pieces_full_at < now + self.period * EARLY_PIECES_BURST;
        if !((is_due || is_early) && (has_stalled || self.rank(peers) == 0)) {
            return None;
        }
        if is_early {
            self.early_pieces_full_at = self.early_pieces_full_at.max(now) + self.period;
        }
        Some(Addition {
            files: files.share(),
            segment: storage.segment(|segment_end| segment_end.index <= end.next.0).without_indexes(),
            until,
            is_short: storage.is_short,
        })
    }

    /// A store that is away makes the archive unready only once the backup has stalled. The wrong store does so at once.
    pub fn report(&self, report: Report) -> Report {
        report
            .not_ready_if(
                self.refusal().is_some(),
                self.refusal().map(io::Error::to_string).unwrap_or_default(),
            )
            .not_ready_if(self.end.is_none() && self.failure.is_none(), "it has yet to look at the store")
            .counter(
                "backup_failures_total",
                "Attempts to add to the backup that failed.",
                self.failure_count,
            )
    }
}
