//! A cluster of real processes, in which broker 1 carries accounts 1 to 999, each with `FUNDS` of asset 1.

use std::{
    fs,
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use keelhaul_manifest::Manifest;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{RequestId, Role};
use serde_json::{Value, json};
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
/// Only a broken cluster takes this long, however busy the machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const FUNDS: u64 = 1_000_000;
/// How many transactions it takes to set the venue up.
pub const SET_UP: u64 = 4;

pub struct Venue {
    pub cluster: LocalCluster,
    pub manifest: Manifest,
    dir: TempDir,
}

impl Venue {
    pub fn start(gateways: u16, tls: bool) -> Self {
        let dir = TempDir::new().unwrap();
        let counts = [(Role::Executor, 1), (Role::Gateway, gateways)].into();
        let options = Options { counts, tls, ..Options::default() };
        let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
        let venue = Self { manifest: cluster.manifest(), cluster, dir };
        let set_up: [_; SET_UP as usize] = [
            json!({"op": "open_accounts", "by": 0, "first": 1, "count": 999, "broker": 1}),
            json!({"op": "list_asset", "by": 0, "asset": 2, "symbol": "EUR", "kind": "cash"}),
            json!({"op": "list_asset", "by": 0, "asset": 1, "symbol": "F", "kind": "fund", "cash": 2, "issuer": 1, "price": 1}),
            json!({"op": "issue", "by": 0, "asset": 1, "first": 1, "count": 999, "amount": FUNDS}),
        ];
        venue.submit(&set_up);
        venue
    }

    /// Submits as the venue, and returns the command's warnings.
    pub fn submit(&self, transactions: &[Value]) -> String {
        let file = self.dir.path().join("transactions.jsonl");
        fs::write(&file, transactions.iter().map(|line| line.to_string() + "\n").collect::<String>())
            .unwrap();
        let mut submit = Command::new(PROGRAM);
        let output = submit
            .arg("submit")
            .arg(file)
            .args(["--for", "0", "--stream", &keelhaul_client::new_id().to_string()])
            .arg("--cluster")
            .arg(self.cluster.manifest_path())
            .output()
            .unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}

/// An id that was made this long ago.
pub fn id_aged(age: Duration) -> String {
    let made = SystemTime::UNIX_EPOCH.elapsed().unwrap() - age;
    RequestId::new(made.as_millis() as u64, rand::random()).to_string()
}
