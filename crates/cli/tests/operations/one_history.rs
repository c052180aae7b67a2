//! No mistake with the disks makes a venue begin again or go back, and `bootstrap` and `resume` act only when they may.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

use keelhaul_manifest::Manifest;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{NodeId, Role};
use tempfile::TempDir;

use crate::{
    PROGRAM, SLOT_MS,
    broker::{Broker, Connection},
    deployment::get,
    node,
    operator::Operator,
    process::{failure, keelhaul},
    start, until,
};

const SEQUENCERS: [&str; 3] = ["sequencer-0", "sequencer-1", "sequencer-2"];
const RECOVER: &str = "run `keelhaul recover`";
pub const ACCEPT_LOSS: &str = " --accept-lost-ledger-entries";

fn fails(dir: &TempDir, arguments: &str) -> String {
    failure(Command::new(PROGRAM).args(arguments.split(' ')).current_dir(dir))
}

/// The whole answer to a request that is made with the venue's key.
fn post(manifest: &Manifest, url: &str, path: &str, json: &str) -> String {
    let (mut socket, mut answer) =
        (TcpStream::connect(url.trim_start_matches("http://")).unwrap(), String::new());
    let (key, length) = (&manifest.keys[&0], json.len());
    write!(
        socket,
        "POST {path} HTTP/1.0\r\nauthorization: Bearer {key}\r\ncontent-type: application/json\r\n\
         content-length: {length}\r\n\r\n{json}"
    )
    .unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

/// Waits until a node is unhealthy for a reason that has these words.
fn await_reason(manifest: &Manifest, name: &str, words: &str) {
    let node = manifest.nodes.iter().find(|node| node.name == name).unwrap();
    until(&format!("{name} says {words}"), || {
        get(node, "/health").is_ok_and(|answer| answer.contains(" 503 ") && answer.contains(words))
    });
}

/// For many times as long as an election takes, no gateway acknowledges anything, or answers a read as if it were current.
fn assert_serves_nothing(manifest: &Manifest) {
    for gateway in manifest.gateways.iter().cycle().take(10) {
        thread::sleep(Duration::from_millis(200));
        let submission = r#"{"txs": [{"op": "set_date_limit", "days": 9}]}"#;
        for (path, json) in [("/v1/transactions", submission), ("/v1/query", r#"{"accounts": [1]}"#)] {
            let answer = post(manifest, gateway, path, json);
            assert!(answer.contains(r#""unavailable""#) || answer.contains("outcome_unknown"), "{answer}");
        }
    }
}

pub fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// A venue that has traded, of which all data folders were copied to `copy/`, and that has traded and stored more since.
fn venue_with_a_copy() -> (TempDir, LocalCluster, Broker) {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let mut broker = Broker::new(&cluster.manifest());
    broker.trade_during(|_| {});
    cluster
        .stop_for(|_, dir| {
            copy(&dir.join("data"), &dir.join("copy"));
            Ok(())
        })
        .unwrap();
    broker.trade_during(|_| {});
    (dir, cluster, broker)
}

fn put_back(dir: &TempDir, cluster: &mut LocalCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&id| cluster.kill(id).unwrap());
    nodes.iter().for_each(|&id| copy(&dir.path().join(format!("copy/{id}")), &cluster.data_dir(id)));
    nodes.iter().for_each(|&id| cluster.restart(id).unwrap());
}

/// Does as the venue advises. The broker checks that it goes on from the very transaction that was acknowledged last.
fn recover_and_trade(dir: &TempDir, mut broker: Broker, flags: &str) {
    keelhaul(dir, &format!("recover --dir . --confirm --take-over{flags}"));
    let cluster = start(dir, Options::default());
    broker.reconnect(&cluster.manifest());
    broker.trade_during(|_| {});
}

/// The same for ledgers that have lost final entries, which takes the operator's word.
fn recover_on_old_ledgers_and_trade(dir: &TempDir, broker: Broker) {
    let refusal = fails(dir, "recover --dir . --confirm --take-over");
    assert!(refusal.contains("nothing was changed") && refusal.contains(ACCEPT_LOSS), "{refusal}");
    recover_and_trade(dir, broker, ACCEPT_LOSS);
}

/// Lets all become final, so that an earlier disk of a ledger surely lacks final entries, and then trades on.
fn settle_and_trade(manifest: &Manifest, broker: &mut Broker) {
    let connection = Connection::new(manifest);
    let executed = connection.status().executed;
    until("all is final", || connection.status().r#final() >= executed);
    broker.trade_during(|_| {});
}

#[test]
fn two_empty_machines_and_one_that_lagged_do_not_go_on() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let manifest = cluster.manifest();
    let machine = |index| [Role::Sequencer, Role::Archive, Role::Ledger].map(|role| NodeId { role, index });
    let mut broker = Broker::new(&manifest);
    broker.trade_during(|_| {});
    machine(2).into_iter().for_each(|id| cluster.kill(id).unwrap());
    broker.trade_during(|_| {});
    settle_and_trade(&manifest, &mut broker);

    [0, 1].into_iter().flat_map(machine).for_each(|id| cluster.wipe(id).unwrap());
    [0, 1, 2].into_iter().flat_map(machine).for_each(|id| cluster.restart(id).unwrap());
    for name in SEQUENCERS.into_iter().chain(["ledger-2"]) {
        await_reason(&manifest, name, RECOVER);
    }
    assert!(fails(&dir, "bootstrap --dir .").contains("holds history"));
    assert!(fails(&dir, "resume --dir . --confirm").contains("1 of 3 run on a whole disk"));
    assert_serves_nothing(&manifest);
    drop(cluster);
    recover_on_old_ledgers_and_trade(&dir, broker);
}

#[test]
fn a_venue_whose_folders_are_all_missing_does_not_begin_again() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let manifest = cluster.manifest();
    let mut broker = Broker::new(&manifest);
    broker.trade_during(|_| {});
    cluster.stop_for(|_, dir| Ok(fs::remove_dir_all(dir.join("data"))?)).unwrap();
    await_reason(&manifest, "sequencer-0", RECOVER);
    assert!(fails(&dir, "bootstrap --dir .").contains("but the store holds entry"));
    assert_serves_nothing(&manifest);
    drop(cluster);
    assert!(fails(&dir, "up --dir .").contains(RECOVER));
    recover_and_trade(&dir, broker, " --new-ledger");
}

#[test]
fn a_venue_whose_disks_are_older_than_its_store_serves_nothing_and_appends_nothing() {
    let (dir, mut cluster, mut broker) = venue_with_a_copy();
    let (manifest, nodes) = (cluster.manifest(), cluster.nodes());
    settle_and_trade(&manifest, &mut broker);
    put_back(&dir, &mut cluster, &nodes);
    SEQUENCERS.iter().for_each(|name| await_reason(&manifest, name, "but the store holds entry"));
    await_reason(&manifest, "gateway-0", RECOVER);
    let past = post(&manifest, &manifest.gateways[0], "/v1/query", r#"{"accounts": [1], "min_seq": "1"}"#);
    assert!(past.contains(" 503 "), "{past}");
    let log_end = || cluster.metric(node("sequencer-0"), "log_last_index").unwrap();
    let before = log_end();
    assert!(fails(&dir, "resume --dir . --confirm").contains("but the store holds entry"));
    assert_serves_nothing(&manifest);
    assert_eq!(log_end(), before);
    drop(cluster);
    assert!(fails(&dir, "up --dir .").contains(RECOVER));
    recover_on_old_ledgers_and_trade(&dir, broker);
}

#[test]
fn gateways_that_refused_an_old_copy_do_not_hold_it_against_the_true_disks() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { slot_ms: Some(SLOT_MS), ..Options::default() });
    let (manifest, mut nodes) = (cluster.manifest(), cluster.nodes());
    nodes.retain(|id| ![Role::Gateway, Role::Ledger, Role::Referee].contains(&id.role));
    let has_history = |id: &&NodeId| [Role::Sequencer, Role::Archive].contains(&id.role);
    let folders = nodes.iter().filter(has_history).map(|&id| cluster.data_dir(id));
    let folders = Vec::from_iter(folders.chain([dir.path().join("store")]));
    let save = |name| folders.iter().for_each(|it| copy(it, &it.with_extension(name)));
    let restore = |name| folders.iter().for_each(|it| copy(&it.with_extension(name), it));
    let mut broker = Broker::new(&manifest);
    for name in ["old", "true"] {
        broker.trade_during(|_| {});
        let connection = Connection::new(&manifest);
        until("all is final", || connection.status().r#final() == connection.status().executed);
        let go_back = |_: &_, _: &_| {
            save(name);
            restore("old");
            Ok(())
        };
        cluster.stop_for(go_back).unwrap();
    }
    await_reason(&manifest, "gateway-0", "this venue lacks");
    assert_serves_nothing(&manifest);
    nodes.iter().for_each(|&id| cluster.kill(id).unwrap());
    restore("true");
    nodes.iter().for_each(|&id| cluster.restart(id).unwrap());
    broker.trade_during(|_| {});
}

#[test]
fn old_sequencers_wait_until_their_true_disks_are_back() {
    let (dir, mut cluster, mut broker) = venue_with_a_copy();
    let (manifest, sequencers) = (cluster.manifest(), SEQUENCERS.map(node));
    // With one down, every commit needs the first, so its disk holds the whole log.
    cluster.kill(sequencers[2]).unwrap();
    broker.trade_during(|_| {});
    sequencers.iter().for_each(|&id| cluster.kill(id).unwrap());
    let true_disk = dir.path().join("true");
    copy(&cluster.data_dir(sequencers[0]), &true_disk);
    put_back(&dir, &mut cluster, &sequencers);
    SEQUENCERS.iter().for_each(|name| await_reason(&manifest, name, RECOVER));
    assert_serves_nothing(&manifest);

    // As no fork was made, the mistake can be undone.
    cluster.kill(sequencers[0]).unwrap();
    copy(&true_disk, &cluster.data_dir(sequencers[0]));
    cluster.restart(sequencers[0]).unwrap();
    cluster.wait_until_ready(&sequencers).unwrap();
    broker.trade_during(|_| {});
}

#[test]
fn a_cold_start_waits_for_the_store_but_sequencers_that_restart_alone_do_not() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let (manifest, store, away) = (cluster.manifest(), dir.path().join("store"), dir.path().join("away"));
    let mut broker = Broker::new(&manifest);
    broker.trade_during(|_| {
        fs::rename(&store, &away).unwrap();
        SEQUENCERS.iter().for_each(|name| cluster.kill(node(name)).unwrap());
        SEQUENCERS.iter().for_each(|name| cluster.restart(node(name)).unwrap());
        cluster.wait_until_ready(&SEQUENCERS.map(node)).unwrap();

        cluster.stop_for(|_, _| Ok(())).unwrap();
        await_reason(&manifest, "sequencer-0", "must hear how far the archives and the store have come");
        fs::rename(&away, &store).unwrap();
    });
}

#[test]
fn a_majority_of_whole_disks_resumes_over_tls_and_only_when_told_to() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { tls: true, ..Options::default() });
    let mut broker = Broker::new(&cluster.manifest());
    broker.trade_during(|_| {});
    assert!(keelhaul(&dir, "resume --dir . --confirm").contains("nothing to resume"));
    for role in [Role::Sequencer, Role::Ledger] {
        cluster.kill(NodeId { role, index: 0 }).unwrap();
        cluster.restart(NodeId { role, index: 1 }).unwrap();
    }
    until("it has something to resume", || {
        keelhaul(&dir, "resume --dir .").matches("can go on").count() == 2
    });
    let report = keelhaul(&dir, "resume --dir .");
    assert!(report.contains("sequencer-0  does not answer") && report.contains("Nothing was changed"));
    assert!(!cluster.is_ready(node("sequencer-1")));
    assert!(keelhaul(&dir, "resume --dir . --confirm").contains("They have resumed"));
    broker.trade_during(|_| {});
}

