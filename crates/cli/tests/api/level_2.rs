//! Feature level 2 as brokers see it: the door, what is still open, and whose business each entry is.

use std::path::Path;

use keelhaul_clearing::files;
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Caller, PROGRAM, Venue, assert_refused, transfer, until};

impl Caller {
    /// Submits transactions that must all end `ok`, and gives the last one's sequence number.
    pub(crate) async fn settles(&self, txs: Value) -> u64 {
        let first = self.get("/v1/streams/level-2").await.unwrap()["next"].as_u64().unwrap();
        let answer = self.submit("level-2", first, txs).await.unwrap();
        let results = answer["results"].as_array().unwrap();
        assert!(results.iter().all(|result| result["status"] == "ok"), "{answer}");
        number(&results.last().unwrap()["seq"])
    }

    async fn entries_from(&self, from: u64) -> Vec<Value> {
        self.get(&format!("/v1/log?from={from}")).await.unwrap()["entries"].as_array().unwrap().clone()
    }
}

fn number(decimal: &Value) -> u64 {
    decimal.as_str().unwrap().parse().unwrap()
}

pub(crate) fn column(list: &Value, field: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

/// At level 2, with the fund 2, which broker 3's account 30 issues, and of which accounts 19 and 20 hold 500 each.
pub(crate) async fn depository() -> (Venue, [Caller; 5]) {
    as_depository(without_clerks().fund().await).await
}

pub(crate) async fn as_depository(venue: Venue) -> (Venue, [Caller; 5]) {
    let callers = [0, 1, 2, 3, 4].map(|id| venue.broker(id, usize::from(id % 2)));
    let setup = json!([
        {"op": "set_feature_level", "level": 2},
        {"op": "set_date", "date": "2027-01-04"},
        {"op": "open_accounts", "first": 30, "broker": 3},
        {"op": "list_asset", "asset": 2, "symbol": "FUND", "kind": "fund", "cash": 1, "issuer": 30, "price": 1_000_000},
        {"op": "set_asset", "asset": 2, "forward": true},
        {"op": "issue", "asset": 1, "first": 30, "amount": 1000},
        {"op": "issue", "asset": 2, "first": 19, "count": 2, "amount": 500},
    ]);
    callers[0].settles(setup).await;
    (venue, callers)
}

pub(crate) fn instruct(seller: u32, buyer: u32, reference: u64, quantity: u64, cash: u64) -> Value {
    json!({"op": "instruct", "seller": seller, "buyer": buyer, "ref": reference, "asset": 2, "quantity": quantity,
           "cash_amount": cash, "settle_date": "2027-01-04"})
}

#[tokio::test]
async fn a_request_that_overtakes_the_rise_of_the_level_on_its_stream_is_out_of_order() {
    let venue = without_clerks();
    let overtake =
        async || venue.broker(0, 1).submit("file", 2, json!([{"op": "cut_off", "asset": 1}])).await;
    assert_eq!(assert_refused(overtake().await, 409, "out_of_order")["next"], 1);
    venue.broker(0, 0).submit("file", 1, json!([{"op": "set_feature_level", "level": 2}])).await.unwrap();
    assert_eq!(overtake().await.unwrap()["results"][0]["status"], "unknown_asset");
}

#[tokio::test]
async fn a_request_right_behind_the_rise_of_the_level_in_one_call_is_not_malformed() {
    let venue = without_clerks();
    let requests = [json!({"op": "set_feature_level", "level": 2}), json!({"op": "cut_off", "asset": 1})];
    let call = json!({"requests": requests.map(|it| json!({"txs": [it]}))});
    until(async || {
        let reply = venue.broker(0, 0).post("/v1/submissions", call.clone()).await.unwrap();
        let [rise, behind] = [0, 1].map(|place| &reply["answers"][place]);
        assert!(rise["reply"].is_null() || behind["error"]["code"] != "malformed", "{reply}");
        behind.get("reply").map(drop)
    })
    .await;
}

#[tokio::test]
async fn every_gateway_refuses_level_2_until_it_is_activated_and_takes_it_typed_straight_afterwards() {
    let venue = without_clerks();
    let early = json!([{"op": "cut_off", "asset": 1}]);
    for request in [json!({"txs": early}), json!({"txs": early, "dry_run": true})] {
        let error =
            assert_refused(venue.broker(1, 1).post("/v1/transactions", request).await, 400, "malformed");
        assert!(error["message"].as_str().unwrap().contains("`keelhaul activate 2`"), "{error}");
    }
    assert_eq!(
        venue.broker(1, 1).get("/v1/instructions").await.unwrap(),
        json!({"seq": "0", "instructions": []})
    );

    let vector = include_str!("../../../../tests/vectors/level-2.jsonl");
    let txs =
        files::read_transactions(vector.as_bytes()).skip(1).map(|it| rpc::typed::transaction(&it.unwrap()));
    let (request, operator) =
        (rpc::SubmitRequest { txs: txs.collect(), ..Default::default() }, venue.broker(0, 1));
    let mut client = KeelhaulClient::connect(operator.url.clone()).await.unwrap();
    venue.broker(0, 0).settles(json!([{"op": "set_feature_level", "level": 2}])).await;
    for dry_run in [Some(true), None] {
        let reply =
            client.submit(operator.grpc(rpc::SubmitRequest { dry_run, ..request.clone() })).await.unwrap();
        let lines = (2..)
            .zip(reply.into_inner().results)
            .map(|(seq, it)| format!("{seq} {} {}", it.status, it.amount));
        let expected = include_str!("../../../../tests/vectors/level-2.results").lines().skip(1);
        assert_eq!(Vec::from_iter(lines), Vec::from_iter(expected));
    }
    let ranges = vec![json!({"op": "pay_holders", "asset": 1, "first": 0, "count": 1_000}); 33];
    let moves = vec![json!({"op": "set_account", "account": 1, "broker": 1}); 6_001];
    for (txs, fits) in [(ranges, 32), (moves, 6_000)] {
        for dry_run in [false, true] {
            let answer = operator.post("/v1/transactions", json!({"txs": txs, "dry_run": dry_run})).await;
            assert_eq!(assert_refused(answer, 413, "too_large")["fits"], fits);
        }
    }
}

#[tokio::test]
async fn brokers_read_their_own_instructions_reservations_and_orders() {
    let (_venue, [operator, one, two, agent, stranger]) = depository().await;
    let both = [instruct(20, 10, 1, 5, 5), instruct(20, 10, 2, 501, 5), instruct(20, 10, 3, 5, 1_001)];
    one.settles(json!([both[0], both[1], both[2], instruct(19, 30, 4, 5, 5)])).await;
    two.settles(json!(both)).await;
    let waits = async |caller: &Caller, query: &str| {
        column(
            &caller.get(&format!("/v1/instructions?{query}")).await.unwrap()["instructions"],
            "waiting_for",
        )
    };
    assert_eq!(waits(&one, "").await, json!(["match", null, "securities", "cash"]));
    assert_eq!(waits(&two, "").await, waits(&operator, "state=matched").await);
    assert_eq!(waits(&agent, "").await, json!(["match"]));
    assert_eq!(waits(&stranger, "").await, json!([]));
    assert_eq!(waits(&one, "state=cash").await, json!(["cash"]));
    let next = one.get("/v1/instructions?limit=2").await.unwrap()["next"].clone();
    assert_eq!(
        waits(&one, &format!("after={}", next.as_str().unwrap())).await,
        json!(["securities", "cash"])
    );
    for query in ["state=late", "after=x"] {
        assert_refused(one.get(&format!("/v1/instructions?{query}")).await, 400, "malformed");
    }
    let side = |agreed| json!({"agreed": agreed, "held": false, "cancelling": false});
    assert_eq!(
        agent.get("/v1/instructions/19/30/4").await.unwrap(),
        json!({"seller": 19, "buyer": 30, "ref": "4", "asset": 2, "quantity": "5", "cash_amount": "5",
               "settle_date": "2027-01-04", "partial": false, "state": "unmatched", "seller_side": side(true),
               "buyer_side": side(false), "waiting_for": "match"})
    );
    assert_refused(two.get("/v1/instructions/19/30/4").await, 404, "not_found");

    let reserve = |reference, to| json!({"op": "reserve", "account": 19, "ref": reference, "to": to, "asset": 2, "amount": 7});
    let order = json!({"op": "order", "account": 19, "asset": 2, "cash_amount": 40});
    one.settles(json!([reserve(1, 20), reserve(2, 30), order])).await;
    agent.settles(json!([{"op": "cut_off", "asset": 2}])).await;
    one.settles(json!([order])).await;
    for (caller, refs) in [(&one, json!(["1", "2"])), (&two, json!(["1"]))] {
        assert_eq!(
            column(&caller.get("/v1/accounts/19/reservations").await.unwrap()["reservations"], "ref"),
            refs
        );
    }
    assert_refused(stranger.get("/v1/accounts/19/reservations").await, 403, "forbidden");
    assert_eq!(
        column(&one.get("/v1/accounts/19/orders").await.unwrap()["orders"], "cycle"),
        json!(["closed", "open"])
    );
    assert_refused(two.get("/v1/accounts/19/orders").await, 403, "forbidden");
    let accounts = one.post("/v1/query", json!({"accounts": [19, 18]})).await.unwrap()["accounts"].clone();
    assert_eq!(column(&accounts, "reserved"), json!([{"1": "80", "2": "14"}, {}]));
    let fund = stranger.get("/v1/assets/2").await.unwrap();
    assert_eq!(json!([fund["forward"], fund["suspended"], fund["cycle"]]), json!([true, false, "closed"]));
}

#[tokio::test]
async fn a_broker_sees_only_its_part_of_a_settle_or_a_coupon_and_a_beneficiary_sees_a_release() {
    let (_venue, [operator, one, two, _, stranger]) = depository().await;
    let items = json!([{"seller": 19, "buyer": 18, "ref": "1"}, {"seller": 20, "buyer": 21, "ref": "1"}]);
    let reserve = json!({"op": "reserve", "account": 30, "ref": 1, "to": 20, "asset": 1, "amount": 7});
    let first = 1 + operator
        .settles(json!([instruct(19, 18, 1, 100, 0), instruct(20, 21, 1, 500, 0), reserve]))
        .await;
    operator
        .settles(json!([
            {"op": "settle", "items": items},
            {"op": "announce", "asset": 2, "record_date": "2027-01-04"},
            {"op": "declare", "asset": 2, "rate": 10_000_000_000_u64},
            {"op": "pay_holders", "asset": 2, "first": 5, "count": 77},
            {"op": "release", "account": 30, "ref": 1},
        ]))
        .await;
    let ops = async |caller: &Caller| column(&column(&json!(caller.entries_from(first).await), "tx"), "op");
    assert_eq!(ops(&stranger).await, json!(["announce", "declare"]));
    assert_eq!(ops(&one).await, json!(["settle", "announce", "declare", "pay_holders"]));
    let seen = two.entries_from(first).await;
    assert_eq!(seen[0]["tx"]["items"], json!([items[1]]));
    assert_eq!(seen[3]["legs"], json!([{"kind": "payout", "from": 30, "to": 21, "asset": 1, "amount": "5"}]));
    assert!(seen[3]["amount"] != "10" && seen[3]["tx"]["count"] != 77, "{}", seen[3]);
    assert_eq!(seen[4]["tx"]["op"], "release");
}

#[tokio::test]
async fn entries_and_statements_belong_to_whoever_carried_the_account_at_the_time() {
    let (venue, [operator, ..]) = depository().await;
    let moved_to = |broker| json!({"op": "set_account", "account": 10, "broker": broker});
    let first = operator.settles(json!([transfer(10, 30, 1)])).await;
    // One gateway learns the account's broker before it moves, and the other only once all is in the store.
    assert_eq!(venue.broker(1, 0).entries_from(first).await.len(), 1);
    let last = operator
        .settles(json!([moved_to(4), transfer(10, 30, 2), moved_to(1), transfer(10, 30, 4), moved_to(2)]))
        .await;
    for gateway in [0, 1] {
        for (broker, places) in [(1, &[0, 1, 3, 4, 5][..]), (4, &[1, 2, 3]), (2, &[5])] {
            let entries = venue.broker(broker, gateway).entries_from(first).await;
            assert_eq!(Vec::from_iter(entries.iter().map(|entry| number(&entry["seq"]) - first)), places);
        }
        let statement = async |broker, query: &str| {
            venue.broker(broker, gateway).get(&format!("/v1/accounts/10/statement?{query}")).await
        };
        let page = statement(4, "").await.unwrap();
        assert_eq!((number(&page["from"]), column(&page["lines"], "amount")), (first + 1, json!(["-2"])));
        assert_eq!(
            json!([page["opening"], page["closing"], page["next"]]),
            json!([{"1": "999"}, {"1": "997"}, null])
        );
        let gap = assert_refused(statement(1, "").await, 403, "forbidden");
        assert_eq!(gap["next"], first + 3);
        let page = statement(1, &format!("to={}", first + 2)).await.unwrap();
        assert_eq!((column(&page["lines"], "amount"), &page["next"]), (json!(["1000", "-1"]), &Value::Null));
        assert_eq!(
            column(&statement(1, &format!("from={}", first + 3)).await.unwrap()["lines"], "amount"),
            json!(["-4"])
        );
        for query in
            [format!("to={}", first - 1), format!("from={}", first + 4), "date=1970-01-01".to_owned()]
        {
            assert_refused(statement(4, &query).await, 403, "forbidden");
        }
        assert_refused(venue.broker(4, gateway).get("/v1/accounts/10").await, 403, "forbidden");
        until(async || (number(&operator.get("/v1/status").await.unwrap()["stored"]) == last).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn every_statement_of_an_account_that_left_and_came_back_adds_up() {
    let (venue, [operator, one, ..]) = depository().await;
    let moved_to = |broker| json!({"op": "set_account", "account": 10, "broker": broker});
    let day = |day| json!({"op": "set_date", "date": format!("2027-01-0{day}")});
    let of_day = async |caller: &Caller, day| {
        caller.get(&format!("/v1/accounts/10/statement?date=2027-01-0{day}")).await
    };
    // The 7th is a holiday.
    operator.settles(json!([day(5), moved_to(2), day(6), transfer(30, 10, 50), day(8)])).await;
    for day in 6..=8 {
        assert_refused(of_day(&one, day).await, 403, "forbidden");
    }
    assert_refused(of_day(&one, 9).await, 404, "not_found");
    operator.settles(json!([moved_to(1), day(9), transfer(10, 11, 2)])).await;
    for day in [4, 9] {
        assert_eq!(of_day(&one, day).await.unwrap(), of_day(&operator, day).await.unwrap());
    }
    for day in [6, 7] {
        assert_refused(of_day(&one, day).await, 403, "forbidden");
    }
    let mut command = std::process::Command::new(PROGRAM);
    command.args(["statement", "10", "--as", "1", "--json", "--cluster"]).arg(venue.cluster.manifest_path());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let printed =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>().map(Result::unwrap);
    let figures = printed.map(|it| json!([it["opening"], column(&it["lines"], "amount"), it["closing"]]));
    assert_eq!(
        Value::from_iter(figures),
        json!([[{}, ["1000"], {"1": "1000"}], [{"1": "1050"}, ["-2"], {"1": "1048"}]])
    );
}

#[tokio::test]
async fn a_request_of_level_2_is_replayed_without_a_majority_by_a_gateway_that_has_seen_none() {
    let (mut venue, _) = depository().await;
    let (here, there) = (venue.broker(1, 0), venue.broker(1, 1));
    let reserve = json!([{"op": "reserve", "account": 10, "ref": 1, "to": 20, "asset": 1, "amount": 7}]);
    let answer = here.submit("desk", 1, reserve.clone()).await.unwrap();
    for index in 0..2 {
        venue.cluster.kill(keelhaul_protocol::NodeId { role: Role::Sequencer, index }).unwrap();
    }
    assert_eq!(there.submit("desk", 1, reserve).await.unwrap(), crate::replayed(answer));
}

/// These tests settle by hand.
pub fn without_clerks() -> Venue {
    let dir = TempDir::new().unwrap();
    let options = Options {
        counts: [(Role::Executor, 1)].into(),
        slot_ms: Some(600),
        clerks: Some(0),
        ..Options::default()
    };
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
    Venue { manifest: cluster.manifest(), cluster, dir }
}

#[tokio::test]
async fn each_operation_of_level_2_has_a_command_that_says_what_came_of_it() {
    let (venue, _) = depository().await;
    let terms = "--asset 2 --quantity 100 --cash-amount 90 --settle-date 2027-01-04 --partial";
    for (words, wanted) in [
        (&*format!("instruction add 19/20/7 --as 1 {terms} --held"), "waiting for the other side"),
        (&format!("instruction add 19/20/7 --as 2 {terms}"), "ok, matched"),
        ("instruction list --as 2 --state hold", "19/20/7 FUND 100 90 2027-01-04 hold"),
        ("instruction release 19/20/7 --as 1", "lifted"),
        ("instruction settle 19/20/7=40 --as 1", "settled"),
        ("instruction hold 19/20/7 --as 2", "on hold"),
        ("instruction show 19/20/7 --as 1", r#""quantity": "60""#),
        ("instruction cancel 19/20/7 --as 1", "can still settle"),
        ("instruction cancel 19/20/7 --as 2", "ok, cancelled"),
        (
            "reservation add --as 1 --account 10 --ref 1 --to 20 --asset 1 --amount 70 --until 2027-02-01",
            "reserved 70",
        ),
        ("reservation capture --as 2 --account 10 --ref 1 --amount 20", "captured 20"),
        ("reservation list --as 2 --account 10", "1 20 1 50 2027-02-01"),
        ("balance 10 --as 1", "of which reserved 10 1 980 50"),
        ("reservation release --as 2 --account 10 --ref 1", "released 50"),
        ("order add --as 1 --account 11 --asset 2 --cash-amount 5", "ordered"),
        ("order withdraw --as 1 --account 11 --asset 2", "withdrawn"),
        ("order add --as 1 --account 19 --asset 2 --units 200", "ordered"),
        ("order cut-off --as 3 --asset 2", "closed"),
        ("order list --as 1 --account 19 --json", r#""cycle":"closed""#),
        ("order strike --as 3 --asset 2 --price 1500000", "300 reserved"),
        ("order fill --as 3 --asset 2 --first 0", "dealt with: 1"),
        ("event announce --as 3 --asset 2 --record-date 2027-01-05", "announced"),
        ("open-day 2027-01-05 --confirm", "is open"),
        ("event declare --as 3 --asset 2 --rate 100000000000 --next 2027-07-05", "80 reserved"),
        ("event pay --as 3 --asset 2 --first 0", "paid 80"),
        ("event announce --as 3 --asset 2 --clear", "cleared"),
        ("set asset 2 --suspended true", "ok"),
        ("show asset 2", r#""suspended": true, "forward": true, "paying": false"#),
        ("set open-limit 1 --limit 0", "ok"),
        ("set account 12 --broker 4", "ok"),
        ("balance 12 --as 4", "12 1 1000"),
    ] {
        let said = String::from_utf8(venue.run(&format!("{words} --cluster cluster.json"))).unwrap();
        assert!(Vec::from_iter(said.split_whitespace()).join(" ").contains(wanted), "{words}: {said}");
    }
}

#[tokio::test]
async fn the_status_has_a_feature_level_as_soon_as_its_activation_is_acknowledged() {
    let venue = Venue::funded().await;
    let operator = venue.broker(0, 0);
    // A connection that is open already leaves no time for a resolver's next report.
    let status = operator.http().get(format!("{}/v1/status", operator.url)).bearer_auth(&operator.key);
    let ask = async || status.try_clone().unwrap().send().await.unwrap().error_for_status().ok();
    for level in [2, 3] {
        until(ask).await.bytes().await.unwrap();
        operator.settles(json!([{"op": "set_feature_level", "level": level}])).await;
        assert_eq!(until(ask).await.json::<Value>().await.unwrap()["feature_level"], level);
    }
}
