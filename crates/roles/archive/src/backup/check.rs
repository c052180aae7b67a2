//! Checking the whole backup against the archive's files, over and over, while the archive can still mend it.
//!
//! A check reads the lists of retired keys, the newest snapshot, every piece in order, and every page of headers. What is missing or
//! damaged it uploads again from the archive's files, except for a snapshot, which is replaced by a fresh one. What the
//! store will not give it leaves alone, and counts as a hole. It deletes what the archive has pruned, but only what lies
//! before a snapshot that it has just read through.
//!
//! A check may take hours, so it waits out an outage of the store where it stands, and no object can hold it up.

use std::{io, sync::Arc};

use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{
    Report, Time,
    archive::BackupEnd,
    log::LogIndex,
    settlement::BatchNumber,
    timing::{IDLE_CHECK_PAUSE_MAX, IdleBackoff, log_limited},
};
use keelhaul_store::{SharedStore, Store, VenueStore, if_intact};
use parking_lot::Mutex;

use super::{
    JobError,
    layout::{self, PAGE_HEADERS, Piece, Place, Stretch},
    snapshot::{self, Snapshot},
    thinning::NEWEST_KEPT,
    upload::add_piece,
};
use crate::{
    files::Files,
    scrub::{PAUSE, STEP_PERIOD},
    storage::{Storage, segment::Segment},
};

/// A check rests after reading this much, when uncompressed. That makes 4 MiB a second.
const STEP_BYTES: usize = 400 << 10;
/// A store may charge for each object, so none counts for less.
const OBJECT_BYTES_MIN: usize = STEP_BYTES / 8;
/// A step that fails so often while the store answers is given up until the next check.
const TRIES_MAX: u32 = 4;

/// What the archive and a check under way tell each other.
#[derive(Default)]
struct Notes {
    /// How far the archive has pruned its history.
    pruned: LogIndex,
    /// Objects that were missing or damaged. Several pieces in a row count as one.
    damage_count: u64,
    /// Those of them in the present check that the archive could not upload again.
    hole_count: u64,
    is_snapshot_damaged: bool,
}

pub(super) struct BackupChecker {
    store: VenueStore,
    task: Task<Result<(), JobError>>,
    notes: Arc<Mutex<Notes>>,
    resume_at: Time,
    /// Goes by the backup's last transaction, its snapshot, and the damage found.
    idle: IdleBackoff<(u64, LogIndex, u64)>,
    check_count: u64,
    /// As many as the last whole check found, or more if a later one has.
    hole_count: u64,
}

impl BackupChecker {
    pub fn new(store: VenueStore) -> Self {
        let task = Task::new("backup-checker", store.is_simulated());
        Self {
            store,
            task,
            notes: Arc::default(),
            resume_at: Time::ZERO,
            idle: IdleBackoff::default(),
            check_count: 0,
            hole_count: 0,
        }
    }

    /// Whether it has found the newest snapshot damaged, since this was last asked.
    pub fn take_snapshot_damage(&mut self) -> bool {
        std::mem::take(&mut self.notes.lock().is_snapshot_damaged)
    }

    /// Keeps the checks going, and says when to be called again. A new one reaches to `end` and `snapshot`.
    pub fn advance(
        &mut self,
        (end, snapshot): (BackupEnd, LogIndex),
        storage: &Storage,
        files: &Files,
        now: Time,
    ) -> io::Result<Time> {
        if storage.position().index < end.position.index || end == BackupEnd::default() {
            return Ok(Time::MAX);
        }
        // An archive that could not refill all of its history has not pruned the rest, and it must stay.
        self.notes.lock().pruned = if storage.is_short { LogIndex(0) } else { storage.floor().index };
        let (outcome, hole_count) = (self.task.poll(now), self.notes.lock().hole_count);
        self.hole_count = self.hole_count.max(hole_count);
        let pause = self.idle.period((end.position.seq.0, snapshot, self.notes.lock().damage_count), now);
        if self.hole_count > 0 || matches!(outcome, Some(Err(_))) {
            self.idle = IdleBackoff::default();
        }
        match outcome {
            Some(Ok(())) => (self.check_count, self.hole_count) = (self.check_count + 1, hole_count),
            // The next check begins afresh, and the uploader says what is wrong with the store.
            Some(Err(JobError::Store(error))) => tracing::debug!(%error, "cannot check the backup"),
            Some(Err(JobError::Fatal(error))) => return Err(error),
            None if self.task.is_busy() => self.resume_at = now + PAUSE,
            None if now < self.resume_at + pause.min(IDLE_CHECK_PAUSE_MAX).saturating_sub(PAUSE) => {}
            None => {
                (self.notes.lock().hole_count, self.resume_at) = (0, now + PAUSE);
                let check = Check {
                    store: self.store.clone(),
                    backup: self.store.backup(),
                    files: files.share(),
                    notes: self.notes.clone(),
                    segments: storage.segments().map(Segment::without_indexes).collect(),
                    end,
                    covered: BackupEnd::default(),
                    damaged: Vec::new(),
                    read_bytes: 0,
                };
                self.task.start(check.run(snapshot));
            }
        }
        Ok(self.task.due(now))
    }

