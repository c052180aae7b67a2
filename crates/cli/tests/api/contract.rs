//! The shapes and the errors that docs/reference/api.md promises.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient, transaction::Operation};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{Caller, Venue, assert_refused, replayed, transfer, until};

#[tokio::test]
async fn the_api_keeps_to_its_description() {
    let venue = Venue::funded().await;
    let (here, there) = (venue.broker(1, 0), venue.broker(1, 1));
    streams_apply_each_number_once(&here, &there).await;
    bad_requests_are_explained_and_add_nothing(&here).await;
    typed_grpc_means_the_same_as_json(&there).await;
    a_transaction_becomes_final_and_its_balance_provable(&here).await;
    every_reference_in_the_description_resolves(&here).await;
    the_widest_rule_is_installed_and_charges(&venue.broker(0, 0)).await;
    a_page_of_the_log_fits_in_16_mib(&venue.broker(0, 0)).await;
}

async fn streams_apply_each_number_once(here: &Caller, there: &Caller) {
    let txs = json!([transfer(10, 20, 500), transfer(10, 20, 501)]);
    let results = json!({"results": [
        {"seq": "5", "status": "ok", "amount": "500"},
        {"seq": "6", "status": "insufficient_funds", "amount": "0"},
    ]});
    assert_eq!(here.submit("desk", 1, txs.clone()).await.unwrap(), results);
    assert_eq!(there.submit("desk", 1, txs.clone()).await.unwrap(), replayed(results));
    assert_eq!(assert_refused(there.submit("desk", 2, txs.clone()).await, 409, "stream_conflict")["next"], 3);
    assert_eq!(assert_refused(there.submit("desk", 4, txs).await, 409, "out_of_order")["next"], 3);
    assert_eq!(there.get("/v1/streams/desk").await.unwrap(), json!({"next": 3}));
    for query in [json!({"accounts": [10]}), json!({"accounts": ["10"], "min_seq": "6"})] {
        let balances = json!({"seq": "6", "accounts": [{"account": 10, "balances": {"1": "500"}}]});
        assert_eq!(there.post("/v1/query", query).await.unwrap(), balances);
    }
    let repeated = there.post("/v1/query", json!({"accounts": vec![[11, 10]; 100].concat()})).await.unwrap();
    assert_eq!(repeated["accounts"][199], json!({"account": 10, "balances": {"1": "500"}}));
    let tx = json!({"op": "transfer", "by": 1, "from": 10, "to": 20, "asset": 1, "amount": "500"});
    let page = there.get("/v1/log?from=5&limit=1").await.unwrap();
    let entries = json!([{"seq": "5", "tx": tx, "status": "ok", "amount": "500", "time": page["entries"][0]["time"],
        "date": "1970-01-01", "stream": "desk", "number": 1,
        "legs": [{"kind": "delivery", "from": 10, "to": 20, "asset": 1, "amount": "500"}]}]);
    assert_eq!(page["entries"], entries);
}

async fn bad_requests_are_explained_and_add_nothing(caller: &Caller) {
    let good = transfer(10, 11, 1);
    let error =
        assert_refused(caller.submit("bad", 1, json!([good, transfer(10, 11, 0)])).await, 400, "malformed");
    assert!(error["message"].as_str().unwrap().starts_with("txs[1]: field `amount`"), "{error}");
    assert_refused(caller.submit("bad", 0, json!([good])).await, 400, "malformed");
    assert_refused(caller.submit("bad", 1, json!(vec![&good; 8_001])).await, 413, "too_large");
    for body in ["", "[]", "{\"txs\": 1}", "{\"txs\": [], \"first\": 1}", "{\"txs\": [], \"more\": 1}"] {
        assert_refused(caller.call(Method::POST, "/v1/transactions", body.into()).await, 400, "malformed");
    }
    a_body_that_is_too_large_is_read_away_and_refused(caller);
    assert_refused(caller.get("/v1/log?from=x").await, 400, "malformed");
    assert_refused(caller.get("/v1/nothing").await, 404, "not_found");
    assert_refused(caller.get("/v1/query").await, 405, "not_found");
    assert_eq!(caller.stage("sequenced").await, 6);
}

