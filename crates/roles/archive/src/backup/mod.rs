//! The backup: all that the venue needs, in the object store, to come back after losing every disk.
//!
//! It is a copy of an archive's history files and headers, which grows by a *piece* each second, together with the
//! `snapshot`s of the state. It needs no `writes`, since executing the log from a snapshot makes them again.
//! Three rules keep it sufficient:
//!
//! 1. Nothing leaves the cluster before it is in the backup: no header goes to a poster, and no Parquet file or snapshot
//!    to the store. So a recovery never contradicts what the world has seen.
//! 2. Neither the log nor an archive's files are pruned beyond the newest snapshot. So an archive that has been
//!    refilled can always catch up.
//! 3. The backup counts only as far as this archive has *confirmed* it, by finding its hash in its own files. One
//!    that finds another hash stops.
//!
//! The `uploader` adds to it, a `check` finds and mends its damage, and a `refill` reads it back. A recovery
//! reads it through `salvage`, and makes the next generation's with `rewrite`. While no archive can add a piece,
//! what is `spooled` is stored beside them.

mod check;
mod download;
mod layout;
mod refill;
mod rewrite;
pub(crate) mod salvage;
mod snapshot;
mod snapshot_uploader;
mod spooled;
mod thinning;
mod upload;
mod uploader;
mod writes;

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    NodeId, Report, Time,
    archive::{BackupEnd, Position},
    log::LogIndex,
};
use keelhaul_store::VenueStore;

use self::{
    check::BackupChecker, snapshot_uploader::SnapshotUploader, spooled::SpoolUploader, uploader::Uploader,
    writes::WritesUploader,
};
pub(crate) use self::{
    refill::{Refill, Refilled},
    spooled::SpooledEntries,
};
pub use self::{rewrite::NewBackup, salvage::check_snapshots, spooled::SpooledEntry};
use crate::{files::Files, peers::Peers, reader, records::ReadError, storage::Storage};

/// The backup's lag is measured to within this.
const LAG_STEP: Duration = Duration::from_secs(1);

/// Why a job on both the store and the disk ended early.
#[derive(derive_more::From)]
enum JobError {
    /// The store failed, which is taken to pass.
    #[from]
    Store(io::Error),
    /// The disk failed, or the store holds another history. The archive must stop.
    Fatal(io::Error),
}

impl From<JobError> for io::Error {
    fn from((JobError::Store(error) | JobError::Fatal(error)): JobError) -> Self {
        error
    }
}

pub(crate) struct Backup {
    pub uploader: Uploader,
    pub spooled: SpoolUploader,
    snapshots: SnapshotUploader,
    writes: WritesUploader,
    checker: BackupChecker,
    /// How far the backup is known to hold this archive's own history.
    pub confirmed: BackupEnd,
    /// Whether that is from the store, and not just the start of the log.
    has_confirmed: bool,
    /// An end that the archive is yet to reach. A later one does not replace it, or it might never be reached.
    awaited: Option<BackupEnd>,
    /// The newest snapshot within what is confirmed.
    pub snapshot: Position,
    /// The one before that, as far as this life of the archive knows.
    pub previous_snapshot: LogIndex,
    /// Some of the transactions that wait for the backup, and since when.
    waiting: VecDeque<(Seq, Time)>,
    lag: Duration,
}

impl Backup {
    pub fn new(id: NodeId, store: &VenueStore, slot: Duration) -> Self {
        let store = &store.clone().mending();
        let uploader = Uploader::new(id, store.backup(), slot);
        Self {
            spooled: SpoolUploader::new(store.backup(), uploader.period),
            uploader,
            snapshots: SnapshotUploader::new(store.clone()),
            writes: WritesUploader::new(store.backup()),
            checker: BackupChecker::new(store.clone()),
            confirmed: BackupEnd::default(),
            has_confirmed: false,
            awaited: None,
            snapshot: Position::default(),
            previous_snapshot: LogIndex(0),
            waiting: VecDeque::new(),
            lag: Duration::ZERO,
        }
    }

