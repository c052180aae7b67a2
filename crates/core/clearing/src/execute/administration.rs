//! The operations that have no legs: the venue's, and `set_authority`.

use crate::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Listing, Operation, RuleId, Status,
    View, Write, pricing, transaction::ensure,
};

pub(super) fn administer(operation: &Operation, by: BrokerId, view: &mut impl View) -> Result<(), Status> {
    let open_to_brokers = matches!(operation, Operation::SetAuthority { .. });
    ensure(by == BrokerId::VENUE || open_to_brokers, Status::NotPermitted)?;

    let write = match *operation {
        Operation::SetAuthority { account, broker, allowed, band_bps, limit } => {
            let carrier = opened(view, account)?.broker;
            ensure(by == carrier || by == BrokerId::VENUE, Status::NotPermitted)?;
            let record = allowed.then(|| Box::new(Authority::new(band_bps, limit)));
            Write::Authority { account, broker, record }
        }
        Operation::OpenAccounts { first, count, broker, class } => {
            ensure(first.range(count).all(|account| view.account(account).is_none()), Status::AlreadyExists)?;
            Write::Accounts { first, count, record: Account { broker, class, frozen: false } }
        }
        Operation::ListAsset { asset, ref listing } => list_asset(view, asset, listing)?,
        Operation::Issue { asset, first, count, amount } => return issue(view, asset, first, count, amount),
        Operation::Retire { asset, account, amount } => return retire(view, asset, account, amount),
        Operation::SetPrice { asset, price } => {
            let mut record = listed(view, asset)?;
            record.listing.security.as_mut().ok_or(Status::WrongKind)?.price = price;
            Write::Asset { asset, record }
        }
        Operation::SetDate { date } => {
            ensure(date >= view.date(), Status::DateInPast)?;
            let limit = u32::from(view.date_limit());
            ensure(limit == 0 || date.0 - view.date().0 <= limit, Status::DateTooFar)?;
            Write::Date(date)
        }
        Operation::SetDateLimit { days } => Write::DateLimit(days),
        Operation::SetFeatureLevel { level } => {
            // Whether this release knows the level must not matter here, or two releases would give two results.
            ensure(level > view.feature_level(), Status::AlreadyExists)?;
            Write::FeatureLevel(level)
        }
        Operation::SetFrozen { account, frozen } => {
            Write::Accounts { first: account, count: 1, record: Account { frozen, ..opened(view, account)? } }
        }
        Operation::InstallRule { rule, ref module } => {
            ensure(view.rule(rule).is_none(), Status::AlreadyExists)?;
            Write::Rule { rule, module: module.clone() }
        }
        Operation::SetRule { asset, rule, param, cost_max, charge_max } => {
            let record = listed(view, asset)?;
            ensure(record.listing.security.is_some(), Status::WrongKind)?;
            ensure(rule == RuleId::NONE || view.rule(rule).is_some(), Status::UnknownRule)?;
            Write::Asset { asset, record: Box::new(Asset { rule, param, cost_max, charge_max, ..*record }) }
        }
        Operation::Move(_) | Operation::Atomic(_) => unreachable!("movements are settled, not administered"),
    };
    view.write(write);
    Ok(())
}

fn list_asset(view: &impl View, asset: AssetId, listing: &Listing) -> Result<Write, Status> {
    ensure(view.asset(asset).is_none(), Status::AlreadyExists)?;
    if let Some(security) = listing.security {
        ensure(listed(view, security.cash)?.listing.security.is_none(), Status::WrongKind)?;
        opened(view, security.issuer)?;
    }
    Ok(Write::Asset { asset, record: Box::new(Asset::new(listing.clone())) })
}

fn issue(
    view: &mut impl View,
    asset: AssetId,
    first: AccountId,
    count: u32,
    amount: Amount,
) -> Result<(), Status> {
    let mut record = listed(view, asset)?;
    ensure(first.range(count).all(|account| view.account(account).is_some()), Status::UnknownAccount)?;
    record.supply = pricing::narrow(u128::from(record.supply.0) + u128::from(count) * u128::from(amount.0))?;
    view.write(Write::Asset { asset, record });
    view.write(Write::Credit { first, count, asset, amount });
    Ok(())
}

fn retire(view: &mut impl View, asset: AssetId, account: AccountId, amount: Amount) -> Result<(), Status> {
    let mut record = listed(view, asset)?;
    opened(view, account)?;
    let left = view.balance(account, asset).0.checked_sub(amount.0).ok_or(Status::InsufficientFunds)?;
    record.supply.0 -= amount.0;
    view.write(Write::Asset { asset, record });
    view.write(Write::Balance { account, asset, amount: Amount(left) });
    Ok(())
}

/// A copy of an asset's record, to change and write back.
fn listed(view: &impl View, asset: AssetId) -> Result<Box<Asset>, Status> {
    view.asset(asset).cloned().map(Box::new).ok_or(Status::UnknownAsset)
}

fn opened(view: &impl View, account: AccountId) -> Result<Account, Status> {
    view.account(account).ok_or(Status::UnknownAccount)
}
