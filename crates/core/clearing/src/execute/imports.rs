//! What a rule can learn of the state.

use keelhaul_rules::HostCall;

use crate::{AccountId, Amount, AssetId, View};

/// What an import gives. Whatever does not exist, or lacks the field, gives 0.
pub fn answer(view: &impl View, host_call: HostCall) -> i64 {
    known_answer(view, host_call).unwrap_or(0)
}

fn known_answer(view: &impl View, host_call: HostCall) -> Option<i64> {
    let account_id = |account: i64| u32::try_from(account).ok().map(AccountId);
    let asset_id = |asset: i64| u32::try_from(asset).ok().map(AssetId);
    let security = |asset| view.asset(asset_id(asset)?)?.listing.security;
    Some(match host_call {
        HostCall::Balance { account, asset } => {
            view.balance(account_id(account)?, asset_id(asset)?).0.cast_signed()
        }
        HostCall::Holds { account, asset, amount } => {
            let (account, asset) = (account_id(account)?, asset_id(asset)?);
            if amount > 0 {
                view.holds(account, asset, Amount(amount.cast_unsigned())).into()
            } else {
                (view.asset(asset).is_some() && view.account(account).is_some()).into()
            }
        }
        HostCall::Class { account } => view.account(account_id(account)?)?.class.into(),
        HostCall::Price { asset } => security(asset)?.price.0.cast_signed(),
        HostCall::CouponBps { asset } => security(asset)?.coupon?.rate_bps.into(),
        HostCall::Frequency { asset } => security(asset)?.coupon?.frequency.into(),
        HostCall::CouponsLeft { asset } => security(asset)?.coupon?.coupons_left(view.date()).into(),
        HostCall::Date => view.date().0.into(),
    })
}
