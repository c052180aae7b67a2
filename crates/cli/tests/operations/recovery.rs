//! `keelhaul recover`: what it keeps, when it refuses, and whom it shuts out.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::Duration,
};

use keelhaul_clearing::{Outcome, Seq, Transaction};
use keelhaul_client::Client;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Connection,
    node,
    process::{Running, contents, failure, keelhaul},
    start, until,
};

/// So short that a checkpoint, which follows every 256 batches, comes within seconds.
const SLOT_MS: u64 = 90;
const REQUEST_SIZE: usize = 20;
const REQUEST_PAUSE: Duration = Duration::from_millis(5);
/// More than any of these tests gets through.
const TRANSACTION_COUNT: usize = 600_000;
const SEQUENCERS: [&str; 3] = ["sequencer-0", "sequencer-1", "sequencer-2"];
const ARCHIVES: [&str; 3] = ["archive-0", "archive-1", "archive-2"];

/// A venue with one stream, so that a transaction's number in it is also its sequence number.
struct Venue {
    dir: TempDir,
    transactions: Vec<Transaction>,
    outcomes: Vec<Outcome>,
}

/// What had been said when the venue died.
struct LastWords {
    acknowledged: u64,
    anchored: u64,
}

impl Venue {
    fn new() -> Self {
        let workload = Workload::new(Params::named("plain", 2_000, 5));
        let transactions: Vec<_> =
            workload.setup().chain(workload.traffic()).take(TRANSACTION_COUNT).collect();
        let outcomes = Serial::new().execute_all(&transactions);
        Self { dir: TempDir::new().unwrap(), transactions, outcomes }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn start(&self) -> LocalCluster {
        start(&self.dir, Options { slot_ms: Some(SLOT_MS), ..Options::default() })
    }

    /// Goes on from where the stream stands, and checks every result, until it is dropped.
    async fn trade(&self, client: &Client, acknowledged: &AtomicU64) {
        let mut next = client.stream_next("desk").await.unwrap() as usize;
        let stream = client.stream("desk", next as u64);
        loop {
            let places = next - 1..next - 1 + REQUEST_SIZE;
            let results = stream.submit(self.transactions[places.clone()].iter().collect()).await.unwrap();
            assert!(
                results.into_iter().eq((next as u64..).map(Seq).zip(self.outcomes[places].iter().copied()))
            );
            next += REQUEST_SIZE;
            acknowledged.store(next as u64 - 1, Ordering::Relaxed);
            tokio::time::sleep(REQUEST_PAUSE).await;
        }
    }

    /// Trades until the log has been pruned further and more has been anchored, and kills every node in mid-flow.
    fn trade_and_die(&self) -> LastWords {
        let (cluster, acknowledged) = (self.start(), AtomicU64::new(0));
        let (trader, watcher) = (Connection::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
        let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
        let anchored = thread::scope(|scope| {
            scope.spawn(|| {
                trader.threads.block_on(async {
                    tokio::select! { () = self.trade(&trader.client, &acknowledged) => {}, _ = stopped => {} }
                });
            });
            let began_at = watcher.metric("sequencer-0", "log_committed_index");
            until("the log is pruned", || {
                watcher.metric("sequencer-0", "log_pruned_index") > began_at.max(1)
            });
            let anchored = watcher.status().anchored;
            drop((cluster, stop));
            anchored
        });
        LastWords { acknowledged: acknowledged.into_inner(), anchored }
    }

    fn destroy(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::remove_dir_all(self.path(&format!("data/{name}"))).unwrap());
    }

    /// Says how many transactions were kept, as the report does.
    fn recover(&self) -> u64 {
        let report = keelhaul(&self.dir, "recover --dir .");
        println!("{report}");
        let kept: u64 = report
            .strip_prefix("Kept transactions 1 to ")
            .unwrap()
            .split('.')
            .next()
            .unwrap()
            .parse()
            .unwrap();
        assert!(report.contains(&format!("\n0\tdesk\t{}\n", kept + 1)), "it says where the stream stands");
        kept
    }

    fn recovery_fails(&self) -> String {
        let before = contents(self.dir.path());
        let reason = failure(Command::new(PROGRAM).args(["recover", "--dir"]).arg(self.dir.path()));
        assert!(contents(self.dir.path()) == before, "a recovery that fails changes nothing");
        reason
    }

    /// The venue must hold exactly so many transactions, publish them all, and pass an audit.
    fn check(&self, kept: u64) {
        let cluster = self.start();
        let connection = Connection::new(&cluster.manifest());
        until("all is final and stored", || {
            let status = connection.status();
            assert!(status.sequenced <= kept);
            (status.r#final, status.stored) == (kept, kept)
        });
        let mut serial = Serial::new();
        serial.execute_all(&self.transactions[..kept as usize]);
        let audit: serde_json::Value =
            serde_json::from_str(&keelhaul(&self.dir, "audit --cluster cluster.json --json")).unwrap();
        assert_eq!(audit["root"], hex::encode(serial.root()));
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

#[test]
fn a_venue_comes_back_from_the_store_alone_with_all_that_was_anchored_and_again_later() {
    let venue = Venue::new();
    let mut kept = 0;
    for _ in 0..2 {
        let LastWords { anchored, .. } = venue.trade_and_die();
        venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
        kept = venue.recover();
        assert!(kept >= anchored && anchored > 0);
    }
    venue.check(kept);
}

#[test]
fn nothing_is_lost_with_the_archives_while_the_sequencers_survive_and_the_store_lags() {
    let venue = Venue::new();
    let LastWords { acknowledged, .. } = venue.trade_and_die();
    venue.destroy(&ARCHIVES);
    // The newest piece of the backup is damaged, and so is one sequencer's newest file.
    for folder in ["store/backup/0/pieces", "data/sequencer-1/disk"] {
        let newest = contents(&venue.path(folder))
            .into_keys()
            .rfind(|path| !path.to_string_lossy().contains("head-"))
            .unwrap();
        fs::write(newest, "rubbish").unwrap();
    }
    let kept = venue.recover();
    assert!(kept >= acknowledged);
    venue.check(kept);
}

#[test]
fn one_archive_and_one_sequencer_are_enough_without_a_snapshot_and_the_old_nodes_are_shut_out() {
    let venue = Venue::new();
    let LastWords { anchored, .. } = venue.trade_and_die();
    fs::create_dir(venue.path("old-config")).unwrap();
    venue.destroy(&["sequencer-0", "sequencer-1", "archive-1", "archive-2"]);
    fs::remove_dir_all(venue.path("store/snapshots")).unwrap();
    let kept = venue.recover();
    assert!(kept >= anchored);
    venue.check(kept);

    let mut cluster = venue.start();
    let node_command = |config: &str, name: &str| {
        let mut command = Command::new(PROGRAM);
        let files = format!(
            "node --config {config}/{name}.toml --data-dir recovery-1/{name} --log-file old-{name}.log"
        );
        command.args(files.split(' ')).current_dir(venue.dir.path());
        command
    };
    cluster.kill(node("archive-0")).unwrap();
    assert!(failure(&mut node_command("config", "archive-0")).contains("predates a recovery"));
    let config = fs::read_to_string(venue.path("config/archive-0.toml")).unwrap();
    fs::write(venue.path("old-config/archive-0.toml"), config.replace("generation = 1", "generation = 0"))
        .unwrap();
    let _old = Running::start(&mut node_command("old-config", "archive-0"));
    let has_logged =
        |words| fs::read_to_string(venue.path("old-archive-0.log")).is_ok_and(|log| log.contains(words));
    until("the cluster refuses it", || has_logged("does not know the cluster's secret"));
    until("the store refuses it", || has_logged("the venue was recovered"));
}

#[test]
fn it_refuses_to_contradict_the_ledger_and_changes_nothing() {
    let venue = Venue::new();
    venue.trade_and_die();
    let elsewhere = TempDir::new().unwrap();
    copy(&venue.path("store"), &elsewhere.path().join("store"));
    let running = venue.start();
    assert!(
        failure(Command::new(PROGRAM).args(["recover", "--dir"]).arg(venue.dir.path()))
            .contains("stop the venue")
    );
    drop(running);
    venue.trade_and_die();
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store")).unwrap();
    assert!(venue.recovery_fails().contains("cannot read the store"));
    copy(&elsewhere.path().join("store"), &venue.path("store"));
    assert!(venue.recovery_fails().contains("the base ledger has the headers of transactions up to"));
}

#[test]
fn it_refuses_a_history_that_is_as_long_as_the_ledgers_but_another() {
    let (venue, mut other) = (Venue::new(), Venue::new());
    other.transactions.swap(100, 101);
    other.outcomes = Serial::new().execute_all(&other.transactions);
    other.trade_and_die();
    (0..2).for_each(|_| _ = venue.trade_and_die());
    for name in ["ledger-0", "ledger-1", "ledger-2"] {
        venue.destroy(&[name]);
        fs::rename(other.path(&format!("data/{name}")), venue.path(&format!("data/{name}"))).unwrap();
    }
    assert!(venue.recovery_fails().contains("on the base ledger is not the one that survives here"));
}

#[test]
fn a_recovery_that_is_stopped_while_it_moves_the_folders_is_finished_by_the_next() {
    let venue = Venue::new();
    let LastWords { acknowledged, .. } = venue.trade_and_die();
    // An old folder cannot be moved onto this one, so the recovery stops with some folders old and some new.
    let obstacle = venue.path("recovery-1/sequencer-1");
    fs::create_dir_all(obstacle.join("in the way")).unwrap();
    let run = |command: &str| failure(Command::new(PROGRAM).args([command, "--dir"]).arg(venue.dir.path()));
    assert!(run("recover").contains("unfinished") && run("up").contains("unfinished"));
    fs::remove_dir_all(obstacle).unwrap();
    let kept = venue.recover();
    assert!(kept >= acknowledged);
    venue.check(kept);
}

#[test]
fn it_refuses_to_end_before_the_rows_that_the_store_shows() {
    let venue = Venue::new();
    venue.trade_and_die();
    // With no header on the ledger, only the tables remember that there was more.
    venue.destroy(&[SEQUENCERS, ARCHIVES, ["ledger-0", "ledger-1", "ledger-2"]].concat());
    fs::remove_dir_all(venue.path("store/backup")).unwrap();
    assert!(venue.recovery_fails().contains("the store has transactions up to"));
}
