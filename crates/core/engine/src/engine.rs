//! Choosing how to execute the next transactions, and taking the waves through their stages.
//!
//! The caller drives the engine one [step](Engine::step) at a time, and handles its messages in between. It gets
//! the results in *runs*, whose lengths it chooses: a resolver asks for one run for each entry of the log.

use std::ops::Range;

use keelhaul_clearing::{Packed, Seq, Transaction, Write};
use keelhaul_protocol::speculation::Key;
use keelhaul_rule_engine::Runner;
use keelhaul_state::State;

use crate::{
    exact::Exact,
    journal::{Executed, Journal, Packers, Packing, PackingTask},
    lookahead::{self, Call, Walk},
    plan::{Plans, Wave},
    prices::UpcomingPrices,
    records::RecordChanges,
    serial_pass::{PassResult, SerialPass, Stop},
    snapshot::Snapshot,
    traces::Traces,
    verdicts::{LatestCosts, RuleCall, RunPolicy, Source, Verdicts},
    workers::{Job, Workers},
};

/// The most transactions in a wave. It takes a few milliseconds, which only a resolver that is behind ever spends.
pub const WAVE_MAX: usize = 16_384;
/// The most transactions that go through a serial pass without plans, which take about 0.1 ms.
const SERIAL_MAX: usize = 512;
/// While the first wave is planned, the serial pass executes at most one in so many of the transactions that wait.
const UNPLANNED_DIVISOR: usize = 8;
/// Several slices for each worker, so that all finish at about the same time.
const SLICES_PER_WORKER: usize = 4;
/// What one thread may spend on rules and other slow work in one step, in a rule's instructions: about a
/// millisecond. The transaction that passes it is finished first.
const BUDGET: u64 = 4_000_000;
/// What a round of looking ahead may spend on the chain, which [`lookahead`] describes. It is more than a worker's
/// budget, so that the chain seldom waits for the calls beside it.
const CHAIN_BUDGET: u64 = 2 * BUDGET;

/// Running totals of what the engine has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Waves that went through the serial pass.
    pub waves: u64,
    /// Transactions in waves whose plans held.
    pub plans_followed: u64,
    /// Transactions in waves that the serial pass had to execute itself.
    pub plans_void: u64,
    /// Rounds of looking ahead.
    pub lookahead_rounds: u64,
    /// Rules that were run to their end while looking ahead.
    pub lookahead_runs: u64,
}

/// What came of one step.
pub struct Step<'a> {
    /// How many transactions it executed.
    pub executed: usize,
    /// The runs that it was asked to pack.
    pub packed: Vec<Executed>,
    /// Every verdict that it took from a trace, and every call that it ran, also for plans that may yet prove void.
    pub calls: &'a [RuleCall],
}

/// What each worker keeps to itself. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct WorkerState {
    runner: Runner,
    calls: Vec<RuleCall>,
    packers: Packers,
    /// What it has spent in the present step.
    spent: u64,
}

type Task<'a> = Box<dyn FnOnce(&mut WorkerState) + Send + 'a>;

/// The plans of one wave.
#[derive(Default)]
struct PlannedWave {
    /// The first `used` hold the plans, and the rest only keep their memory.
    slices: Vec<Plans>,
    used: usize,
    /// How many transactions it has.
    length: usize,
}

impl PlannedWave {
    /// The verdicts that were taken from traces, for the plans that a pass beginning at `first` has followed.
    fn validated_calls(&self, first: Seq, passed: &PassResult) -> impl Iterator<Item = &RuleCall> {
        let end = Seq(first.0 + passed.transactions as u64);
        let mut void = passed.void.iter().peekable();
        let mut was_followed = move |seq| {
            while void.next_if(|&&void| void < seq).is_some() {}
            seq < end && void.peek() != Some(&&seq)
        };
        let validated = self.slices[..self.used].iter().flat_map(|plans| &plans.validated);
        validated.filter(move |call| was_followed(call.seq))
    }
}

