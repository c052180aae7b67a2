//! One pass over a chunk's transactions. Those do not depend on each other, so each thread takes the next that is left.
//!
//! The node's thread never waits for a helper. One that is slow to wake finds less to do, and the one that finishes the
//! last transaction wakes the node.

use std::{
    cell::RefCell,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Waker,
    time::Duration,
};

use keelhaul_clearing::{RuleId, Seq, Transaction, call_rules};
use keelhaul_protocol::speculation::{CallTime, PackedTraces, Trace, TracePacker};
use keelhaul_rule_engine::Runner;
use keelhaul_scheduler::{Pool, Ticket};
use keelhaul_state::Catalog;
use parking_lot::{Mutex, RwLock};

use crate::speculative_view::{KnownState, Miss, Scratch, SpeculativeView, Tracer};

/// A thread is woken only for so much work.
const SHARE_TIME_MIN: Duration = Duration::from_micros(450);
/// The resolvers are told the time of a transaction whose calls take this long. A broker cannot have enough quicker ones in flight for a stall.
const REPORTED_TIME_MIN: Duration = Duration::from_micros(50);

/// The threads beside the node's own. They sleep as soon as they have no work.
pub(crate) struct Helpers {
    pool: Pool,
    count: usize,
}

impl Default for Helpers {
    fn default() -> Self {
        Self { pool: Pool::simulated(0, 0), count: 0 }
    }
}

impl Helpers {
    pub fn for_cores(cores: NonZero<usize>) -> std::io::Result<Self> {
        let count = cores.get() - 1;
        Ok(Self { pool: Pool::threads(count, || ())?, count })
    }

    /// How many they are with the node's own.
    pub fn threads(&self) -> u8 {
        u8::try_from(1 + self.count).unwrap_or(u8::MAX)
    }

    pub fn are_any(&self) -> bool {
        self.count > 0
    }

    /// Has one of them do a job. If there is none, it is done before this returns.
    pub fn begin<R: Send + 'static>(&self, job: impl FnOnce() -> R + Send + 'static) -> Ticket<R> {
        let ticket = self.pool.spawn(job);
        self.pool.share();
        ticket
    }

    /// Calls as many more to a pass as the rest of it is worth, if each transaction takes so long. True if it has any.
    pub fn call(&self, pass: &Arc<Pass>, each: Duration, node: impl Fn() -> Waker) -> bool {
        thread_local!(static WORKER: RefCell<Worker> = RefCell::default());
        let left = pass.work.transactions.len().saturating_sub(pass.next.load(Relaxed));
        let threads = ((each * left as u32).div_duration_f32(SHARE_TIME_MIN) as usize).min(left);
        let wanted = threads.saturating_sub(1).min(self.count);
        let called = pass.helpers.fetch_max(wanted, Relaxed);
        for _ in called..wanted {
            let (pass, node) = (Arc::downgrade(pass), node());
            self.pool.push(move || {
                let work = |pass: Arc<Pass>| WORKER.with_borrow_mut(|worker| pass.run(worker, || true));
                if pass.upgrade().is_some_and(work) {
                    node.wake();
                }
            });
        }
        if wanted > called {
            self.pool.share();
        }
        wanted.max(called) > 0
    }
}

/// One thread's means.
#[derive(Default)]
pub(crate) struct Worker {
    runner: Runner,
    scratch: Scratch,
    /// Those of the transaction in hand, which are large until they are packed.
    traces: Vec<Trace>,
    packer: TracePacker,
}

/// What came of the transactions that one thread ran in one go.
#[derive(Default)]
pub(crate) struct Found {
    pub count: usize,
    pub traces: PackedTraces,
    pub missed: Vec<Missed>,
    pub times: Vec<CallTime>,
    /// The processor time of all their calls, if those were timed.
    pub time: Duration,
    pub rule_cost: u64,
    pub second_runs: u32,
}