    pub fn report(&self, report: Report) -> Report {
        let damage_count = self.notes.lock().damage_count;
        report
            .not_ready_if(
                self.hole_count > 0,
                "the backup has a hole that it cannot mend, and its log names the objects",
            )
            .counter("backup_checks_total", "Checks of the whole backup that ended.", self.check_count)
            .counter("backup_damage_total", "Objects of the backup found missing or damaged.", damage_count)
            .gauge(
                "backup_holes",
                "Objects of the backup that it could not read or store again.",
                self.hole_count,
            )
    }
}

struct Check {
    store: VenueStore,
    backup: SharedStore,
    /// Each object gets a fresh handle, since an old one may reach a file that has been deleted and made anew.
    files: Files,
    notes: Arc<Mutex<Notes>>,
    /// The archive's segments when the check began, and the backup's end then.
    segments: Vec<Segment>,
    end: BackupEnd,
    /// The backup has no gap up to here, but for those that were counted.
    covered: BackupEnd,
    /// The pieces since the last intact one, to be deleted when others have taken their place.
    damaged: Vec<Place>,
    /// How much it has read since it last rested.
    read_bytes: usize,
}

impl Check {
    async fn run(mut self, snapshot: LogIndex) -> Result<(), JobError> {
        if self.store.has_retired_keys() {
            let mended = self.step("keys", |check| Ok(check.store.mend_key_lists()?)).await?;
            mended.iter().flatten().for_each(|key| self.note_damage(key, true));
        }
        let verified = if self.check_snapshot(snapshot).await? { snapshot } else { LogIndex(0) };
        // The pieces are needed only for the headers that follow the pages.
        let (end, page_count) = (Place::of(&self.end), self.end.headers.0 / PAGE_HEADERS);
        self.covered.headers = BatchNumber(page_count * PAGE_HEADERS);
        let list =
            |check: &mut Self| Ok(check.pass_over_pruned().and_then(|()| Place::list(&*check.backup))?);
        let Some(mut pieces) = self.step("pieces", list).await? else { return Ok(()) };
        pieces.retain(|&place| place <= end);
        // The newest piece stays, since it says where the backup ends.
        let is_unneeded =
            |place: &mut Place| place.history < self.covered.next && place.headers <= self.covered.headers;
        let unneeded = Vec::from_iter(pieces.extract_if(.., is_unneeded));
        if let Err(error) = self.delete_before(verified, &unneeded) {
            log_limited!(warn, %error, "cannot delete what the backup no longer needs");
        }
        for place in pieces {
            if self.step(&place.key(), |check| check.check_piece(place)).await?.is_none() {
                self.cover(place);
                self.damaged.clear();
            }
        }
        if !Place::of(&self.covered).covers(end) {
            self.step(&end.key(), |check| check.close_gap(end)).await?;
        }
        for page in 0..page_count {
            self.step(&layout::page_key(page), |check| check.check_page(page)).await?;
        }
        Ok(())
    }

    /// Deletes the pieces and snapshots that are unneeded, as far as a `verified` snapshot stands in for them.
    fn delete_before(&self, verified: LogIndex, unneeded: &[Place]) -> io::Result<()> {
        let mut replaced = unneeded.iter().filter(|place| place.history < (verified, 0));
        replaced.try_for_each(|place| self.backup.delete(&place.key()))?;
        Snapshot::delete_before(&*self.backup, self.covered.next.0.min(verified))
    }

    /// Deals with one object, and rests. It gives nothing if the store would not let it, which counts as a hole.
    async fn step<T>(
        &mut self,
        key: &str,
        call: impl Fn(&mut Self) -> Result<T, JobError>,
    ) -> Result<Option<T>, JobError> {
        let mut tries = 0;
        loop {
            let error = match call(self) {
                Ok(value) => {
                    self.rest().await;
                    return Ok(Some(value));
                }
                Err(JobError::Store(error)) if error.kind() != io::ErrorKind::PermissionDenied => error,
                // What was found so far says nothing of another store, so the next check begins afresh.
                Err(error) => return Err(error),
            };
            tries += u32::from(self.store.answers());
            if tries == TRIES_MAX {
                tracing::error!(key, %error, "cannot check or mend an object of the backup");
                self.notes.lock().hole_count += 1;
                return Ok(None);
            }
            pause(STEP_PERIOD * (1 << tries)).await;
        }
    }

    fn check_page(&mut self, page: u64) -> Result<(), JobError> {
        let (key, files) = (layout::page_key(page), &mut self.files.share());
        match if_intact(self.backup.get(&key))? {
            Some(bytes) => _ = Stretch::of_page(page, &bytes).compare(files)?,
            None => self.note_damage(&key, layout::put_page(&*self.backup, page, files)?),
        }
        Ok(())
    }

