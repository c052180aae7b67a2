//! Feature level 4 at the door: who may send and see what, where a `set_date` may stand, and what a `date` means.

use keelhaul_clearing::{Operation, files};
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use reqwest::Method;
use serde_json::{Value, json};
use tonic::Code;

use crate::{
    Venue, assert_refused,
    open_day::{bond, issue},
    replayed, transfer, until,
};

fn set_date(date: &str) -> Value {
    json!({"op": "set_date", "date": date})
}

fn instruct(by: u16, reference: u64, date: &str) -> Value {
    json!({"op": "instruct", "by": by, "seller": 20, "buyer": 11, "ref": reference, "asset": 2, "quantity": 40_000,
           "cash_amount": 900, "settle_date": date})
}

#[tokio::test]
async fn its_operations_wait_for_the_level_are_the_venues_and_are_shown_to_every_broker() {
    let venue = Venue::funded().await.at_level(3).await;
    venue.apply(&bond(2, 10, json!({}))).await;
    let (operator, stranger) = (venue.broker(0, 1), venue.broker(4, 1));
    let operations = [
        json!({"op": "track", "asset": 2, "due": "2028-01-15"}),
        json!({"op": "set_decimals", "asset": 1, "decimals": 2}),
        json!({"op": "set_tolerance", "asset": 1, "amount": "25"}),
        json!({"op": "list_asset", "asset": 3, "symbol": "JPY", "kind": "cash", "decimals": 0}),
        json!({"op": "close_day", "date": "2028-01-14"}),
        json!({"op": "coupon", "asset": 2, "date": "2028-01-15", "outside": true}),
    ];
    let extra = json!({"op": "declare", "asset": 2, "rate": 1, "extra": true});
    for tx in operations.iter().chain([&extra]) {
        let error =
            assert_refused(operator.post("/v1/transactions", json!({"txs": [tx]})).await, 400, "malformed");
        assert!(error["message"].as_str().unwrap().contains("`keelhaul activate 4`"), "{error}");
    }
    venue.apply(&[json!({"op": "set_feature_level", "level": 4})]).await;
    for tx in &operations[..5] {
        assert_refused(stranger.post("/v1/transactions", json!({"txs": [tx]})).await, 403, "forbidden");
    }
    let fields = async |asset: u32| {
        let record = stranger.get(&format!("/v1/assets/{asset}")).await.unwrap();
        Value::from_iter(["decimals", "tolerance", "tracked", "due"].map(|name| record[name].clone()))
    };
    assert_eq!(fields(2).await, json!([null, null, false, null]));

    let answer = operator.post("/v1/transactions", json!({"txs": operations})).await.unwrap();
    let first = answer["results"][0]["seq"].as_str().unwrap();
    let mut seen = stranger.get(&format!("/v1/log?from={first}")).await.unwrap()["entries"].take();
    let seen = seen.as_array_mut().unwrap().iter_mut().map(|entry| {
        entry["tx"].as_object_mut().unwrap().remove("by");
        entry["tx"].take()
    });
    assert_eq!(Vec::from_iter(seen), operations);
    assert_eq!(fields(1).await, json!([2, "25", null, null]));
    assert_eq!(fields(2).await, json!([2, null, true, "2028-07-15"]));
    assert_eq!(fields(3).await, json!([0, "0", null, null]));
    venue.apply(&[json!({"op": "list_asset", "asset": 4, "symbol": "KWD", "kind": "cash"})]).await;
    for words in ["tolerance 4 7", "decimals 4 3"] {
        venue.run(&format!("set {words} --cluster cluster.json"));
    }
    assert_eq!(fields(4).await, json!([3, "7", null, null]));
}

#[tokio::test]
async fn the_vector_gives_its_results_as_typed_messages_and_its_legs_in_the_log() {
    let venue = crate::level_2::without_clerks();
    let vector = include_str!("../../../../tests/vectors/level-4.jsonl");
    let all = Vec::from_iter(files::read_transactions(vector.as_bytes()).map(Result::unwrap));
    let operator = venue.broker(0, 1);
    let (mut client, mut lines) = (KeelhaulClient::connect(operator.url.clone()).await.unwrap(), Vec::new());
    for request in all.chunk_by(|before, next| {
        !matches!(before.operation, Operation::SetFeatureLevel { .. })
            && !matches!(next.operation, Operation::SetDate { .. })
    }) {
        let txs = request.iter().map(rpc::typed::transaction).collect();
        let request = rpc::SubmitRequest { txs, ..Default::default() };
        let results = until(async || match client.submit(operator.grpc(request.clone())).await {
            Err(status) if matches!(status.code(), Code::Unavailable | Code::ResourceExhausted) => None,
            answer => Some(answer.unwrap().into_inner().results),
        })
        .await;
        lines.extend(results.iter().map(|it| format!("{} {} {}", it.seq, it.status, it.amount)));
    }
    assert_eq!(lines, Vec::from_iter(include_str!("../../../../tests/vectors/level-4.results").lines()));
    let last = all.len() as u64;
    until(async || (operator.stage("stored").await == last).then_some(())).await;
    venue.run("export legs legs --cluster cluster.json");
    assert_eq!(
        String::from_utf8(venue.read("legs")).unwrap(),
        include_str!("../../../../tests/vectors/level-4.legs")
    );
}

