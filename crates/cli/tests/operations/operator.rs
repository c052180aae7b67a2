//! An operator who has only `keelhaul init`, `keelhaul node`, the files and `/health`, and who never dawdles.
//!
//! Linux gives all of 127.0.0.0/8 to loopback, so each node is on a machine with an address of its own.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use keelhaul_manifest::{Manifest, NodeEntry};
use keelhaul_protocol::Role;
use tempfile::TempDir;

use crate::{
    PROGRAM, TIMEOUT,
    deployment::get,
    process::{Running, keelhaul},
};

/// A machine's address.
pub type Host = String;

pub struct Operator {
    /// The node that runs on each machine. It comes before the folder, so that it is dropped first.
    running: BTreeMap<Host, Running>,
    pub dir: TempDir,
    network: String,
    machines_bought: u8,
    /// The list of machines, each with its one role.
    pub machines: Vec<(Host, Role)>,
}

impl Operator {
    /// Makes a venue with so many nodes of each role, and starts it.
    pub fn start(counts: [(Role, usize); 8], init_arguments: &str) -> Self {
        let mut operator = Self::before_bootstrap(counts, init_arguments);
        keelhaul(&operator.dir, "bootstrap --dir venue");
        operator.machines.clone().iter().for_each(|(host, _)| operator.await_health(host));
        operator
    }

    /// As [`Self::start`], but goes no further than to start the nodes.
    pub fn before_bootstrap(counts: [(Role, usize); 8], init_arguments: &str) -> Self {
        let network = format!("127.{}.{}", rand::random_range(1..=255), rand::random::<u8>());
        let mut operator = Self {
            running: BTreeMap::new(),
            dir: TempDir::new().unwrap(),
            network,
            machines_bought: 0,
            machines: Vec::new(),
        };
        for role in counts.into_iter().flat_map(|(role, count)| vec![role; count]) {
            let host = operator.buy_machine();
            operator.machines.push((host, role));
        }
        let store = operator.dir.path().join("store");
        operator.init(&format!("--store file://{} {init_arguments}", store.display()));
        operator.machines.clone().iter().for_each(|(host, _)| operator.start_node(host));
        operator
    }

    pub fn buy_machine(&mut self) -> Host {
        self.machines_bought += 1;
        let host = format!("{}.{}", self.network, self.machines_bought);
        fs::create_dir(self.dir.path().join(&host)).unwrap();
        host
    }

    pub fn write_list(&self) {
        let lines: String = self.machines.iter().map(|(host, role)| format!("{host} {role}\n")).collect();
        fs::write(self.dir.path().join("machines"), lines).unwrap();
    }

    /// Runs `init` on the list as it now stands, and copies the files out.
    pub fn init(&self, arguments: &str) {
        self.write_list();
        keelhaul(&self.dir, format!("init machines --dir venue {arguments}").trim_end());
        self.copy_files_out();
    }

    pub fn copy_files_out(&self) {
        for node in self.manifest().nodes {
            let original = self.dir.path().join(format!("venue/config/{}.toml", node.name));
            fs::copy(original, self.path(&host_of(&node), "node.toml")).unwrap();
        }
    }

    pub fn manifest(&self) -> Manifest {
        Manifest::read(&self.dir.path().join("venue/cluster.json")).unwrap()
    }

    pub fn hosts(&self, role: Role) -> Vec<Host> {
        self.machines.iter().filter(|machine| machine.1 == role).map(|(host, _)| host.clone()).collect()
    }

    /// A file or folder on a machine.
    pub fn path(&self, host: &str, name: &str) -> PathBuf {
        self.dir.path().join(host).join(name)
    }

    pub fn log(&self, host: &str) -> String {
        fs::read_to_string(self.path(host, "log")).unwrap_or_default()
    }

    pub fn start_node(&mut self, host: &str) {
        let mut command = Command::new(PROGRAM);
        command.args("node --config node.toml --data-dir data --log-file log".split(' '));
        let running = Running::start(command.current_dir(self.dir.path().join(host)));
        assert!(self.running.insert(host.to_owned(), running).is_none(), "{host} was running");
    }

    pub fn stop_node(&mut self, host: &str) {
        assert!(!self.has_ended(host), "{host} ended by itself: {}", self.log(host));
        self.running.remove(host);
    }

    pub fn has_ended(&mut self, host: &str) -> bool {
        self.running.get_mut(host).is_some_and(Running::has_ended)
    }

    /// Takes note of a node that has ended by itself.
    pub fn reap(&mut self, host: &str) {
        assert!(self.has_ended(host));
        self.running.remove(host);
    }

    pub fn start_all(&mut self) {
        let hosts: Vec<_> = self.machines.iter().map(|(host, _)| host.clone()).collect();
        hosts.iter().for_each(|host| self.start_node(host));
        hosts.iter().for_each(|host| self.await_health(host));
    }

    pub fn stop_all(&mut self) {
        self.machines.clone().iter().for_each(|(host, _)| self.stop_node(host));
    }

    /// What a machine's node answers at a path, or the reason that it does not.
    pub fn ask(&self, host: &str, path: &str) -> String {
        let node = NodeEntry { url: format!("http://{host}:7400"), ..self.manifest().nodes.swap_remove(0) };
        get(&node, path).unwrap_or_else(|error| error.to_string())
    }

    pub fn is_healthy(&self, host: &str) -> bool {
        self.ask(host, "/health").contains(" 200 OK")
    }

    /// Returns at the first 200.
    pub fn await_health(&mut self, host: &str) {
        let deadline = Instant::now() + TIMEOUT;
        while !self.is_healthy(host) {
            let is_hopeless = self.has_ended(host) || Instant::now() > deadline;
            assert!(!is_hopeless, "{host}: {}\n{}", self.ask(host, "/health"), self.log(host));
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn restart_and_await(&mut self, host: &str) {
        self.stop_node(host);
        self.start_node(host);
        self.await_health(host);
    }
}

pub fn host_of(node: &NodeEntry) -> Host {
    node.address.rsplit_once(':').unwrap().0.to_owned()
}
