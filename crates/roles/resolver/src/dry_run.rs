//! Dry runs: transactions executed on an overlay of the exact state, which is then thrown away.
//!
//! A dry run's results must all come from one state, but it may take far longer than payments can wait. So a *pass* over its
//! transactions takes a short slice of many turns, and each turn first checks that what the pass has read is still true.
//! If not, a new pass begins, with longer slices. It takes the verdicts of earlier passes where they still hold.
//! The first to reach the end is the answer. A dear call goes on between the turns, on the `sideline`.
//!
//! Work is counted in units of a rule's cost. A dry run is cut short once its rules have taken both much processor time and
//! much work, or once a pass has done much other work. The clock can only let it go further, so it is never blamed for a
//! pause of the machine. One that is cut short gives only as many results as it would get whatever the clock says.

mod fair_queue;
mod sideline;

use std::{
    cell::Cell,
    collections::BTreeMap,
    rc::Rc,
    time::{Duration, Instant},
};

use keelhaul_clearing::{
    BrokerId, InstructionId, Operation, Packed, RuleId, Rules, Seq, Shortfall, Status, Transaction, View,
    answer, execute_in_detail, for_each_leg, try_settlement,
};
use keelhaul_protocol::{Io, api::REQUEST_TRANSACTIONS_MAX, results::Rehearsed};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Failure, HostCall, Module, ModuleHash, Run, Verdict, limits::COST_MAX};
use keelhaul_state::State;

use self::sideline::SideCall;
pub(crate) use self::sideline::Sideline;
use crate::overlay::{Changes, Overlay};

/// The limit on what is [`Spent`].
const TIME_MAX: Duration = Duration::from_millis(20);
const WORK_MAX: u64 = 2 * COST_MAX as u64;
/// The limit on a pass's work on its overlay, without its rules' reads. 25,000 transfers that each keep an entitlement and join paid ranges stay below it.
const OVERLAY_WORK_MAX: u64 = 115_000_000;
/// A turn begins no transaction after so much of that work. A pass that did not fit into one slice, and whose reads have
/// changed, is followed by one with the next. So the last needs only one state, unless it has to wait for a rule.
const SLICE_WORKS: [u64; 3] = [1_000_000, 10_000_000, u64::MAX];
/// A turn begins no call after its rules have taken this long, or as many units of work as this has nanoseconds.
/// Its rules may also take as much as the rest of it has, up to `TIME_MAX`, or that would be repeated for every few calls.
const PASS_TIME: Duration = Duration::from_micros(500);
/// That is doubled up to so many times, whenever a pass gets no further because the earlier verdicts have gone stale.
const DOUBLINGS_MAX: u32 = 3;
/// A call that costs more, and so may take over 12 ms, is begun again on the sideline.
const IN_PLACE_COST_MAX: u32 = 1_000_000;
/// The turn that begins it there waits this long, with the same doublings, unless it must queue. An honest call then sees only one state.
const FIRST_WAIT: Duration = Duration::from_millis(4);
/// For each account that a transaction names or goes through, and each byte of a rule that it installs.
const ACCOUNT_WORK: u64 = 400;
const MODULE_BYTE_WORK: u64 = 50;
/// For catching a trap in native code.
const FAILURE_WORK: u64 = 10_000;

type Call = (ModuleHash, Arguments);
type Answers = Vec<(HostCall, i64)>;

/// What a dry run's rules have taken.
#[derive(Clone, Copy, Default)]
struct Spent {
    work: u64,
    time: Duration,
}

impl Spent {
    fn add(&mut self, work: u64, time: Duration) {
        *self = Self { work: self.work + work, time: self.time + time };
    }

    fn is_too_much(self) -> bool {
        self.work > WORK_MAX && self.time > TIME_MAX
    }
}

/// What came of a call, and what it took.
struct Ending {
    verdict: Verdict,
    work: u64,
    time: Duration,
}

impl Ending {
    fn of(run: Run, runner: &Runner, time: Duration) -> Self {
        let work = match run.verdict {
            // Its cost is given as all of its `cost_max`, however soon it failed.
            Verdict::Failed(failure) if failure != Failure::Cost => FAILURE_WORK + runner.interpreted_cost(),
            _ => run.cost,
        };
        Self { verdict: run.verdict, work, time }
    }
}

