//! Nodes on small file systems, which fill while the store is away.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread::sleep,
    time::Duration,
};

use keelhaul_client::{Client, Code};
use keelhaul_node::LocalCluster;
use keelhaul_protocol::{NodeId, Role};
use tempfile::TempDir;

use crate::{
    broker::Connection,
    gateways::each_gateway_alone,
    limits::{ballast, start_with},
    programs::skip,
    stores::health,
    until,
};

/// A file system in memory, mounted for as long as this lives.
struct SmallDisk(PathBuf);

fn succeeds(program: &str, arguments: &[&str], path: &Path) -> bool {
    Command::new(program).args(arguments).arg(path).output().is_ok_and(|output| output.status.success())
}

impl SmallDisk {
    fn mount(path: &Path, size_mib: u32) -> Option<Self> {
        let is_mounted =
            succeeds("mount", &["-t", "tmpfs", "-o", &format!("size={size_mib}m"), "tmpfs"], path);
        is_mounted.then(|| Self(path.to_owned()))
    }

    /// Moves a running node's folder onto one.
    fn under(cluster: &mut LocalCluster, id: NodeId, size_mib: u32) -> Self {
        let (folder, aside) = (cluster.data_dir(id), TempDir::new().unwrap());
        cluster.kill(id).unwrap();
        assert!(succeeds("cp", &["-aT", folder.to_str().unwrap()], aside.path()));
        let disk = Self::mount(&folder, size_mib).unwrap();
        assert!(succeeds("cp", &["-aT", aside.path().to_str().unwrap()], &folder));
        cluster.restart(id).unwrap();
        cluster.wait_until_ready(&[id]).unwrap();
        disk
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        succeeds("umount", &["--lazy"], &self.0);
    }
}

fn may_mount() -> bool {
    let dir = TempDir::new().unwrap();
    let may = SmallDisk::mount(dir.path(), 1).is_some();
    if !may {
        skip("full disks", "this user may not mount a file system");
    }
    may
}

/// Sends large transactions one at a time, and counts those that are acknowledged.
struct Filler {
    watcher: Connection,
    stream: keelhaul_client::Stream,
    acknowledged: u64,
}

impl Filler {
    fn new(cluster: &LocalCluster) -> Self {
        let watcher = Connection::new(&cluster.manifest());
        let gateway = each_gateway_alone(&cluster.manifest()).next().unwrap();
        let options =
            keelhaul_client::Options { timeout: crate::TIMEOUT, ..keelhaul_client::Options::of(&gateway) };
        let stream = watcher.threads.block_on(async { Client::new(options) }).unwrap().new_stream();
        Self { watcher, stream, acknowledged: 0 }
    }

    fn submit(&mut self) -> Result<(), Code> {
        let answer = self.watcher.threads.block_on(self.stream.submit([&ballast(); 4].into_iter().collect()));
        self.acknowledged += 4 * u64::from(answer.is_ok());
        answer.map(drop).map_err(|failure| failure.code)
    }

