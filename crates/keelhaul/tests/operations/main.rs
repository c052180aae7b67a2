//! Running a cluster of real processes: starting, stopping, changing and breaking it, and keeping strangers
//! out.

mod broker;
mod changes;
mod chaos;
mod deployment;
mod equivalence;
mod limits;
mod process;
mod strangers;
mod up;

use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::NodeId;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
const SLOT_MS: u64 = 600;
/// Only a broken cluster takes this long, however busy the machine.
const PATIENCE: Duration = Duration::from_secs(120);

fn start(dir: &TempDir, options: Options) -> LocalCluster {
    LocalCluster::start(
        Path::new(PROGRAM),
        dir.path(),
        Options { slot_ms: options.slot_ms.or(Some(SLOT_MS)), ..options },
    )
    .unwrap()
}

fn node(name: &str) -> NodeId {
    name.parse().unwrap()
}

#[track_caller]
fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
