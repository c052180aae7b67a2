//! Running a cluster of real processes: starting, stopping, changing and breaking it, and keeping strangers
//! out.

mod broker;
mod changes;
mod clerks;
#[cfg(target_os = "linux")]
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod deployment;
#[cfg(target_os = "linux")]
mod disks;
mod equivalence;
mod far_site;
#[path = "../common/gateways.rs"]
mod gateways;
mod kept_venues;
mod limits;
mod machine;
mod maxima;
mod moments;
mod monitoring;
#[cfg(target_os = "linux")]
mod one_history;
#[cfg(target_os = "linux")]
mod operator;
mod ports;
#[cfg(target_os = "linux")]
mod procedures;
mod process;
#[path = "../common/programs.rs"]
mod programs;
mod reconciliation;
mod recovery;
#[cfg(target_os = "linux")]
mod resuming;
mod rosters;
mod rotation;
mod s3_server;
mod spoilt_store;
mod stalls;
mod status;
mod store_prefix;
mod stores;
mod strangers;
mod throttled_store;
mod up;
mod upgraded;

use std::path::Path;

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::NodeId;
use tempfile::TempDir;

use crate::common::{TIMEOUT, until};

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
const SLOT_MS: u64 = 600;

fn start(dir: &TempDir, options: Options) -> LocalCluster {
    let options = Options { slot_ms: options.slot_ms.or(Some(SLOT_MS)), ..options };
    LocalCluster::start(Path::new(PROGRAM), dir.path(), ports::with_ports(dir.path(), options)).unwrap()
}

fn node(name: &str) -> NodeId {
    name.parse().unwrap()
}