#[test]
fn a_majority_that_is_older_than_the_archives_does_not_resume() {
    let (dir, mut cluster, _) = venue_with_a_copy();
    cluster.kill(node("sequencer-0")).unwrap();
    put_back(&dir, &mut cluster, &[node("sequencer-1"), node("sequencer-2")]);
    assert!(fails(&dir, "resume --dir . --confirm").contains(RECOVER));
    assert_serves_nothing(&cluster.manifest());
}

#[test]
fn resume_asks_for_the_silent_sequencer_whose_disk_may_be_the_only_true_one() {
    let (dir, mut cluster, mut broker) = venue_with_a_copy();
    let advice = "start sequencer-0, where the true log may be. Only if that is impossible";
    let others = [node("sequencer-1"), node("sequencer-2")];
    // With one down, every commit needs the first, so its disk holds the whole log.
    cluster.wipe(others[0]).unwrap();
    broker.trade_during(|_| {});
    cluster.kill(node("sequencer-0")).unwrap();
    cluster.kill(others[1]).unwrap();
    others.into_iter().for_each(|id| cluster.restart(id).unwrap());
    assert!(fails(&dir, "resume --dir . --confirm").contains(advice));
    put_back(&dir, &mut cluster, &others);
    let refusal = fails(&dir, "resume --dir . --confirm");
    assert!(refusal.contains(advice), "{refusal}");

    cluster.restart(node("sequencer-0")).unwrap();
    cluster.wait_until_ready(&SEQUENCERS.map(node)).unwrap();
    broker.trade_during(|_| {});
}

