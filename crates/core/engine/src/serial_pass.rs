//! The one part of execution that goes in sequence order, on one thread.
//!
//! For a transaction with a plan, all that is left to do is to check its guards and add up its legs, on balances
//! that are in the cache. A transaction without a plan, or whose plan is void, is executed on the exact state.

use keelhaul_clearing::{Amount, Detail, Leg, Outcome, Seq, Status, Transaction, execute_in_detail};
use keelhaul_state::{PREFETCH_BATCH, prefetch};

use crate::{
    exact::Exact,
    journal::Effect,
    overlay::Overlay,
    plan::{Plan, Step},
    verdicts::{Runs, Verdicts},
};

/// How far ahead steps are prefetched, which is about as long as a cache miss takes.
const STEPS_AHEAD: usize = 32;

/// How far a pass came.
#[derive(Default)]
pub(crate) struct Passed {
    /// The transactions that now have their outcomes.
    pub transactions: usize,
    /// How many of them were executed in the pass, having no plan that held.
    pub executed: usize,
    /// Why it ended early, if it did.
    pub stop: Option<Stop>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    /// It has spent its budget, and the node must see to its messages.
    Budget,
    /// The next transaction needs a costly rule to be run.
    CostlyRule,
}

pub(crate) struct SerialPass<'a> {
    pub exact: Exact<'a>,
    pub verdicts: Verdicts<'a>,
    /// Which rules may be run from the second transaction on.
    pub later_runs: Runs,
    pub budget: u64,
}

impl SerialPass<'_> {
    /// Goes through transactions from the one numbered `first`.
    pub fn run<'p>(
        mut self,
        first: Seq,
        transactions: &[Transaction],
        plans: impl Iterator<Item = Option<Plan<'p>>>,
    ) -> Passed {
        let mut passed = Passed::default();
        let (mut prefetched, mut last_executed) = (0, 0);
        for (place, (transaction, plan)) in transactions.iter().zip(plans).enumerate() {
            if let Some(outcome) = plan.and_then(|plan| self.follow(transaction, &plan)) {
                self.exact.journal.end(outcome);
                passed.transactions += 1;
                continue;
            }
            self.exact.journal.discard();
            // One void plan says little about the next. Two together suggest that the next will need the state too.
            if place >= prefetched && place <= last_executed + 1 {
                self.exact.state.prefetch_for(transactions[place..].iter().take(PREFETCH_BATCH));
                prefetched = place + PREFETCH_BATCH;
            }
            last_executed = place;
            if let Some(wave) = &mut self.exact.wave {
                wave.place = place;
            }
            self.verdicts.begin(Seq(first.0 + place as u64));
            let outcome = execute_in_detail(transaction, &mut self.exact, &mut self.verdicts);
            if self.verdicts.is_put_off {
                self.exact.journal.discard();
                passed.stop = Some(Stop::CostlyRule);
                break;
            }
            self.exact.journal.end(outcome);
            self.verdicts.runs = self.later_runs;
            passed.transactions += 1;
            passed.executed += 1;
            if self.verdicts.spent + self.exact.spent > self.budget {
                passed.stop = Some(Stop::Budget);
                break;
            }
        }
        passed
    }

    /// Takes a plan's steps, and gives the outcome. If the plan is void, it changes nothing and gives `None`.
    #[inline]
    fn follow(&mut self, transaction: &Transaction, plan: &Plan<'_>) -> Option<(Outcome, Option<Detail>)> {
        let wave = self.exact.wave.as_mut().expect("only a wave has plans");
        if wave.records.contains_any(plan.records) {
            return None;
        }
        // The steps are in the cache of the core that planned them. Most plans take up one or two lines.
        prefetch(plan.steps.as_ptr().wrapping_add(STEPS_AHEAD));
        prefetch(plan.steps.as_ptr().wrapping_add(STEPS_AHEAD + 2));
        let (mut taken, mut outcome) = (0, Some((plan.outcome, plan.detail)));
        for step in plan.steps {
            match *step {
                Step::Guard { balance, least, most } => {
                    if !(least..=most).contains(&wave.balances[wave.balances.listed(plan.place(balance))]) {
                        outcome = None;
                        break;
                    }
                }
                Step::Leg { from, to, asset, amount, balances } => {
                    let cells = balances.map(|balance| wave.balances.listed(plan.place(balance)));
                    let leg = Leg { from, to, asset, amount };
                    let Some([left, reached]) = wave.balances.transfer(cells, amount) else {
                        // Up to this leg the transaction did exactly as planned, so here it fails. A group must
                        // also say which member failed, and the plan does not know.
                        let failure = Outcome { status: Status::InsufficientFunds, amount: Amount(0) };
                        outcome = (transaction.movements().len() == 1).then_some((failure, None));
                        break;
                    };
                    self.exact.journal.push(Effect::leg(leg, left, reached));
                }
            }
            taken += 1;
        }
        if outcome.is_none_or(|(outcome, _)| outcome.status != Status::Ok) {
            take_back(plan, taken, &mut wave.balances);
        }
        outcome.map(|(outcome, detail)| (outcome, detail.cloned()))
    }
}

/// Takes back the legs among the first `taken` steps of a plan.
fn take_back(plan: &Plan<'_>, taken: usize, overlay: &mut Overlay) {
    for step in plan.steps[..taken].iter().rev() {
        if let Step::Leg { amount, balances: [payer, payee], .. } = *step {
            let cells = [payee, payer].map(|balance| overlay.listed(plan.place(balance)));
            overlay.transfer(cells, amount).expect("legs are taken back in reverse order");
        }
    }
}
