//! Choosing how to execute the next transactions, and taking them through the phases.

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_rule_engine::Runner;
use keelhaul_state::State;

use crate::{
    exact::{Exact, WaveChanges},
    journal::{self, Executed, Journal, Packers, Piece},
    lookahead,
    plan::{Plans, Wave},
    serial_pass::{Passed, SerialPass, Stop},
    traces::Traces,
    verdicts::{LatestCosts, RuleCall, Runs, Source, Verdicts},
    workers::Workers,
};

/// The most transactions in a wave. It takes a few milliseconds, which only a resolver that is behind ever spends.
pub const WAVE_MAX: usize = 16_384;
/// The most transactions that go through a serial pass outside a wave, which take about 0.1 ms.
const SERIAL_MAX: usize = 512;
/// Once the workers are awake, a fork pays for work on this many times fewer transactions.
const AWAKE_DISCOUNT: usize = 4;
/// Several slices for each worker, so that all finish at about the same time.
const SLICES_PER_WORKER: usize = 4;
/// After a wave in which most plans were void, so many of the smallest waves' worth is executed without planning.
const UNPLANNED_WAVES: usize = 48;
/// What one thread may spend on rules and other slow work in one phase, in a rule's instructions: about a
/// millisecond. The transaction that passes it is finished first.
const BUDGET: u64 = 4_000_000;
/// A worker begins no other call in a round of looking ahead once it has spent this much. The serial pass may be
/// waiting for only the first call of the round.
const LOOKAHEAD_BUDGET: u64 = BUDGET / 4;

/// Running totals of what the engine has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Waves.
    pub waves: u64,
    /// Transactions in waves whose plans held.
    pub plans_followed: u64,
    /// Transactions in waves that the serial pass had to execute itself.
    pub plans_void: u64,
    /// Rules that were run to their end while looking ahead.
    pub lookahead_runs: u64,
}

/// What each worker keeps to itself. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Local {
    runner: Runner,
    calls: Vec<RuleCall>,
    packers: Packers,
    /// What it has spent in the present phase.
    spent: u64,
}

/// Executes transactions in sequence order.
pub struct Engine {
    /// The traces that it may take verdicts from.
    pub traces: Traces,
    workers: Workers,
    locals: Vec<Local>,
    /// Fewer transactions than this are done sooner on one thread than the workers can be woken.
    wave_min: usize,
    /// Whether the last transactions were as many as a wave, so that the workers are probably still awake.
    is_in_waves: bool,
    plans: Vec<Plans>,
    changes: WaveChanges,
    calls: Vec<RuleCall>,
    costs: LatestCosts,
    /// Transactions since a pass last stopped early. Plans beyond a stop are wasted, so no wave is longer than this.
    unstopped: usize,
    /// How many transactions are yet to be executed before planning is tried again.
    unplanned_left: usize,
    /// How many calls the last round of looking ahead ran to their end.
    last_round_runs: usize,
    totals: Totals,
}

impl Engine {
    /// An engine that makes a wave of `wave_min` transactions or more, if it has more than one worker.
    pub fn new(workers: Workers, wave_min: usize) -> Self {
        Self {
            traces: Traces::default(),
            locals: (0..workers.count()).map(|_| Local::default()).collect(),
            wave_min: wave_min.max(1),
            is_in_waves: false,
            plans: (0..workers.count() * SLICES_PER_WORKER).map(|_| Plans::default()).collect(),
            workers,
            changes: WaveChanges::default(),
            calls: Vec::new(),
            costs: LatestCosts::default(),
            unstopped: 0,
            unplanned_left: 0,
            last_round_runs: 0,
            totals: Totals::default(),
        }
    }

    /// Its workers, for other work of the node's on so many transactions, if that is enough to be worth waking them.
    pub fn workers_for(&mut self, transactions: usize) -> Option<&mut Workers> {
        self.is_worth_forking(transactions).then_some(&mut self.workers)
    }

    /// Whether the last transactions that it executed were as many as a wave.
    pub fn is_in_waves(&self) -> bool {
        self.is_in_waves
    }

