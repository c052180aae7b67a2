//! The back office's test: under load and faults, each broker rebuilds every balance of its accounts from its own
//! feed alone, and that equals its statements and a query. The store, read with DuckDB, agrees with all of them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use keelhaul_clearing::{AccountId, BrokerId, Outcome, Seq, SettledLeg, Transaction, View, files};
use keelhaul_client::{Client, rpc};
use keelhaul_manifest::{Manifest, NodeEntry};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Connection,
    process::{Running, keelhaul},
    programs::{find_or_skip, skip},
    s3_server::S3Server,
    until,
};

const ACCOUNTS: u32 = 600;
const BROKERS: u16 = 6;
/// Short, so that the run makes enough files for the index to be merged.
const SLOT_MS: &str = "200";
const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "keelhaul"), ("AWS_SECRET_ACCESS_KEY", "for-tests")];

/// A store that a test can take away.
trait Store {
    fn url(&self) -> String;
    /// The folder in which its objects lie as files.
    fn folder(&self) -> PathBuf;
    fn set_away(&mut self, is_away: bool);
}

struct Folder(PathBuf);

impl Store for Folder {
    fn url(&self) -> String {
        format!("file://{}", self.0.display())
    }

    fn folder(&self) -> PathBuf {
        self.0.clone()
    }

    fn set_away(&mut self, is_away: bool) {
        let (here, away) = (&self.0, &self.0.with_extension("away"));
        if is_away { fs::rename(here, away) } else { fs::rename(away, here) }.unwrap();
    }
}

struct S3 {
    server: S3Server,
    running: Option<Running>,
}

impl Store for S3 {
    fn url(&self) -> String {
        format!("s3://bucket/venue?endpoint=http://127.0.0.1:{}", self.server.port)
    }

    fn folder(&self) -> PathBuf {
        self.server.root.join("bucket/venue")
    }

    fn set_away(&mut self, is_away: bool) {
        self.running = None;
        if !is_away {
            self.running = Some(self.server.start(&[
                "--access-key",
                CREDENTIALS[0].1,
                "--secret-key",
                CREDENTIALS[1].1,
            ]));
        }
    }
}

#[test]
fn books_reconcile_with_a_folder_as_the_store() {
    let dir = TempDir::new().unwrap();
    reconcile(&dir, &mut Folder(dir.path().join("history")));
}

#[test]
fn books_reconcile_with_s3_as_the_store() {
    let Some(_) = find_or_skip(&["s3s-fs"], "the store on S3") else { return };
    let dir = TempDir::new().unwrap();
    let mut store = S3 { server: S3Server::new(dir.path().join("s3")), running: None };
    store.set_away(false);
    reconcile(&dir, &mut store);
}

/// The nodes of a cluster that `up` started, and those that the test has started again.
struct Nodes {
    manifest: Manifest,
    restarted: BTreeMap<String, Running>,
    _up: Running,
}

impl Nodes {
    fn start(dir: &Path, store: &str) -> Self {
        let mut command = Command::new(PROGRAM);
        command.args(["up", "--executors", "2", "--slot-ms", SLOT_MS, "--store", store, "--dir"]).arg(dir);
        let mut up = Running::start(command.envs(CREDENTIALS));
        let path = dir.join("cluster.json");
        until("cluster.json is written", || up.has_ended() || path.exists());
        Self { manifest: Manifest::read(&path).unwrap(), restarted: BTreeMap::new(), _up: up }
    }

    fn entry(&self, name: &str) -> &NodeEntry {
        self.manifest.nodes.iter().find(|node| node.name == name).unwrap()
    }

    fn signal(&self, name: &str, signal: Signal) {
        let pid = self.restarted.get(name).map_or(self.entry(name).pid.unwrap(), Running::id);
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
    }

    fn restart(&mut self, name: &str) {
        let [program, arguments @ ..] = &self.entry(name).command[..] else {
            panic!("{name} has no command")
        };
        let mut command = Command::new(program);
        command.args(arguments).envs(CREDENTIALS).stderr(std::process::Stdio::null());
        self.restarted.insert(name.to_owned(), Running::start(&mut command));
    }
}

