//! What an operator on call depends on: the metrics, the alerts that read them, and a node that stops when told.

use std::{
    fs,
    io::Write,
    process::{Command, Stdio},
};

use keelhaul_node::Options;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::{
    PROGRAM,
    deployment::{REPOSITORY, get},
    process::{Running, keelhaul},
    start, until,
};

fn promtool(arguments: &[&str], input: &str) {
    let mut command = Command::new("promtool");
    command.args(arguments).current_dir(REPOSITORY).stdin(Stdio::piped());
    let mut child = command.spawn().expect("./test installs promtool");
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success(), "promtool {arguments:?} failed");
}

fn alerts() -> String {
    fs::read_to_string(format!("{REPOSITORY}/deploy/prometheus/alerts.yml")).unwrap()
}

#[test]
fn the_metrics_follow_prometheus_conventions_and_include_all_that_the_alerts_read() {
    let dir = TempDir::new().unwrap();
    let cluster = start(&dir, Options::default());
    let manifest = cluster.manifest();
    let gateway = manifest.nodes.iter().find(|node| node.name == "gateway-0").unwrap();
    let mut page = String::new();
    until("the gateway has every node's metrics", || {
        page = get(gateway, "/metrics").unwrap();
        page.matches("\nkeelhaul_uptime_seconds{").count() == manifest.nodes.len()
    });
    promtool(&["check", "metrics"], page.split_once("\r\n\r\n").unwrap().1);

    let alerts = alerts();
    let words = alerts.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("keelhaul_")) {
        assert!(page.contains(&format!("\n{name}{{")), "an alert reads {name}, which no node reports");
    }
}

#[test]
fn each_alert_fires_on_its_cause_and_has_instructions() {
    promtool(&["check", "config", "--syntax-only", "deploy/prometheus/prometheus.yml"], "");
    promtool(&["test", "rules", "deploy/prometheus/alerts_test.yml"], "");
    let [tests, guide] = ["deploy/prometheus/alerts_test.yml", "docs/operators/alerts.md"]
        .map(|path| fs::read_to_string(format!("{REPOSITORY}/{path}")).unwrap());
    for name in alerts().lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("alertname: {name}\n")), "{name} has no test");
        assert!(guide.contains(&format!("\n## {name}\n")), "{name} has no instructions");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_stops_on_sigterm_even_as_process_1() {
    const IN_OWN_NAMESPACE: [&str; 4] = ["--map-root-user", "--pid", "--fork", "--kill-child"];
    let probe = Command::new("unshare").args(IN_OWN_NAMESPACE).arg("true").status();
    if !probe.is_ok_and(|status| status.success()) {
        return crate::programs::skip(
            "a node as process 1",
            "this user may not make a namespace of processes",
        );
    }
    let dir = TempDir::new().unwrap();
    let host = format!("127.{}.{}.1", rand::random_range(1..=255), rand::random::<u8>());
    let machines = format!("{host} gateway sequencer resolver executor archive poster ledger");
    fs::write(dir.path().join("machines"), machines).unwrap();
    keelhaul(&dir, &format!("init machines --dir . --store file://{}/store", dir.path().display()));
    let mut command = Command::new("unshare");
    command.args(IN_OWN_NAMESPACE).args([PROGRAM, "node", "--config", "config/executor-0.toml"]);
    let mut parent = Running::start(command.args(["--log-file", "log"]).current_dir(&dir));
    until("the node has started", || {
        fs::read_to_string(dir.path().join("log")).is_ok_and(|log| log.contains("started"))
    });

    let children = Command::new("pgrep").args(["-P", &parent.id().to_string()]).output().unwrap();
    let node = String::from_utf8(children.stdout).unwrap().trim().parse().unwrap();
    kill_process(Pid::from_raw(node).unwrap(), Signal::TERM).unwrap();
    until("the node has stopped", || parent.has_ended());
}
