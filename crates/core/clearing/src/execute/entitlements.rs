//! Who an event has yet to pay, kept so that neither its start nor its end visits the holders.
//!
//! An account is entitled to its [`Entitlement`] if it has one, to nothing if it lies in one of the event's
//! [`PaidRange`]s, and otherwise to its balance. So a row is made only when a balance first changes, and a coupon to
//! millions leaves one range, not a mark on each holder. When an event ends it has no entitlements left. Its ranges
//! are [`Garbage`], of which every later `pay_holders` removes a little.

use std::ops::RangeInclusive;

use crate::{
    AccountId, Amount, AssetId, Entitlement, Event, Leg, Lifecycle, Record, RowKey, Table, View,
    tables::{Garbage, PaidRange},
};

/// The most ranges of ended events that one `pay_holders` removes. It adds at most one. The root depends on this.
const COLLECTED_RANGES: usize = 32;

type Accounts = RangeInclusive<AccountId>;

/// Keeps what an account is entitled to, given that this transaction leaves its balance other than it was `before`.
pub(super) fn keep(
    view: &mut impl View,
    asset: AssetId,
    event: Option<Event>,
    account: AccountId,
    before: Amount,
) {
    let Some(Event { number, .. }) = event else { return };
    let issuer = view.asset(asset).and_then(|record| Some(record.listing.security?.issuer));
    if issuer == Some(account)
        || Entitlement::read(view, (account, asset)).is_some()
        || is_in_paid_range(view, asset, number, account)
    {
        return;
    }
    if before.0 > 0 {
        Entitlement(before).store(view, (account, asset));
    } else {
        mark_paid(view, asset, number, account..=account);
    }
}

/// As [`keep`], for all the legs of a transaction, once they are applied and certain to stay.
#[cold]
pub(super) fn keep_after(view: &mut impl View, legs: &[Leg]) {
    for &Leg { from, to, asset, .. } in legs {
        let event @ Some(_) = Lifecycle::of(view, asset).event else { continue };
        for account in [from, to] {
            let undo = |balance: u64, leg: &Leg| {
                let part = |side| if side == account { leg.amount.0 } else { 0 };
                balance.wrapping_add(part(leg.from)).wrapping_sub(part(leg.to))
            };
            let after = view.balance(account, asset);
            let before = Amount(legs.iter().filter(|leg| leg.asset == asset).fold(after.0, undo));
            if before != after {
                keep(view, asset, event, account, before);
            }
        }
    }
}

pub(super) fn is_in_paid_range(view: &impl View, asset: AssetId, event: u64, account: AccountId) -> bool {
    next_paid(view, asset, event, account).is_some_and(|paid| paid.contains(&account))
}

/// The first of an event's ranges that does not end before an account.
fn next_paid(view: &impl View, asset: AssetId, event: u64, from: AccountId) -> Option<Accounts> {
    let (key, value) = view.next_row(PaidRange::key((asset, event, from)))?;
    (key.major == event).then(|| PaidRange::decode(value).first..=AccountId(key.minor))
}

/// Adds a range, and gives those that it has absorbed, in order.
pub(super) fn mark_paid(
    view: &mut impl View,
    asset: AssetId,
    event: u64,
    accounts: Accounts,
) -> Vec<Accounts> {
    let ((mut first, mut last), mut absorbed) = (accounts.into_inner(), Vec::new());
    let (mut from, above) = (Some(first.0.saturating_sub(1)), AccountId(last.0.saturating_add(1)));
    while let Some(paid) = from.and_then(|from| next_paid(view, asset, event, AccountId(from)))
        && *paid.start() <= above
    {
        // A forecast ignores the removal, and would find the same range for ever.
        from = paid.end().0.checked_add(1);
        PaidRange::remove(view, (asset, event, *paid.end()));
        (first, last) = (first.min(*paid.start()), last.max(*paid.end()));
        absorbed.push(paid);
    }
    PaidRange { first }.store(view, (asset, event, last));
    absorbed
}

/// A number for a new event, which none of the asset's remaining ranges has.
pub(super) fn next_event(view: &impl View, asset: AssetId) -> u64 {
    Garbage::read(view, asset).map_or(0, |garbage| garbage.next_event)
}

/// Gives up the ranges of an event that has ended.
pub(super) fn discard(view: &mut impl View, asset: AssetId, event: u64) {
    Garbage { next_event: event + 1 }.store(view, asset);
}

/// Removes the first few ranges of ended events.
pub(super) fn collect_garbage(view: &mut impl View) {
    let mut budget = COLLECTED_RANGES;
    while let Some((key, value)) = view.next_row(RowKey::first(Table::Garbage, 0)) {
        let (asset, Garbage { next_event }) = (AssetId(key.major as u32), Garbage::decode(value));
        while let Some((range, _)) = view.next_row(RowKey::first(Table::PaidRange, asset.0))
            && range.major < next_event
        {
            if budget == 0 {
                return;
            }
            budget -= 1;
            PaidRange::remove(view, (asset, range.major, AccountId(range.minor)));
        }
        Garbage::remove(view, asset);
    }
}
