//! The venue's operations, and `set_authority`.

use keelhaul_rules::Module;

use super::{
    Done,
    books::{ensure_available, listed, opened, security, update_asset},
    entitlements,
};
use crate::{
    Account, AccountId, Accrual, Amount, Asset, AssetId, Authority, BrokerId, Date, Detail, Event,
    FeatureLevel, Lifecycle, Listing, Price, RuleId, Schedule, Security, Status, Tracking, View, Write,
    pricing, transaction::ensure,
};

/// From level 2 on, what a date limit of 0 counts as once the date has been set.
const DEFAULT_DATE_LIMIT: u16 = 31;

type Checked = Result<(), Status>;

pub(super) fn set_authority(
    view: &mut impl View,
    by: BrokerId,
    account: AccountId,
    broker: BrokerId,
    record: Option<Authority>,
) -> Checked {
    ensure(by.carries(opened(view, account)?), Status::NotPermitted)?;
    view.write(Write::Authority { account, broker, record: record.map(Box::new) });
    Ok(())
}

pub(super) fn open_accounts(view: &mut impl View, first: AccountId, count: u32, record: Account) -> Checked {
    ensure(first.range(count).all(|account| view.account(account).is_none()), Status::AlreadyExists)?;
    view.write(Write::Accounts { first, count, record });
    Ok(())
}

pub(super) fn set_frozen(view: &mut impl View, account: AccountId, frozen: bool) -> Checked {
    view.write(Write::Accounts {
        first: account,
        count: 1,
        record: Account { frozen, ..opened(view, account)? },
    });
    Ok(())
}

pub(super) fn set_account(
    view: &mut impl View,
    account: AccountId,
    broker: Option<BrokerId>,
    class: Option<u8>,
) -> Result<Done, Status> {
    let before = opened(view, account)?;
    let record =
        Account { broker: broker.unwrap_or(before.broker), class: class.unwrap_or(before.class), ..before };
    view.write(Write::Accounts { first: account, count: 1, record });
    let has_moved = record.broker != before.broker;
    if has_moved {
        for broker in view.authorized(account) {
            view.write(Write::Authority { account, broker, record: None });
        }
    }
    Ok(Done { amount: Amount(0), detail: has_moved.then_some(Detail::FormerBroker(before.broker)) })
}

pub(super) fn list_asset(
    view: &mut impl View,
    asset: AssetId,
    listing: &Listing,
    accrual: Accrual,
    decimals: Option<u8>,
) -> Checked {
    let is_level_4 = view.feature_level() >= FeatureLevel::FOURTH;
    ensure(view.asset(asset).is_none(), Status::AlreadyExists)?;
    ensure(!(is_level_4 && view.has_symbol(&listing.symbol.0)), Status::AlreadyExists)?;
    let mut record = Box::new(Asset { decimals, ..Asset::new(listing.clone()) });
    if let Some(security) = listing.security {
        let cash = listed(view, security.cash)?;
        ensure(cash.listing.security.is_none(), Status::WrongKind)?;
        opened(view, security.issuer)?;
        if let Some(coupon) = security.coupon.filter(|_| is_level_4) {
            ensure(view.date() != Date(0), Status::NotDue)?;
            let due = Schedule(coupon, accrual).next_after(view.date()).ok_or(Status::Matured)?;
            record.tracking = Some(Tracking::starting_at(due));
        }
    }
    view.write(Write::Asset { asset, record });
    if accrual != Accrual::default() {
        Lifecycle { accrual, ..Lifecycle::default() }.save(view, asset);
    }
    Ok(())
}

pub(super) fn set_decimals(view: &mut impl View, asset: AssetId, decimals: u8) -> Checked {
    let record = listed(view, asset)?;
    ensure(!record.listing.is_bond(), Status::WrongKind)?;
    ensure(record.decimals.is_none(), Status::AlreadyExists)?;
    update_asset(view, asset, |record| record.decimals = Some(decimals));
    Ok(())
}

pub(super) fn set_tolerance(view: &mut impl View, asset: AssetId, amount: Amount) -> Checked {
    ensure(listed(view, asset)?.listing.security.is_none(), Status::WrongKind)?;
    update_asset(view, asset, |record| record.tolerance = amount);
    Ok(())
}

