//! Keeping the store up to date: looking at what it holds, and appending to it when it is this node's turn.
//!
//! Every archive could write, and it would be safe if all did. To spare their cores, one that sees a rival make
//! progress stands by, and takes over only when the store has stood still for a while.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Formats, Time,
    timing::{Backoff, IDLE_POLL_PERIOD_MAX, IdleBackoff, log_limited},
};
use keelhaul_store::{Store, if_intact};
use tracing::{info, warn};

use crate::{
    annexes::Annexes,
    append::{Ends, append, finish, is_begun},
    index::{
        Manifest,
        catalog::{Catalog, commit, find_copy},
    },
    parquet_file::ParquetFiles,
    settings::Sizes,
    tables::transactions,
    tail::Tail,
};

/// Standbys wait for different times, so that one takes over and not all. Beyond this many, the times repeat.
const RANKS: u32 = 4;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(5);

/// What one job found in the store, and did to it.
struct Visit {
    catalog: Catalog,
    /// Whether another node is storing too.
    has_rival: bool,
    appended_count: usize,
    /// Whether the next range is begun and not finished.
    is_begun: bool,
}

pub(crate) struct StoreWriter {
    files: ParquetFiles,
    /// The log ends a range within this time, and that must be stored within five times as long.
    slot: Duration,
    /// How long a range waits while this node stands by: half a slot to two slots.
    standby_delay: Duration,
    task: Task<io::Result<Visit>>,
    /// Absent until the store has been reached.
    catalog: Option<Catalog>,
    /// The one that reached furthest, while the store has less than that.
    furthest: Option<Catalog>,
    /// The run that the backup shows to come next, if the store has lost it.
    copy: Option<Manifest>,
    /// It gives that, and where the catalog ended.
    search: Task<io::Result<Option<(Seq, Manifest)>>>,
    search_due: Time,
    pub is_active: bool,
    pub formats: Formats,
    rival_seen_at: Time,
    /// When it last began to read the catalog, unless that is to be done again at once.
    refreshed_at: Option<Time>,
    idle: IdleBackoff<(Seq, Seq, u64)>,
    /// Since when the next range has been seen to be begun, by a rival or by a node that has stopped.
    begun_since: Option<Time>,
    /// Since when the next range could have been stored.
    ready_since: Option<Time>,
    backoff: Backoff,
    /// While the store fails: when to try again.
    retry_at: Option<Time>,
    pub file_count: u64,
    pub failure_count: u64,
}

