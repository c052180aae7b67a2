//! Making again each record that the store lacks or has damaged, from the last sound snapshot before it and the tables.
//!
//! One archive reads all the records back, when it starts and after each close. A record that a broker has failed to read comes
//! first, and the archives take turns at that, as one of them may lack the memory.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::Task;
use keelhaul_history::{CloseRecord, Historian, StoredCloses};
use keelhaul_protocol::{Report, Time, settlement::BatchNumber, timing::log_limited};
use keelhaul_snapshot::{Chunk, Manifest, SnapshotSource, read_chunks};
use keelhaul_store::{SharedStore, VenueStore, if_intact, is_damage};

use super::{
    child,
    job::{Call, Failure, Job, Reply},
};
use crate::{
    files::Files,
    storage::batches::{Batch, headers_between},
};

/// The rest between two records of a round, and before a failed attempt is first repeated.
const REST: Duration = Duration::from_secs(1);
/// The latter doubles up to this, as an attempt can take a core and most of the free memory for minutes.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(600);
/// How long an archive leaves a record to each one before it.
const TURN: Duration = Duration::from_secs(30);

/// A close whose record is to be looked at.
#[derive(Clone, Copy)]
struct Doubt {
    due: Time,
    pause: Duration,
    /// Whether it was found missing or damaged.
    is_bad: bool,
}

#[derive(Debug, derive_more::From, derive_more::Display)]
enum Error {
    #[from]
    Store(io::Error),
    #[from]
    Job(Failure),
    #[display("transaction {_0} is not in the tables: {_1}")]
    Hole(Seq, io::Error),
}

enum Outcome {
    Checked(Seq, io::Result<bool>),
    /// The closes that an attempt was for, of which those that are `left` have no record yet.
    Attempted {
        made: Vec<Seq>,
        left: Vec<Seq>,
        error: Option<Error>,
    },
}

pub(super) struct Remaker {
    store: VenueStore,
    task: Task<Outcome>,
    doubts: BTreeMap<Seq, Doubt>,
    /// The closes that this round is yet to come to, and the newest that it began with.
    round: (Vec<Seq>, Option<Seq>),
    resume_at: Time,
    /// When it next looks for work, if it has none.
    review_at: Time,
    made_count: u64,
}

/// What a remaker must know of its archive.
pub(crate) struct Surroundings<'a> {
    pub historian: &'a Historian,
    /// How many archives come before this one.
    pub rank: usize,
    /// The last batch that has a header, and the last transaction that is pruned.
    pub rooted: BatchNumber,
    pub pruned: Seq,
}

impl Remaker {
    pub fn new(store: VenueStore, files: &Files) -> Self {
        let (doubts, round, resume_at, review_at, made_count) = Default::default();
        let task = Task::new("closes-again", files.disk.is_simulated());
        Self { store: store.mending(), task, doubts, round, resume_at, review_at, made_count }
    }

    /// Has a close's record looked at, and made if the store lacks it.
    pub fn doubt(&mut self, at: Seq, rank: usize, now: Time) {
        self.doubts.entry(at).or_insert(Doubt { due: now + TURN * rank as u32, pause: REST, is_bad: false });
    }

    /// Keeps the work going, and says when to be called again. It leaves out the closes that are `pending` anyway.
    pub fn advance(
        &mut self,
        around: &Surroundings,
        is_pending: impl Fn(Seq) -> bool,
        files: &Files,
        now: Time,
    ) -> Time {
        if let Some(outcome) = self.task.poll(now) {
            self.conclude(outcome, around, now);
            (self.review_at, self.resume_at) = (now, now + REST);
        }
        around.historian.bad_closes.take_wanted().into_iter().for_each(|at| self.doubt(at, around.rank, now));
        if !self.task.is_busy() && now >= self.review_at {
            self.review_at = now + REST;
            if let Some(stored) = around.historian.stored_closes()
                && let Some(at) = self.choose(&stored, around.rank, is_pending, now)
            {
                self.start(at, stored, around.rooted, files);
            }
        }
        if self.task.is_busy() { self.task.due(now) } else { self.review_at }
    }