/// Executes transactions in sequence order. Between [`Self::restart`]s, only the engine may change the state.
pub struct Engine {
    /// The traces that it may take verdicts from.
    pub traces: Traces,
    workers: Workers,
    worker_states: Vec<WorkerState>,
    /// Fewer transactions than this are done sooner on one thread than the workers can be woken.
    wave_min: usize,
    /// Whether the last step planned or followed a wave.
    is_in_waves: bool,
    snapshot: Snapshot,
    changes: RecordChanges,
    prices: UpcomingPrices,
    /// The wave that the serial pass takes next, and the one that is planned meanwhile.
    waves: [PlannedWave; 2],
    /// The transactions that are executed and not yet packed.
    journal: Journal,
    /// Those that the workers are packing, while the serial pass adds to the other.
    closed_journal: Journal,
    calls: Vec<RuleCall>,
    costs: LatestCosts,
    /// Transactions since a pass last stopped early. Plans beyond such a stop are wasted, so no wave is longer than
    /// this, and waves double in length while none stops.
    since_early_stop: usize,
    /// How many calls the last round of looking ahead ran to their end.
    last_round_runs: usize,
    /// The balances that most calls of that round read.
    contended: Vec<Key>,
    totals: Totals,
}

impl Engine {
    /// An engine for `state`. It makes a wave of `wave_min` transactions or more, if it has more than one worker.
    pub fn new(state: &State, workers: Workers, wave_min: usize) -> Self {
        Self {
            traces: Traces::default(),
            worker_states: (0..workers.count()).map(|_| WorkerState::default()).collect(),
            workers,
            wave_min: wave_min.max(1),
            is_in_waves: false,
            snapshot: Snapshot::of(state),
            changes: RecordChanges::default(),
            prices: UpcomingPrices::default(),
            waves: Default::default(),
            journal: Journal::default(),
            closed_journal: Journal::default(),
            calls: Vec::new(),
            costs: LatestCosts::default(),
            since_early_stop: 0,
            last_round_runs: 0,
            contended: Vec::new(),
            totals: Totals::default(),
        }
    }

    /// Goes on from another state, and forgets whatever it had planned or not yet packed.
    pub fn restart(&mut self, state: &State) {
        self.snapshot = Snapshot::of(state);
        self.changes = RecordChanges::default();
        self.journal = Journal::default();
        self.waves[0].length = 0;
    }

    /// Lends its workers for other work, if that is on enough `transactions` to be worth waking them.
    pub fn workers_for(&mut self, transactions: usize) -> Option<&mut Workers> {
        (transactions >= self.wave_min).then_some(&mut self.workers)
    }

    /// Whether the last step planned or followed a wave.
    pub fn is_in_waves(&self) -> bool {
        self.is_in_waves
    }

    /// Whether a wave is planned, so that the next step will leave the workers time for other jobs.
    pub fn has_plans(&self) -> bool {
        self.waves[0].length > 0
    }

