//! Corners of the contract that ordinary traffic never reaches.

use keelhaul_clearing::{
    Account, AccountId, AssetId, Authority, BrokerId, Shard, Status, View, Write, answer, json,
};
use keelhaul_rules::HostCall;
use keelhaul_state::{Serial, State};

/// Accounts 1 and 2, cash 1, fund 2 and bond 3. Account 2 issues both, and only account 1 has cash.
const VENUE: &str = r#"
    ok 0 {"op":"open_accounts","first":1,"count":2,"broker":1,"class":7}
    ok 0 {"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}
    ok 0 {"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1000000,"fee_bps":100}
    ok 0 {"op":"list_asset","asset":3,"symbol":"B","kind":"bond","cash":1,"issuer":2,"price":1000000,"coupon_bps":10000,"frequency":2,"maturity":"1972-08-31"}
    ok 0 {"op":"issue","asset":1,"first":1,"amount":9000000000000000000}
    ok 0 {"op":"issue","asset":2,"first":0,"count":3,"amount":1000}
    ok 0 {"op":"issue","asset":3,"first":2,"amount":9223372036854775807}
"#;

/// Plays lines of `STATUS AMOUNT TRANSACTION` after those of [`VENUE`].
fn play(script: &str) -> Serial {
    let mut serial = Serial::new();
    for line in VENUE.lines().chain(script.lines()).map(str::trim).filter(|line| !line.is_empty()) {
        let (expected, transaction) = line.split_at(line.find('{').unwrap());
        let outcome = serial.execute(&json::parse(transaction.as_bytes(), Some(BrokerId::VENUE)).unwrap());
        let (status, amount) = expected.trim().split_once(' ').unwrap();
        assert_eq!(
            (Some(outcome.status), outcome.amount.0),
            (status.parse::<Status>().ok(), amount.parse().unwrap()),
            "{line}"
        );
    }
    serial
}

#[test]
fn a_leg_from_an_account_to_itself_needs_the_funds() {
    play(
        r#"
        insufficient_funds 0 {"op":"subscribe","account":2,"asset":2,"cash_amount":5}
        ok 5 {"op":"transfer","from":1,"to":2,"asset":1,"amount":5}
        ok 5 {"op":"subscribe","account":2,"asset":2,"cash_amount":5}
        insufficient_funds 0 {"op":"redeem","account":2,"asset":2,"units":6}
        ok 5 {"op":"sweep","from":2,"to":1,"asset":1,"keep":0}
    "#,
    );
}

#[test]
fn the_fee_account_keeps_the_fee_on_its_own_sale() {
    let serial =
        play(r#"ok 1000 {"op":"trade","buyer":1,"seller":0,"asset":2,"quantity":1000,"price":1000000}"#);
    assert_eq!(serial.state().balance(AccountId::FEES, AssetId(1)).0, 1000);
}

#[test]
fn only_named_accounts_are_stopped_by_a_freeze() {
    play(
        r#"
        ok 0 {"op":"set_frozen","account":2,"frozen":true}
        ok 9 {"op":"subscribe","account":1,"asset":2,"cash_amount":9}
        frozen 0 {"op":"sweep","from":1,"to":2,"asset":3,"keep":0}
        not_permitted 0 {"op":"sweep","by":5,"from":1,"to":2,"asset":3,"keep":0}
    "#,
    );
}

/// From 1969-08-31 to 1970-01-01 is 123 of the period's 181 days. The period up to 1972-02-29 has 182.
#[test]
fn interest_accrues_from_before_1970_and_over_short_months() {
    play(
        r#"
        ok 485 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":362,"price":1000000}
        ok 0 {"op":"set_date","date":"1972-02-28"}
        ok 545 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":364,"price":1000000}
        ok 0 {"op":"set_date","date":"1972-02-29"}
        ok 364 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":364,"price":1000000}
        ok 0 {"op":"set_date","date":"1972-08-31"}
        matured 0 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":364,"price":9000000}
    "#,
    );
}

#[test]
fn products_beyond_64_bits_are_exact() {
    play(
        r#"
        overflow 0 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":9223372036854775807,"price":1000000}
        too_small 0 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":999999,"price":1}
        ok 4850000000000000001 {"op":"trade","buyer":1,"seller":2,"asset":3,"quantity":3620000000000000001,"price":1000000}
        overflow 0 {"op":"issue","asset":2,"first":0,"count":2,"amount":9223372036854775807}
        ok 0 {"op":"set_price","asset":2,"price":9223372036854775807}
        overflow 0 {"op":"redeem","account":1,"asset":2,"units":1000001}
        too_small 0 {"op":"subscribe","account":1,"asset":2,"cash_amount":9223372036854}
        ok 1 {"op":"subscribe","account":1,"asset":2,"cash_amount":9223372036855}
    "#,
    );
}

#[test]
fn imports_give_0_for_what_does_not_exist_or_lacks_the_field() {
    let serial = play(r#"ok 0 {"op":"set_date","date":"1970-02-28"}"#);
    let past_ids = 1 << 32;
    let answers = [
        (HostCall::Balance { account: 1, asset: 2 }, 1000),
        (HostCall::Balance { account: past_ids + 1, asset: 2 }, 0),
        (HostCall::Balance { account: 1, asset: 2 - past_ids }, 0),
        (HostCall::Holds { account: 1, asset: 2, amount: 1000 }, 1),
        (HostCall::Holds { account: 1, asset: 2, amount: 1001 }, 0),
        (HostCall::Holds { account: 1, asset: 3, amount: 0 }, 1),
        (HostCall::Holds { account: 1, asset: 3, amount: i64::MIN }, 1),
        (HostCall::Holds { account: 3, asset: 3, amount: 0 }, 0),
        (HostCall::Holds { account: 1, asset: 4, amount: -1 }, 0),
        (HostCall::Class { account: 2 }, 7),
        (HostCall::Class { account: past_ids + 2 }, 0),
        (HostCall::Price { asset: 1 }, 0),
        (HostCall::Price { asset: 2 }, 1_000_000),
        (HostCall::CouponBps { asset: 2 }, 0),
        (HostCall::Frequency { asset: 3 }, 2),
        (HostCall::CouponsLeft { asset: 2 }, 0),
        (HostCall::CouponsLeft { asset: 3 }, 5),
        (HostCall::Date, 58),
    ];
    for (question, expected) in answers {
        assert_eq!(answer(serial.state(), question), expected, "{question:?}");
    }
}

#[test]
fn an_account_keeps_its_own_authorities_in_order_however_many_it_gives() {
    let mut state = State::genesis(Shard::WHOLE);
    state.apply(&Write::Accounts { first: AccountId(1), count: 3, record: Account::default() });
    let mut set = |account, broker, is_given: bool| {
        let record = is_given.then(|| Box::new(Authority::UNLIMITED));
        state.apply(&Write::Authority { account: AccountId(account), broker: BrokerId(broker), record });
    };
    (0..=u16::MAX).rev().for_each(|broker| set(2, broker, true));
    for (account, broker, is_given) in
        [(1, u16::MAX, true), (3, 0, true), (2, 7, false), (1, u16::MAX, false)]
    {
        set(account, broker, is_given);
    }
    let brokers = |account| state.authorities(AccountId(account)).map(|(broker, _)| broker.0);
    assert!(brokers(1).next().is_none() && brokers(3).eq([0_u16]));
    assert!(brokers(2).eq((0..=u16::MAX).filter(|&broker| broker != 7)));
}

#[test]
fn only_the_venue_moves_the_feature_level_and_only_upwards() {
    let mut serial = play(
        r#"
        already_exists 0 {"op":"set_feature_level","level":1}
        not_permitted 0 {"op":"set_feature_level","by":1,"level":2}
        ok 0 {"op":"set_feature_level","level":3}
        already_exists 0 {"op":"set_feature_level","level":2}
    "#,
    );
    let mut copy = keelhaul_state::State::genesis(keelhaul_clearing::Shard::WHOLE);
    copy.apply_all(serial.state().writes());
    assert_eq!(copy.catalog().feature_level().0, 3);
    assert_eq!(Serial::resume(copy).root(), serial.root());
}

#[test]
fn a_settle_may_pass_both_ends_of_an_amounts_range_on_its_way() {
    let instruct = |seller, reference| {
        let (buyer, most) = (3 - seller, i64::MAX);
        format!(
            r#"ok 1 {{"op":"instruct","seller":{seller},"buyer":{buyer},"ref":{reference},"asset":3,"quantity":{most},"cash_amount":{most},"settle_date":"1970-01-01"}}"#
        )
    };
    let sellers = [1, 1, 1, 2, 2, 2].into_iter().enumerate();
    let item =
        |(reference, seller)| format!(r#"{{"seller":{seller},"buyer":{},"ref":{reference}}}"#, 3 - seller);
    let items = Vec::from_iter(sellers.clone().map(item));
    let mut script = vec![r#"ok 0 {"op":"set_feature_level","level":2}"#.to_owned()];
    script.extend(sellers.map(|(reference, seller)| instruct(seller, reference)));
    for (status, items) in
        [("short_of_securities", &items[..4]), ("insufficient_funds", &items[1..]), ("ok", &items[..])]
    {
        script.push(format!(r#"{status} 0 {{"op":"settle","items":[{}]}}"#, items.join(",")));
    }
    assert!(play(&script.join("\n")).state().balances().eq(play("").state().balances()));
}

#[test]
fn pots_and_allotments_that_no_amount_can_hold_overflow() {
    play(
        r#"
        ok 0 {"op":"set_feature_level","level":2}
        ok 2000000000000 {"op":"transfer","from":2,"to":1,"asset":3,"amount":2000000000000}
        ok 0 {"op":"announce","asset":3,"record_date":"1970-01-01"}
        overflow 0 {"op":"declare","asset":3,"rate":9223372036854775807}
        ok 0 {"op":"set_asset","asset":2,"forward":true}
        ok 0 {"op":"order","account":1,"asset":2,"cash_amount":9000000000000000000}
        insufficient_funds 0 {"op":"retire","asset":1,"account":1,"amount":1}
        ok 0 {"op":"sweep","from":1,"to":2,"asset":1,"keep":0}
        ok 0 {"op":"cut_off","asset":2}
        overflow 0 {"op":"strike","asset":2,"price":900000}
        ok 0 {"op":"strike","asset":2,"price":1,"fill_ppm":1}
        overflow 0 {"op":"order","account":1,"asset":2,"cash_amount":9300000000000}
        ok 1 {"op":"fill_orders","asset":2,"first":0,"count":3}
        ok 9000000000000001000 {"op":"sweep","from":1,"to":2,"asset":2,"keep":0}
    "#,
    );
}
