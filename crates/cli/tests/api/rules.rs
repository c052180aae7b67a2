//! An issuer can see why its rule stopped a transaction, and a broker can try one without sequencing it.

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_client::rpc::{
    Submission, Submissions, SubmitRequest, Transaction, Transfer, answer, keelhaul_client::KeelhaulClient,
    transaction::Operation,
};
use serde_json::{Value, json};

use crate::{Venue, assert_refused, transfer, until};

/// By the quantity: 1 is denied, 2 traps, 3 never ends, and any other is charged as much.
const RULE: &str = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
    (if (i64.eq (local.get 4) (i64.const 1)) (then (return (i64.const -42))))
    (if (i64.eq (local.get 4) (i64.const 2)) (then (unreachable)))
    (if (i64.eq (local.get 4) (i64.const 3)) (then (loop (br 0))))
    (local.get 4)))"#;

fn set_up() -> Vec<Value> {
    vec![
        json!({"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 20, "price": 100}),
        json!({"op": "issue", "asset": 2, "first": 10, "amount": 100}),
        json!({"op": "install_rule", "rule": 1, "wasm": BASE64_STANDARD.encode(wat::parse_str(RULE).unwrap())}),
        json!({"op": "set_rule", "asset": 2, "rule": 1, "charge_max": 10}),
    ]
}

fn units(amount: u64) -> Value {
    json!({"op": "transfer", "from": 10, "to": 11, "asset": 2, "amount": amount})
}

fn trials() -> Vec<Value> {
    let group = json!({"op": "atomic", "txs": [units(5), units(1)]});
    vec![
        units(1),
        units(2),
        units(3),
        units(11),
        group,
        units(5),
        transfer(10, 11, 996),
        transfer(10, 11, 995),
    ]
}

fn field(list: &Value, name: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[name].clone()).collect()
}

#[tokio::test]
async fn a_result_its_repeat_and_its_entry_all_give_the_reason() {
    let venue = Venue::funded().await;
    venue.broker(0, 0).submit("set-up", 5, set_up().into()).await.unwrap();
    let reasons = json!([
        "-42",
        "it trapped: `unreachable` was reached",
        "it cost more than its `cost_max`",
        "it charged more than its `charge_max`",
        "-42",
        null,
        null,
        null
    ]);
    for gateway in [0, 1] {
        let answer = venue.broker(1, gateway).submit("desk", 1, trials().into()).await.unwrap();
        assert_eq!(field(&answer["results"], "reason"), reasons);
    }
    // No resolver knows this portion, so it is found in an archive.
    let portion = venue.broker(1, 0).submit("desk", 2, json!([units(2)])).await.unwrap();
    assert_eq!(portion["results"][0]["reason"], reasons[1]);
    let entries = venue.broker(1, 0).get("/v1/log?from=9").await.unwrap()["entries"].take();
    assert_eq!((field(&entries, "reason"), &entries[4]["member"]), (reasons, &json!(1)));
}

#[tokio::test]
async fn a_dry_run_gives_what_the_submission_then_does_and_changes_nothing() {
    let venue = Venue::funded().await;
    let (operator, broker) = (venue.broker(0, 0), venue.broker(1, 0));
    let opening = [json!({"op": "open_accounts", "first": 30, "broker": 1}), transfer(11, 30, 1)];
    // The rule is installed by the same request that calls it.
    let venues = [&opening[..], &set_up(), &[units(1), units(4)]].concat();
    for (caller, txs, before) in [(&operator, venues, "4"), (&broker, trials(), "12")] {
        let tried = caller
            .post("/v1/transactions", json!({"txs": txs, "dry_run": true, "legs": true}))
            .await
            .unwrap();
        assert_eq!(operator.post("/v1/query", json!({"accounts": []})).await.unwrap()["seq"], before);
        let request = json!({"txs": txs, "stream": "real", "first": 1, "legs": true});
        let mut real = caller.post("/v1/transactions", request).await.unwrap()["results"].take();
        real.as_array_mut()
            .unwrap()
            .iter_mut()
            .for_each(|it| drop(it.as_object_mut().unwrap().remove("seq")));
        assert_eq!(tried["results"], real);
    }

    let with_stream = json!({"txs": [units(5)], "dry_run": true, "stream": "desk", "first": 1});
    assert_refused(broker.post("/v1/transactions", with_stream).await, 400, "malformed");
    let endless = json!({"txs": vec![units(3); 1_000], "dry_run": true});
    let refusal = assert_refused(broker.post("/v1/transactions", endless).await, 413, "too_large");
    assert!((2..100).contains(&refusal["fits"].as_u64().unwrap()), "{refusal}");
    let many_calls = json!({"txs": vec![units(5); 2_049], "dry_run": true});
    // The gateway may be yet to hear of the rule.
    let refusal = until(async || broker.post("/v1/transactions", many_calls.clone()).await.err()).await;
    assert_eq!(assert_refused(Err(refusal), 413, "too_large")["fits"], 2_048);

    let operation = Some(Operation::Transfer(Transfer { from: 10, to: 11, asset: 2, amount: 1 }));
    let request = SubmitRequest {
        txs: vec![Transaction { by: None, operation, ..Default::default() }],
        dry_run: Some(true),
        ..Default::default()
    };
    let submission = Submission { id: 1, key: String::new(), request: Some(request) };
    let message = Submissions { submissions: vec![submission], ..Default::default() };
    let result = until(async || {
        let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
        let session = client.session(broker.grpc(futures_util::stream::iter([message.clone()]))).await;
        let mut answers = session.ok()?.into_inner().message().await.ok()??.answers;
        let Some(answer::Result::Reply(mut reply)) = answers.pop()?.result else { return None };
        reply.results.pop()
    });
    let result = result.await;
    assert_eq!((result.seq, result.reason.as_deref()), (0, Some("-42")));
}
