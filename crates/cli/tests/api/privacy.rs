//! What a broker is shown of an entry that also concerns others, by every call that gives entries.

use base64::prelude::{BASE64_STANDARD, Engine};
use keelhaul_clearing::{Notes, Transaction, json::write_quoted};
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use serde_json::{Value, json};

use crate::{Caller, Venue, transfer, until};

const DENYING_RULE: &str =
    r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) i64.const -7))"#;

/// Submits transactions, and gives the last one's number.
async fn submit(venue: &Venue, broker: u16, txs: Value) -> u64 {
    let answer = venue.broker(broker, 0).submit(&rand::random::<u64>().to_string(), 1, txs).await.unwrap();
    answer["results"].as_array().unwrap().last().unwrap()["seq"].as_str().unwrap().parse().unwrap()
}

/// The transaction of an entry from gRPC, whichever way it is encoded.
fn transaction_of(entry: &rpc::LogEntry) -> Value {
    if entry.packed.is_empty() {
        let text: Value = serde_json::from_str(&entry.tx).unwrap();
        let typed = serde_json::to_value(&entry.transaction).unwrap();
        // Only the text quotes its amounts.
        let parts = |tx: &Value| json!([tx["txs"], tx["first"], tx["count"]]).to_string().replace('"', "");
        assert!(typed.is_null() || parts(&typed) == parts(&text), "{typed} {text}");
        return text;
    }
    let mut text = Vec::new();
    let note = Notes::from_bytes(entry.packed_note.clone()).pop_front();
    write_quoted(&postcard::from_bytes::<Transaction>(&entry.packed).unwrap(), note.borrowed(), &mut text);
    serde_json::from_slice(&text).unwrap()
}

async fn first_event(caller: &Caller, from: u64) -> Value {
    let request = caller.http().get(format!("{}/v1/feed?from={from}", caller.url)).bearer_auth(&caller.key);
    let (mut response, mut text) = (request.send().await.unwrap(), String::new());
    loop {
        text += std::str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
        let events = text.lines().filter_map(|line| serde_json::from_str(line.strip_prefix("data:")?).ok());
        if let Some(entry) = events.into_iter().find(|event: &Value| event["tx"].is_object()) {
            return entry;
        }
    }
}

/// An entry as a broker is shown it, once the lookup, the log and the feed have all agreed, over HTTP and gRPC.
async fn shown(venue: &Venue, broker: u16, seq: u64) -> Value {
    let caller = venue.broker(broker, 1);
    let entry = caller.get(&format!("/v1/transactions/{seq}")).await.unwrap()["entry"].take();
    for path in ["log", "feed/next"] {
        let first =
            async || caller.get(&format!("/v1/{path}?from={seq}")).await.unwrap()["entries"].get(0).cloned();
        assert_eq!(until(first).await, entry);
    }
    assert_eq!(first_event(&caller, seq).await, entry);

    let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    let lookup =
        until(async || client.get_transaction(caller.grpc(rpc::TransactionRequest { seq })).await.ok());
    let mut others = Vec::from_iter(lookup.await.into_inner().entry);
    for packed in [false, true] {
        for brief in [false, true] {
            let request = || caller.grpc(rpc::LogRequest { from: seq, packed, brief, ..Default::default() });
            others.push(
                until(async || client.get_log(request()).await.ok()).await.into_inner().entries.remove(0),
            );
        }
        let mut request = rpc::FeedRequest::default();
        (request.from, request.packed) = (seq, packed);
        let mut feed = client.feed(caller.grpc(request)).await.unwrap().into_inner();
        others.push(until(async || feed.message().await.unwrap().unwrap().entries.into_iter().next()).await);
    }
    for other in others {
        assert_eq!(
            (&transaction_of(&other), other.reason.as_deref()),
            (&entry["tx"], entry["reason"].as_str())
        );
    }
    entry
}

