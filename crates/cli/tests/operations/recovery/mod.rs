//! `keelhaul recover`: what it keeps, when it refuses, and whom it shuts out.

mod answers;
mod claims;
#[cfg(target_os = "linux")]
mod clocks;
mod files;
mod generations;
mod holes;
mod keys;
mod losses;
mod new_ledger;
mod older_plans;
mod refusals;
mod sequences;
mod store_key;
mod survivors;
mod upgraded;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::Duration,
};

use keelhaul_clearing::{Outcome, Seq, Transaction};
use keelhaul_client::{Client, Code, Failure};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Connection,
    process::{VENUE_IS_DEAD, contents, failure, keelhaul, success},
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
const LEDGERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];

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
            let anchored = watcher.status().anchored();
            drop((cluster, stop));
            anchored
        });
        LastWords { acknowledged: acknowledged.into_inner(), anchored }
    }

    fn destroy(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::remove_dir_all(self.path(&format!("data/{name}"))).unwrap());
    }

    /// Sends the next transactions, and returns how many there are then.
    fn submit(&self, connection: &Connection, count: usize) -> u64 {
        connection.threads.block_on(async {
            let next = connection.client.stream_next("desk").await.unwrap() as usize;
            let transactions = self.transactions[next - 1..][..count].iter().collect();
            let results = connection.client.stream("desk", next as u64).submit(transactions).await.unwrap();
            results.last().unwrap().0.0
        })
    }

    /// Rehearses a recovery, which must change nothing, and then makes it without waiting for the lease.
    fn recover(&self) -> Value {
        let before = contents(self.dir.path());
        let rehearsal = recover(&self.dir, "");
        assert!(contents(self.dir.path()) == before, "a rehearsal changes nothing");
        let report = recover(&self.dir, &format!(" --confirm --take-over{}", word_on_folders(&rehearsal)));
        assert!(["kept_through", "certain_through", "root"].iter().all(|it| rehearsal[it] == report[it]));
        report
    }

    fn recovery_fails(&self) -> String {
        let before = contents(self.dir.path());
        failure(&mut recover_command(&self.dir, ""));
        let reason = failure(&mut recover_command(&self.dir, " --confirm --take-over"));
        assert!(contents(self.dir.path()) == before, "a recovery that fails changes nothing");
        reason
    }

    /// The venue must hold exactly so many transactions, publish them all, and pass an audit.
    fn check(&self, kept: u64) {
        self.check_running(&self.start(), kept, "");
    }

    fn check_running(&self, cluster: &LocalCluster, kept: u64, audit_flags: &str) {
        let connection = Connection::new(&cluster.manifest());
        until("all is final and stored", || {
            let status = connection.status();
            assert!(status.sequenced <= kept);
            (status.r#final(), status.stored) == (kept, kept)
        });
        assert_eq!(connection.threads.block_on(connection.client.stream_next("desk")), Ok(kept + 1));
        let mut serial = Serial::new();
        serial.execute_all(&self.transactions[..kept as usize]);
        let audit = keelhaul(&self.dir, &format!("audit --cluster cluster.json --json{audit_flags}"));
        let audit: Value = serde_json::from_str(&audit).unwrap();
        assert_eq!(audit["root"], hex::encode(serial.root()));
    }
}

/// For a venue that is dead. `generations.rs` has the tests that wait for the lease.
fn recover_command(dir: &TempDir, flags: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(format!("recover --dir .{flags}").split(' ')).current_dir(dir).env(VENUE_IS_DEAD, "1");
    command
}

fn recover(dir: &TempDir, flags: &str) -> Value {
    report_of(recover_command(dir, flags))
}

fn report_of(mut recovery: Command) -> Value {
    let report = success(recovery.arg("--json"));
    println!("{report}");
    serde_json::from_str(&report).unwrap()
}

/// The flag that a rehearsal asks for, if the venue died with requests on their way into its log.
fn word_on_folders(rehearsal: &Value) -> &'static str {
    if rehearsal["may_keep_overruled"] == true { " --folders current" } else { "" }
}

fn kept(report: &Value) -> u64 {
    report["kept_through"].as_u64().unwrap()
}

/// How a report says that a source was found.
fn condition<'a>(report: &'a Value, name: &str) -> &'a str {
    let source = report["sources"].as_array().unwrap().iter().find(|source| source["name"] == name);
    source.map_or("not listed", |source| source["condition"].as_str().unwrap())
}

/// Waits until the backup, the tables and the base ledger have the transactions up to one.
fn await_settlement(connection: &Connection, last: u64) {
    until("all is final and stored", || {
        connection.status().r#final().min(connection.status().stored) == last
    });
}

/// Whether a key works, or can be renewed once the venue has approved whatever is listed.
fn works(Connection { client, threads }: &Connection, key: &str) -> bool {
    threads.block_on(async {
        let mut answer = client.with_key(key).stream_next("any").await.map(drop);
        if let Err(Failure { recovered: Some(recovered), .. }) = answer {
            client.approve_keys(&recovered.generation).await.unwrap();
            answer = client.with_key(key).renew_key(&recovered.generation).await.map(drop);
        }
        answer.map_err(|failure| assert_eq!(failure.code, Code::Unauthenticated, "{failure}")).is_ok()
    })
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}
