//! No mishap with the store falsifies a statement or spoils the backup unseen.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use tempfile::TempDir;

use crate::{
    broker::{Broker, Connection},
    node,
    process::contents,
    start,
    stores::health,
    until,
};

const ARCHIVES: [&str; 3] = ["archive-0", "archive-1", "archive-2"];
const PIECES: &str = "backup/0/pieces";

/// A venue that has traded until its tables have several files, and has stored all of that.
fn stored_venue() -> (TempDir, LocalCluster, Broker) {
    let dir = TempDir::new().unwrap();
    let cluster = start(&dir, Options { counts: [(Role::Executor, 1)].into(), ..Options::default() });
    let mut broker = Broker::new(&cluster.manifest());
    trade_and_store(&cluster, &mut broker);
    (dir, cluster, broker)
}

fn trade_and_store(cluster: &LocalCluster, broker: &mut Broker) {
    let (watcher, files) = (Connection::new(&cluster.manifest()), "history_files_total");
    let before = watcher.metric("archive", files);
    broker.trade_during(|_| until("files are stored", || watcher.metric("archive", files) >= before + 4));
    until("all is stored", || {
        let status = watcher.status();
        [status.stored, status.backed_up] == [status.executed; 2]
    });
}

fn files(dir: &TempDir, folder: &str) -> Vec<PathBuf> {
    contents(&dir.path().join("store").join(folder)).into_keys().collect()
}

/// Leaves out unfinished writes and the runs that a merge has replaced, since nothing reads those or makes them again.
fn files_in_use(dir: &TempDir, folder: &str) -> Vec<PathBuf> {
    let finished = |folder| files(dir, folder).into_iter().filter(|it| !it.to_string_lossy().contains('#'));
    let span = |path: &Path| {
        let mut numbers = path.file_name()?.to_str()?.split('-').map(|number| number.parse::<u64>().ok());
        Some((numbers.next()??, numbers.next()??))
    };
    let runs: Vec<_> = finished("index/manifests").filter_map(|path| span(&path)).collect();
    let is_replaced = |it: (u64, u64)| runs.iter().any(|&run| run != it && run.0 <= it.0 && it.1 <= run.1);
    finished(folder).filter(|path| !span(path).is_some_and(is_replaced)).collect()
}

/// The pieces after one, except for those that hold only headers if the backup has a page, which holds them too.
fn needed_pieces(dir: &TempDir, after: &Path) -> Vec<PathBuf> {
    let has_page = dir.path().join("store/backup/0/headers").exists();
    let history_end = |piece: &Path| piece.to_str().unwrap().rsplit_once('-').unwrap().0.to_owned();
    let mut pieces = files(dir, PIECES);
    pieces.dedup_by(|piece, before| has_page && history_end(piece) == history_end(before));
    pieces.retain(|piece| piece > after);
    pieces
}

fn total(cluster: &LocalCluster, metric: &str) -> f64 {
    ARCHIVES.iter().filter_map(|name| cluster.metric(node(name), metric)).sum()
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// The first page of the fee account's statement, unless that is refused.
fn statement(cluster: &LocalCluster) -> Option<String> {
    let manifest = cluster.manifest();
    let key = format!("authorization: Bearer {}", manifest.keys[&0]);
    let url = format!("{}/v1/accounts/0/statement", manifest.gateways[0]);
    let output = Command::new("curl").args(["--silent", "--fail", "--header", &key, &url]).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

#[test]
fn pieces_that_are_deleted_flipped_or_copied_over_are_mended_and_then_refill_every_archive() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { counts: [(Role::Executor, 1)].into(), ..Options::default() });
    // Pieces from several archives can overlap, and to lose one that is not needed is no damage.
    let others = [node("archive-1"), node("archive-2")];
    others.iter().for_each(|&id| cluster.kill(id).unwrap());
    until("a piece is stored", || dir.path().join("store").join(PIECES).exists());
    let last_shared = files(&dir, PIECES).pop().unwrap_or_default();
    let mut broker = Broker::new(&cluster.manifest());
    trade_and_store(&cluster, &mut broker);
    others.iter().for_each(|&id| cluster.restart(id).unwrap());
    cluster.wait_until_ready(&others).unwrap();
    let (pieces, intact) = (needed_pieces(&dir, &last_shared), statement(&cluster).unwrap());
    fs::remove_file(&pieces[2]).unwrap();
    let mut flipped = fs::read(&pieces[5]).unwrap();
    flipped[20] ^= 1;
    fs::write(&pieces[5], &flipped).unwrap();
    fs::copy(&pieces[7], &pieces[8]).unwrap();
    let checks = || cluster.metric(node("archive-0"), "backup_checks_total").unwrap();
    let before = checks();
    until("the backup is checked", || checks() >= before + 2.0);
    let read = |index: usize| fs::read(&pieces[index]).unwrap();
    assert!(pieces[2].exists() && read(5) != flipped && read(8) != read(7), "each piece is stored again");
    assert_eq!(total(&cluster, "backup_holes"), 0.0);
    // Another archive may have been the first, and it counts a piece only after it has stored it.
    until("the damage is counted", || total(&cluster, "backup_damage_total") >= 3.0);

    // With the resolvers go the last blocks, and a hole would leave the archives unhealthy.
    let lost = ARCHIVES.into_iter().chain(["resolver-0", "resolver-1"]).map(node);
    lost.clone().for_each(|id| cluster.wipe(id).unwrap());
    lost.for_each(|id| cluster.restart(id).unwrap());
    cluster.wait_until_ready(&ARCHIVES.map(node)).unwrap();
    let mut found = None;
    until("a statement is given", || {
        found = statement(&cluster);
        found.is_some()
    });
    assert_eq!(found, Some(intact));
    let checks = || cluster.metric(node("archive-0"), "backup_checks_total").unwrap();
    until("the backup is checked again", || checks() >= 1.0);
    assert_eq!(total(&cluster, "backup_damage_total"), 0.0);
    broker.trade_during(|_| {});
}