    /// What it has done so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Executes the first of `transactions`, which is numbered `first`, and as many more as take a few milliseconds.
    /// Returns how many that was. `state` is then exactly what executing them one at a time would have made it.
    ///
    /// It also returns every verdict that it needed, including those for plans that turned out to be void.
    pub fn execute(
        &mut self,
        state: &mut State,
        journal: &mut Journal,
        first: Seq,
        transactions: &[Transaction],
    ) -> (usize, &[RuleCall]) {
        let wave = transactions.len().min(self.unstopped).min(WAVE_MAX);
        self.is_in_waves = self.workers.count() > 1 && self.is_worth_forking(wave);
        // Even unplanned, a whole wave is worth taking at once, so that the workers can pack it.
        let few = &transactions[..if self.is_in_waves { wave } else { transactions.len().min(SERIAL_MAX) }];
        let passed = if self.workers.count() == 1 {
            self.serial_pass(state, journal, first, few, [Runs::All; 2])
        } else if self.is_in_waves && self.unplanned_left == 0 {
            self.wave(state, journal, first, &transactions[..wave])
        } else {
            self.serial_pass_with_lookahead(state, journal, first, few)
        };
        assert!(passed.transactions > 0 || transactions.is_empty(), "the engine always makes progress");
        self.unstopped = if passed.stop.is_some() { 0 } else { self.unstopped + passed.transactions };
        self.unplanned_left = self.unplanned_left.saturating_sub(passed.transactions);
        self.traces.release(Seq(first.0 + passed.transactions as u64 - 1));
        self.calls.clear();
        self.locals.iter_mut().for_each(|local| self.calls.append(&mut local.calls));
        self.calls
            .iter()
            .filter(|call| call.source != Source::Validated)
            .for_each(|it| self.costs.observe(it));
        (passed.transactions, &self.calls)
    }

    /// Takes the oldest transactions out of `journal` and packs them, in runs of the given lengths.
    pub fn pack(&mut self, journal: &mut Journal, lengths: impl IntoIterator<Item = usize>) -> Vec<Executed> {
        let (mut pieces, mut counts, mut end) = (Vec::new(), Vec::new(), 0);
        for length in lengths {
            let before = pieces.len();
            pieces.extend(journal::pieces(end..end + length).map(|piece| (piece, Executed::default())));
            counts.push(pieces.len() - before);
            end += length;
        }
        let pack = |local: &mut Local, (piece, packed): &mut (Piece, Executed)| {
            *packed = journal.pack(piece, &mut local.packers);
        };
        if self.is_worth_forking(end) {
            self.workers.for_each_with(&mut self.locals, pieces.iter_mut(), pack);
        } else {
            pieces.iter_mut().for_each(|piece| pack(&mut self.locals[0], piece));
        }
        journal.release(end);
        let mut packed = pieces.into_iter().map(|(_, packed)| packed);
        counts.into_iter().map(|count| Executed::join(packed.by_ref().take(count).collect())).collect()
    }

    fn is_worth_forking(&self, transactions: usize) -> bool {
        transactions >= if self.is_in_waves { self.wave_min.div_ceil(AWAKE_DISCOUNT) } else { self.wave_min }
    }

