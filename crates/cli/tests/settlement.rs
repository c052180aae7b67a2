//! Settlement on real processes: audits, proofs and challenges through the command line.

mod common;
#[path = "settlement/corrections.rs"]
mod corrections;
#[path = "common/gateways.rs"]
mod gateways;
#[path = "settlement/mirrors.rs"]
mod mirrors;

use std::{
    path::Path,
    process::{Command, Output},
    time::Duration,
};

use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::http;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Operation, Packed, RuleId, Transaction, files};
use keelhaul_client::{Client, Code, Failure, Results};
use keelhaul_ledger_format::{BodyEncoder, CodecSegment, Payload, Signed, SigningKey, compose};
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{
    NodeId, Role,
    api::BROKER_QUERY_BALANCES_MAX,
    ledger::{Append, EntryRef, Reply, Request, Rewrite},
    settlement::Header,
};
use keelhaul_state::{BalanceProof, Serial};
use keelhaul_workload::{Params, Workload};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{common::until, gateways::each_gateway_alone};

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");

struct Venue {
    cluster: LocalCluster,
    client: Client,
    runtime: Runtime,
    /// The ledger, with the venue's token.
    ledger: http::Client,
    /// Executes all that is submitted, for comparison.
    serial: Serial,
    submitted: u64,
    folder: tempfile::TempDir,
}

impl Venue {
    fn start(settings: &[&str]) -> Self {
        Self::start_with(Options::default(), settings)
    }

    fn start_with(options: Options, settings: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let settings = settings.iter().map(|&setting| setting.to_owned()).collect();
        let options = Options { slot_ms: Some(200), settings, ..options };
        let cluster = LocalCluster::start(Path::new(PROGRAM), &folder.path().join("venue"), options).unwrap();
        let (manifest, runtime) = (cluster.manifest(), Runtime::new().unwrap());
        let client =
            runtime.block_on(async { Client::new(keelhaul_client::Options::of(&manifest)) }).unwrap();
        let ledger = http::Client::new(&manifest.ledgers, None).unwrap().with_token(cluster.ledger_token());
        Self { cluster, client, runtime, ledger, serial: Serial::new(), submitted: 0, folder }
    }

    fn try_submit(&self, transactions: &[Transaction]) -> Result<Results, Failure> {
        self.runtime.block_on(async { self.client.submit(transactions.iter().collect()).await })
    }

    fn submit(&mut self, transactions: impl Iterator<Item = Transaction>) {
        let transactions: Vec<_> = transactions.collect();
        self.try_submit(&transactions).unwrap();
        self.serial.execute_all(&transactions);
        self.submitted += transactions.len() as u64;
    }

