//! Orders at a price that is not known yet: `order`, `withdraw_order`, `cut_off`, `strike` and `fill_orders`.

use super::{
    Done, Netting, Stop,
    books::{
        Postings, as_agent, count_open, ensure_available, ensure_movable, ensure_room, listed, opened,
        reserve, security, unreserve, update_asset,
    },
    entitlements,
    rule_call::{self, Op},
};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Cycle, Detail, Leg, LegKind, Lifecycle, Order, Price, Record,
    Rules, Security, Status, Strike, View, pricing, transaction::ensure,
};

type Id = (AccountId, AssetId, bool);

/// Adds `more`, whose maker is the submitter, to an account's order in the open cycle.
pub(super) fn order(
    view: &mut impl View,
    account: AccountId,
    asset: AssetId,
    more: Order,
    rules: &mut impl for<'a> Rules<Netting<'a>>,
) -> Result<Done, Stop> {
    let (terms, mut lifecycle, charge) = plan_order(view, account, asset, more, rules)?;
    ensure_available(view, account, asset, more.units)?;
    ensure_available(view, account, terms.cash, more.cash + charge)?;

    let id = (account, asset, lifecycle.is_open_odd);
    match Order::read(view, id) {
        Some(known) => {
            Order { cash: known.cash + more.cash, units: known.units + more.units, ..known }.store(view, id)
        }
        None => {
            more.store(view, id);
            count_open(view, more.maker, 1);
            lifecycle.open.orders += 1;
        }
    }
    reserve(view, account, terms.cash, more.cash);
    reserve(view, account, asset, more.units);
    lifecycle.open.cash += more.cash;
    lifecycle.open.units += more.units;
    lifecycle.save(view, asset);
    let mut postings = Postings::default();
    postings.transfer(
        view,
        LegKind::Charge,
        Leg { from: account, to: terms.issuer, asset: terms.cash, amount: charge },
    );
    Ok(Done::with_legs(Amount(0), postings.finish(view, asset)))
}

/// Steps 1 and 2 of an `order`, which only read. They end with its charge.
pub(super) fn plan_order<'a>(
    view: &'a impl View,
    account: AccountId,
    asset: AssetId,
    more: Order,
    rules: &mut impl Rules<Netting<'a>>,
) -> Result<(Security, Lifecycle, Amount), Stop> {
    let (record, terms) = security(view, asset)?;
    ensure(
        Lifecycle::of(view, asset).forward && (terms.coupon.is_none() || more.units.0 == 0),
        Status::WrongKind,
    )?;
    let holder = opened(view, account)?;
    ensure(more.maker.carries(holder), Status::NotPermitted)?;
    let lifecycle = ensure_movable(view, asset, &[holder])?;
    terms.ensure_unmatured(view.date())?;
    let earlier = [false, true].map(|is_odd| Order::read(view, (account, asset, is_odd)));
    if earlier[usize::from(lifecycle.is_open_odd)].is_none() {
        ensure_room(view, more.maker)?;
    }

    let (op, from, to, amount) = match more.cash {
        Amount(0) => (Op::Redemption, account, terms.issuer, more.units),
        cash => {
            (Op::Subscription, terms.issuer, account, pricing::narrow(pricing::units_for(cash, terms.price))?)
        }
    };
    let sum = |part: fn(&Order) -> Amount| Amount(earlier.iter().flatten().map(|order| part(order).0).sum());
    let bought = pricing::units_for(sum(|order| order.cash), terms.price).cast_signed();
    let mut as_if_filled = Netting::new(view, 1);
    as_if_filled.add(account, asset, bought - i128::from(sum(|order| order.units).0));
    let charge =
        rule_call::charge(record, (op, Leg { from, to, asset, amount }, terms.price), &as_if_filled, rules)?;
    Ok((terms, lifecycle, charge))
}

pub(super) fn withdraw(
    view: &mut impl View,
    by: BrokerId,
    account: AccountId,
    asset: AssetId,
    closed: bool,
) -> Result<(), Status> {
    ensure(by.carries(opened(view, account)?) && (!closed || by == BrokerId::VENUE), Status::NotPermitted)?;
    let mut lifecycle = Lifecycle::of(view, asset);
    let id = (account, asset, lifecycle.is_open_odd != closed);
    let order = Order::read(view, id).ok_or(Status::UnknownRef)?;
    let (_, terms) = security(view, asset)?;

    let cycle = if closed { lifecycle.closed.as_mut() } else { Some(&mut lifecycle.open) };
    remove(view, id, order, terms.cash, cycle.expect("a cycle outlasts its orders"));
    save_cycles(view, asset, &terms, lifecycle);
    Ok(())
}

