//! What brokers read in a venue that 0.4 began.

use keelhaul_clearing::{BrokerId, Seq, json};
use keelhaul_node::Options;
use serde_json::Value;

use crate::{
    broker::Connection,
    kept_venues::{migrate, unpack},
    start,
};

pub fn submit(Connection { client, threads }: &Connection, transactions: &[Value]) -> u64 {
    let parse = |it: &Value| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let request = Vec::from_iter(transactions.iter().map(parse));
    threads.block_on(client.new_stream().submit(request.iter().collect())).unwrap()[0].0.0
}

/// tests/golden/make-venue sent ten that fail, and then opened broker 2's accounts, which some of them name.
#[test]
fn no_failed_transaction_of_0_4_is_shown_for_an_account_that_was_opened_later() {
    const FIRST: u64 = 14;
    const OPENING: u64 = FIRST + 10;
    let dir = unpack(&keelhaul_golden::folder().join("venue-48b8ed49-failures.tar.xz"));
    migrate(&dir);
    let cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    let manifest = cluster.manifest();
    let connection = Connection::new(&manifest);
    let seen_by = |broker| {
        let client = connection.client.with_key(&manifest.keys[&broker]);
        let (mut seen, mut next) = (Vec::new(), Seq(FIRST));
        while next.0 <= OPENING {
            let page = connection.threads.block_on(client.log(next, 100)).unwrap();
            seen.extend(page.entries.iter().map(|entry| entry.seq.0).filter(|&seq| seq <= OPENING));
            next = page.next;
        }
        seen
    };
    // Only the first three failed in a way which shows that the account was open.
    assert_eq!([seen_by(2), seen_by(1)], [vec![OPENING], Vec::from_iter(FIRST..FIRST + 3)]);
}