impl StoreWriter {
    pub fn new(files: ParquetFiles, rank: u16, slot: Duration) -> Self {
        Self {
            task: Task::new("history-writer", files.store.is_simulated()),
            search: Task::new("history-search", files.store.is_simulated()),
            files,
            slot,
            standby_delay: slot / 2 * (u32::from(rank) % RANKS + 1),
            catalog: None,
            furthest: None,
            copy: None,
            search_due: Time::ZERO,
            is_active: rank == 0,
            formats: Formats::V0_5,
            rival_seen_at: Time::ZERO,
            refreshed_at: None,
            idle: IdleBackoff::default(),
            begun_since: None,
            ready_since: None,
            backoff: Backoff::new(RETRY_DELAY_MIN, slot.clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)),
            retry_at: None,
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

    pub fn has_unfinished_range(&self) -> bool {
        self.begun_since.is_some()
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    /// The run that held the next transaction before the store lost it.
    pub fn lost_run(&self) -> Option<&Manifest> {
        let seen = self.furthest.iter().flat_map(|furthest| &furthest.runs).map(|run| &**run);
        seen.chain(&self.copy).find(|run| run.span.last > self.stored())
    }

    /// Looks in the backup for a lost run that this node has never seen, once in a slot.
    pub fn search_for_lost_run(&mut self, now: Time) {
        if let Some(found) = self.search.poll(now) {
            self.copy = found.ok().flatten().filter(|(after, _)| *after == self.stored()).map(|(_, run)| run);
        } else if !self.search.is_busy() && now >= self.search_due {
            self.search_due = now + self.slot;
            let (files, known) = (self.files.uncached(), self.catalog.clone().unwrap_or_default());
            self.search.start(async move {
                let next = Seq(known.stored().0 + 1);
                let Some(copy) = find_copy(&files.store, next)? else { return Ok(None) };
                // This node may only be behind another.
                let is_lost = known.refreshed(&files.store)?.stored() == known.stored()
                    && if_intact(files.check(&transactions::key(next)))?.is_none();
                Ok(is_lost.then_some((known.stored(), copy)))
            });
        }
    }

    /// Gets past a run that cannot be made again, by storing its manifest alone. That has all that later ranges need.
    /// What would be read from its parts gets no answer, and the checker has it made again once that is possible.
    pub fn pass_lost_run(&mut self, now: Time) {
        let is_idle = !self.task.is_busy() && self.retry_at.is_none_or(|at| now >= at);
        let Some(run) = self.lost_run().filter(|_| is_idle) else { return };
        let (store, run) = (self.files.store.clone(), Manifest { level: Manifest::LOST, ..run.clone() });
        let known = self.catalog.clone().unwrap_or_default();
        log_limited!(warn, span = %run.span, "a run of the index cannot be made again, so storing goes on without it");
        self.task.start(async move {
            commit(&store, &[run])?;
            let catalog = known.refreshed(&store)?;
            Ok(Visit { is_begun: is_begun(&store, &catalog)?, catalog, has_rival: false, appended_count: 0 })
        });
    }

    /// Has the catalog read again at once, as it has changed or seems to have.
    pub fn refresh_soon(&mut self) {
        self.refreshed_at = None;
    }

    /// Takes in the job's result, if it has one.
    pub fn poll(&mut self, tail: &mut Tail, now: Time) {
        match self.task.poll(now) {
            Some(Ok(visit)) => self.take_visit(visit, tail, now),
            Some(Err(error)) => self.take_failure(&error, now),
            None => {}
        }
    }

    /// Starts the next job, and says when to be called again. Nothing is written unless the `ends` are given.
    pub fn advance(&mut self, tail: &Tail, annexes: &Annexes, ends: Option<Ends>, now: Time) -> Time {
        if self.task.is_busy() {
            return self.task.due(now);
        }
        // A standby comes here in every turn, and need not search its tail again while it waits.
        let is_ready = ends.as_ref().is_some_and(|ends| {
            (self.ready_since.is_some() && now < self.append_due())
                || ends.of_file(self.stored(), tail, Sizes::of(&self.files.store)).is_some()
        });
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
        let append_due = if ends.is_some() { self.append_due() } else { Time::MAX };
        let idle_period = self.idle.period((tail.end(), self.stored(), self.failure_count), now);
        let refresh_period = idle_period.min(IDLE_POLL_PERIOD_MAX).max(self.slot / 4);
        let refresh_due = self.refreshed_at.map_or(Time::ZERO, |at| at + refresh_period);
        let due = append_due.min(refresh_due).max(self.retry_at.unwrap_or_default());
        if now < due {
            return due;
        }
        self.refreshed_at = Some(now);
        let work = ends.filter(|_| now >= append_due).map(|ends| (tail.clone(), annexes.clone(), ends));
        self.task.set_late(work.as_ref().is_some_and(|(.., ends)| ends.ranges.len() > 1));
        self.start_visit(work);
        self.task.due(now)
    }

    fn append_due(&self) -> Time {
        match self.begun_since.or(self.ready_since) {
            None => Time::MAX,
            Some(since) if self.is_active => since,
            // A rival that keeps up stores something in every slot, or sooner if files fill.
            Some(since) => since.max(self.rival_seen_at + self.slot) + self.standby_delay,
        }
    }

    fn start_visit(&mut self, work: Option<(Tail, Annexes, Ends)>) {
        let (files, was_begun) = (self.files.clone(), self.begun_since.is_some());
        let (before, known) = (self.catalog().map(Catalog::stored), self.catalog.clone().unwrap_or_default());
        let formats = self.formats;
        self.task.start(async move {
            let look = |known: Catalog| {
                let catalog = known.refreshed(&files.store)?;
                is_begun(&files.store, &catalog).map(|is_begun| (catalog, is_begun))
            };
            let (catalog, is_begun) = look(known)?;
            let may_write = work.is_some() && before == Some(catalog.stored());
            // If the store has moved, the tail that was handed over no longer begins where it ends.
            let Some((tail, annexes, ends)) = work.filter(|_| may_write && is_begun == was_begun) else {
                let has_rival =
                    before.is_some_and(|before| catalog.stored() > before) || (is_begun && may_write);
                return Ok(Visit { catalog, has_rival, appended_count: 0, is_begun });
            };
            let runs = match is_begun {
                true => finish(&files, &catalog, formats)?,
                false => append(&files.store, &catalog, &tail, &annexes, &ends, formats)?,
            };
            // A run that was made again may have joined the catalog to those after it, which are no rival's work.
            let appended_count = runs.len();
            let (catalog, is_begun) = look(catalog.with(runs))?;
            Ok(Visit { catalog, has_rival: appended_count == 0, appended_count, is_begun })
        });
    }

    fn take_visit(&mut self, visit: Visit, tail: &mut Tail, now: Time) {
        let (before, stored) = (self.stored(), visit.catalog.stored());
        if stored < before {
            warn!(%before, %stored, "the store has lost history; storing it again");
            self.files.forget();
            self.furthest = self.furthest.take().or(self.catalog.clone());
        }
        self.furthest.take_if(|furthest| furthest.stored() <= stored);
        // A write that failed may have taken effect, and this node is no rival of its own.
        let has_rival = visit.has_rival && !self.is_failing();
        if has_rival {
            self.rival_seen_at = now;
        }
        let is_active = !has_rival && (self.is_active || visit.appended_count > 0);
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
        if (stored > before || tail.end() <= stored) && self.retry_at.take().is_some() {
            info!(%stored, "the store works again");
            self.backoff.reset();
        }
        self.file_count += visit.appended_count as u64;
        let begun_since = self.begun_since.filter(|_| stored == before).unwrap_or(now);
        self.begun_since = visit.is_begun.then_some(begun_since);
        self.ready_since.take_if(|_| stored != before);
        self.copy.take_if(|_| stored != before);
        self.catalog = Some(visit.catalog);
        tail.begin_after(stored);
    }

    fn take_failure(&mut self, error: &io::Error, now: Time) {
        if !self.is_failing() {
            warn!(%error, "cannot store history; it stays on this archive until the store works again");
        }
        self.failure_count += 1;
        self.retry_at = Some(now + self.backoff.fail());
    }
}

#[test]
fn storing_yields_to_other_work_only_while_it_is_less_than_a_slot_behind() {
    use keelhaul_store::{MemoryStore, VenueStore};
    for (ranges, is_late) in [(vec![Seq(1)], false), (vec![Seq(1), Seq(2)], true)] {
        let files = ParquetFiles::new(VenueStore::simulated(&MemoryStore::default()));
        let mut writer = StoreWriter {
            begun_since: Some(Time::ZERO),
            ..StoreWriter::new(files, 0, Duration::from_secs(12))
        };
        writer.advance(
            &Tail::default(),
            &Annexes::default(),
            Some(Ends { ranges, limit: Seq(2) }),
            Time::ZERO,
        );
        assert_eq!((writer.task.is_busy(), writer.task.is_late()), (true, is_late));
    }
}
