//! The demo, and the console on it.

use std::{path::Path, time::SystemTime};

use keelhaul_manifest::{DEFAULT_PATH, Manifest};
use keelhaul_protocol::RequestId;
use serde_json::{Value, json};

use crate::{
    browser::Browser,
    find_or_skip,
    terminal::{Demo, Terminal, fresh_clone},
    until,
};

const START: &str = "./run demo --slot-ms 600 --console-port 0";
/// As long as a symbol may be.
const MARKUP: &str = "<img src=x onerror=alert(1234)>";

fn manifest(clone: &Path) -> Manifest {
    Manifest::read(&clone.join(DEFAULT_PATH)).unwrap()
}

/// Pastes a curl line until the cluster is not too busy for it, and returns its transaction's number.
fn paste(clone: &Path, curl: &str) -> u64 {
    let result = until(|| {
        let printed = Terminal::open(clone).succeed(curl);
        let mut answer: Value = serde_json::from_str(&printed).unwrap();
        let is_busy = matches!(
            answer["error"]["code"].as_str(),
            Some("overloaded" | "unavailable" | "outcome_unknown")
        );
        if is_busy { Err(printed) } else { Ok(answer["results"][0].take()) }
    });
    assert_eq!(result["status"], "ok");
    result["seq"].as_str().unwrap().parse().unwrap()
}

fn number(text: &str) -> f64 {
    text.replace(',', "").split([' ', '%']).next().unwrap().parse().unwrap_or_default()
}

#[test]
fn the_console_shows_a_live_venue_finds_things_and_kills_nodes() {
    let names = ["chromium", "chromium-browser", "google-chrome"];
    let Some(chromium) = find_or_skip(&names, "the console in a browser") else { return };
    let clone = fresh_clone();
    let (demo, mut browser) = (Demo::start(clone.path(), START), Browser::start(&chromium));
    browser.visit(&demo.console);
    shows_a_live_venue(&mut browser);
    assert_eq!(browser.evaluate("location.hash"), "", "the key does not stay in the address");
    finds_a_transaction_its_batch_and_its_account(&mut browser, paste(clone.path(), &demo.curl));
    shows_instructions_a_coupon_and_a_funds_cycle(&mut browser);

    let listing = json!({"txs": [{"op": "list_asset", "asset": 9_999, "symbol": MARKUP, "kind": "cash"}]});
    let curl = format!("{} -d '{listing}'", demo.curl.split_once(" -d ").unwrap().0);
    for query in [format!("tx {}", paste(clone.path(), &curl)), format!("{MARKUP}!")] {
        browser.enter("#query", &query);
        browser.see_text("#found", if query.starts_with("tx") { MARKUP } else { &query });
        assert_eq!(browser.evaluate("document.querySelectorAll('#found img').length"), 0);
    }
    browser.visit(&format!("{}#", demo.console.split_once('#').unwrap().0));
    for node in ["gateway-0", "sequencer-0", "executor-1"] {
        carries_on_without(&mut browser, node);
    }
    restarts_the_gateways_when_none_is_left(&mut browser);
    offers_no_killing_to_a_read_only_key(&mut browser, clone.path());
    offers_no_killing_to_a_broker_or_at_a_gateway(&mut browser, &manifest(clone.path()));
    serves_a_broker_on_a_phone(&mut browser, clone.path());
    assert_eq!(browser.complaints, Vec::<Value>::new());
}

fn shows_a_live_venue(browser: &mut Browser) {
    browser.see_text("#health", "All 22 nodes healthy");
    for figure in
        ["#rate", "#median", "#p99", "#stage-final", "#validated", "#rerun-share", "#executor-0 .work"]
    {
        browser.see(figure, |text| number(text) > 0.0);
    }
    browser.see("#hottest li", |text| text.starts_with("account 1\n"));
    browser.see_text("#recent", "trade");
    browser.see_text("#batches", "executed");
    let lines = "[...document.querySelectorAll('.plot')].every(plot => plot.querySelector('polyline'))";
    assert_eq!(browser.evaluate(lines), true);
}

