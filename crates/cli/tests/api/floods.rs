//! A broker that asks for too much is refused, and another is served meanwhile.

use keelhaul_client::rpc::{
    InstallRule, SubmitRequest, Transaction, failure_of, keelhaul_client::KeelhaulClient,
    transaction::Operation,
};
use keelhaul_protocol::api::Code;
use reqwest::Method;
use serde_json::json;
use tokio::task::JoinSet;

use crate::{Caller, Refused, Venue, transfer, until};

#[tokio::test]
async fn costly_calls_are_refused_to_the_broker_that_makes_too_many() {
    let venue = Venue::funded().await;
    let (flooder, other) = (venue.broker(1, 0), venue.broker(2, 0));
    slow_modules_are_not_checked_for_ever(&flooder).await;
    reads_wait_behind_the_same_brokers_only(&flooder, &other).await;
}

/// A valid rule, in which each two bytes make the validator check 2,000 operands.
fn slow_module() -> Vec<u8> {
    let (values, calls) = ("i64 ".repeat(1_000), "call $wide ".repeat(27_000));
    let check = r#"(func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) i64.const 0)"#;
    wat::parse_str(format!(
        "(module (func $wide (param {values}) (result {values}) unreachable {calls}) {check})"
    ))
    .unwrap()
}

async fn slow_modules_are_not_checked_for_ever(flooder: &Caller) {
    let mut client = KeelhaulClient::connect(flooder.url.clone()).await.unwrap();
    let operation = Some(Operation::InstallRule(InstallRule { rule: 1, wasm: slow_module().into() }));
    let mut install = async |count| {
        let txs = vec![Transaction { by: None, operation: operation.clone() }; count];
        client.submit(flooder.grpc(SubmitRequest { txs, ..Default::default() })).await
    };
    let refusal = until(async || {
        let failure = failure_of(&install(100).await.unwrap_err()).unwrap();
        failure.message.contains("too long to check").then_some(failure.code)
    });
    assert_eq!(refusal.await, Code::Overloaded);
    let reply = until(async || install(1).await.ok()).await.into_inner();
    assert_eq!(reply.results[0].status, "not_permitted");
}

async fn reads_wait_behind_the_same_brokers_only(flooder: &Caller, other: &Caller) {
    let never_served = json!({"accounts": vec![10; 5_000], "min_seq": 1_000_000}).to_string();
    let mut flood = JoinSet::new();
    for _ in 0..8 {
        let (flooder, query) = (flooder.clone(), never_served.clone());
        flood.spawn(async move { flooder.call_once(Method::POST, "/v1/query", query).await });
    }
    other.submit("desk", 1, json!([transfer(20, 21, 5)])).await.unwrap();
    let read = other.post("/v1/query", json!({"accounts": vec![20; 5_000]})).await.unwrap();
    assert_eq!(read["accounts"][4_999]["balances"]["1"], "995");
    assert!(flood.join_all().await.iter().any(|answer| matches!(answer, Err(Refused(429, ..)))));
}