/// One fault after another, each lasting until more has been both acknowledged and, if it can be, stored.
fn inflict_faults(nodes: &mut Nodes, store: &mut dyn Store, acknowledged: &AtomicU64) {
    let watcher = Connection::new(&nodes.manifest);
    let traffic_flows = || {
        let goal = acknowledged.load(Relaxed) + 1_500;
        until("traffic flows", || acknowledged.load(Relaxed) >= goal);
    };
    let storing_goes_on = || {
        traffic_flows();
        let goal = watcher.status().executed;
        until("history is stored", || watcher.status().stored >= goal);
    };
    storing_goes_on();
    let leader = watcher.status().nodes.into_iter().find(|node| node.role == "sequencer" && node.leader);
    let leader = leader.map_or("sequencer-0".to_owned(), |node| node.name);
    for victim in ["gateway-0", "archive-0", "gateway-1", "resolver-0", &leader, "archive-1"] {
        nodes.signal(victim, Signal::KILL);
        storing_goes_on();
        if victim == "archive-1" {
            fs::remove_dir_all(&nodes.entry(victim).data_dir).unwrap();
        }
        nodes.restart(victim);
        let is_ready = |node: &rpc::NodeStatus| node.name == victim && node.ready;
        until(&format!("{victim} is back"), || watcher.status().nodes.iter().any(is_ready));
    }
    // A writer that was paused in the middle of its work wakes to find that another has gone on.
    for victim in ["archive-0", "archive-1", "archive-2", "gateway-0"] {
        nodes.signal(victim, Signal::STOP);
        storing_goes_on();
        nodes.signal(victim, Signal::CONT);
    }
    store.set_away(true);
    traffic_flows();
    until("the store's absence is noticed", || watcher.metric("archive", "history_store_failing") > 0);
    traffic_flows();
    store.set_away(false);
    storing_goes_on();
}

/// What one broker sent, and what it heard.
#[derive(Default)]
struct BackOffice {
    /// In the order of its stream.
    sent: Vec<(Seq, Transaction, Outcome)>,
    feed: Vec<rpc::LogEntry>,
}

async fn trade(
    client: &Client,
    traffic: impl Iterator<Item = Transaction>,
    state: &Progress,
) -> Vec<(Seq, Transaction, Outcome)> {
    let (stream, mut sent, mut traffic) = (client.stream("desk", 1), Vec::new(), traffic);
    while !state.faults_are_over.load(Relaxed) {
        let request: Vec<_> = traffic.by_ref().take(8).collect();
        let results = stream.submit(request.iter().collect()).await.unwrap();
        state.acknowledged.fetch_add(results.len() as u64, Relaxed);
        sent.extend(
            results.into_iter().zip(request).map(|((seq, outcome), transaction)| (seq, transaction, outcome)),
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    sent
}

async fn listen(client: &Client, end: &AtomicU64) -> Vec<rpc::LogEntry> {
    let (mut feed, mut entries) = (client.feed(Seq(1)), Vec::new());
    while feed.position().0 <= end.load(Relaxed) {
        entries.extend(feed.next_entries().await.unwrap());
    }
    entries
}

#[derive(Default)]
struct Progress {
    acknowledged: AtomicU64,
    faults_are_over: AtomicBool,
}

/// Ends the traffic even if inflicting faults panics.
struct EndOfFaults<'a>(&'a Progress);

impl Drop for EndOfFaults<'_> {
    fn drop(&mut self) {
        self.0.faults_are_over.store(true, Relaxed);
    }
}

