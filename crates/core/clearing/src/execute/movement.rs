//! Steps 1 to 6 of the five operations that move assets: all that only reads, ending in a list of legs.

use keelhaul_rules::{Arguments, Verdict};

use super::{Stop, authorities::Bounds};
use crate::{
    AccountId, Amount, Asset, AssetId, BrokerId, Leg, Movement, Price, Reason, RuleId, Rules, Security,
    Status, View,
    legs::{charge_leg, lay_out},
    pricing,
    transaction::ensure,
};

/// The legs that a movement will try, and its `amount` if they all go through.
pub(super) struct Plan {
    pub amount: Amount,
    /// What its asset's rule charges.
    pub charge: Amount,
    /// Whether it is a trade that counts against the limit of an authority.
    pub is_limited: bool,
    legs: [Leg; Self::LEGS_MAX],
    leg_count: usize,
}

impl Plan {
    /// A trade's: delivery, payment, fee and charge.
    pub const LEGS_MAX: usize = 4;

    #[inline]
    pub fn new() -> Self {
        let unused = Leg { from: AccountId(0), to: AccountId(0), asset: AssetId(0), amount: Amount(0) };
        Self {
            amount: Amount(0),
            charge: Amount(0),
            is_limited: false,
            legs: [unused; Self::LEGS_MAX],
            leg_count: 0,
        }
    }

    /// Adds a leg. One of nothing can neither fail nor change anything, and is left out.
    #[inline]
    fn push(&mut self, leg: Leg) {
        self.legs[self.leg_count] = leg;
        self.leg_count += usize::from(leg.amount.0 > 0);
    }

    #[inline]
    pub fn legs(&self) -> &[Leg] {
        &self.legs[..self.leg_count]
    }
}

/// Fills in a new `plan`. Returning one would copy it several times, which took a tenth of all execution.
#[inline]
pub(super) fn plan<V: View>(
    movement: &Movement,
    by: BrokerId,
    view: &V,
    rules: &mut impl Rules<V>,
    plan: &mut Plan,
) -> Result<(), Stop> {
    let record = view.asset(movement.asset()).ok_or(Status::UnknownAsset)?;
    let security = record.listing.security.as_ref();
    let right_kind = match movement {
        Movement::Transfer { .. } | Movement::Sweep { .. } => true,
        Movement::Trade { .. } => security.is_some(),
        Movement::Subscribe { .. } | Movement::Redeem { .. } => {
            security.is_some_and(|terms| terms.coupon.is_none())
        }
    };
    ensure(right_kind, Status::WrongKind)?;
    let bounds = check_accounts(movement, by, view)?;

    own_legs(movement, security, bounds, view, plan)?;
    match security {
        Some(security) if record.rule != RuleId::NONE && !plan.legs().is_empty() => {
            let arguments = rule_call(movement, plan, record, security.price);
            match rules.verdict(record.rule, &arguments, view) {
                Verdict::Charge(charge) if charge <= record.charge_max.0 => {
                    plan.charge = Amount(charge);
                    plan.push(charge_leg(movement, security.terms(), plan.charge));
                    Ok(())
                }
                Verdict::Charge(_) => Err(Reason::OverChargeMax.into()),
                Verdict::Denied(number) => Err(Reason::Returned(number).into()),
                Verdict::Failed(failure) => Err(Reason::Failed(failure).into()),
            }
        }
        _ => Ok(()),
    }
}

/// Steps 2 to 4: the named accounts exist, the submitter may use them, and none is frozen.
#[inline]
fn check_accounts(movement: &Movement, by: BrokerId, view: &impl View) -> Result<Bounds, Status> {
    let opened = |account| view.account(account).ok_or(Status::UnknownAccount);
    let carries = |carrier| (by == carrier || by == BrokerId::VENUE).then_some(Bounds::NONE);
    let (bounds, frozen) = match *movement {
        Movement::Transfer { from, to, .. } | Movement::Sweep { from, to, .. } => {
            let (giver, receiver) = (opened(from)?, opened(to)?);
            (carries(giver.broker), giver.frozen || receiver.frozen)
        }
        Movement::Trade { buyer, seller, .. } => {
            let (buying, selling) = (opened(buyer)?, opened(seller)?);
            let bounds = Bounds::NONE
                .within(buyer, buying.broker, by, view)
                .and_then(|bounds| bounds.within(seller, selling.broker, by, view));
            (bounds, buying.frozen || selling.frozen)
        }
        Movement::Subscribe { account, .. } | Movement::Redeem { account, .. } => {
            let holder = opened(account)?;
            (carries(holder.broker), holder.frozen)
        }
    };
    let bounds = bounds.ok_or(Status::NotPermitted)?;
    ensure(!frozen, Status::Frozen)?;
    Ok(bounds)
}

/// Step 5, and every leg but the charge. A sweep that finds nothing has none.
#[inline]
fn own_legs(
    movement: &Movement,
    security: Option<&Security>,
    bounds: Bounds,
    view: &impl View,
    plan: &mut Plan,
) -> Result<(), Status> {
    let terms = || security.expect("step 1 checked the asset's kind");
    let amount = match *movement {
        Movement::Transfer { amount, .. } => amount,
        Movement::Sweep { from, asset, keep, .. } => {
            Amount(view.balance(from, asset).0.saturating_sub(keep.0))
        }
        Movement::Trade { quantity, price, .. } => {
            let due = pricing::trade(terms(), quantity, price, bounds.band_bps, view.date())?;
            ensure(bounds.headroom.is_none_or(|headroom| due <= headroom), Status::OverLimit)?;
            plan.is_limited = bounds.headroom.is_some();
            due
        }
        Movement::Subscribe { cash_amount, .. } => pricing::subscription(cash_amount, terms().price)?,
        Movement::Redeem { units, .. } => pricing::redemption(units, terms().price)?,
    };
    plan.amount = amount;
    lay_out(movement, security.map(Security::terms), amount, |_, leg| plan.push(leg));
    Ok(())
}

/// What the asset's rule is told.
#[inline]
fn rule_call(movement: &Movement, plan: &Plan, record: &Asset, mark: Price) -> Arguments {
    let (op, delivery, price) = match *movement {
        Movement::Transfer { .. } | Movement::Sweep { .. } => (1, plan.legs[0], mark),
        Movement::Trade { price, .. } => (2, plan.legs[0], price),
        Movement::Subscribe { .. } => (3, plan.legs[1], mark),
        Movement::Redeem { .. } => (4, plan.legs[0], mark),
    };
    Arguments {
        op,
        from: delivery.from.0.into(),
        to: delivery.to.0.into(),
        asset: delivery.asset.0.into(),
        quantity: delivery.amount.0.cast_signed(),
        price: price.0.cast_signed(),
        param: record.param.0.cast_signed(),
        cost_max: record.cost_max,
    }
}
