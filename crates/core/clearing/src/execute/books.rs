//! The checks and the bookkeeping that several operations share.

use crate::{
    Account, AccountId, Amount, Asset, AssetId, BrokerId, Leg, LegKind, Lifecycle, OpenItems, Record,
    Reserved, Security, SettledLeg, Status, View, Write, transaction::ensure,
};

#[inline]
pub(super) fn opened(view: &impl View, account: AccountId) -> Result<Account, Status> {
    view.account(account).ok_or(Status::UnknownAccount)
}

#[inline]
pub(super) fn listed(view: &impl View, asset: AssetId) -> Result<&Asset, Status> {
    view.asset(asset).ok_or(Status::UnknownAsset)
}

/// The record and the terms of a bond or a fund.
pub(super) fn security(view: &impl View, asset: AssetId) -> Result<(&Asset, Security), Status> {
    let record = listed(view, asset)?;
    Ok((record, record.listing.security.ok_or(Status::WrongKind)?))
}

/// The first checks of events and cycles: the asset is a bond or a fund, and `by` is its agent.
pub(super) fn as_agent(
    view: &impl View,
    asset: AssetId,
    by: BrokerId,
) -> Result<(Security, Lifecycle), Status> {
    let (_, terms) = security(view, asset)?;
    let issuer = opened(view, terms.issuer)?;
    ensure(by.is_agent_of(issuer), Status::NotPermitted)?;
    Ok((terms, Lifecycle::of(view, asset)))
}

/// Step 4 of a movement: no named account is frozen, and the asset is not suspended.
pub(super) fn ensure_movable(
    view: &impl View,
    asset: AssetId,
    named: &[Account],
) -> Result<Lifecycle, Status> {
    ensure(named.iter().all(|account| !account.frozen), Status::Frozen)?;
    let lifecycle = Lifecycle::of(view, asset);
    ensure(!lifecycle.is_suspended(listed(view, asset)?, view.date()), Status::Suspended)?;
    Ok(lifecycle)
}

/// The part of a balance that is not reserved. A speculating view may show less than is reserved.
#[inline]
pub(super) fn available(view: &impl View, account: AccountId, asset: AssetId) -> Amount {
    Amount(view.balance(account, asset).0.saturating_sub(Reserved::of(view, account, asset).0))
}

pub(super) fn ensure_available(
    view: &impl View,
    account: AccountId,
    asset: AssetId,
    amount: Amount,
) -> Result<(), Status> {
    ensure(available(view, account, asset) >= amount, Status::InsufficientFunds)
}

/// Reserves an amount, which must be available.
pub(super) fn reserve(view: &mut impl View, account: AccountId, asset: AssetId, amount: Amount) {
    if amount.0 > 0 {
        Reserved(Reserved::of(view, account, asset) + amount).store(view, (account, asset));
    }
}

/// Makes a reserved amount available again.
pub(super) fn unreserve(view: &mut impl View, account: AccountId, asset: AssetId, amount: Amount) {
    if amount.0 > 0 {
        let left = Reserved::of(view, account, asset) - amount;
        Reserved(left).store_unless(left.0 == 0, view, (account, asset));
    }
}

/// Checks that a broker may make one more reservation, instruction or order.
pub(super) fn ensure_room(view: &impl View, by: BrokerId) -> Result<(), Status> {
    ensure(by == BrokerId::VENUE || view.has_room(by), Status::OverLimit)
}

/// Counts what a broker has made, or what has been removed of that.
pub(super) fn count_open(view: &mut impl View, maker: BrokerId, change: i64) {
    if maker != BrokerId::VENUE {
        view.count_open(maker, change);
    }
}

impl OpenItems {
    pub(crate) fn update(view: &mut impl View, broker: BrokerId, change: impl FnOnce(&mut Self)) {
        let mut items = Self::read(view, broker).unwrap_or_default();
        change(&mut items);
        items.store_unless(items == Self::default(), view, broker);
    }
}

/// Changes the record of a listed asset.
pub(super) fn update_asset(view: &mut impl View, asset: AssetId, change: impl FnOnce(&mut Asset)) {
    let mut record = Box::new(view.asset(asset).expect("the asset was checked").clone());
    change(&mut record);
    view.write(Write::Asset { asset, record });
}

/// Applies legs that are known to be covered, and lists them. Those of 0 are left out.
#[derive(Default)]
pub(super) struct Postings {
    legs: Vec<SettledLeg>,
    issued: Amount,
    retired: Amount,
}

impl Postings {
    pub fn transfer(&mut self, view: &mut impl View, kind: LegKind, leg: Leg) {
        if let Some(settled) = leg.settled(kind) {
            assert!(view.try_leg(leg), "what is reserved or available is there");
            self.legs.push(settled);
        }
    }

    pub fn issue(&mut self, view: &mut impl View, account: AccountId, asset: AssetId, amount: Amount) {
        if amount.0 > 0 {
            view.write(Write::Balance { account, asset, amount: view.balance(account, asset) + amount });
            self.issued += amount;
            self.legs.push(SettledLeg { kind: LegKind::Issue, from: None, to: Some(account), asset, amount });
        }
    }

    pub fn retire(&mut self, view: &mut impl View, account: AccountId, asset: AssetId, amount: Amount) {
        if amount.0 > 0 {
            view.write(Write::Balance { account, asset, amount: view.balance(account, asset) - amount });
            self.retired += amount;
            self.legs.push(SettledLeg {
                kind: LegKind::Retire,
                from: Some(account),
                to: None,
                asset,
                amount,
            });
        }
    }

    /// Updates the supply of the one asset that was issued or retired, and gives the legs.
    pub fn finish(self, view: &mut impl View, asset: AssetId) -> Vec<SettledLeg> {
        if self.issued != self.retired {
            update_asset(view, asset, |record| record.supply = record.supply + self.issued - self.retired);
        }
        self.legs
    }
}
