//! Dry runs: transactions executed on an overlay of the exact state, which is then thrown away.
//!
//! A dry run's results must all come from one state, but its rules may take far longer than payments can wait. So it is
//! made in *passes*, one to a turn. Each begins at the first transaction on the state of that moment, takes the verdicts
//! of earlier passes where they still hold, and runs a little more of the rules. The first to reach the end is the answer.
//!
//! Work is counted in units of a rule's cost. A dry run is cut short once it has taken both much processor time and much
//! work. Time alone would blame it for a pause of the machine, so no clock has a say in its work.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{
    BrokerId, Operation, Packed, RuleId, Rules, Status, Transaction, View, answer, execute_in_detail,
    for_each_leg,
};
use keelhaul_protocol::{Io, api::REQUEST_TRANSACTIONS_MAX, results::Rehearsed};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Failure, HostCall, ModuleHash, Run, Verdict, limits::COST_MAX};
use keelhaul_state::State;

use crate::overlay::{Changes, Overlay};

/// The most that a dry run's rules may take in all its passes. The rest of each pass may take as much work again.
const TIME_MAX: Duration = Duration::from_millis(20);
const WORK_MAX: u64 = 2 * COST_MAX as u64;
/// A pass begins no call after its rules have taken this long, or as many units of work as this has nanoseconds.
const PASS_TIME: Duration = Duration::from_micros(500);
/// That is doubled up to so many times, whenever a pass gets no further because the earlier verdicts have gone stale.
const DOUBLINGS_MAX: u32 = 3;
/// For each account that a transaction names or goes through, and each byte of a rule that it installs.
const ACCOUNT_WORK: u64 = 400;
const MODULE_BYTE_WORK: u64 = 50;
/// For catching a trap in native code.
const FAILURE_WORK: u64 = 10_000;

/// A call that an earlier pass made.
struct Remembered {
    call: (ModuleHash, Arguments),
    answers: Vec<(HostCall, i64)>,
    verdict: Verdict,
}

/// What one dry run's rules have done so far.
#[derive(Default)]
pub(crate) struct RuleWork {
    /// By the place of their transaction, and then of the call in that.
    calls: BTreeMap<(usize, usize), Remembered>,
    /// For rules that only this dry run has installed. They must not crowd out those in use.
    passing_runner: Runner,
    work: u64,
    time: Duration,
    doublings: u32,
}

impl RuleWork {
    fn is_spent(&self) -> bool {
        self.work > WORK_MAX && self.time > TIME_MAX
    }
}

/// The rules during one pass.
pub(crate) struct MeteredRules<'a> {
    exact: &'a State,
    runner: &'a mut Runner,
    done: &'a mut RuleWork,
    io: &'a dyn Io,
    /// The work and the time at which this pass ends.
    end: (u64, Duration),
    next_call: (usize, usize),
    is_cut_short: bool,
}

impl<'a> MeteredRules<'a> {
    pub fn new(exact: &'a State, runner: &'a mut Runner, done: &'a mut RuleWork, io: &'a dyn Io) -> Self {
        let time = PASS_TIME * (1 << done.doublings);
        let end = (done.work + time.as_nanos() as u64, done.time + time);
        Self { exact, runner, done, io, end, next_call: (0, 0), is_cut_short: false }
    }

    /// The status that a transaction would have if it were next, unless this pass has no time left for its rule.
    pub fn try_alone(&mut self, transaction: &Transaction) -> Option<Status> {
        let mut view = Overlay { exact: self.exact, changes: Changes::default() };
        let (outcome, _) = execute_in_detail(transaction, &mut view, self);
        (!self.is_cut_short).then_some(outcome.status)
    }
}

impl<V: View> Rules<V> for MeteredRules<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let module = view.rule(rule).expect("an asset's rule is installed");
        let (place, call, done) = (self.next_call, (module.hash(), *arguments), &mut *self.done);
        self.next_call.1 += 1;
        if let Some(known) = done.calls.get(&place)
            && known.call == call
            && known.answers.iter().all(|&(asked, given)| answer(view, asked) == given)
        {
            return known.verdict;
        }
        self.is_cut_short |= done.work >= self.end.0 || done.time >= self.end.1 || done.is_spent();
        if self.is_cut_short {
            return Run::ABANDONED.verdict;
        }
        let runner =
            if self.exact.rule(rule).is_some() { &mut *self.runner } else { &mut done.passing_runner };
        let (began, mut answers) = (self.io.processor_time(), Vec::new());
        let run = runner.run(rule.0, module, arguments, &mut |asked| {
            let given = answer(view, asked);
            answers.push((asked, given));
            Some(given)
        });
        done.time += self.io.processor_time() - began;
        done.work += match run.verdict {
            // Its cost is given as all of its `cost_max`, however soon it failed.
            Verdict::Failed(failure) if failure != Failure::Cost => FAILURE_WORK + runner.interpreted_cost(),
            _ => run.cost,
        };
        done.calls.insert(place, Remembered { call, answers, verdict: run.verdict });
        run.verdict
    }
}

/// A dry run that is under way.
pub(crate) struct DryRun {
    /// As many of the first ones as may be tried.
    transactions: Vec<Transaction>,
    wants_legs: bool,
    rules: RuleWork,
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
        Self { transactions, wants_legs, rules: RuleWork::default(), furthest: (0, 0) }
    }

    /// Makes one pass. If no other is to follow, it gives what the first transactions would come to.
    pub fn pass(&mut self, exact: &State, runner: &mut Runner, io: &dyn Io) -> Option<Vec<Rehearsed>> {
        let mut view = Overlay { exact, changes: Changes::default() };
        let mut rules = MeteredRules::new(exact, runner, &mut self.rules, io);
        let mut found = Vec::new();
        for (place, transaction) in self.transactions.iter().enumerate() {
            if transaction.check_level(view.feature_level()).is_err() {
                break;
            }
            rules.next_call = (place, 0);
            let (outcome, detail) = execute_in_detail(transaction, &mut view, &mut rules);
            if rules.is_cut_short {
                let reached = rules.next_call;
                self.rules.doublings += u32::from(reached <= self.furthest);
                self.furthest = self.furthest.max(reached);
                return (self.rules.is_spent() || self.rules.doublings > DOUBLINGS_MAX).then_some(found);
            }
            let mut legs = Vec::new();
            if self.wants_legs {
                let terms = |asset| Some(view.asset(asset)?.listing.security?.terms());
                for_each_leg(transaction, outcome, detail.as_ref(), terms, |leg| legs.push(leg));
            }
            found.push(Rehearsed { outcome, reason: detail.and_then(|detail| detail.reason()), legs });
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
mod tests;
