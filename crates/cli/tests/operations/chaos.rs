//! A short run of `keelhaul chaos`.

use keelhaul_node::Options;
use serde_json::Value;
use tempfile::TempDir;

use crate::{process::keelhaul, start};

fn report(dir: &TempDir, arguments: &str) -> Value {
    let report: Value = serde_json::from_str(&keelhaul(dir, &format!("chaos --json {arguments}"))).unwrap();
    let checked = &report["verdict"]["Ok"];
    assert!(
        ["acknowledged", "reads", "anchored_batches"].iter().all(|&count| checked[count].as_u64() > Some(0))
    );
    report
}

#[test]
fn the_promises_are_kept_while_faults_overlap() {
    let dir = TempDir::new().unwrap();
    let report = report(&dir, "--seed 1 --seconds 20 --rate 500 --accounts 2000 --no-deadlines");
    assert!(!report["faults"].as_object().unwrap().is_empty());
}

#[test]
fn a_running_cluster_can_be_checked_again_and_again() {
    let dir = TempDir::new().unwrap();
    let _cluster = start(&dir, Options { tls: true, ..Options::default() });
    for _ in 0..2 {
        report(&dir, "--cluster cluster.json --no-faults --seconds 3 --rate 500 --accounts 2000");
    }
}

#[test]
fn the_promises_are_kept_through_disasters_and_interrupted_recoveries() {
    let dir = TempDir::new().unwrap();
    let arguments =
        "--seed 1 --seconds 15 --rate 500 --accounts 2000 --no-deadlines --faults disaster,lost-archives";
    assert!(!report(&dir, arguments)["faults"].as_object().unwrap().is_empty());
}
