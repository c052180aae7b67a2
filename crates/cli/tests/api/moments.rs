//! Positions, holders and accounts as of one moment, and assets by their symbol.

use reqwest::Method;
use serde_json::{Value, json};

use crate::{Caller, Venue, assert_refused, transfer, until};

/// After transaction 4 of a funded venue. Broker 1 is the agent of asset 2.
async fn list_a_fund(venue: &Venue) {
    let txs = json!([
        {"op": "set_feature_level", "level": 2},
        {"op": "list_asset", "asset": 2, "symbol": "T30", "kind": "fund", "cash": 1, "issuer": 10, "price": 100},
        {"op": "issue", "asset": 2, "first": 19, "count": 3, "amount": 5},
    ]);
    venue.broker(0, 0).submit("set-up", 5, txs).await.unwrap();
}

async fn submit(venue: &Venue, tx: Value) -> u64 {
    let reply = venue.broker(0, 0).submit(&tx.to_string(), 1, json!([tx])).await.unwrap();
    assert_eq!(reply["results"][0]["status"], "ok");
    reply["results"][0]["seq"].as_str().unwrap().parse().unwrap()
}

async fn accounts_in(caller: &Caller, path: &str) -> Vec<u64> {
    let page = caller.get(path).await.unwrap();
    let rows = page["positions"].as_array().or(page["accounts"].as_array()).unwrap();
    rows.iter().map(|row| row["account"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn a_cursor_alone_keeps_its_moment_and_a_date_is_served_once_it_has_closed() {
    let venue = Venue::funded().await;
    let [broker, elsewhere] = [0, 1].map(|gateway| venue.broker(1, gateway));
    let first = broker.get("/v1/positions?limit=9").await.unwrap();
    list_a_fund(&venue).await;
    submit(&venue, json!({"op": "set_date", "date": "2027-01-04"})).await;
    let close = submit(&venue, transfer(19, 20, 1)).await;
    let next = first["next"].as_str().unwrap();
    let last = elsewhere.get(&format!("/v1/positions?after={next}")).await.unwrap();
    let due = json!(["4", [{"account": 19, "asset": 1, "amount": "1000"}], null]);
    assert_eq!(json!([last["at"], last["positions"], last["next"]]), due);

    for ahead in ["date=2027-01-04", "at=1000"] {
        let answer = broker.call_once(Method::GET, &format!("/v1/positions?{ahead}"), String::new()).await;
        assert_refused(answer, 503, "unavailable");
    }
    for wrong in ["at=1&date=2027-01-04", "date=4.1.2027", "after=7", &format!("at=3&after={next}")] {
        assert_refused(broker.get(&format!("/v1/positions?{wrong}")).await, 400, "malformed");
    }
    for path in ["positions", "accounts", "assets/1/holders"] {
        assert_refused(broker.get(&format!("/v1/{path}?after=4-0-0-all")).await, 403, "forbidden");
    }

    submit(&venue, json!({"op": "set_date", "date": "2027-01-06"})).await;
    submit(&venue, json!({"op": "set_price", "asset": 2, "price": 101})).await;
    for date in ["2027-01-04", "2027-01-05"] {
        let page = broker.get(&format!("/v1/positions?date={date}&marks=true")).await.unwrap();
        assert_eq!(json!([page["at"], page["marks"]]), json!([close.to_string(), {"2": "100"}]));
    }
    assert_eq!(broker.get("/v1/positions?marks=true").await.unwrap()["marks"], json!({"2": "101"}));
}

#[tokio::test]
async fn only_the_venue_and_the_agent_of_then_and_now_see_another_brokers_holders() {
    let venue = Venue::funded().await;
    list_a_fund(&venue).await;
    let [operator, one, two] = &[0, 1, 2].map(|broker| venue.broker(broker, 0));
    let seen = async |query: &str| {
        let path = format!("/v1/assets/2/holders{query}");
        [accounts_in(operator, &path).await, accounts_in(one, &path).await, accounts_in(two, &path).await]
    };
    let all = &[19, 20, 21][..];
    assert_eq!(seen("").await, [all, all, &[20, 21]]);
    let begun = one.get("/v1/assets/2/holders?limit=1").await.unwrap();
    assert_eq!(begun["all_brokers"], true);
    assert_eq!(accounts_in(one, "/v1/assets/1/holders").await, Vec::from_iter(10..20));
    assert_refused(one.get("/v1/assets/3/holders").await, 404, "not_found");

    submit(&venue, json!({"op": "set_account", "account": 10, "broker": 2})).await;
    submit(&venue, json!({"op": "set_account", "account": 21, "broker": 1})).await;
    assert_eq!(seen("").await, [all, &[19, 21], all]);
    assert_eq!(seen("?at=7").await, [all, &[19], &[20, 21]]);
    let rest = format!("/v1/assets/2/holders?after={}", begun["next"].as_str().unwrap());
    assert_refused(one.get(&rest).await, 403, "forbidden");
    assert_eq!(accounts_in(one, "/v1/accounts").await, Vec::from_iter((11..20).chain([21])));
    assert_eq!(accounts_in(two, "/v1/accounts?at=7").await, Vec::from_iter(20..30));
    assert!(accounts_in(two, "/v1/accounts?at=1").await.is_empty());

    submit(&venue, json!({"op": "set_frozen", "account": 10, "frozen": true})).await;
    assert_eq!(seen("").await, [all, &[19, 21], &[20]]);
}

#[tokio::test]
async fn a_symbol_finds_just_the_assets_that_have_it_even_if_it_is_a_number() {
    let venue = Venue::funded().await;
    let symbols = [(9, "T30"), (3, "912828"), (912_828, "T300"), (4, "T30"), (4, "REFUSED"), (5, "A&B +1")];
    let txs = symbols
        .map(|(asset, symbol)| json!({"op": "list_asset", "asset": asset, "symbol": symbol, "kind": "cash"}));
    venue.broker(0, 0).submit("set-up", 5, json!(txs)).await.unwrap();
    let cases = [
        ("T30", &[4, 9][..]),
        ("T30&from=5", &[9]),
        ("912828", &[3]),
        ("REFUSED", &[]),
        ("A%26B%20%2B1", &[5]),
    ];
    for (symbol, due) in cases {
        let page = venue.broker(1, 0).get(&format!("/v1/assets?symbol={symbol}")).await.unwrap();
        let found = page["assets"].as_array().unwrap().iter().map(|record| &record["asset"]);
        assert_eq!(json!(Vec::from_iter(found)), json!(due), "{symbol}");
    }
    assert_refused(venue.broker(1, 0).get("/v1/assets?symbol=").await, 400, "malformed");
}

#[tokio::test]
async fn a_feed_has_each_new_mark_only_if_it_asks() {
    let venue = Venue::funded().await;
    list_a_fund(&venue).await;
    let mark = |asset| json!({"op": "set_price", "asset": asset, "price": 101});
    let txs = json!([mark(2), mark(1), transfer(10, 11, 1), transfer(20, 21, 1), mark(2)]);
    venue.broker(0, 0).submit("set-up", 8, txs).await.unwrap();
    for (query, due) in [("", json!(["11"])), ("&marks=true", json!(["8", "11", "12"]))] {
        let seen = until(async || {
            let batch = venue.broker(2, 0).get(&format!("/v1/feed/next?from=8{query}")).await.unwrap();
            let seqs = Vec::from_iter(batch["entries"].as_array()?.iter().map(|entry| &entry["seq"]));
            (!seqs.is_empty()).then(|| json!(seqs))
        });
        assert_eq!(seen.await, due);
    }
}
