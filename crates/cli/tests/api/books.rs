//! What a back office reads: legs, times, references, statements, records and the feed, and who may see which.

use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{Caller, Venue, assert_refused, replayed, transfer, until};

/// A rule that charges 7 for anything.
const CHARGING_RULE: &str =
    r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (i64.const 7)))"#;

fn leg(kind: &str, from: u32, to: u32, asset: u32, amount: u64) -> Value {
    json!({"kind": kind, "from": from, "to": to, "asset": asset, "amount": amount.to_string()})
}

/// Broker 1 buys from broker 2, and broker 3 carries the issuer. Broker 4 has nothing to do with it.
#[tokio::test]
async fn a_trade_can_be_booked_by_everyone_whose_business_it_is_and_by_nobody_else() {
    use base64::Engine;
    let venue = Venue::funded().await;
    let [operator, buyer, seller, issuer, stranger] =
        [0, 1, 2, 3, 4].map(|id| venue.broker(id, usize::from(id % 2)));
    let wasm = base64::prelude::BASE64_STANDARD.encode(wat::parse_str(CHARGING_RULE).unwrap());
    let setup = json!([
        {"op": "open_accounts", "first": 30, "broker": 3},
        {"op": "list_asset", "asset": 2, "symbol": "FUND", "kind": "fund", "cash": 1, "issuer": 30,
         "price": 1_000_000, "fee_bps": 100},
        {"op": "issue", "asset": 2, "first": 20, "amount": 500},
        {"op": "install_rule", "rule": 1, "wasm": wasm},
        {"op": "set_rule", "asset": 2, "rule": 1, "cost_max": 1000},
        {"op": "set_authority", "account": 20, "broker": 1, "allowed": true, "limit": 900},
        {"op": "set_date", "date": "2027-01-04"},
    ]);
    operator.submit("set-up", 5, setup).await.unwrap();
    let mut live = Events::open(&issuer, "?from=12", None).await;

    let trade =
        json!({"op": "trade", "buyer": 10, "seller": 20, "asset": 2, "quantity": 200, "price": 1_000_000});
    let group = json!({"op": "atomic", "txs": [transfer(10, 11, 1), transfer(10, 11, 5_000)]});
    let request = json!({"stream": "desk/a", "first": 1, "txs": [trade, group], "legs": true});
    let legs = [
        leg("delivery", 20, 10, 2, 200),
        leg("cash", 10, 20, 1, 200),
        leg("fee", 20, 0, 1, 2),
        leg("charge", 20, 30, 1, 7),
    ];
    let results = json!({"results": [
        {"seq": "12", "status": "ok", "amount": "200", "legs": legs},
        {"seq": "13", "status": "insufficient_funds", "amount": "0", "legs": []},
    ]});
    assert_eq!(buyer.post("/v1/transactions", request.clone()).await.unwrap(), results);
    operator
        .submit("set-up", 12, json!([{"op": "set_date", "date": "2027-01-05"}, transfer(20, 21, 5)]))
        .await
        .unwrap();
    assert_eq!(
        venue.broker(1, 0).post("/v1/transactions", request).await.unwrap(),
        replayed(results),
        "a repeat has them too"
    );

    let entry =
        async |caller: &Caller| caller.get("/v1/transactions/12").await.map(|found| found["entry"].clone());
    let own = entry(&buyer).await.unwrap();
    assert_eq!((&own["legs"], &own["date"]), (&json!(legs), &json!("2027-01-04")));
    assert_eq!((&own["stream"], &own["number"]), (&json!("desk/a"), &json!(1)));
    assert_is_recent(own["time"].as_str().unwrap());
    assert_eq!(entry(&operator).await.unwrap(), own);
    let seen_with = |legs: &[Value]| {
        let mut seen = own.as_object().unwrap().clone();
        seen.retain(|field, _| !["stream", "number"].contains(&field.as_str()));
        seen["legs"] = json!(legs);
        Value::from(seen)
    };
    assert_eq!(entry(&seller).await.unwrap(), seen_with(&legs));
    assert_eq!(entry(&issuer).await.unwrap(), seen_with(&legs[3..]));
    assert_eq!(live.next().await, (12, seen_with(&legs[3..])));
    assert_refused(entry(&stranger).await, 404, "not_found");
    let log = stranger.get("/v1/log").await.unwrap();
    let seen: Vec<_> = log["entries"].as_array().unwrap().iter().map(|entry| &entry["seq"]).collect();
    assert!(seen == ["3", "6", "9", "11", "14"] && log["next"] == "16", "only the market's changes: {log}");

    references_find_only_the_callers_own(&buyer, &seller, &own).await;
    statements_add_up(&seller, &buyer).await;
    records_show_terms_and_authorities(&seller, &stranger).await;
    a_feed_resumes_and_ends_with_its_key(&venue).await;
    grpc_gives_typed_entries_and_legs_in_a_session(&buyer).await;
    until(async || (operator.get("/v1/status").await.unwrap()["stored"] == "17").then_some(())).await;
    statements_add_up(&seller, &buyer).await;
    references_find_only_the_callers_own(&buyer, &seller, &own).await;
}

