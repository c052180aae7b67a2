//! The conformance suite: what every client must do, shown for each language against clusters of real processes.

mod crowds;
mod dead_ends;
mod driver;
mod middlemen;
mod moments;
mod one_payment;
mod open_items;
mod outages;
#[path = "../common/programs.rs"]
mod programs;
mod proxies;
mod reads;
mod recovery;
mod redials;
mod relay;
mod rust_driver;
mod scripted;
mod silence;
mod submit_races;
mod venue;
mod verdicts;

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use driver::{Answers, Driver, Language};
use futures_util::future::join_all;
use keelhaul_clearing::{BrokerId, json::Draft};
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_manifest::Manifest;
use serde_json::json;
use venue::{FUNDS, SET_UP, Venue, id_aged};

/// More calls of a rule than the venue takes in one request.
const COSTLY: usize = 2_500;

/// The sequence numbers in an answer that has results. A copy of the client's own may have made them `replayed`.
#[track_caller]
fn seqs(answer: &str) -> Vec<u64> {
    let numbers = answer.strip_prefix("ok ").or(answer.strip_prefix("replayed "));
    numbers
        .unwrap_or_else(|| panic!("no results: {answer}"))
        .split(' ')
        .map(|seq| seq.parse().unwrap())
        .collect()
}