fn prices(entry: &Value) -> Vec<&str> {
    let members = entry["tx"]["txs"].as_array().unwrap().iter();
    members.map(|member| member["price"].as_str().unwrap_or("none")).collect()
}

#[tokio::test]
async fn a_broker_sees_only_its_own_members_of_anothers_group() {
    let venue = Venue::funded().await;
    let set_up = json!([
        {"op": "open_accounts", "first": 30, "broker": 3},
        {"op": "open_accounts", "first": 40, "broker": 4},
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 40, "price": 1_000_000},
        {"op": "issue", "asset": 2, "first": 10, "amount": 100},
        {"op": "issue", "asset": 2, "first": 40, "amount": 100},
        {"op": "issue", "asset": 1, "first": 30, "amount": 1000},
        {"op": "set_authority", "account": 10, "broker": 3, "allowed": true},
        {"op": "set_authority", "account": 20, "broker": 3, "allowed": true},
    ]);
    submit(&venue, 0, set_up).await;
    let members = json!([
        {"op": "trade", "buyer": 30, "seller": 10, "asset": 2, "quantity": 100, "price": 990_000},
        {"op": "trade", "buyer": 20, "seller": 30, "asset": 2, "quantity": 100, "price": 1_010_000},
        {"op": "subscribe", "account": 30, "asset": 2, "cash_amount": 50},
    ]);
    let seq = submit(&venue, 3, json!([{"op": "atomic", "txs": members}])).await;
    let all = ["990000", "1010000", "none"];
    // The issuer's broker is named by no member, but the subscription's legs touch its account.
    for (broker, members) in [(0, &all[..]), (3, &all), (1, &all[..1]), (2, &all[1..2]), (4, &all[2..])] {
        let entry = shown(&venue, broker, seq).await;
        assert_eq!((entry["status"].as_str(), &prices(&entry)[..]), (Some("ok"), members), "broker {broker}");
    }
}

