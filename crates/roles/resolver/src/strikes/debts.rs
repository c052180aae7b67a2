//! Finds the brokers and the rules whose calls are holding up the log. No result depends on it.
//!
//! A gateway lets in what it can afford at a broker's usual price. So slowness alone is no offence, and what a call
//! takes beyond a generous allowance for the usual is *debt*. Debts lapse as soon as the log has moved on.
//!
//! A debt need not be run up in full. If a broker's first calls cost far more than usual, or have begun to depend on each
//! other, its calls that still wait are taken to do the same.
//!
//! A broker can make its usual cost whatever it likes. So its *stall* is bounded too, which is all the time for which its
//! calls have held up the log, here and on the executors. That has no allowance, and owes nothing to their cost.
//!
//! Nobody must be blamed for a machine. So calls count by processor time or by their cost, and never by more than the time that has passed.
//! The cost of a loop that was skipped takes no time, so cost also counts for no more than the work that was seen.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{BrokerId, RuleId, Seq, View};
use keelhaul_engine::{Engine, RuleCall, Source};
use keelhaul_protocol::{
    Io, Time,
    log::{LogIndex, rulings::Suspect},
    speculation::CallTime,
};

use super::slow_calls::SlowCalls;
use crate::pipeline::Pipeline;

/// What a unit of an honest rule's cost takes, in seconds, and what is allowed for each that a broker's calls usually have.
const UNIT_SECONDS: f32 = 0.25e-9;
const UNIT_ALLOWANCE: f32 = 4.0 * UNIT_SECONDS;
/// What any call that runs here is allowed besides.
const CALL_ALLOWANCE: f32 = 5e-6;
/// Until a broker has made calls, they are taken to cost this much. A gateway guesses as much.
const FIRST_USUAL_COST: f32 = 400_000.0;
/// Its usual cost is the mean of about so many calls.
const CALLS_REMEMBERED: f32 = 256.0;
/// A rule is itself to blame for a call that takes more than one part in so many of the limit. By default that is 20 ms,
/// which is twelve times what the dearest honest call takes.
const SLOW_CALL_DIVISOR: f32 = 12.0;
/// A suspect of the other resolver's, or one that was just struck, has one part in so many of the limit.
const DOUBTED_DIVISOR: f32 = 4.0;
/// A debt is foreseen from one part in so many of the limit, which by default is 10 ms.
const EVIDENCE_DIVISOR: f32 = 25.0;
/// A stall may last so many times the limit, which by default makes 750 ms. A gateway lets in about a third of that.
const STALL_FACTOR: f32 = 3.0;
/// Slow calls may take one part in so many of the time for ever.
const SLOW_CALLS_TOLERATED_DIVISOR: u32 = 100;
/// Explaining a trap is slow even if the rule and the broker are honest. So that may take half of the time for ever, and
/// so many times the limit besides.
const TRAPS_TOLERATED_DIVISOR: u32 = 2;
const TRAPS_LIMIT_FACTOR: u32 = 8;

/// Calls that all waited in the log at once.
#[derive(Clone, Copy, Default)]
struct Debt {
    /// The last entry that was waiting when the first of them was made.
    through: LogIndex,
    seconds: f32,
}

#[derive(Clone, Copy, smart_default::SmartDefault)]
struct Broker {
    debt: Debt,
    /// What its calls on executors would add, if those had one core each, and when the debt began.
    remote_seconds: f32,
    since: Time,
    stall_seconds: f32,
    /// The time that executors have reported for its calls since then, and that of the cost which was worked through here.
    worked_seconds: f32,
    /// How many calls it has made since then, and their cost.
    calls: f32,
    cost: f32,
    /// The cost of those that were run again for a conflict.
    rerun_cost: f32,
    /// Its surprise when the rest of its debt was last foreseen.
    foreseen_from: f32,
    /// The two costs as they usually are, for each call.
    #[default(FIRST_USUAL_COST)]
    usual_cost: f32,
    #[default(FIRST_USUAL_COST)]
    usual_rerun_cost: f32,
}

impl Broker {
    /// With no debt, and with its latest calls among the usual ones. Those that were struck count too, or a request that
    /// is only costlier than usual would be struck however often it was sent.
    fn cleared(&self) -> Self {
        let mean =
            |usual: f32, cost: f32| (usual * CALLS_REMEMBERED + cost) / (CALLS_REMEMBERED + self.calls);
        Self {
            usual_cost: mean(self.usual_cost, self.cost),
            usual_rerun_cost: mean(self.usual_rerun_cost, self.rerun_cost),
            ..Self::default()
        }
    }

