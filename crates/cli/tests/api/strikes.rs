//! A request whose calls would stop the venue for minutes is struck, and uses nothing up.

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_protocol::Role;
use reqwest::Method;
use serde_json::json;

use crate::{Refused, Venue, transfer, until};

#[tokio::test]
async fn a_request_of_endless_calls_is_struck_and_leaves_its_numbers_free() {
    let venue = Venue::funded().await;
    let endless = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
        (loop (local.set 0 (i64.div_u (i64.const -1) (i64.or (local.get 0) (i64.const 1)))) (br 0)) (i64.const 0)))"#;
    let set_up = json!([
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 20, "price": 100},
        {"op": "issue", "asset": 2, "first": 10, "amount": 100},
        {"op": "install_rule", "rule": 1, "wasm": BASE64_STANDARD.encode(wat::parse_str(endless).unwrap())},
        {"op": "set_rule", "asset": 2, "rule": 1, "charge_max": 10},
    ]);
    venue.broker(0, 0).submit("set-up", 5, set_up).await.unwrap();
    // A resolver that joined the roster later would let the request stand.
    let is_seated = |resolver| venue.cluster.metric(resolver, "on_roster") == Some(1.0);
    until(async || venue.cluster.topology().of(Role::Resolver).all(is_seated).then_some(())).await;

    let mut txs = vec![json!({"op": "transfer", "from": 10, "to": 11, "asset": 2, "amount": 1}); 2_000];
    txs[0] = transfer(10, 11, 1_000);
    let (hostile, body) = (venue.broker(1, 0), json!({"stream": "desk", "first": 1, "txs": txs}).to_string());
    let ending =
        until(async || match hostile.call_once(Method::POST, "/v1/transactions", body.clone()).await {
            Err(Refused(503 | 504, ..)) => None,
            ending => Some(ending.map(drop)),
        });
    // If the first answer was too late, the second is that to a throttled broker.
    let Refused(_, code, _) = ending.await.expect_err("it was executed");
    assert!(["overloaded", "too_large"].contains(&code.as_str()), "{code}");

    let paid = hostile.submit("desk", 1, json!([transfer(10, 12, 1_000)])).await.unwrap();
    assert_eq!([&paid["results"][0]["seq"], &paid["results"][0]["status"]], ["9", "ok"]);
}