pub(super) fn cut_off(view: &mut impl View, by: BrokerId, asset: AssetId) -> Result<(), Status> {
    let (_, mut lifecycle) = as_agent(view, asset, by)?;
    ensure(lifecycle.closed.is_none(), Status::StillPaying)?;
    lifecycle.closed = Some(std::mem::take(&mut lifecycle.open));
    lifecycle.is_open_odd ^= true;
    lifecycle.save(view, asset);
    Ok(())
}

pub(super) fn strike(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    price: Price,
    fill_ppm: u32,
) -> Result<Amount, Status> {
    let (terms, mut lifecycle) = as_agent(view, asset, by)?;
    let cycle = lifecycle.closed.filter(|_| lifecycle.strike.is_none()).ok_or(Status::NotDue)?;
    ensure(!lifecycle.is_suspended(listed(view, asset)?, view.date()), Status::Suspended)?;
    terms.ensure_unmatured(view.date())?;
    let is_venue = by == BrokerId::VENUE;
    ensure(is_venue || pricing::is_in_band(price, terms.price, terms.band_bps), Status::OffMarket)?;
    pricing::narrow(u128::from(security(view, asset)?.0.supply.0) + bought(cycle.cash, price, fill_ppm))?;
    let pot = pricing::value(cycle.units, price)?;
    ensure_available(view, terms.issuer, terms.cash, pot)?;

    if is_venue {
        update_asset(view, asset, |record| record.listing.security = Some(Security { price, ..terms }));
    }
    reserve(view, terms.issuer, terms.cash, pot);
    lifecycle.strike = Some(Strike { price, fill_ppm, pot });
    save_cycles(view, asset, &terms, lifecycle);
    Ok(pot)
}

pub(super) fn fill(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    first: AccountId,
    count: u32,
) -> Result<Done, Status> {
    let (terms, mut lifecycle) = as_agent(view, asset, by)?;
    let (mut cycle, mut strike) = lifecycle.closed.zip(lifecycle.strike).ok_or(Status::NotDue)?;

    let (mut postings, mut unfilled, orders_before) = (Postings::default(), Vec::new(), cycle.orders);
    let cash = |from, to, amount| Leg { from, to, asset: terms.cash, amount };
    for account in first.range(count) {
        let id = (account, asset, !lifecycle.is_open_odd);
        let Some(order) = Order::read(view, id) else { continue };
        remove(view, id, order, terms.cash, &mut cycle);
        let units = Amount(bought(order.cash, strike.price, strike.fill_ppm) as u64);
        if view.account(account).is_some_and(|holder| holder.frozen) || (order.units.0, units.0) == (0, 0) {
            unfilled.push(account);
            continue;
        }
        if units != order.units {
            entitlements::keep(view, asset, lifecycle.event, account, view.balance(account, asset));
        }
        let proceeds = pricing::value(order.units, strike.price).expect("no payment is more than the pot");
        unreserve(view, terms.issuer, terms.cash, proceeds);
        strike.pot -= proceeds;
        postings.retire(view, account, asset, order.units);
        postings.transfer(view, LegKind::Cash, cash(terms.issuer, account, proceeds));
        postings.transfer(
            view,
            LegKind::Cash,
            cash(account, terms.issuer, pricing::cost_of(units, strike.price)),
        );
        postings.issue(view, account, asset, units);
    }
    (lifecycle.closed, lifecycle.strike) = (Some(cycle), Some(strike));
    save_cycles(view, asset, &terms, lifecycle);
    let detail = Detail::recorded(postings.finish(view, asset), unfilled);
    Ok(Done { amount: Amount(orders_before - cycle.orders), detail })
}

fn bought(cash: Amount, price: Price, fill_ppm: u32) -> u128 {
    pricing::units_for(pricing::millionths(cash, fill_ppm), price)
}

fn remove(
    view: &mut impl View,
    id @ (account, asset, _): Id,
    order: Order,
    cash: AssetId,
    cycle: &mut Cycle,
) {
    Order::remove(view, id);
    unreserve(view, account, cash, order.cash);
    unreserve(view, account, asset, order.units);
    count_open(view, order.maker, -1);
    cycle.orders -= 1;
    cycle.cash -= order.cash;
    cycle.units -= order.units;
}

/// Saves an asset's cycles, and first ends a struck one that has no orders.
fn save_cycles(view: &mut impl View, asset: AssetId, terms: &Security, mut lifecycle: Lifecycle) {
    if let Some((Cycle { orders: 0, .. }, strike)) = lifecycle.closed.zip(lifecycle.strike) {
        unreserve(view, terms.issuer, terms.cash, strike.pot);
        (lifecycle.closed, lifecycle.strike) = (None, None);
    }
    lifecycle.save(view, asset);
}