fn assert_is_recent(time: &str) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap();
    let [earliest, latest] =
        [now - crate::TIMEOUT, now].map(|at| keelhaul_protocol::Timestamp(at.as_millis() as u64));
    assert!((earliest.to_string()..=latest.to_string()).contains(&time.to_owned()), "{time}");
}

async fn references_find_only_the_callers_own(buyer: &Caller, seller: &Caller, trade: &Value) {
    assert_eq!(&buyer.get("/v1/streams/desk%2Fa/1").await.unwrap(), trade);
    assert_eq!(buyer.get("/v1/streams/desk%2Fa/2").await.unwrap()["member"], 1);
    assert_eq!(buyer.get("/v1/streams/desk%2Fa").await.unwrap(), json!({"next": 3}));
    assert_eq!(buyer.get("/v1/streams/desk%2F2").await.unwrap(), json!({"next": 1}));
    assert_refused(buyer.get("/v1/streams/desk/a").await, 400, "malformed");
    for number in [0, 3, u64::MAX] {
        assert_refused(buyer.get(&format!("/v1/streams/desk%2Fa/{number}")).await, 404, "not_found");
    }
    assert_refused(seller.get("/v1/streams/desk%2Fa/1").await, 404, "not_found");
}

async fn statements_add_up(seller: &Caller, buyer: &Caller) {
    let statement = async |query: &str| {
        let mut page = seller.get(&format!("/v1/accounts/20/statement?{query}")).await.unwrap();
        for line in page["lines"].as_array_mut().unwrap() {
            assert_is_recent(line.as_object_mut().unwrap().remove("time").unwrap().as_str().unwrap());
        }
        page
    };
    let line = |kind, asset, amount: i64, counterparty| {
        let mut line = json!({"seq": "12", "date": "2027-01-04", "op": "trade", "kind": kind, "asset": asset,
                              "amount": amount.to_string(), "counterparty": counterparty});
        if asset == 1 {
            line["security"] = 2.into();
        }
        line
    };
    let lines = [
        line("delivery", 2, -200, 10),
        line("cash", 1, 200, 10),
        line("fee", 1, -2, 0),
        line("charge", 1, -7, 30),
    ];
    let (opening, closing) = (json!({"1": "1000", "2": "500"}), json!({"1": "1191", "2": "300"}));
    let day = json!({"from": "11", "to": "13", "opening": opening, "lines": lines, "closing": closing});
    assert_eq!(statement("date=2027-01-04").await, day);
    assert_eq!(statement("from=11&to=13").await, day);
    let first = statement("limit=3").await;
    assert_eq!((&first["opening"], &first["closing"]), (&json!({}), &opening));
    assert_eq!((&first["to"], &first["next"]), (&json!("11"), &json!("12")));
    assert_eq!(
        first["lines"][0],
        json!({"seq": "4", "date": "1970-01-01", "op": "issue", "kind": "issue", "asset": 1, "amount": "1000"})
    );
    assert_eq!(
        statement("from=12&limit=3").await["lines"],
        json!(lines),
        "a transaction is never cut in two"
    );
    assert_refused(seller.get("/v1/accounts/20/statement?date=2030-01-01").await, 404, "not_found");

    assert_refused(seller.get("/v1/accounts/20/statement?date=tomorrow").await, 400, "malformed");
    for path in ["20/statement", "999/statement", "20", "999"] {
        assert_refused(buyer.get(&format!("/v1/accounts/{path}")).await, 403, "forbidden");
    }
}