    /// What it has done so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Executes the first of `transactions`, which is numbered `first`, and as many more as take a few milliseconds.
    /// `state` is then exactly what executing them one at a time would have made it. It may plan later ones, so the
    /// next step must be given those that follow.
    ///
    /// Meanwhile it packs earlier transactions as [`Self::pack`] would, and has every one of the `jobs` done.
    pub fn step(
        &mut self,
        state: &mut State,
        first: Seq,
        transactions: &[Transaction],
        run_lengths: &[usize],
        jobs: Vec<Job<'_>>,
    ) -> Step<'_> {
        // The caller may have taken back transactions that it offered before.
        if self.waves[0].length > transactions.len() {
            self.waves[0].length = 0;
        }
        self.changes.begin_step(&mut self.snapshot);
        self.calls.clear();
        let offered = transactions.len().min(self.since_early_stop);
        self.is_in_waves = self.has_plans() || (self.workers.count() > 1 && offered >= self.wave_min);
        let (passed, packed) = if self.is_in_waves {
            self.step_in_waves(state, first, transactions, run_lengths, jobs)
        } else {
            jobs.into_iter().for_each(|job| job());
            let packed = self.pack(run_lengths);
            let few = &transactions[..transactions.len().min(SERIAL_MAX)];
            match self.workers.count() {
                1 => (self.serial_pass(state, first, few, [RunPolicy::All; 2]), packed),
                _ => (self.serial_pass_with_lookahead(state, first, few), packed),
            }
        };
        assert!(passed.transactions > 0 || transactions.is_empty(), "the engine always makes progress");
        self.since_early_stop =
            if passed.stop.is_some() { 0 } else { self.since_early_stop + passed.transactions };
        self.traces.release(Seq(first.0 + passed.transactions as u64 - 1));
        self.worker_states.iter_mut().for_each(|worker| self.calls.append(&mut worker.calls));
        self.calls
            .iter()
            .filter(|call| call.source != Source::Validated)
            .for_each(|it| self.costs.observe(it));
        Step { executed: passed.transactions, packed, calls: &self.calls }
    }

    /// Packs the oldest of the transactions that it has executed and not yet packed, in runs of the given lengths.
    pub fn pack(&mut self, run_lengths: &[usize]) -> Vec<Executed> {
        let mut packing = Packing::begin(&mut self.journal, &mut self.closed_journal, run_lengths);
        if run_lengths.iter().sum::<usize>() >= self.wave_min {
            let pack = |worker: &mut WorkerState, task: PackingTask| task.run(&mut worker.packers);
            self.workers.for_each_with(&mut self.worker_states, packing.tasks(), pack);
        } else {
            packing.tasks().for_each(|task| task.run(&mut self.worker_states[0].packers));
        }
        packing.finish()
    }

    /// Has newly installed rules compiled before they are called. It should be called several times a second.
    pub fn prepare_rules(&mut self, state: &State) {
        self.worker_states.iter_mut().for_each(|worker| worker.runner.prepare(state.catalog().rules()));
    }

    /// Finishes a run by applying the writes that another node has packed for it. All that the engine has executed
    /// and not packed must be the beginning of that run.
    pub fn apply(&mut self, state: &mut State, writes: &Packed<Write>) {
        self.waves[0].length = 0;
        self.changes.begin_step(&mut self.snapshot);
        let unmade = writes.iter().skip(self.journal.abandon());
        state.apply_all(unmade.inspect(|write| self.snapshot.apply(write)));
    }

    /// Takes this wave through the serial pass, while the workers do the `jobs`, plan the next wave and pack the last.
    fn step_in_waves(
        &mut self,
        state: &mut State,
        first: Seq,
        transactions: &[Transaction],
        run_lengths: &[usize],
        jobs: Vec<Job<'_>>,
    ) -> (PassResult, Vec<Executed>) {
        let [this, next] = &mut self.waves;
        // With no wave planned yet, the serial pass executes a few transactions itself rather than stand idle.
        let start = match this.length {
            0 => transactions.len().div_ceil(UNPLANNED_DIVISOR).min(SERIAL_MAX),
            planned => planned,
        };
        next.length = (transactions.len() - start).min(self.since_early_stop).min(WAVE_MAX);
        let transactions = &transactions[..start + next.length];
        self.prices.precompute(&self.snapshot, if next.length > 0 { transactions } else { &[] });
        let wave = &Wave { snapshot: &self.snapshot, prices: &self.prices, transactions, first };
        let slice_length = next.length.div_ceil(self.workers.count() * SLICES_PER_WORKER).max(1);
        next.used = next.length.div_ceil(slice_length);
        next.slices.resize_with(next.slices.len().max(next.used), Plans::default);

        let (traces, costs) = (&self.traces, &self.costs);
        let mut packing = Packing::begin(&mut self.journal, &mut self.closed_journal, run_lengths);
        let mut tasks = Vec::from_iter(jobs.into_iter().map(|job| -> Task { Box::new(|_| job()) }));
        for (plans, start) in next.slices[..next.used].iter_mut().zip((start..).step_by(slice_length)) {
            let slice = start..transactions.len().min(start + slice_length);
            tasks.push(Box::new(move |worker| worker.plan(plans, wave, slice, traces, costs)));
        }
        tasks
            .extend(packing.tasks().map(|task| -> Task { Box::new(|worker| task.run(&mut worker.packers)) }));

        self.worker_states.iter_mut().for_each(|worker| worker.spent = 0);
        let exact = Exact { state, changes: &mut self.changes, journal: &mut self.journal, spent: 0 };
        let serial_pass = |worker: &mut WorkerState| {
            let pass = worker.serial_pass(exact, first, traces, costs, [RunPolicy::All; 2]);
            match this.length {
                0 => pass.execute_all(&transactions[..start]),
                _ => pass.follow_all(transactions, &this.slices[..this.used]),
            }
        };
        let passed = self.workers.run_alongside(
            &mut self.worker_states,
            tasks.into_iter(),
            |it, task| task(it),
            serial_pass,
        );

        if this.length > 0 {
            self.calls.extend(this.validated_calls(first, &passed));
            self.totals.waves += 1;
            self.totals.plans_followed += (passed.transactions - passed.void.len()) as u64;
            self.totals.plans_void += passed.void.len() as u64;
        }
        // The next wave was planned to begin where this one ends, and the pass did not get there.
        if passed.stop.is_some() {
            next.length = 0;
        }
        self.waves.swap(0, 1);
        (passed, packing.finish())
    }

    /// A pass with no plans. The first of the `policies` is for the first transaction, and the second for the others.
    fn serial_pass(
        &mut self,
        state: &mut State,
        first: Seq,
        transactions: &[Transaction],
        policies: [RunPolicy; 2],
    ) -> PassResult {
        let exact = Exact { state, changes: &mut self.changes, journal: &mut self.journal, spent: 0 };
        self.worker_states[0]
            .serial_pass(exact, first, &self.traces, &self.costs, policies)
            .execute_all(transactions)
    }

    /// A pass with no plans, in which the first costly rule starts a round of looking ahead.
    fn serial_pass_with_lookahead(
        &mut self,
        state: &mut State,
        first: Seq,
        transactions: &[Transaction],
    ) -> PassResult {
        let before = self.serial_pass(state, first, transactions, [RunPolicy::Cheap; 2]);
        if before.stop != Some(Stop::CostlyRule) {
            return before;
        }
        let (first, rest) = (Seq(first.0 + before.transactions as u64), &transactions[before.transactions..]);
        self.look_ahead(state, first, rest);
        // The members of a group may depend on each other's charges, so the first may still have rules to run.
        let after = self.serial_pass(state, first, rest, [RunPolicy::All, RunPolicy::Cheap]);
        PassResult { transactions: before.transactions + after.transactions, ..before }
    }

    /// Runs the next costly rules side by side, and files their traces for the serial pass to validate.
    fn look_ahead(&mut self, state: &State, first: Seq, transactions: &[Transaction]) {
        // An abandoned call still costs something, so a round tries only twice what it may hope to finish.
        let calls_max = 2 * self.last_round_runs.max(2 * self.workers.count());
        let walk = Walk { state, transactions, first, contended: &self.contended, calls_max };
        let (traces, costs) = (&self.traces, &self.costs);
        let (versions, mut calls) =
            walk.find_calls(self.worker_states[0].verdicts(traces, costs, RunPolicy::Cheap), BUDGET);
        self.worker_states.iter_mut().for_each(|worker| worker.spent = 0);
        let run = |worker: &mut WorkerState, call: &mut Call| {
            if worker.spent < BUDGET {
                worker.spent += call.run(state, &versions, &mut worker.runner);
            }
        };
        let run_chain = |worker: &mut WorkerState| {
            walk.run_chain(worker.verdicts(traces, costs, RunPolicy::Cheap), CHAIN_BUDGET)
        };
        let chain = self.workers.run_alongside(&mut self.worker_states, calls.iter_mut(), run, run_chain);
        calls.extend(chain);
        self.contended = lookahead::contended(&calls);
        let traces = Vec::from_iter(calls.into_iter().filter_map(|call| call.trace));
        self.last_round_runs = traces.len();
        self.totals.lookahead_rounds += 1;
        self.totals.lookahead_runs += traces.len() as u64;
        traces.into_iter().for_each(|trace| self.traces.file_local(trace));
    }
}