#[test]
fn a_file_that_is_copied_over_another_gives_no_wrong_answer_and_is_made_again() {
    let (dir, mut cluster, mut broker) = stored_venue();
    // These would be merged into one run, which leaves no other to copy.
    while files(&dir, "transactions").len() == 16 {
        trade_and_store(&cluster, &mut broker);
    }
    let intact = statement(&cluster).unwrap();
    for folder in ["index/lines", "index/references", "index/manifests", "transactions", "legs"] {
        ARCHIVES.iter().for_each(|name| cluster.kill(node(name)).unwrap());
        let keys = files_in_use(&dir, folder);
        let before = fs::read(&keys[1]).unwrap();
        fs::copy(&keys[0], &keys[1]).unwrap();
        ARCHIVES.iter().for_each(|name| cluster.restart(node(name)).unwrap());
        until("it is made again", || {
            assert!(statement(&cluster).is_none_or(|found| found == intact));
            fs::read(&keys[1]).is_ok_and(|bytes| bytes == before)
        });
        until("the statement is given again", || statement(&cluster).as_ref() == Some(&intact));
    }
    assert!(cluster.ended().is_empty());
    broker.trade_during(|_| {});
}

#[test]
fn one_archive_without_the_store_writes_nothing_and_holds_up_nothing_but_the_status_shows_it() {
    let (dir, mut cluster, mut broker) = stored_venue();
    let (config, empty) = (dir.path().join("config/archive-0.toml"), dir.path().join("mount-point"));
    let text = fs::read_to_string(&config).unwrap();
    fs::create_dir(&empty).unwrap();
    fs::write(&config, text.replace("/store\"", "/mount-point\"")).unwrap();
    let watcher = Connection::new(&cluster.manifest());
    let before = watcher.status().executed;
    until("all have seen the backup", || watcher.status().backed_up == before);
    cluster.restart(node("archive-0")).unwrap();
    until("it complains", || health(&cluster, "archive-0").contains("the store is empty"));
    broker.trade_during(|_| {});
    let executed = watcher.status().executed as f64;
    until("the others back up", || cluster.metric(node("archive-1"), "backup_seq") == Some(executed));
    assert_eq!(watcher.status().backed_up, before);
    assert!(cluster.metric(node("archive-0"), "backup_lag_seconds").unwrap() > 0.0);
    assert!(contents(&empty).is_empty() && !cluster.is_ready(node("archive-0")));

    fs::write(&config, text).unwrap();
    cluster.restart(node("archive-0")).unwrap();
    until("all have seen the backup", || watcher.status().backed_up as f64 == executed);
}

#[test]
fn old_disks_give_no_statement_from_a_later_store_and_stop_if_they_have_gone_their_own_way() {
    let (dir, mut cluster, mut broker) = stored_venue();
    let put = |cluster: &mut LocalCluster, copies: &[(&str, &str)]| {
        let work = |_: &Path, dir: &Path| {
            copies.iter().for_each(|(from, to)| copy(&dir.join(from), &dir.join(to)));
            Ok(())
        };
        // The venue need not come up.
        _ = cluster.stop_for(work);
    };
    put(&mut cluster, &[("data", "old-data"), ("store", "old-store")]);
    trade_and_store(&cluster, &mut broker);
    let end = Connection::new(&cluster.manifest()).status().executed;

    // With the store as old as the disks, nothing can tell, and the venue goes another way.
    put(&mut cluster, &[("store", "true-store"), ("old-data", "data"), ("old-store", "store")]);
    let Connection { client, threads } = &Connection::new(&cluster.manifest());
    let workload = keelhaul_workload::Workload::new(keelhaul_workload::Params::named("close", 2_000, 2));
    let others: Vec<_> = workload.traffic().take(40).collect();
    threads.block_on(async {
        while client.status().await.unwrap().executed <= end {
            client.submit(others.iter().collect()).await.unwrap();
        }
    });

    put(&mut cluster, &[("true-store", "store")]);
    let mut stopped = Vec::new();
    until("the archives stop", || {
        assert_eq!(statement(&cluster), None);
        stopped.extend(cluster.ended().into_iter().map(|(id, _)| id).filter(|id| id.role == Role::Archive));
        stopped.len() == ARCHIVES.len()
    });
    for id in stopped {
        assert!(fs::read_to_string(cluster.log_path(id)).unwrap().contains("of another history"));
    }
    let history = |store: &str| {
        let folders = [PIECES, "transactions", "index"].map(|it| dir.path().join(store).join(it));
        folders.map(|folder| contents(&folder).into_values().collect::<Vec<_>>())
    };
    assert!(history("store") == history("true-store"), "they wrote to the store");
}