fn finds_a_transaction_its_batch_and_its_account(browser: &mut Browser, seq: u64) {
    browser.enter("#query", &seq.to_string());
    browser.see_text("#found .transaction", "ok, for 5.00 ");
    browser.see_text("#found .batch", &format!("batch {seq} has no header yet"));
    browser.see_text("#found .transaction .reached:last-child", "final");
    browser.enter("#query", &format!("tx {seq}"));
    browser.see_text("#found .transaction:only-child", "ok, for 5.00 ");
    browser.click("#found a[href*=batch]");
    browser.see_text("#found .batch", "root after");
    browser.enter("#query", "account 7");
    browser.see("#found .account", |text| text.contains("Carried by broker 1") && text.contains("Statement"));
    browser.enter("#query", &format!("account 7 from {seq}"));
    browser.see("#found .statement tr:nth-child(2)", |text| {
        text.contains("delivery") && text.ends_with("+5.00")
    });
    browser.click("#found .statement tr:nth-child(2) a[href*=asset]");
    browser.see_text("#found .asset", "supply");
    let symbol = browser.see_text("#found .asset dd", "");
    browser.enter("#query", &format!("tx {seq}"));
    browser.see_text("#found .transaction table", &format!("delivery\t1\t7\t{symbol}\t5.00"));
    browser.enter("#query", &symbol.to_lowercase());
    browser.see_text("#found .asset", "cash");
}

fn carries_on_without(browser: &mut Browser, node: &str) {
    let button = format!("#{node} button");
    browser.see_text("#found:empty ~ .most", "");
    browser.see_text("#health", "All 22 nodes healthy");
    browser.click(&button);
    browser.see_text("#health", &format!("Serving, with {node} down"));
    let executed = number(&browser.see_text("#stage-executed", ""));
    browser.see("#stage-final", |text| number(text) > executed);
    browser.see_text(&button, "restart");
    browser.click(&button);
    browser.see_text("#health", "All 22 nodes healthy");
}

fn shows_instructions_a_coupon_and_a_funds_cycle(browser: &mut Browser) {
    browser.see_text("#instructions", "T30");
    browser.enter("#query", "instructions securities");
    browser.see_text("#found .instructions table", "securities");
    let waiting = browser.see_text("#found .instructions td a", "/");
    browser.enter("#query", &format!("instruction {waiting}"));
    browser.see("#found .instruction", |text| !text.contains("waiting for"));
    browser.enter("#query", "account 101");
    browser.see("#found .account", |text| text.contains("payout") && text.contains("Reservations"));
    browser.keep_picture("demo-account");
    browser.enter("#query", "HARBOUR");
    browser.see("#found .asset", |text| text.contains("supply") && !text.contains("10,000,000,000"));
}

fn restarts_the_gateways_when_none_is_left(browser: &mut Browser) {
    browser.keep_picture("demo");
    let buttons = ["#gateway-0 button", "#gateway-1 button"];
    buttons.iter().for_each(|button| browser.click(button));
    browser.see_text("#health", "no gateway is running");
    browser.reload();
    for button in buttons {
        browser.see_text(button, "restart");
    }
    browser.keep_picture("no-gateways");
    for button in buttons {
        browser.see_text(button, "restart");
        browser.click(button);
    }
    browser.see_text("#health", "nodes healthy");
}

fn offers_no_killing_to_a_read_only_key(browser: &mut Browser, clone: &Path) {
    let mut add = std::process::Command::new(crate::PROGRAM);
    let key = add.args("keys add 0 --read-only".split(' ')).current_dir(clone).output().unwrap().stdout;
    browser.click("#sign-out");
    browser.enter("#key", String::from_utf8(key).unwrap().split_whitespace().last().unwrap());
    browser.see("#rate", |text| number(text) > 0.0);
    assert_eq!(browser.evaluate("document.querySelector('#gateway-0 button').checkVisibility()"), false);
}