async fn records_show_terms_and_authorities(seller: &Caller, stranger: &Caller) {
    // The day has changed since the trade, so none of the limit is used.
    let authorities = json!([{"broker": 1, "band_bps": 10_000, "limit": "900", "used": "0"}]);
    let account = json!({"account": 20, "seq": "15", "broker": 2, "class": 0, "frozen": false,
        "authorities": authorities, "balances": {"1": "1186", "2": "300"}});
    assert_eq!(seller.get("/v1/accounts/20").await.unwrap(), account);
    let fund = json!({"asset": 2, "symbol": "FUND", "kind": "fund", "supply": "500", "cash": 1, "issuer": 30,
        "price": "1000000", "band_bps": 10_000, "fee_bps": 100, "rule": 1, "param": "0", "cost_max": 1000,
        "charge_max": i64::MAX.to_string()});
    assert_eq!(stranger.get("/v1/assets/2").await.unwrap(), fund);
    let cash = json!({"asset": 1, "symbol": "EUR", "kind": "cash", "supply": "20000"});
    assert_eq!(stranger.get("/v1/assets").await.unwrap()["assets"], json!([cash, fund]));
    assert_refused(stranger.get("/v1/assets/3").await, 404, "not_found");
}

async fn a_feed_resumes_and_ends_with_its_key(venue: &Venue) {
    let operator = venue.broker(0, 0);
    let key = operator.post("/v1/keys", json!({"broker": 2})).await.unwrap();
    let seller = Caller { key: key["key"].as_str().unwrap().to_owned(), ..venue.broker(2, 0) };
    let log = until(async || seller.get("/v1/log").await.ok()).await;
    let log = log["entries"].as_array().unwrap();
    let mut events = Events::open(&seller, "?from=1", None).await;
    for entry in log {
        assert_eq!(&events.next().await.1, entry);
    }
    let mut resumed = Events::open(&seller, "?from=1", Some(12)).await;
    assert_eq!((resumed.next().await.0, resumed.next().await.0), (14, 15));
    seller.submit("desk", 1, json!([transfer(21, 22, 1)])).await.unwrap();
    assert_eq!((events.next().await.0, resumed.next().await.0), (16, 16));

    operator
        .call(Method::DELETE, &format!("/v1/keys/{}", key["id"].as_str().unwrap()), String::new())
        .await
        .unwrap();
    let rest = tokio::time::timeout(crate::TIMEOUT, events.response.text()).await.unwrap().unwrap();
    assert!(rest.contains(": unauthenticated"), "{rest}");
}

async fn grpc_gives_typed_entries_and_legs_in_a_session(buyer: &Caller) {
    let mut client = KeelhaulClient::connect(buyer.url.clone()).await.unwrap();
    let typed =
        rpc::transaction::Operation::Transfer(rpc::Transfer { from: 12, to: 25, asset: 1, amount: 3 });
    let typed = rpc::Transaction { by: Some(1), operation: Some(typed), ..Default::default() };
    let request = rpc::SubmitRequest {
        stream: Some("typed".into()),
        first: Some(1),
        txs: vec![typed.clone()],
        legs: Some(true),
        ..Default::default()
    };
    let submissions = vec![rpc::Submission { id: 1, key: String::new(), request: Some(request) }];
    let reply = until(async || {
        let message = rpc::Submissions { submissions: submissions.clone(), ..Default::default() };
        let mut answers =
            client.session(buyer.grpc(futures_util::stream::iter([message]))).await.unwrap().into_inner();
        match answers.message().await.unwrap().unwrap().answers.remove(0).result {
            Some(rpc::answer::Result::Reply(reply)) => Some(reply),
            _ => None,
        }
    });
    let legs = reply.await.results.remove(0).legs.unwrap().legs;
    assert_eq!(json!(legs), json!([leg("delivery", 12, 25, 1, 3)]));
    let mut feed = client
        .feed(buyer.grpc(rpc::FeedRequest { from: 17, ..Default::default() }))
        .await
        .unwrap()
        .into_inner();
    let entry = until(async || feed.message().await.unwrap().unwrap().entries.pop()).await;
    assert_eq!((entry.transaction, entry.legs), (Some(typed), legs));
}