    /// Takes in what the workers and the peers have seen in the store, and holds it against the archive's own files.
    pub fn review(
        &mut self,
        storage: &Storage,
        files: &mut Files,
        peers: &Peers,
        now: Time,
    ) -> Result<(), ReadError> {
        self.uploader.poll(now);
        self.snapshots.poll(now);
        if self.checker.take_snapshot_damage() {
            self.snapshots.replace(self.snapshot.index);
        }
        self.measure_lag(storage.position().seq, now);

        let is_reached = |end: &BackupEnd| end.position.index <= storage.position().index;
        let news = self.uploader.end.filter(|&end| end != self.confirmed || !self.has_confirmed);
        if let Some(end) = news.filter(is_reached).or(self.awaited.filter(is_reached)) {
            confirm(end.position, "the backup in the store", storage, files)?;
            (self.confirmed, self.has_confirmed, self.awaited) = (end, true, None);
        }
        self.awaited = self.awaited.or(news.filter(|end| !is_reached(end)));

        let snapshots = peers.statuses().map(|(_, status)| status.snapshot).chain([self.snapshots.newest]);
        let held = snapshots.filter(|it| it.index <= storage.position().index && self.covers(it));
        if let Some(newest) = held.max_by_key(|it| it.index).filter(|it| it.index > self.snapshot.index) {
            confirm(newest, "the newest snapshot in the store", storage, files)?;
            self.previous_snapshot = std::mem::replace(&mut self.snapshot, newest).index;
        }
        Ok(())
    }

    /// The last transaction that is confirmed, once anything is.
    pub fn backed_up(&self) -> Option<Seq> {
        self.has_confirmed.then_some(self.confirmed.position.seq)
    }

    /// Whether the backup has the whole segment that ends at a checkpoint, and the header there.
    fn covers(&self, checkpoint: &Position) -> bool {
        self.confirmed.next.0 >= checkpoint.index && self.confirmed.headers >= checkpoint.batch
    }

    fn measure_lag(&mut self, stored: Seq, now: Time) {
        if self.waiting.back().is_none_or(|&(seq, since)| stored > seq && now >= since + LAG_STEP) {
            self.waiting.push_back((stored, now));
        }
        while self.waiting.pop_front_if(|(seq, _)| *seq <= self.confirmed.position.seq).is_some() {}
        self.lag = self.waiting.front().map_or(Duration::ZERO, |&(_, since)| now - since);
    }

    /// The checkpoint from which a snapshot may be being made.
    pub fn checkpoint_in_use(&self) -> Option<LogIndex> {
        self.snapshots.in_use
    }

    /// The transaction after which the next snapshot is due, if it is this archive's turn to make it.
    pub fn snapshot_due(&self, storage: &Storage, peers: &Peers) -> Option<Seq> {
        let last = self.snapshot.seq.max(self.snapshots.newest.seq);
        let interval = snapshot_uploader::interval_transactions(storage.checkpoints.weight);
        (self.uploader.rank(peers) == 0).then_some(Seq(last.0 + interval))
    }

    /// Has the checkpoint at this entry stored as a snapshot, due or not.
    pub fn hasten_snapshot(&mut self, checkpoint: LogIndex) {
        self.snapshots.hasten(checkpoint);
    }

    /// Keeps the workers going, and says when to be called again.
    pub fn advance(
        &mut self,
        may_snapshot: bool,
        storage: &Storage,
        files: &Files,
        peers: &Peers,
        now: Time,
    ) -> io::Result<Time> {
        let may_upload = may_snapshot && self.covers(&storage.checkpoints.newest.position);
        let (rank, mut writes_due) = (self.uploader.rank(peers), Time::MAX);
        if rank == 0 {
            self.writes.advance(self.snapshot.index, self.confirmed.position.index, storage, files, now);
            writes_due = self.writes.task.due(now);
        }
        let due = [
            writes_due,
            self.snapshots.advance(may_upload, rank, storage, files, now),
            self.uploader.advance(self.confirmed, storage, files, peers, now),
            self.checker.advance((self.confirmed, self.snapshot.index), storage, files, now)?,
        ];
        Ok(due.into_iter().fold(Time::MAX, Time::min))
    }

    pub fn report(&self, report: Report) -> Report {
        self.checker
            .report(self.snapshots.report(self.uploader.report(report)))
            .gauge(
                "backup_seq",
                "The last transaction that would survive the loss of every disk.",
                self.confirmed.position.seq.0,
            )
            .gauge(
                "backup_lag_seconds",
                "How long the oldest transaction has waited for the backup.",
                self.lag,
            )
    }
}

/// Fails unless the archive's own history passes through a position, or has been pruned there.
pub(crate) fn confirm(
    position: Position,
    source: &str,
    storage: &Storage,
    files: &mut Files,
) -> Result<(), ReadError> {
    let Some(own) = reader::position(storage, files, position.index)? else { return Ok(()) };
    own.hash.ensure_same(position.hash, position.index).map_err(|fork| fork.met_in(source).into())
}
