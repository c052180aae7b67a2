//! Feature levels 2 and 4 on a cluster of real processes: its exports, its audit, its restart and its recovery.

use std::{fs, process::Command};

use keelhaul_clearing::{BrokerId, Date, Operation, Transaction, files};
use keelhaul_node::Options;
use keelhaul_protocol::Role;
use keelhaul_workload::conflict;
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Connection,
    process::{failure, keelhaul},
    start, until,
};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors");
const EXPORTS: [&str; 4] = ["results", "balances", "reserved", "legs"];

fn options() -> Options {
    Options { slot_ms: Some(120), counts: [(Role::Executor, 4)].into(), ..Options::default() }
}

/// Checks that all is as `replay` has it, in the exports and in the audit of the whole chain.
fn assert_matches_replay(dir: &TempDir, connection: &Connection) {
    let root = keelhaul(
        dir,
        "replay all.jsonl --results results --balances balances --reserved reserved --legs legs",
    );
    until("all is final and stored", || {
        let status = connection.status();
        status.executed > 0 && (status.r#final(), status.stored) == (status.executed, status.executed)
    });
    for what in EXPORTS {
        keelhaul(dir, &format!("export {what} exported --cluster cluster.json"));
        let [exported, replayed] = ["exported", what].map(|name| fs::read(dir.path().join(name)).unwrap());
        assert!(exported == replayed && !exported.is_empty(), "{what}");
    }
    assert!(keelhaul(dir, "audit --json --cluster cluster.json").contains(root.trim()));
}

#[test]
fn the_vectors_of_level_2_are_refused_until_it_is_activated_and_then_settle_and_audit() {
    let dir = TempDir::new().unwrap();
    let vector = fs::read_to_string(format!("{VECTORS}/level-2.jsonl")).unwrap();
    let (activation, rest) = vector.split_once('\n').unwrap();
    assert!(activation.contains("set_feature_level"));
    for (name, text) in [
        ("all.jsonl", &*vector),
        ("rest.jsonl", rest),
        ("early.jsonl", r#"{"op":"cut_off","by":0,"asset":1}"#),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    let cluster = start(&dir, without_clerks());
    for words in ["submit early.jsonl --stream early --cluster cluster.json", "replay early.jsonl"] {
        let message = failure(Command::new(PROGRAM).args(words.split(' ')).current_dir(&dir));
        assert!(message.contains("`keelhaul activate 2`") && message.contains("line 1"), "{message}");
    }
    keelhaul(&dir, "activate 2 --cluster cluster.json");
    keelhaul(&dir, "submit rest.jsonl --stream rest --cluster cluster.json");
    assert_matches_replay(&dir, &Connection::new(&cluster.manifest()));
    assert_replay_is_vector(&dir, "level-2");
}

fn assert_replay_is_vector(dir: &TempDir, name: &str) {
    for what in EXPORTS {
        let expected = fs::read(format!("{VECTORS}/{name}.{what}")).unwrap();
        assert!(fs::read(dir.path().join(what)).unwrap() == expected, "{what}");
    }
}

#[test]
fn the_vectors_of_level_4_settle_and_audit() {
    let dir = TempDir::new().unwrap();
    fs::copy(format!("{VECTORS}/level-4.jsonl"), dir.path().join("all.jsonl")).unwrap();
    let cluster = start(&dir, without_clerks());
    keelhaul(&dir, "submit all.jsonl --stream all --cluster cluster.json");
    assert_matches_replay(&dir, &Connection::new(&cluster.manifest()));
    assert_replay_is_vector(&dir, "level-4");
}

#[test]
fn a_venue_with_rows_proves_its_balances_resumes_and_is_recovered_from_backup_tables_or_ledger() {
    // The file raises the level in its first request, and the next ones do not wait for that.
    assert_proves_resumes_and_recovers(&conflict::level_2(3, 20_000));
}

#[test]
fn a_venue_at_level_4_whose_day_is_closed_proves_its_balances_resumes_and_is_recovered() {
    let date = Date(30_000);
    let close = [
        Operation::SetDateLimit { days: u16::MAX },
        Operation::SetDate { date },
        Operation::CloseDay { date },
    ];
    let mut transactions = conflict::level_4(3, 4_000);
    transactions.extend(close.map(|operation| Transaction { by: BrokerId::VENUE, operation }));
    assert_proves_resumes_and_recovers(&transactions);
}

fn assert_proves_resumes_and_recovers(transactions: &[Transaction]) {
    let (dir, mut text) = (TempDir::new().unwrap(), Vec::new());
    transactions.iter().for_each(|it| files::write_transaction(&mut text, it).unwrap());
    fs::write(dir.path().join("all.jsonl"), text).unwrap();
    let cluster = start(&dir, without_clerks());
    let connection = Connection::new(&cluster.manifest());
    keelhaul(&dir, "submit all.jsonl --stream all --cluster cluster.json");
    assert_matches_replay(&dir, &connection);
    keelhaul(&dir, "prove --account 1 --asset 1 --cluster cluster.json");
    drop(cluster);

    let cluster = start(&dir, without_clerks());
    assert_matches_replay(&dir, &Connection::new(&cluster.manifest()));
    drop(cluster);

    for lost in [&[][..], &["backup"], &["backup", "transactions", "legs"]] {
        lost.iter().for_each(|folder| fs::remove_dir_all(dir.path().join("store").join(folder)).unwrap());
        for node in fs::read_dir(dir.path().join("data")).unwrap().map(Result::unwrap) {
            if !node.file_name().to_string_lossy().starts_with("ledger") {
                fs::remove_dir_all(node.path()).unwrap();
            }
        }
        keelhaul(&dir, "recover --dir . --confirm");
        let cluster = start(&dir, without_clerks());
        assert_matches_replay(&dir, &Connection::new(&cluster.manifest()));
    }
}

/// The files settle by hand.
fn without_clerks() -> Options {
    Options { clerks: Some(0), ..options() }
}
