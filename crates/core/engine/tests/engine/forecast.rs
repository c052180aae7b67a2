//! A forecast ignores all writes but the legs, so nothing that it executes may count on seeing its own.

use std::{sync::mpsc, thread, time::Duration};

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Status, View, json};
use keelhaul_engine::Forecast;
use keelhaul_state::Serial;

#[test]
fn a_forecast_ends_though_a_new_holder_lies_beside_those_whose_coupon_is_paid() {
    let parse = |line: &str| json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let (done, forecast_balance) = mpsc::channel();
    thread::spawn(move || {
        let mut serial = Serial::new();
        for line in [
            r#"{"op":"set_date","date":"2027-01-08"}"#,
            r#"{"op":"set_feature_level","level":2}"#,
            r#"{"op":"open_accounts","first":1,"count":9,"broker":1}"#,
            r#"{"op":"list_asset","asset":1,"symbol":"EUR","kind":"cash"}"#,
            r#"{"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":9,"price":1000000}"#,
            r#"{"op":"issue","asset":2,"first":1,"amount":10}"#,
            r#"{"op":"issue","asset":2,"first":5,"amount":10}"#,
            r#"{"op":"announce","asset":2,"record_date":"2027-01-08"}"#,
            r#"{"op":"declare","asset":2,"rate":0}"#,
            r#"{"op":"pay_holders","asset":2,"first":1}"#,
        ] {
            assert_eq!(serial.execute(&parse(line)).status, Status::Ok, "{line}");
        }
        let mut forecast = Forecast::default();
        forecast.assume(serial.state(), &parse(r#"{"op":"transfer","from":5,"to":2,"asset":2,"amount":3}"#));
        done.send(forecast.at(serial.state(), forecast.now()).balance(AccountId(2), AssetId(2)))
    });
    assert_eq!(forecast_balance.recv_timeout(Duration::from_secs(30)), Ok(Amount(3)));
}
