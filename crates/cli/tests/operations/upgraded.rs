//! What brokers read in a venue that 0.4 began.

use keelhaul_clearing::{BrokerId, Seq, json};
use keelhaul_node::Options;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    broker::Connection,
    kept_venues::{migrate, recover_from_store, unpack},
    process::keelhaul,
    start, until,
};

pub fn submit(Connection { client, threads }: &Connection, transactions: &[Value]) -> u64 {
    let parse = |it: &Value| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let request = Vec::from_iter(transactions.iter().map(parse));
    threads.block_on(client.new_stream().submit(request.iter().collect())).unwrap()[0].0.0
}

/// tests/golden/make-venue sent ten that fail from here on, and then opened broker 2's accounts, which some of them name.
const FIRST: u64 = 14;
const OPENING: u64 = FIRST + 10;

fn with_failures() -> TempDir {
    unpack(&keelhaul_golden::folder().join("venue-48b8ed49-failures.tar.xz"))
}

/// Broker 1 sees so many of them, and broker 2 none.
fn assert_seen(dir: &TempDir, count: u64) {
    let cluster = start(dir, Options { slot_ms: Some(120), ..Options::default() });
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
    assert_eq!([seen_by(2), seen_by(1)], [vec![OPENING], Vec::from_iter(FIRST..FIRST + count)]);
    let last = submit(&connection, &[json!({"op": "set_date_limit", "days": 9})]);
    until("the tables are whole", || connection.status().stored >= last);
}

/// Seven name an account of broker 1's, and only the first three failed in a way which shows that it was open.
#[test]
fn a_failure_of_0_4_is_shown_for_no_later_account_and_for_every_open_one_once_it_is_completed() {
    let dir = with_failures();
    recover_from_store(&dir);
    assert_seen(&dir, 3);
    // The history is then in no archive and no backup, but only in the tables.
    let complete = || {
        let report = keelhaul(&dir, "recover --dir . --confirm --folders current --json");
        let report: Value = serde_json::from_str(&report).unwrap();
        assert_eq!(report["may_have_lost"], "nothing");
        report["executed_after"].as_u64().unwrap()
    };
    assert!(complete() < FIRST);
    assert_seen(&dir, 7);
    assert!(complete() > OPENING, "the tables have the completed entries");
}

#[test]
fn the_migration_completes_the_failures_of_0_4() {
    let dir = with_failures();
    migrate(&dir);
    assert_seen(&dir, 7);
}
