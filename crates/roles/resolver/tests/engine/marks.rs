//! Prices that change just before the trades whose rules read them.

use keelhaul_clearing::{Amount, BrokerId, Operation, Price, RuleId, Transaction};
use keelhaul_rules::Module;
use keelhaul_workload::Params;

use crate::venue;

#[test]
fn rules_that_read_another_assets_price_stay_on_the_executors_after_their_first_stale_read() {
    let (mut rig, workload) = venue(Params { param: Some(20), ..Params::named("close", 2000, 2) }, 4);
    let trades = Vec::from_iter(workload.traffic().filter(|it| it.operation.name() == "trade").take(2000));
    let asset_of = |trade: &Transaction| trade.movements()[0].asset();
    let bond = asset_of(&trades[0]);
    let other = trades.iter().map(asset_of).find(|&asset| asset != bond).unwrap();
    let wasm = wat::parse_str(
        r#"(module (import "keelhaul" "price" (func (param i64) (result i64))) (memory 1)
           (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (call 0 (local.get 6))))"#,
    );
    let by_venue = |operation| Transaction { by: BrokerId::VENUE, operation };
    let (rule, module) = (RuleId(777), Box::new(Module::new(wasm.unwrap().into())));
    let set_up =
        [Operation::InstallRule { rule, module }, Operation::set_rule(bond, rule, Amount(other.0.into()))];
    rig.send(set_up.map(by_venue), 1);
    let [first, second] = [1, 1000].map(|least_price| {
        let marked = trades.iter().filter(|it| asset_of(it) == bond).cycle().zip(least_price..).take(200);
        let mark = |price| by_venue(Operation::SetPrice { asset: other, price: Price(price) });
        rig.send(marked.flat_map(|(trade, price)| [mark(price), trade.clone()]), 20);
        rig.check();
        [rig.total("reruns_record_total"), rig.total("traces_validated_total")]
    });
    assert!(first[0] > 0 && second[0] == first[0] && second[1] > first[1] + 100, "{first:?} {second:?}");
}