/// A client that is still sending would miss the answer, so the gateway reads on for 2 s. On busy cores that may not suffice.
fn a_body_that_is_too_large_is_read_away_and_refused(Caller { url, key, .. }: &Caller) {
    let body = vec![b' '; 33 << 20];
    let head = format!(
        "POST /v1/query HTTP/1.1\r\nhost: venue\r\nauthorization: Bearer {key}\r\nconnection: close\r\n\
         content-length: {}\r\n\r\n",
        body.len()
    );
    let (mut line, began_at) =
        (TcpStream::connect(url.trim_start_matches("http://")).unwrap(), Instant::now());
    line.write_all(head.as_bytes()).unwrap();
    let sent = line.write_all(&body);
    assert!(sent.is_ok() || began_at.elapsed() >= Duration::from_secs(2), "it was cut off early: {sent:?}");
    // What had arrived before a reset can still be read.
    let mut answer = Vec::new();
    _ = line.read_to_end(&mut answer);
    let answer = String::from_utf8(answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 413") && answer.contains(r#""code":"too_large""#), "{answer}");
}

async fn typed_grpc_means_the_same_as_json(caller: &Caller) {
    let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    let mut submit = async |amount| {
        let transfer = rpc::Transfer { from: 11, to: 12, asset: 1, amount };
        let member = rpc::Movement { operation: Some(rpc::movement::Operation::Transfer(transfer)) };
        let operations =
            [Operation::Transfer(transfer), Operation::Atomic(rpc::Atomic { txs: vec![member; 2] })];
        let txs = operations
            .map(|operation| rpc::Transaction { by: None, operation: Some(operation), ..Default::default() })
            .into();
        let message =
            rpc::SubmitRequest { stream: Some("typed".into()), first: Some(1), txs, ..Default::default() };
        client.submit(caller.grpc(message)).await.map(|reply| reply.into_inner().results)
    };
    assert_eq!(submit(0).await.unwrap_err().code(), tonic::Code::InvalidArgument);
    let results = until(async || submit(7).await.ok()).await;
    let txs = json!([transfer(11, 12, 7), {"op": "atomic", "txs": vec![transfer(11, 12, 7); 2]}]);
    assert_eq!(caller.submit("typed", 1, txs).await.unwrap(), json!({"results": results, "replayed": true}));
}

async fn a_transaction_becomes_final_and_its_balance_provable(caller: &Caller) {
    let is_final = |found: &Value| found["stage"] == "final" && found["batch"].is_u64();
    let found = until(async || caller.get("/v1/transactions/8").await.ok().filter(is_final)).await;
    let batch = caller.get(&format!("/v1/batches/{}", found["batch"])).await.unwrap();
    let proof = caller.get("/v1/proof?account=12&asset=1").await.unwrap();
    assert_eq!((&proof["amount"], &proof["header"]), (&json!("1021"), &batch));
    assert_refused(caller.get("/v1/batches/99").await, 404, "not_found");
}

async fn every_reference_in_the_description_resolves(caller: &Caller) {
    let description = caller.get("/openapi.json").await.unwrap();
    assert!(description["paths"]["/v1/transactions"]["post"].is_object());
    for reference in description.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
}

async fn the_widest_rule_is_installed_and_charges(venue: &Caller) {
    // The charge is the quantity, once it has been through the last of so many parameters.
    let install = |parameters: usize| {
        let wasm = wat::parse_str(format!(
            r#"(module (func $last (param {}) (result i64) (local.get {}))
              (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) {} (call $last)))"#,
            "i64 ".repeat(parameters),
            parameters - 1,
            "(local.get 4)".repeat(parameters),
        ));
        json!({"op": "install_rule", "rule": 1, "wasm": BASE64_STANDARD.encode(wasm.unwrap())})
    };
    assert_refused(venue.submit("wide", 1, json!([install(17)])).await, 400, "malformed");
    let txs = json!([
        install(16),
        {"op": "list_asset", "asset": 2, "symbol": "FUND", "kind": "fund", "cash": 1, "issuer": 29, "price": 1},
        {"op": "issue", "asset": 2, "first": 27, "amount": 50},
        {"op": "set_rule", "asset": 2, "rule": 1},
        {"op": "transfer", "from": 27, "to": 28, "asset": 2, "amount": 50},
    ]);
    let last = &venue.submit("wide", 1, txs).await.unwrap()["results"][4];
    let found = venue.post("/v1/query", json!({"accounts": [27], "min_seq": last["seq"]})).await.unwrap();
    assert_eq!(found["accounts"][0]["balances"], json!({"1": "950"}));
}

async fn a_page_of_the_log_fits_in_16_mib(venue: &Caller) {
    const PAGE_BYTES_MAX: usize = 16 << 20;
    let wasm = wat::parse_str(format!(
        r#"(module (memory 1) (data "{}")
          (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (i64.const 0)))"#,
        "x".repeat(60_000)
    ));
    let install = json!({"op": "install_rule", "rule": 2, "wasm": BASE64_STANDARD.encode(wasm.unwrap())});
    for first in [1, 76, 151, 226] {
        venue.submit("bulky", first, json!(vec![&install; 75])).await.unwrap();
    }
    let page = venue.get("/v1/log?from=1").await.unwrap();
    assert!(page.to_string().len() <= PAGE_BYTES_MAX);
    let rest = venue.get(&format!("/v1/log?from={}", page["next"].as_str().unwrap())).await.unwrap();
    assert_eq!(rest["entries"][0]["seq"], page["next"]);
}

#[tokio::test]
async fn an_acknowledgement_names_its_request_and_says_where_the_time_went() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let body = json!({"txs": [transfer(10, 20, 1)]}).to_string();
    let (response, waited) = crate::until(async || {
        let request = broker.http().post(format!("{}/v1/transactions", broker.url)).bearer_auth(&broker.key);
        let began = std::time::Instant::now();
        let response = request.body(body.clone()).send().await.unwrap();
        response.status().is_success().then(|| (response, began.elapsed()))
    })
    .await;
    let header = |name| response.headers()[name].to_str().unwrap();
    assert!(header("x-request-id").starts_with("gateway-0/"));
    let stages = header("server-timing").split(", ").map(|stage| stage.split_once(";dur=").unwrap());
    let (names, times_ms): (Vec<_>, Vec<f64>) =
        stages.map(|(name, ms)| (name, ms.parse::<f64>().unwrap())).unzip();
    assert_eq!(names, ["queue", "commit", "executors", "resolver", "delivery"]);
    assert!(times_ms[1] > 0.0 && times_ms.iter().sum::<f64>() <= waited.as_secs_f64() * 1e3, "{times_ms:?}");
}