    /// The newest comes first, since the attempt for that one also makes the earlier ones on its way.
    fn choose(
        &mut self,
        stored: &StoredCloses,
        rank: usize,
        is_pending: impl Fn(Seq) -> bool,
        now: Time,
    ) -> Option<Seq> {
        let is_stored = |at: &Seq| stored.all.binary_search(at).is_ok();
        self.doubts.retain(|at, _| *at >= stored.end() || is_stored(at));
        let is_due = |&(at, doubt): &(&Seq, &Doubt)| now >= doubt.due && is_stored(at) && !is_pending(*at);
        if let Some((&at, _)) = self.doubts.iter().rfind(is_due) {
            return Some(at);
        }
        let (ahead, newest) = &mut self.round;
        if rank > 0 || now < self.resume_at {
            return None;
        }
        if ahead.is_empty() && *newest != stored.all.last().copied() {
            (*ahead, *newest) = (stored.all.clone(), stored.all.last().copied());
        }
        ahead.pop().filter(|at| is_stored(at) && !is_pending(*at) && !self.doubts.contains_key(at))
    }

    fn start(&mut self, at: Seq, stored: StoredCloses, rooted: BatchNumber, files: &Files) {
        let store = self.store.clone();
        if !self.doubts.get(&at).is_some_and(|doubt| doubt.is_bad) {
            return self.task.start(async move { Outcome::Checked(at, is_whole(&store, at)) });
        }
        let mut attempt =
            Attempt { store, stored, rooted, files: files.share(), made: Vec::new(), left: vec![at] };
        self.task.start(async move {
            let error = attempt.run(at).err();
            Outcome::Attempted { made: attempt.made, left: attempt.left, error }
        });
    }

    fn conclude(&mut self, outcome: Outcome, around: &Surroundings, now: Time) {
        let bad_closes = &around.historian.bad_closes;
        match outcome {
            Outcome::Checked(at, Ok(true)) => _ = self.doubts.remove(&at),
            Outcome::Checked(at, Ok(false)) => {
                tracing::warn!(seq = at.0, "the record of a close is missing or damaged, and is made again");
                self.doubts.insert(at, Doubt { due: now, pause: REST, is_bad: true });
            }
            // If the store is away, others say so.
            Outcome::Checked(at, Err(_)) => self.postpone(at, false, now),
            Outcome::Attempted { made, left, error } => {
                for &at in &made {
                    self.doubts.remove(&at);
                    bad_closes.set_lost(at, false);
                }
                self.made_count += made.len() as u64;
                let Some(error) = error else { return };
                log_limited!(error, seq = left.last().map(|it| it.0), %error, "cannot make the record of a close again");
                // The historian makes again what the archive still holds.
                let is_lost = matches!(error, Error::Hole(seq, _) if seq <= around.pruned);
                for at in left {
                    self.postpone(at, true, now);
                    bad_closes.set_lost(at, is_lost);
                }
            }
        }
    }

    fn postpone(&mut self, at: Seq, is_bad: bool, now: Time) {
        let pause = self.doubts.get(&at).map_or(REST, |it| it.pause);
        let next_pause = (2 * pause).min(if is_bad { RETRY_PAUSE_MAX } else { TURN });
        self.doubts.insert(at, Doubt { due: now + pause, pause: next_pause, is_bad });
    }

    pub fn report(&self, report: Report) -> Report {
        let bad_count = self.doubts.values().filter(|doubt| doubt.is_bad).count();
        report.gauge("closes_missing", "Closes whose records it is yet to make again.", bad_count).counter(
            "closes_remade_total",
            "Those that it has made again, or found put back.",
            self.made_count,
        )
    }
}

