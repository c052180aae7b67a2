//! `keelhaul bench` against real processes. Only counts are asserted, and never waits.

use std::{
    fs,
    path::Path,
    process::Command,
    time::{SystemTime, UNIX_EPOCH},
};

use keelhaul_node::{LocalCluster, Options};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");

struct Bench {
    cluster: LocalCluster,
    folder: tempfile::TempDir,
}

impl Bench {
    fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options = Options { slot_ms: Some(1000), ..Options::default() };
        Self {
            cluster: LocalCluster::start(Path::new(PROGRAM), &folder.path().join("up"), options).unwrap(),
            folder,
        }
    }

    fn keelhaul(&self, arguments: &str) -> Vec<u8> {
        let output =
            Command::new(PROGRAM).args(arguments.split(' ')).current_dir(&self.folder).output().unwrap();
        assert!(
            output.status.success() && output.stderr.is_empty(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        output.stdout
    }

    fn report(&self, arguments: &str) -> Value {
        let cluster = self.cluster.manifest_path();
        let arguments = format!("bench --json --reads 100 --cluster {} {arguments}", cluster.display());
        serde_json::from_slice(&self.keelhaul(&arguments)).unwrap()
    }

    /// How many transactions a checked run offered, and how many the log then held in all.
    fn checked(&self, arguments: &str) -> (u64, u64) {
        let report = self.report(&format!("--check {arguments}"));
        assert!(count(&report["confirmed"]) > 0 && count(&report["reads"]["confirmed"]) > 0, "{report}");
        assert_eq!(report["check"]["acknowledged"], report["confirmed"]);
        assert!(count(&report["check"]["unacknowledged"]) <= count(&report["unknown"]));
        (offered(&report), count(&report["check"]["transactions"]))
    }
}

fn count(figure: &Value) -> u64 {
    figure.as_u64().unwrap()
}

fn offered(summary: &Value) -> u64 {
    ["confirmed", "refused", "unknown"].iter().map(|name| count(&summary[name])).sum()
}

#[test]
fn every_step_offers_its_rate_and_a_later_workload_shares_the_cluster() {
    let bench = Bench::start();
    let report = bench.report("--workload close --accounts 2000 --rate 200,500 --seconds 1 --lanes 3");
    assert_eq!(report["series"].as_array().unwrap().iter().map(offered).collect::<Vec<_>>(), [200, 500]);
    assert_eq!(offered(&report["reads"]), 200);
    assert_eq!(bench.checked("--workload storm --param 20 --accounts 2000 --rate 300 --seconds 1").0, 300);
}

#[test]
fn a_market_is_answered_as_the_log_says_over_every_protocol() {
    let bench = Bench::start();
    let market = "--workload market --accounts 500 --instructions 20000 --basket 5,20 --seconds 1";
    for load in ["--protocol http", "--protocol grpc", "--protocol http --shared-connections", "--retries 1"]
    {
        assert!((200..400).contains(&bench.checked(&format!("{market} --rate 300 {load}")).0), "{load}");
    }
    assert!(bench.checked(&format!("{market} --in-flight 10 --shared-connections")).0 > 10);
}

#[test]
fn a_files_set_up_is_applied_once_and_not_counted() {
    let bench = Bench::start();
    let file = bench.keelhaul("workload plain --accounts 500 --txs 300");
    fs::write(bench.folder.path().join("file.jsonl"), file).unwrap();
    let (offered, logged) = bench.checked("--file file.jsonl --rate 1000.0 --seconds 1");
    assert_eq!(offered, 300);
    let (offered, logged_later) = bench.checked("--file file.jsonl --rate 100 --seconds 1");
    assert!(offered == 100 && logged_later <= logged + 100);
}

#[test]
fn parts_of_a_load_merge_into_one_checked_report() {
    let bench = Bench::start();
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 3;
    let load = format!("--workload plain --accounts 2000 --rate 601 --seconds 1 --start-at {start_at}");
    std::thread::scope(|scope| {
        for part in [1, 2] {
            let (bench, load) = (&bench, &load);
            scope.spawn(move || bench.report(&format!("{load} --part {part}/2 --record {part}.json")));
        }
    });
    let report = bench.report("--merge 1.json 2.json --check");
    assert_eq!((offered(&report), &report["check"]["acknowledged"]), (601, &report["confirmed"]));
}
