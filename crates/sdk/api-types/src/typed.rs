//! Transactions and assets, as the API's typed messages.

use keelhaul_clearing::{
    Asset, AssetId, Date, FeatureLevel, Lifecycle, Movement, Note, Operation, Transaction, json,
};

use crate as rpc;

/// A transaction, with every optional field stated.
pub fn transaction(transaction: &Transaction) -> rpc::Transaction {
    noted_transaction(transaction, Note::None)
}

/// Converts a movement to the `operation` of a message in this module. The compiler holds each list to both types.
macro_rules! movement {
    ($module:ident, $movement:expr) => {
        movement!($module, $movement,
            Transfer { from, to, asset, amount }
            Sweep { from, to, asset, keep }
            Trade { buyer, seller, asset, quantity, price }
            Subscribe { account, asset, cash_amount }
            Redeem { account, asset, units }
        )
    };
    ($module:ident, $movement:expr, $($kind:ident { $($field:ident),* })*) => {
        match $movement {
            $(Movement::$kind { $($field),* } => rpc::$module::Operation::$kind(rpc::$kind { $($field: $field.0),* }),)*
        }
    };
}

/// The same, with its `reference` and `memo`.
pub fn noted_transaction(transaction: &Transaction, note: Note<&str>) -> rpc::Transaction {
    let operation = match &transaction.operation {
        Operation::Move(only) => movement!(transaction, only),
        Operation::Atomic(members) => {
            let typed = |member: &Movement| rpc::Movement { operation: Some(movement!(movement, member)) };
            rpc::transaction::Operation::Atomic(rpc::Atomic { txs: members.iter().map(typed).collect() })
        }
        _ => operation_by_json(transaction),
    };
    let [reference, memo] = [note.reference(), note.memo()].map(|text| text.map(String::from));
    rpc::Transaction { by: Some(transaction.by.0.into()), reference, memo, operation: Some(operation) }
}

/// JSON gives the fields by name, so this needs no list of operations. It is too slow for what feeds are full of.
fn operation_by_json(transaction: &Transaction) -> rpc::transaction::Operation {
    let mut text = Vec::with_capacity(256);
    json::write_quoted(transaction, Note::None, &mut text);
    serde_json::from_slice(&text).expect("transactions.proto has every operation")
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

#[test]
fn a_movement_alone_or_in_a_group_is_typed_as_its_json_says() {
    let texts = [
        r#"{"op":"transfer","from":1,"to":2,"asset":3,"amount":4}"#,
        r#"{"op":"sweep","from":1,"to":2,"asset":3,"keep":4}"#,
        r#"{"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":4,"price":5}"#,
        r#"{"op":"subscribe","account":1,"asset":2,"cash_amount":3}"#,
        r#"{"op":"redeem","account":1,"asset":2,"units":3}"#,
    ];
    let group = format!(r#"{{"op":"atomic","txs":[{}]}}"#, texts.join(","));
    for text in texts.into_iter().chain([&*group]) {
        let draft: json::Draft = serde_json::from_str(text).unwrap();
        let read = draft.unchecked(Some(keelhaul_clearing::BrokerId(7))).unwrap();
        assert_eq!(transaction(&read).operation, Some(operation_by_json(&read)), "{text}");
    }
}
