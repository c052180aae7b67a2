//! Running rules ahead of their turn, for one who executes a known sequence and has no executors.
//!
//! The workers share a *window* of the next transactions, and run their rules on the state from before it. Whoever then
//! executes them one at a time takes a verdict only from a trace that is valid at its turn, as a resolver does.
//!
//! A rule may be slow on the state from before the window, and quick at its turn. No gateway has bounded that work. So each
//! broker has a *credit* of time, which its calls use up when they are run ahead, and earn back when their traces hold.

use std::{collections::VecDeque, ops::Range};

use foldhash::HashMap;
use keelhaul_clearing::{BrokerId, RuleId, Rules, Seq, Transaction, View, answer, call_rules};
use keelhaul_protocol::speculation::{ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Run, Verdict};
use keelhaul_state::{KnownVerdicts, State};

use crate::{conflict::find_conflict, forecast::Expected, workers::Workers};

/// A longer window wakes the workers less often, and more of its traces go stale.
pub const WINDOW: usize = 4096;
/// The transactions that a worker takes at a time.
const SLICE: usize = 64;
/// Each worker may spend all of a broker's credit on one window. Calls beyond that are left for their turn.
const FIRST_CREDIT: Nanoseconds = 50_000_000;
const CREDIT_MAX: Nanoseconds = 500_000_000;
/// A trace that holds earns so many times what it took.
const REWARD_FACTOR: i64 = 4;
/// What a broker is given for each window in which it had no credit, so that its calls are tried again.
const GRANT: Nanoseconds = 4_000_000;
/// Simulated workers have no clock, and run so many units of cost in a nanosecond.
const SIMULATED_SPEED: u64 = 4;

type Nanoseconds = i64;

#[derive(Default)]
struct Credits(HashMap<BrokerId, Nanoseconds>);

impl Credits {
    fn of(&self, broker: BrokerId) -> Nanoseconds {
        self.0.get(&broker).copied().unwrap_or(FIRST_CREDIT)
    }

    fn add(&mut self, broker: BrokerId, time: Nanoseconds) {
        let credit = self.0.entry(broker).or_insert(FIRST_CREDIT);
        *credit = CREDIT_MAX.min(*credit + time);
    }
}

/// A call that was run ahead.
struct Attempt {
    trace: Trace,
    by: BrokerId,
    time: Nanoseconds,
}

/// Finds the verdicts of the next transactions on several cores.
pub struct Speculator {
    /// Between two windows, the caller may use them for work of its own.
    pub workers: Workers,
    tracers: Vec<Tracer>,
    window: Range<Seq>,
    /// The traces of each slice of the window, from the present transaction's on.
    slices: Vec<VecDeque<Attempt>>,
    credits: Credits,
    seq: Seq,
    /// How many calls were run ahead.
    pub attempt_count: u64,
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
    is_simulated: bool,
    attempts: VecDeque<Attempt>,
    /// In this window, for each broker that has wanted a call.
    spent: HashMap<BrokerId, Nanoseconds>,
}

/// A tracer at work on one transaction.
struct Tracing<'a> {
    tracer: &'a mut Tracer,
    seq: Seq,
    by: BrokerId,
    credit: Nanoseconds,
}

impl Speculator {
    /// One that has seen no transaction.
    pub fn new(workers: Workers) -> Self {
        Self {
            tracers: (0..workers.count())
                .map(|_| Tracer { is_simulated: workers.are_simulated(), ..Tracer::default() })
                .collect(),
            workers,
            window: Seq(0)..Seq(0),
            slices: (0..WINDOW / SLICE).map(|_| VecDeque::new()).collect(),
            credits: Credits::default(),
            seq: Seq(0),
            attempt_count: 0,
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
        let slices = (first.0..).step_by(SLICE).zip(window.chunks(SLICE)).zip(&mut self.slices);
        let trace = |tracer: &mut Tracer, ((first, slice), attempts): (_, &mut VecDeque<Attempt>)| {
            tracer.trace(state, Seq(first), slice, &self.credits);
            std::mem::swap(attempts, &mut tracer.attempts);
        };
        self.workers.run_alongside(
            window.len().saturating_sub(SLICE),
            &mut self.tracers,
            slices,
            trace,
            |_| (),
        );
        self.attempt_count +=
            self.slices[..window.len().div_ceil(SLICE)].iter().map(|it| it.len() as u64).sum::<u64>();
        let mut spent = HashMap::<_, Nanoseconds>::default();
        for (broker, time) in self.tracers.iter_mut().flat_map(|tracer| tracer.spent.drain()) {
            *spent.entry(broker).or_default() += time;
        }
        for (broker, time) in spent {
            self.credits.add(broker, if self.credits.of(broker) > 0 { -time } else { GRANT });
        }
    }
}

impl KnownVerdicts for Speculator {
    fn find(&mut self, rule: RuleId, arguments: &Arguments, view: &impl View) -> Option<Verdict> {
        let attempts = &mut self.slices[(self.seq.0 - self.window.start.0) as usize / SLICE];
        while attempts.pop_front_if(|it| it.trace.seq < self.seq).is_some() {}
        let mut own = attempts.iter().take_while(|it| it.trace.seq == self.seq);
        let valid = own.position(|it| find_conflict(&it.trace, rule, arguments, view).is_none());
        *if valid.is_some() { &mut self.validated_count } else { &mut self.missed_count } += 1;
        let Attempt { trace, by, time } = attempts.remove(valid?)?;
        self.credits.add(by, REWARD_FACTOR * time);
        Some(trace.verdict)
    }
}

impl Tracer {
    fn trace(&mut self, state: &State, first: Seq, slice: &[Transaction], credits: &Credits) {
        self.attempts.clear();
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
            let (seq, by) = (Seq(seq), transaction.by);
            call_rules(
                transaction,
                &mut view,
                &mut Tracing { tracer: self, seq, by, credit: credits.of(by) },
            );
        }
    }
}

impl<V: View> Rules<V> for Tracing<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let Tracer { runner, is_simulated, attempts, spent } = self.tracer;
        let spent = spent.entry(self.by).or_default();
        if *spent >= self.credit {
            return Run::ABANDONED.verdict;
        }
        let (module, mut read_set) = (view.rule(rule).expect("an asset's rule is installed"), ReadSet::new());
        let mut host =
            |question| Some(answer(view, question)).inspect(|&given| read_set.push((question, given)));
        let (Run { verdict, cost }, timed) = runner.timed(|it| it.run(rule.0, module, arguments, &mut host));
        let time =
            if *is_simulated { cost / SIMULATED_SPEED } else { timed.own.as_nanos() as u64 }.cast_signed();
        *spent += time;
        let (seq, module, arguments) = (self.seq, module.hash(), *arguments);
        let trace = Trace { seq, rule, module, arguments, read_set, verdict, cost };
        attempts.push_back(Attempt { trace, by: self.by, time });
        verdict
    }
}
