//! Reading the book as of one moment.

use futures_util::future::join_all;
use serde_json::json;

use crate::{
    driver::Language,
    start_all,
    venue::{FUNDS, SET_UP, Venue},
};

#[tokio::test(flavor = "multi_thread")]
async fn each_client_reads_every_page_of_its_accounts_and_positions_at_a_past_moment() {
    Language::all();
    let venue = Venue::start(1, false);
    let thousands = (1..=60).flat_map(|place| {
        let first = 1_000 * place;
        [
            json!({"op": "open_accounts", "by": 0, "first": first, "count": 1_000, "broker": 1}),
            json!({"op": "issue", "by": 0, "asset": 2, "first": first, "count": 1_000, "amount": 3}),
        ]
    });
    venue.submit(&Vec::from_iter(thousands));
    let (clients, at) = (start_all(&venue.manifest), SET_UP + 2 * 55);
    let answers = join_all(clients.iter().map(|client| client.ask(format!("book {at} EUR")))).await;
    let due = format!("{} {} {}", 55_999, 999 * FUNDS + 3 * 55_000, 3 * 55_000);
    assert!(answers.iter().all(|answer| *answer == due), "{answers:?}");
}

/// The Rust client gives one page at a time.
#[tokio::test(flavor = "multi_thread")]
async fn each_client_gives_every_stretch_of_an_account_that_left_and_came_back() {
    Language::all();
    let venue = Venue::start(1, false);
    let mut txs = vec![json!({"op": "set_feature_level", "by": 0, "level": 2})];
    for broker in [2, 1, 2, 1] {
        txs.push(json!({"op": "set_account", "by": 0, "account": 5, "broker": broker}));
        txs.push(json!({"op": "issue", "by": 0, "asset": 1, "first": 5, "amount": 1}));
    }
    venue.submit(&txs);
    for client in start_all(&venue.manifest).iter().filter(|client| client.language != Language::Rust) {
        assert_eq!(client.ask("statement 5").await, format!("3 3 {}", FUNDS + 4), "{:?}", client.language);
    }
}

/// Only these two take an order and go through the pages.
#[tokio::test(flavor = "multi_thread")]
async fn go_and_java_give_each_line_of_a_statement_once_in_either_order() {
    Language::all();
    let venue = Venue::start(1, false);
    let mut txs = vec![json!({"op": "set_feature_level", "by": 0, "level": 2})];
    let mut seqs = Vec::new();
    for broker in [1, 2, 1, 2, 1] {
        txs.push(json!({"op": "set_account", "by": 0, "account": 5, "broker": broker}));
        for _ in 0..5 {
            txs.push(json!({"op": "issue", "by": 0, "asset": 1, "first": 5, "amount": 1}));
            seqs.extend((broker == 1).then(|| (SET_UP + txs.len() as u64).to_string()));
        }
    }
    venue.submit(&txs);
    let clients = start_all(&venue.manifest);
    for client in clients.iter().filter(|it| matches!(it.language, Language::Go | Language::Java)) {
        for limit in [1, 2, 100] {
            let oldest = client.ask(format!("lines 5 oldest {limit}")).await;
            let oldest = Vec::from_iter(oldest.split(' '));
            assert_eq!(oldest[1..], seqs, "{:?}, after the line that funded it", client.language);
            let newest = client.ask(format!("lines 5 newest {limit}")).await;
            assert_eq!(Vec::from_iter(newest.rsplit(' ')), oldest, "{:?}", client.language);
        }
    }
}