fn reconcile(dir: &TempDir, store: &mut dyn Store) {
    let params = Params {
        brokers: Some(BROKERS),
        param: Some(5),
        bonds: Some(30),
        funds: Some(4),
        ..Params::named("close", ACCOUNTS, 7)
    };
    let workload = Workload::new(params);
    let mut nodes = Nodes::start(dir.path(), &store.url());
    let Connection { client: venue, threads } = Connection::new(&nodes.manifest);
    let clients: Vec<_> = (0..=BROKERS).map(|broker| venue.with_key(&nodes.manifest.keys[&broker])).collect();
    let setup: Vec<_> = workload.setup().collect();
    threads.block_on(venue.submit(setup.iter().collect())).unwrap();

    let (progress, end) = (Progress::default(), AtomicU64::new(u64::MAX));
    let trading = async {
        let desk = |(broker, client)| {
            trade(client, workload.traffic().filter(move |it| it.by == BrokerId(broker)), &progress)
        };
        let sent = join_all((0..).zip(&clients).map(desk)).await;
        end.store(venue.seen().0, Relaxed);
        sent
    };
    let (sent, feeds) = std::thread::scope(|scope| {
        let listening = join_all(clients.iter().map(|client| listen(client, &end)));
        let brokers = scope.spawn(|| threads.block_on(async { tokio::join!(trading, listening) }));
        let end_of_faults = EndOfFaults(&progress);
        inflict_faults(&mut nodes, store, &progress.acknowledged);
        drop(end_of_faults);
        brokers.join().unwrap()
    });
    let offices: Vec<_> = sent.into_iter().zip(feeds).map(|(sent, feed)| BackOffice { sent, feed }).collect();

    let (serial, legs) = replay(&setup, &offices);
    assert_eq!(legs.len() as u64, end.into_inner());
    let carrier = |account| serial.state().account(account).map(|record| record.broker);
    for ((broker, office), client) in (0..).map(BrokerId).zip(&offices).zip(&clients) {
        check_what_it_sees(broker, office, &legs, carrier);
        let accounts: Vec<_> =
            AccountId(0).range(ACCOUNTS + 1).filter(|&it| carrier(it) == Some(broker)).collect();
        threads.block_on(check_its_books(client, office, &accounts));
    }

    until("all is stored", || threads.block_on(venue.status()).unwrap().stored == legs.len() as u64);
    let mut expected = Vec::new();
    for (seq, (_, _, legs)) in (1..).map(Seq).zip(&legs) {
        legs.iter().for_each(|&leg| files::write_leg(&mut expected, seq, leg).unwrap());
    }
    keelhaul(dir, "export legs legs --cluster cluster.json");
    assert!(fs::read(dir.path().join("legs")).unwrap() == expected, "the exported legs differ");
    assert!(
        fs::read_dir(store.folder().join("transactions/000000")).unwrap().count() > 16,
        "nothing was merged"
    );
    keelhaul(dir, "export results results --cluster cluster.json");
    check_with_duckdb(dir, &store.folder());
}

/// A transaction, whether it succeeded, and its legs.
type Settled = (Transaction, bool, Vec<SettledLeg>);

/// Executes what was acknowledged.
fn replay(setup: &[Transaction], offices: &[BackOffice]) -> (Serial, Vec<Settled>) {
    let mut sent: Vec<_> = offices.iter().flat_map(|office| &office.sent).collect();
    sent.sort_by_key(|(seq, ..)| seq);
    let (mut serial, mut all) = (Serial::new(), Vec::new());
    let setup = setup.iter().map(|transaction| (transaction, None));
    for (transaction, acknowledged) in
        setup.chain(sent.iter().map(|(_, transaction, outcome)| (transaction, Some(*outcome))))
    {
        let mut legs = Vec::new();
        let outcome = serial.execute_with_legs(transaction, |leg| legs.push(leg));
        assert!(acknowledged.is_none_or(|acknowledged| acknowledged == outcome));
        all.push((transaction.clone(), outcome.status == keelhaul_clearing::Status::Ok, legs));
    }
    (serial, all)
}

/// A broker's feed has exactly the entries and the legs that are its business, once each and in order.
fn check_what_it_sees(
    broker: BrokerId,
    office: &BackOffice,
    log: &[Settled],
    carrier: impl Fn(AccountId) -> Option<BrokerId>,
) {
    let is_own = |account| carrier(account) == Some(broker);
    let mut feed = office.feed.iter();
    for (seq, (transaction, is_ok, legs)) in (1..).zip(log) {
        let sees_all = broker == BrokerId::VENUE || transaction.by == broker;
        let legs: Vec<_> = legs.iter().filter(|leg| sees_all || leg.accounts().any(is_own)).collect();
        let mut named = transaction.named_accounts().flat_map(|(first, count)| first.range(count));
        let is_public =
            *is_ok && ["set_date", "list_asset", "set_rule"].contains(&transaction.operation.name());
        let is_party = (*is_ok || transaction.by == BrokerId::VENUE) && named.any(is_own);
        if sees_all || is_public || is_party || !legs.is_empty() {
            let entry = feed.next().unwrap();
            let seen =
                entry.legs.iter().map(|leg| (leg.kind.as_str(), leg.from, leg.to, leg.asset, leg.amount));
            let ids = |leg: &SettledLeg| [leg.from, leg.to].map(|account| account.map(|account| account.0));
            let due =
                legs.iter().map(|leg| (leg.kind.name(), ids(leg)[0], ids(leg)[1], leg.asset.0, leg.amount.0));
            assert!(
                entry.seq == seq && seen.eq(due),
                "broker {broker} should see {seq} with {legs:?}, not {entry:?}"
            );
            assert!(entry.stream.is_none() || sees_all, "broker {broker} sees another's reference in {seq}");
        }
    }
    assert!(feed.next().is_none() && office.feed.is_sorted_by_key(|entry| &entry.time));
}

