//! Reservations: `reserve`, `release` and `capture`.

use super::{
    Done, Stop,
    books::{self, Postings, count_open, ensure_available, ensure_movable, ensure_room, opened, unreserve},
    entitlements,
    rule_call::{self, Op},
};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Date, Detail, Leg, LegKind, Pledge, Record, Ref, Reservation,
    Rules, Status, View, transaction::ensure,
};

type Id = (AccountId, Ref);
/// How much an operation asks for, and of which asset, as far as it says.
type Part = (Option<Amount>, Option<AssetId>);

impl Pledge {
    fn has_lapsed(&self, date: Date) -> bool {
        self.until.is_some_and(|until| date > until)
    }

    /// How much an operation takes of it.
    fn part(&self, (amount, asset): Part) -> Result<Amount, Status> {
        ensure(asset.is_none_or(|it| it == self.asset), Status::Mismatch)?;
        let part = amount.unwrap_or(self.amount);
        ensure(part <= self.amount, Status::TooMuch).map(|()| part)
    }
}

pub(super) fn reserve(view: &mut impl View, by: BrokerId, id: Id, pledge: Pledge) -> Result<Amount, Status> {
    let ((account, _), Pledge { to, asset, amount, .. }) = (id, pledge);
    view.asset(asset).ok_or(Status::UnknownAsset)?;
    let named = [opened(view, account)?, opened(view, to)?];
    ensure(by.carries(named[0]), Status::NotPermitted)?;
    ensure_movable(view, asset, &named)?;
    ensure(!pledge.has_lapsed(view.date()), Status::DateInPast)?;
    ensure(Reservation::read(view, id).is_none(), Status::AlreadyExists)?;
    ensure_room(view, by)?;
    ensure_available(view, account, asset, amount)?;

    Reservation { pledge, maker: by }.store(view, id);
    books::reserve(view, account, asset, amount);
    count_open(view, by, 1);
    Ok(amount)
}

pub(super) fn release(view: &mut impl View, by: BrokerId, id: Id, part: Part) -> Result<Done, Status> {
    let reservation @ Reservation { pledge, .. } = Reservation::read(view, id).ok_or(Status::UnknownRef)?;
    let takes_back = by.carries(opened(view, id.0)?) && pledge.has_lapsed(view.date());
    ensure(by.carries(opened(view, pledge.to)?) || takes_back, Status::NotPermitted)?;
    let amount = pledge.part(part)?;
    take(view, id, reservation, amount);
    Ok(Done { amount, detail: Detail::recorded(Vec::new(), vec![pledge.to]) })
}

/// What a `capture` would do.
pub(super) struct Capture {
    reservation: Reservation,
    delivery: Leg,
    /// Cash has no rule, and so no charge.
    charge: Option<Leg>,
}

pub(super) fn capture<V: View>(
    view: &mut V,
    by: BrokerId,
    id: Id,
    part: Part,
    rules: &mut impl Rules<V>,
) -> Result<Done, Stop> {
    let Capture { reservation, delivery, charge } = plan_capture(view, by, id, part, rules)?;
    charge.map_or(Ok(()), |leg| ensure_available(view, leg.from, leg.asset, leg.amount))?;

    take(view, id, reservation, delivery.amount);
    let mut postings = Postings::default();
    postings.transfer(view, LegKind::Delivery, delivery);
    entitlements::keep_after(view, &[delivery]);
    if let Some(charge) = charge {
        postings.transfer(view, LegKind::Charge, charge);
    }
    Ok(Done::with_legs(delivery.amount, postings.finish(view, delivery.asset)))
}

/// The checks of a `capture` as far as its rule, which only read.
pub(super) fn plan_capture<V: View>(
    view: &V,
    by: BrokerId,
    id: Id,
    part: Part,
    rules: &mut impl Rules<V>,
) -> Result<Capture, Stop> {
    let reservation @ Reservation { pledge, .. } = Reservation::read(view, id).ok_or(Status::UnknownRef)?;
    let ((from, _), Pledge { to, asset, .. }) = (id, pledge);
    let named = [opened(view, from)?, opened(view, to)?];
    ensure(by.carries(named[1]), Status::NotPermitted)?;
    ensure(!pledge.has_lapsed(view.date()), Status::Lapsed)?;
    let delivery = Leg { from, to, asset, amount: pledge.part(part)? };
    ensure_movable(view, asset, &named)?;

    let (record, mut charge) = (view.asset(asset).ok_or(Status::UnknownAsset)?, None);
    if let Some(terms) = record.listing.security {
        let amount = rule_call::charge(record, (Op::Transfer, delivery, terms.price), view, rules)?;
        charge = Some(Leg { from: to, to: terms.issuer, asset: terms.cash, amount });
    }
    Ok(Capture { reservation, delivery, charge })
}

fn take(view: &mut impl View, id: Id, mut reservation: Reservation, amount: Amount) {
    unreserve(view, id.0, reservation.pledge.asset, amount);
    reservation.pledge.amount -= amount;
    let is_over = reservation.pledge.amount.0 == 0;
    reservation.store_unless(is_over, view, id);
    if is_over {
        count_open(view, reservation.maker, -1);
    }
}