/// A transaction that read what was not there, and must run again.
pub(crate) struct Missed {
    pub place: usize,
    pub rules: Vec<RuleId>,
    pub misses: Vec<Miss>,
}

/// What all threads read.
pub(crate) struct Work {
    pub transactions: Vec<(Seq, Transaction)>,
    pub known: Arc<KnownState>,
    pub catalog: Arc<RwLock<Catalog>>,
    /// Whether a transaction that misses gets another pass. If not, its traces stand.
    pub may_retry: bool,
    /// A simulation's calls are not timed.
    pub is_timed: bool,
}

pub(crate) struct Pass {
    pub work: Work,
    next: AtomicUsize,
    /// How many were called to it.
    helpers: AtomicUsize,
    progress: Mutex<Progress>,
}

struct Progress {
    unfinished: usize,
    found: Vec<Found>,
}

impl Pass {
    pub fn new(work: Work) -> Arc<Self> {
        let progress = Progress { unfinished: work.transactions.len(), found: Vec::new() };
        Arc::new(Self {
            work,
            next: AtomicUsize::new(0),
            helpers: AtomicUsize::new(0),
            progress: progress.into(),
        })
    }

    /// Runs one transaction, and more for as long as `has_time`. True if it finished the last.
    pub fn run(&self, worker: &mut Worker, mut has_time: impl FnMut() -> bool) -> bool {
        let mut found = Found::default();
        let take = || Some(self.next.fetch_add(1, Relaxed)).filter(|&it| it < self.work.transactions.len());
        while take().map(|place| self.work.run(place, worker, &mut found)).is_some() && has_time() {}
        if found.count == 0 {
            return false;
        }
        found.traces = worker.packer.take();
        let mut progress = self.progress.lock();
        progress.unfinished -= found.count;
        progress.found.push(found);
        progress.unfinished == 0
    }

    /// Gives up the transactions that nobody has begun.
    pub fn cut_short(&self) {
        let count = self.work.transactions.len();
        self.progress.lock().unfinished -= count.saturating_sub(self.next.swap(count, Relaxed));
    }

    /// Whether all that is left is in the helpers' hands.
    pub fn waits_for_helpers(&self) -> bool {
        self.next.load(Relaxed) >= self.work.transactions.len() && self.progress.lock().unfinished > 0
    }

    /// What has been found since the last call, and whether that is all.
    pub fn take_found(&self) -> (Vec<Found>, bool) {
        let mut progress = self.progress.lock();
        (std::mem::take(&mut progress.found), progress.unfinished == 0)
    }
}

impl Work {
    fn run(&self, place: usize, Worker { runner, scratch, traces, packer }: &mut Worker, found: &mut Found) {
        let Found { count, missed, times, time, rule_cost, second_runs, .. } = found;
        let &(seq, ref transaction) = &self.transactions[place];
        let (catalog, doubts) = (self.catalog.read(), &self.known.doubts);
        let mut view = SpeculativeView::new(&catalog, &self.known, seq, scratch);
        let mut calls = |runner: &mut Runner| {
            call_rules(transaction, &mut view, &mut Tracer { runner, seq, doubts, second_runs, traces });
        };
        if self.is_timed {
            let ((), timed) = runner.timed(calls);
            *time += timed.running;
            if timed.own >= REPORTED_TIME_MIN {
                let [us, diagnosing_us] = [timed.own, timed.diagnosing].map(|time| time.as_micros() as u32);
                times.push(CallTime { seq, by: transaction.by, us, diagnosing_us });
            }
        } else {
            calls(runner);
        }
        *count += 1;
        *rule_cost += traces.iter().map(|trace| trace.cost).sum::<u64>();
        let misses = view.into_misses();
        if !misses.is_empty() && self.may_retry {
            missed.push(Missed { place, rules: traces.iter().map(|trace| trace.rule).collect(), misses });
        } else {
            traces.iter().for_each(|trace| packer.push(trace));
        }
        traces.clear();
    }
}