fn is_whole(store: &VenueStore, at: Seq) -> io::Result<bool> {
    Ok(if_intact(CloseRecord::is_in(store, at))? == Some(true))
}

/// One attempt at a close's record, and at all others that are missing on the way there.
struct Attempt {
    store: VenueStore,
    stored: StoredCloses,
    rooted: BatchNumber,
    files: Files,
    made: Vec<Seq>,
    left: Vec<Seq>,
}

impl Attempt {
    fn run(&mut self, at: Seq) -> Result<(), Error> {
        // Another archive may have been quicker.
        if is_whole(&self.store, at)? {
            self.made.append(&mut self.left);
            return Ok(());
        }
        let mut latest = self.last_batch_through(at)?;
        loop {
            let snapshot = self.snapshot_through(latest)?;
            match (self.replay(snapshot.as_ref(), at), snapshot) {
                (Err(Error::Job(Failure::WrongSnapshot)), Some(snapshot)) => {
                    tracing::warn!(batch = snapshot.batch().0, "passing over a snapshot");
                    latest = BatchNumber(snapshot.batch().0 - 1);
                }
                (outcome, _) => return outcome,
            }
        }
    }

    fn batch(&mut self, number: BatchNumber) -> io::Result<Batch> {
        Ok(self.files.read_one(headers_between(BatchNumber(number.0 - 1), number))?)
    }

    fn last_batch_through(&mut self, at: Seq) -> io::Result<BatchNumber> {
        let (mut early, mut late) = (0, self.rooted.0 + 1);
        while early + 1 < late {
            let middle = early.midpoint(late);
            *if self.batch(BatchNumber(middle))?.header.last <= at { &mut early } else { &mut late } = middle;
        }
        Ok(BatchNumber(early))
    }

    /// The newest whose header is the archive's own.
    fn snapshot_through(&mut self, latest: BatchNumber) -> io::Result<Option<Manifest>> {
        let source: SharedStore = Arc::new(self.store.clone());
        for number in keelhaul_snapshot::batches_through(&*source, latest) {
            let number = number?;
            if let Some(found) = if_intact(source.newest_through(number))?.flatten()
                && found.header == self.batch(number)?.header
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn replay(&mut self, snapshot: Option<&Manifest>, at: Seq) -> Result<(), Error> {
        let (start, mut closes) = (snapshot.map(|it| (it.header.last, it.header.root)), Vec::new());
        for &earlier in self.stored.all.iter().filter(|&&it| (start.unwrap_or_default().0..at).contains(&it))
        {
            closes.extend((!is_whole(&self.store, earlier)?).then_some(earlier));
        }
        closes.push(at);
        self.left.clone_from(&closes);
        let source: SharedStore = Arc::new(self.store.clone());
        let mut parts = snapshot.into_iter().flat_map(|it| it.state.iter().map(|part| (it.batch(), part)));
        child::run(Job::Replay { snapshot: start, closes, generation: self.store.generation() }, |call| {
            Ok(match call {
                Call::Part => {
                    let read =
                        parts.next().map_or(Ok(Vec::new()), |(batch, it)| read_chunks(&source, batch, it));
                    let chunks = if_intact(read)?.ok_or(Failure::WrongSnapshot)?;
                    Reply::Pieces(chunks.into_iter().map(Chunk::into_piece).collect())
                }
                Call::Transactions(from) => match self.stored.read(from) {
                    Err(error) if is_damage(&error) => return Err(Error::Hole(from, error)),
                    bundles => Reply::Bundles(bundles?),
                },
                Call::Keep(record) => {
                    record.store(&self.store)?;
                    self.left.retain(|&it| it != record.at);
                    self.made.push(record.at);
                    Reply::Kept
                }
                Call::Changes | Call::Section { .. } | Call::End(_) => {
                    unreachable!("a replay makes no such call")
                }
            })
        })
    }
}
