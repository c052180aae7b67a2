//! Dry runs: transactions executed on an overlay of the exact state, which is then thrown away.
//!
//! They are reads, so execution stands still meanwhile. One is therefore cut short once it has taken both much time and
//! much work, in units of a rule's cost. Time alone would blame it for a pause of the machine.

use std::time::Duration;

use keelhaul_clearing::{
    BrokerId, Operation, Packed, RuleId, Rules, Status, Transaction, View, answer, execute_in_detail,
    for_each_leg,
};
use keelhaul_protocol::{Io, Time, api::REQUEST_TRANSACTIONS_MAX, results::Rehearsed};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Run, Verdict, limits::COST_MAX};
use keelhaul_state::State;

use crate::overlay::{Changes, Overlay};

const TIME_MAX: Duration = Duration::from_millis(20);
const WORK_MAX: u64 = 2 * COST_MAX as u64;
/// For each account that a transaction names or goes through, and each byte of a rule that it installs.
const ACCOUNT_WORK: u64 = 400;
const MODULE_BYTE_WORK: u64 = 50;

pub(crate) struct MeteredRules<'a> {
    exact: &'a State,
    runner: &'a mut Runner,
    /// For rules that only this dry run has installed. They must not crowd out those in use.
    passing_runner: Runner,
    io: &'a dyn Io,
    deadline: Time,
    work: u64,
    is_cut_short: bool,
}

impl<'a> MeteredRules<'a> {
    pub fn new(exact: &'a State, runner: &'a mut Runner, io: &'a dyn Io) -> Self {
        Self {
            exact,
            runner,
            passing_runner: Runner::new(),
            io,
            deadline: io.now() + TIME_MAX,
            work: 0,
            is_cut_short: false,
        }
    }

    /// The status that a transaction would have if it were next, unless too much work has been done already.
    pub fn try_alone(&mut self, transaction: &Transaction) -> Option<Status> {
        let mut view = Overlay { exact: self.exact, changes: Changes::default() };
        let (outcome, _) = execute_in_detail(transaction, &mut view, self);
        (!self.is_cut_short).then_some(outcome.status)
    }

    fn is_spent(&self) -> bool {
        self.work > WORK_MAX && self.io.now() > self.deadline
    }
}

impl<V: View> Rules<V> for MeteredRules<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        self.is_cut_short |= self.is_spent();
        if self.is_cut_short {
            return Run::ABANDONED.verdict;
        }
        let runner =
            if self.exact.rule(rule).is_some() { &mut *self.runner } else { &mut self.passing_runner };
        let module = view.rule(rule).expect("an asset's rule is installed");
        let began = self.io.now();
        let run = runner.run(rule.0, module, arguments, &mut |asked| Some(answer(view, asked)));
        self.work += match run.verdict {
            // A failed call counts as all of its `cost_max`, however soon it trapped. A unit takes about a nanosecond.
            Verdict::Failed(_) => run.cost.min((self.io.now() - began).as_nanos() as u64),
            _ => run.cost,
        };
        run.verdict
    }
}

/// What a broker's first transactions would come to.
pub(crate) fn rehearse(
    broker: BrokerId,
    transactions: &Packed<Transaction>,
    wants_legs: bool,
    exact: &State,
    runner: &mut Runner,
    io: &dyn Io,
) -> Vec<Rehearsed> {
    let mut view = Overlay { exact, changes: Changes::default() };
    let mut rules = MeteredRules::new(exact, runner, io);
    let mut found = Vec::new();
    transactions.decodes_all(|transaction| {
        // An honest gateway has checked them already.
        let is_allowed = transaction.by == broker || broker == BrokerId::VENUE;
        if rules.is_spent()
            || found.len() == REQUEST_TRANSACTIONS_MAX
            || !is_allowed
            || transaction.check().is_err()
            || transaction.check_level(view.feature_level()).is_err()
        {
            return false;
        }
        rules.work += work_besides_rules(&transaction);
        let (outcome, detail) = execute_in_detail(&transaction, &mut view, &mut rules);
        if rules.is_cut_short {
            return false;
        }
        let mut legs = Vec::new();
        if wants_legs {
            let terms = |asset| Some(view.asset(asset)?.listing.security?.terms());
            for_each_leg(&transaction, outcome, detail.as_ref(), terms, |leg| legs.push(leg));
        }
        found.push(Rehearsed { outcome, reason: detail.and_then(|detail| detail.reason()), legs });
        true
    });
    found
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
