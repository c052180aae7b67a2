//! Independent requests that share a call.

use keelhaul_client::rpc::{
    SubmitEachRequest, SubmitRequest, Transaction, Transfer, keelhaul_client::KeelhaulClient,
    transaction::Operation,
};
use serde_json::json;

use crate::{Venue, assert_refused, transfer, until};

#[tokio::test]
async fn each_request_of_a_call_has_its_own_outcome_over_http_and_grpc() {
    let venue = Venue::funded().await;
    let (broker, ids) = (venue.broker(1, 0), [(); 2].map(|()| keelhaul_client::new_id().to_string()));
    let requests = json!([
        {"id": ids[0], "txs": [transfer(10, 11, 1)]},
        {"txs": [transfer(10, 11, 1)], "unknown": 1},
        7,
        {"txs": [{"op": "set_frozen", "account": 10, "frozen": true}]},
        {"id": ids[1], "txs": [transfer(10, 11, 2)]},
    ]);
    let answers = until(async || {
        let answers =
            broker.post("/v1/submissions", json!({"requests": requests})).await.unwrap()["answers"].take();
        [0, 4].iter().all(|&place| answers[place].get("error").is_none()).then_some(answers)
    })
    .await;
    assert_eq!([0, 4].map(|place| &answers[place]["reply"]["results"][0]["amount"]), ["1", "2"]);
    assert_eq!(
        [1, 2, 3].map(|place| &answers[place]["error"]["code"]),
        ["malformed", "malformed", "forbidden"]
    );

    let typed = |id: &String, amount| {
        let operation = Some(Operation::Transfer(Transfer { from: 10, to: 11, asset: 1, amount }));
        SubmitRequest {
            id: Some(id.clone()),
            txs: vec![Transaction { by: None, operation, ..Default::default() }],
            ..Default::default()
        }
    };
    let requests = vec![typed(&ids[0], 0), typed(&ids[1], 2)];
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let (malformed, repeat) = until(async || {
        let call = broker.grpc(SubmitEachRequest { requests: requests.clone() });
        let mut answers = client.submit_each(call).await.ok()?.into_inner().answers;
        Some((answers[0].error.take().unwrap(), answers[1].reply.take()?))
    })
    .await;
    assert_eq!(malformed.code, "malformed");
    assert!(repeat.replayed);
    assert_eq!(answers[4]["reply"]["results"][0]["seq"], repeat.results[0].seq.to_string());

    let too_many = json!({"requests": vec![json!({"txs": [transfer(10, 11, 1)]}); 1_001]});
    assert_refused(broker.post("/v1/submissions", too_many).await, 413, "too_large");
    let read = broker.post("/v1/query", json!({"accounts": [10]})).await.unwrap();
    assert_eq!(read["accounts"][0]["balances"]["1"], "997");
}

#[tokio::test]
async fn a_request_whose_legs_find_no_room_beside_anothers_is_refused_before_it_is_applied() {
    let venue = Venue::funded().await;
    // Most of these accounts are not open. So the issues fail and the answer is small, which no gateway can foresee.
    let request = |amount| {
        let mut txs = vec![json!({"op": "issue", "asset": 1, "first": 1, "count": 1_000, "amount": 1}); 700];
        txs.push(json!({"op": "issue", "asset": 1, "first": 10, "amount": amount}));
        json!({"id": keelhaul_client::new_id().to_string(), "txs": txs, "legs": true})
    };
    let (operator, requests) = (venue.broker(0, 0), [request(1), request(2)]);
    let answers_to = async |requests: &[serde_json::Value]| {
        until(async || {
            let mut reply = operator.post("/v1/submissions", json!({"requests": requests})).await.ok()?;
            reply["answers"][0].get("error").is_none().then(|| reply["answers"].take())
        })
        .await
    };
    let balance = async || {
        operator.post("/v1/query", json!({"accounts": [10]})).await.unwrap()["accounts"][0]["balances"]["1"]
            .take()
    };
    assert_eq!(answers_to(&requests).await[1]["error"]["code"], "overloaded");
    assert_eq!(balance().await, "1001");
    answers_to(&requests[1..]).await;
    assert_eq!(balance().await, "1003");
}