    /// The most of its debt that may rest on its calls' cost.
    fn credible_seconds(&self, now: Time) -> f32 {
        self.worked_seconds.min((now - self.since).as_secs_f32())
    }

    /// The seconds of its debt that would be the same on any machine.
    fn surprise(&self, overlap: f32) -> f32 {
        let excess = |cost: f32, usual: f32| cost * UNIT_SECONDS - self.calls * usual * UNIT_ALLOWANCE;
        // Slow machines make more conflicts, but do not make a chain of calls that were independent.
        let is_chain = self.rerun_cost > 0.75 * self.cost;
        let serial = if is_chain { excess(self.rerun_cost, self.usual_rerun_cost) } else { 0.0 };
        serial.max(excess(self.cost, self.usual_cost) * overlap)
    }
}

#[derive(Default)]
pub(crate) struct Debts {
    limit_seconds: f32,
    brokers: Vec<Broker>,
    rules: BTreeMap<RuleId, Debt>,
    /// When the step ended that is being counted.
    now: Time,
    /// When any debt last came near the limit.
    pub troubled_at: Option<Time>,
    /// Those that have a lower limit, and until when.
    pub doubted: BTreeMap<Suspect, Time>,
    /// Those that have passed their limit.
    pub suspects: Vec<Suspect>,
    /// Unlike debts, these are remembered when the log moves on.
    slow_calls: SlowCalls,
    traps: SlowCalls,
}

impl Debts {
    pub fn new(limit: Duration) -> Self {
        Self {
            limit_seconds: limit.as_secs_f32(),
            slow_calls: SlowCalls::new(limit, SLOW_CALLS_TOLERATED_DIVISOR),
            traps: SlowCalls::new(limit.saturating_mul(TRAPS_LIMIT_FACTOR), TRAPS_TOLERATED_DIVISOR),
            ..Self::default()
        }
    }

    /// Those whose slow calls or traps have added up to too much, across requests.
    pub fn take_offenders(&mut self) -> Vec<Suspect> {
        [self.slow_calls.take_offenders(), self.traps.take_offenders()].concat()
    }

    /// Counts the calls of the engine's last step, which took `elapsed`.
    pub fn count(
        &mut self,
        engine: &Engine,
        elapsed: Duration,
        executors: usize,
        pipeline: &Pipeline,
        io: &dyn Io,
    ) {
        let (calls, runs) = engine.last_calls();
        if calls.is_empty() && runs.is_empty() {
            return;
        }
        self.now = io.now();
        let (taken, overlap) = (pipeline.taken(), 1.0 / executors.max(1) as f32);
        for (id, index, runs) in by_request(runs, |run| run.seq, pipeline) {
            let cost: u64 = runs.iter().map(|run| run.worked_cost).sum();
            self.broker(id, index, taken).worked_seconds += cost as f32 * UNIT_SECONDS;
        }
        for (id, index, calls) in by_request(calls, |call| call.seq, pipeline) {
            let broker = self.broker(id, index, taken);
            let (mut cost, mut validated_cost, mut validated) = (0, 0, 0);
            for call in calls {
                cost += call.cost;
                match call.source {
                    Source::Validated => {
                        (validated_cost, validated) = (validated_cost + call.cost, validated + 1)
                    }
                    Source::Rerun(_) => broker.rerun_cost += call.cost as f32,
                    Source::Untraced => {}
                }
            }
            (broker.calls, broker.cost) = (broker.calls + calls.len() as f32, broker.cost + cost as f32);
            let allowance = validated as f32 * broker.usual_cost * UNIT_ALLOWANCE;
            let excess = (validated_cost as f32 * UNIT_SECONDS - allowance) * overlap;
            broker.remote_seconds = (broker.remote_seconds + excess).max(0.0);
            let surprise = broker.surprise(overlap).min(broker.worked_seconds);
            if surprise > 2.0 * broker.foreseen_from && surprise * EVIDENCE_DIVISOR > self.limit_seconds {
                self.foresee(id, surprise, &calls[calls.len() - 1], pipeline);
            }
            if excess > 0.0 {
                self.charge(id, 0.0);
            }
        }

        // Calls that ran side by side share the step's time. And a resolver that is catching up holds nobody up.
        let total: Duration = runs.iter().map(|run| run.time).sum();
        let share = if engine.may_be_struck { elapsed.div_duration_f32(total).min(1.0) } else { 0.0 };
        for (id, index, runs) in by_request(runs, |run| run.seq, pipeline) {
            let allowance = CALL_ALLOWANCE + self.broker(id, index, taken).usual_cost * UNIT_ALLOWANCE;
            for run in runs {
                let seconds = run.time.as_secs_f32();
                self.lengthen_stall(id, seconds * share);
                self.charge(id, seconds - allowance);
                self.count_brokers_call(id, run.time, run.time - run.rule_time);
                if self.count_if_slow(Suspect::Rule(run.rule), run.rule_time) {
                    self.rules.retain(|_, debt| debt.through >= index);
                    let debt = self.rules.entry(run.rule).or_insert(Debt { through: taken, seconds: 0.0 });
                    debt.seconds += run.rule_time.as_secs_f32();
                    let seconds = debt.seconds;
                    self.judge(Suspect::Rule(run.rule), seconds);
                }
            }
        }
    }