/// A call that an earlier pass made.
struct Remembered {
    call: Call,
    answers: Answers,
    verdict: Verdict,
    work: u64,
}

/// What one dry run's rules have done so far.
#[derive(smart_default::SmartDefault)]
pub(crate) struct RuleWork {
    #[default(BrokerId::VENUE)]
    reader: BrokerId,
    /// By the place of their transaction, and then of the call in that.
    calls: BTreeMap<(usize, usize), Remembered>,
    /// For rules that only this dry run has installed. They must not crowd out those in use.
    passing_runner: Runner,
    side_call: Option<(Call, SideCall)>,
    /// The rule of the last call, if that cost too much to run in place. Its next is not tried there first.
    dear_rule: Option<ModuleHash>,
    spent: Spent,
    doublings: u32,
    /// Whether the last turn has ended only to wait for the sideline.
    is_waiting: bool,
    /// How long that turn has waited for it in all.
    pub waited: Duration,
}

impl RuleWork {
    pub fn of(reader: BrokerId) -> Self {
        Self { reader, ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Whether a turn would only wait for the sideline again.
    pub fn is_blocked(&mut self) -> bool {
        self.is_waiting && self.side_call.as_mut().is_some_and(|(_, call)| !call.has_news())
    }

    /// The place of the first transaction with a call that only the clock has allowed.
    fn first_past_work_max(&self) -> Option<usize> {
        let mut before = 0;
        self.calls.iter().find_map(|(&(place, _), known)| {
            let is_past = before > WORK_MAX;
            before += known.work;
            is_past.then_some(place)
        })
    }

    fn await_side_call(&mut self, view: &impl View, time: Duration) -> Option<(Ending, Answers)> {
        let began = Instant::now();
        let ending = self.side_call.as_mut()?.1.wait(view, time);
        self.waited += began.elapsed();
        self.is_waiting = ending.is_none();
        Some((ending?, self.side_call.take()?.1.answers))
    }
}

/// The rules during one turn.
pub(crate) struct MeteredRules<'a> {
    exact: &'a State,
    runner: &'a mut Runner,
    sideline: Option<&'a Sideline>,
    done: &'a mut RuleWork,
    io: &'a dyn Io,
    /// What the rules have spent when this turn ends, if it has done nothing else.
    end: Spent,
    /// The work that it has done on its overlay.
    other_work: u64,
    next_call: (usize, usize),
    is_cut_short: bool,
}

impl<'a> MeteredRules<'a> {
    pub fn new(
        exact: &'a State,
        runner: &'a mut Runner,
        sideline: Option<&'a Sideline>,
        done: &'a mut RuleWork,
        io: &'a dyn Io,
    ) -> Self {
        (done.is_waiting, done.waited) = (false, Duration::ZERO);
        let time = PASS_TIME * (1 << done.doublings);
        let mut end = done.spent;
        end.add(time.as_nanos() as u64, time);
        Self { exact, runner, sideline, done, io, end, other_work: 0, next_call: (0, 0), is_cut_short: false }
    }

    /// What would come of an instruction if it were settled next, unless this turn has no time left for its rule.
    /// A closed day counts last here, since brokers need to see overnight what else stops their instructions.
    pub fn try_alone(&mut self, id: InstructionId) -> Option<(Status, Option<Shortfall>)> {
        let tried = match try_settlement(self.exact, id, self) {
            (Status::Ok, _) if self.exact.is_day_closed() => (Status::DayClosed, None),
            tried => tried,
        };
        (!self.is_cut_short).then_some(tried)
    }

