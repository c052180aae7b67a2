//! Running out of room: on a disk, and on the base ledger. And making room, by pruning.

use std::{fs, io::BufReader, process::Command};

use keelhaul_clearing::{BrokerId, Operation, RuleId, Seq, Transaction, files};
use keelhaul_client::{Client, Code};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_rules::Module;
use tempfile::TempDir;

use crate::{
    broker::{Broker, Connection},
    gateways::each_gateway_alone,
    node,
    process::{Running, keelhaul},
    start, until,
};

/// Modules are not compressed, so these fill disks and the ledger quickly.
const BALLAST_BYTES: usize = 60_000;

pub fn ballast() -> Transaction {
    let padding = "x".repeat(BALLAST_BYTES);
    let rule = include_str!("../../../../rules/holding-limit.wat").trim_end().strip_suffix(')').unwrap();
    let module = wat::parse_str(format!("{rule} (@custom \"padding\" \"{padding}\"))")).unwrap();
    let operation = Operation::InstallRule { rule: RuleId(99), module: Box::new(Module::new(module.into())) };
    Transaction { by: BrokerId::VENUE, operation }
}

pub fn start_with(dir: &TempDir, slot_ms: u64, settings: &[&str]) -> LocalCluster {
    let settings = settings.iter().map(|&setting| setting.to_owned()).collect();
    let counts = [(Role::Executor, 1)].into();
    start(dir, Options { slot_ms: Some(slot_ms), settings, counts, ..Options::default() })
}

fn disk_bytes(cluster: &LocalCluster, id: NodeId) -> usize {
    let files = fs::read_dir(cluster.data_dir(id).join("disk")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len() as usize)).sum()
}

#[test]
fn a_node_whose_disk_fills_stops_with_the_reason_and_heals_once_there_is_room() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    let manifest = cluster.manifest();
    Broker::new(&manifest).trade_during(|traffic| {
        for name in ["sequencer-1", "archive-1", "ledger-1"] {
            let id = node(name);
            cluster.wipe(id).unwrap();
            fs::remove_file(cluster.log_path(id)).unwrap();
            // No file may grow past 16 KiB, and a write that would make it so is cut short.
            let command = &manifest.nodes.iter().find(|entry| entry.name == name).unwrap().command;
            let mut shell = Command::new("sh");
            shell.args(["-c", "trap '' XFSZ; ulimit -f 32; exec \"$@\" 2>>\"$0\""]);
            let mut cramped = Running::start(shell.arg(cluster.log_path(id)).args(command));
            until("the node stops", || cramped.has_ended());
            let log = fs::read_to_string(cluster.log_path(id)).unwrap();
            assert!(log.contains(&format!("{id} stopped: ")) && log.contains("too large"), "{log}");
            traffic.flows();

            cluster.restart(id).unwrap();
            cluster.wait_until_ready(&[id]).unwrap();
        }
        // Those that healed are now needed for every majority.
        for name in ["sequencer-0", "archive-0", "archive-2", "ledger-0"] {
            cluster.kill(node(name)).unwrap();
        }
    });
    assert_eq!(cluster.ended(), []);
}