    /// Counts what executors have spent on transactions that are committed and still wait, whether or not it is of any use.
    pub fn count_executors_times(
        &mut self,
        times: &[CallTime],
        executors: usize,
        pipeline: &Pipeline,
        now: Time,
    ) {
        self.now = now;
        let Some((front, ..)) = pipeline.numbered_from(Seq(pipeline.executed().0 + 1)).next() else { return };
        let is_awaited = |time: &&CallTime| {
            pipeline.executed() < time.seq
                && time.seq <= pipeline.sequenced()
                && pipeline.transaction(time.seq).by == time.by
        };
        let mut times = Vec::from_iter(times.iter().filter(is_awaited));
        times.sort_by_key(|time| time.seq);
        for (id, _, times) in by_request(&times, |time| time.seq, pipeline) {
            let seconds: f32 = times.iter().map(|time| time.us as f32 * 1e-6).sum();
            self.broker(id, front.index, pipeline.taken()).worked_seconds += seconds;
            self.lengthen_stall(id, seconds / executors.max(1) as f32);
            for time in times {
                // A group or a `settle` may make many calls, none of which is slow.
                let calls = pipeline.transaction(time.seq).operation.steps().max(1);
                let of_one = |us: u32| Duration::from_micros(us.into()) / calls;
                self.count_brokers_call(id, of_one(time.us), of_one(time.diagnosing_us));
            }
        }
    }

    fn count_brokers_call(&mut self, id: BrokerId, time: Duration, diagnosing: Duration) {
        if !self.count_if_slow(Suspect::Broker(id), time.saturating_sub(diagnosing)) && self.is_slow(time) {
            self.traps.add(Suspect::Broker(id), time, self.now);
        }
    }

    fn is_slow(&self, time: Duration) -> bool {
        time.as_secs_f32() * SLOW_CALL_DIVISOR > self.limit_seconds
    }

    fn count_if_slow(&mut self, suspect: Suspect, time: Duration) -> bool {
        let is_slow = self.is_slow(time);
        if is_slow {
            self.slow_calls.add(suspect, time, self.now);
        }
        is_slow
    }

    fn lengthen_stall(&mut self, id: BrokerId, seconds: f32) {
        let Broker { stall_seconds, since, .. } = &mut self.brokers[usize::from(id.0)];
        *stall_seconds += seconds;
        let stall = stall_seconds.min((self.now - *since).as_secs_f32());
        self.judge(Suspect::Broker(id), stall / STALL_FACTOR);
    }

    /// A broker that has a call in this entry, while those through `taken` wait.
    fn broker(&mut self, id: BrokerId, index: LogIndex, taken: LogIndex) -> &mut Broker {
        let place = usize::from(id.0);
        if self.brokers.len() <= place {
            self.brokers.resize(place + 1, Broker::default());
        }
        let broker = &mut self.brokers[place];
        if broker.debt.through < index {
            *broker =
                Broker { debt: Debt { through: taken, seconds: 0.0 }, since: self.now, ..broker.cleared() };
        }
        broker
    }

