//! The backup: all that the venue needs, in the object store, to come back after losing every disk.
//!
//! It is a copy of an archive's history files and headers, which grows by a *piece* each second, together with the
//! snapshots of the state. The writes are left out, since executing the log from a snapshot makes them again.
//! Three rules keep it sufficient:
//!
//! 1. No header is given to a poster, and no transaction is stored as Parquet, before it is in the backup. So a
//!    recovery never contradicts what the world has seen.
//! 2. No history is pruned before it is in the backup.
//! 3. The log is pruned only up to a snapshot that the backup has reached.

mod download;
mod layout;
mod refill;
mod restorer;
mod upload;
mod uploader;

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    NodeId, Report, Time,
    archive::{BackupEnd, Position},
    log::LogIndex,
    settlement::BatchNumber,
};
use keelhaul_store::SharedStore;

pub use self::download::{Downloaded, discard_backup_from, download_backup};
use self::{
    refill::Refill,
    restorer::{Restored, Restorer},
    uploader::Uploader,
};
use crate::{
    files::Files,
    peers::Peers,
    records::Extent,
    settings::Settings,
    snapshot_uploader::SnapshotUploader,
    storage::{Storage, checkpoint::Manifest},
};

/// How far the three rules let the archive go.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// The last batch whose header a poster may be given.
    pub anchorable: BatchNumber,
    /// The last transaction that may be stored as Parquet.
    pub backed_up: Seq,
    /// The history files before this one are wholly in the backup.
    pub prunable_history: LogIndex,
    /// The sequencers may prune the log as far as this entry.
    pub prunable_log: LogIndex,
}

impl Limits {
    /// For a venue that has no shared store, and so no backup. Only its whole log can refill its archives, as the
    /// third rule says when there is no snapshot.
    pub fn without_backup(settings: &Settings) -> Self {
        Self {
            anchorable: BatchNumber(u64::MAX),
            backed_up: Seq(u64::MAX),
            prunable_history: LogIndex(u64::MAX),
            prunable_log: LogIndex(if settings.prune_log_without_store { u64::MAX } else { 0 }),
        }
    }
}

pub(crate) struct Backup {
    uploader: Uploader,
    snapshots: SnapshotUploader,
    refill: Refill,
    restorer: Restorer,
    /// A snapshot that the backup is yet to reach. A later one does not replace it, or it might never be reached.
    awaited_snapshot: Option<Position>,
    reached_snapshot: LogIndex,
}

impl Backup {
    pub fn new(id: NodeId, store: SharedStore, venue: String, slot: Duration) -> Self {
        Self {
            uploader: Uploader::new(id, store.clone(), venue.clone(), slot),
            snapshots: SnapshotUploader::new(id, store.clone(), venue.clone()),
            restorer: Restorer::new(store.clone(), venue.clone()),
            refill: Refill::new(store, venue),
            awaited_snapshot: None,
            reached_snapshot: LogIndex(0),
        }
    }

    pub fn limits(&self) -> Limits {
        let end = self.uploader.end();
        Limits {
            anchorable: end.headers,
            backed_up: end.position.seq,
            prunable_history: end.next.0,
            prunable_log: self.reached_snapshot,
        }
    }

    pub fn announced_end(&self) -> Option<BackupEnd> {
        self.uploader.announced_end()
    }

    pub fn newest_snapshot(&self) -> Position {
        self.snapshots.newest
    }

    /// Keeps the uploads going, and says when to be called again.
    pub fn advance(
        &mut self,
        storage: &Storage,
        files: &Files,
        peers: &Peers,
        now: Time,
    ) -> io::Result<Time> {
        let snapshots = peers.statuses().map(|(_, status)| status.snapshot).chain([self.snapshots.newest]);
        let newest =
            snapshots.max_by_key(|snapshot| snapshot.index).filter(|it| it.index > self.reached_snapshot);
        self.awaited_snapshot = self.awaited_snapshot.or(newest);
        let end = self.uploader.end();
        if let Some(snapshot) =
            self.awaited_snapshot.take_if(|it| end.next.0 >= it.index && end.headers >= it.batch)
        {
            self.reached_snapshot = snapshot.index;
        }
        let snapshots_due = self.snapshots.advance(&storage.checkpoints.newest, files.disk.as_ref(), now)?;
        Ok(snapshots_due.min(self.uploader.advance(storage, files, peers, now)?))
    }

    /// See [`Restorer::advance`].
    pub fn restore(
        &mut self,
        wanted: impl Iterator<Item = Extent>,
        now: Time,
    ) -> io::Result<(Option<Restored>, Time)> {
        self.restorer.advance(wanted, now)
    }

    pub fn is_refilling(&self) -> bool {
        self.refill.is_busy()
    }

    /// See [`Refill::due`].
    pub fn due_refill(&mut self, wanted: Option<LogIndex>, now: Time) -> Option<LogIndex> {
        self.refill.due(wanted, now)
    }

    pub fn start_refill(&mut self, earliest: LogIndex, files: &Files) -> io::Result<()> {
        self.refill.start(earliest, files.disk.as_ref())
    }

    pub fn poll_refill(&mut self) -> Option<Manifest> {
        self.refill.poll()
    }

    pub fn report(&self, report: Report) -> Report {
        let report = report.not_ready_if(self.is_refilling(), "it is refilling from the store").counter(
            "refills_total",
            "Times that this archive was refilled from the store.",
            self.refill.refill_count,
        );
        self.snapshots.report(self.uploader.report(report))
    }
}
