//! The folders of small venues that earlier builds wrote, kept in tests/golden. Every later build must open them all.
//! Of 0.2 and 0.3 only the chains are kept, which must still be audited.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use keelhaul_audit::{Audit, Error, LedgerSource};
use keelhaul_clearing::{BrokerId, Operation, Seq, Transaction, json};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{
    Role,
    ledger::{Head, LedgerEntry, Reply, Request, Response},
};
use keelhaul_workload::conflict;
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Connection,
    ports,
    process::{failure, keelhaul, paths_under},
    start, until,
};

/// What `keelhaul export` gave before the venue was stopped.
const EXPORTS: [&str; 4] = ["log", "results", "balances", "legs"];

/// The venues that 0.4 began, and that never saw `activate 2`.
const UNSWITCHED: [&str; 4] = [
    "venue-0.4.0.tar.gz",
    "venue-48b8ed49-failures.tar.xz",
    "venue-48b8ed49-backlog.tar.xz",
    "venue-48b8ed49-run-by-998d44d5.tar.xz",
];

fn tar(dir: &TempDir, mode: &str, archive: &Path, members: &[&str]) {
    assert!(
        Command::new("tar").arg(mode).arg(archive).args(members).current_dir(dir).status().unwrap().success()
    );
}

pub fn unpack(archive: &Path) -> TempDir {
    let dir = TempDir::new().unwrap();
    tar(&dir, "-xf", archive, &[]);
    ports::move_to_next_block(dir.path());
    dir
}

/// Takes over a venue that 0.4 began and that was never activated, by the command with which `up` refuses it.
pub fn migrate(dir: &TempDir) {
    let kept = || files_under(&dir.path().join("data"));
    let before = kept();
    let refusal = failure(Command::new(PROGRAM).args(["up", "--dir", "."]).current_dir(dir));
    assert!(kept() == before, "a refusal changes nothing");
    let command = refusal.lines().find_map(|line| line.strip_prefix("keelhaul recover ")).expect(&refusal);
    let report: serde_json::Value =
        serde_json::from_str(&keelhaul(dir, &format!("recover {command} --json"))).unwrap();
    assert_eq!(report["may_have_lost"], "nothing");
}

fn files_under(dir: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    paths_under(dir).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect()
}

fn export(dir: &TempDir, what: &str, to: &str) {
    keelhaul(dir, &format!("export {what} {to} --cluster cluster.json"));
}