    async fn rest(&mut self) {
        self.read_bytes += OBJECT_BYTES_MIN;
        if self.read_bytes >= STEP_BYTES {
            pause(STEP_PERIOD * (std::mem::take(&mut self.read_bytes) / STEP_BYTES) as u32).await;
        }
    }

    /// What any archive has pruned is no longer needed. That is marked before it is deleted, so it is never missed.
    fn pass_over_pruned(&mut self) -> io::Result<()> {
        let pruned = self.notes.lock().pruned.min(self.end.next.0);
        let start = layout::start(&*self.backup)?;
        if pruned > start {
            layout::mark_start(&*self.backup, pruned)?;
        }
        self.covered.next = self.covered.next.max((start.max(pruned), 0));
        Ok(())
    }

    fn check_piece(&mut self, place: Place) -> Result<(), JobError> {
        let Some(piece) = Piece::get(&*self.backup, place)? else {
            self.damaged.push(place);
            return Ok(());
        };
        piece
            .stretches()
            .iter()
            .try_for_each(|stretch| stretch.compare(&mut self.files.share()).map(drop))?;
        self.read_bytes += piece.history.len();
        self.close_gap(piece.start)?;
        self.cover(place);
        self.covered.position = piece.end.position;
        Ok(())
    }

    fn cover(&mut self, place: Place) {
        self.covered.next = self.covered.next.max(place.history);
        self.covered.headers = self.covered.headers.max(place.headers);
    }

    /// Uploads whatever the backup lacks before a place.
    fn close_gap(&mut self, until: Place) -> Result<(), JobError> {
        // Since the pieces were listed, others may have deleted those that are no longer needed, or have added some.
        if !Place::of(&self.covered).covers(until) {
            self.pass_over_pruned()?;
            self.covered.headers = self.covered.headers.max(layout::last_in_pages(&*self.backup)?);
        }
        if !Place::of(&self.covered).covers(until) && !self.damaged.contains(&until) {
            self.check_piece(until)?;
        }
        if !Place::of(&self.covered).covers(until) {
            let is_mended = self.upload(until)?;
            self.note_damage(&until.key(), is_mended);
            self.cover(until);
            self.damaged.retain(|_| is_mended);
        }
        for place in std::mem::take(&mut self.damaged) {
            if Piece::get(&*self.backup, place)?.is_none() {
                self.backup.delete(&place.key())?;
            }
        }
        Ok(())
    }

    /// The last piece that it makes has the key that the one before `until` had. False if the files cannot give all.
    fn upload(&self, until: Place) -> io::Result<bool> {
        let (next, headers) = (self.covered.next.min(until.history), self.covered.headers.min(until.headers));
        let mut end = BackupEnd { next, headers, ..self.covered };
        while Place::of(&end) != until {
            let segment = self.segments.iter().find(|segment| segment.start.index == end.next.0);
            match add_piece(&*self.backup, &mut self.files.share(), segment, end, until)? {
                Some(later) => end = later,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Says whether a snapshot was read through and is intact. If it is damaged, a fresh one is called for.
    async fn check_snapshot(&mut self, index: LogIndex) -> Result<bool, JobError> {
        let is_intact = if index > LogIndex(0) { self.is_intact(index).await? } else { None };
        // It may have been deleted since, if the archives have pruned beyond it or have thinned it out.
        let is_needed = |check: &mut Self| {
            let listed = Snapshot::list(&*check.backup)?;
            let is_thinned = !listed.contains(&index) && listed.get(NEWEST_KEPT - 1) > Some(&index);
            Ok(!is_thinned && index >= layout::start(&*check.backup)?)
        };
        if is_intact == Some(false) && self.step("start", is_needed).await? == Some(true) {
            tracing::warn!("the newest snapshot is missing or damaged, so a fresh one will be stored");
            let mut notes = self.notes.lock();
            (notes.damage_count, notes.is_snapshot_damaged) = (notes.damage_count + 1, true);
        }
        Ok(is_intact == Some(true))
    }

    /// Gives nothing if the store would not let all of a snapshot be read.
    async fn is_intact(&mut self, index: LogIndex) -> Result<Option<bool>, JobError> {
        let key = snapshot::key(index);
        let found = self.step(&key, |check| Ok(Snapshot::get(&*check.backup, index)?)).await?;
        let Some(Some(snapshot)) = found else { return Ok(found.map(|_| false)) };
        for part in &snapshot.parts {
            self.read_bytes += keelhaul_snapshot::PART_BYTES;
            let is_intact = self.step(&key, |check| Ok(snapshot.read(&check.store, part)?.is_some())).await?;
            if is_intact != Some(true) {
                return Ok(is_intact);
            }
        }
        self.step(&key, |check| Ok(snapshot.is_published(&check.store)?)).await
    }

    fn note_damage(&self, key: &str, is_mended: bool) {
        let mut notes = self.notes.lock();
        notes.damage_count += 1;
        notes.hole_count += u64::from(!is_mended);
        if is_mended {
            tracing::warn!(key, "an object of the backup was missing or damaged, and is stored again");
        } else {
            tracing::error!(key, "an object of the backup is missing or damaged, and so is this archive's");
        }
    }
}