#[tokio::test]
async fn every_gateway_refuses_a_set_date_that_is_not_first_but_a_repeat_gets_its_results() {
    let venue = Venue::funded().await.at_level(3).await;
    let (late, raise) =
        (json!([issue(1, 10, 1), set_date("2028-01-15")]), json!({"op": "set_feature_level", "level": 4}));
    let with_id = || json!({"id": keelhaul_client::new_id().to_string(), "txs": late});
    let earlier = [with_id(), json!({"stream": "earlier", "first": 1, "txs": late})];
    let post = async |gateway, request: &Value| {
        venue.broker(0, gateway).post("/v1/transactions", request.clone()).await
    };
    let answers = [post(0, &earlier[0]).await.unwrap(), post(0, &earlier[1]).await.unwrap()];
    for dry_run in [false, true] {
        let both = json!({"txs": [raise, set_date("2028-01-16")], "dry_run": dry_run});
        assert_refused(post(0, &both).await, 400, "malformed");
    }

    let raised = post(0, &json!({"txs": [set_date("2028-01-15"), raise]})).await.unwrap();
    let new = [
        json!({"txs": late}),
        with_id(),
        json!({"stream": "new", "first": 1, "txs": late}),
        json!({"stream": "earlier", "first": 3, "txs": late}),
        json!({"txs": late, "dry_run": true}),
    ];
    for gateway in [1, 0] {
        for request in &new {
            let error = assert_refused(post(gateway, request).await, 400, "malformed");
            assert!(
                error["message"].as_str().unwrap().contains("first transaction of its request"),
                "{error}"
            );
        }
        for (request, answer) in earlier.iter().zip(&answers) {
            assert_eq!(post(gateway, request).await.unwrap(), replayed(answer.clone()));
        }
    }
    assert_eq!(venue.broker(0, 0).get("/v1/accounts/10").await.unwrap()["seq"], raised["results"][1]["seq"]);
    venue.broker(0, 1).submit("new", 1, json!([set_date("2028-01-16"), issue(1, 10, 1)])).await.unwrap();
}

#[tokio::test]
async fn no_piece_of_a_request_with_a_late_set_date_is_taken_and_no_late_copy_once_its_refusal_is_final() {
    let venue = Venue::funded().await.at_level(4).await;
    let post = async |request: Value| venue.broker(0, 1).post("/v1/transactions", request).await;
    let balance = async || venue.broker(0, 0).balance(10).await.as_str().unwrap().parse::<u64>().unwrap();
    let before = balance().await;
    let (payment, date) = (issue(1, 10, 1), set_date("2028-01-15"));
    let ranges = vec![json!({"op": "fill_orders", "asset": 1, "first": 0, "count": 1_000}); 33];
    let large = [vec![payment.clone()], ranges, vec![date.clone()]].concat();
    let id = || keelhaul_client::new_id().to_string();
    for request in [json!({"id": id(), "txs": large}), json!({"id": id(), "txs": large, "take": 33})] {
        assert_refused(post(request).await, 400, "malformed");
    }
    assert_refused(post(json!({"id": crate::ids::id_at(-120), "txs": large})).await, 410, "expired");

    let on_stream = |first: u64, txs: Value| json!({"stream": "desk", "first": first, "txs": txs});
    for txs in [json!(large), json!([payment, date])] {
        assert_eq!(assert_refused(post(on_stream(1, txs)).await, 400, "malformed")["final"], true);
    }
    post(on_stream(1, json!([payment]))).await.unwrap();
    assert_eq!(assert_refused(post(on_stream(1, json!([payment, date]))).await, 413, "too_large")["fits"], 1);
    assert_eq!(venue.broker(0, 0).get("/v1/streams/desk").await.unwrap()["next"], 2);
    assert_eq!(balance().await, before + 1);
}