    fn wave(
        &mut self,
        state: &mut State,
        journal: &mut Journal,
        first: Seq,
        transactions: &[Transaction],
    ) -> Passed {
        self.changes.prices.foresee(state, transactions);
        let wave = Wave { snapshot: state, prices: &self.changes.prices, first, transactions };
        let slice_length = transactions.len().div_ceil(self.plans.len());
        let slices = &mut self.plans[..transactions.len().div_ceil(slice_length)];
        self.locals.iter_mut().for_each(|local| local.spent = 0);
        self.workers.for_each_with(
            &mut self.locals,
            slices.iter_mut().enumerate(),
            |local, (index, plans)| {
                let Local { runner, calls, spent, .. } = local;
                let mut verdicts =
                    Verdicts::new(&self.traces, &self.costs, runner, calls, Runs::CheapAndUntraced);
                let slice = index * slice_length..transactions.len().min((index + 1) * slice_length);
                verdicts.spent = *spent;
                plans.make(&wave, slice, &mut verdicts, BUDGET);
                *spent = verdicts.spent;
            },
        );

        self.changes.balances.gather(state, slices, &mut self.workers);

        let Local { runner, calls, .. } = &mut self.locals[0];
        let pass = SerialPass {
            exact: Exact { state, wave: Some(&mut self.changes), journal, spent: 0 },
            verdicts: Verdicts::new(&self.traces, &self.costs, runner, calls, Runs::All),
            later_runs: Runs::All,
            budget: BUDGET,
        };
        let passed = pass.run(first, transactions, slices.iter().flat_map(Plans::iter));

        self.changes.balances.commit(state, &mut self.workers);
        self.changes.records.clear();
        // A void plan is pure loss, so where most are, as in a chain of sweeps, waves become only a sample.
        if 2 * passed.executed > passed.transactions {
            self.unplanned_left = passed.transactions + self.wave_min * UNPLANNED_WAVES;
        }
        self.totals.waves += 1;
        self.totals.plans_followed += (passed.transactions - passed.executed) as u64;
        self.totals.plans_void += passed.executed as u64;
        passed
    }

    /// A pass with no plans. `runs` is for the first transaction, and for the others.
    fn serial_pass(
        &mut self,
        state: &mut State,
        journal: &mut Journal,
        first: Seq,
        transactions: &[Transaction],
        [runs, later_runs]: [Runs; 2],
    ) -> Passed {
        let Local { runner, calls, .. } = &mut self.locals[0];
        let pass = SerialPass {
            exact: Exact { state, wave: None, journal, spent: 0 },
            verdicts: Verdicts::new(&self.traces, &self.costs, runner, calls, runs),
            later_runs,
            budget: BUDGET,
        };
        pass.run(first, transactions, std::iter::repeat_with(|| None))
    }

    fn serial_pass_with_lookahead(
        &mut self,
        state: &mut State,
        journal: &mut Journal,
        first: Seq,
        transactions: &[Transaction],
    ) -> Passed {
        let before = self.serial_pass(state, journal, first, transactions, [Runs::Cheap; 2]);
        if before.stop != Some(Stop::CostlyRule) {
            return before;
        }
        let (first, rest) = (Seq(first.0 + before.transactions as u64), &transactions[before.transactions..]);
        self.look_ahead(state, first, rest);
        // The members of a group may depend on each other's charges, so the first may still have rules to run.
        let after = self.serial_pass(state, journal, first, rest, [Runs::All, Runs::Cheap]);
        Passed {
            transactions: before.transactions + after.transactions,
            executed: before.executed + after.executed,
            stop: before.stop,
        }
    }

    fn look_ahead(&mut self, state: &State, first: Seq, transactions: &[Transaction]) {
        // An abandoned call still costs something, so a round tries only twice what it may hope to finish.
        let calls_max = 2 * self.last_round_runs.max(self.workers.count());
        let Local { runner, calls, .. } = &mut self.locals[0];
        let verdicts = Verdicts::new(&self.traces, &self.costs, runner, calls, Runs::Cheap);
        let (versions, mut calls) =
            lookahead::find_calls(state, first, transactions, verdicts, calls_max, BUDGET);
        self.locals.iter_mut().for_each(|local| local.spent = 0);
        self.workers.for_each_with(&mut self.locals, calls.iter_mut(), |local, call| {
            if local.spent < LOOKAHEAD_BUDGET {
                local.spent += call.run(state, &versions, &mut local.runner);
            }
        });
        let traces = Vec::from_iter(calls.into_iter().filter_map(|call| call.trace));
        self.last_round_runs = traces.len();
        self.totals.lookahead_runs += traces.len() as u64;
        traces.into_iter().for_each(|trace| self.traces.file_local(trace));
    }
}
