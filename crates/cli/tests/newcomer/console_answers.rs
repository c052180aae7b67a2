//! The console says only what it knows: of long statements, of others' references, of symbols, and in an outage.

use std::{fs, path::Path, process::Command, time::SystemTime};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{RequestId, Role};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{PROGRAM, browser::Browser, find_or_skip, until};

/// A venue in which broker 1 carries accounts 10 to 19, and the console with the venue's key.
pub struct Desk {
    pub browser: Browser,
    pub cluster: LocalCluster,
    pub dir: TempDir,
}

fn new_id() -> String {
    RequestId::new(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64, rand::random()).to_string()
}

pub fn payments(from: u32, count: u64) -> Value {
    (1..=count)
        .map(|amount| json!({"op": "transfer", "from": from, "to": 19, "asset": 1, "amount": amount}))
        .collect()
}

pub fn cash(asset: u32, symbol: &str) -> Value {
    json!({"op": "list_asset", "asset": asset, "symbol": symbol, "kind": "cash"})
}

impl Desk {
    pub fn open() -> Option<Self> {
        Self::open_with(&[])
    }

    pub fn open_with(settings: &[&str]) -> Option<Self> {
        let settings = settings.iter().map(|&setting| setting.to_owned()).collect();
        Self::open_on(Options { settings, ..Options::default() })
    }

    pub fn open_on(options: Options) -> Option<Self> {
        let chromium =
            find_or_skip(&["chromium", "chromium-browser", "google-chrome"], "the console in a browser")?;
        let (dir, options) = (TempDir::new().unwrap(), Options { slot_ms: Some(600), ..options });
        let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
        let mut desk = Self { browser: Browser::start(&chromium), cluster, dir };
        desk.submit(json!([
            cash(1, "usd"),
            {"op": "open_accounts", "first": 10, "count": 10, "broker": 1},
            {"op": "issue", "asset": 1, "first": 10, "count": 10, "amount": 1_000_000_000},
        ]));
        let manifest = desk.cluster.manifest();
        if manifest.ca.is_some() {
            desk.browser.accept_any_certificate();
        }
        desk.browser.visit(&format!("{}/#key={}", manifest.gateways[0], manifest.keys[&0]));
        desk.browser.see_text("#broker", "The venue");
        Some(desk)
    }

    /// Gives the number of the request's last transaction.
    fn send(&self, broker: u16, request: Value) -> u64 {
        let (manifest, file) = (self.cluster.manifest(), self.dir.path().join("request"));
        fs::write(&file, request.to_string()).unwrap();
        until(|| {
            let mut curl = Command::new("curl");
            curl.args(["-sk", "--noproxy", "*", &format!("{}/v1/transactions", manifest.gateways[0])]);
            curl.args(["--oauth2-bearer", &manifest.keys[&broker], "-d", &format!("@{}", file.display())]);
            let answer: Value = serde_json::from_slice(&curl.output().unwrap().stdout).unwrap();
            let results = answer["results"].as_array().ok_or_else(|| answer.to_string())?;
            Ok(results.last().unwrap()["seq"].as_str().unwrap().parse().unwrap())
        })
    }

    pub fn submit(&self, txs: Value) -> u64 {
        self.send(0, json!({"id": new_id(), "txs": txs}))
    }

    /// Searches from an empty page, and gives what is shown first.
    pub fn find(&mut self, query: &str) -> String {
        self.browser.evaluate("location.hash = ''");
        self.browser.see_text("#found:empty ~ #settlement", "");
        self.browser.enter("#query", query);
        self.browser.see("#found", |text| !text.is_empty())
    }

    /// Runs a command of the program in the venue's folder, and gives what it printed.
    pub fn command(&self, words: &str) -> String {
        let done = Command::new(PROGRAM).args(words.split(' ')).current_dir(&self.dir).output().unwrap();
        assert!(done.status.success(), "{done:?}");
        String::from_utf8(done.stdout).unwrap()
    }

    pub fn texts(&mut self, selector: &str) -> Vec<String> {
        let script = format!(
            "[...document.querySelectorAll({selector:?})].map(it => it.textContent.replaceAll(',', ''))"
        );
        serde_json::from_value(self.browser.evaluate(&script)).unwrap()
    }

