//! The ordered stage of a split book: it follows each plan that still holds, and executes the other transactions again.

use std::mem::take;

use keelhaul_clearing::{Seq, Transaction, View};

use super::{
    ahead::{Ahead, STEP_BATCHES},
    leased::Leased,
    plans::{Effect, Guard, Plans},
};
use crate::{serial_pass::Pass, traces::Traces};

/// Takes a pass through the first of some transactions. Returns how many of them it did by their plans.
pub(crate) fn commit(
    pass: &mut Pass<'_, Leased>,
    ahead: &mut Ahead,
    traces: &Traces,
    transactions: &[Transaction],
) -> u64 {
    let mut planned = 0;
    for batches in 0..STEP_BATCHES {
        let (first, rest) = (pass.next(), &transactions[pass.done()..]);
        if rest.is_empty() || !pass.has_budget() || (batches > 0 && ahead.awaits(first)) {
            break;
        }
        let batch = ahead.admit(pass.exact.state, traces, first, rest);
        let skipped = (first.0 - batch.transactions.seqs().start.0) as usize;
        for (place, transaction) in (skipped..batch.plans.each.len()).zip(rest) {
            if !pass.has_budget() {
                return planned;
            } else if holds(&batch.plans, place, pass.exact.state) {
                batch.next = Seq(pass.next().0 + 1);
                follow(&mut batch.plans, place, transaction, pass);
                planned += 1;
            } else if !pass.execute(transaction) {
                return planned;
            }
        }
    }
    planned
}

/// Whether executing a transaction now would do just what its plan says.
#[inline]
fn holds(plans: &Plans, place: usize, leased: &Leased) -> bool {
    let std::ops::Range { start, end } = plans.span(place);
    let is_met = |&guard: &Guard| match guard {
        Guard::Balance { cell, least, most } => (least..=most).contains(&leased.cell(cell)),
        Guard::Headroom { account, broker, due, answer } => {
            leased.has_headroom(account, broker, due) == answer
        }
        Guard::Room { broker, answer } => leased.has_room(broker) == answer,
    };
    !plans.each[place].is_blind
        && leased.are_known(&plans.reads[start.reads as usize..end.reads as usize])
        && plans.guards[start.guards as usize..end.guards as usize].iter().all(is_met)
}

#[inline]
fn follow(plans: &mut Plans, place: usize, transaction: &Transaction, pass: &mut Pass<'_, Leased>) {
    let (std::ops::Range { start, end }, plan) = (plans.span(place), &mut plans.each[place]);
    pass.begin(plan.steps);
    pass.verdicts.note(&plans.calls[start.calls as usize..end.calls as usize]);
    let exact = &mut pass.exact;
    for effect in &mut plans.effects[start.effects as usize..end.effects as usize] {
        if let Effect::Leg { from, to, amount } = *effect {
            let (leg, [left, reached]) = exact.state.shift(from, to, amount);
            exact.journal.push_leg(leg, left, reached);
            continue;
        }
        match take(effect) {
            Effect::UseLimit { account, broker, due } => _ = exact.use_limit(account, broker, due),
            Effect::CountOpen { broker, change } => exact.count_open(broker, change),
            Effect::Match(matched) => exact.store_match(matched.0, matched.1),
            Effect::Write(write) => exact.write(write),
            Effect::Leg { .. } | Effect::Spent => unreachable!("a plan is followed once"),
        }
    }
    pass.end(
        transaction,
        plan.steps,
        plan.outcome,
        plan.detail.take(),
        Some(&plans.brokers[start.brokers as usize..end.brokers as usize]),
    );
}
