//! One step of execution: the serial pass on the caller's core, and all other work on the rest.
//!
//! The caller drives the engine one [step](Engine::step) at a time, and handles its messages in between. It gets
//! the results in *runs*, whose lengths it chooses: a resolver asks for one run for each entry of the log.

use std::time::Duration;

use keelhaul_clearing::{Date, Packed, Seq, Transaction, View, Write};
use keelhaul_protocol::speculation::{Key, Trace};
use keelhaul_state::{Catalog, State};

use crate::{
    book::{Book, Split, commit},
    forecast::FORECAST_COST,
    lookahead::{self, Call, Walk},
    packing::{Runs, Unpacked},
    serial_pass::{Pass, PassResult, Store, serial_pass},
    timed_runner::{RuleRun, TimedRunner},
    traces::Traces,
    verdicts::{BUDGET, PAUSE_COST, RuleCall, Source, Verdicts},
    waiting::Waiting,
    workers::Workers,
};

/// The most transactions in a step. They take a few milliseconds, which only a resolver that is behind ever spends.
pub const STEP_MAX: usize = 8192;
/// What a round of looking ahead may spend on the chain, which [`lookahead`] describes. It is more than a worker's
/// budget, so that the chain seldom waits for the calls beside it.
const CHAIN_BUDGET: u64 = 2 * BUDGET;
/// How many transactions a round of looking ahead goes through at most, which takes about 0.1 ms.
const LOOKAHEAD_MAX: usize = 512;

/// A copied block that credits so many accounts at once is applied to the whole book.
const CREDIT_ACCOUNTS_MAX: u32 = 16;
/// The catalogs of a split book share their assets. Once so many have changed it is made whole for a step, to settle them.
const CHANGED_ASSETS_MAX: usize = 8192;

/// Calls that take longer are about to be struck, and running several at once would only make a step longer.
const LOOKAHEAD_CALL_TIME_MAX: Duration = Duration::from_millis(50);

/// Running totals of what the engine has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Transactions that were executed while the workers did other work.
    pub overlapped: u64,
    /// Transactions that were executed on leased values.
    pub leased: u64,
    /// Those of them that a runner had executed, and that were not executed again.
    pub planned: u64,
    /// Their reads of what was not leased.
    pub far_reads: u64,
    /// How often it split the book.
    pub splits: u64,
    /// How often the caller waited for all the writes to a split book.
    pub drains: u64,
    /// Rounds of looking ahead.
    pub lookahead_rounds: u64,
    /// Rules that were run to their end while looking ahead.
    pub lookahead_runs: u64,
}

/// What came of one step.
pub struct Step<'a> {
    /// How many transactions it executed.
    pub executed: usize,
    /// Every verdict that it took from a trace, and every call that it ran.
    pub calls: &'a [RuleCall],
}

/// What each worker keeps to itself. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct WorkerState {
    runner: TimedRunner,
    /// What it has spent in the present round of looking ahead.
    spent: u64,
}

/// Executes transactions in sequence order.
pub struct Engine {
    /// The traces that it may take verdicts from.
    pub traces: Traces,
    /// Between steps, the caller may use them for work of its own.
    pub workers: Workers,
    /// After this transaction, each that [begins a batch](Transaction::begins_batch) writes the date even if it fails. That
    /// shows the archives which of a block's writes are in which batch.
    pub switched_at: Option<Seq>,
    /// The last transaction whose block neither sorts its balances nor names brokers. A run must end with it.
    pub blocks_switched_at: Option<Seq>,
    /// Whether the next transactions can be struck. If not, even the slowest calls are run side by side.
    pub may_be_struck: bool,
    /// If the book is to be split, how many movements make a runner's batch. By default it stays whole.
    pub batch_size: Option<usize>,
    worker_states: Vec<WorkerState>,
    /// The transactions that are executed and not yet packed.
    journal: Unpacked,
    calls: Vec<RuleCall>,
    runs: Vec<RuleRun>,
    unfinished: Vec<Trace>,
    /// Whether all of the last calls that it ran were too slow for looking ahead.
    are_calls_slow: bool,
    /// What a pass may spend.
    budget: u64,
    /// The last transaction that cannot be undone.
    irreversible: Seq,
    /// What the rules that ran on this node have lately cost, beyond what looking ahead for them would have.
    excess: u64,
    /// How many calls the last round of looking ahead ran to their end.
    last_round_runs: usize,
    /// The balances that most calls of that round read.
    contended: Vec<Key>,
    totals: Totals,
    /// How many of the state's rules the compiler has been given.
    prepared_rules: usize,
}

