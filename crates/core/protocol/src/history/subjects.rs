//! What a leg was for, and which transactions an instruction had.

use std::ops::RangeInclusive;

use keelhaul_clearing::{
    AssetId, Date, Detail, InstructionId, LegKind, Operation, Outcome, Seq, SettledLeg, Terms, Transaction,
    for_each_leg,
};
use serde::{Deserialize, Serialize};

use super::Entry;

/// The operations that have legs. The index stores their places, so a new one goes at the end.
const MOVING: [&str; 13] = [
    "transfer",
    "trade",
    "sweep",
    "subscribe",
    "redeem",
    "atomic",
    "issue",
    "retire",
    "capture",
    "settle",
    "order",
    "pay_holders",
    "fill_orders",
];

/// Why a leg moved. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// Its operation, counted from 1.
    pub op: u8,
    /// The bond or fund that it is for, if it is cash.
    pub security: Option<AssetId>,
}

impl Cause {
    /// The name of its operation.
    pub fn op_name(self) -> Option<&'static str> {
        MOVING.get(usize::from(self.op).checked_sub(1)?).copied()
    }
}

/// What a statement's line is about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// The business date.
    pub date: Date,
    /// Why it moved.
    pub cause: Cause,
    /// The instruction that it settled, if the account is a side of that.
    pub instruction: Option<InstructionId>,
    /// The `reference` of the reader's own `instruct` of that.
    pub reference: Option<String>,
}

impl Entry<'_> {
    /// Gives `visit` each of its legs, with its cause and the instruction that it settled.
    pub fn for_each_caused_leg(
        &self,
        terms: impl Fn(AssetId) -> Option<Terms>,
        mut visit: impl FnMut(SettledLeg, Cause, Option<InstructionId>),
    ) {
        let name = self.transaction.operation.name();
        let op = MOVING.iter().position(|&it| it == name).map_or(0, |place| place as u8 + 1);
        let mut give = |leg: SettledLeg, asset: Option<AssetId>, id| {
            debug_assert!(op > 0, "`{name}` has legs, so it belongs in MOVING");
            visit(leg, Cause { op, security: asset.filter(|&asset| asset != leg.asset) }, id);
        };
        let named = match (&self.transaction.operation, &self.detail) {
            (Operation::Atomic(movements), Some(Detail::Members(results))) => {
                for (&movement, &(amount, charge)) in movements.iter().zip(results) {
                    let alone = Transaction { by: self.transaction.by, operation: Operation::Move(movement) };
                    let (outcome, detail) = (
                        Outcome { amount, ..self.outcome },
                        (charge.0 > 0).then_some(Detail::Charge(charge)),
                    );
                    let take = |leg| give(leg, Some(movement.asset()), None);
                    for_each_leg(&alone, outcome, detail.as_ref(), &terms, take);
                }
                return;
            }
            (Operation::Move(movement), _) => Some(movement.asset()),
            (
                &(Operation::PayHolders { asset, .. }
                | Operation::FillOrders { asset, .. }
                | Operation::Order { asset, .. }),
                _,
            ) => Some(asset),
            _ => None,
        };
        // A `capture`, and each item of a `settle`, begins with its one delivery.
        let (mut items, mut delivered, mut id) = (self.transaction.items().iter(), None, None);
        self.for_each_leg(terms, |leg| {
            if leg.kind == LegKind::Delivery {
                (delivered, id) = (Some(leg.asset), items.next().map(|item| item.id));
            }
            give(leg, named.or(delivered), id);
        });
    }
}

/// Asks for the transactions that changed an instruction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepsQuery {
    /// The instruction.
    pub id: InstructionId,
    /// The stretches whose transactions the reader sees.
    pub visible: Vec<RangeInclusive<Seq>>,
    /// The first transaction to give.
    pub from: Seq,
    /// The last to cover. It must have been executed.
    pub to: Seq,
    /// How many to give at most.
    pub limit: u32,
}

/// The answer to a [`StepsQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    /// The first that were asked for, in order.
    pub seqs: Vec<Seq>,
    /// Whether the reader sees any, before `from` or after.
    pub is_any_visible: bool,
    /// Whether the last of all was a `cancel`, if the reader sees that one.
    pub ends_with_cancel: Option<bool>,
    /// Where the steps begin to count, if the reader may see earlier ones that are not indexed.
    pub known_from: Option<Seq>,
}
