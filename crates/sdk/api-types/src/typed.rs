//! Transactions and assets, as the API's typed messages.

use keelhaul_clearing::{Asset, AssetId, Date, Item, Lifecycle, Listing, Movement, Operation, Transaction};

use crate::{self as rpc, movement::Operation as Moving, transaction::Operation as Typed};

/// A transaction, with every optional field stated.
pub fn transaction(transaction: &Transaction) -> rpc::Transaction {
    let operation = match transaction.operation {
        Operation::Move(single) => match movement(single) {
            Moving::Transfer(it) => Typed::Transfer(it),
            Moving::Sweep(it) => Typed::Sweep(it),
            Moving::Trade(it) => Typed::Trade(it),
            Moving::Subscribe(it) => Typed::Subscribe(it),
            Moving::Redeem(it) => Typed::Redeem(it),
        },
        Operation::Atomic(ref members) => {
            let txs = members.iter().map(|&member| rpc::Movement { operation: Some(movement(member)) });
            Typed::Atomic(rpc::Atomic { txs: txs.collect() })
        }
        Operation::SetAuthority { account, broker, allowed, band_bps, limit } => {
            Typed::SetAuthority(rpc::SetAuthority {
                account: account.0,
                broker: broker.0.into(),
                allowed,
                band_bps: Some(band_bps.into()),
                limit: limit.map(|limit| limit.0),
            })
        }
        Operation::OpenAccounts { first, count, broker, class } => Typed::OpenAccounts(rpc::OpenAccounts {
            first: first.0,
            count: Some(count),
            broker: broker.0.into(),
            class: Some(class.into()),
        }),
        Operation::ListAsset { asset, ref listing } => Typed::ListAsset(list_asset(asset, listing)),
        Operation::Issue { asset, first, count, amount } => {
            Typed::Issue(rpc::Issue { asset: asset.0, first: first.0, count: Some(count), amount: amount.0 })
        }
        Operation::Retire { asset, account, amount } => {
            Typed::Retire(rpc::Retire { asset: asset.0, account: account.0, amount: amount.0 })
        }
        Operation::SetPrice { asset, price } => {
            Typed::SetPrice(rpc::SetPrice { asset: asset.0, price: price.0 })
        }
        Operation::SetDate { date } => Typed::SetDate(rpc::SetDate { date: date.to_string() }),
        Operation::SetDateLimit { days } => Typed::SetDateLimit(rpc::SetDateLimit { days: days.into() }),
        Operation::SetFeatureLevel { level } => {
            Typed::SetFeatureLevel(rpc::SetFeatureLevel { level: level.0.into() })
        }
        Operation::SetFrozen { account, frozen } => {
            Typed::SetFrozen(rpc::SetFrozen { account: account.0, frozen })
        }
        Operation::InstallRule { rule, ref module } => {
            Typed::InstallRule(rpc::InstallRule { rule: rule.0, wasm: module.wasm().clone() })
        }
        Operation::SetRule { asset, rule, param, cost_max, charge_max } => Typed::SetRule(rpc::SetRule {
            asset: asset.0,
            rule: rule.0,
            param: Some(param.0),
            cost_max: Some(cost_max),
            charge_max: Some(charge_max.0),
        }),
        Operation::ListBond { asset, ref listing, accrual } => Typed::ListAsset(rpc::ListAsset {
            coupon_hundredths: Some(accrual.coupon_hundredths.into()),
            first_coupon: accrual.first_coupon.map(|date| date.to_string()),
            ..list_asset(asset, listing)
        }),
        Operation::SetAccount { account, broker, class } => Typed::SetAccount(rpc::SetAccount {
            account: account.0,
            broker: broker.map(|broker| broker.0.into()),
            class: class.map(u32::from),
        }),
        Operation::SetAsset { asset, suspended, forward } => {
            Typed::SetAsset(rpc::SetAsset { asset: asset.0, suspended, forward })
        }
        Operation::SetOpenLimit { broker, limit } => {
            Typed::SetOpenLimit(rpc::SetOpenLimit { broker: broker.0.into(), limit: limit.0 })
        }
        Operation::Reserve { account, reference, ref pledge } => Typed::Reserve(rpc::Reserve {
            account: account.0,
            r#ref: reference.0,
            to: pledge.to.0,
            asset: pledge.asset.0,
            amount: pledge.amount.0,
            until: pledge.until.map(|date| date.to_string()),
        }),
        Operation::Release { account, reference, amount } => Typed::Release(rpc::Release {
            account: account.0,
            r#ref: reference.0,
            amount: amount.map(|it| it.0),
        }),
        Operation::Capture { account, reference, amount } => Typed::Capture(rpc::Capture {
            account: account.0,
            r#ref: reference.0,
            amount: amount.map(|it| it.0),
        }),
        Operation::Instruct { id, ref deal, held } => Typed::Instruct(rpc::Instruct {
            seller: id.seller.0,
            buyer: id.buyer.0,
            r#ref: id.reference.0,
            asset: deal.asset.0,
            quantity: deal.quantity.0,
            cash_amount: Some(deal.cash_amount.0),
            settle_date: deal.settle_date.to_string(),
            partial: Some(deal.partial),
            held: Some(held),
        }),
        Operation::SetHold { id, held } => Typed::SetHold(rpc::SetHold {
            seller: id.seller.0,
            buyer: id.buyer.0,
            r#ref: id.reference.0,
            held,
        }),
        Operation::Cancel { id } => {
            Typed::Cancel(rpc::Cancel { seller: id.seller.0, buyer: id.buyer.0, r#ref: id.reference.0 })
        }
        Operation::Settle { ref items } => {
            Typed::Settle(rpc::Settle { items: items.iter().map(settle_item).collect() })
        }
        Operation::Announce { asset, record_date } => Typed::Announce(rpc::Announce {
            asset: asset.0,
            record_date: record_date.map(|date| date.to_string()),
        }),
        Operation::Declare { asset, rate, retire_ppm, next }
        | Operation::DeclarePer { asset, rate, retire_ppm, next, .. } => Typed::Declare(rpc::Declare {
            asset: asset.0,
            rate: rate.0,
            per: if let Operation::DeclarePer { per, .. } = transaction.operation {
                Some(per.0)
            } else {
                None
            },
            retire_ppm: Some(retire_ppm),
            next: next.map(|date| date.to_string()),
        }),
        Operation::PayHolders { asset, first, count } => {
            Typed::PayHolders(rpc::PayHolders { asset: asset.0, first: first.0, count: Some(count) })
        }
        Operation::Order { account, asset, cash_amount, units } => Typed::Order(rpc::Order {
            account: account.0,
            asset: asset.0,
            cash_amount: Some(cash_amount.0),
            units: Some(units.0),
        }),
        Operation::WithdrawOrder { account, asset, closed } => Typed::WithdrawOrder(rpc::WithdrawOrder {
            account: account.0,
            asset: asset.0,
            closed: Some(closed),
        }),
        Operation::CutOff { asset } => Typed::CutOff(rpc::CutOff { asset: asset.0 }),
        Operation::Strike { asset, price, fill_ppm } => {
            Typed::Strike(rpc::Strike { asset: asset.0, price: price.0, fill_ppm: Some(fill_ppm) })
        }
        Operation::FillOrders { asset, first, count } => {
            Typed::FillOrders(rpc::FillOrders { asset: asset.0, first: first.0, count: Some(count) })
        }
    };
    rpc::Transaction { by: Some(transaction.by.0.into()), operation: Some(operation) }
}

fn settle_item(&Item { id, quantity }: &Item) -> rpc::SettleItem {
    rpc::SettleItem {
        seller: id.seller.0,
        buyer: id.buyer.0,
        r#ref: id.reference.0,
        quantity: quantity.map(|it| it.0),
    }
}

fn movement(movement: Movement) -> Moving {
    let asset = movement.asset().0;
    match movement {
        Movement::Transfer { from, to, amount, .. } => {
            Moving::Transfer(rpc::Transfer { from: from.0, to: to.0, asset, amount: amount.0 })
        }
        Movement::Sweep { from, to, keep, .. } => {
            Moving::Sweep(rpc::Sweep { from: from.0, to: to.0, asset, keep: keep.0 })
        }
        Movement::Trade { buyer, seller, quantity, price, .. } => Moving::Trade(rpc::Trade {
            buyer: buyer.0,
            seller: seller.0,
            asset,
            quantity: quantity.0,
            price: price.0,
        }),
        Movement::Subscribe { account, cash_amount, .. } => {
            Moving::Subscribe(rpc::Subscribe { account: account.0, asset, cash_amount: cash_amount.0 })
        }
        Movement::Redeem { account, units, .. } => {
            Moving::Redeem(rpc::Redeem { account: account.0, asset, units: units.0 })
        }
    }
}

fn list_asset(asset: AssetId, listing @ Listing { symbol, security }: &Listing) -> rpc::ListAsset {
    let coupon = security.and_then(|security| security.coupon);
    rpc::ListAsset {
        asset: asset.0,
        symbol: symbol.0.to_string(),
        kind: listing.kind().to_owned(),
        cash: security.map(|it| it.cash.0),
        issuer: security.map(|it| it.issuer.0),
        price: security.map(|it| it.price.0),
        band_bps: security.map(|it| it.band_bps.into()),
        fee_bps: security.map(|it| it.fee_bps.into()),
        coupon_bps: coupon.map(|it| it.rate_bps.into()),
        frequency: coupon.map(|it| it.frequency.into()),
        maturity: coupon.map(|it| it.maturity.to_string()),
        end_of_month: coupon.map(|it| it.end_of_month),
        dated: coupon.and_then(|it| it.dated).map(|date| date.to_string()),
        day_count: coupon.map(|it| <&str>::from(it.day_count).to_owned()),
        coupon_hundredths: None,
        first_coupon: None,
    }
}

/// An asset's terms, mark, supply and rule, and from level 2 on its lifecycle on a business date.
pub fn asset_record(
    (asset, record, lifecycle): (AssetId, Asset, Option<(Lifecycle, Date)>),
) -> rpc::AssetRecord {
    let listed = list_asset(asset, &record.listing);
    let has_rule = record.listing.security.is_some();
    let (lifecycle, date) = lifecycle.filter(|_| has_rule).unzip();
    let accrual = listed.coupon_bps.and(lifecycle).map(|it| it.accrual);
    rpc::AssetRecord {
        asset: asset.0,
        symbol: listed.symbol,
        kind: listed.kind,
        supply: record.supply.0,
        cash: listed.cash,
        issuer: listed.issuer,
        price: listed.price,
        band_bps: listed.band_bps,
        fee_bps: listed.fee_bps,
        rule: has_rule.then_some(record.rule.0),
        param: has_rule.then_some(record.param.0),
        cost_max: has_rule.then_some(record.cost_max),
        charge_max: has_rule.then_some(record.charge_max.0),
        coupon_bps: listed.coupon_bps,
        frequency: listed.frequency,
        maturity: listed.maturity,
        end_of_month: listed.end_of_month,
        dated: listed.dated,
        day_count: listed.day_count,
        coupon_hundredths: accrual.map(|it| it.coupon_hundredths.into()),
        first_coupon: accrual.and_then(|it| it.first_coupon).map(|date| date.to_string()),
        suspended: lifecycle.zip(date).map(|(it, date)| it.is_suspended(date)),
        forward: lifecycle.map(|it| it.forward),
        record_date: lifecycle.and_then(|it| it.record_date).map(|date| date.to_string()),
        paying: lifecycle.map(|it| it.event.is_some()),
        cycle: lifecycle
            .filter(|it| it.closed.is_some())
            .map(|it| if it.strike.is_some() { "struck" } else { "closed" }.to_owned()),
    }
}
