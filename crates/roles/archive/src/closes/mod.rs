//! Recording which instructions were open at each day's close, and why.
//!
//! The reasons depend on the state at that moment, which no node keeps. So a worker makes as much of it as they need from
//! the checkpoint before the close and the blocks since. That checkpoint stays until the record is on the disk, and the
//! record until the store has it. Later checkpoints wait for neither. journal/keeping-a-close.md has the other designs.

pub(crate) mod outbox;
mod pending;
mod recording;
mod sparse;

use std::{collections::BTreeSet, io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{
    Report, Time,
    log::LogIndex,
    timing::{Stall, log_limited},
};
use keelhaul_store::VenueStore;

pub(crate) use self::pending::{Closes, may_close_by_date};
pub use self::recording::record_of_close;
use self::{pending::Close, recording::Failure, sparse::SparseState};
use crate::{files::Files, reader, records::ReadError, storage::Storage};

const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// Records one close after another, and stores the records.
pub(crate) struct CloseRecorder {
    store: VenueStore,
    /// It says whether the record is on the disk. If not, it is in the store.
    maker: Task<Result<bool, Failure>>,
    /// The close that the maker is at, and the checkpoint that it reads.
    making: Option<(Seq, LogIndex)>,
    make_at: Time,
    /// The closes whose records are on the disk.
    unstored: BTreeSet<Seq>,
    /// It says of a close whether its file was intact.
    uploader: Task<io::Result<(Seq, bool)>>,
    upload_at: Time,
    /// The close that is timed. The next is the newest one by then, so that slow progress shows as well as none.
    awaited: Option<Seq>,
    stall: Stall<Option<Seq>>,
    given_up_count: u64,
}

impl CloseRecorder {
    pub fn open(files: &Files, store: VenueStore, slot: Duration) -> io::Result<Self> {
        Ok(Self {
            maker: Task::new("closes", files.disk.is_simulated()),
            making: None,
            make_at: Time::ZERO,
            unstored: outbox::list(&*files.disk)?,
            uploader: Task::new("closes-upload", files.disk.is_simulated()),
            upload_at: Time::ZERO,
            awaited: None,
            stall: Stall::new(slot),
            given_up_count: 0,
            store,
        })
    }

    /// The checkpoints that must stay on the disk.
    pub fn checkpoints_in_use(&self, storage: &Storage) -> impl Iterator<Item = LogIndex> {
        storage.closes.bases(&storage.checkpoints).chain(self.making.map(|(_, index)| index))
    }

    /// The closes whose records this archive is yet to store. Some may come twice.
    fn outstanding(&self, storage: &Storage) -> impl Iterator<Item = Seq> {
        let pending = storage.closes.pending.iter().map(|close| close.at);
        self.unstored.iter().copied().chain(self.making.map(|(at, _)| at)).chain(pending)
    }

    /// Whether it has no record left to store up to a transaction.
    pub fn is_done_through(&self, storage: &Storage, last: Seq) -> bool {
        self.outstanding(storage).all(|at| at > last)
    }

    /// Whether a day that ends there may yet get a record from this archive.
    pub fn is_pending(&self, storage: &Storage, at: Seq) -> bool {
        at > storage.position().seq || self.outstanding(storage).any(|it| it == at)
    }

    /// Keeps the work going. It fails only for damage to the archive's files, after which it tries again.
    pub fn advance(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
        is_pressed: bool,
        now: Time,
    ) -> Result<(), ReadError> {
        let made = self.make(storage, files, is_pressed, now);
        self.upload(files, now);
        if self.awaited.is_none_or(|at| self.is_done_through(storage, at)) {
            self.awaited = self.outstanding(storage).max();
        }
        self.stall.review(self.awaited, self.awaited.is_some(), now);
        made
    }

    /// When it should next be advanced.
    pub fn due(&self, now: Time) -> Time {
        let retries = [self.make_at, self.upload_at].into_iter().filter(|&it| it > now);
        retries.fold(self.maker.due(now).min(self.uploader.due(now)), Time::min)
    }

    fn make(
        &mut self,
        storage: &mut Storage,
        files: &mut Files,
        is_pressed: bool,
        now: Time,
    ) -> Result<(), ReadError> {
        if let Some(made) = self.maker.poll(now) {
            let (at, _) = self.making.take().expect("it was started for a close");
            self.conclude(at, made, storage, is_pressed, now)?;
        }
        // A restart finds a close again, though its record may be on the disk.
        while storage.closes.pending.pop_front_if(|close| self.unstored.contains(&close.at)).is_some() {}
        let next = storage.closes.pending.front().copied().filter(|close| close.after <= storage.durable);
        let Some(close) = next.filter(|_| !self.maker.is_busy() && now >= self.make_at) else {
            return Ok(());
        };
        // No payment can be waiting for its core while the day is closed, but reports are.
        self.maker.set_late(close.is_by_close_day || is_pressed || self.stall.is_stalled());
        self.start(close, storage, files)
            .or_else(|error| self.conclude(close.at, Err(error.into()), storage, is_pressed, now))
    }

    fn start(&mut self, close: Close, storage: &Storage, files: &mut Files) -> Result<(), ReadError> {
        let block = reader::bundles(storage, files, close.cause(), 1)?.swap_remove(0);
        let checkpoint = close.base(&storage.checkpoints).clone();
        let later = storage.segments().filter(|it| it.end.position.index > checkpoint.position.index);
        let segments = Vec::from_iter(later.take_while(|it| it.start.index <= close.after).cloned());
        let (mut files, store) = (files.share(), self.store.clone());
        self.making = Some((close.at, checkpoint.position.index));
        self.maker.start(async move {
            let record = recording::guarded(close.at, files.share(), |files| {
                let state = SparseState::read(&checkpoint, &segments, close.after, files)?;
                recording::record(state, &block, close.at, store.generation())
            })?;
            // While the store is away nothing could be pruned anyway.
            while !outbox::has_room(&*files.disk, &record) {
                let Err(error) = record.store(&store) else { return Ok(false) };
                log_limited!(warn, %error, "cannot store a day's open instructions, and has no room for them");
                pause(RETRY_PERIOD).await;
            }
            outbox::save(&mut *files.disk, &record).map_err(ReadError::Fatal)?;
            Ok(true)
        });
        Ok(())
    }

    /// A failed read is tried again for as long as there is room for what the close keeps from being pruned.
    fn conclude(
        &mut self,
        at: Seq,
        made: Result<bool, Failure>,
        storage: &mut Storage,
        is_pressed: bool,
        now: Time,
    ) -> Result<(), ReadError> {
        match made {
            Ok(is_on_disk) => self.unstored.extend(is_on_disk.then_some(at)),
            Err(Failure::Read(error)) if !is_pressed => {
                log_limited!(warn, seq = at.0, ?error, "cannot work out a day's open instructions yet");
                self.make_at = now + RETRY_PERIOD;
                // Every archive might meet any other error, so none may stop for it.
                return if matches!(error, ReadError::Damaged(_)) { Err(error) } else { Ok(()) };
            }
            Err(failure) => self.give_up(at, &failure.to_string()),
        }
        storage.closes.pending.retain(|close| close.at != at);
        Ok(())
    }

    fn upload(&mut self, files: &Files, now: Time) {
        match self.uploader.poll(now) {
            Some(Ok((at, is_intact))) => {
                self.unstored.remove(&at);
                if !is_intact {
                    self.give_up(at, "the file of its record is damaged");
                }
            }
            Some(Err(error)) => {
                log_limited!(warn, %error, "cannot store a day's open instructions");
                self.upload_at = now + RETRY_PERIOD;
            }
            None => {}
        }
        if let Some(&at) = self.unstored.first().filter(|_| !self.uploader.is_busy() && now >= self.upload_at)
        {
            let (mut disk, store) = (files.disk.share(), self.store.clone());
            // Reports wait for it, and it is little work.
            self.uploader.set_late(true);
            self.uploader.start(async move {
                let is_intact = outbox::upload(&mut *disk, at, &store)?;
                outbox::remove(&mut *disk, at).map(|()| (at, is_intact))
            });
        }
    }

    fn give_up(&mut self, at: Seq, cause: &str) {
        tracing::error!(seq = at.0, cause, "giving up on a day's open instructions");
        self.given_up_count += 1;
    }

    pub fn report(&self, storage: &Storage, report: Report) -> Report {
        let outstanding = BTreeSet::from_iter(self.outstanding(storage));
        let oldest = outstanding.first().copied().unwrap_or_default();
        let cause = if self.unstored.contains(&oldest) {
            "the store does not take it"
        } else {
            "it is still being worked out, and no later history is pruned meanwhile"
        };
        report
            .not_ready_if(
                self.stall.is_stalled(),
                format_args!("the record of the close at transaction {oldest} is overdue: {cause}"),
            )
            .gauge("closes_unstored", "Closes whose fails it is yet to store.", outstanding.len())
            .counter("closes_given_up_total", "Closes whose fails it could not record.", self.given_up_count)
    }
}