    pub fn kill(&mut self, role: Role) {
        let nodes = Vec::from_iter(self.cluster.nodes().into_iter().filter(|id| id.role == role));
        nodes.iter().for_each(|&id| self.cluster.kill(id).unwrap());
        nodes.iter().for_each(|id| _ = self.browser.see_text(&format!("#{id} .work"), "down"));
    }
}

#[test]
fn the_latest_statement_ends_with_the_accounts_last_lines_however_long_it_has_been_quiet() {
    let Some(mut desk) = Desk::open() else { return };
    let mut ends = [(10, 301), (11, 1_000), (12, 299), (13, 6_000)].map(|(account, count)| {
        let last = desk.submit(payments(account, count));
        (account, Vec::from_iter(last - 11..=last))
    });
    // This one wakes for a single line, far from its others.
    ends[1].1.remove(0);
    ends[1].1.push(desk.submit(payments(11, 1)));
    for (account, due) in ends.into_iter().chain([(14, vec![3])]) {
        desk.find(&format!("account {account}"));
        assert_eq!(desk.texts(".statement td:first-child"), Vec::from_iter(due.iter().map(u64::to_string)));
        desk.browser.keep_picture(&format!("statement-{account}"));
    }
    let last = desk.submit(payments(14, 400)).to_string();
    desk.browser.see(".statement tr:last-child td", |text| text.replace(',', "") == last);
}

#[test]
fn the_venue_is_told_that_it_searches_only_its_own_ids_and_references() {
    let Some(mut desk) = Desk::open() else { return };
    let id = new_id();
    let with_id = desk.send(1, json!({"id": id, "txs": payments(10, 1)}));
    let [_, on_stream] =
        [0, 1].map(|broker| desk.send(broker, json!({"stream": "desk", "first": 1, "txs": payments(10, 1)})));
    for query in [&id, "desk/2", "desk/1"] {
        let said = desk.find(query);
        assert!(said.contains("finds only the venue's own") && !said.contains("has been applied"), "{said}");
    }
    desk.browser.keep_picture("reference");
    for (seq, reference) in [(with_id, &*id), (on_stream, "desk/1")] {
        assert!(desk.find(&format!("tx {seq}")).contains(reference));
        assert!(!desk.texts("#found a").contains(&reference.to_owned()), "it would open the venue's own");
    }
}

#[test]
fn a_symbol_finds_every_asset_that_has_exactly_that_one() {
    let Some(mut desk) = Desk::open() else { return };
    assert!(desk.find("USD").contains("No asset is called exactly “USD”"));
    desk.submit(json!([cash(2, "USD"), cash(3, "USD"), cash(4, "T3")]));
    for (symbol, due) in
        [("usd", &["asset 1"][..]), ("USD", &["asset 2", "asset 3"]), ("T3", &["asset 4", "transaction 3"])]
    {
        desk.find(symbol);
        assert_eq!(desk.texts("#found h2"), due);
    }
    desk.browser.keep_picture("symbol");
}

#[test]
fn without_resolvers_no_asset_is_said_not_to_exist() {
    let Some(mut desk) = Desk::open() else { return };
    desk.kill(Role::Resolver);
    desk.browser.reload();
    let said = desk.find("usd");
    assert!(said.contains("The symbols cannot be searched") && !said.contains("Nothing is called"), "{said}");
    desk.browser.see_text("#recent", "Cannot be shown");
    desk.browser.keep_picture("no-resolvers");
}

#[test]
fn without_ledgers_the_backlog_is_not_said_to_drain() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see("#stage-final", |text| text == "3");
    desk.kill(Role::Ledger);
    desk.submit(payments(10, 5));
    desk.browser.see("#backlog", |text| !text.starts_with("0 B"));
    assert_eq!(desk.browser.see_text("#drain", ""), "not draining");
    desk.browser.keep_picture("no-ledgers");
}

#[test]
fn without_archives_those_are_blamed_and_the_backup_is_not_said_to_be_empty() {
    let Some(mut desk) = Desk::open() else { return };
    desk.browser.see("#backed-up", |text| text == "3");
    desk.kill(Role::Archive);
    desk.browser.see_text("#resolver-0 .work", "not ready");
    desk.browser.see_text("#resolver-1 .work", "not ready");
    assert_eq!(desk.texts("#health, #backlog, #backed-up"), ["No archive is running", "unknown", "unknown"]);
    desk.browser.keep_picture("no-archives");
}