#[tokio::test]
async fn a_broker_learns_which_member_of_the_venues_group_failed_and_why_only_if_it_sees_that_one() {
    let venue = Venue::funded().await;
    let set_up = json!([
        {"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 0, "price": 1_000_000},
        {"op": "install_rule", "rule": 1, "wasm": BASE64_STANDARD.encode(wat::parse_str(DENYING_RULE).unwrap())},
        {"op": "set_rule", "asset": 2, "rule": 1},
    ]);
    submit(&venue, 0, set_up).await;
    let denied = json!({"op": "transfer", "from": 20, "to": 21, "asset": 2, "amount": 1});
    let seq = submit(&venue, 0, json!([{"op": "atomic", "txs": [transfer(10, 11, 5), denied]}])).await;
    for (broker, due) in [(0, json!([2, 1, "-7"])), (2, json!([1, 0, "-7"])), (1, json!([1, null, null]))] {
        let entry = shown(&venue, broker, seq).await;
        assert_eq!(json!([prices(&entry).len(), entry["member"], entry["reason"]]), due, "broker {broker}");
    }
}

#[tokio::test]
async fn a_broker_sees_no_bound_of_a_range_beyond_its_own_accounts() {
    let venue = Venue::funded().await;
    let issue = json!([
        {"op": "open_accounts", "first": 30, "count": 5, "broker": 1},
        {"op": "issue", "asset": 1, "first": 17, "count": 15, "amount": 9},
    ]);
    let issue = submit(&venue, 0, issue).await;
    let failed_issue = json!([{"op": "issue", "asset": 1, "first": 5, "count": 900, "amount": 9}]);
    let failed_opening = json!([{"op": "open_accounts", "first": 5, "count": 900, "broker": 7}]);
    for (seq, due) in [
        (issue, [[17, 3, 5], [20, 10, 10]]),
        (submit(&venue, 0, failed_issue).await, [[10, 10, 0], [20, 10, 0]]),
        (submit(&venue, 0, failed_opening).await, [[10, 10, 0], [20, 10, 0]]),
    ] {
        for (broker, due) in (1..).zip(due) {
            let entry = shown(&venue, broker, seq).await;
            let legs = entry["legs"].as_array().unwrap().len();
            assert_eq!(json!([entry["tx"]["first"], entry["tx"]["count"], legs]), json!(due), "{entry}");
        }
    }
    assert_eq!(shown(&venue, 0, issue).await["tx"]["count"], 15);
}

#[tokio::test]
async fn a_listing_that_failed_is_seen_by_its_issuers_broker_and_no_other() {
    let venue = Venue::funded().await;
    let fund = json!({"op": "list_asset", "asset": 1, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 10, "price": 1});
    let path = format!("/v1/transactions/{}", submit(&venue, 0, json!([fund])).await);
    assert_eq!(venue.broker(1, 0).get(&path).await.unwrap()["entry"]["status"], "already_exists");
    crate::assert_refused(venue.broker(2, 0).get(&path).await, 404, "not_found");
}

#[tokio::test]
async fn a_transfer_is_seen_by_the_broker_of_that_moment_when_its_account_moves_within_the_block() {
    let venue = Venue::funded().await;
    submit(&venue, 0, json!([{"op": "set_feature_level", "level": 2}])).await;
    let moved_to = |broker| json!({"op": "set_account", "account": 10, "broker": broker});
    let txs =
        json!([transfer(10, 20, 1), moved_to(3), transfer(10, 20, 2), moved_to(4), transfer(10, 20, 3)]);
    let first = submit(&venue, 0, txs).await - 4;
    for (broker, places) in [(1, &[0, 1][..]), (2, &[0, 2, 4]), (3, &[1, 2, 3]), (4, &[3, 4])] {
        shown(&venue, broker, first + places[0]).await;
        let page = venue.broker(broker, 1).get(&format!("/v1/log?from={first}")).await.unwrap();
        let seen = page["entries"].as_array().unwrap().iter().map(|entry| entry["seq"].as_str().unwrap());
        let expected = Vec::from_iter(places.iter().map(|place| (first + place).to_string()));
        assert_eq!(Vec::from_iter(seen), expected, "broker {broker}");
    }
}

#[tokio::test]
async fn nobody_carries_an_account_before_it_is_opened() {
    let venue = Venue::funded().await;
    let failures = json!([
        transfer(10, 31, 5),
        {"op": "set_frozen", "account": 32, "frozen": true},
        {"op": "open_accounts", "first": 29, "count": 5, "broker": 7},
        {"op": "issue", "asset": 1, "first": 5, "count": 30, "amount": 9},
        {"op": "atomic", "txs": [transfer(10, 11, 1_000_000_000), transfer(33, 34, 1), transfer(5, 6, 1)]},
    ]);
    let group = submit(&venue, 0, failures).await;
    let openings = json!([
        {"op": "open_accounts", "first": 5, "count": 5, "broker": 1},
        {"op": "open_accounts", "first": 30, "count": 5, "broker": 3},
    ]);
    let (first, last) = (group - 4, submit(&venue, 0, openings).await);
    let newcomer = venue.broker(3, 1);
    for seq in first..=group {
        crate::assert_refused(newcomer.get(&format!("/v1/transactions/{seq}")).await, 404, "not_found");
    }
    let page = newcomer.get(&format!("/v1/log?from={first}")).await.unwrap();
    assert_eq!(page["entries"][0]["seq"], last.to_string());
    assert_eq!(first_event(&newcomer, first).await["seq"], last.to_string());

    assert_eq!(shown(&venue, 1, first).await["status"], "unknown_account");
    let (issue, group) = (shown(&venue, 1, group - 1).await, shown(&venue, 1, group).await);
    assert_eq!(json!([issue["tx"]["first"], issue["tx"]["count"]]), json!([10, 10]));
    assert_eq!(json!([prices(&group).len(), group["member"]]), json!([1, 0]));
}