fn await_settlement(connection: &Connection) {
    until("all is final and stored", || {
        let status = connection.status();
        status.executed > 0 && (status.r#final(), status.stored) == (status.executed, status.executed)
    });
}

/// The operations of both levels, a stream, a key added and one revoked, and enough batches for a snapshot and for a
/// checkpoint with a layer. Without clerks, open items stay open.
fn make(archive: &Path) {
    let dir = TempDir::new().unwrap();
    let settings = vec!["sequencer.segment_bytes=65536".to_owned()];
    let counts = [(Role::Executor, 2)].into();
    let options = Options { slot_ms: Some(120), settings, counts, clerks: Some(0), ..Options::default() };
    let cluster = start(&dir, options);
    let connection = Connection::new(&cluster.manifest());
    let Connection { client, threads } = &connection;
    threads.block_on(async {
        let stream = client.stream("kept", 1);
        let transactions = conflict::level_2(1, 1_000);
        for request in transactions[..800].chunks(2).chain(transactions[800..].chunks(1)) {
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

/// Broker 1's reports of closed days, in a venue that has kept some.
fn assert_reports_are_the_same(dir: &TempDir) {
    for day in fs::read_dir(dir.path().join("reports")).into_iter().flatten().map(Result::unwrap) {
        keelhaul(
            dir,
            &format!("report {} --as 1 --out report --cluster cluster.json", day.file_name().display()),
        );
        for kept in paths_under(&day.path()) {
            let again = dir.path().join("report").join(kept.file_name().unwrap());
            assert_eq!(fs::read_to_string(again).unwrap(), fs::read_to_string(&kept).unwrap(), "{kept:?}");
        }
    }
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
    assert_reports_are_the_same(dir);
    let log = fs::read_to_string(dir.path().join("log")).unwrap();
    let count = log.lines().count() as u64;
    let connection = Connection::new(&cluster.manifest());
    let Connection { client, threads } = &connection;
    threads.block_on(async {
        let first = json::parse(log.lines().next().unwrap().as_bytes(), None).unwrap();
        let repeated = client.stream("kept", 1).submit([first].iter().collect()).await.unwrap();
        assert_eq!(repeated[0].0, Seq(1));
        let listed = client.key_list().await.unwrap();
        let originals = if listed.renewable.is_empty() { listed.keys } else { listed.renewable };
        let brokers: Vec<_> = originals.iter().map(|key| key.broker).collect();
        assert!(brokers.contains(&777) && !brokers.contains(&5));
        let next = Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days: 9 } };
        let stream = client.resume_stream("kept").await.unwrap();
        assert_eq!(stream.submit([next].iter().collect()).await.unwrap()[0].0, Seq(count + 1));
    });
    await_settlement(&connection);
    assert_eq!(connection.metric("", "stream_diverged") + connection.metric("", "body_mismatches_total"), 0);
    let audit: serde_json::Value =
        serde_json::from_str(&keelhaul(dir, "audit --json --cluster cluster.json")).unwrap();
    assert_eq!(audit["transactions"], count + 1);
    cluster
}

/// Loses every disk but the ledgers', and gives the report of the recovery.
pub fn recover_from_store(dir: &TempDir) -> serde_json::Value {
    for node in fs::read_dir(dir.path().join("data")).unwrap().map(Result::unwrap) {
        if !node.file_name().to_string_lossy().starts_with("ledger") {
            fs::remove_dir_all(node.path()).unwrap();
        }
    }
    serde_json::from_str(&keelhaul(dir, "recover --dir . --confirm --json")).unwrap()
}

#[test]
fn a_whole_backup_of_0_4_may_lack_a_confirmed_revocation_so_its_keys_await_approval() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    assert_eq!(recover_from_store(&dir)["may_have_lost"], "revocations");
    let cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    let Connection { client, threads } = &Connection::new(&cluster.manifest());
    assert!(threads.block_on(client.key_list()).unwrap().awaits_approval);
}

#[test]
fn a_repeated_recovery_asks_for_the_first_ones_approval_until_that_is_given() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    recover_from_store(&dir);
    let asks = || keelhaul(&dir, "recover --dir . --json").contains(r#""awaits_earlier_approval": true"#);
    assert!(asks());
    let cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    keelhaul(&dir, "keys approve --cluster cluster.json");
    drop(cluster);
    assert!(!asks());
}

/// Broker 1's request with an id is still known, in a venue that tests/golden/make-venue made.
fn assert_knows_the_request(dir: &TempDir, cluster: &LocalCluster) {
    let Ok(request) = fs::read(dir.path().join("request")) else { return };
    let request: serde_json::Value = serde_json::from_slice(&request).unwrap();
    let (manifest, id) = (cluster.manifest(), request["id"].as_str().unwrap().parse().unwrap());
    let Connection { client, threads } = &Connection::new(&manifest);
    assert_eq!(threads.block_on(client.with_key(&manifest.keys[&1]).request_entries(id)).unwrap().len(), 1);
}

fn assert_opens_from_its_disks(archive: &str) {
    let dir = unpack(&keelhaul_golden::folder().join(archive));
    if UNSWITCHED.contains(&archive) {
        migrate(&dir);
    }
    let mut cluster = assert_resumes(&dir);
    assert_knows_the_request(&dir, &cluster);
    assert_eq!(cluster.ended(), []);
    assert_eq!(Connection::new(&cluster.manifest()).metric("", "damaged_files_total"), 0);
    // The earlier releases refuse any other format than their own.
    for node in cluster.nodes() {
        let names = fs::read_dir(cluster.data_dir(node)).unwrap().map(|file| file.unwrap().file_name());
        assert!(
            names.into_iter().all(|name| {
                [".format-4", ".format-5"].iter().all(|old| !name.to_string_lossy().ends_with(old))
            }),
            "{node}"
        );
    }
    assert!(fs::read_to_string(dir.path().join("plan.json")).unwrap().contains(r#""format": 8"#));
}

fn assert_opens_from_its_store(archive: &str) {
    let dir = unpack(&keelhaul_golden::folder().join(archive));
    recover_from_store(&dir);
    assert_resumes(&dir);
}

macro_rules! kept {
    ($($name:ident: $archive:literal,)*) => {
        const KEPT: &[&str] = &[$($archive),*];
        $(mod $name {
            #[test]
            fn opens_from_its_disks() {
                super::assert_opens_from_its_disks($archive);
            }

            #[test]
            fn opens_from_its_store() {
                super::assert_opens_from_its_store($archive);
            }
        })*
    };
}

kept! {
    of_0_4: "venue-0.4.0.tar.gz",
    of_0_4_with_failures: "venue-48b8ed49-failures.tar.xz",
    of_0_4_with_a_backlog: "venue-48b8ed49-backlog.tar.xz",
    of_0_4_run_by_998d44d5: "venue-48b8ed49-run-by-998d44d5.tar.xz",
    of_0_4_activated_behind_a_backlog: "venue-48b8ed49-activated-backlog.tar.xz",
    of_2b2a973a: "venue-2b2a973a.tar.gz",
    of_2b2a973a_with_a_backlog: "venue-2b2a973a-backlog.tar.xz",
    of_0_5: "venue-0.5.0.tar.gz",
    of_998d44d5: "venue-998d44d5.tar.xz",
    of_998d44d5_with_a_backlog: "venue-998d44d5-backlog.tar.xz",
    of_aaf7d2d3: "venue-aaf7d2d3.tar.xz",
    of_0_6: "venue-0.6.0.tar.gz",
}

#[test]
fn an_instructions_history_says_where_it_begins_also_once_the_older_runs_are_merged() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-998d44d5.tar.xz"));
    let kept = fs::read_to_string(dir.path().join("log")).unwrap().lines().count() as u64;
    let cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    let (manifest, http) = (cluster.manifest(), reqwest::blocking::Client::new());
    let connection = Connection::new(&manifest);
    let Connection { client, threads } = &connection;
    let stream = client.stream("later", 1);
    let store = |line: &str| {
        let transaction = json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap();
        threads.block_on(stream.submit([transaction].iter().collect())).unwrap();
        until("it is stored", || connection.status().stored == connection.status().executed);
    };
    let history = |id: &str| -> serde_json::Value {
        let request = http.get(format!("{}/v1/instructions/{id}/history", manifest.gateways[0]));
        serde_json::from_str(&request.bearer_auth(&manifest.keys[&2]).send().unwrap().text().unwrap())
            .unwrap()
    };
    let assert_histories = || {
        for (id, state, count) in [("2/1/7", "unknown", 0), ("2/1/8", "open", 0), ("2/1/9", "cancelled", 1)] {
            let found = history(id);
            assert_eq!(found["state"], state, "{found}");
            assert_eq!(found["known_from"], (kept + 1).to_string(), "{found}");
            assert_eq!(found["entries"].as_array().map_or(0, Vec::len), count, "{found}");
        }
    };
    store(r#"{"op":"cancel","seller":2,"buyer":1,"ref":9}"#);
    assert_histories();
    until("an old run is merged with a new one", || {
        store(r#"{"op":"set_date_limit","days":9}"#);
        paths_under(&dir.path().join("store/index/manifests")).iter().any(|path| {
            let span = path.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
            span.0.parse().is_ok_and(|first: u64| first <= kept)
                && span.1.parse().is_ok_and(|last: u64| last > kept)
        })
    });
    // The archives read the catalog again to learn of this one.
    store(r#"{"op":"set_date_limit","days":9}"#);
    assert_histories();
}

#[test]
fn a_sequencer_refuses_a_folder_that_was_never_activated() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-48b8ed49-backlog.tar.xz"));
    let node = ["node", "--config", "config/sequencer-0.toml", "--data-dir", "data/sequencer-0"];
    let before = files_under(&dir.path().join("data"));
    let said = failure(Command::new(PROGRAM).args(node).current_dir(&dir));
    assert!(said.contains("keelhaul recover --dir PLAN_FOLDER --confirm --folders current"), "{said}");
    assert!(files_under(&dir.path().join("data")) == before);
}

#[test]
fn the_nodes_files_of_every_earlier_release_load() {
    for archive in KEPT.iter().filter(|name| name.ends_with(".xz")) {
        let dir = unpack(&keelhaul_golden::folder().join(archive));
        for path in paths_under(&dir.path().join("config"))
            .iter()
            .filter(|it| it.extension() == Some("toml".as_ref()))
        {
            keelhaul_node::Config::read(path).unwrap();
        }
    }
}

#[test]
fn every_kept_venue_is_tested() {
    let folder = keelhaul_golden::folder();
    if keelhaul_golden::is_blessing() {
        make(&folder.join(concat!("venue-", env!("CARGO_PKG_VERSION"), ".tar.gz")));
    }
    for file in fs::read_dir(&folder).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        assert!(!name.contains(".tar.") || KEPT.contains(&name.as_str()), "add {name} to the list");
    }
}

#[test]
fn the_folders_of_an_older_format_are_refused_and_left_as_they_are() {
    let [old, new] = [(); 2].map(|()| TempDir::new().unwrap());
    tar(&old, "-xzf", &keelhaul_golden::folder().join("venue-0.4.0.tar.gz"), &[]);
    let plan = old.path().join("plan.json");
    fs::write(&plan, fs::read_to_string(&plan).unwrap().replace(r#""format": 4"#, r#""format": 3"#)).unwrap();
    let list = |dir: PathBuf| Vec::from_iter(fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()));
    for file in list(old.path().join("data")).into_iter().flat_map(list) {
        if file.extension().is_some_and(|end| end == "format-4") {
            fs::rename(&file, file.with_extension("format-3")).unwrap();
        }
    }
    let archive = old.path().join("before.tar.gz");
    tar(&old, "-czf", &archive, &["plan.json", "data", "store"]);
    let assert_refuses = |command: &mut Command| {
        let said = failure(command.current_dir(&old));
        assert!(said.contains("was written by a release of Keelhaul whose format"), "{said}");
    };
    for command in ["up", "recover"] {
        assert_refuses(Command::new(PROGRAM).args([command, "--dir", "."]));
    }
    drop(start(&new, Options::default()));
    for name in ["sequencer-0", "archive-0", "ledger-0"] {
        let (config, data) = (new.path().join(format!("config/{name}.toml")), format!("data/{name}"));
        assert_refuses(Command::new(PROGRAM).args(["node", "--data-dir", &data, "--config"]).arg(config));
    }
    let mut compare = Command::new("tar");
    let differences = compare.arg("-dzf").arg(archive).current_dir(&old).output().unwrap().stdout;
    let differences = String::from_utf8(differences).unwrap();
    assert!(
        !differences.contains("Contents differ") && !differences.contains("Size differs"),
        "{differences}"
    );
}

/// A base ledger on which these entries are all final.
struct KeptChain(Vec<LedgerEntry>);

impl LedgerSource for KeptChain {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        let finalized = self.0.last().unwrap().link();
        let reply = match request {
            Request::Entries { from, limit, .. } => {
                let entries = self.0.iter().filter(|entry| entry.height >= from);
                Reply::Entries(entries.take(limit as usize).cloned().collect())
            }
            Request::Notes { .. } => Reply::Notes(Vec::new()),
            _ => Reply::Head,
        };
        Ok(Response { head: Head { finalized, slot: finalized.slot, ..Head::default() }, reply })
    }
}

/// The entries are those that each release's ledger served for its kept venue, and the root is what its own audit found.
#[test]
fn the_chains_that_0_2_and_0_3_made_are_audited() {
    for version in ["0.2.0", "0.3.0"] {
        let lines =
            fs::read_to_string(keelhaul_golden::folder().join(format!("chain-{version}.jsonl"))).unwrap();
        let mut chain = KeptChain(lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect());
        let mut audit = Audit::start(&mut chain).unwrap();
        while audit.step().unwrap().is_some() {}
        let summary = audit.summary();
        assert_eq!((summary.batches, summary.transactions), (334, 1_000));
        assert_eq!(summary.root, "90564d4e1640111fa353212e55057f619e8775bc3b3d8d313ee3067683850349");
    }
}
