//! What a request of each operation takes, when both it and the book are ten times as large.

use std::collections::BTreeSet;

use keelhaul_clearing::{Date, Packed, Status, Transaction, execute};
use keelhaul_rule_engine::Runner;
use keelhaul_state::Serial;

use super::{Changes, FIRST, Order, Overlay, Place, count_visits, parse, run};

const SET_UP: &str = r#"{"op":"set_date","date":"2030-01-01"}
    {"op":"set_feature_level","level":2}
    {"op":"open_accounts","first":1,"count":3,"broker":1}
    {"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}
    {"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1000000,"fee_bps":10}
    {"op":"list_asset","asset":3,"symbol":"G","kind":"fund","cash":1,"issuer":2,"price":1000000}
    {"op":"set_asset","asset":3,"forward":true}
    {"op":"issue","asset":1,"first":1,"count":3,"amount":1000000000000}
    {"op":"issue","asset":2,"first":1,"count":3,"amount":1000000000}
    {"op":"issue","asset":3,"first":2,"amount":1000000000}"#;

/// One request after another. A line stands for a transaction for each of many numbers: `#` is that number, `@` the next, and
/// `%` a later date each time. After `once` it stands for one transaction, and after `event` it counts only while fund 2 pays.
/// Account 1 comes to have all the assets, authorities, reservations and instructions.
const REQUESTS: &str = r##"
    "open_accounts","first":#,"broker":1
    "list_asset","asset":#,"symbol":"F#","kind":"fund","cash":1,"issuer":2,"price":1000000
    "list_asset","asset":@,"symbol":"B","kind":"bond","cash":1,"issuer":2,"price":1000000,"coupon_bps":500,"frequency":1,"maturity":"2050-01-02"
    "issue","asset":1,"first":#,"amount":1000000
    "issue","asset":2,"first":#,"amount":1000
    "issue","asset":#,"first":1,"count":2,"amount":1000
    "issue","asset":@,"first":1,"amount":1000
    once "set_feature_level","level":4
    "set_authority","account":1,"broker":#,"allowed":true
    "reserve","account":1,"ref":#,"to":3,"asset":2,"amount":10
    "instruct","seller":1,"buyer":3,"ref":#,"asset":2,"quantity":10,"cash_amount":10,"settle_date":"2030-01-01","partial":true
    "instruct","seller":#,"buyer":1,"ref":1,"asset":2,"quantity":10,"cash_amount":10,"settle_date":"2030-01-01"
    "order","account":#,"asset":3,"cash_amount":100
    event once "announce","asset":2,"record_date":"2030-01-01"
    event once "declare","asset":2,"rate":1000
    "issue","asset":2,"first":#,"amount":1000
    "retire","asset":2,"account":#,"amount":1
    "transfer","from":1,"to":#,"asset":2,"amount":1
    "transfer","from":1,"to":3,"asset":#,"amount":1
    "sweep","from":#,"to":1,"asset":2,"keep":900
    "trade","buyer":#,"seller":1,"asset":2,"quantity":10,"price":1000000
    "subscribe","account":#,"asset":2,"cash_amount":100
    "redeem","account":#,"asset":2,"units":10
    "atomic","txs":[{"op":"transfer","from":1,"to":#,"asset":2,"amount":2},{"op":"transfer","from":#,"to":3,"asset":2,"amount":1}]
    "release","account":1,"ref":#,"amount":1
    "set_hold","seller":1,"buyer":3,"ref":#,"held":false
    "settle","items":[{"seller":1,"buyer":3,"ref":#,"quantity":1},{"seller":#,"buyer":1,"ref":1}]
    event "pay_holders","asset":2,"first":#
    "capture","account":1,"ref":#
    "set_price","asset":#,"price":2000000
    "set_frozen","account":#,"frozen":false
    "set_account","account":#,"broker":2
    "set_open_limit","broker":#,"limit":1000000
    "set_date_limit","days":#
    "set_decimals","asset":#,"decimals":2
    "set_tolerance","asset":1,"amount":#
    "announce","asset":#,"record_date":"2030-01-01"
    "declare","asset":#,"rate":1000000
    "pay_holders","asset":#,"first":1,"count":3
    once "cut_off","asset":3
    "order","account":#,"asset":3,"cash_amount":100
    "withdraw_order","account":#,"asset":3
    once "strike","asset":3,"price":1000000
    "fill_orders","asset":3,"first":#,"count":2
    "set_asset","asset":#,"forward":true
    "order","account":1,"asset":#,"cash_amount":100
    "cut_off","asset":#
    "strike","asset":#,"price":1000000
    "fill_orders","asset":#,"first":1
    "track","asset":@,"due":"2030-01-02"
    once "set_date","date":"2030-01-02"
    "coupon","asset":@,"date":"2030-01-02"
    "install_rule","rule":#,"wasm":"AGFzbQEAAAABEQJgAX4BfmAHfn5+fn5+fgF+AhIBCGtlZWxoYXVsBWNsYXNzAAADAgEBBwkBBWNoZWNrAAEKGgEYACAEQg1RBEAACyACEABQBEBCfw8LIAYLAAsEbmFtZQEEAQABYw=="
    "set_rule","asset":#,"rule":#
    once "close_day","date":"2030-01-02"
    "set_date","date":"%"
    "cancel","seller":1,"buyer":3,"ref":#
    "set_authority","account":1,"broker":#,"allowed":false"##;

/// A new book, and each request with its line.
pub(crate) fn life(
    size: u32,
    order: Order,
    has_event: bool,
) -> (Serial, Vec<(&'static str, Vec<Transaction>)>) {
    let (mut serial, today) = (Serial::new(), "2030-01-02".parse::<Date>().unwrap());
    run(&mut serial, SET_UP.lines().map(str::to_owned));
    let lines = REQUESTS.trim().lines().map(str::trim).filter(|it| has_event || !it.starts_with("event"));
    let request = |line: &'static str| {
        let numbers = order.every_other(FIRST, if line.contains("once ") { 1 } else { size });
        let transaction = |(days, number): (u32, u32)| {
            let fields = line[line.find('"').unwrap()..].replace('#', &number.to_string());
            let fields = fields.replace('@', &(number + 1).to_string());
            parse(&format!(r#"{{"op":{}}}"#, fields.replace('%', &Date(today.0 + days).to_string())))
        };
        (line, (1..).zip(numbers).map(transaction).collect())
    };
    (serial, lines.map(request).collect())
}

const MEASURES: [&str; 6] = [
    "reads and writes",
    "rows in a dry run",
    "rows whole",
    "rows split",
    "bytes of details",
    "bytes of state",
];

fn measure(size: u32, order: Order, has_event: bool) -> Vec<(&'static str, [u64; 6])> {
    let ((mut serial, requests), mut leased_count) = (life(size, order, has_event), 0);
    let measured = Vec::from_iter(requests.into_iter().map(|(line, request)| {
        let before = serial.state().clone();
        let details = Packed::from_iter(request.iter().filter_map(|transaction| {
            let (outcome, detail) = serial.execute_in_detail(transaction);
            assert_eq!(outcome.status, Status::Ok, "{line}");
            detail
        }));
        let (mut view, mut runner) = (Overlay::new(&before, Changes::default()), Runner::new());
        request.iter().for_each(|transaction| _ = execute(transaction, &mut view, &mut runner));
        let [dry, whole, split] = [Place::DryRun, Place::Whole, Place::Split]
            .map(|place| count_visits(place, &before, &request, serial.state()));
        leased_count += split.1;
        let bytes = [details.bytes().len(), Packed::from_iter(serial.state().writes()).bytes().len()];
        (line, [view.work(), dry.0, whole.0, split.0, bytes[0] as u64, bytes[1] as u64])
    }));
    assert!(leased_count > 10 * size as usize, "the book was hardly split");
    measured
}

fn assert_all_linear(has_event: bool) {
    let mut faults = String::new();
    for order in Order::ALL {
        let [small, large] = [100, 1_000].map(|size| measure(size, order, has_event));
        for ((line, small), (_, large)) in small.into_iter().zip(large) {
            println!("{order:?}: {small:?}, then {large:?} for {line:.60}");
            for nth in (0..MEASURES.len()).filter(|&nth| large[nth] > 12 * small[nth]) {
                faults += &format!(
                    "{order:?}, {}: {}, then {} for {line}\n",
                    MEASURES[nth], small[nth], large[nth]
                );
            }
        }
    }
    assert!(faults.is_empty(), "these grow faster than their requests:\n{faults}");
}

#[test]
fn every_operation_takes_linear_work() {
    assert_all_linear(false);
}

#[test]
fn every_operation_takes_linear_work_during_an_event() {
    assert_all_linear(true);
}

#[test]
fn the_requests_whose_growth_is_counted_have_every_operation() {
    let table = include_str!("../../../../../core/clearing/src/operations/mod.rs");
    let rows = table.lines().map(str::trim).filter(|line| line.starts_with("0x") || line.starts_with('"'));
    let all = BTreeSet::from_iter(rows.filter_map(|row| row.split('"').nth(1)).chain(["atomic"]));
    let requests = life(1, Order::Ascending, false).1;
    assert_eq!(BTreeSet::from_iter(requests.iter().map(|(_, request)| request[0].operation.name())), all);
}

/// The state's root has an entitlement for each such account, so only a new feature level can keep a range instead.
#[test]
#[should_panic(expected = "an `issue` of the same size wrote")]
fn known_issue_an_issue_during_an_event_writes_no_more_for_a_longer_range() {
    let [short, long] = [100, 1_000].map(|count| {
        let (mut serial, _) = life(1, Order::Ascending, true);
        let issue = format!(r#"{{"op":"issue","asset":2,"first":{FIRST},"count":{count},"amount":1}}"#);
        let lines = format!(
            r#"{{"op":"open_accounts","first":{FIRST},"count":{count},"broker":1}}
            {issue}
            {{"op":"announce","asset":2,"record_date":"2030-01-01"}}
            {{"op":"declare","asset":2,"rate":1000}}"#
        );
        run(&mut serial, lines.lines().map(str::to_owned));
        let before = serial.state().writes().count();
        run(&mut serial, [issue]);
        serial.state().writes().count() - before
    });
    assert!(long <= 2 * short, "an `issue` of the same size wrote {short} rows, and then {long}");
}