fn start_all(manifest: &Manifest) -> Vec<Driver> {
    Language::all().iter().map(|&language| Driver::patient(language, manifest)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_pays_once_is_refused_in_plain_words_and_reads_its_books() {
    Language::all();
    let venue = Venue::start(1, false);
    let clients = start_all(&venue.manifest);
    join_all(clients.iter().map(|client| client.ask("balance 1"))).await;

    // Replicas that share an id pay once, and those that do not pay once each.
    let id = id_aged(Duration::ZERO);
    let answers = join_all(clients.iter().map(|client| client.ask(format!("submit {id} 1 2 500")))).await;
    assert!(answers.iter().all(|answer| seqs(answer) == [SET_UP + 1]), "{answers:?}");
    join_all(clients.iter().map(|client| client.ask("submit - 1 2 1"))).await;

    let old = id_aged(Duration::from_secs(3600));
    join_all((10..).zip(&clients).map(async |(account, client)| {
        let expect = async |command: String, expected: &str| {
            assert_eq!(client.ask(&command).await, expected, "{:?}: {command:.100}", client.language);
        };
        assert_eq!(seqs(&client.ask(format!("resend {id} 1 2 500")).await), [SET_UP + 1]);
        expect(format!("resend {id} 1 2 501"), "refused id_conflict").await;
        expect(format!("submit {id} 1 2 500 500"), "refused id_conflict").await;
        expect(format!("resend {old} 1 2 500"), "refused expired").await;
        expect("submit - 1 2 0".into(), "refused malformed").await;
        expect("balance 1000".into(), "refused forbidden").await;
        for _ in 0..2 {
            let results = seqs(&client.ask(format!("submit - 3 {account}{}", " 1".repeat(5_000))).await);
            assert!(results.len() == 5_000 && results.is_sorted(), "{:?}", client.language);
        }
        expect(format!("balance {account}"), &(FUNDS + 10_000).to_string()).await;
        expect(format!("statement {account}"), &format!("2 10001 {}", FUNDS + 10_000)).await;
        expect("balance 2".into(), &(FUNDS + 500 + clients.len() as u64).to_string()).await;
    }))
    .await;

    // A copy that reached no gateway leaves no doubt.
    let dead = ["http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"].map(String::from);
    let gateways = [&dead[..], &venue.manifest.gateways].concat();
    let clients = start_all(&Manifest { gateways, ..venue.manifest.clone() });
    let answers = join_all(clients.iter().map(|client| client.ask("submit - 1 2 0"))).await;
    assert!(answers.iter().all(|answer| answer == "refused malformed"), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_sends_in_pieces_what_is_too_costly_and_can_try_a_rule() {
    Language::all();
    let venue = Venue::start(1, false);
    // It is quick, but nothing short of running it shows that.
    let looping = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
        (loop (br_if 0 (i32.const 0))) (i64.const 0)))"#;
    let wasm = BASE64_STANDARD.encode(wat::parse_str(looping).unwrap());
    let set_rule =
        |charge_max: u64| json!({"op": "set_rule", "by": 0, "asset": 1, "rule": 1, "charge_max": charge_max});
    assert_eq!(
        venue.submit(&[json!({"op": "install_rule", "by": 0, "rule": 1, "wasm": wasm}), set_rule(0)]),
        ""
    );
    let warning = venue.submit(&[json!({"op": "set_rule", "by": 0, "asset": 1, "rule": 1})]);
    assert!(warning.contains("asset 1 gets a rule with no charge_max"), "{warning}");

    let uncapped = json!({"txs": [{"op": "set_rule", "asset": 1, "rule": 1}], "dry_run": true});
    let plain = reqwest::Client::new().post(format!("{}/v1/transactions", venue.manifest.gateways[0]));
    let answer = plain.bearer_auth(&venue.manifest.keys[&0]).json(&uncapped).send().await.unwrap();
    assert!(answer.text().await.unwrap().contains(r#""warning":"asset 1 gets a rule with no charge_max"#));
    let uncapped = serde_json::from_value::<Draft>(uncapped["txs"][0].clone()).unwrap();
    let uncapped = [uncapped.unchecked(Some(BrokerId::VENUE)).unwrap()];
    let options = Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) };
    let on_session = Client::new(options).unwrap().submit(uncapped.iter().collect()).await.unwrap();
    assert!(on_session.len() == 1 && on_session.warning.is_some_and(|it| it.contains("no charge_max")));

    // The gateway hears of the rule a moment after it is set.
    let txs = vec![json!({"op": "transfer", "from": 1, "to": 2, "asset": 1, "amount": 1}); COSTLY];
    let probe = reqwest::Client::new().post(format!("{}/v1/transactions", venue.manifest.gateways[0]));
    let probe = probe.bearer_auth(&venue.manifest.keys[&1]).json(&json!({"txs": txs}));
    let is_too_large = async { while probe.try_clone().unwrap().send().await.unwrap().status() != 413 {} };
    tokio::time::timeout(venue::TIMEOUT, is_too_large).await.unwrap();

    join_all((10..).zip(start_all(&venue.manifest)).map(async |(account, client)| {
        let results = seqs(&client.ask(format!("submit - 3 {account}{}", " 1".repeat(COSTLY))).await);
        assert!(results.len() == COSTLY && results.is_sorted(), "{:?}", client.language);
        assert_eq!(client.ask(format!("balance {account}")).await, (FUNDS + COSTLY as u64).to_string());
    }))
    .await;

    // A dry run says why a rule would fail.
    venue.submit(&[json!({"op": "set_rule", "by": 0, "asset": 1, "rule": 1, "cost_max": 1})]);
    for answer in join_all(start_all(&venue.manifest).iter().map(|client| client.ask("try - 3 4 1"))).await {
        assert!(answer.starts_with("rule_failed ") && answer.contains("cost"), "{answer}");
    }
}

/// One client's payments to an account of its own, and what its feed has shown.
struct Payer {
    client: Driver,
    taker: u32,
    acknowledged: Vec<u64>,
    feed: Answers,
    heard_through: u64,
}

impl Payer {
    /// Makes payments, four at a time, and reads them back.
    async fn pay(&mut self, rounds: usize) {
        for _ in 0..rounds {
            let answers =
                join_all((0..4).map(|_| self.client.ask(format!("submit - 1 {} 1 1", self.taker)))).await;
            self.acknowledged.extend(answers.iter().flat_map(|answer| seqs(answer)));
            let balance = self.client.ask(format!("balance {}", self.taker)).await;
            assert_eq!(
                balance,
                (FUNDS + self.acknowledged.len() as u64).to_string(),
                "{:?}",
                self.client.language
            );
        }
    }

    /// Every transaction is this broker's business, so the feed must count without a gap or a repeat.
    async fn listen_through(&mut self, last: u64) {
        while self.heard_through < last {
            self.heard_through += 1;
            assert_eq!(self.feed.next().await, self.heard_through.to_string(), "{:?}", self.client.language);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_pays_once_and_its_feed_misses_nothing_while_gateways_are_paused_and_killed() {
    Language::all();
    let mut venue = Venue::start(3, true);
    let strangers = Manifest { ca: None, gateway_ca: None, ..venue.manifest.clone() };
    let strangers =
        Language::all().iter().map(|&it| Driver::start(it, &strangers, Duration::from_secs(2), true));
    let distrusted = tokio::spawn(join_all(strangers.map(async |it| it.ask("balance 1").await)));

    let payers = (10..).zip(start_all(&venue.manifest)).map(|(taker, client)| Payer {
        feed: client.send(format!("feed {}", SET_UP + 1)),
        client,
        taker,
        acknowledged: Vec::new(),
        heard_through: SET_UP,
    });
    let mut payers: Vec<_> = payers.collect();
    // Each gateway takes its turn, so whichever a client has chosen, it meets a pause. Then all but one die.
    for (action, gateway) in [("pause", 0), ("pause", 1), ("pause", 2), ("kill", 0), ("kill", 1)] {
        let gateway = format!("gateway-{gateway}").parse().unwrap();
        let fault = async {
            // By now payments are under way, unless the machine is very busy.
            tokio::time::sleep(Duration::from_millis(30)).await;
            if action == "pause" { venue.cluster.pause(gateway) } else { venue.cluster.kill(gateway) }
                .unwrap();
        };
        join_all(payers.iter_mut().map(|payer| payer.pay(1))).await;
        tokio::join!(join_all(payers.iter_mut().map(|payer| payer.pay(10))), fault);
        join_all(payers.iter_mut().map(|payer| payer.pay(1))).await;

        let mut all: Vec<_> = payers.iter().flat_map(|payer| payer.acknowledged.clone()).collect();
        all.sort_unstable();
        let last = SET_UP + all.len() as u64;
        assert!(all.iter().copied().eq(SET_UP + 1..=last), "each is applied once: {all:?}");
        join_all(payers.iter_mut().map(|payer| payer.listen_through(last))).await;
        if action == "pause" {
            venue.cluster.resume(gateway).unwrap();
        }
    }
    let answers = distrusted.await.unwrap();
    assert!(
        answers.iter().all(|answer| answer == "refused unavailable"),
        "without the authority: {answers:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn grpcs_own_retry_policy_pays_once_with_an_id_while_a_gateway_dies() {
    let Some(go) = programs::find_or_skip(&["go"], "gRPC's own retry policy") else { return };
    let mut venue = Venue::start(2, false);
    let victim = venue.manifest.nodes.iter().find(|node| node.name == "gateway-0").unwrap().pid.unwrap();
    let mut program = tokio::process::Command::new(go);
    program.current_dir(driver::CLIENTS).args([
        "-C",
        "go",
        "run",
        "../../tests/api-description/stock_retries.go",
    ]);
    program.args([&venue.manifest.keys[&1], &victim.to_string()]).args(&venue.manifest.gateways);
    let output = program.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(!venue.cluster.ended().is_empty(), "the gateway was not killed");

    let printed = String::from_utf8(output.stdout).unwrap();
    let (acknowledged, failed) = printed.trim().split_once(' ').unwrap();
    let [acknowledged, failed] = [acknowledged, failed].map(|count| count.parse::<u64>().unwrap());
    let gateways = venue.manifest.gateways[1..].to_vec();
    let reader = Driver::patient(Language::Rust, &Manifest { gateways, ..venue.manifest.clone() });
    // A payment of its own makes its query cover all the others.
    seqs(&reader.ask("submit - 1 3 1").await);
    let paid = reader.ask("balance 2").await.parse::<u64>().unwrap() - FUNDS;
    assert!(
        (acknowledged..=acknowledged + failed).contains(&paid),
        "{paid} paid, {acknowledged} told so, {failed} not"
    );
}

#[test]
fn the_go_client_passes_its_own_tests() {
    let Some(go) = programs::find_or_skip(&["go"], "the Go client") else { return };
    let mut tests = std::process::Command::new(go);
    let output = tests.current_dir(driver::CLIENTS).args(["-C", "go", "test", "."]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
