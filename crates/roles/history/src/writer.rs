//! Keeping the store up to date: looking at what it holds, and appending to it when it is this node's turn.
//!
//! Every archive could write, and it would be safe if all did. To spare their cores, one that sees a rival make
//! progress stands by, and takes over only when the store has stood still for a while.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::Worker;
use keelhaul_protocol::{Time, timing::Backoff};
use keelhaul_store::Store;
use tracing::{info, warn};

use crate::{
    Sizes,
    append::{append, finish, is_begun},
    background,
    index::catalog::Catalog,
    parquet_file::Files,
    snapshot::Snapshot,
    tail::Tail,
};

/// Standbys wait for different times, so that one takes over and not all. Beyond this many, the times repeat.
const RANKS: u32 = 4;
/// With more files than this to write, which is under a minute of the close, storing is no longer throttled.
const BEHIND_FILES: u64 = 16;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// What one job of the worker found in the store, and did to it.
struct Visit {
    catalog: Catalog,
    /// Whether another node is storing too.
    has_rival: bool,
    has_appended: bool,
    /// Whether the next range is begun and not finished.
    is_begun: bool,
}

pub(crate) struct Writer {
    files: Files,
    sizes: Sizes,
    /// The log ends a range within this time, and that must be stored within five times as long.
    slot: Duration,
    /// How long a range waits while this node stands by: half a slot to two slots.
    standby_delay: Duration,
    worker: Worker<io::Result<Visit>>,
    /// Absent until the store has been reached.
    catalog: Option<Catalog>,
    is_active: bool,
    rival_seen_at: Time,
    refresh_due: Time,
    /// When a visit last ended by adding a range.
    appended_at: Option<Time>,
    /// Since when the next range has been seen to be begun, by a rival or by a node that has stopped.
    begun_since: Option<Time>,
    /// Since when the next range could have been stored.
    ready_since: Option<Time>,
    backoff: Backoff,
    /// While the store fails: why, and when to try again.
    failure: Option<(String, Time)>,
    /// The last transaction that there is to store, which may be far beyond the tail.
    pub newest: Seq,
    pub file_count: u64,
    pub failure_count: u64,
}

