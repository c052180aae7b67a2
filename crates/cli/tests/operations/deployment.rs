//! `keelhaul init` and `keelhaul node`, as docs/operators/operations.md describes them.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
};

use keelhaul_manifest::{Manifest, NodeEntry};
use tempfile::TempDir;

use crate::{
    PROGRAM, SLOT_MS,
    broker::Broker,
    process::{Running, failure},
    until,
};

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A command line, run in `dir`.
fn keelhaul(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).current_dir(dir);
    command
}

fn succeed(mut command: Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

pub fn get(node: &NodeEntry, path: &str) -> std::io::Result<String> {
    let (mut socket, mut answer) =
        (TcpStream::connect(node.url.trim_start_matches("http://"))?, String::new());
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
    socket.read_to_string(&mut answer).map(|_| answer)
}

fn wait_until_healthy(node: &NodeEntry) {
    until("the node is healthy", || get(node, "/health").is_ok_and(|answer| answer.contains(" 200 OK")));
}

#[test]
fn the_guides_commands_work_on_its_list_of_machines() {
    let dir = TempDir::new().unwrap();
    std::os::unix::fs::symlink(format!("{REPOSITORY}/deploy"), dir.path().join("deploy")).unwrap();
    let guide = fs::read_to_string(format!("{REPOSITORY}/docs/operators/operations.md")).unwrap();
    let lines = guide.lines().filter_map(|line| line.strip_prefix("$ keelhaul "));
    let lines =
        lines.filter(|line| line.contains("venue")).map(|line| line.replace("file:///mnt/", "file://"));
    lines.for_each(|line| succeed(keelhaul(dir.path(), &line)));

    assert_eq!(Manifest::read(&dir.path().join("venue/cluster.json")).unwrap().nodes.len(), 85);
    assert!(failure(&mut keelhaul(dir.path(), "up --dir venue")).contains("for other machines"));
}

/// Linux gives all of 127.0.0.0/8 to loopback, so each machine can have an address of its own.
#[cfg(target_os = "linux")]
#[test]
fn nodes_run_from_their_own_files_and_follow_a_second_init() {
    let dir = TempDir::new().unwrap();
    let network = format!("127.{}.{}", rand::random_range(1..=255), rand::random::<u8>());
    let init = |sequencers: &str| {
        let machines = format!(
            "{network}.{sequencers} sequencer
             {network}.[11-12] gateway resolver poster executor*2
             {network}.13 archive ledger"
        );
        fs::write(dir.path().join("machines"), machines).unwrap();
        succeed(keelhaul(
            dir.path(),
            &format!("init machines --dir . --store file://store --slot-ms {SLOT_MS}"),
        ));
        Manifest::read(&dir.path().join("cluster.json")).unwrap()
    };
    let start = |node: &NodeEntry, data_dir: &str| {
        let name = &node.name;
        let files = format!("--config config/{name}.toml --data-dir {data_dir}/{name} --log-file {name}.log");
        Running::start(&mut keelhaul(dir.path(), &format!("node {files} --log-format json")))
    };

    let manifest = init("[1-3]");
    let mut running: Vec<Running> = manifest.nodes.iter().map(|node| start(node, "old")).collect();
    succeed(keelhaul(dir.path(), "bootstrap --dir ."));
    manifest.nodes.iter().for_each(wait_until_healthy);
    Broker::new(&manifest).trade_during(|_| {
        let place = manifest.nodes.iter().position(|node| node.name == "sequencer-0").unwrap();
        running.remove(place);
        let successor = &init("[2-4]").nodes[place];
        assert_eq!(successor.address, format!("{network}.4:7401"));
        running.push(start(successor, "new"));
        wait_until_healthy(successor);
        // From here on the majority needs the successor.
        running.remove(place);
    });

    for node in
        manifest.nodes.iter().filter(|node| !["sequencer-0", "sequencer-1"].contains(&node.name.as_str()))
    {
        let series = format!(r#"keelhaul_cpu_seconds_total{{node="{}",role="{}"}}"#, node.name, node.role);
        assert!(get(node, "/metrics").unwrap().contains(&series));
    }
    drop(running);
    let log = fs::read_to_string(dir.path().join("gateway-0.log")).unwrap();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines[0]["node"], "gateway-0");
}
