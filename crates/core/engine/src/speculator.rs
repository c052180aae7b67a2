//! Running rules ahead of their turn, for one who executes a known sequence and has no executors.
//!
//! The workers share a *window* of the next transactions, and run their rules on the state from before it. Whoever then
//! executes them one at a time takes a verdict only from a trace that is valid at its turn, as a resolver does.

use std::{collections::VecDeque, ops::Range};

use keelhaul_clearing::{RuleId, Rules, Seq, Transaction, View, answer, call_rules};
use keelhaul_protocol::speculation::{ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Run, Verdict};
use keelhaul_state::{KnownVerdicts, State};

use crate::{conflict::find_conflict, forecast::Expected, verdicts::BUDGET, workers::Workers};

/// A longer window wakes the workers less often, and more of its traces go stale.
pub const WINDOW: usize = 4096;
/// The transactions that a worker takes at a time.
const SLICE: usize = 64;
/// What a worker may spend on one window. Slow rules beyond that are left for their turn, at which they may not be called.
const WINDOW_BUDGET: u64 = 256 * BUDGET;

/// Finds the verdicts of the next transactions on several cores.
pub struct Speculator {
    /// Between two windows, the caller may use them for work of its own.
    pub workers: Workers,
    tracers: Vec<Tracer>,
    window: Range<Seq>,
    /// The traces of each slice of the window, from the present transaction's on.
    slices: Vec<VecDeque<Trace>>,
    seq: Seq,
    /// How many calls had a valid trace.
    pub validated_count: u64,
    /// How many had none.
    pub missed_count: u64,
}

/// What each worker keeps to itself. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Tracer {
    runner: Runner,
    seq: Seq,
    traces: VecDeque<Trace>,
    spent: u64,
}

impl Speculator {
    /// One that has seen no transaction.
    pub fn new(workers: Workers) -> Self {
        Self {
            tracers: (0..workers.count()).map(|_| Tracer::default()).collect(),
            workers,
            window: Seq(0)..Seq(0),
            slices: vec![VecDeque::new(); WINDOW / SLICE],
            seq: Seq(0),
            validated_count: 0,
            missed_count: 0,
        }
    }

    /// Gets ready for the first of `upcoming`, which is numbered `seq` and will find `state`. They need not be well formed.
    #[inline]
    pub fn turn_to(&mut self, state: &State, seq: Seq, upcoming: &[Transaction]) {
        if !self.window.contains(&seq) {
            self.speculate(state, seq, &upcoming[..upcoming.len().min(WINDOW)]);
        }
        self.seq = seq;
    }

    fn speculate(&mut self, state: &State, first: Seq, window: &[Transaction]) {
        self.window = first..Seq(first.0 + window.len() as u64);
        self.tracers.iter_mut().for_each(|tracer| tracer.spent = 0);
        let slices = (first.0..).step_by(SLICE).zip(window.chunks(SLICE)).zip(&mut self.slices);
        let trace = |tracer: &mut Tracer, ((first, slice), traces): (_, &mut VecDeque<Trace>)| {
            tracer.trace(state, Seq(first), slice);
            std::mem::swap(traces, &mut tracer.traces);
        };
        self.workers.run_alongside(
            window.len().saturating_sub(SLICE),
            &mut self.tracers,
            slices,
            trace,
            |_| (),
        );
    }
}

impl KnownVerdicts for Speculator {
    fn find(&mut self, rule: RuleId, arguments: &Arguments, view: &impl View) -> Option<Verdict> {
        let traces = &mut self.slices[(self.seq.0 - self.window.start.0) as usize / SLICE];
        while traces.pop_front_if(|trace| trace.seq < self.seq).is_some() {}
        let mut own = traces.iter().take_while(|trace| trace.seq == self.seq);
        let valid = own.position(|trace| find_conflict(trace, rule, arguments, view).is_none());
        *if valid.is_some() { &mut self.validated_count } else { &mut self.missed_count } += 1;
        Some(traces.remove(valid?)?.verdict)
    }
}

impl Tracer {
    fn trace(&mut self, state: &State, first: Seq, slice: &[Transaction]) {
        self.traces.clear();
        let has_rule = |asset| state.asset(asset).is_some_and(|asset| asset.rule != RuleId::NONE);
        let may_call = |transaction: &Transaction| match transaction.movements() {
            [] => transaction.operation.may_call_rules(),
            movements => movements.iter().any(|movement| has_rule(movement.asset())),
        };
        let is_sound = |it: &Transaction| it.check().is_ok() && it.check_level(state.feature_level()).is_ok();
        let callers = Vec::from_iter((first.0..).zip(slice).filter(|(_, it)| may_call(it) && is_sound(it)));
        state.prefetch_for(callers.iter().map(|&(_, transaction)| transaction));
        let mut view = Expected::from(state);
        for (seq, transaction) in callers {
            if self.spent < WINDOW_BUDGET {
                self.seq = Seq(seq);
                call_rules(transaction, &mut view, self);
            }
        }
    }
}

impl<V: View> Rules<V> for Tracer {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let (module, mut read_set) = (view.rule(rule).expect("an asset's rule is installed"), ReadSet::new());
        let mut host =
            |question| Some(answer(view, question)).inspect(|&given| read_set.push((question, given)));
        let Run { verdict, cost } = self.runner.run(rule.0, module, arguments, &mut host);
        self.spent += cost;
        let (seq, module, arguments) = (self.seq, module.hash(), *arguments);
        self.traces.push_back(Trace { seq, rule, module, arguments, read_set, verdict, cost });
        verdict
    }
}
