//! Clerks as real processes. What they choose to do is tested in the simulation.

use std::fs;

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    broker::Connection,
    kept_venues::{migrate, unpack},
    process::keelhaul,
    start, until,
    upgraded::submit,
};

/// Far from the accounts and assets of the kept venue. The fund and the buyer have the next ids.
const BASE: u32 = 7_000_000;

fn clerks(cluster: &LocalCluster) -> usize {
    cluster.topology().of(Role::Clerk).count()
}

fn assert_clerks_settle(dir: &TempDir, cluster: &LocalCluster) {
    let settled = || -> u64 {
        let buyer: Value = serde_json::from_str(&keelhaul(
            dir,
            &format!("show account {} --cluster cluster.json", BASE + 1),
        ))
        .unwrap();
        buyer["balances"][(BASE + 1).to_string()].as_str().map_or(0, |amount| amount.parse().unwrap())
    };
    let before = settled();
    let instruction = json!({
        "op": "instruct", "seller": BASE, "buyer": BASE + 1, "ref": 1, "asset": BASE + 1, "quantity": 1, "settle_date": "1970-01-01"
    });
    submit(&Connection::new(&cluster.manifest()), &[instruction]);
    until("a clerk has settled it", || settled() > before);
}

#[test]
fn a_venue_from_0_4_gains_clerks_and_they_outlast_rotate_and_recover() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    migrate(&dir);
    let options = || Options { slot_ms: Some(120), ..Options::default() };
    let cluster = start(&dir, options());
    let connection = Connection::new(&cluster.manifest());
    let last = 4
        + submit(
            &connection,
            &[
                json!({"op": "open_accounts", "first": BASE, "count": 2, "broker": 1}),
                json!({"op": "list_asset", "asset": BASE, "symbol": "C", "kind": "cash"}),
                json!({"op": "list_asset", "asset": BASE + 1, "symbol": "F", "kind": "fund", "cash": BASE, "issuer": BASE, "price": 1}),
                json!({"op": "issue", "asset": BASE + 1, "first": BASE, "amount": 9}),
                json!({"op": "set_feature_level", "level": 2}),
            ],
        );
    until("the activation is final", || connection.status().r#final() >= last);
    assert_eq!(clerks(&cluster), 2);
    for step in 1..=3 {
        keelhaul(&dir, "rotate --dir .");
        let log = |id| fs::read_to_string(cluster.log_path(id)).unwrap();
        let has_taken = |id| log(id).matches("took new credentials").count() == step;
        until("every node has taken its file", || cluster.nodes().into_iter().all(has_taken));
        assert_clerks_settle(&dir, &cluster);
    }
    drop(cluster);

    keelhaul(&dir, "recover --dir . --confirm");
    assert_clerks_settle(&dir, &start(&dir, options()));
    assert_eq!(clerks(&start(&dir, Options { clerks: Some(0), ..options() })), 0);
    assert_eq!(clerks(&start(&dir, options())), 0);
}

#[test]
fn clerks_complete_the_depository_workload_and_it_matches_serial_execution() {
    let dir = TempDir::new().unwrap();
    let _cluster = start(&dir, Options::default());
    let load = "bench --cluster cluster.json --json --workload depository --accounts 20000 --instructions 12000 --rate 1000 \
                --seconds 2 --cycle-txs 1500 --later-txs 300 --reads 0 --statements 0 --feeds 0 --list-assets false --check";
    let report: Value = serde_json::from_str(&keelhaul(&dir, load)).unwrap();
    assert!(report["check"]["acknowledged"].as_u64() > Some(0), "{report}");
    // The workload has none of these operations. A clerk's metrics would miss a request whose receipt was lost.
    until("the clerks have settled, paid and filled", || {
        let [log, results] = ["log", "results"].map(|what| {
            keelhaul(&dir, &format!("export {what} {what} --cluster cluster.json"));
            fs::read_to_string(dir.path().join(what)).unwrap()
        });
        [("settle", 0), ("pay_holders", 1), ("fill_orders", 1)].into_iter().all(|(name, least)| {
            let theirs =
                log.lines().zip(results.lines()).filter(|(line, _)| line.contains(&format!("{name:?}")));
            theirs
                .filter_map(|(_, result)| result.split_once(" ok "))
                .any(|it| it.1.parse::<u64>().unwrap() >= least)
        })
    });
}
