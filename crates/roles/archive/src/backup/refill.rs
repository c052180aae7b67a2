//! Refilling an archive's disk from the store, beside the archive's thread.

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{Time, log::LogIndex, timing::Backoff};
use keelhaul_store::{Store, VenueStore};

use super::{JobError, download::download, layout, snapshot::Snapshot};
use crate::{
    files::Files,
    records::ReadError,
    scrub::{PAUSE, STEP_PERIOD},
    storage::{Storage, batches, checkpoint::Manifest, segment::Segment},
};

/// A checkpoint that the archive may start over from. Every file that it names is intact and durable.
pub(crate) struct Refilled {
    /// It is that of the newest snapshot, or of the start of the log if there is none.
    pub manifest: Manifest,
    /// Whether its history begins later than the backup's should, because the backup has a hole.
    pub is_short: bool,
}

pub(crate) struct Refill {
    store: VenueStore,
    worker: Worker<Result<Option<Refilled>, JobError>>,
    started_at: Time,
    backoff: Backoff,
    retry_at: Time,
}

impl Refill {
    pub fn new(store: VenueStore) -> Self {
        let backoff = Backoff::new(STEP_PERIOD, PAUSE);
        Self {
            worker: Worker::new("refill", store.is_simulated()),
            store,
            started_at: Time::ZERO,
            backoff,
            retry_at: Time::ZERO,
        }
    }

    /// While it is, the archive must delete no file.
    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    /// Whether another may start.
    pub fn is_due(&self, now: Time) -> bool {
        !self.is_busy() && now >= self.retry_at
    }

    /// If only a snapshot `beyond` some entry would help, and there is none, it does no more than look.
    pub fn start(
        &mut self,
        beyond: Option<LogIndex>,
        storage: &Storage,
        files: &mut Files,
        now: Time,
    ) -> io::Result<()> {
        self.started_at = now;
        files.block_writer.catch_up(files.disk.as_mut())?;
        let (store, own) = (self.store.clone(), storage.finished.iter().cloned().collect());
        let mut files = files.share();
        self.worker.start(move || {
            if beyond.is_some() && Snapshot::list(&*store.backup())?.first().copied() <= beyond {
                return Ok(None);
            }
            tracing::warn!("refilling from the store");
            refill(&store, &mut files, own).map(Some)
        });
        Ok(())
    }

    /// What has come, if the job has ended well.
    pub fn poll(&mut self, now: Time) -> io::Result<Option<Refilled>> {
        let Some(result) = self.worker.poll() else { return Ok(None) };
        // If this one was of no use, the next waits for at least as long as it took.
        self.retry_at = now + self.backoff.fail().max(self.took(now));
        match result {
            Ok(refilled) => return Ok(refilled),
            Err(JobError::Store(error)) => tracing::error!(%error, "cannot refill from the store"),
            Err(JobError::Fatal(error)) => return Err(error),
        }
        Ok(None)
    }

    pub fn took(&self, now: Time) -> Duration {
        now - self.started_at
    }

    /// Learns that the last one was used.
    pub fn reset(&mut self) {
        self.backoff.reset();
    }
}

fn refill(store: &VenueStore, files: &mut Files, own: Vec<Segment>) -> Result<Refilled, JobError> {
    let (held_from, store) = (own.first().map(|first| first.start.index), &store.clone().skipping());
    let mut manifest = download(store, files, own)?.unwrap_or_default();
    let unread = store.unread();
    if let Some(first) = unread.first() {
        tracing::error!(
            count = unread.len(),
            error = first.message,
            "the refill must do without some objects"
        );
    }
    let has_registry = match manifest.read_registry(files) {
        Err(ReadError::Fatal(error)) => return Err(JobError::Fatal(error)),
        other => other.is_ok(),
    };
    let mut is_intact = |extent| files.is_intact(extent).map_err(JobError::Fatal);
    if !has_registry || !is_intact(batches::headers_through(manifest.position.batch))? {
        let batch = manifest.position.batch.0;
        Err(io::Error::other(format!("it lacks the registry at batch {batch}, or a header before that")))?;
    }
    let mut first_kept = manifest.segments.len();
    while first_kept > 0 && is_intact(manifest.segments[first_kept - 1].history())? {
        first_kept -= 1;
    }
    manifest.segments.drain(..first_kept);
    let floor = manifest.floor().index;
    let is_short = floor > layout::start(&*store.backup())?;
    // To start over deletes the history before the floor, of which the store may have no copy that can be read.
    match unread.into_iter().next().filter(|_| is_short && held_from.is_some_and(|held| held < floor)) {
        Some(first) => Err(io::Error::other(first.message).into()),
        None => Ok(Refilled { is_short, manifest }),
    }
}
