//! Execution: the checks of each operation in the contract's order, and then its effect.
//!
//! A check that fails ends the transaction with its [`Status`], so inside this module a status is an
//! error. Nothing is written before the last check has passed, except legs and the use of
//! authorities' limits, which are taken back.

mod administration;
mod authorities;
mod imports;
mod movement;

pub use imports::answer;

use crate::{
    Amount, BrokerId, Detail, Leg, Movement, Operation, Outcome, Reason, Rules, Status, Transaction, View,
};
use authorities::count_against_limits;
use movement::Plan;

/// Why a movement did not settle.
struct Stop(Status, Option<Reason>);

impl From<Status> for Stop {
    fn from(status: Status) -> Self {
        Self(status, None)
    }
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self(reason.status(), Some(reason))
    }
}

/// Runs one transaction, which must have passed [`Transaction::check`].
#[inline]
pub fn execute<V: View>(transaction: &Transaction, view: &mut V, rules: &mut impl Rules<V>) -> Outcome {
    execute_in_detail(transaction, view, rules).0
}

/// As [`execute`], and also gives what [`for_each_leg`](crate::for_each_leg) needs beyond the outcome.
pub fn execute_in_detail<V: View>(
    transaction: &Transaction,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> (Outcome, Option<Detail>) {
    let by = transaction.by;
    let ok = |amount| Outcome { status: Status::Ok, amount };
    let failed = |status| Outcome { status, amount: Amount(0) };
    let mut plan = Plan::new();
    match &transaction.operation {
        Operation::Move(movement) => match settle(movement, by, view, rules, &mut plan) {
            Ok(()) => {
                if plan.is_limited {
                    count_against_limits(movement, plan.amount, by, view, &mut Vec::new());
                }
                (ok(plan.amount), (plan.charge.0 > 0).then_some(Detail::Charge(plan.charge)))
            }
            Err(Stop(status, reason)) => (failed(status), reason.map(|reason| Detail::Stopped(reason, None))),
        },
        Operation::Atomic(movements) => match settle_group(movements, by, view, rules) {
            Ok(members) => (ok(Amount(0)), Some(Detail::Members(members))),
            Err((member, Stop(status, None))) => (failed(status), Some(Detail::FailedMember(member))),
            Err((member, Stop(status, Some(reason)))) => {
                (failed(status), Some(Detail::Stopped(reason, Some(member))))
            }
        },
        operation => {
            (administration::administer(operation, by, view).map_or_else(failed, |()| ok(Amount(0))), None)
        }
    }
}

/// Applies all of a movement's legs, or none.
#[inline]
fn settle<V: View>(
    movement: &Movement,
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
    plan: &mut Plan,
) -> Result<(), Stop> {
    movement::plan(movement, by, view, rules, plan)?;
    for (applied, &leg) in plan.legs().iter().enumerate() {
        if !view.try_leg(leg) {
            undo(&plan.legs()[..applied], view);
            return Err(Status::InsufficientFunds.into());
        }
    }
    Ok(())
}

/// Gives each member's amount and charge, or else which member failed, and why.
fn settle_group<V: View>(
    movements: &[Movement],
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> Result<Vec<(Amount, Amount)>, (u8, Stop)> {
    let mut members = Vec::with_capacity(movements.len());
    let mut applied = Vec::with_capacity(movements.len() * Plan::LEGS_MAX);
    let mut earlier_authorities = Vec::new();
    for movement in movements {
        let mut plan = Plan::new();
        settle(movement, by, view, rules, &mut plan).map_err(|stop| {
            undo(&applied, view);
            earlier_authorities.drain(..).rev().for_each(|write| view.write(write));
            (members.len() as u8, stop)
        })?;
        members.push((plan.amount, plan.charge));
        applied.extend_from_slice(plan.legs());
        if plan.is_limited {
            count_against_limits(movement, plan.amount, by, view, &mut earlier_authorities);
        }
    }
    Ok(members)
}

fn undo(applied: &[Leg], view: &mut impl View) {
    applied.iter().rev().for_each(|&leg| view.undo_leg(leg));
}