    fn assert_goes_on(&mut self) {
        until("the brake releases", || self.submit().is_ok());
        until("all is final", || self.watcher.status().r#final() >= self.acknowledged);
        assert_eq!(self.watcher.status().sequenced, self.acknowledged, "what was refused is not in the log");
    }
}

fn of_role(cluster: &LocalCluster, roles: &[Role]) -> Vec<NodeId> {
    cluster.nodes().into_iter().filter(|id| roles.contains(&id.role)).collect()
}

#[test]
fn disks_brake_the_venue_while_the_store_is_away_and_it_goes_on_when_the_store_is_back() {
    if !may_mount() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let mut cluster = start_with(&dir, 60, &[]);
    let sequencers = of_role(&cluster, &[Role::Sequencer]);
    let _disks: Vec<_> = sequencers.iter().map(|&id| SmallDisk::under(&mut cluster, id, 64)).collect();
    let (store, away, mut filler) =
        (dir.path().join("store"), dir.path().join("away"), Filler::new(&cluster));
    fs::rename(&store, &away).unwrap();
    until("the brake engages", || filler.submit() == Err(Code::StorageFull));
    assert!(sequencers.iter().any(|id| health(&cluster, &id.to_string()).contains("nearly full")));
    fs::rename(&away, &store).unwrap();
    filler.assert_goes_on();
    cluster.wait_until_ready(&cluster.nodes()).unwrap();
}

#[test]
fn no_node_dies_of_disks_that_something_else_fills_to_the_last_byte_even_if_it_is_restarted() {
    if !may_mount() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let mut cluster = start_with(&dir, 200, &[]);
    let durable = of_role(&cluster, &[Role::Sequencer, Role::Archive, Role::Ledger]);
    let disks: Vec<_> = durable.iter().map(|&id| SmallDisk::under(&mut cluster, id, 16)).collect();
    let mut filler = Filler::new(&cluster);
    filler.submit().unwrap();
    disks.iter().for_each(|disk| drop(fs::write(disk.0.join("junk"), vec![1; 16 << 20]).unwrap_err()));
    sleep(Duration::from_secs(1));
    durable.iter().for_each(|&id| cluster.restart(id).unwrap());
    sleep(Duration::from_secs(3));
    for id in &durable {
        assert!(
            health(&cluster, &id.to_string()).contains(" 503 "),
            "{id} has stopped, or claims to be well"
        );
    }
    disks.iter().for_each(|disk| fs::remove_file(disk.0.join("junk")).unwrap());
    filler.assert_goes_on();
    cluster.wait_until_ready(&cluster.nodes()).unwrap();
}

fn fill(disk: &SmallDisk) {
    let mut junk = fs::File::create(disk.0.join("junk")).unwrap();
    std::io::copy(&mut std::io::repeat(0), &mut junk).unwrap_err();
}

#[test]
fn sequencers_that_a_full_disk_has_silenced_are_still_said_to_lack_room() {
    if !may_mount() {
        return;
    }
    let dir = TempDir::new().unwrap();
    let mut cluster = start_with(&dir, 600, &[]);
    let sequencers = of_role(&cluster, &[Role::Sequencer]);
    let disks: Vec<_> = sequencers.iter().map(|&id| SmallDisk::under(&mut cluster, id, 100)).collect();
    let log = dir.path().join("logs/gateway-0.log");
    let outages = || fs::read_to_string(&log).unwrap().matches("refusing new transactions").count();
    let (mut filler, before) = (Filler::new(&cluster), outages());
    for disk in &disks {
        fs::write(disk.0.join("rest"), vec![0; 3 << 20]).unwrap();
        fill(disk);
        fs::remove_file(disk.0.join("rest")).unwrap();
    }
    until("the gateway has an outage", || outages() > before);
    until("brokers are told the cause", || filler.submit() == Err(Code::StorageFull));
}

#[test]
fn a_mirror_with_a_full_disk_serves_a_new_auditor() {
    if !may_mount() {
        return;
    }
    let (dir, publish) = (TempDir::new().unwrap(), Some(keelhaul_protocol::mirror::Publish::Never));
    let options =
        keelhaul_node::Options { slot_ms: Some(300), mirrors: Some(3), publish, ..Default::default() };
    let mut cluster = crate::start(&dir, options);
    let mirror = NodeId { role: Role::Mirror, index: 0 };
    let (disk, manifest) = (SmallDisk::under(&mut cluster, mirror, 4), cluster.manifest());
    let url = &manifest.nodes.iter().find(|node| node.name == mirror.to_string()).unwrap().url;
    let http = reqwest::blocking::Client::new();
    let serve_new_auditor = || {
        let post = http.post(format!("{}/v1/keys", manifest.gateways[0])).bearer_auth(&manifest.keys[&0]);
        let post = post.header("Idempotency-Key", keelhaul_client::new_id().to_string());
        let (post, mut made) = (post.json(&serde_json::json!({"auditor": true})), serde_json::Value::Null);
        until("a key is made", || {
            made = post.try_clone().unwrap().send().unwrap().json().unwrap();
            made["key"].is_string()
        });
        until("the mirror serves the auditor", || {
            let answer =
                http.get(format!("{url}/v1/bodies/1")).bearer_auth(made["key"].as_str().unwrap()).send();
            answer.is_ok_and(|answer| answer.status().is_success())
        });
    };
    Filler::new(&cluster).assert_goes_on();
    serve_new_auditor();
    fill(&disk);
    serve_new_auditor();
}
