//! A rule turns slow where nothing can be struck. Only so many of a broker's calls must then wait in the log.

use std::time::Duration;

use base64::{Engine, prelude::BASE64_STANDARD};
use keelhaul_node::{LocalCluster, Options};
use serde_json::json;
use tempfile::TempDir;

use crate::{broker::Connection, node, start, until, upgraded::submit};

/// Far from the accounts, assets and rules of the kept venue.
const BASE: u32 = 7_000_000;
const CALLS_MAX: f64 = 2_048.0;
/// It returns at once for a quantity of 1, and otherwise runs until its `cost_max`.
const RULE: &str = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
    (if (i64.ne (local.get 4) (i64.const 1)) (then
        (loop (local.set 0 (i64.div_u (i64.const -1) (i64.or (local.get 0) (i64.const 1)))) (br 0))))
    (i64.const 0)))"#;

/// Broker 1 earns a low price, and then floods a gateway with slow calls. Gives the most that waited in the log at once.
fn most_calls_waiting(mut cluster: LocalCluster, fails_resolver: bool) -> f64 {
    let manifest = cluster.manifest();
    let (connection, [cash, fund]) = (Connection::new(&manifest), [BASE, BASE + 1]);
    submit(
        &connection,
        &[
            json!({"op": "open_accounts", "first": BASE, "count": 2, "broker": 1}),
            json!({"op": "list_asset", "asset": cash, "symbol": "C", "kind": "cash"}),
            json!({"op": "list_asset", "asset": fund, "symbol": "F", "kind": "fund", "cash": cash, "issuer": BASE, "price": 1}),
            json!({"op": "issue", "asset": fund, "first": BASE, "amount": 1_000_000}),
            json!({"op": "install_rule", "rule": BASE, "wasm": BASE64_STANDARD.encode(wat::parse_str(RULE).unwrap())}),
            json!({"op": "set_rule", "asset": fund, "rule": BASE}),
        ],
    );
    let http = reqwest::Client::new();
    let mut stream_count = 0;
    let mut send = |amount: u64| {
        let call = json!({"op": "transfer", "from": BASE, "to": BASE + 1, "asset": fund, "amount": amount});
        stream_count += 1;
        let body = json!({"stream": format!("desk-{stream_count}"), "first": 1, "txs": vec![call; 256]});
        let request = http.post(format!("{}/v1/transactions", manifest.gateways[0])).json(&body);
        let request = request.bearer_auth(&manifest.keys[&1]).timeout(Duration::from_secs(60));
        connection.threads.spawn(async { request.send().await.is_ok_and(|it| it.status().is_success()) })
    };
    for _ in 0..8 {
        until("quick calls are taken", || connection.threads.block_on(send(1)).unwrap());
    }

    let mut resolvers = vec![node("resolver-0"), node("resolver-1")];
    let executed = connection.status().executed as f64;
    until("both are level", || {
        resolvers.iter().all(|&id| cluster.metric(id, "executed_seq") >= Some(executed))
    });
    let mut paused = resolvers.pop_if(|_| fails_resolver).inspect(|&id| cluster.pause(id).unwrap());
    let (mut flood, mut most) = (Vec::new(), 0.0_f64);
    until("a flood is answered, of which some reached the log", || {
        if flood.is_empty() {
            flood.extend((0..32).map(|_| send(2)));
        }
        flood.retain(|request| !request.is_finished());
        let [sequenced, executed, objections] =
            ["sequenced_seq", "executed_seq", "objections_total"].map(|name| {
                resolvers.iter().try_fold(0.0, |most, &id| Some(cluster.metric(id, name)?.max(most)))
            });
        most = sequenced.zip(executed).map_or(most, |(sequenced, executed)| most.max(sequenced - executed));
        if let Some(id) = paused.take_if(|_| objections > Some(0.0)) {
            cluster.kill(id).unwrap();
        }
        flood.is_empty() && (most > 0.0 || objections > Some(0.0))
    });
    most
}

#[test]
fn calls_in_the_log_are_bounded_if_a_resolver_dies_before_it_has_objected() {
    let dir = TempDir::new().unwrap();
    let most = most_calls_waiting(start(&dir, Options::default()), true);
    assert!(most <= CALLS_MAX, "{most}");
}
