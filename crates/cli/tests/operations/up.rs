//! `keelhaul up` and `keelhaul node`, driven as an operator's script would.

use std::{fs, net::TcpStream, path::Path, process::Command};

use keelhaul_manifest::{Manifest, NodeEntry};
use rustix::process::{Pid, Signal, getpriority_process, kill_process};
use tempfile::TempDir;

use crate::{
    PROGRAM, SLOT_MS,
    broker::Broker,
    deployment::get,
    process::{Running, failure},
    until,
};

fn up_command(dir: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["up", "--slot-ms", &SLOT_MS.to_string(), "--dir"]).arg(dir);
    command
}

fn up(dir: &Path) -> (Running, Manifest) {
    let path = dir.join("cluster.json");
    _ = fs::remove_file(&path);
    let mut running = Running::start(&mut up_command(dir));
    until("cluster.json is written", || running.has_ended() || path.exists());
    (running, Manifest::read(&path).unwrap())
}

fn entry<'a>(manifest: &'a Manifest, name: &str) -> &'a NodeEntry {
    manifest.nodes.iter().find(|node| node.name == name).unwrap()
}

fn signal(node: &NodeEntry, signal: Signal) {
    kill_process(Pid::from_raw(node.pid.unwrap().cast_signed()).unwrap(), signal).unwrap();
}

fn by_hand(node: &NodeEntry) -> Command {
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).current_dir("/");
    command
}

/// Whether any live process has this folder on its command line.
fn anything_runs_in(dir: &Path) -> bool {
    let processes = Command::new("ps").args(["-ww", "-A", "-o", "args"]).output().unwrap();
    String::from_utf8_lossy(&processes.stdout).contains(dir.to_str().unwrap())
}

#[test]
fn up_leaves_no_process_behind_however_it_ends_and_resumes_with_nothing_lost() {
    let dir = TempDir::new().unwrap();
    let mut broker = None;
    for ending in [Signal::INT, Signal::KILL, Signal::TERM] {
        let (mut running, manifest) = up(dir.path());
        let broker = broker.get_or_insert_with(|| Broker::new(&manifest));
        broker.reconnect(&manifest);
        let mut restarted = None;
        broker.trade_during(|_| {
            let archive = entry(&manifest, "archive-1");
            signal(archive, Signal::KILL);
            until("the archive is gone", || TcpStream::connect(&archive.address).is_err());
            fs::remove_dir_all(&archive.data_dir).unwrap();
            restarted = Some(Running::start(&mut by_hand(archive)));
            until("the archive is back", || TcpStream::connect(&archive.address).is_ok());
        });
        signal(entry(&manifest, "executor-0"), Signal::STOP);

        assert!(anything_runs_in(dir.path()));
        assert_eq!(running.signal(ending).success(), ending != Signal::KILL);
        until("every node is gone", || !anything_runs_in(dir.path()));
    }
}

/// At a lower one a poster or a referee would fall ever further behind on full cores, since no brake waits for them.
#[test]
fn every_role_runs_at_the_priority_that_it_was_started_with() {
    let dir = TempDir::new().unwrap();
    let (mut running, manifest) = up(dir.path());
    let own = getpriority_process(None).unwrap();
    for node in &manifest.nodes {
        until("it has started", || get(node, "/health").is_ok());
        let its = getpriority_process(Pid::from_raw(node.pid.unwrap().cast_signed())).unwrap();
        assert_eq!(its, own, "the niceness of {}", node.name);
    }
    running.signal(Signal::TERM);
}

#[test]
fn a_folder_is_refused_to_whoever_does_not_own_it() {
    let dir = TempDir::new().unwrap();
    let (mut running, manifest) = up(dir.path());
    let node = |name: &str, data_dir: &Path| {
        let mut command = Command::new(PROGRAM);
        command.args(["node", "--config"]).arg(dir.path().join(format!("config/{name}.toml")));
        failure(command.arg("--data-dir").arg(data_dir))
    };
    let taken = &entry(&manifest, "sequencer-0").data_dir;
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(failure(&mut up_command(dir.path())).contains("in use by another process")));
        assert!(node("sequencer-0", taken).contains("in use by another process"));
    });

    running.signal(Signal::TERM);
    assert!(node("sequencer-1", taken).contains("belongs to another node or cluster"));
    let older = TempDir::new().unwrap();
    fs::write(older.path().join("owner.sequencer-0.0123456789abcdef"), "").unwrap();
    assert!(node("sequencer-0", older.path()).contains("whose format"));
    assert!(failure(up_command(dir.path()).args(["--archives", "5"])).contains("has 3 archives"));
    fs::remove_file(dir.path().join("plan.json")).unwrap();
    assert!(failure(&mut up_command(dir.path())).contains("the store belongs to another venue"));
    fs::remove_dir_all(dir.path().join("store")).unwrap();
    assert!(failure(&mut up_command(dir.path())).contains("belongs to another node or cluster"));
}

#[test]
fn a_node_that_fails_says_why_in_its_log_file() {
    let dir = TempDir::new().unwrap();
    let log = dir.path().join("node.log");
    let said =
        failure(Command::new(PROGRAM).args(["node", "--config", "missing.toml", "--log-file"]).arg(&log));
    assert!(said.contains("missing.toml") && fs::read_to_string(log).unwrap().contains("missing.toml"));
}
