//! Steps 1 to 6 of the five operations that move assets: all that only reads, ending in a list of legs.

use super::{
    Stop,
    authorities::Bounds,
    books::available,
    rule_call::{self, Op},
};
use crate::{
    AccountId, Accrual, Amount, Asset, AssetId, BrokerId, Date, Leg, Lifecycle, Movement, Price, Record,
    RuleId, Rules, Security, Status, View,
    legs::{charge_leg, lay_out},
    pricing,
    transaction::ensure,
};

/// The little that a movement needs of its asset's [`Lifecycle`].
#[derive(Clone, Copy, Default)]
struct Standing {
    accrual: Accrual,
    is_forward: bool,
    is_suspended: bool,
    has_event: bool,
}

impl Standing {
    #[cold]
    fn decode(row: &[u8], record: &Asset, date: Date) -> Self {
        let lifecycle @ Lifecycle { accrual, forward, event, .. } = Lifecycle::decode(row);
        Self {
            accrual,
            is_forward: forward,
            is_suspended: lifecycle.is_suspended(record, date),
            has_event: event.is_some(),
        }
    }
}

/// The legs that a movement will try, and its `amount` if they all go through.
pub(super) struct Plan {
    pub amount: Amount,
    /// What its asset's rule charges.
    pub charge: Amount,
    /// Whether it is a trade that counts against the limit of an authority.
    pub is_limited: bool,
    /// Whether its asset has an event, whose entitlements must outlast the legs.
    pub has_event: bool,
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
            has_event: false,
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
    let row = security.and_then(|_| view.row(Lifecycle::key(movement.asset())));
    let standing = match row {
        Some(row) => Standing::decode(row, record, view.date()),
        None => Standing { is_suspended: record.is_overdue(view.date()), ..Standing::default() },
    };
    let right_kind = match movement {
        Movement::Transfer { .. } | Movement::Sweep { .. } => true,
        Movement::Trade { .. } => security.is_some(),
        Movement::Subscribe { .. } | Movement::Redeem { .. } => {
            security.is_some_and(|terms| terms.coupon.is_none()) && !standing.is_forward
        }
    };
    ensure(right_kind, Status::WrongKind)?;
    let bounds = check_accounts(movement, by, view)?;
    ensure(!standing.is_suspended, Status::Suspended)?;
    plan.has_event = standing.has_event;

    own_legs(movement, security, standing.accrual, (by, bounds), view, plan)?;
    if let Some(security) = security.filter(|_| record.rule != RuleId::NONE && !plan.legs().is_empty()) {
        plan.charge = rule_call::charge(record, call_of(movement, plan, security.price), view, rules)?;
        plan.push(charge_leg(movement, security.terms(), plan.charge));
    }
    Ok(())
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
    accrual: Accrual,
    (by, bounds): (BrokerId, Bounds),
    view: &impl View,
    plan: &mut Plan,
) -> Result<(), Status> {
    let terms = || security.expect("step 1 checked the asset's kind");
    let amount = match *movement {
        Movement::Transfer { amount, .. } => amount,
        Movement::Sweep { from, asset, keep, .. } => {
            Amount(available(view, from, asset).0.saturating_sub(keep.0))
        }
        Movement::Trade { quantity, price, .. } => {
            let due = pricing::trade(terms(), accrual, quantity, price, bounds.band_bps, view.date())?;
            ensure(bounds.allows(due, by, view), Status::OverLimit)?;
            plan.is_limited = bounds.is_limited();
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
fn call_of(movement: &Movement, plan: &Plan, mark: Price) -> (Op, Leg, Price) {
    match *movement {
        Movement::Transfer { .. } | Movement::Sweep { .. } => (Op::Transfer, plan.legs[0], mark),
        Movement::Trade { price, .. } => (Op::Trade, plan.legs[0], price),
        Movement::Subscribe { .. } => (Op::Subscription, plan.legs[1], mark),
        Movement::Redeem { .. } => (Op::Redemption, plan.legs[0], mark),
    }
}