impl Engine {
    /// An engine that has executed nothing.
    pub fn new(workers: Workers) -> Self {
        let worker_state =
            |_| WorkerState { runner: TimedRunner::new(workers.are_simulated()), ..WorkerState::default() };
        Self {
            traces: Traces::default(),
            worker_states: (0..workers.count()).map(worker_state).collect(),
            workers,
            switched_at: None,
            blocks_switched_at: None,
            may_be_struck: false,
            batch_size: None,
            journal: Unpacked::default(),
            calls: Vec::new(),
            runs: Vec::new(),
            unfinished: Vec::new(),
            budget: BUDGET,
            are_calls_slow: false,
            irreversible: Seq(0),
            excess: 0,
            last_round_runs: 0,
            contended: Vec::new(),
            totals: Totals::default(),
            prepared_rules: 0,
        }
    }

    /// Forgets what it has not yet packed, so that it can go on from another state.
    pub fn restart(&mut self) {
        (self.journal, self.prepared_rules, self.irreversible) = (Unpacked::default(), 0, Seq(0));
    }

    /// Has each step end once its rules have cost this much, if that is sooner than usual.
    #[must_use]
    pub fn with_budget(self, cost: u64) -> Self {
        Self { budget: cost.min(BUDGET), ..self }
    }

    /// Whether all that it has executed from this transaction on can be undone, until it is packed.
    pub fn can_undo_from(&self, first: Seq) -> bool {
        first > self.irreversible
    }

    /// Takes back the last transactions that it executed.
    ///
    /// # Panics
    /// Unless they [can be undone](Self::can_undo_from).
    pub fn undo(&mut self, book: &mut Book, count: usize) {
        self.journal.undo(count, book.whole_mut());
    }

    /// The verdicts that the last step needed, and the calls that it ran, each in order.
    pub fn last_calls(&self) -> (&[RuleCall], &[RuleRun]) {
        (&self.calls, &self.runs)
    }

    /// What it has done so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Splits the book if [that is wanted](Self::batch_size), and has runners begin on the transactions that are `waiting`, from the next one on.
    /// Those `through` this one must have all the traces that they will get. Otherwise it makes the book whole.
    ///
    /// Returns false if a step would now wait for a runner. The scheduler will have news when that is done.
    pub fn expect(&mut self, book: &mut Book, waiting: &Waiting, through: Seq) -> bool {
        let Some(Split { leased, ahead, .. }) = self.split(book, self.looks_ahead()) else { return true };
        ahead.expect(leased, &self.traces, waiting, through);
        !ahead.awaits(waiting.seqs().start)
    }

