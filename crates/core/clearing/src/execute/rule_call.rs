//! Step 6: asking an asset's rule about a delivery.

use keelhaul_rules::{Arguments, Verdict};

use crate::{Amount, Asset, Leg, Price, Reason, RuleId, Rules, View};

/// What a rule is told that the delivery is part of.
#[derive(Clone, Copy)]
pub(super) enum Op {
    Transfer = 1,
    Trade = 2,
    Subscription = 3,
    Redemption = 4,
}

/// What the asset's rule charges for a delivery, which is 0 if it has none.
#[inline]
pub(super) fn charge<V: View>(
    record: &Asset,
    (op, delivery, price): (Op, Leg, Price),
    view: &V,
    rules: &mut impl Rules<V>,
) -> Result<Amount, Reason> {
    if record.rule == RuleId::NONE {
        return Ok(Amount(0));
    }
    let arguments = Arguments {
        op: op as i64,
        from: delivery.from.0.into(),
        to: delivery.to.0.into(),
        asset: delivery.asset.0.into(),
        quantity: delivery.amount.0.cast_signed(),
        price: price.0.cast_signed(),
        param: record.param.0.cast_signed(),
        cost_max: record.cost_max,
    };
    match rules.verdict(record.rule, &arguments, view) {
        Verdict::Charge(charge) if charge <= record.charge_max.0 => Ok(Amount(charge)),
        Verdict::Charge(_) => Err(Reason::OverChargeMax),
        Verdict::Denied(number) => Err(Reason::Returned(number)),
        Verdict::Failed(failure) => Err(Reason::Failed(failure)),
    }
}
