//! Step 7 of movements, alone or in a group: each leg in turn must be covered.

use smallvec::SmallVec;

use super::{
    Done, Stop,
    authorities::{count_against_limits, put_authority},
    entitlements,
    movement::{self, Plan},
};
use crate::{Amount, BrokerId, Detail, Leg, Movement, Record, Reserved, Rules, Status, View};

#[inline(always)]
pub(super) fn settle_one<V: View>(
    movement: &Movement,
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> Result<Done, Stop> {
    let mut plan = Plan::new();
    settle(movement, by, view, rules, &mut plan)?;
    if plan.is_limited {
        count_against_limits(movement, plan.amount, by, view, |_, _| {});
    }
    if plan.has_event {
        entitlements::keep_after(view, plan.legs());
    }
    Ok(Done { amount: plan.amount, detail: (plan.charge.0 > 0).then_some(Detail::Charge(plan.charge)) })
}

pub(super) fn settle_group<V: View>(
    movements: &[Movement],
    by: BrokerId,
    view: &mut V,
    rules: &mut impl Rules<V>,
) -> Result<Done, Stop> {
    let mut members = Vec::with_capacity(movements.len());
    let mut applied = SmallVec::<[Leg; 4 * Plan::LEGS_MAX]>::new();
    let (mut earlier_authorities, mut has_event) = (SmallVec::<[_; 4]>::new(), false);
    for movement in movements {
        let mut plan = Plan::new();
        settle(movement, by, view, rules, &mut plan).map_err(|stop| {
            undo(&applied, view);
            earlier_authorities
                .drain(..)
                .rev()
                .for_each(|(account, before)| put_authority(view, account, by, before));
            stop.at_member(members.len())
        })?;
        members.push((plan.amount, plan.charge));
        applied.extend_from_slice(plan.legs());
        has_event |= plan.has_event;
        if plan.is_limited {
            count_against_limits(movement, plan.amount, by, view, |account, before| {
                earlier_authorities.push((account, before))
            });
        }
    }
    if has_event {
        entitlements::keep_after(view, &applied);
    }
    Ok(Done { amount: Amount(0), detail: Some(Detail::Members(members)) })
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
        let reserved = view.row(Reserved::key((leg.from, leg.asset)));
        if reserved.is_some_and(|row| !spares_reserved(view, leg, row)) || !view.try_leg(leg) {
            undo(&plan.legs()[..applied], view);
            return Err(Status::InsufficientFunds.into());
        }
    }
    Ok(())
}

#[cold]
fn spares_reserved(view: &impl View, leg: Leg, row: &[u8]) -> bool {
    view.holds(leg.from, leg.asset, Reserved::decode(row).0 + leg.amount)
}

fn undo(applied: &[Leg], view: &mut impl View) {
    applied.iter().rev().for_each(|&leg| view.undo_leg(leg));
}
