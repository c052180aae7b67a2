//! The folders of small venues that earlier builds wrote, kept in tests/golden. Every later build must open them all.

use std::{fs, path::Path, process::Command};

use keelhaul_clearing::{BrokerId, Operation, Seq, Transaction};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use keelhaul_workload::conflict;
use tempfile::TempDir;

use crate::{broker::Connection, process::keelhaul, start, until};

/// What `keelhaul export` gave before the venue was stopped.
const EXPORTS: [&str; 4] = ["log", "results", "balances", "legs"];

fn tar(dir: &TempDir, mode: &str, archive: &Path, members: &[&str]) {
    assert!(
        Command::new("tar").arg(mode).arg(archive).args(members).current_dir(dir).status().unwrap().success()
    );
}

fn export(dir: &TempDir, what: &str, to: &str) {
    keelhaul(dir, &format!("export {what} {to} --cluster cluster.json"));
}

fn await_settlement(connection: &Connection) {
    until("all is final and stored", || {
        let status = connection.status();
        status.executed > 0 && (status.r#final, status.stored) == (status.executed, status.executed)
    });
}

/// Every operation and status, a stream, a key added and one revoked, and enough batches for a checkpoint and a snapshot.
fn make(archive: &Path) {
    let dir = TempDir::new().unwrap();
    let settings = vec!["sequencer.segment_bytes=65536".to_owned()];
    let counts = [(Role::Executor, 2)].into();
    let cluster = start(&dir, Options { slot_ms: Some(120), settings, counts, ..Options::default() });
    let connection = Connection::new(&cluster.manifest());
    let Connection { client, threads } = &connection;
    threads.block_on(async {
        let stream = client.stream("kept", 1);
        for request in conflict::random(1, 1_000).chunks(3) {
            stream.submit(request.iter().collect()).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(30)).await;
        }
        client.add_key(BrokerId(777)).await.unwrap();
        let keys = client.keys().await.unwrap();
        client.revoke_key(&keys.iter().find(|key| key.broker == 5).unwrap().id).await.unwrap();
    });
    await_settlement(&connection);
    until("a snapshot is stored", || dir.path().join("store/snapshots/manifests").exists());
    EXPORTS.iter().for_each(|what| export(&dir, what, what));
    drop(cluster);
    tar(&dir, "-czf", archive, &[&["plan.json", "data", "store"][..], &EXPORTS].concat());
}

fn assert_resumes(dir: &TempDir) -> LocalCluster {
    let cluster = start(dir, Options { slot_ms: Some(120), ..Options::default() });
    for what in EXPORTS {
        export(dir, what, "again");
        assert!(
            fs::read(dir.path().join("again")).unwrap() == fs::read(dir.path().join(what)).unwrap(),
            "{what}"
        );
    }
    let connection = Connection::new(&cluster.manifest());
    let Connection { client, threads } = &connection;
    threads.block_on(async {
        let brokers: Vec<_> = client.keys().await.unwrap().iter().map(|key| key.broker).collect();
        assert!(brokers.contains(&777) && !brokers.contains(&5));
        let next = Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days: 9 } };
        let results = client.stream("kept", 1_001).submit([next].iter().collect()).await.unwrap();
        assert_eq!(results[0].0, Seq(1_001));
    });
    await_settlement(&connection);
    assert!(keelhaul(dir, "audit --json --cluster cluster.json").contains(r#""transactions":1001"#));
    cluster
}

#[test]
fn every_kept_venue_resumes_from_its_disks_and_is_recovered_from_its_store() {
    let folder = keelhaul_golden::folder();
    if keelhaul_golden::is_blessing() {
        make(&folder.join(concat!("venue-", env!("CARGO_PKG_VERSION"), ".tar.gz")));
    }
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let archives: Vec<_> = files.filter(|path| path.extension().is_some_and(|end| end == "gz")).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let [whole, ruined] = [(); 2].map(|()| TempDir::new().unwrap());
        tar(&whole, "-xzf", &archive, &[]);
        let mut cluster = assert_resumes(&whole);
        assert_eq!(cluster.ended(), []);
        assert_eq!(Connection::new(&cluster.manifest()).metric("", "damaged_files_total"), 0);
        drop(cluster);

        tar(&ruined, "-xzf", &archive, &[]);
        for node in fs::read_dir(ruined.path().join("data")).unwrap().map(Result::unwrap) {
            if !node.file_name().to_string_lossy().starts_with("ledger") {
                fs::remove_dir_all(node.path()).unwrap();
            }
        }
        keelhaul(&ruined, "recover --dir .");
        assert_resumes(&ruined);
    }
}
