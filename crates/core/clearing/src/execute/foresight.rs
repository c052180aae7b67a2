//! What it takes to run a transaction's rules ahead of its turn, on a view that is only a guess at the state.
//!
//! A movement says all that its rule will be told. A `settle`, a `capture` and an `order` do not: that is in rows.

use std::num::NonZeroU64;

use super::{AllRules, gross, orders, reservations, settlement};
use crate::{
    Amount, AssetId, Instruction, Lifecycle, Movement, Operation, Order, Price, Record, Reservation, Row,
    RowKey, Rules, Sides, Transaction, View,
};

/// Executes a transaction's movements, if it has any.
pub fn execute_movements<V: View>(transaction: &Transaction, view: &mut V, rules: &mut impl Rules<V>) {
    match transaction.movements() {
        [] => {}
        [movement] => _ = gross::settle_one(movement, transaction.by, view, rules),
        movements => _ = gross::settle_group(movements, transaction.by, view, rules),
    }
}

/// Goes through as much of a transaction as it takes to call its rules. Only a movement's legs change the view.
pub fn call_rules<V: View>(transaction: &Transaction, view: &mut V, rules: &mut impl AllRules<V>) {
    let by = transaction.by;
    match transaction.operation {
        Operation::Settle { ref items, asset } => _ = settlement::plan(view, by, items, asset, rules),
        Operation::Capture { account, reference, amount, asset } => {
            _ = reservations::plan_capture(view, by, (account, reference), (amount, asset), rules);
        }
        Operation::Order { account, asset, cash_amount, units } => {
            _ = orders::plan_order(
                view,
                account,
                asset,
                Order { cash: cash_amount, units, maker: by },
                rules,
            );
        }
        _ => execute_movements(transaction, view, rules),
    }
}

impl Transaction {
    /// Gives `visit` the key of each row without which [`call_rules`] would not make the right calls.
    pub fn rows_for_rules(&self, mut visit: impl FnMut(RowKey)) {
        match self.operation {
            Operation::Capture { account, reference, .. } => visit(Reservation::key((account, reference))),
            Operation::Order { account, asset, .. } => {
                visit(Lifecycle::key(asset));
                [false, true].into_iter().for_each(|is_odd| visit(Order::key((account, asset, is_odd))));
            }
            _ => self.items().iter().for_each(|item| visit(Instruction::key(item.id))),
        }
    }

    /// For each call that it may make to a rule, gives `visit` a movement with that call's kind, asset and accounts.
    #[inline]
    pub fn for_each_call<'a>(
        &self,
        row: impl Fn(RowKey) -> Option<&'a [u8]>,
        mut visit: impl FnMut(&Movement),
    ) {
        match self.operation {
            Operation::Settle { ref items, .. } => {
                for id in items.iter().map(|item| item.id) {
                    let Some(Instruction { deal, .. }) = row(Instruction::key(id)).map(Record::decode) else {
                        continue;
                    };
                    let (seller, buyer, asset, quantity) = (id.seller, id.buyer, deal.asset, deal.quantity);
                    visit(&match deal.cash_amount {
                        Amount(0) => Movement::Transfer { from: seller, to: buyer, asset, amount: quantity },
                        _ => Movement::Trade { buyer, seller, asset, quantity, price: Price(0) },
                    });
                }
            }
            Operation::Capture { account, reference, .. } => {
                if let Some(Reservation { pledge, .. }) =
                    row(Reservation::key((account, reference))).map(Record::decode)
                {
                    visit(&Movement::Transfer {
                        from: account,
                        to: pledge.to,
                        asset: pledge.asset,
                        amount: pledge.amount,
                    });
                }
            }
            Operation::Order { account, asset, cash_amount, units } => visit(&match cash_amount {
                Amount(0) => Movement::Redeem { account, asset, units },
                _ => Movement::Subscribe { account, asset, cash_amount },
            }),
            _ => self.movements().iter().for_each(visit),
        }
    }

    /// The row that a later `settle` or `capture` will probably find because of it, if its asset `is_wanted`.
    #[inline]
    pub fn expected_row(&self, is_wanted: impl FnOnce(AssetId) -> bool) -> Option<Row> {
        match self.operation {
            Operation::Instruct { id, ref deal, .. } => is_wanted(deal.asset).then(|| {
                // Any number will do for its claim. Below level 4 no bond is tracked, so there it has no effect.
                let number = Some(NonZeroU64::MIN);
                Instruction { agreed: Sides::BOTH, number, ..Instruction::new(**deal, self.by) }.to_row(id)
            }),
            Operation::Reserve { account, reference, ref pledge } => is_wanted(pledge.asset)
                .then(|| Reservation { pledge: **pledge, maker: self.by }.to_row((account, reference))),
            _ => None,
        }
    }
}