impl WorkerState {
    fn verdicts<'a>(
        &'a mut self,
        traces: &'a Traces,
        costs: &'a LatestCosts,
        policy: RunPolicy,
    ) -> Verdicts<'a> {
        Verdicts::new(traces, costs, &mut self.runner, &mut self.calls, policy)
    }

    fn plan(
        &mut self,
        plans: &mut Plans,
        wave: &Wave<'_>,
        slice: Range<usize>,
        traces: &Traces,
        costs: &LatestCosts,
    ) {
        let (earlier_calls, spent) = (self.calls.len(), self.spent);
        let mut verdicts = self.verdicts(traces, costs, RunPolicy::CheapAndUntraced);
        verdicts.spent = spent;
        plans.make(wave, slice, &mut verdicts, BUDGET);
        self.spent = verdicts.spent;
        plans.validated.extend(self.calls.extract_if(earlier_calls.., |it| it.source == Source::Validated));
    }

    fn serial_pass<'a>(
        &'a mut self,
        exact: Exact<'a>,
        first: Seq,
        traces: &'a Traces,
        costs: &'a LatestCosts,
        [policy, later_policy]: [RunPolicy; 2],
    ) -> SerialPass<'a> {
        let verdicts = self.verdicts(traces, costs, policy);
        SerialPass { exact, verdicts, later_policy, budget: BUDGET, first, passed: PassResult::default() }
    }
}
