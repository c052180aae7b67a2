//! Keeping the index short: merging its runs, and deleting those that were replaced.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{Time, timing::log_limited};
use keelhaul_store::{Store, in_parallel};
use parking_lot::Mutex;

use crate::{
    index::{
        Manifest, Span,
        catalog::{Catalog, commit},
        merge::{merge, span_of},
    },
    parquet_file::ParquetFiles,
    settings::Sizes,
};

/// A question to the store is answered or given up within this time.
const SWEEP_DELAY_MIN: Duration = Duration::from_secs(10);
/// How many merges of one level go on side by side when it is behind. Each takes up to a core, and about 60 MB.
const MERGES_MAX: usize = 4;

/// The merging of one level's runs. A large merge takes hours, so the smaller ones go on beside it.
struct Level {
    /// It gives the number of merges that it made.
    task: Task<io::Result<usize>>,
    /// The last merges that were begun, and from when they may be begun again.
    last: (Span, Time),
}

pub(crate) struct Merger {
    files: ParquetFiles,
    levels: BTreeMap<u8, Level>,
    sweeper: Task<io::Result<()>>,
    /// A replaced run stays this long, for the nodes that have yet to learn of its replacement.
    sweep_delay: Duration,
    /// The merged runs whose inputs have been swept, or will be.
    swept: Vec<Span>,
    pub merge_count: u64,
}

impl Merger {
    pub fn new(files: ParquetFiles, slot: Duration) -> Self {
        let is_simulated = files.store.is_simulated();
        Self {
            files,
            levels: BTreeMap::new(),
            sweeper: Task::new("history-sweeper", is_simulated),
            // Simulations last seconds, and have no reader that takes any time.
            sweep_delay: if is_simulated { slot } else { slot.max(SWEEP_DELAY_MIN) },
            swept: Vec::new(),
            merge_count: 0,
        }
    }

    /// Keeps the jobs going, and says whether one has changed the catalog.
    pub fn poll(&mut self, now: Time) -> bool {
        let (merged_before, mut failure) = (self.merge_count, self.sweeper.poll(now).and_then(Result::err));
        for level in self.levels.values_mut() {
            let Some(outcome) = level.task.poll(now) else { continue };
            // What is committed and still not in the catalog by then has been deleted since.
            level.last.1 = now + self.sweep_delay;
            self.merge_count += outcome.as_ref().map_or(0, |&count| count as u64);
            failure = failure.or(outcome.err());
        }
        if self.merge_count > merged_before || failure.is_some() {
            self.swept.clear();
        }
        if let Some(error) = failure {
            log_limited!(warn, %error, "cannot merge or tidy the store's index; trying again");
        }
        self.merge_count > merged_before
    }

    /// Starts the jobs that a catalog calls for.
    pub fn start_jobs(&mut self, catalog: &Catalog, now: Time) {
        let merged: Vec<_> = catalog.runs.iter().filter(|run| run.level > 0).map(|run| run.span).collect();
        if !self.sweeper.is_busy() && merged != self.swept {
            let (store, catalog, delay) = (self.files.store.clone(), catalog.clone(), self.sweep_delay);
            self.swept = merged;
            self.sweeper.start(async move {
                pause(delay).await;
                catalog.sweep(&store)
            });
        }
        let fanout = Sizes::of(&self.files.store).fanout;
        // The oldest runs of each level that has enough in a row.
        for runs in catalog
            .runs
            .chunk_by(|a, b| a.level == b.level)
            .filter(|it| it[0].level != Manifest::LOST && it.len() >= fanout)
        {
            let task = || Task::new("history-merger", self.files.store.is_simulated());
            let level = self
                .levels
                .entry(runs[0].level)
                .or_insert_with(|| Level { task: task(), last: Default::default() });
            let oldest = span_of(&runs[..fanout]);
            if !level.task.is_busy() && (!level.last.0.contains(oldest) || now >= level.last.1) {
                let runs = &runs[..fanout * (runs.len() / fanout).min(MERGES_MAX)];
                level.last.0 = span_of(runs);
                // A merge reads everything once, and would only push out of the caches what statements need.
                level.task.start(merge_each(self.files.uncached(), runs.to_vec(), fanout));
            }
        }
    }

    /// When it should next be polled.
    pub fn due(&self, now: Time) -> Time {
        self.levels.values().map(|level| level.task.due(now)).fold(self.sweeper.due(now), Time::min)
    }
}

/// Merges every `fanout` runs into one, side by side. They are committed oldest first, so the catalog passes through the
/// same states as if they had been merged in turn, and every node groups the next level's runs alike.
async fn merge_each(files: ParquetFiles, runs: Vec<Arc<Manifest>>, fanout: usize) -> io::Result<usize> {
    let begin =
        |runs: &[_]| Mutex::new(Merge { job: Box::pin(merge(files.clone(), runs.to_vec())), outcome: None });
    let mut merges: Vec<_> = runs.chunks(fanout).map(begin).collect();
    loop {
        in_parallel(&files.store, &merges, |merge| merge.lock().take_step()).count();
        while let Some(merged) = merges[0].get_mut().outcome.take() {
            commit(&files.store, &[merged?])?;
            merges.remove(0);
            if merges.is_empty() {
                return Ok(runs.len() / fanout);
            }
        }
        pause(Duration::ZERO).await;
    }
}

struct Merge {
    job: Pin<Box<dyn Future<Output = io::Result<Manifest>> + Send>>,
    outcome: Option<io::Result<Manifest>>,
}

impl Merge {
    fn take_step(&mut self) {
        if self.outcome.is_none()
            && let Poll::Ready(outcome) = self.job.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            self.outcome = Some(outcome);
        }
    }
}