pub(super) fn set_asset(
    view: &mut impl View,
    asset: AssetId,
    suspended: Option<bool>,
    forward: Option<bool>,
) -> Checked {
    security(view, asset)?;
    let mut lifecycle = Lifecycle::of(view, asset);
    lifecycle.suspended = suspended.unwrap_or(lifecycle.suspended);
    lifecycle.forward = forward.unwrap_or(lifecycle.forward);
    lifecycle.save(view, asset);
    Ok(())
}

pub(super) fn issue(
    view: &mut impl View,
    asset: AssetId,
    first: AccountId,
    count: u32,
    amount: Amount,
) -> Checked {
    let (supply, event) = adjustable_supply(view, asset)?;
    ensure(first.range(count).all(|account| view.account(account).is_some()), Status::UnknownAccount)?;
    let supply = pricing::narrow(u128::from(supply.0) + u128::from(count) * u128::from(amount.0))?;
    if event.is_some() {
        for account in first.range(count) {
            entitlements::keep(view, asset, event, account, view.balance(account, asset));
        }
    }
    update_asset(view, asset, |record| record.supply = supply);
    view.write(Write::Credit { first, count, asset, amount });
    Ok(())
}

pub(super) fn retire(view: &mut impl View, asset: AssetId, account: AccountId, amount: Amount) -> Checked {
    let (supply, event) = adjustable_supply(view, asset)?;
    opened(view, account)?;
    ensure_available(view, account, asset, amount)?;
    let before = view.balance(account, asset);
    entitlements::keep(view, asset, event, account, before);
    update_asset(view, asset, |record| record.supply = supply - amount);
    view.write(Write::Balance { account, asset, amount: before - amount });
    Ok(())
}

/// The supply of an asset that may be issued and retired now, and its event.
fn adjustable_supply(view: &impl View, asset: AssetId) -> Result<(Amount, Option<Event>), Status> {
    let (record, lifecycle) = (listed(view, asset)?, Lifecycle::of(view, asset));
    ensure(!lifecycle.is_retiring() && lifecycle.strike.is_none(), Status::StillPaying)?;
    ensure(!record.is_overdue(view.date()), Status::Suspended)?;
    Ok((record.supply, lifecycle.event))
}

pub(super) fn set_price(view: &mut impl View, asset: AssetId, price: Price) -> Checked {
    let (_, terms) = security(view, asset)?;
    update_asset(view, asset, |record| record.listing.security = Some(Security { price, ..terms }));
    Ok(())
}

pub(super) fn set_date(view: &mut impl View, date: Date) -> Checked {
    ensure(date >= view.date(), Status::DateInPast)?;
    let limit = match view.date_limit() {
        0 if view.feature_level() >= FeatureLevel::SECOND && view.date() != Date(0) => DEFAULT_DATE_LIMIT,
        limit => limit,
    };
    ensure(limit == 0 || date.0 - view.date().0 <= limit.into(), Status::DateTooFar)?;
    view.write(Write::Date(date));
    Ok(())
}

pub(super) fn close_day(view: &mut impl View, date: Date) -> Checked {
    ensure(date == view.date(), Status::Mismatch)?;
    ensure(!view.is_day_closed(), Status::AlreadyExists)?;
    view.write(Write::DayClosed(date));
    Ok(())
}

pub(super) fn set_feature_level(view: &mut impl View, level: FeatureLevel) -> Checked {
    // Whether this release knows the level must not matter here, or two releases would give two results.
    ensure(level > view.feature_level(), Status::AlreadyExists)?;
    view.write(Write::FeatureLevel(level));
    Ok(())
}

pub(super) fn install_rule(view: &mut impl View, rule: RuleId, module: &Module) -> Checked {
    ensure(view.rule(rule).is_none(), Status::AlreadyExists)?;
    view.write(Write::Rule { rule, module: Box::new(module.clone()) });
    Ok(())
}

pub(super) fn set_rule(
    view: &mut impl View,
    asset: AssetId,
    rule: RuleId,
    param: Amount,
    cost_max: u32,
    charge_max: Amount,
) -> Checked {
    let (record, _) = security(view, asset)?;
    ensure(rule == RuleId::NONE || view.rule(rule).is_some(), Status::UnknownRule)?;
    let record = Box::new(Asset { rule, param, cost_max, charge_max, ..record.clone() });
    view.write(Write::Asset { asset, record });
    Ok(())
}
