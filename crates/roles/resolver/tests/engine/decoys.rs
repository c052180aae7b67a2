//! A broker that tries to mislead speculation, so that expensive calls fall on the resolvers' own threads.

use keelhaul_clearing::{AccountId, Amount, BrokerId, Movement, Operation, Status, Transaction};
use keelhaul_workload::Params;

use crate::{rig::Rig, set_up};

const MARKET_MAKER: AccountId = AccountId(1);
/// The rule denies a trade that would take a retail client to this much, and does so at almost no cost.
const HOLDING_LIMIT: u64 = 100_000_000_000;

/// A venue with the usual threshold for sending a rule away, and a maker of one client's purchases of one bond.
fn venue() -> (Rig, impl Fn(u64) -> Transaction) {
    let rig = Rig::with(2, 4, |settings| *settings = Default::default());
    let (mut rig, workload) = set_up(rig, Params::named("close", 2000, 2));
    let is_purchase = |it: &Transaction| {
        it.by != BrokerId::VENUE
            && matches!(it.operation, Operation::Move(Movement::Trade { seller: MARKET_MAKER, .. }))
    };
    let usual = workload.traffic().find(is_purchase).unwrap();
    let Operation::Move(Movement::Trade { buyer, seller, asset, price, .. }) = usual.operation else {
        unreachable!()
    };
    let purchase = move |quantity| Transaction {
        by: usual.by,
        operation: Operation::Move(Movement::Trade {
            buyer,
            seller,
            asset,
            quantity: Amount(quantity),
            price,
        }),
    };
    rig.send((0..20).map(|_| purchase(100)), 5);
    rig.check();
    (rig, purchase)
}

#[test]
fn a_trade_that_will_fail_misleads_no_executor_about_those_after_it() {
    let (mut rig, purchase) = venue();
    let before = rig.total("rule_cost_in_place_total");
    // The buyer cannot pay for the first. An executor that thought otherwise would deny the others.
    let round = || [HOLDING_LIMIT - 1_000_000_000].into_iter().chain([1_000_000_000; 15]).map(&purchase);
    rig.send((0..50).flat_map(|_| round()), 16);
    assert!(rig.check().iter().rev().take(16).all(|outcome| outcome.status == Status::InsufficientFunds));
    assert_eq!(rig.total("rule_cost_in_place_total"), before);
}

#[test]
fn cheap_calls_do_not_make_the_expensive_ones_after_them_look_cheap() {
    let (mut rig, purchase) = venue();
    rig.send((0..200).map(|_| purchase(HOLDING_LIMIT)), 20);
    assert_eq!(rig.check().last().unwrap().status, Status::RuleDenied);
    let before = rig.total("rule_cost_in_place_total");
    rig.send((0..500).map(|_| purchase(100)), 500);
    rig.check();
    assert_eq!(rig.total("rule_cost_in_place_total"), before);
}
