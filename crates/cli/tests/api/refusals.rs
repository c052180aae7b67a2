//! What is refused before it is sequenced, and how clients get round a request that is too costly.

use base64::{Engine, engine::general_purpose::STANDARD};
use keelhaul_clearing::{BrokerId, Status, json::parse};
use keelhaul_client::{Client, OnRefusal, Options};
use serde_json::{Value, json};

use crate::{Caller, Refused, TIMEOUT, Venue, assert_refused, transfer, until};

#[tokio::test]
async fn a_gateway_refuses_what_could_harm_others_and_says_why() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    the_venues_operations_are_forbidden_to_brokers(&venue, &broker).await;
    for path in ["/v1/log?form=3", "/v1/status?verbose", "/v1/streams/desk?x=1"] {
        assert_refused(broker.get(path).await, 400, "malformed");
    }
    broker.get("/v1/log?from=3&limit=1").await.unwrap();
    a_costly_request_is_split(&venue, &broker).await;
    a_feature_level_that_a_node_does_not_know_is_refused(&venue.broker(0, 0)).await;
}

async fn the_venues_operations_are_forbidden_to_brokers(venue: &Venue, broker: &Caller) {
    let freeze = json!({"op": "set_frozen", "account": 20, "frozen": true, "by": 1});
    let error = assert_refused(
        broker.submit("desk", 1, json!([transfer(10, 11, 1), freeze])).await,
        403,
        "forbidden",
    );
    assert!(error["message"].as_str().unwrap().starts_with("txs[1]"), "{error}");
    assert_eq!(broker.get("/v1/streams/desk").await.unwrap()["next"], 1);
    let named = venue.broker(0, 0).submit("named", 1, json!([freeze])).await.unwrap();
    assert_eq!(named["results"][0]["status"], "not_permitted", "the venue's key may name any broker");
}

async fn a_feature_level_that_a_node_does_not_know_is_refused(operator: &Caller) {
    let status = operator.get("/v1/status").await.unwrap();
    assert_eq!(status["feature_level"], 1);
    let level = status["nodes"][0]["feature_level_max"].as_u64().unwrap() + 1;
    let raise =
        json!({"stream": "upgrade", "first": 1, "txs": [{"op": "set_feature_level", "level": level}]});
    until(async || {
        let answer = operator.call_once(reqwest::Method::POST, "/v1/transactions", raise.to_string()).await;
        let error = assert_refused(answer, 403, "forbidden");
        error["message"].as_str().unwrap().contains("needs a later release on gateway-0").then_some(())
    })
    .await;
    assert_eq!(operator.get("/v1/streams/upgrade").await.unwrap()["next"], 1);
}

fn bond_transfer(amount: u64) -> Value {
    json!({"op": "transfer", "from": 10, "to": 11, "asset": 2, "amount": amount})
}

async fn a_costly_request_is_split(venue: &Venue, broker: &Caller) {
    let check = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
        (loop (br_if 0 (i32.const 0))) i64.const 0))"#;
    let set_up = json!([
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 20, "price": 1},
        {"op": "issue", "asset": 2, "first": 10, "amount": 100_000_000},
        {"op": "install_rule", "rule": 1, "wasm": STANDARD.encode(wat::parse_str(check).unwrap())},
        {"op": "set_rule", "asset": 2, "rule": 1, "cost_max": 2_000_000},
    ]);
    venue.broker(0, 0).submit("rule", 1, set_up).await.unwrap();
    let mut txs = vec![transfer(10, 11, 1); 10];
    txs.extend(vec![bond_transfer(1); 2_100]);
    // The gateway hears of the rule a moment after it is set.
    let error = until(async || match broker.post("/v1/transactions", json!({"txs": txs})).await {
        Err(Refused(413, _, error)) => Some(error),
        _ => None,
    });
    assert_eq!(error.await["fits"], 10 + 2_048);
    broker.post("/v1/transactions", json!({"txs": txs[..10 + 2_048]})).await.unwrap();

    let options = Options { timeout: TIMEOUT, on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) };
    let stream = Client::new(options).unwrap().with_key(&broker.key).new_stream();
    let parsed = |amount| parse(bond_transfer(amount).to_string().as_bytes(), Some(BrokerId(1))).unwrap();
    let answers = [1..=2_200, 2_201..=4_400].map(|amounts| stream.submit(amounts.map(parsed).collect()));
    let mut results = Vec::new();
    for answer in answers {
        results.extend(answer.await.unwrap());
    }
    assert!(results.is_sorted_by_key(|(seq, _)| *seq));
    assert!(
        results
            .iter()
            .map(|(_, outcome)| (outcome.status, outcome.amount.0))
            .eq((1..=4_400).map(|n| (Status::Ok, n)))
    );
}
