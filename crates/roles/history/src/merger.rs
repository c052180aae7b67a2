//! Keeping the index short: merging its runs, and deleting those that were replaced.

use std::{collections::BTreeMap, io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{Time, timing::LogLimiter};
use keelhaul_store::Store;
use tracing::warn;

use crate::{
    Sizes, background,
    index::{
        Span,
        catalog::Catalog,
        merge::{Merge, candidates, span_of},
    },
    parquet_file::Files,
};

/// A large merge takes hours, so it goes in steps of about this many rows, and small ones go first.
const STEP_ROWS: usize = 1 << 21;
/// A question to the store is answered or given up within this time.
const SWEEP_DELAY_MIN: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

enum Done {
    Step(Box<Merge>),
    Merged(Span),
    Swept,
}

pub(crate) struct Merger {
    files: Files,
    sizes: Sizes,
    worker: Worker<io::Result<Done>>,
    /// The merges that have begun, and `None` for those that are committed but not yet in the catalog.
    merges: BTreeMap<Span, Option<Box<Merge>>>,
    /// What is committed and still not in the catalog by this time has been deleted since, and is merged again.
    expected_by: Time,
    /// A replaced run stays this long, for the nodes that have yet to learn of its replacement.
    sweep_delay: Duration,
    /// A catalog whose replaced runs may go, and from when.
    sweep: Option<(Catalog, Time)>,
    /// Whether the store may hold replaced runs that no planned sweep will delete.
    has_garbage: bool,
    retry_at: Time,
    failures: LogLimiter,
    pub merge_count: u64,
}

impl Merger {
    pub fn new(files: Files, slot: Duration, sizes: Sizes) -> Self {
        // Simulations last seconds, and have no reader that takes any time.
        let sweep_delay = if files.store.is_simulated() { slot } else { slot.max(SWEEP_DELAY_MIN) };
        Self {
            files,
            sizes,
            worker: Worker::new("history-merger"),
            merges: BTreeMap::new(),
            expected_by: Time::ZERO,
            sweep_delay,
            sweep: None,
            has_garbage: true,
            retry_at: Time::ZERO,
            failures: LogLimiter::default(),
            merge_count: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    /// Takes in the worker's result, and says whether that changed the catalog.
    pub fn poll(&mut self, now: Time) -> bool {
        match self.worker.poll() {
            Some(Ok(Done::Step(merge))) => drop(self.merges.insert(merge.span(), Some(merge))),
            Some(Ok(Done::Merged(span))) => {
                self.merges.insert(span, None);
                self.expected_by = now + self.sweep_delay;
                self.merge_count += 1;
                return true;
            }
            Some(Err(error)) => {
                if let Some(suppressed) = self.failures.admit(now) {
                    warn!(%error, suppressed, "cannot merge or tidy the store's index; trying again");
                }
                self.has_garbage = true;
                self.retry_at = now + RETRY_DELAY.min(self.sweep_delay);
            }
            Some(Ok(Done::Swept)) | None => {}
        }
        false
    }

    /// Gives the worker its next job, if it has none. Only the node that `is_active` as the writer has any.
    pub fn advance(&mut self, catalog: &Catalog, is_active: bool, now: Time) -> io::Result<()> {
        if self.worker.is_busy() || now < self.retry_at {
            return Ok(());
        }
        let (files, layout) = (self.files.clone(), self.sizes.layout());
        let is_simulated = files.store.is_simulated();
        let wanted: Vec<_> = candidates(catalog, self.sizes.fanout).collect();
        let known = self.merges.len();
        self.merges.retain(|&span, _| wanted.iter().any(|inputs| span_of(inputs) == span));
        self.merges.retain(|_, merge| merge.is_some() || now < self.expected_by);
        // A rival may have merged and then stopped before it could sweep.
        self.has_garbage |= self.merges.len() < known || !is_active;
        if !is_active {
            return Ok(());
        }
        if self.has_garbage && self.sweep.is_none() {
            self.has_garbage = false;
            self.sweep = Some((catalog.clone(), now + self.sweep_delay));
        }
        // A store that has lost runs no longer has what replaced the others.
        self.sweep.take_if(|(old, _)| old.stored() > catalog.stored());
        if let Some((old, _)) = self.sweep.take_if(|&mut (_, due)| now >= due) {
            return self
                .worker
                .start_job(is_simulated, move || old.sweep(&files.store).map(|()| Done::Swept));
        }
        let is_open = |inputs: &&[_]| !matches!(self.merges.get(&span_of(inputs)), Some(None));
        let Some(inputs) = wanted.iter().copied().filter(is_open).min_by_key(|inputs| inputs[0].level) else {
            return Ok(());
        };
        // Another merge of the same size has come due before this one is done.
        let is_behind = wanted.iter().filter(|other| other[0].level == inputs[0].level).count() > 1;
        let (span, inputs) = (span_of(inputs), inputs.to_vec());
        let begun = self.merges.remove(&span).flatten();
        self.worker.start_job(is_simulated, move || {
            background::begin(is_simulated, is_behind);
            let merge = match begun {
                Some(merge) => *merge,
                None => {
                    // The store may have lost files since the last merge, and been given others under their names.
                    files.forget();
                    Merge::begin(&files, &inputs, layout)?
                }
            };
            Ok(merge.step(STEP_ROWS)?.map_or(Done::Merged(span), |merge| Done::Step(Box::new(merge))))
        })
    }
}
