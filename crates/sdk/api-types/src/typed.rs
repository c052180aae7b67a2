//! Transactions and assets, as the API's typed messages.

use keelhaul_clearing::{Asset, AssetId, Date, FeatureLevel, Lifecycle, Note, Transaction, json};

use crate as rpc;

/// A transaction, with every optional field stated. Its JSON gives the fields by name, so no operation is listed here.
pub fn transaction(transaction: &Transaction) -> rpc::Transaction {
    noted_transaction(transaction, Note::None)
}

/// The same, with its `reference` and `memo`.
pub fn noted_transaction(transaction: &Transaction, note: Note<&str>) -> rpc::Transaction {
    let mut text = Vec::with_capacity(256);
    json::write_quoted(transaction, Note::None, &mut text);
    let operation = serde_json::from_slice(&text).expect("transactions.proto has every operation");
    let [reference, memo] = [note.reference(), note.memo()].map(|text| text.map(String::from));
    rpc::Transaction { by: Some(transaction.by.0.into()), reference, memo, operation: Some(operation) }
}

/// An asset's terms, mark, supply and rule, and what the feature level adds to those, on a business date.
pub fn asset_record(
    (asset, record, lifecycle): &(AssetId, Asset, Lifecycle),
    date: Date,
    level: FeatureLevel,
) -> rpc::AssetRecord {
    let security = record.listing.security;
    let (has_rule, coupon) = (security.is_some(), security.and_then(|it| it.coupon));
    let lifecycle = (has_rule && level >= FeatureLevel::SECOND).then_some(lifecycle);
    let has_level_4 = level >= FeatureLevel::FOURTH;
    let accrual = coupon.and(lifecycle).map(|it| it.accrual);
    rpc::AssetRecord {
        asset: asset.0,
        symbol: record.listing.symbol.0.to_string(),
        kind: record.listing.kind().to_owned(),
        supply: record.supply.0,
        cash: security.map(|it| it.cash.0),
        issuer: security.map(|it| it.issuer.0),
        price: security.map(|it| it.price.0),
        band_bps: security.map(|it| it.band_bps.into()),
        fee_bps: security.map(|it| it.fee_bps.into()),
        rule: has_rule.then_some(record.rule.0),
        param: has_rule.then_some(record.param.0),
        cost_max: has_rule.then_some(record.cost_max),
        charge_max: has_rule.then_some(record.charge_max.0),
        coupon_bps: coupon.map(|it| it.rate_bps.into()),
        frequency: coupon.map(|it| it.frequency.into()),
        maturity: coupon.map(|it| it.maturity.to_string()),
        end_of_month: coupon.map(|it| it.end_of_month),
        dated: coupon.and_then(|it| it.dated).map(|date| date.to_string()),
        day_count: coupon.map(|it| <&str>::from(it.day_count).to_owned()),
        coupon_hundredths: accrual.map(|it| it.coupon_hundredths.into()),
        first_coupon: accrual.and_then(|it| it.first_coupon).map(|date| date.to_string()),
        suspended: lifecycle.map(|it| it.is_suspended(record, date)),
        forward: lifecycle.map(|it| it.forward),
        record_date: lifecycle.and_then(|it| it.record_date).map(|date| date.to_string()),
        paying: lifecycle.map(|it| it.event.is_some()),
        cycle: lifecycle
            .filter(|it| it.closed.is_some())
            .map(|it| if it.strike.is_some() { "struck" } else { "closed" }.to_owned()),
        decimals: record.decimals.map(u32::from),
        tolerance: (has_level_4 && security.is_none()).then_some(record.tolerance.0),
        tracked: (has_level_4 && coupon.is_some()).then_some(record.tracking.is_some()),
        due: record.due().map(|date| date.to_string()),
        cycles: Vec::new(),
    }
}