async fn check_its_books(client: &Client, office: &BackOffice, accounts: &[AccountId]) {
    let mut lines: BTreeMap<u32, Vec<rpc::StatementLine>> = BTreeMap::new();
    for entry in &office.feed {
        for rpc::Leg { kind, from, to, asset, amount } in entry.legs.iter().cloned() {
            for (account, amount, counterparty) in
                [(from, -amount.cast_signed(), to), (to, amount.cast_signed(), from)]
            {
                let (seq, time, kind) = (entry.seq, entry.time.clone(), kind.clone());
                let line = rpc::StatementLine {
                    seq,
                    time,
                    date: entry.date.clone(),
                    kind,
                    asset,
                    amount,
                    counterparty,
                    ..Default::default()
                };
                account.inspect(|&account| lines.entry(account).or_default().push(line));
            }
        }
    }
    for queried in client.query(accounts).await.unwrap().accounts {
        let lines = lines.remove(&queried.account).unwrap_or_default();
        let mut rebuilt = BTreeMap::new();
        lines.iter().for_each(|line| *rebuilt.entry(line.asset).or_insert(0) += line.amount);
        let rebuilt = rebuilt.into_iter().filter(|&(_, amount)| amount != 0);
        assert!(rebuilt.eq(queried.balances.iter().map(|(&asset, &amount)| (asset, amount.cast_signed()))));

        let mut request = rpc::StatementRequest {
            account: queried.account,
            from: Some(1),
            limit: Some(2_000),
            ..Default::default()
        };
        let (mut stated, mut balances) = (Vec::new(), BTreeMap::new());
        while request.from.is_some() {
            let page = client.statement(request.clone()).await.unwrap();
            assert_eq!(page.opening, balances);
            stated.extend(page.lines.into_iter().map(|line| rpc::StatementLine {
                op: None,
                security: None,
                instruction: None,
                ..line
            }));
            balances = page.closing;
            request.from = page.next;
        }
        assert!(
            stated == lines && balances == queried.balances,
            "account {}'s statement differs",
            queried.account
        );
    }
    for (number, (seq, ..)) in (1..).zip(&office.sent).step_by(97) {
        let entry = client.stream_entry("desk", number).await.unwrap();
        assert_eq!(Some(&entry), office.feed.iter().find(|entry| entry.seq == seq.0));
    }
}

/// Makes the results file and the legs file from the Parquet files alone, and runs the queries that the docs show.
fn check_with_duckdb(dir: &TempDir, store: &Path) {
    let has_duckdb =
        Command::new("python3").args(["-c", "import duckdb"]).output().is_ok_and(|it| it.status.success());
    if !has_duckdb {
        return skip("reading the store with DuckDB", "Python lacks duckdb");
    }
    let script = r#"
import duckdb, re, sys
out, guide = sys.argv[1:]
def check(name, query):
    rows = duckdb.sql(query).fetchall()
    assert "".join(" ".join("-" if v is None else str(v) for v in row) + "\n" for row in rows) == open(f"{out}/{name}").read(), name
check("results", "SELECT seq, status, amount FROM 'transactions/**/*.parquet' ORDER BY seq")
check("legs", "SELECT seq, kind, from_account, to_account, asset, amount FROM 'legs/**/*.parquet' ORDER BY seq, leg")
queries = re.findall(r"```sql\n(.*?)```", open(guide).read(), re.S)
assert len(queries) == 3 and all(duckdb.sql(query).fetchall() for query in queries)
"#;
    let mut command = Command::new("python3");
    command.current_dir(store).args(["-c", script]).arg(dir.path());
    let output =
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/brokers/reports.md")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
