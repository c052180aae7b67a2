//! The one part of execution that goes in sequence order, on one thread.
//!
//! For a transaction with a plan, all that is left to do is to check its guards and take its legs. A transaction
//! without a plan, or whose plan is void, is executed on the exact state.

use keelhaul_clearing::{Amount, Outcome, Seq, Status, Transaction, View, execute_in_detail};
use keelhaul_state::{PREFETCH_BATCH, Prefetcher};

use crate::{
    exact::Exact,
    plan::{Action, Plan, Plans},
    verdicts::{RunPolicy, Verdicts},
};

/// How far a pass came.
#[derive(Default)]
pub(crate) struct PassResult {
    /// The transactions that now have their outcomes.
    pub transactions: usize,
    /// Those of them that it executed itself, although they had been planned, in order.
    pub void: Vec<Seq>,
    /// Why it ended early, if it did.
    pub stop: Option<Stop>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    /// It has spent its budget, and the node must handle its messages.
    Budget,
    /// The next transaction needs a costly rule to be run.
    CostlyRule,
}

pub(crate) struct SerialPass<'a> {
    pub exact: Exact<'a>,
    pub verdicts: Verdicts<'a>,
    /// Which rules may be run from the second transaction on.
    pub later_policy: RunPolicy,
    /// The pass stops once it has spent this much, in a rule's instructions.
    pub budget: u64,
    /// The number of the first transaction.
    pub first: Seq,
    pub passed: PassResult,
}

impl SerialPass<'_> {
    /// Executes transactions that have no plans.
    pub fn execute_all(mut self, transactions: &[Transaction]) -> PassResult {
        for batch in transactions.chunks(PREFETCH_BATCH) {
            self.exact.state.prefetch_for(batch);
            if !batch.iter().all(|transaction| self.execute(transaction)) {
                break;
            }
        }
        self.passed
    }

    /// Goes through a wave, whose plans are in `slices`.
    pub fn follow_all(mut self, transactions: &[Transaction], slices: &[Plans]) -> PassResult {
        let mut balances = Prefetcher::new(self.exact.state, slices.iter().flat_map(Plans::balances));
        for slice in slices {
            for (place, plan) in slice.iter().enumerate() {
                if place.is_multiple_of(Plans::BATCH) {
                    balances.advance(self.exact.state);
                }
                if plan.is_some_and(|plan| self.follow(&plan)) {
                    continue;
                }
                self.passed.void.push(self.next());
                if !self.execute(&transactions[self.passed.transactions]) {
                    return self.passed;
                }
            }
        }
        self.passed
    }

    fn next(&self) -> Seq {
        Seq(self.first.0 + self.passed.transactions as u64)
    }

    /// Executes the next transaction on the exact state, and says whether the pass may go on.
    fn execute(&mut self, transaction: &Transaction) -> bool {
        self.verdicts.begin(self.next());
        let (outcome, detail) = execute_in_detail(transaction, &mut self.exact, &mut self.verdicts);
        if self.verdicts.is_deferred {
            self.exact.journal.discard();
            self.passed.stop = Some(Stop::CostlyRule);
            return false;
        }
        self.exact.journal.end(outcome, detail.as_ref());
        self.verdicts.policy = self.later_policy;
        self.passed.transactions += 1;
        if self.verdicts.spent + self.exact.spent > self.budget {
            self.passed.stop = Some(Stop::Budget);
        }
        self.passed.stop.is_none()
    }

    /// Settles the next transaction by its plan. If the plan is void, it changes nothing and gives false.
    #[inline]
    fn follow(&mut self, plan: &Plan<'_>) -> bool {
        if self.exact.changes.includes_any(plan.records) {
            return false;
        }
        for (taken, action) in plan.actions.iter().enumerate() {
            let is_as_planned = match *action {
                Action::Guard { account, asset, relation, amount } => {
                    relation.holds(self.exact.state.balance(account, asset), amount)
                }
                Action::Leg { .. } => action.leg().is_some_and(|leg| self.exact.try_leg(leg)),
            };
            if !is_as_planned {
                return self.fail(plan, taken);
            }
        }
        // A transaction that was planned to fail must leave the balances as they were.
        if plan.outcome.status != Status::Ok {
            self.undo_legs(plan.actions);
        }
        self.exact.journal.end(plan.outcome, plan.detail);
        self.passed.transactions += 1;
        true
    }

    /// Deals with a plan that went wrong after `taken` actions, and says whether the transaction is settled.
    fn fail(&mut self, plan: &Plan<'_>, taken: usize) -> bool {
        self.undo_legs(&plan.actions[..taken]);
        // Up to an unpaid leg the transaction did exactly as planned, so there it fails. But a group must also say
        // which member failed, and the plan does not know.
        let is_settled = plan.actions[taken].leg().is_some() && !plan.is_group;
        if is_settled {
            self.exact.journal.end(Outcome { status: Status::InsufficientFunds, amount: Amount(0) }, None);
            self.passed.transactions += 1;
        } else {
            self.exact.journal.discard();
        }
        is_settled
    }

    fn undo_legs(&mut self, taken: &[Action]) {
        taken.iter().rev().filter_map(Action::leg).for_each(|leg| self.exact.undo_leg(leg));
    }
}