#[test]
fn the_backlog_brake_engages_and_releases_by_itself() {
    let dir = TempDir::new().unwrap();
    let cluster = start_with(&dir, 200, &["gateway.backlog_budget_bytes=500000"]);
    let watcher = Connection::new(&cluster.manifest());
    let options = keelhaul_client::Options {
        timeout: crate::TIMEOUT,
        ..keelhaul_client::Options::of(&each_gateway_alone(&cluster.manifest()).next().unwrap())
    };
    let stream = watcher.threads.block_on(async { Client::new(options) }).unwrap().new_stream();
    let mut acknowledged = 0;
    let mut submit = || {
        let answer = watcher.threads.block_on(stream.submit([ballast()].iter().collect()));
        acknowledged += u64::from(answer.is_ok());
        answer.map(drop).map_err(|failure| failure.code)
    };
    let posters = [node("poster-0"), node("poster-1")];

    posters.iter().for_each(|&id| cluster.pause(id).unwrap());
    until("the brake engages", || submit() == Err(Code::SettlementBacklog));
    posters.iter().for_each(|&id| cluster.resume(id).unwrap());
    until("the brake releases", || submit().is_ok());
    until("all is final", || watcher.status().r#final() >= acknowledged);
    assert_eq!(watcher.status().sequenced, acknowledged, "what was refused is not in the log");
}

#[test]
fn pruning_frees_disks_and_what_was_pruned_can_still_be_exported() {
    /// Past the 64 MiB after which posters no longer need the start of history.
    const BALLAST_COUNT: usize = 1_200;
    let dir = TempDir::new().unwrap();
    let keep_nothing = ["archive.history_bytes=0", "archive.history_ms=0", "archive.history_batches=0"];
    let mut cluster = start_with(&dir, 60, &keep_nothing);
    let watcher = Connection::new(&cluster.manifest());
    let (Connection { client, threads }, ballast) = (&watcher, ballast());
    let stream = client.new_stream();
    for _ in 0..BALLAST_COUNT / 10 {
        threads.block_on(stream.submit([&ballast; 10].into_iter().collect())).unwrap();
    }

    for id in cluster.nodes().into_iter().filter(|id| matches!(id.role, Role::Sequencer | Role::Archive)) {
        until("disks are freed", || disk_bytes(&cluster, id) < BALLAST_COUNT * BALLAST_BYTES * 2 / 3);
    }
    assert!(threads.block_on(client.log(Seq(1), 1)).unwrap().entries[0].transaction == ballast);
    for id in ["sequencer-0", "archive-0", "resolver-0", "executor-0", "poster-0"].map(node) {
        cluster.wipe(id).unwrap();
        cluster.restart(id).unwrap();
        cluster.wait_until_ready(&[id]).unwrap();
    }

    let export = || {
        keelhaul(&dir, "export log log --cluster cluster.json");
        let log = files::read_transactions(BufReader::new(fs::File::open(dir.path().join("log")).unwrap()));
        assert_eq!(log.map(|each| assert!(each.unwrap() == ballast)).count(), BALLAST_COUNT);
    };
    export();
    // With the store's history lost too, the base ledger still has it.
    let lose_history = || {
        let trash = TempDir::new_in(&dir).unwrap();
        // A folder is moved away whole, because an archive may begin to fill it again at once.
        for folder in ["transactions", "index"] {
            let moved = fs::rename(dir.path().join("store").join(folder), trash.path().join(folder));
            assert!(moved.is_ok() || !dir.path().join("store").join(folder).exists(), "{moved:?}");
        }
    };
    let read = |from| threads.block_on(client.log(from, 100)).map_err(|failure| failure.code);
    lose_history();
    // An archive that has yet to notice still answers from its cache, and the first to notice stores those
    // answers again. So the gap may begin anywhere, or close.
    until("the loss is noticed", || {
        let mut next = Seq(1);
        while next.0 <= BALLAST_COUNT as u64 {
            match read(next) {
                Ok(page) => next = page.next,
                Err(code) => return code == Code::Pruned,
            }
        }
        dir.path().join("store/index").exists() && watcher.status().stored >= BALLAST_COUNT as u64
    });
    export();

    // Archives that start after the loss have no cache, so now the ledger alone has the first transaction.
    let archives: Vec<_> = cluster.nodes().into_iter().filter(|id| id.role == Role::Archive).collect();
    archives.iter().for_each(|&id| cluster.kill(id).unwrap());
    lose_history();
    archives.iter().for_each(|&id| cluster.restart(id).unwrap());
    until("the first transaction is known to be lost", || read(Seq(1)).err() == Some(Code::Pruned));
    export();
    assert_eq!(cluster.ended(), []);
}
