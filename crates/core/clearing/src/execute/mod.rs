//! Execution: the checks of each operation in the contract's order, and then its effect.
//!
//! A check that fails ends the transaction with its [`Status`], so inside this module a status is an
//! error. Nothing is written before the last check has passed, except legs and the use of
//! authorities' limits, which are taken back.

mod administration;
mod authorities;
mod imports;
mod movement;
mod pricing;

pub use imports::answer;

use crate::{Amount, BrokerId, Leg, Movement, Operation, Outcome, Rules, Status, Transaction, View};
use authorities::count_against_limits;
use movement::Plan;

/// Runs one transaction, which must have passed [`Transaction::check`].
pub fn execute<V: View>(transaction: &Transaction, view: &mut V, rules: &mut impl Rules<V>) -> Outcome {
    let by = transaction.by;
    let result = match &transaction.operation {
        Operation::Move(movement) => settle(movement, by, view, rules).map(|plan| {
            if plan.is_limited {
                count_against_limits(movement, plan.amount, by, view, &mut Vec::new());
            }
            plan.amount
        }),
        Operation::Atomic(movements) => settle_group(movements, by, view, rules).map(|()| Amount(0)),
        operation => administration::administer(operation, by, view).map(|()| Amount(0)),
    };
    match result {
        Ok(amount) => Outcome { status: Status::Ok, amount },
        Err(status) => Outcome { status, amount: Amount(0) },
    }
}

/// Applies all of a movement's legs, or none.
#[inline]
fn settle<V: View>(
    movement: &Movement,
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> Result<Plan, Status> {
    let plan = movement::plan(movement, by, view, rules)?;
    for (applied, &leg) in plan.legs().iter().enumerate() {
        if !view.try_leg(leg) {
            undo(&plan.legs()[..applied], view);
            return Err(Status::InsufficientFunds);
        }
    }
    Ok(plan)
}

fn settle_group<V: View>(
    movements: &[Movement],
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> Result<(), Status> {
    let mut applied = Vec::with_capacity(movements.len() * Plan::LEGS_MAX);
    let mut earlier_authorities = Vec::new();
    for movement in movements {
        let plan = settle(movement, by, view, rules).inspect_err(|_| {
            undo(&applied, view);
            earlier_authorities.drain(..).rev().for_each(|write| view.write(write));
        })?;
        applied.extend_from_slice(plan.legs());
        if plan.is_limited {
            count_against_limits(movement, plan.amount, by, view, &mut earlier_authorities);
        }
    }
    Ok(())
}

fn undo(applied: &[Leg], view: &mut impl View) {
    applied.iter().rev().for_each(|&leg| view.undo_leg(leg));
}

/// One check.
#[inline]
fn ensure(holds: bool, otherwise: Status) -> Result<(), Status> {
    if holds { Ok(()) } else { Err(otherwise) }
}