/// The gateway has never heard of account 70, and nobody has of the others.
#[tokio::test]
async fn a_broker_sees_the_markets_changes_and_of_failures_only_its_own_and_the_venues() {
    let venue = Venue::funded().await;
    let set_date = |date| json!({"op": "set_date", "date": date});
    let strays = (1..2_000).map(|step| transfer(step * 1_000, step * 1_000 + 500, 1));
    let txs: Vec<_> =
        [json!({"op": "open_accounts", "first": 70, "broker": 3})].into_iter().chain(strays).collect();
    venue.broker(0, 0).submit("set-up", 5, json!(txs)).await.unwrap();
    let txs = json!([
        transfer(71, 70, 1),
        set_date("2030-01-02"),
        set_date("2030-01-01"),
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 10, "price": 100},
        {"op": "set_rule", "asset": 2, "rule": 0},
        {"op": "set_rule", "asset": 2, "rule": 5},
        {"op": "set_price", "asset": 2, "price": 101},
    ]);
    venue.broker(0, 0).submit("set-up", 2_005, txs).await.unwrap();
    venue
        .broker(1, 0)
        .submit("desk", 1, json!([transfer(10, 70, 1_001), transfer(10, 70, 1)]))
        .await
        .unwrap();
    for (broker, due) in [
        (3, &[2005, 2006, 2008, 2009, 2013][..]),
        (1, &[2006, 2008, 2009, 2012, 2013]),
        (99, &[2006, 2008, 2009]),
    ] {
        let log = venue.broker(broker, 0).get("/v1/log?from=6").await.unwrap();
        let seen = log["entries"].as_array().unwrap().iter().map(|entry| entry["seq"].as_str().unwrap());
        assert_eq!(seen.map(|seq| seq.parse().unwrap()).collect::<Vec<u64>>(), due, "broker {broker}");
    }
    crate::assert_refused(venue.broker(3, 0).get("/v1/transactions/2012").await, 404, "not_found");
}

/// A feed, read as a browser would read it.
struct Events {
    response: reqwest::Response,
    text: String,
}

impl Events {
    async fn open(caller: &Caller, query: &str, last_event: Option<u64>) -> Self {
        let mut request =
            caller.http().get(format!("{}/v1/feed{query}", caller.url)).bearer_auth(&caller.key);
        if let Some(id) = last_event {
            request = request.header("Last-Event-ID", id);
        }
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { response, text: String::new() }
    }

    async fn next(&mut self) -> (u64, Value) {
        until(async || {
            let Some((event, rest)) = self.text.split_once("\n\n") else {
                self.text +=
                    str::from_utf8(&self.response.chunk().await.unwrap().expect("the feed ended")).unwrap();
                return None;
            };
            let fields = event.strip_prefix("id: ").map(|event| event.split_once("\ndata: ").unwrap());
            let found = fields.map(|(id, data)| (id.parse().unwrap(), serde_json::from_str(data).unwrap()));
            self.text = rest.to_owned();
            found
        })
        .await
    }
}

#[tokio::test]
async fn a_broker_with_few_entries_gets_them_all_without_the_log_being_read_in_between() {
    let venue = Venue::funded().await;
    let (operator, broker) = (venue.broker(0, 0), venue.broker(2, 0));
    let mut expected = vec![2, 3, 4];
    // The gap must be longer than a feed's first page.
    for request in 0..40 {
        let mut txs = vec![transfer(10, 11, 1); 8_000];
        let first = 5 + 8_000 * request;
        if [37, 39].contains(&request) {
            txs[7_000] = transfer(12, 20, 1);
            expected.push(first + 7_000);
        }
        operator.submit("set-up", first, json!(txs)).await.unwrap();
    }
    let status = async || operator.get("/v1/status").await.unwrap();
    until(async || (status().await["stored"] == "320004").then_some(())).await;
    // The archives have pruned nothing, so the index is all that a historian can be asked about.
    let index_answers = async || -> f64 {
        let nodes = status().await["nodes"].as_array().unwrap().clone();
        nodes.iter().filter_map(|node| node["metrics"]["history_answers_total"].as_f64()).sum()
    };

    let log = operator.get("/v1/log?from=1&limit=1").await.unwrap();
    assert_eq!((&log["next"], index_answers().await), (&json!("2"), 0.0));
    let mut feed = Events::open(&broker, "?from=1", None).await;
    for &seq in &expected {
        assert_eq!(feed.next().await.0, seq);
    }
    until(async || (index_answers().await > 0.0).then_some(())).await;
    let (mut found, mut next) = (Vec::new(), 1);
    while next <= 320_004 {
        let page = broker.get(&format!("/v1/log?from={next}")).await.unwrap();
        let number = |text: &Value| text.as_str().unwrap().parse::<u64>().unwrap();
        found.extend(page["entries"].as_array().unwrap().iter().map(|entry| number(&entry["seq"])));
        next = number(&page["next"]);
    }
    assert_eq!(found, expected);
}