    /// Judges a broker as if its calls to the same rule that wait after the `last` one were made already.
    fn foresee(&mut self, id: BrokerId, surprise: f32, last: &RuleCall, pipeline: &Pipeline) {
        let (state, mut waiting) = (&pipeline.book, 0_u32);
        let requests =
            pipeline.numbered_from(last.seq).filter(|(_, request, ..)| request.sender() == Some(id));
        for seq in requests.flat_map(|(.., first, end)| first.0.max(last.seq.0 + 1)..=end.0) {
            pipeline.transaction(Seq(seq)).for_each_call(
                |key| state.row(key),
                |movement| {
                    waiting += u32::from(state.asset(movement.asset()).is_some_and(|it| it.rule == last.rule))
                },
            );
        }
        let broker = &mut self.brokers[usize::from(id.0)];
        broker.foreseen_from = surprise;
        let debt = surprise.min(broker.credible_seconds(self.now)) * (1.0 + waiting as f32 / broker.calls);
        self.judge(Suspect::Broker(id), debt);
    }

    fn charge(&mut self, id: BrokerId, seconds: f32) {
        let broker = &mut self.brokers[usize::from(id.0)];
        broker.debt.seconds = (broker.debt.seconds + seconds).max(0.0);
        let debt = broker.debt.seconds + broker.remote_seconds.min(broker.credible_seconds(self.now));
        self.judge(Suspect::Broker(id), debt);
    }

    fn judge(&mut self, suspect: Suspect, debt: f32) {
        if debt * DOUBTED_DIVISOR <= self.limit_seconds {
            return;
        }
        self.troubled_at = Some(self.now);
        let is_over = debt > self.limit_seconds || self.doubted.contains_key(&suspect);
        if is_over && !self.suspects.contains(&suspect) {
            self.suspects.push(suspect);
        }
    }

    /// Clears the suspects and their debts.
    pub fn acquit(&mut self) {
        for suspect in self.suspects.drain(..) {
            match suspect {
                Suspect::Broker(id) => {
                    let broker = &mut self.brokers[usize::from(id.0)];
                    *broker = broker.cleared();
                }
                Suspect::Rule(rule) => _ = self.rules.remove(&rule),
            }
        }
    }

    /// Should be called many times a second.
    pub fn review(&mut self, now: Time) {
        self.doubted.retain(|_, until| now < *until);
        self.slow_calls.review(now);
        self.traps.review(now);
    }
}

/// Splits calls, which are in order, by their requests. Each part comes with its broker and its entry.
fn by_request<'a, T>(
    mut calls: &'a [T],
    seq: impl Fn(&T) -> Seq,
    pipeline: &Pipeline,
) -> impl Iterator<Item = (BrokerId, LogIndex, &'a [T])> {
    let mut requests = pipeline.senders_from(calls.first().map_or(Seq(u64::MAX), &seq));
    std::iter::from_fn(move || {
        let next = seq(calls.first()?);
        let (sender, index, last) = requests.find(|&(.., last)| last >= next)?;
        let own = calls.split_off(..calls.iter().take_while(|call| seq(call) <= last).count())?;
        Some((sender?, index, own))
    })
}

#[test]
fn a_quick_rules_traps_throttle_a_broker_only_if_they_take_most_of_the_time() {
    for (diagnosing_ms, period_ms, is_throttled) in [(39, 250, false), (39, 45, true), (0, 250, true)] {
        let (ms, mut debts) = (Duration::from_millis, Debts::new(Duration::from_millis(250)));
        for _ in 0..1_000 {
            debts.now += ms(period_ms);
            debts.count_brokers_call(BrokerId(1), ms(40), ms(diagnosing_ms));
        }
        assert_eq!(!debts.take_offenders().is_empty(), is_throttled, "{diagnosing_ms} ms in {period_ms}");
    }
}

#[test]
fn the_cost_of_calls_on_executors_is_no_debt_after_a_pause_unless_they_took_time() {
    for (worked_seconds, is_suspect) in [(0.002, false), (1.0, true)] {
        let mut debts = Debts::new(Duration::from_millis(250));
        let broker = debts.broker(BrokerId(1), LogIndex(1), LogIndex(1));
        (broker.remote_seconds, broker.worked_seconds) = (10.0, worked_seconds);
        debts.now += Duration::from_millis(300);
        debts.charge(BrokerId(1), 0.0);
        assert_eq!(!debts.suspects.is_empty(), is_suspect);
    }
}