#[tokio::test]
async fn a_date_is_refused_before_its_day_provisional_in_it_and_then_means_its_close_day_for_good() {
    let venue = Venue::on_a_friday().await;
    let broker = venue.broker(1, 1);
    let statement = async |date: &str| broker.get(&format!("/v1/accounts/11/statement?date={date}")).await;
    let moments = async |date: &str| {
        let mut answers = Vec::new();
        for path in ["positions", "accounts", "assets/1/holders"] {
            answers
                .push(broker.call_once(Method::GET, &format!("/v1/{path}?date={date}"), String::new()).await);
        }
        answers
    };
    venue.apply(&[transfer(11, 12, 5)]).await;
    assert_eq!(statement("2028-01-14").await.unwrap()["provisional"], true);
    assert_eq!(statement("2028-01-13").await.unwrap()["provisional"], Value::Null);
    for words in ["", " --json"] {
        let said = venue.run(&format!("statement 11 --date 2028-01-14{words} --cluster cluster.json"));
        assert!(String::from_utf8(said).unwrap().contains("provisional"));
    }
    moments("2028-01-14").await.into_iter().for_each(|it| _ = assert_refused(it, 503, "unavailable"));

    let close = json!({"txs": [transfer(11, 12, 7), {"op": "close_day", "date": "2028-01-14"}]});
    let close = venue.broker(0, 0).post("/v1/transactions", close).await.unwrap()["results"][1]["seq"].take();
    let closed = statement("2028-01-14").await.unwrap();
    assert_eq!(
        json!([closed["provisional"], closed["to"], closed["closing"]]),
        json!([null, close, {"1": "988"}])
    );
    let books = moments("2028-01-14").await;
    assert!(books.iter().all(|it| it.as_ref().unwrap()["at"] == close), "{books:?}");
    assert_refused(statement("2028-01-15").await, 404, "not_found");
    moments("2028-01-15").await.into_iter().for_each(|it| _ = assert_refused(it, 503, "unavailable"));

    venue.apply(&[json!({"op": "open_accounts", "first": 40, "broker": 1})]).await;
    venue.apply(&[set_date("2028-01-17"), transfer(11, 12, 1)]).await;
    for is_stored in [false, true] {
        let last = broker.stage("executed").await;
        until(async || (!is_stored || broker.stage("stored").await == last).then_some(())).await;
        assert_eq!(statement("2028-01-14").await.unwrap(), closed);
        let holiday = statement("2028-01-15").await.unwrap();
        assert_eq!(json!([holiday["lines"], holiday["closing"]]), json!([[], closed["closing"]]));
        for date in ["2028-01-14", "2028-01-16"] {
            assert_eq!(moments(date).await, books);
        }
        assert_eq!(statement("2028-01-17").await.unwrap()["provisional"], true);
    }
}

#[tokio::test]
async fn a_claim_is_seen_only_by_its_two_sides_and_a_closed_day_hides_no_other_wait() {
    let venue = crate::level_2::without_clerks().fund().await.at_level(4).await;
    venue
        .apply(&[json!({"op": "open_accounts", "first": 30, "count": 2, "broker": 3}), issue(1, 30, 1 << 30)])
        .await;
    venue.apply(&[&bond(2, 30, json!({}))[..], &[issue(2, 31, 9)]].concat()).await;
    let other = json!({"op": "instruct", "seller": 31, "buyer": 30, "ref": 1, "asset": 2, "quantity": 9, "settle_date": "2028-01-14"});
    venue.apply(&[instruct(1, 1, "2028-01-14"), instruct(2, 1, "2028-01-14"), other]).await;
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"}), instruct(1, 2, "2028-01-17")]).await;
    venue.apply(&[instruct(1, 3, "2028-01-17"), instruct(2, 3, "2028-01-17")]).await;
    let listed = venue.broker(1, 0).get("/v1/instructions").await.unwrap();
    let waits = listed["instructions"].as_array().unwrap().iter().map(|it| &it["waiting_for"]);
    assert_eq!(Vec::from_iter(waits), ["day_closed", "match", "date"]);

    venue.run("open-day 2028-01-17 --confirm --cluster cluster.json");
    let items = json!([{"seller": 20, "buyer": 11, "ref": 1}, {"seller": 31, "buyer": 30, "ref": "1"}]);
    let answer =
        venue.broker(0, 0).post("/v1/transactions", json!({"txs": [{"op": "settle", "items": items}]})).await;
    let path = format!("/v1/transactions/{}", answer.unwrap()["results"][0]["seq"].as_str().unwrap());
    let claim = json!({"kind": "claim", "from": 20, "to": 11, "asset": 1, "amount": "825"});
    for (broker, sees_it) in [(0, true), (1, true), (2, true), (3, false)] {
        let entry = venue.broker(broker, 1).get(&path).await.unwrap()["entry"].take();
        assert_eq!(entry["legs"].as_array().unwrap().contains(&claim), sees_it, "{entry}");
        assert!(sees_it || (entry["amount"] == "0" && entry["tx"]["items"] == json!([items[1]])), "{entry}");
    }
    assert!(venue.broker(4, 0).get(&path).await.is_err());
    let day = venue.broker(1, 0).get("/v1/accounts/11/statement?date=2028-01-17").await.unwrap();
    let last = day["lines"].as_array().unwrap().last().unwrap();
    assert_eq!(json!([last["kind"], last["amount"], day["closing"]["1"]]), json!(["claim", "825", "925"]));
}

#[tokio::test]
#[should_panic(expected = "the stream stays in doubt")]
async fn known_issue_a_reopened_rust_stream_is_refused_a_request_beyond_the_feature_level() {
    use keelhaul_client::{Client, Code, Options};
    let venue = Venue::funded().await;
    let order = br#"{"op":"order","by":1,"account":10,"asset":1,"units":7}"#;
    let order = [keelhaul_clearing::json::parse(order, None).unwrap()];
    let client = Client::new(Options { timeout: crate::TIMEOUT, ..Options::of(&venue.manifest) }).unwrap();
    let failure = client.stream("desk", 1).submit(order.iter().collect()).await.unwrap_err();
    assert_eq!(failure.code, Code::Malformed, "the stream stays in doubt: {failure}");
}