    fn wait_until_final(&self) {
        let status = || self.runtime.block_on(self.client.status());
        until("all is final", || status().is_ok_and(|status| status.r#final() == self.submitted));
    }

    /// Runs a command in the test's folder, knowing the ledger's addresses and nothing else.
    fn run(&self, arguments: &str) -> Output {
        let ledgers = self.cluster.manifest().ledgers.join(",");
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.folder.path()).args(arguments.split(' ')).args(["--ledger", &ledgers]);
        command.output().unwrap()
    }

    fn json(&self, arguments: &str, exit_code: i32) -> Value {
        let output = self.run(&format!("{arguments} --json"));
        assert_eq!(output.status.code(), Some(exit_code), "{arguments}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn assert_audit_holds(&mut self) {
        self.wait_until_final();
        self.assert_ledger_holds();
    }

    /// Checks that the final chain is exactly what was submitted.
    fn assert_ledger_holds(&mut self) {
        let audit = self.json("audit --state audit.state", 0);
        assert_eq!(audit["transactions"], self.submitted);
        assert_eq!(audit["root"], hex::encode(self.serial.root()));
    }

    /// A batch that the venue never sequenced. It is right in every way, unless it is given a `root`.
    fn next_batch(&mut self, transaction: Transaction, root: Option<[u8; 32]>) -> Payload {
        let watermarks = self.ledger.standing().unwrap().tip.watermarks;
        let mut serial = Serial::resume(self.serial.state().clone());
        let outcome = serial.execute(&transaction);
        let header = Header {
            number: watermarks.anchored.next_batch(),
            first: watermarks.anchored.next_seq(),
            last: watermarks.anchored.next_seq(),
            parent: watermarks.header_hash,
            previous_root: self.serial.root(),
            root: root.unwrap_or(serial.root()),
            transactions_hash: blake3::hash(Packed::<Transaction>::from_iter([&transaction]).bytes()).into(),
            results_hash: blake3::hash(&postcard::to_stdvec(&outcome).unwrap()).into(),
        };
        let mut stream =
            BodyEncoder::new(CodecSegment { after: watermarks.published, start: watermarks.cursor });
        stream.push(&header, transaction).unwrap();
        compose(&watermarks, &[header], &stream).unwrap()
    }

    /// Appends with the venue's token, and waits until the entry is final.
    fn append(&mut self, child_of: impl FnOnce(EntryRef) -> Append) {
        let tip = self.ledger.head().unwrap().tip();
        let append = child_of(tip);
        // The client repeats a call whose answer is lost, and a repeat is stale. So the chain says whether it was taken.
        let reply = self.ledger.ask(Request::Append(append.clone())).unwrap().reply;
        let page = Request::Entries { from: append.height, limit: 1, pending: true };
        let found = self.ledger.ask(page).unwrap().reply;
        let is_taken =
            matches!(&found, Reply::Entries(it) if it.iter().any(|it| it.payload == append.payload));
        assert!(is_taken, "{reply:?}, and in its place is {found:?}");
        until("the entry is final", || self.ledger.head().unwrap().finalized.height > tip.height);
    }

    /// Posts a batch that is right in all but its state root.
    fn forge_batch(&mut self, transaction: Transaction) -> u64 {
        let payload = self.next_batch(transaction, Some([6; 32]));
        self.sign_and_append(payload.clone());
        payload.watermarks.anchored.batch.0
    }

    /// Signs with the archives' own key.
    fn sign_and_append(&mut self, payload: Payload) {
        self.append_signed(Signed::batches(Default::default(), payload));
    }

    fn append_signed(&mut self, entry: Signed) {
        let plan: Value =
            serde_json::from_slice(&std::fs::read(self.folder.path().join("venue/plan.json")).unwrap())
                .unwrap();
        let secret = |text: &Value| text.as_str().map(|text| hex::FromHex::from_hex(text).unwrap());
        let key = match secret(&plan["secrets"]["signing_seed"]) {
            Some(seed) => SigningKey::from_seed(&seed),
            None => SigningKey::derive(&secret(&plan["store_key"]).unwrap()),
        };
        until("that key is published", || {
            self.ledger.published_key().unwrap().is_some_and(|it| it.key == key.public())
        });
        self.append(|tip| entry.sign(&key, tip));
    }
}

fn workload() -> Workload {
    Workload::new(Params::named("close", 2000, 1))
}

/// Repeats a call for as long as a client would.
fn lasting_answer(request: reqwest::blocking::RequestBuilder) -> reqwest::blocking::Response {
    let mut answer = None;
    until("there is a lasting answer", || {
        answer = request
            .try_clone()
            .unwrap()
            .send()
            .ok()
            .filter(|it| ![429, 503, 504].contains(&it.status().as_u16()));
        answer.is_some()
    });
    answer.unwrap()
}

#[test]
fn the_ledger_alone_proves_all_that_was_executed_through_kills_and_rewrites() {
    let (mut venue, workload) = (Venue::start(&[]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    for (round, role) in (0..).zip([Role::Poster, Role::Poster, Role::Ledger, Role::Archive]) {
        let victim = NodeId { role, index: round % 2 };
        venue.cluster.kill(victim).unwrap();
        let rewrite = Request::Rewrite(Rewrite { depth: 1 + round as u8 % 2, replace: round < 2 });
        until("there is an entry to rewrite", || {
            venue.submit(traffic.by_ref().take(200));
            venue
                .ledger
                .ask(rewrite.clone())
                .is_ok_and(|answer| matches!(answer.reply, Reply::Rewritten(1..)))
        });
        venue.cluster.restart(victim).unwrap();
        venue.cluster.wait_until_ready(&[victim]).unwrap();
    }
    venue.assert_audit_holds();
    venue.submit(traffic.take(1000));
    venue.assert_audit_holds();
    assert_eq!(venue.json("audit --batch 1", 0)["batches"], 1);
    assert_eq!(venue.run("audit --batch 1000000").status.code(), Some(2));

    let proving = venue.run("prove --account 1 --asset 1 --out proof.json --cluster venue/cluster.json");
    assert!(proving.status.success(), "{proving:?}");
    assert!(venue.run("verify proof.json --final").status.success());
    let path = venue.folder.path().join("proof.json");
    let mut claim: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let balance = venue.serial.prove(AccountId(1), AssetId(1)).verify(&venue.serial.root()).unwrap();
    assert_eq!(claim["amount"], balance.to_string());
    let lies = [
        ("amount", json!("5"), 1),
        ("account", json!(2), 1),
        ("batch", json!(1), 1),
        ("batch", json!(1 << 30), 2),
    ];
    for (field, lie, code) in lies {
        let truth = std::mem::replace(&mut claim[field], lie);
        std::fs::write(&path, claim.to_string()).unwrap();
        assert_eq!(venue.run("verify proof.json").status.code(), Some(code), "a false {field}");
        claim[field] = truth;
    }

    // The transactions up to a past batch, and a balance after it, from the ledger alone.
    let batch = claim["batch"].as_u64().unwrap() - 1;
    let summary = venue.json(&format!("audit --batch {batch} --transactions past.jsonl"), 0);
    let listed = std::fs::read(venue.folder.path().join("past.jsonl")).unwrap();
    let mut past = Serial::new();
    keelhaul_clearing::files::read_transactions(&listed[..]).for_each(|it| _ = past.execute(&it.unwrap()));
    assert_eq!(summary["root"], hex::encode(past.root()));
    assert!(
        venue.run(&format!("prove --account 1 --asset 1 --batch {batch} --out proof.json")).status.success()
    );
    assert!(venue.run("verify proof.json").status.success());
    let old: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let held = past.prove(AccountId(1), AssetId(1)).verify(&past.root()).unwrap();
    assert_eq!((&old["batch"], &old["amount"]), (&json!(batch), &json!(held.to_string())));
}

/// Rules of 64 kB each, of which the ledger carries four in a slot.
fn bulk(count: u32) -> impl Iterator<Item = Transaction> {
    let check = format!(r#"(func (export "check") (param {}) (result i64) i64.const 0)"#, "i64 ".repeat(7));
    let wasm =
        wat::parse_str(format!(r#"(module (memory 1) (data "{}") {check})"#, "x".repeat(64_000))).unwrap();
    let module = Box::new(keelhaul_rules::Module::new(wasm.into()));
    let install = move |rule| Operation::InstallRule { rule: RuleId(1000 + rule), module: module.clone() };
    (0..count).map(move |rule| Transaction { by: BrokerId::VENUE, operation: install(rule) })
}

#[test]
fn auditors_and_the_referee_check_a_backlog_that_nobody_else_may_read() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.submit(workload.setup());
    venue.wait_until_final();
    let status = |venue: &Venue| venue.runtime.block_on(venue.client.status()).unwrap_or_default();
    let (posters, mut traffic) =
        ([0, 1].map(|index| NodeId { role: Role::Poster, index }), workload.traffic());
    until("the posters have left a backlog", || {
        posters.iter().for_each(|&poster| venue.cluster.restart(poster).unwrap());
        (0..12).for_each(|_| venue.submit(bulk(10)));
        venue.submit(traffic.by_ref().take(1000));
        let tip = |venue: &mut Venue| venue.ledger.standing().unwrap().tip.watermarks;
        until("all is anchored", || tip(&mut venue).anchored.seq.0 == venue.submitted);
        posters.iter().for_each(|&poster| venue.cluster.kill(poster).unwrap());
        until("the ledger is at rest", || venue.ledger.head().is_ok_and(|head| head.finalized == head.tip()));
        tip(&mut venue).published.seq.0 < venue.submitted
    });
    until("the referee has checked all", || status(&venue).checked == Some(venue.submitted));
    let last = venue.json("audit", 0)["anchored_batches"].take();
    assert_eq!(venue.json(&format!("challenge --batch {last}"), 0)["upheld"], false);

    let mut add = Command::new(PROGRAM);
    let added =
        add.args(["keys", "add", "--auditor", "--cluster"]).arg(venue.cluster.manifest_path()).output();
    let added = String::from_utf8(added.unwrap().stdout).unwrap();
    let (manifest, key) = (venue.cluster.manifest(), added.trim().rsplit_once("key ").unwrap().1);
    let (gateway, store) = (&manifest.gateways[0], venue.folder.path().join("venue/store"));
    for source in [format!("{gateway} --key {key}"), format!("file://{} --threads 1", store.display())] {
        let audit = venue.json(&format!("audit --bodies {source}"), 0);
        assert_eq!(audit["checked_root"], hex::encode(venue.serial.root()));
        assert!(audit["checked_transactions"] == venue.submitted && audit["transactions"] != venue.submitted);
    }
    assert_eq!(venue.run(&format!("audit --bodies {gateway}")).status.code(), Some(2));

    let get = |path: &str, key: Option<&str>| {
        let request =
            http::connect(None, Duration::from_secs(30)).unwrap().get(format!("{gateway}/v1/{path}"));
        lasting_answer(key.into_iter().fold(request, |it, key| it.bearer_auth(key))).status().as_u16()
    };
    let callers = [None, Some(&manifest.keys[&1][..]), Some(key)];
    let paths =
        ["bodies/1", &format!("bodies/{last}"), "bodies/999999", "snapshots", "log", "status", "keys"];
    assert_eq!(
        paths.map(|path| callers.map(|key| get(path, key))),
        [[200; 3], [401, 403, 200], [404; 3], [200; 3], [401, 200, 403], [401, 200, 403], [401, 403, 403]]
    );
    let options = keelhaul_client::Options { key: key.to_owned(), ..keelhaul_client::Options::of(&manifest) };
    let by_grpc = venue.runtime.block_on(async { Client::new(options).unwrap().status().await });
    assert_eq!(by_grpc.unwrap_err().code, Code::Forbidden);
}

#[test]
fn a_broker_proves_a_balance_of_an_account_that_is_too_wide_for_one_query() {
    let mut venue = Venue::start(&[]);
    let by_venue = |fields: String| {
        keelhaul_clearing::json::parse(format!(r#"{{"by":0,"op":{fields}}}"#).as_bytes(), None).unwrap()
    };
    venue.submit([by_venue(r#""open_accounts","first":7,"count":1,"broker":1"#.into())].into_iter());
    let assets = Vec::from_iter((1..=BROKER_QUERY_BALANCES_MAX as u32 + 1).map(u32::reverse_bits));
    for some in assets.chunks(2000) {
        venue.submit(some.iter().flat_map(|asset| {
            [
                by_venue(format!(r#""list_asset","asset":{asset},"symbol":"C","kind":"cash""#)),
                by_venue(format!(r#""issue","asset":{asset},"first":7,"amount":{asset}"#)),
            ]
        }));
    }
    let manifest = venue.cluster.manifest();
    let prove = |broker, asset| {
        let options = keelhaul_client::Options {
            key: manifest.keys[&broker].clone(),
            ..keelhaul_client::Options::of(&manifest)
        };
        venue
            .runtime
            .block_on(async { Client::new(options).unwrap().proof(AccountId(7), AssetId(asset)).await })
    };
    for (asset, amount) in [(assets[54_321], assets[54_321]), (5, 0)] {
        until("the last batch is proved", || {
            let Ok(reply) = prove(1, asset) else { return false };
            let proof: BalanceProof = postcard::from_bytes(&hex::decode(reply.proof).unwrap()).unwrap();
            proof.verify(&venue.serial.root()).is_some_and(|proven| proven.0 == u64::from(amount))
        });
    }
    assert_eq!(prove(2, 5).unwrap_err().code, Code::Forbidden);
}

#[test]
fn an_audit_that_cannot_write_its_files_fails_though_it_follows_the_ledger() {
    let mut venue = Venue::start(&[]);
    venue.submit(workload().setup().take(1));
    venue.wait_until_final();
    for file in ["--transactions /dev/full", "--state missing/audit.state"] {
        assert_eq!(venue.run(&format!("audit --follow --batch 1 {file}")).status.code(), Some(2), "{file}");
    }
}

#[test]
fn the_ledger_token_can_neither_stop_the_venue_nor_add_to_its_history() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    let mut traffic = workload.traffic();
    let first = venue.next_batch(traffic.next().unwrap(), None);
    venue.append(|tip| Append::after(tip, first.encode()));
    assert_eq!(venue.json("audit", 2)["ok"], false, "there is nothing to check");
    venue.submit(workload.setup());
    venue.wait_until_final();
    let payload = venue.next_batch(traffic.next().unwrap(), None);
    venue.append(|tip| Append::after(tip, payload.encode()));
    let foreign = Signed::batches(Default::default(), payload);
    venue.append(|tip| foreign.sign(&SigningKey::derive(&[6; 32]), tip));
    venue.append(|tip| Append::after(tip, "twelve bytes".into()));
    let mut rehearsal = Command::new(PROGRAM);
    let output = rehearsal
        .args(["recover", "--json", "--dir"])
        .arg(venue.folder.path().join("venue"))
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(
        report["kept_through"] == venue.submitted && report["anchored_through"] == venue.submitted,
        "{report}"
    );

    venue.while_stopped(&venue.own_nodes(), |_, _| {});
    venue.cluster.wait_until_ready(&venue.own_nodes()).unwrap();
    venue.submit(traffic.take(100));
    venue.assert_audit_holds();
    let audit = venue.json("audit", 0);
    assert_eq!(audit["skipped_entries"], 4);
    assert_eq!(venue.json(&format!("challenge --batch {}", audit["batches"]), 0)["upheld"], false);
}

#[test]
fn an_audit_that_could_check_none_of_the_anchored_batches_is_not_ok() {
    let mut venue = Venue::start(&["ledger.rewrite_one_in=0"]);
    let whole = venue.next_batch(workload().setup().next().unwrap(), None);
    let nothing = BodyEncoder::new(CodecSegment::default());
    venue.sign_and_append(compose(&Default::default(), &whole.headers, &nothing).unwrap());
    let audit = venue.json("audit", 2);
    assert!(
        audit["ok"] == false && audit["anchored_batches"] == 1 && audit["wrong_batch"].is_null(),
        "{audit}"
    );
}

#[test]
fn a_false_challenge_changes_nothing_and_an_upheld_one_halts_the_venue() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    assert_eq!(venue.json("challenge --batch 1", 0)["upheld"], false);
    venue.submit(traffic.by_ref().take(500));
    venue.assert_audit_holds();

    let forged = venue.forge_batch(traffic.next().unwrap());
    let audit = venue.json("audit", 1);
    assert_eq!(audit["wrong_batch"], forged);
    assert_eq!(audit["reason"], "re-execution gives another state root");
    until("the referee halts the venue unasked", || {
        venue.runtime.block_on(venue.client.status()).is_ok_and(|status| status.halted == Some(forged))
    });
    let referee = NodeId { role: Role::Referee, index: 0 };
    assert!(std::fs::read_to_string(venue.cluster.log_path(referee)).unwrap().contains("is wrong"));
    assert_eq!(venue.json(&format!("challenge --batch {forged}"), 0)["upheld"], true);
    until("the venue halts", || {
        venue.try_submit(&[traffic.next().unwrap()]).is_err_and(|failure| failure.code == Code::Halted)
    });
}

/// The wrong entry has no header, so nothing on the ledger contradicts the history that `recover` finds.
#[test]
fn recover_does_not_call_a_venue_recovered_that_is_still_halted() {
    let mut venue = Venue::start(&["ledger.rewrite_one_in=0"]);
    venue.submit(workload().setup());
    venue.wait_until_final();
    let watermarks = venue.ledger.standing().unwrap().tip.watermarks;
    venue.sign_and_append(Payload { headers: Vec::new(), watermarks, body: "not a body".into() });
    let wrong = venue.json("audit", 1)["wrong_batch"].take();
    assert_eq!(venue.json(&format!("challenge --batch {wrong}"), 0)["upheld"], true);

    let recover = |program: &Path, dir: &Path| {
        let output = Command::new(program).args(["recover", "--confirm", "--dir"]).arg(dir).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert!(
            !output.status.success() && said.contains("still halted") && !said.contains("is recovered"),
            "{said}"
        );
        Ok(())
    };
    venue.cluster.stop_for(recover).unwrap();
}

#[test]
fn an_upheld_challenge_halts_the_venue_after_the_halt_key_was_replaced() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    let mut traffic = workload.traffic();
    venue.submit(workload.setup());
    for step in 1..=3 {
        keelhaul_node::rotate(&venue.folder.path().join("venue"), false, None, drop).unwrap();
        let log = |id| std::fs::read_to_string(venue.cluster.log_path(id)).unwrap();
        let has_taken = |id| log(id).matches("took new credentials").count() == step;
        until("every node has taken its file", || venue.cluster.nodes().into_iter().all(has_taken));
    }
    let plan = keelhaul_node::Plan::open(&venue.folder.path().join("venue")).unwrap();
    venue.ledger = http::Client::new(&plan.manifest().ledgers, None).unwrap().with_token(plan.ledger_token());
    // This referee has never seen the old key, and the sequencers began with it.
    venue.cluster.restart(NodeId { role: Role::Referee, index: 0 }).unwrap();
    venue.wait_until_final();

    let forged = venue.forge_batch(traffic.next().unwrap());
    assert_eq!(venue.json(&format!("challenge --batch {forged}"), 0)["upheld"], true);
    until("the venue halts", || {
        venue.try_submit(&[traffic.next().unwrap()]).is_err_and(|failure| failure.code == Code::Halted)
    });
}

impl Venue {
    /// Every node but the base ledger's, which is not the venue's to back up.
    fn own_nodes(&self) -> Vec<NodeId> {
        self.cluster.nodes().into_iter().filter(|id| id.role != Role::Ledger).collect()
    }

    /// Stops some nodes, and runs `change` on each one's data folder and its place in a backup. The store is
    /// treated likewise, since the sequencers would not start behind it. So only the base ledger remembers more.
    fn while_stopped(&mut self, nodes: &[NodeId], change: impl Fn(&Path, &Path)) {
        nodes.iter().for_each(|&id| self.cluster.kill(id).unwrap());
        for &id in nodes.iter().filter(|&&id| self.cluster.data_dir(id).exists()) {
            change(&self.cluster.data_dir(id), &self.folder.path().join(format!("backup-{id}")));
        }
        change(&self.folder.path().join("venue/store"), &self.folder.path().join("backup-store"));
        nodes.iter().for_each(|&id| self.cluster.restart(id).unwrap());
    }

    /// Submits some traffic before a backup and some after it, and waits until all of it is final.
    fn outlive_a_backup(&mut self, workload: &Workload) {
        self.submit(workload.setup());
        self.while_stopped(&self.own_nodes(), copy_folder);
        self.cluster.wait_until_ready(&self.own_nodes()).unwrap();
        self.submit(workload.traffic().take(100));
        self.wait_until_final();
    }

    /// Puts the backup back on all of the venue's nodes but those of some roles, which keep running.
    fn restore_the_backup(&mut self, running: &[Role]) {
        let nodes: Vec<_> = self.own_nodes().into_iter().filter(|id| !running.contains(&id.role)).collect();
        self.while_stopped(&nodes, |data, backup| copy_folder(backup, data));
    }

    /// Waits until the venue gives this reason for being out of service, and checks that it really is.
    fn assert_refuses(&mut self, reason: &str, transaction: Transaction) {
        let path = self.cluster.manifest_path();
        let status = || Command::new(PROGRAM).arg("status").arg("--cluster").arg(&path).output().unwrap();
        until(reason, || String::from_utf8_lossy(&status().stderr).contains(reason));
        assert_eq!(status().status.code(), Some(1));
        for role in [Role::Gateway, Role::Poster] {
            let nodes = self.own_nodes().into_iter().filter(|id| id.role == role);
            until("health fails", || !nodes.clone().any(|id| self.cluster.is_ready(id)));
        }
        for manifest in each_gateway_alone(&self.cluster.manifest()) {
            let answer = self.runtime.block_on(async {
                let client = Client::new(keelhaul_client::Options::of(&manifest)).unwrap();
                client.submit([&transaction].into_iter().collect()).await
            });
            assert_eq!(answer.unwrap_err().code, Code::Unavailable);
        }
        self.assert_ledger_holds();
    }
}

fn copy_folder(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn a_venue_restored_from_an_earlier_copy_gives_out_no_number_that_the_ledger_holds() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.outlive_a_backup(&workload);
    venue.restore_the_backup(&[]);
    let transaction = workload.traffic().nth(100).unwrap();
    assert!(venue.try_submit(std::slice::from_ref(&transaction)).is_err());
    venue.assert_refuses("holds transactions that this venue lacks", transaction);
}

#[test]
fn gateways_and_posters_that_run_through_a_restore_acknowledge_nothing_after_it() {
    let (mut venue, workload) = (Venue::start(&["ledger.rewrite_one_in=0"]), workload());
    venue.outlive_a_backup(&workload);
    venue.restore_the_backup(&[Role::Gateway, Role::Poster]);
    // More than was lost, so that the shorter log would at once be the longer one.
    let other_history: Vec<_> = workload.traffic().skip(100).take(300).collect();
    assert!(venue.try_submit(&other_history).is_err());
    venue.assert_refuses("holds transactions that this venue lacks", other_history[0].clone());
}

#[test]
fn a_venue_that_forked_while_the_ledger_was_away_stops_when_it_returns() {
    let (mut venue, workload) =
        (Venue::start(&["ledger.rewrite_one_in=0", "gateway.start_unchecked=true"]), workload());
    venue.outlive_a_backup(&workload);
    let ledgers: Vec<_> = venue.cluster.topology().of(Role::Ledger).collect();
    ledgers.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    venue.restore_the_backup(&[]);
    let other_history: Vec<_> = workload.traffic().skip(100).take(300).collect();
    let gateways: Vec<_> = venue.cluster.topology().of(Role::Gateway).collect();
    venue.cluster.wait_until_ready(&gateways).unwrap();
    venue.try_submit(&other_history).unwrap();
    ledgers.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
    venue.assert_refuses("contradicts the base ledger", other_history[0].clone());
}

/// The operator needs that record, to tell the brokers what will be undone.
#[test]
fn what_a_forked_venue_acknowledged_can_be_exported_while_the_ledger_is_out_of_reach() {
    let (mut venue, workload) =
        (Venue::start(&["ledger.rewrite_one_in=0", "gateway.start_unchecked=true"]), workload());
    venue.outlive_a_backup(&workload);
    let ledgers: Vec<_> = venue.cluster.topology().of(Role::Ledger).collect();
    let gateways: Vec<_> = venue.cluster.topology().of(Role::Gateway).collect();
    ledgers.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    venue.restore_the_backup(&[]);
    venue.cluster.wait_until_ready(&gateways).unwrap();
    let other_history: Vec<_> = workload.traffic().skip(100).take(300).collect();
    venue.try_submit(&other_history).unwrap();
    ledgers.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
    venue.assert_refuses("contradicts the base ledger", other_history[0].clone());

    ledgers.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    venue.while_stopped(&venue.own_nodes(), |_, _| {});
    venue.cluster.wait_until_ready(&gateways).unwrap();
    let path = venue.folder.path().join("log");
    let mut export = Command::new(PROGRAM);
    export.args(["export", "log"]).arg(&path).arg("--cluster").arg(venue.cluster.manifest_path());
    let output = export.output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let exported = std::fs::read(path).unwrap();
    let exported = files::read_transactions(&exported[..]).map(Result::unwrap);
    assert!(exported.eq(workload.setup().chain(other_history)), "the export is not what was acknowledged");
}

#[test]
fn in_an_outage_status_fails_and_an_export_leaves_the_earlier_file_whole() {
    let mut venue = Venue::start(&[]);
    venue.submit(workload().setup());
    let folder = venue.folder.path().to_owned();
    let succeeds = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&folder).args(arguments.split(' ')).args(["--cluster", "venue/cluster.json"]);
        command.output().unwrap().status.success()
    };
    assert!(succeeds("status") && succeeds("export log log"));
    let exported = std::fs::read(folder.join("log")).unwrap();
    for id in venue.cluster.topology().of(Role::Archive) {
        venue.cluster.kill(id).unwrap();
    }
    assert!(!succeeds("export log log --timeout 1"));
    assert!(std::fs::read(folder.join("log")).unwrap() == exported);
    for id in venue.cluster.topology().of(Role::Sequencer) {
        venue.cluster.kill(id).unwrap();
    }
    assert!(!succeeds("status") && !succeeds("status --json"));
}

#[test]
fn a_batch_is_checked_from_a_snapshot_in_the_store_or_from_a_gateway() {
    let (mut venue, workload) = (Venue::start(&["archive.checkpoint_grace_ms=100"]), workload());
    let (store, mut traffic) = (venue.folder.path().join("venue/store"), workload.traffic());
    venue.submit(workload.setup());
    until("there is a snapshot", || {
        venue.submit(traffic.by_ref().take(100));
        files_under(&store.join("snapshots/manifests"))
            .iter()
            .any(|path| path.extension() == Some("json".as_ref()))
    });
    venue.submit(traffic.take(100));
    venue.wait_until_final();
    let whole = venue.json("audit", 0);
    let (last, gateway) = (&whole["batches"], venue.cluster.manifest().gateways.remove(0));
    let sources = [format!("file://{}", store.display()), gateway];
    for source in &sources {
        let one = venue.json(&format!("audit --batch {last} --snapshot {source}"), 0);
        assert!(one["first_batch"].as_u64().unwrap() > 1 && one["root"] == whole["root"], "{one}");
        assert_eq!(venue.json(&format!("audit --snapshot {source}"), 0), whole);
    }
    assert_eq!(venue.json(&format!("challenge --batch {last}"), 0)["upheld"], false);

    for part in files_under(&store.join("snapshots/parts")) {
        std::fs::write(part, "damaged").unwrap();
    }
    for source in &sources {
        let refused = venue.run(&format!("audit --batch {last} --snapshot {source}"));
        assert!(
            refused.status.code() == Some(2)
                && String::from_utf8_lossy(&refused.stderr).contains("is refused")
        );
    }
}

/// The files in the folders that a folder holds.
fn files_under(folder: &Path) -> Vec<std::path::PathBuf> {
    let entries = |folder: &Path| folder.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    entries(folder).flat_map(|inner| entries(&inner)).collect()
}