#[test]
fn machines_begin_only_at_the_operators_word_and_only_once() {
    let counts = Role::CORE.map(|role| (role, if matches!(role, Role::Sequencer) { 3 } else { 1 }));
    let mut operator = Operator::before_bootstrap(counts, &format!("--slot-ms {SLOT_MS}"));
    let manifest = operator.manifest();
    for name in ["sequencer-0", "ledger-0", "gateway-0"] {
        await_reason(&manifest, name, "run `keelhaul bootstrap`");
    }
    for replica in manifest.nodes.iter().filter(|node| matches!(node.role, Role::Sequencer | Role::Ledger)) {
        assert!(post(&manifest, &replica.url, "/replica", "null").contains(" 401 "));
    }
    assert_serves_nothing(&manifest);
    keelhaul(&operator.dir, "bootstrap --dir venue");
    assert!(fails(&operator.dir, "bootstrap --dir venue").contains("holds history"));
    let mut broker = Broker::new(&manifest);
    broker.trade_during(|_| {});

    let sequencers = operator.hosts(Role::Sequencer);
    sequencers.iter().for_each(|host| operator.stop_node(host));
    sequencers[1..].iter().for_each(|host| operator.start_node(host));
    keelhaul(&operator.dir, "resume --dir venue --confirm");
    broker.trade_during(|_| {});
}
