//! Recording which instructions were open at each day's close, and why.
//!
//! The reasons depend on the state at that moment, which no node keeps. So a `child` process makes as much of it as they need
//! from the checkpoint before the close and the blocks since. That checkpoint stays until the record is on the disk, and the
//! record until the store has it. Later checkpoints wait for neither. Whatever is lost all the same is left to `remaking`,
//! which takes the whole state. journal/keeping-a-close.md has the other designs.

mod child;
mod inputs;
mod job;
pub(crate) mod outbox;
mod pending;
mod recording;
mod remaking;
mod replaying;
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

pub use self::{
    child::{record_closes_in_children, serve_closes},
    recording::record_of_close,
};
use self::{
    inputs::Inputs,
    job::{Call, Job, Reply},
    pending::Close,
    remaking::Remaker,
};
pub(crate) use self::{
    pending::{Closes, may_close_by_date},
    remaking::Surroundings,
};
use crate::{files::Files, reader, records::ReadError, storage::Storage};

const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// Work that keeps failing for this long is left to the remaker, as it holds back snapshots and pruning.
const FAILING_TIME_MAX: Duration = Duration::from_secs(30);

/// Why there is no record.
#[derive(Debug, derive_more::Display, derive_more::From)]
enum Failure {
    #[display("{_0:?}")]
    Read(ReadError),
    Job(job::Failure),
}

/// Records one close after another, and stores the records.
pub(crate) struct CloseRecorder {
    store: VenueStore,
    /// It says whether the record is on the disk. If not, it is in the store.
    maker: Task<Result<bool, Failure>>,
    /// The close that the maker is at, and the checkpoint that it reads.
    making: Option<(Seq, LogIndex)>,
    make_at: Time,
    /// When the maker first failed since it last succeeded.
    failing_since: Option<Time>,
    /// The closes whose records are on the disk.
    unstored: BTreeSet<Seq>,
    /// It says of a close whether its file was intact.
    uploader: Task<io::Result<(Seq, bool)>>,
    upload_at: Time,
    /// The close that is timed. The next is the newest one by then, so that slow progress shows as well as none.
    awaited: Option<Seq>,
    stall: Stall<Option<Seq>>,
    /// The closes that it has let go of without a record, until the remaker has them.
    dropped: Vec<Seq>,
    remaker: Remaker,
}

impl CloseRecorder {
    pub fn open(files: &Files, store: VenueStore, slot: Duration) -> io::Result<Self> {
        Ok(Self {
            maker: Task::new("closes", files.disk.is_simulated()),
            making: None,
            make_at: Time::ZERO,
            failing_since: None,
            unstored: outbox::list(&*files.disk)?,
            uploader: Task::new("closes-upload", files.disk.is_simulated()),
            upload_at: Time::ZERO,
            awaited: None,
            stall: Stall::new(slot),
            dropped: Vec::new(),
            remaker: Remaker::new(store.clone(), files),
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

    /// Keeps the making again of lost records going, and says when to be called again.
    pub fn mend(&mut self, around: &Surroundings, storage: &Storage, files: &Files, now: Time) -> Time {
        self.dropped.drain(..).for_each(|at| self.remaker.doubt(at, around.rank, now));
        let is_pending =
            |at| self.unstored.contains(&at) || storage.closes.pending.iter().any(|close| close.at == at);
        self.remaker.advance(around, is_pending, files, now)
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
        // The maker reads past the close, and would take what is still queued for damage.
        files.block_writer.catch_up(files.disk.as_mut())?;
        self.start(close, storage, files)
            .or_else(|error| self.conclude(close.at, Err(error.into()), storage, is_pressed, now))
    }

    fn start(&mut self, close: Close, storage: &Storage, files: &mut Files) -> Result<(), ReadError> {
        let block = reader::bundles(storage, files, close.cause(), 1)?.swap_remove(0);
        let job = Job::Record { block, at: close.at, generation: self.store.generation() };
        let (mut inputs, mut files, store) = (Inputs::of(close, storage), files.share(), self.store.clone());
        self.making = Some((close.at, close.base(&storage.checkpoints).position.index));
        self.maker.start(async move {
            let mut record = None;
            child::run::<Failure>(job, |call| match call {
                Call::Changes => Ok(inputs.next_changes(&mut files)?),
                Call::Section { section, with_accounts } => Ok(inputs.section(section, with_accounts, &mut files)?),
                Call::Keep(made) => {
                    record = Some(made);
                    Ok(Reply::Kept)
                }
                Call::Part | Call::Transactions(_) | Call::End(_) => unreachable!("it makes no such call"),
            })?;
            let record = record.expect("a job that succeeds has made its record");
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

    /// A failure is tried again for a while, unless a disk lacks room for what the close keeps from being pruned.
    fn conclude(
        &mut self,
        at: Seq,
        made: Result<bool, Failure>,
        storage: &mut Storage,
        is_pressed: bool,
        now: Time,
    ) -> Result<(), ReadError> {
        self.failing_since = made.is_err().then(|| self.failing_since.unwrap_or(now));
        let is_worth_repeating = self.failing_since.is_some_and(|since| now < since + FAILING_TIME_MAX);
        match made {
            Ok(is_on_disk) => self.unstored.extend(is_on_disk.then_some(at)),
            Err(failure) if is_worth_repeating && !is_pressed => {
                log_limited!(warn, seq = at.0, %failure, "cannot work out a day's open instructions yet");
                self.make_at = now + RETRY_PERIOD;
                // Every archive might meet any other error, so none may stop for it.
                return if let Failure::Read(error @ ReadError::Damaged(_)) = failure {
                    Err(error)
                } else {
                    Ok(())
                };
            }
            Err(failure) => self.leave_for_later(at, &failure.to_string()),
        }
        storage.closes.pending.retain(|close| close.at != at);
        Ok(())
    }

    fn upload(&mut self, files: &Files, now: Time) {
        match self.uploader.poll(now) {
            Some(Ok((at, is_intact))) => {
                self.unstored.remove(&at);
                if !is_intact {
                    self.leave_for_later(at, "the file of its record is damaged");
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

    fn leave_for_later(&mut self, at: Seq, cause: &str) {
        tracing::warn!(seq = at.0, cause, "a day's open instructions will be worked out from the store");
        self.dropped.push(at);
    }

    pub fn report(&self, storage: &Storage, report: Report) -> Report {
        let outstanding = BTreeSet::from_iter(self.outstanding(storage));
        let oldest = outstanding.first().copied().unwrap_or_default();
        let cause = if self.unstored.contains(&oldest) {
            "the store does not take it"
        } else {
            "it is still being worked out, and no later history is pruned meanwhile"
        };
        self.remaker
            .report(report)
            .not_ready_if(
                self.stall.is_stalled(),
                format_args!("the record of the close at transaction {oldest} is overdue: {cause}"),
            )
            .gauge("closes_unstored", "Closes whose fails it is yet to store.", outstanding.len())
    }
}