    /// Makes a call, or goes on with it. `None` leaves it to a later turn.
    fn make(
        &mut self,
        rule: RuleId,
        module: &Module,
        arguments: &Arguments,
        view: &impl View,
    ) -> Option<(Ending, Answers)> {
        let (call, done) = ((module.hash(), *arguments), &mut *self.done);
        let more_time = Duration::from_nanos(self.other_work).min(TIME_MAX);
        if done.side_call.as_ref().is_some_and(|(under_way, _)| *under_way == call) {
            return done.await_side_call(view, PASS_TIME + more_time);
        }
        let Spent { work, time } = done.spent;
        if work >= self.end.work + self.other_work
            || time >= self.end.time + more_time
            || done.spent.is_too_much()
        {
            return None;
        }
        let runner =
            if self.exact.rule(rule).is_some() { &mut *self.runner } else { &mut done.passing_runner };
        let sideline = self.sideline.filter(|_| arguments.cost_max > IN_PLACE_COST_MAX);
        let sideline = match sideline {
            Some(sideline) if done.dear_rule == Some(call.0) => sideline,
            _ => {
                let cost_max = sideline.map_or(arguments.cost_max, |_| IN_PLACE_COST_MAX);
                let (began, mut answers) = (self.io.processor_time(), Vec::new());
                let run = runner.run(rule.0, module, &Arguments { cost_max, ..*arguments }, &mut |asked| {
                    let given = answer(view, asked);
                    answers.push((asked, given));
                    Some(given)
                });
                match sideline {
                    Some(sideline) if run.verdict == Verdict::Failed(Failure::Cost) => sideline,
                    _ => return Some((Ending::of(run, runner, self.io.processor_time() - began), answers)),
                }
            }
        };
        let wait = if sideline.is_idle() { FIRST_WAIT } else { Duration::ZERO };
        let replaced =
            done.side_call.replace((call, sideline.begin(done.reader, rule, module.clone(), *arguments)));
        done.doublings += u32::from(replaced.is_some());
        done.await_side_call(view, wait * (1 << done.doublings.min(DOUBLINGS_MAX)))
    }
}

impl<V: View> Rules<V> for MeteredRules<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        // A transaction may go on calling, but that takes the pass no further.
        if self.is_cut_short {
            return Run::ABANDONED.verdict;
        }
        let module = view.rule(rule).expect("an asset's rule is installed");
        let (place, call) = (self.next_call, (module.hash(), *arguments));
        self.next_call.1 += 1;
        let holds = |known: &&Remembered| {
            known.call == call && known.answers.iter().all(|&(asked, given)| answer(view, asked) == given)
        };
        if let Some(known) = self.done.calls.get(&place).filter(holds) {
            return known.verdict;
        }
        if let Some((Ending { verdict, work, time }, answers)) = self.make(rule, module, arguments, view) {
            self.done.spent.add(work, time);
            self.done.dear_rule = (work > IN_PLACE_COST_MAX.into()).then_some(call.0);
            self.done.calls.insert(place, Remembered { call, answers, verdict, work });
            if holds(&&self.done.calls[&place]) {
                return verdict;
            }
        }
        self.is_cut_short = true;
        Run::ABANDONED.verdict
    }
}

/// Tells the work of rules' reads from the rest. Their cost has paid for those, and a pass repeats only some of them.
struct OverlayRules<'a> {
    metered: MeteredRules<'a>,
    meter: Rc<Cell<u64>>,
    read_work: u64,
}

impl<V: View> Rules<V> for OverlayRules<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let before = self.meter.get();
        let verdict = self.metered.verdict(rule, arguments, view);
        self.read_work += self.meter.get() - before;
        verdict
    }
}

/// How far a pass has come.
#[derive(Default)]
struct Pass {
    changes: Changes,
    /// The last transaction of the state that those are on.
    on: Seq,
    found: Vec<Rehearsed>,
    /// What those transactions took on the overlay, without their rules' reads.
    work: u64,
    /// The same with those, and with what was taken back.
    effort: u64,
}

/// A dry run that is under way.
pub(crate) struct DryRun {
    /// How many transactions it was sent with.
    sent: usize,
    /// As many of the first ones as may be tried.
    transactions: Vec<Transaction>,
    wants_legs: bool,
    pub rules: RuleWork,
    pass: Option<Pass>,
    /// A place in [`SLICE_WORKS`].
    slice: usize,
    /// The furthest call that any pass has come to.
    furthest: (usize, usize),
}

impl DryRun {
    pub fn new(broker: BrokerId, packed: &Packed<Transaction>, wants_legs: bool) -> Self {
        let (mut transactions, mut work) = (Vec::new(), 0);
        packed.decodes_all(|transaction| {
            // An honest gateway has checked them already.
            let is_allowed =
                (transaction.by == broker || broker == BrokerId::VENUE) && transaction.check().is_ok();
            work += work_besides_rules(&transaction);
            transactions.extend(is_allowed.then_some(transaction));
            is_allowed && work < WORK_MAX && transactions.len() < REQUEST_TRANSACTIONS_MAX
        });
        let rules = RuleWork::of(broker);
        Self { sent: packed.len(), transactions, wants_legs, rules, pass: None, slice: 0, furthest: (0, 0) }
    }