    /// Gives the book the form that is wanted, unless the caller `needs_whole`, and returns it if it is split.
    fn split<'a>(&mut self, book: &'a mut Book, needs_whole: bool) -> Option<&'a mut Split> {
        self.totals.drains += u64::from(book.is_drained());
        let needs_whole =
            needs_whole || book.is_split() && book.catalog().changed_apart() >= CHANGED_ASSETS_MAX;
        let Some(batch_size) = self.batch_size.filter(|_| !needs_whole) else {
            book.whole_mut();
            return None;
        };
        self.totals.splits += u64::from(!book.is_split());
        Some(book.split(&self.workers, batch_size))
    }

    /// How many transactions a step should be [given together](Waiting::gather). A round of looking ahead ends where they do,
    /// and a short round leaves cores idle and makes the next one short too.
    pub fn horizon(&self) -> usize {
        if self.looks_ahead() { LOOKAHEAD_MAX / 2 } else { 0 }
    }

    /// While few rules run here, finding the next ones would take longer than running each in its turn.
    fn looks_ahead(&self) -> bool {
        self.excess > BUDGET / 2 && self.workers.count() > 1 && !(self.are_calls_slow && self.may_be_struck)
    }

    /// Executes the first of `transactions`, which is numbered `first`, and as many more as take a few milliseconds.
    /// If that one's calls are very slow, it takes several steps.
    /// `book` is then exactly what executing them one at a time would have made it.
    pub fn step(&mut self, book: &mut Book, first: Seq, transactions: &[Transaction]) -> Step<'_> {
        let transactions = &transactions[..transactions.len().min(STEP_MAX)];
        self.calls.clear();
        let runs_through = if self.looks_ahead() { Seq(0) } else { Seq(u64::MAX) };
        let passed = if transactions.is_empty() {
            PassResult::default()
        } else if book.is_split()
            && let Some(split) = self.split(book, self.looks_ahead())
        {
            self.pass_on_leases(split, first, transactions)
        } else {
            self.pass_on_whole(book.whole_mut(), first, transactions, runs_through)
        };
        let mut executed = self.end_pass(&passed);
        if passed.needs_rule {
            let state = book.whole_mut();
            let (next, rest) = (Seq(first.0 + executed as u64), &transactions[executed..]);
            let dearest = self.look_ahead(state, next, &rest[..rest.len().min(LOOKAHEAD_MAX)]);
            // The members of a group may depend on each other's charges, so the first may still have rules to run.
            let runs_through = if dearest > PAUSE_COST { Seq(0) } else { next };
            let passed = self.pass_on_whole(state, next, rest, runs_through);
            executed += self.end_pass(&passed);
        }
        self.gather_runs();
        assert!(
            executed > 0 || transactions.is_empty() || !self.runs.is_empty(),
            "the engine always makes progress"
        );
        self.traces.release(Seq(first.0 + executed as u64 - 1));
        let run_here: u64 =
            self.calls.iter().filter(|it| it.source != Source::Validated).map(|it| it.cost).sum();
        self.excess = (self.excess + run_here).saturating_sub(executed as u64 * FORECAST_COST).min(BUDGET);
        Step { executed, calls: &self.calls }
    }

    fn pass_on_whole(
        &mut self,
        state: &mut State,
        first: Seq,
        transactions: &[Transaction],
        runs_through: Seq,
    ) -> PassResult {
        let Self { traces, calls, unfinished, journal, budget, workers, .. } = self;
        let is_shared = workers.pay_for(transactions.len());
        if is_shared {
            for chunk in traces.undecoded(Seq(first.0 + 2 * STEP_MAX as u64)) {
                workers.scheduler().push(move || _ = chunk.decoded());
            }
            workers.scheduler().share();
        }
        let switches = [self.switched_at, self.blocks_switched_at];
        let runner = &mut self.worker_states[0].runner;
        let verdicts = Verdicts::new(traces, runner, calls, unfinished, *budget, runs_through);
        let passed =
            serial_pass(Pass::new(state, &mut journal.open, verdicts, first, switches), transactions);
        self.totals.overlapped += if is_shared { passed.transactions as u64 } else { 0 };
        passed
    }

    fn pass_on_leases(&mut self, split: &mut Split, first: Seq, transactions: &[Transaction]) -> PassResult {
        let Split { leased, ahead, .. } = split;
        let Self { traces, calls, unfinished, journal, budget, totals, .. } = self;
        let (runner, far_reads) = (&mut self.worker_states[0].runner, leased.far_reads());
        let verdicts = Verdicts::new(traces, runner, calls, unfinished, *budget, Seq(u64::MAX));
        let mut pass = Pass::new(
            leased,
            &mut journal.open,
            verdicts,
            first,
            [self.switched_at, self.blocks_switched_at],
        );
        totals.planned += commit(&mut pass, ahead, traces, transactions);
        let passed = pass.passed;
        ahead.end_step(leased);
        totals.far_reads += leased.far_reads() - far_reads;
        totals.leased += passed.transactions as u64;
        totals.overlapped += passed.transactions as u64;
        passed
    }

    /// Returns how many transactions the pass executed.
    fn end_pass(&mut self, passed: &PassResult) -> usize {
        self.irreversible = self.irreversible.max(passed.irreversible);
        self.unfinished.drain(..).for_each(|trace| self.traces.file_local(trace));
        passed.transactions
    }

    /// Hands out the oldest of the transactions that it has executed, in runs of the given lengths.
    pub fn take_runs(&mut self, lengths: Vec<usize>) -> Runs {
        self.journal.take(lengths)
    }

    fn gather_runs(&mut self) {
        self.runs.clear();
        self.worker_states.iter_mut().for_each(|worker| self.runs.append(&mut worker.runner.runs));
        self.runs.sort_by_key(|run| run.seq);
        if !self.runs.is_empty() {
            self.are_calls_slow = self.runs.iter().all(|run| run.time > LOOKAHEAD_CALL_TIME_MAX);
        }
    }

    /// Has newly installed rules compiled before they are called. It should be called several times a second.
    pub fn prepare_rules(&mut self, catalog: &Catalog) {
        let new = catalog.rules_from(self.prepared_rules);
        keelhaul_rule_engine::prepare(new.map(|(_, module)| module).inspect(|_| self.prepared_rules += 1));
    }

    /// Finishes a run by applying the writes that another node has packed for it. All that the engine has executed
    /// and not packed must be the beginning of that run.
    pub fn apply(&mut self, book: &mut Book, writes: &Packed<Write>) {
        let mut writes = writes.iter().skip(self.journal.abandon()).peekable();
        if let Some(Split { leased, ahead, .. }) = self.split(book, false) {
            ahead.abandon();
            // Each account of a credit would be a far read. Only the venue makes them, and wide ones mostly as it loads its book.
            let is_narrow =
                |write: &Write| !matches!(write, Write::Credit { count: CREDIT_ACCOUNTS_MAX.., .. });
            std::iter::from_fn(|| writes.next_if(is_narrow)).for_each(|write| leased.apply(&write));
            ahead.end_step(leased);
        }
        if !book.is_split() || writes.peek().is_some() {
            book.whole_mut().apply_all(writes);
        }
    }

    /// The same for several runs, which have `size` transactions in all. Returns the business date after each.
    ///
    /// Many are applied on all cores, to the whole book. A few are not worth ending its leases for, or splitting it.
    pub fn apply_all(&mut self, book: &mut Book, runs: &[&Packed<Write>], size: usize) -> Vec<Date> {
        if size >= self.workers.size_min && self.workers.count() > 1 {
            let made = self.journal.abandon();
            return crate::book::copying::copy(book.whole_mut(), runs, made, &mut self.workers);
        }
        let apply = |writes: &&Packed<Write>| {
            if book.is_split() {
                self.apply(book, writes);
            } else {
                book.whole_mut().apply_all(writes.iter().skip(self.journal.abandon()));
            }
            book.date()
        };
        runs.iter().map(apply).collect()
    }

    /// Runs the next costly rules side by side, and files their traces for the serial pass to validate. Returns the
    /// greatest of their costs.
    fn look_ahead(&mut self, state: &State, first: Seq, transactions: &[Transaction]) -> u64 {
        // An abandoned call still costs something, so a round tries only twice what it may hope to finish.
        let calls_max = 2 * self.last_round_runs.max(2 * self.workers.count());
        let walk =
            Walk { state, traces: &self.traces, transactions, first, contended: &self.contended, calls_max };
        let (forecast, mut calls) = walk.find_calls();
        self.worker_states.iter_mut().for_each(|worker| worker.spent = 0);
        let run = |worker: &mut WorkerState, call: &mut Call| {
            if worker.spent < BUDGET {
                worker.spent += call.run(state, &forecast, &mut worker.runner);
            }
        };
        let run_chain = |worker: &mut WorkerState| walk.run_chain(&mut worker.runner, CHAIN_BUDGET);
        // A lone call is done before another core could be woken for it.
        let size = if calls.len() > 1 || !self.contended.is_empty() { usize::MAX } else { 0 };
        let chain =
            self.workers.run_alongside(size, &mut self.worker_states, calls.iter_mut(), run, run_chain);
        calls.extend(chain);
        self.contended = lookahead::contended(&calls);
        let traces = Vec::from_iter(calls.into_iter().filter_map(|call| call.trace));
        self.last_round_runs = traces.len();
        self.totals.lookahead_rounds += 1;
        self.totals.lookahead_runs += traces.len() as u64;
        let dearest = traces.iter().map(|trace| trace.cost).max();
        traces.into_iter().for_each(|trace| self.traces.file_local(trace));
        dearest.unwrap_or_default()
    }
}
