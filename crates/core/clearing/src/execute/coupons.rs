//! A tracked bond's payments: `track` and `coupon`, and what a late delivery owes for them.

use super::{
    books::{as_agent, security, update_asset},
    events,
};
use crate::{
    Accrual, Amount, Asset, AssetId, BrokerId, Date, Deal, Instruction, Lifecycle, Schedule, Status,
    Tracking, View, WHOLE_PPM, pricing, schedule::Rate, tables::RateUnits, transaction::ensure,
};

pub(super) fn track(view: &mut impl View, asset: AssetId, due: Date) -> Result<(), Status> {
    let ((record, terms), mut lifecycle) = (security(view, asset)?, Lifecycle::of(view, asset));
    let schedule = Schedule(terms.coupon.ok_or(Status::WrongKind)?, lifecycle.accrual);
    ensure(record.tracking.is_none(), Status::AlreadyExists)?;
    let announced = lifecycle.record_date.filter(|&date| schedule.pays_on(date));
    let skips_none = schedule.next_after(view.date()).into_iter().chain(announced).all(|date| date >= due);
    ensure(schedule.pays_on(due) && skips_none, Status::Mismatch)?;

    update_asset(view, asset, |record| record.tracking = Some(Tracking::starting_at(due)));
    if announced.is_some() {
        lifecycle.record_date = None;
        lifecycle.save(view, asset);
    }
    Ok(())
}

pub(super) fn coupon(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    date: Date,
    outside: bool,
) -> Result<Amount, Status> {
    let (record, terms) = security(view, asset)?;
    let (tracking, coupon) = record.tracking.zip(terms.coupon).ok_or(Status::WrongKind)?;
    let (_, lifecycle) = as_agent(view, asset, by)?;
    let (schedule, is_last) = (Schedule(coupon, lifecycle.accrual), date == coupon.maturity);
    ensure(by == BrokerId::VENUE || !(outside || is_last), Status::NotPermitted)?;
    ensure(schedule.pays_on(date), Status::Mismatch)?;
    let due = tracking.due.filter(|&due| due <= date).ok_or(Status::AlreadyPaid)?;
    ensure(date == due, Status::NotDue)?;

    let mut pot = Amount(0);
    if is_last || !outside {
        ensure(date <= view.date(), Status::NotDue)?;
        lifecycle.ensure_idle()?;
        let Rate { cash, units } = schedule.coupon(date);
        let (rate, per) = match (outside, is_last) {
            (true, _) => (Amount(0), RateUnits::default()),
            (false, true) => (cash + units, RateUnits(units)),
            (false, false) => (cash, RateUnits(units)),
        };
        pot = events::open(view, asset, lifecycle, rate, per, if is_last { WHOLE_PPM } else { 0 })?;
    }
    let due = schedule.next_after(date);
    update_asset(view, asset, |record| record.tracking = Some(Tracking { due, ..tracking }));
    Ok(pot)
}

impl Instruction {
    /// What its seller owes its buyer for the coupons since its settlement date, if so much of what is left settles today.
    pub fn claim(
        &self,
        record: &Asset,
        accrual: Accrual,
        quantity: Amount,
        today: Date,
    ) -> Result<Amount, Status> {
        let Deal { settle_date, quantity: left, .. } = self.deal;
        let bond = record.tracking.zip(record.listing.security.and_then(|terms| terms.coupon));
        let Some((Tracking { first_due, .. }, coupon)) =
            bond.filter(|_| self.number.is_some() && settle_date < today)
        else {
            return Ok(Amount(0));
        };
        let schedule = Schedule(coupon, accrual);
        let first = if settle_date < first_due { Some(first_due) } else { schedule.next_after(settle_date) };
        let Some(first) = first.filter(|&first| first <= today) else { return Ok(Amount(0)) };

        // Only a bond's first coupon can differ from the others.
        let (rate, others) =
            (schedule.coupon(first), coupon.coupons_left(first) - coupon.coupons_left(today));
        let owed = |held| rate.of(held) + u128::from(others) * schedule.regular_coupon().of(held);
        pricing::narrow(owed(left) - owed(left - quantity))
    }
}