    /// Whether it has proved to be more than one short slice of work.
    pub fn is_large(&self) -> bool {
        self.slice > 0 || self.pass.as_ref().is_some_and(|pass| pass.effort >= SLICE_WORKS[0])
    }

    fn new_pass(&self) -> Pass {
        let is_one_turn = SLICE_WORKS[self.slice] == u64::MAX && self.furthest == (0, 0);
        Pass {
            changes: if is_one_turn { Changes::for_one_turn() } else { Changes::default() },
            ..Pass::default()
        }
    }

    /// The pass under way and the work of checking it, if its results are still true after this transaction.
    fn resume(&mut self, exact: &State, seq: Seq) -> Option<(Pass, u64)> {
        let pass = self.pass.take()?;
        if pass.on == seq {
            return Some((pass, 0));
        }
        let work = pass.changes.carrying_work();
        let Some(changes) = pass.changes.carried_to(exact) else {
            self.slice += usize::from(pass.effort >= SLICE_WORKS[self.slice]);
            return None;
        };
        Some((Pass { changes, ..pass }, work))
    }

    /// Takes one turn, on the state after a transaction. If no other is to follow, it gives what the transactions would
    /// come to there, or the first that fit.
    pub fn advance(
        &mut self,
        (exact, seq): (&State, Seq),
        runner: &mut Runner,
        sideline: Option<&Sideline>,
        io: &dyn Io,
    ) -> Option<Vec<Rehearsed>> {
        let resumed = self.resume(exact, seq);
        let is_new = resumed.is_none();
        let (Pass { changes, mut found, mut work, effort: earlier_effort, .. }, checking_work) =
            resumed.unwrap_or_else(|| (self.new_pass(), 0));
        // Or checking would take most of a long pass's time.
        let slice_work = SLICE_WORKS[self.slice].max(2 * checking_work);
        let metered = MeteredRules::new(exact, runner, sideline, &mut self.rules, io);
        let mut view = Overlay::new(exact, changes);
        let mut rules = OverlayRules { metered, meter: view.meter(), read_work: 0 };
        let (earlier_work, mut is_over) = (work, true);
        for (place, transaction) in self.transactions.iter().enumerate().skip(found.len()) {
            if work > OVERLAY_WORK_MAX || transaction.check_level(view.feature_level()).is_err() {
                break;
            }
            if view.work() >= slice_work {
                is_over = false;
                break;
            }
            (rules.metered.next_call, rules.metered.other_work) = ((place, 0), checking_work + view.work());
            let (outcome, detail) = execute_in_detail(transaction, &mut view, &mut rules);
            if rules.metered.is_cut_short {
                let reached = rules.metered.next_call;
                self.rules.doublings +=
                    u32::from(is_new && reached <= self.furthest && !self.rules.is_waiting);
                self.furthest = self.furthest.max(reached);
                is_over = self.rules.spent.is_too_much() || self.rules.doublings > DOUBLINGS_MAX;
                break;
            }
            let mut legs = Vec::new();
            if self.wants_legs {
                let terms = |asset| Some(view.asset(asset)?.listing.security?.terms());
                for_each_leg(transaction, outcome, detail.as_ref(), terms, |leg| legs.push(leg));
            }
            found.push(Rehearsed { outcome, reason: detail.and_then(|detail| detail.reason()), legs });
            work = earlier_work + view.work() - rules.read_work;
            view.keep();
        }
        if !is_over {
            let effort = earlier_effort + view.work();
            self.pass = view.into_kept().map(|changes| Pass { changes, on: seq, found, work, effort });
            return None;
        }
        if found.len() < self.sent {
            found.truncate(self.rules.first_past_work_max().unwrap_or(usize::MAX));
        }
        Some(found)
    }
}

fn work_besides_rules(transaction: &Transaction) -> u64 {
    match &transaction.operation {
        Operation::InstallRule { module, .. } => MODULE_BYTE_WORK * module.wasm().len() as u64,
        _ => {
            ACCOUNT_WORK
                * transaction
                    .named_accounts()
                    .map(|(_, count)| u64::from(count))
                    .sum::<u64>()
                    .max(transaction.operation.steps().into())
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
