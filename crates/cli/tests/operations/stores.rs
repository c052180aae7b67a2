//! What a running venue does about a store that is not its own, or not yet.

use std::{fs, path::Path, process::Command};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::{Broker, Connection},
    deployment::get,
    node,
    process::{contents, failure},
    start, until,
};

const ARCHIVES: [&str; 3] = ["archive-0", "archive-1", "archive-2"];

/// What a node answers at `/health`.
pub fn health(cluster: &LocalCluster, name: &str) -> String {
    let entry = cluster.manifest().nodes.into_iter().find(|entry| entry.name == name).unwrap();
    get(&entry, "/health").unwrap_or_default()
}

fn small() -> Options {
    Options { counts: [(Role::Executor, 1)].into(), ..Options::default() }
}

fn await_complaints(cluster: &LocalCluster, words: &str) {
    let complains = |name| health(cluster, name).contains(" 503 ") && health(cluster, name).contains(words);
    until("every archive says what is wrong", || ARCHIVES.into_iter().all(complains));
}

#[test]
fn an_empty_or_a_foreign_store_is_left_untouched_and_the_backup_goes_on_when_the_real_one_is_back() {
    let (dir, other) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(start(&other, small()));
    let mut cluster = start(&dir, small());
    let (store, unmounted) = (dir.path().join("store"), dir.path().join("unmounted"));
    let mut broker = Broker::new(&cluster.manifest());
    broker.trade_during(|traffic| {
        fs::rename(&store, &unmounted).unwrap();
        cluster.restart(node("archive-0")).unwrap();
        until("it has started", || health(&cluster, "archive-0").contains(" 503 "));
        traffic.flows();
        assert!(!store.exists(), "a node made a store");

        fs::create_dir(&store).unwrap();
        cluster.restart(node("archive-1")).unwrap();
        await_complaints(&cluster, "the store is empty");
        traffic.flows();
        fs::remove_dir(&store).expect("nothing was written to the empty folder");

        let foreign = contents(&other.path().join("store"));
        fs::rename(other.path().join("store"), &store).unwrap();
        await_complaints(&cluster, "belongs to another venue");
        traffic.flows();
        fs::rename(&store, other.path().join("store")).unwrap();
        assert!(contents(&other.path().join("store")) == foreign, "the foreign store was changed");

        fs::rename(&unmounted, &store).unwrap();
        cluster.wait_until_ready(&cluster.nodes()).unwrap();
    });
    let watcher = Connection::new(&cluster.manifest());
    until("all is stored", || watcher.status().stored == watcher.status().executed);

    drop(cluster);
    fs::rename(&store, &unmounted).unwrap();
    fs::create_dir(&store).unwrap();
    assert!(
        failure(Command::new(PROGRAM).args(["up", "--dir"]).arg(dir.path())).contains("the store is empty")
    );
    fs::remove_dir(&store).expect("nothing was written to the empty folder");
}

#[test]
fn only_the_first_init_makes_a_store_and_it_needs_to_be_told_where() {
    let dir = TempDir::new().unwrap();
    let machines = "127.0.0.1 gateway sequencer resolver executor archive poster ledger";
    fs::write(dir.path().join("machines"), machines).unwrap();
    let init = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(format!("init machines {arguments}").split(' ')).current_dir(&dir);
        command
    };
    let succeeds = |arguments: &str| init(arguments).output().unwrap().status.success();
    assert!(failure(&mut init("--dir first")).contains("--store"));
    assert!(succeeds("--dir first --store file://store"));
    assert!(failure(&mut init("--dir second --store file://store")).contains("another venue"));
    assert!(!Path::exists(&dir.path().join("second/plan.json")));

    fs::remove_dir_all(dir.path().join("store")).unwrap();
    assert!(succeeds("--dir first") && succeeds("--dir first --store file://store"));
    assert!(!dir.path().join("store").exists());
}
