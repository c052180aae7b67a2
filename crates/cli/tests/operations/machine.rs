//! `keelhaul machine`, as docs/operators/operations.md describes it. Each host has a loopback address of its own.
#![cfg(target_os = "linux")]

use std::{collections::BTreeMap, fs, path::PathBuf, process::Command};

use keelhaul_manifest::Manifest;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    PROGRAM, SLOT_MS,
    broker::Broker,
    process::{Running, contents, failure, keelhaul},
    until,
};

struct Hosts {
    dir: TempDir,
    network: String,
}

impl Hosts {
    fn new() -> Self {
        let network = format!("127.{}.{}", rand::random_range(1..=255), rand::random::<u8>());
        Self { dir: TempDir::new().unwrap(), network }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Each line begins with the end of its hosts' addresses. Gives those whose files it says to copy.
    fn init(&self, lines: &[&str]) -> Vec<u8> {
        let list = Vec::from_iter(lines.iter().map(|line| format!("{}.{line}", self.network)));
        fs::write(self.path("machines.txt"), list.join("\n")).unwrap();
        let line = format!("init machines.txt --dir . --store file://store --slot-ms {SLOT_MS}");
        let said = keelhaul(&self.dir, &line);
        let hosts = said.lines().filter_map(|line| line.strip_suffix(".toml")?.rsplit('.').next());
        hosts.map(|host| host.parse().unwrap()).collect()
    }

    fn file(&self, host: u8) -> PathBuf {
        self.path(&format!("machines/{}.{host}.toml", self.network))
    }

    fn copy_out(&self, host: u8) {
        fs::copy(self.file(host), self.path(&format!("{host}.toml"))).unwrap();
    }

    fn command(&self, program: &str, host: u8) -> Command {
        let mut command = Command::new(program);
        let line = format!("machine --config {host}.toml --data-dir data-{host} --log-format json");
        command.args(line.split(' ')).current_dir(&self.dir);
        command
    }

    fn start(&self, program: &str, host: u8) -> Running {
        self.copy_out(host);
        let log = fs::File::options().create(true).append(true).open(self.path(&format!("{host}.log")));
        Running::start(self.command(program, host).stderr(log.unwrap()))
    }

    fn log(&self, host: u8) -> Vec<Value> {
        let text = fs::read_to_string(self.path(&format!("{host}.log"))).unwrap();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    /// The nodes that the machine's own lines of that kind name, in order.
    fn logged(&self, host: u8, message: &str) -> Vec<String> {
        let lines = self.log(host).into_iter().filter(|line| line["source"].is_null());
        let lines = lines.filter(|line| line["message"].as_str().unwrap().contains(message));
        lines.map(|line| line["node"].as_str().unwrap_or_default().to_owned()).collect()
    }

    fn get(&self, host: u8, path: &str) -> Option<(u16, String)> {
        self.get_at(host, 7399, path)
    }

    fn get_at(&self, host: u8, port: u16, path: &str) -> Option<(u16, String)> {
        let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let answer = client.get(format!("http://{}.{host}:{port}{path}", self.network)).send().ok()?;
        Some((answer.status().as_u16(), answer.text().ok()?))
    }

    fn wait_until_ready(&self, host: u8) {
        until("the machine is ready", || self.get(host, "/readyz").is_some_and(|(status, _)| status == 200));
    }

    fn manifest(&self) -> Manifest {
        Manifest::read(&self.path("cluster.json")).unwrap()
    }
}

/// A machine's processes, by their nodes' names.
fn nodes_of(machine: &Running) -> BTreeMap<String, Pid> {
    let children = Command::new("pgrep").args(["-a", "-P", &machine.id().to_string()]).output().unwrap();
    let named = |line: &str| {
        let name = line.split_once("--name ")?.1.split(' ').next()?;
        Some((name.to_owned(), Pid::from_raw(line.split(' ').next()?.parse().ok()?)?))
    };
    String::from_utf8(children.stdout).unwrap().lines().filter_map(named).collect()
}

fn is_gone(pid: Pid) -> bool {
    fs::read_link(format!("/proc/{}/exe", pid.as_raw_pid())).is_err()
}

fn hang_up(machine: &Running) {
    kill_process(Pid::from_raw(machine.id().cast_signed()).unwrap(), Signal::HUP).unwrap();
}

const ROLES: &str = "gateway sequencer resolver executor archive ledger poster";

#[test]
fn three_hosts_trade_through_a_dead_node_a_round_of_restarts_and_a_replaced_host() {
    let hosts = Hosts::new();
    assert_eq!(hosts.init(&[&format!("[1-3] {ROLES}")]), [1, 2, 3]);
    assert_eq!(hosts.init(&[&format!("[1-3] {ROLES}")]), [0; 0]);
    let mut machines = Vec::from_iter((1..=3).map(|host| hosts.start(PROGRAM, host)));
    until("it is alive", || hosts.get(1, "/livez").is_some_and(|(status, _)| status == 200));
    let (status, page) = hosts.get(1, "/readyz").unwrap();
    assert!(status == 503 && page.contains(r#""sequencer-0":false"#), "{page}");
    keelhaul(&hosts.dir, "bootstrap --dir .");
    (1..=3).for_each(|host| hosts.wait_until_ready(host));

    Broker::new(&hosts.manifest()).trade_during(|_| {
        let before = nodes_of(&machines[0]);
        kill_process(before["sequencer-0"], Signal::KILL).unwrap();
        until("it is back", || {
            nodes_of(&machines[0]).get("sequencer-0").is_some_and(|&it| it != before["sequencer-0"])
        });
        hosts.wait_until_ready(1);
        assert_eq!(hosts.logged(1, "has ended"), ["sequencer-0"]);

        let before = nodes_of(&machines[1]);
        hang_up(&machines[1]);
        until("the round is over", || {
            // A search of all processes can last through several restarts, and miss each of those nodes.
            let nodes = fs::read_to_string(format!("/proc/{0}/task/{0}/children", machines[1].id())).unwrap();
            assert!(
                nodes.split_whitespace().count() + 1 >= before.len(),
                "two nodes were down at once: {nodes}"
            );
            !hosts.logged(2, "every node has restarted").is_empty()
        });
        assert!(before.values().all(|&pid| is_gone(pid)) && hosts.logged(2, "has ended").is_empty());
        assert_eq!(hosts.logged(2, "restarting a node").len(), before.len());

        let orphans = nodes_of(&machines[2]);
        machines[2].signal(Signal::KILL);
        until("its nodes end with it", || orphans.values().all(|&pid| is_gone(pid)));
        assert_eq!(hosts.init(&[&format!("[1-2] {ROLES}"), &format!("4 {ROLES}")]), [1, 2, 4]);
        assert!(!hosts.file(3).exists());
        (1..=2).for_each(|host| hosts.copy_out(host));
        machines[2] = hosts.start(PROGRAM, 4);
        hosts.wait_until_ready(4);
        // From here on the majority needs the new host.
        assert!(machines[0].signal(Signal::TERM).success());
    });
    assert!(hosts.log(1).iter().any(|line| line["source"] == "archive-0"));
    assert!(hosts.path("data-1/sequencer-0/disk").is_dir());
}

#[test]
fn a_machine_follows_its_file_and_keeps_to_its_own_release() {
    let hosts = Hosts::new();
    hosts.init(&[&format!("1 {ROLES}")]);
    let program = hosts.path("keelhaul");
    assert!(Command::new("cp").arg(PROGRAM).arg(&program).status().unwrap().success());
    let machine = hosts.start(program.to_str().unwrap(), 1);
    until("its nodes run", || nodes_of(&machine).len() == 7);
    fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink("/bin/false", &program).unwrap();

    hosts.init(&[&format!("1 {ROLES} executor")]);
    let whole = fs::read_to_string(hosts.file(1)).unwrap();
    fs::write(hosts.path("1.toml"), &whole[..whole.find("[nodes.executor-1]").unwrap()]).unwrap();
    until("it refuses the torn file", || !hosts.logged(1, "cut short").is_empty());
    assert_eq!(nodes_of(&machine).len(), 7);
    hosts.copy_out(1);
    until("the new node runs", || hosts.log(1).iter().any(|line| line["source"] == "executor-1"));
    keelhaul(&hosts.dir, "bootstrap --dir .");
    hosts.wait_until_ready(1);

    hosts.init(&[&format!("1 {ROLES}")]);
    hosts.copy_out(1);
    until("it has left", || !nodes_of(&machine).contains_key("executor-1"));
    assert!(hosts.path("data-1/executor-1").is_dir() && hosts.logged(1, "has ended").is_empty());
    assert!(failure(&mut hosts.command(PROGRAM, 1)).contains("in use by another process"));
}

#[test]
fn nodes_start_from_the_last_right_file_while_the_machine_refuses_another() {
    let (hosts, strangers) = (Hosts::new(), Hosts::new());
    for venue in [&hosts, &strangers] {
        venue.init(&[&format!("1 {ROLES}")]);
    }
    let machine = hosts.start(PROGRAM, 1);
    keelhaul(&hosts.dir, "bootstrap --dir .");
    hosts.wait_until_ready(1);
    let (file, whole) = (hosts.path("1.toml"), fs::read(hosts.file(1)).unwrap());
    let wrong = [Some(whole[..whole.len() / 2].to_vec()), Some(fs::read(strangers.file(1)).unwrap()), None];
    for (round, text) in wrong.into_iter().enumerate() {
        let refusals = || hosts.logged(1, "kept the old configuration").len();
        let before = refusals();
        text.map_or_else(|| fs::remove_file(&file), |text| fs::write(&file, text)).unwrap();
        until("it refuses the file", || refusals() > before);
        kill_process(nodes_of(&machine)["gateway-0"], Signal::KILL).unwrap();
        until("it has seen the death", || hosts.logged(1, "has ended").len() > round);
        hang_up(&machine);
        until("the round is over", || hosts.logged(1, "every node has restarted").len() > round);
        assert_eq!(hosts.logged(1, "has ended").len(), round + 1);
    }
    Broker::new(&hosts.manifest()).trade_during(|_| {});
}

#[test]
fn a_machine_does_not_take_another_process_for_its_node() {
    let hosts = Hosts::new();
    hosts.init(&[&format!("1 {ROLES}")]);
    let line = "node --config config/archive-0.toml --data-dir data-1/archive-0 --log-file left.log";
    let mut left = Running::start(Command::new(PROGRAM).args(line.split(' ')).current_dir(&hosts.dir));
    until("it has its ports", || {
        fs::read_to_string(hosts.path("left.log")).is_ok_and(|it| it.contains("started"))
    });
    let _machine = hosts.start(PROGRAM, 1);
    keelhaul(&hosts.dir, "bootstrap --dir .");
    let archive = keelhaul_node::Config::read(&hosts.path("config/archive-0.toml")).unwrap();
    until("the other process is healthy", || {
        hosts.get_at(1, archive.http_port, "/health").is_some_and(|it| it.0 == 200)
    });
    until("the machine's own has failed", || !hosts.logged(1, "has ended").is_empty());
    let page = || hosts.get(1, "/readyz").unwrap().1;
    until("only the archive is missed", || page().matches("false").count() == 2);
    assert!(page().contains(r#""archive-0":false"#));
    left.signal(Signal::KILL);
    hosts.wait_until_ready(1);
}

/// A minimal host has no other programs than these.
#[test]
fn the_units_run_only_keelhaul_and_the_shell() {
    for unit in ["keelhaul.service", "keelhaul@.service"] {
        let text = fs::read_to_string(format!("{}/../../deploy/{unit}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        for line in text.lines().filter(|line| line.starts_with("Exec")) {
            let program = line.split(['=', ' ']).nth(1).unwrap();
            assert!(["/usr/local/bin/keelhaul", "/bin/sh"].contains(&program), "{line}");
        }
    }
}

#[test]
fn a_machine_leaves_a_folder_that_its_node_refuses_as_it_is() {
    let hosts = Hosts::new();
    hosts.init(&[&format!("1 {ROLES}")]);
    let folder = hosts.path("data-1/sequencer-0");
    fs::create_dir_all(folder.join("disk")).unwrap();
    fs::write(folder.join("owner.sequencer-0.of-another-venue.format-5"), "").unwrap();
    fs::write(folder.join("disk/log"), "another venue's last copy").unwrap();
    let (before, _machine) = (contents(&folder), hosts.start(PROGRAM, 1));
    let pauses = || Vec::from_iter(hosts.log(1).iter().filter_map(|line| line["pause_ms"].as_u64()));
    until("it has tried three times", || pauses().len() >= 3);
    assert_eq!(pauses()[..3], [100, 200, 400]);
    assert_eq!(contents(&folder), before);
    assert_eq!(hosts.get(1, "/readyz").unwrap().0, 503);
}

#[test]
fn a_nodes_file_is_refused_and_rotation_keeps_the_hosts_files_up_to_date() {
    let hosts = Hosts::new();
    hosts.init(&[&format!("1 {ROLES}")]);
    fs::copy(hosts.path("config/gateway-0.toml"), hosts.path("1.toml")).unwrap();
    assert!(failure(&mut hosts.command(PROGRAM, 1)).contains("one node's file"));
    let before = fs::read(hosts.file(1)).unwrap();
    keelhaul(&hosts.dir, "rotate --dir .");
    assert_ne!(fs::read(hosts.file(1)).unwrap(), before);
    let machine = keelhaul_node::MachineConfig::read(&hosts.file(1)).unwrap();
    for (id, config) in machine.nodes {
        assert!(config == keelhaul_node::Config::read(&hosts.path(&format!("config/{id}.toml"))).unwrap());
    }
}