impl Writer {
    pub fn new(files: Files, rank: u16, slot: Duration, sizes: Sizes) -> Self {
        Self {
            files,
            sizes,
            slot,
            standby_delay: slot / 2 * (u32::from(rank) % RANKS + 1),
            worker: Worker::new("history-writer"),
            catalog: None,
            is_active: rank == 0,
            rival_seen_at: Time::ZERO,
            refresh_due: Time::ZERO,
            appended_at: None,
            begun_since: None,
            ready_since: None,
            backoff: Backoff::new(RETRY_DELAY_MIN, slot.clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)),
            failure: None,
            newest: Seq(u64::MAX),
            file_count: 0,
            failure_count: 0,
        }
    }

    pub fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    pub fn stored(&self) -> Seq {
        self.catalog().map_or(Seq(0), Catalog::stored)
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn has_unfinished_range(&self) -> bool {
        self.begun_since.is_some()
    }

    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    pub fn failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(cause, _)| cause.as_str())
    }

    /// Has the catalog read again at once, as it has changed or seems to have.
    pub fn refresh_soon(&mut self) {
        self.refresh_due = Time::ZERO;
    }

    /// Takes in the worker's result, if it has one.
    pub fn poll(&mut self, tail: &mut Tail, now: Time) {
        match self.worker.poll() {
            Some(Ok(visit)) => self.take_visit(visit, tail, now),
            Some(Err(error)) => self.take_failure(&error, now),
            None => {}
        }
    }

    /// Gives the worker its next job, or says when that will be due. The next file may be stored if its `end` is given,
    /// and one that was begun may be finished if the store `is_confirmed`.
    pub fn advance(
        &mut self,
        tail: &Tail,
        end: Option<Seq>,
        is_confirmed: bool,
        now: Time,
    ) -> io::Result<Time> {
        if self.worker.is_busy() {
            return Ok(Time::MAX);
        }
        self.ready_since = end.map(|_| self.ready_since.unwrap_or(now));
        let append_due = match self.begun_since.or(self.ready_since).filter(|_| is_confirmed) {
            None => Time::MAX,
            Some(since) if self.is_active => since,
            // A rival that keeps up stores something in every slot, or sooner if files fill.
            Some(since) => since.max(self.rival_seen_at + self.slot) + self.standby_delay,
        };
        let retry_at = self.failure.as_ref().map_or(Time::ZERO, |&(_, retry_at)| retry_at);
        let due = append_due.min(self.refresh_due).max(retry_at);
        if now < due {
            return Ok(due);
        }
        let is_fresh = self.appended_at.take() == Some(now) && self.refresh_due != Time::ZERO;
        self.refresh_due = now + self.slot / 4;
        self.start_visit(tail, now >= append_due, is_fresh, end)?;
        Ok(Time::MAX)
    }

    /// A visit that follows another at once, as when storing is behind, goes by what that one saw, which `is_fresh`.
    fn start_visit(
        &mut self,
        tail: &Tail,
        may_write: bool,
        is_fresh: bool,
        end: Option<Seq>,
    ) -> io::Result<()> {
        let (files, sizes, known) = (self.files.clone(), self.sizes, self.catalog.clone());
        let is_behind = self.newest.0 > self.stored().0 + BEHIND_FILES * sizes.file_transactions;
        let tail = end.filter(|_| may_write).map(|end| tail.through(end)).unwrap_or_default();
        let (is_simulated, was_begun) = (files.store.is_simulated(), self.begun_since.is_some());
        self.worker.start_job(is_simulated, move || {
            background::begin(is_simulated, is_behind);
            let before = known.as_ref().map(Catalog::stored);
            let (mut catalog, mut is_begun) = (known.unwrap_or_default(), was_begun);
            if !is_fresh {
                catalog = catalog.refreshed(&files.store)?;
                is_begun = self::is_begun(&files.store, &catalog)?;
            }
            let has_rival = before.is_some_and(|before| catalog.stored() > before);
            let mut visit = Visit { catalog, has_rival, has_appended: false, is_begun };
            // If the store has moved, the tail that was handed over no longer begins where it ends.
            if !may_write || before != Some(visit.catalog.stored()) {
                return Ok(visit);
            }
            let catalog = visit.catalog.clone();
            let run = match (is_begun, end) {
                (true, _) if was_begun => Some(finish(files.clone(), catalog, sizes)?),
                (true, _) => None,
                (false, Some(end)) => append(&Snapshot { files: files.clone(), catalog, tail }, end, sizes)?,
                (false, None) => return Ok(visit),
            };
            // Whoever began the range is given time to finish it.
            visit.has_rival = run.is_none();
            visit.has_appended = run.is_some();
            if let Some(run) = run {
                visit.catalog = visit.catalog.with(run);
                visit.is_begun = self::is_begun(&files.store, &visit.catalog)?;
                if !visit.is_begun {
                    return Ok(visit);
                }
            }
            // A run that was made again may have joined the catalog to those after it, which are no rival's work.
            visit.catalog = visit.catalog.refreshed(&files.store)?;
            visit.is_begun = self::is_begun(&files.store, &visit.catalog)?;
            Ok(visit)
        })
    }

    fn take_visit(&mut self, visit: Visit, tail: &mut Tail, now: Time) {
        let (before, stored) = (self.stored(), visit.catalog.stored());
        if stored < before {
            warn!(%before, %stored, "the store has lost history; storing it again");
            self.files.forget();
        }
        // A write that failed may have taken effect, and this node is no rival of its own.
        let has_rival = visit.has_rival && self.failure.is_none();
        if has_rival {
            self.rival_seen_at = now;
        }
        let is_active = !has_rival && (self.is_active || visit.has_appended);
        if is_active != self.is_active {
            self.is_active = is_active;
            let change = if is_active {
                "storing history, as no other archive is"
            } else {
                "another archive stores history"
            };
            info!(%stored, "{change}");
        }
        // A store that is full can still be read, so only a write shows that it works again.
        if (visit.has_appended || stored > before || tail.end() <= stored) && self.failure.take().is_some() {
            info!(%stored, "the store works again");
            self.backoff.reset();
        }
        self.appended_at = visit.has_appended.then_some(now);
        self.file_count += u64::from(visit.has_appended);
        let begun_since = self.begun_since.filter(|_| stored == before).unwrap_or(now);
        self.begun_since = visit.is_begun.then_some(begun_since);
        self.ready_since.take_if(|_| stored != before);
        self.catalog = Some(visit.catalog);
        tail.begin_after(stored);
    }

    fn take_failure(&mut self, error: &io::Error, now: Time) {
        if self.failure.is_none() {
            warn!(%error, "cannot store history; it stays on this archive until the store works again");
        }
        self.failure_count += 1;
        self.failure = Some((error.to_string(), now + self.backoff.fail()));
    }
}
