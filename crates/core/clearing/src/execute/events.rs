//! Payments to all holders: `announce`, `declare` and `pay_holders`.

use super::{
    Done,
    books::{Postings, as_agent, available, ensure_available, listed, reserve, security, unreserve},
    entitlements,
};
use crate::{
    AccountId, Amount, AssetId, BrokerId, Date, Entitlement, Event, FeatureLevel, Leg, LegKind, Lifecycle,
    Record, Security, Status, View, pricing, tables::RateUnits, transaction::ensure,
};

impl Event {
    /// Whether an account's balance no longer entitles it to anything of this event, which is `asset`'s.
    pub fn has_passed(&self, view: &impl View, asset: AssetId, account: AccountId) -> bool {
        entitlements::is_in_paid_range(view, asset, self.number, account)
    }

    /// How much it retires of a holding.
    fn called(&self, quantity: Amount) -> Amount {
        pricing::millionths(quantity, self.retire_ppm)
    }

    /// What it pays for a holding.
    fn pay(&self, quantity: Amount, per: RateUnits) -> Result<Amount, Status> {
        pricing::payout(if self.retire_ppm > 0 { self.called(quantity) } else { quantity }, self.rate, per.0)
    }
}

/// Why a `pay_holders` or a `fill_orders` may do something for an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Claim {
    /// It has an entitlement or an order.
    Recorded,
    /// It has a balance, which counts unless the event [has passed](Event::has_passed) it.
    Holding,
}

impl Claim {
    /// An account's claim on an event that retires so much, unless it would be passed over. It reads only that account's shard.
    pub fn of(view: &impl View, account: AccountId, asset: AssetId, retire_ppm: u32) -> Option<Self> {
        let (claim, quantity) = match Entitlement::read(view, (account, asset)) {
            Some(Entitlement(quantity)) => (Self::Recorded, quantity),
            None => (Self::Holding, view.balance(account, asset)),
        };
        let called = pricing::millionths(quantity, retire_ppm);
        (quantity.0 > 0 && !is_passed_over(view, account, asset, called)).then_some(claim)
    }
}

fn is_passed_over(view: &impl View, account: AccountId, asset: AssetId, called: Amount) -> bool {
    called.0 > 0 && available(view, account, asset) < called
}

pub(super) fn announce(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    record_date: Option<Date>,
) -> Result<(), Status> {
    let (_, mut lifecycle) = as_agent(view, asset, by)?;
    let (today, is_venue) = (view.date(), by == BrokerId::VENUE);
    ensure(is_venue || lifecycle.record_date.is_none_or(|date| date > today), Status::NotPermitted)?;
    ensure(record_date.is_none_or(|date| date > today || (is_venue && date == today)), Status::DateInPast)?;
    lifecycle.record_date = record_date;
    lifecycle.save(view, asset);
    Ok(())
}

pub(super) fn declare(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    (rate, per): (Amount, RateUnits),
    retire_ppm: u32,
    next: Option<Date>,
    extra: bool,
) -> Result<Amount, Status> {
    let ((_, lifecycle), record) = (as_agent(view, asset, by)?, listed(view, asset)?);
    ensure(!record.is_overdue(view.date()), Status::Suspended)?;
    // The state would not know which coupon this paid, so a later `track` could have it paid again.
    let pays_by_coupon = record.tracking.is_some()
        || (record.listing.is_bond() && view.feature_level() >= FeatureLevel::FIFTH);
    ensure(!pays_by_coupon || retire_ppm > 0 || extra, Status::WrongKind)?;
    ensure(retire_ppm == 0 || by == BrokerId::VENUE, Status::NotPermitted)?;
    lifecycle.ensure_idle()?;
    ensure(lifecycle.record_date.is_some_and(|date| date <= view.date()), Status::NotDue)?;
    ensure(next.is_none_or(|date| date > view.date()), Status::DateInPast)?;
    open(view, asset, Lifecycle { record_date: next, ..lifecycle }, rate, per, retire_ppm)
}

/// The last checks and the effect of a `declare` or a `coupon`, which saves `lifecycle` with the event. It gives the pot.
pub(super) fn open(
    view: &mut impl View,
    asset: AssetId,
    mut lifecycle: Lifecycle,
    rate: Amount,
    per: RateUnits,
    retire_ppm: u32,
) -> Result<Amount, Status> {
    let (record, Security { issuer, cash, .. }) = security(view, asset)?;
    let entitled = record.supply - view.balance(issuer, asset);
    let number = entitlements::next_event(view, asset);
    let mut event = Event { number, rate, retire_ppm, entitled, pot: Amount(0) };
    event.pot = event.pay(entitled, per)?;
    ensure_available(view, issuer, cash, event.pot)?;

    reserve(view, issuer, cash, event.pot);
    lifecycle.event = (entitled.0 > 0).then_some(event);
    lifecycle.save(view, asset);
    if lifecycle.event.is_some() && per != RateUnits::default() {
        per.store(view, asset);
    }
    Ok(event.pot)
}

pub(super) fn pay_holders(
    view: &mut impl View,
    by: BrokerId,
    asset: AssetId,
    first: AccountId,
    count: u32,
) -> Result<Done, Status> {
    let (Security { issuer, cash, .. }, mut lifecycle) = as_agent(view, asset, by)?;
    let mut event = lifecycle.event.ok_or(Status::NotDue)?;
    let per = RateUnits::read(view, asset);

    let paid_before =
        entitlements::mark_paid(view, asset, event.number, first..=AccountId(first.0 + (count - 1)));
    let mut paid_before = paid_before.iter().peekable();
    let (mut postings, mut paid) = (Postings::default(), Amount(0));
    for account in first.range(count).filter(|&account| account != issuer) {
        while paid_before.next_if(|range| *range.end() < account).is_some() {}
        let kept = Entitlement::read(view, (account, asset));
        let quantity = match kept {
            Some(Entitlement(quantity)) => quantity,
            None if paid_before.peek().is_some_and(|range| range.contains(&account)) => continue,
            None => view.balance(account, asset),
        };
        if quantity.0 == 0 {
            continue;
        }
        let called = event.called(quantity);
        if is_passed_over(view, account, asset, called) {
            // It now lies in a paid range, so only a row keeps it entitled.
            Entitlement(quantity).store(view, (account, asset));
            continue;
        }
        if kept.is_some() {
            Entitlement::remove(view, (account, asset));
        }
        let amount = event.pay(quantity, per.unwrap_or_default()).expect("no payment is more than the pot");
        postings.transfer(view, LegKind::Payout, Leg { from: issuer, to: account, asset: cash, amount });
        postings.retire(view, account, asset, called);
        event.entitled -= quantity;
        paid += amount;
    }

    let is_over = event.entitled.0 == 0;
    unreserve(view, issuer, cash, if is_over { event.pot } else { paid });
    event.pot -= paid;
    lifecycle.event = (!is_over).then_some(event);
    lifecycle.save(view, asset);
    if is_over {
        entitlements::discard(view, asset, event.number);
        if per.is_some() {
            RateUnits::remove(view, asset);
        }
    }
    entitlements::collect_garbage(view);
    Ok(Done::with_legs(paid, postings.finish(view, asset)))
}
