//! What brokers read in a venue that 0.4 began.

use keelhaul_clearing::{BrokerId, Seq, json};
use keelhaul_node::Options;
use serde_json::{Value, json};

use crate::{broker::Connection, kept_venues::unpack, start, until};

/// Far from the accounts and assets of the kept venue.
const BASE: u32 = 7_000_000;

pub fn submit(Connection { client, threads }: &Connection, transactions: &[Value]) -> u64 {
    let parse = |it: &Value| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let request = Vec::from_iter(transactions.iter().map(parse));
    threads.block_on(client.new_stream().submit(request.iter().collect())).unwrap()[0].0.0
}

#[test]
fn no_failed_transaction_from_before_or_after_the_switch_is_shown_for_an_account_that_was_opened_later() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    let cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    let (manifest, [own, later]) = (cluster.manifest(), [BASE, BASE + 2]);
    let connection = Connection::new(&manifest);
    let open = |first, broker| json!({"op": "open_accounts", "first": first, "count": 2, "broker": broker});
    let pay = |from, to| json!({"op": "transfer", "from": from, "to": to, "asset": BASE, "amount": 5});
    let failures = [
        pay(own, own + 1),
        json!({"op": "atomic", "txs": [pay(own, own + 1), pay(later, later + 1), pay(own, later)]}),
        json!({"op": "retire", "asset": BASE, "account": own, "amount": 1}),
        pay(own, later),
        open(own + 1, 7),
        json!({"op": "issue", "asset": BASE, "first": own, "count": 4, "amount": 9}),
        json!({"op": "transfer", "from": later, "to": own, "asset": BASE + 1, "amount": 5}),
        json!({"op": "set_frozen", "account": later, "frozen": true}),
        json!({"op": "redeem", "account": later, "asset": BASE, "units": 1}),
        json!({"op": "list_asset", "asset": BASE, "symbol": "F", "kind": "fund", "cash": BASE, "issuer": later, "price": 1}),
    ];
    let cash = json!({"op": "list_asset", "asset": BASE, "symbol": "C", "kind": "cash"});
    submit(&connection, &[cash, open(own, 1)]);
    let activate = [json!({"op": "set_feature_level", "level": 2})];
    let before = submit(&connection, &failures);
    let beside = submit(&connection, &[&activate[..], &failures].concat()) + 1;
    let after = submit(&connection, &failures);
    let opening = submit(&connection, &[open(later, 2)]);

    let seen_by = |broker| {
        let client = connection.client.with_key(&manifest.keys[&broker]);
        let (mut seen, mut next) = (Vec::new(), Seq(before));
        while next.0 <= opening {
            let page = connection.threads.block_on(client.log(next, 100)).unwrap();
            seen.extend(page.entries.iter().map(|entry| entry.seq.0));
            next = page.next;
        }
        seen
    };
    // In the older entries only the first three failed in a way which shows that the account was open.
    let due = Vec::from_iter((before..before + 3).chain(beside..beside + 3).chain(after..after + 7));
    assert_eq!([seen_by(2), seen_by(1)], [vec![opening], due.clone()]);
    until("they are stored", || connection.status().stored >= opening);
    assert_eq!([seen_by(2), seen_by(1)], [vec![opening], due]);
}