fn offers_no_killing_to_a_broker_or_at_a_gateway(browser: &mut Browser, manifest: &Manifest) {
    let offers_killing = "document.querySelector('#gateway-0 button').checkVisibility()";
    browser.click("#sign-out");
    browser.enter("#key", "not-a-key");
    browser.see_text("#sign-in-problem", "unknown or revoked");
    browser.enter("#key", &manifest.keys[&2]);
    browser.see_text("#recent-hint", "your accounts");
    browser.see_text("#recent table", "");
    assert_eq!(browser.evaluate("document.querySelector('#hottest').checkVisibility()"), false);
    assert_eq!(browser.evaluate(offers_killing), false);
    browser.enter("#query", "account 7");
    browser.see_text("#found", "does not carry account 7");

    browser.visit(&manifest.gateways[1]);
    browser.enter("#key", &manifest.keys[&0]);
    browser.see_text("#broker", "The venue");
    assert_eq!(browser.evaluate(offers_killing), false);
}

fn serves_a_broker_on_a_phone(browser: &mut Browser, clone: &Path) {
    let manifest = manifest(clone);
    let pay = |mut request: Value| {
        request["txs"] = json!([{"op": "transfer", "from": 1, "to": 7, "asset": 1, "amount": 500}]);
        let (url, key) = (&manifest.gateways[1], &manifest.keys[&1]);
        paste(
            clone,
            &format!("curl -sS {url}/v1/transactions -H 'Authorization: Bearer {key}' -d '{request}'"),
        )
    };
    browser.click("#sign-out");
    browser.enter("#key", &manifest.keys[&1]);
    browser.see_text("#accounts", "CASH-1");
    browser.set_width(375);
    browser.enter("#query", "accounts");
    browser.click("#found .accounts p a");
    browser.see("#found .accounts tr:last-child", |text| text.starts_with("40") && text.contains("CASH-1"));

    let id = RequestId::new(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64, 7).to_string();
    let references = [(&*id, json!({"id": id})), ("desk/7/1", json!({"stream": "desk/7", "first": 1}))];
    for (reference, request) in references {
        let seq = pay(request);
        browser.enter("#query", reference);
        browser.see("#found .transaction h2", |text| text.replace(',', "").ends_with(&format!(" {seq}")));
        browser.see_text("#found .transaction", reference);
    }
    browser.see_text("#recent tr", "result\tamount");
    let overflow =
        "(table => table.scrollWidth - table.clientWidth)(document.querySelector('#recent .grid'))";
    assert_eq!((browser.evaluate("innerWidth"), browser.evaluate(overflow)), (json!(375), json!(0)));
}

#[test]
fn the_demo_resumes_and_kills_only_for_the_venue() {
    let clone = fresh_clone();
    // Without traffic, the curl line's is the only transfer.
    let start = || Demo::start(clone.path(), &format!("{START} --tls --rate 0"));
    let mut terminal = Terminal::open(clone.path());
    let mut cash = || {
        let printed = terminal.succeed("target/release/keelhaul balance 7 --json");
        number(
            serde_json::from_str::<Value>(&printed).unwrap()["accounts"][0]["balances"]["1"]
                .as_str()
                .unwrap(),
        )
    };
    let first = start();
    paste(clone.path(), &first.curl);
    let (key, cash_before) = (first.key.clone(), cash());
    drop(first);
    let demo = start();
    assert_eq!((&demo.key, cash()), (&key, cash_before));
    assert!(cash_before > 100_000_000.0);

    let (front, manifest) = (demo.console.split_once("/#").unwrap().0, manifest(clone.path()));
    let mut kill = |address: &str, key: &str| {
        let curl = "curl -s --cacert .keelhaul/ca.pem -o /dev/null -w '%{http_code}' -X POST";
        terminal
            .succeed(&format!("{curl} {address}/demo/nodes/referee-0/kill -H 'Authorization: Bearer {key}'"))
    };
    let attempts = [(front, ""), (front, &manifest.keys[&1]), (&manifest.gateways[0], &key), (front, &key)];
    assert_eq!(attempts.map(|(address, key)| kill(address, key)), ["403", "403", "404", "200"]);
}

#[test]
fn the_demo_keeps_out_of_a_real_cluster() {
    let clone = fresh_clone();
    Terminal::open(clone.path()).run_until("./run up --executors 1", "Keelhaul is up");
    let (has_succeeded, printed) = Terminal::open(clone.path()).run(START);
    assert!(!has_succeeded && printed.contains("not a demo"), "{printed}");
}
