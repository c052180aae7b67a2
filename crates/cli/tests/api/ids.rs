//! Requests with ids: each is applied once, whoever sends it, how often, and through which gateway.

use futures_util::future::join_all;
use keelhaul_clearing::{Packed, Transaction, json::Draft};
use keelhaul_client::rpc::{self, failure_of, keelhaul_client::KeelhaulClient};
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_protocol::{RequestId, Role, Timestamp, api::Code};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{Caller, Venue, assert_refused, replayed, transfer};

/// A new id, made so many seconds from now.
pub fn id_at(seconds: i64) -> String {
    RequestId::new(Timestamp::now().0.saturating_add_signed(seconds * 1_000), rand::random()).to_string()
}

impl Caller {
    pub async fn submit_with_id(&self, id: &str, txs: Value) -> Result<Value, crate::Refused> {
        self.post("/v1/transactions", json!({"id": id, "txs": txs})).await
    }

    pub async fn balance(&self, account: u32) -> Value {
        self.post("/v1/query", json!({"accounts": [account]})).await.unwrap()["accounts"][0]["balances"]["1"]
            .clone()
    }

    async fn submit_with_header(&self, key: &str, body: Value) -> Value {
        let request = self.http().post(format!("{}/v1/transactions", self.url)).bearer_auth(&self.key);
        request.header("Idempotency-Key", key).json(&body).send().await.unwrap().json().await.unwrap()
    }
}

#[tokio::test]
async fn an_id_is_applied_once_and_anything_else_is_explained() {
    let venue = Venue::funded().await;
    let (here, there, other) = (venue.broker(1, 0), venue.broker(1, 1), venue.broker(2, 0));
    let (id, txs) = (id_at(-55), json!([transfer(10, 20, 500), transfer(10, 20, 501)]));
    let results = json!({"results": [
        {"seq": "5", "status": "ok", "amount": "500"},
        {"seq": "6", "status": "insufficient_funds", "amount": "0"},
    ]});
    assert_eq!(here.submit_with_id(&id, txs.clone()).await.unwrap(), results);
    assert_eq!(there.submit_with_id(&id.to_uppercase(), txs.clone()).await.unwrap(), replayed(results));
    for txs in [json!([txs[0]]), json!([txs[0], txs[0]]), json!([txs[0], txs[1], txs[1]])] {
        assert_refused(there.submit_with_id(&id, txs).await, 409, "id_conflict");
    }

    let path = format!("/v1/requests/{id}");
    let log = here.get("/v1/log?from=5").await.unwrap();
    assert_eq!(there.get(&path).await.unwrap(), json!({"entries": log["entries"]}));
    assert_eq!(log["entries"][1]["id"], id);
    assert_eq!(venue.broker(0, 0).get("/v1/transactions/5").await.unwrap()["entry"]["id"], id);
    assert_eq!(other.get("/v1/transactions/5").await.unwrap()["entry"].get("id"), None);
    assert_refused(other.get(&path).await, 404, "not_found");
    let its_own = other.submit_with_id(&id, json!([transfer(20, 21, 1)])).await.unwrap();
    assert_eq!(its_own, json!({"results": [{"seq": "7", "status": "ok", "amount": "1"}]}));

    let (old, txs) = (id_at(-70), json!([transfer(11, 20, 1)]));
    assert_refused(here.submit_with_id(&old, txs.clone()).await, 410, "expired");
    assert_refused(here.get(&format!("/v1/requests/{old}")).await, 404, "not_found");
    let version_4 = "017f22e2-79b0-4cc3-98c4-dc0c0c07398f";
    for id in [&id_at(60), version_4, "order-17", ""] {
        assert_refused(here.submit_with_id(id, txs.clone()).await, 400, "malformed");
    }
    assert_refused(here.call(Method::GET, "/v1/requests/17", String::new()).await, 400, "malformed");
    let both = json!({"id": id_at(0), "stream": "desk", "first": 1, "txs": txs});
    assert_refused(here.post("/v1/transactions", both).await, 400, "malformed");
    assert_eq!(here.submit_with_id(&id_at(9), txs).await.unwrap()["results"][0]["seq"], "8");
}

#[tokio::test]
async fn the_header_is_as_good_as_the_field_over_http_and_grpc() {
    let venue = Venue::funded().await;
    let (broker, id) = (venue.broker(1, 0), id_at(0));
    let body = json!({"txs": [transfer(10, 11, 100)]});
    let results = broker.submit_with_header(&id, body.clone()).await;
    assert_eq!(results, json!({"results": [{"seq": "5", "status": "ok", "amount": "100"}]}));
    for key in [id.clone(), format!("\"{id}\"")] {
        assert_eq!(
            venue.broker(1, 1).submit_with_header(&key, body.clone()).await,
            replayed(results.clone())
        );
    }
    let differing = json!({"id": id_at(0), "txs": body["txs"]});
    let on_a_stream = json!({"stream": "desk", "first": 1, "txs": body["txs"]});
    for (key, body) in [(&id[..], differing), (&id, on_a_stream), ("order-17", body)] {
        assert_eq!(broker.submit_with_header(key, body).await["error"]["code"], "malformed");
    }

    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let request = |amount| {
        let operation =
            rpc::transaction::Operation::Transfer(rpc::Transfer { from: 10, to: 11, asset: 1, amount });
        let txs = vec![rpc::Transaction { by: None, operation: Some(operation), ..Default::default() }];
        let mut request = broker.grpc(rpc::SubmitRequest { txs, ..Default::default() });
        request.metadata_mut().insert("idempotency-key", id.parse().unwrap());
        request
    };
    let reply = client.submit(request(100)).await.unwrap().into_inner();
    assert!(reply.replayed && reply.results[0].seq == 5);
    assert_eq!(failure_of(&client.submit(request(101)).await.unwrap_err()).unwrap().code, Code::IdConflict);
    let found = client.get_request(broker.grpc(rpc::RequestLookup { id: id.clone() })).await.unwrap();
    assert_eq!(found.into_inner().entries[0].id, Some(id));
    assert_eq!(broker.balance(10).await, "900");
}

#[tokio::test]
async fn two_copies_at_two_gateways_at_once_are_applied_once_and_both_get_the_results() {
    let venue = Venue::funded().await;
    let pair = async |id: String| {
        let send =
            async |gateway| venue.broker(1, gateway).submit_with_id(&id, json!([transfer(10, 11, 1)])).await;
        let (one, other) = tokio::join!(send(0), send(1));
        let (one, other) = (one.unwrap(), other.unwrap());
        assert_eq!(one["results"], other["results"]);
        assert!(one["replayed"] == true || other["replayed"] == true);
    };
    join_all((0..50).map(|_| pair(id_at(0)))).await;
    assert_eq!(venue.broker(1, 0).balance(10).await, "950");
}

fn payment(from: u32, amount: u64) -> Packed<Transaction> {
    let draft: Draft = serde_json::from_str(&transfer(from, 11, amount).to_string()).unwrap();
    [draft.unchecked(Some(keelhaul_clearing::BrokerId(1))).unwrap()].iter().collect()
}

fn client(venue: &Venue, gateways: std::ops::Range<usize>) -> Client {
    let key = venue.manifest.keys[&1].clone();
    Client::new(Options {
        key,
        gateways: venue.manifest.gateways[gateways].into(),
        on_refusal: OnRefusal::Retry,
        timeout: crate::TIMEOUT,
        ..Options::of(&venue.manifest)
    })
    .unwrap()
}

#[tokio::test]
async fn two_replicas_both_pay_with_ids_and_can_tell_if_they_share_a_stream() {
    let venue = Venue::funded().await;
    // A client that sends a request through two gateways cannot tell whose copy came first.
    let replicas = [0, 1].map(|gateway| client(&venue, gateway..gateway + 1));
    for replica in &replicas {
        assert!(!replica.submit(payment(10, 500)).await.unwrap().replayed);
    }
    assert_eq!(venue.broker(1, 0).balance(11).await, "2000");

    let [first, second] = replicas.each_ref().map(|replica| replica.stream("desk", 1));
    let (told, told_too) =
        (first.submit(payment(12, 500)).await.unwrap(), second.submit(payment(12, 500)).await.unwrap());
    assert!(!told.replayed && told_too.replayed && told.outcomes == told_too.outcomes);
    assert_eq!(venue.broker(1, 0).balance(11).await, "2500");
}

#[tokio::test(flavor = "multi_thread")]
async fn sixteen_threads_share_a_client_while_each_gateway_is_killed() {
    let mut venue = Venue::funded().await;
    let issue = json!([{"op": "issue", "asset": 1, "first": 10, "amount": 100_000}]);
    venue.broker(0, 0).submit_with_id(&id_at(0), issue).await.unwrap();
    let (client, runtime) = (client(&venue, 0..2), tokio::runtime::Handle::current());
    let pay = |_| {
        let (client, runtime) = (client.clone(), runtime.clone());
        std::thread::spawn(move || {
            (0..250).for_each(|_| drop(runtime.block_on(client.submit(payment(10, 1))).unwrap()))
        })
    };
    let threads: Vec<_> = (0..16).map(pay).collect();
    for (gateway, reached) in [("gateway-0", 500), ("gateway-1", 2_000)] {
        crate::until(async || (client.seen().0 > reached).then_some(())).await;
        venue.cluster.restart(gateway.parse().unwrap()).unwrap();
    }
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    let paid = client.query(&[keelhaul_clearing::AccountId(11)]).await.unwrap();
    assert_eq!((paid.seq, paid.accounts[0].balances[&1]), (4_005, 5_000));
}

/// A stock policy sends a call again whenever its status is `UNAVAILABLE`, which a broken connection is too.
#[tokio::test]
async fn a_stock_retry_policy_pays_once_though_the_gateway_dies_with_the_answer() {
    let mut venue = Venue::funded().await;
    let (doomed, other) = (venue.broker(1, 0), venue.broker(1, 1));
    doomed.balance(10).await;
    let request = rpc::SubmitRequest {
        id: Some(id_at(0)),
        packed: payment(10, 500).bytes().clone(),
        ..Default::default()
    };
    // The call is never polled again once it is on its way, so its answer dies with the gateway.
    let mut client = KeelhaulClient::connect(doomed.url.clone()).await.unwrap();
    let mut first = Box::pin(client.submit(doomed.grpc(request.clone())));
    assert!(futures_util::poll!(&mut first).is_pending());
    crate::until(async || (other.balance(10).await == "500").then_some(())).await;
    venue.cluster.kill("gateway-0".parse().unwrap()).unwrap();
    drop(first);
    let mut client = KeelhaulClient::connect(other.url.clone()).await.unwrap();
    let reply =
        crate::until(async || client.submit(other.grpc(request.clone())).await.ok()).await.into_inner();
    assert!(reply.replayed && reply.packed[0].first == 5);
    assert_eq!(other.balance(10).await, "500");
}

#[tokio::test]
async fn one_id_from_a_fast_clock_shuts_out_no_other() {
    let venue = Venue::funded().await;
    let (broker, client) = (venue.broker(1, 0), client(&venue, 0..2));
    assert_refused(broker.submit_with_id(&id_at(240), json!([transfer(10, 11, 1)])).await, 400, "malformed");
    broker.submit_with_id(&id_at(9), json!([transfer(10, 11, 1)])).await.unwrap();
    // Each order has its own id, and none of them is turned away.
    let ids: Vec<_> = (0..20_000).map(|_| keelhaul_client::new_id()).collect();
    let results = join_all(ids.iter().map(|&id| client.submit_with_id(id, payment(12, 1)))).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(client.request_entries(ids[0]).await.unwrap()[0].seq, results[0].as_ref().unwrap()[0].0.0);
    assert_eq!(client.seen().0, 20_005);
}

#[tokio::test]
async fn an_old_id_is_answered_from_the_store_after_a_restart_and_after_a_recovery() {
    let mut venue = Venue::funded().await;
    let (mut broker, txs) = (venue.broker(1, 0), json!([transfer(10, 20, 500), transfer(10, 20, 501)]));
    let (id, unused) = (id_at(-55), id_at(-55));
    let results = broker.submit_with_id(&id, txs.clone()).await.unwrap()["results"].clone();
    let piece = json!({"id": id_at(-55), "take": 1, "txs": txs});
    let of_piece = broker.post("/v1/transactions", piece.clone()).await.unwrap();
    crate::until(async || {
        // A read moves the log's time on.
        broker.balance(10).await;
        let status = venue.broker(0, 0).get("/v1/status").await.unwrap();
        let mut resolvers = status["nodes"].as_array()?.iter().filter(|node| node["role"] == "resolver");
        let is_old = Timestamp::now().0 > id.parse::<RequestId>().unwrap().made_at_ms() + 66_000;
        (is_old && status["stored"] == "7" && resolvers.all(|node| node["metrics"]["live_ids"] == 0.0))
            .then_some(())
    })
    .await;
    for is_disaster in [false, true] {
        let recover = |program: &std::path::Path, dir: &std::path::Path| {
            if is_disaster {
                for node in venue
                    .manifest
                    .nodes
                    .iter()
                    .filter(|node| [Role::Archive, Role::Sequencer].contains(&node.role))
                {
                    std::fs::remove_dir_all(&node.data_dir)?;
                }
                let mut command = std::process::Command::new(program);
                let output =
                    command.args(["recover", "--confirm", "--take-over", "--dir"]).arg(dir).output()?;
                assert!(output.status.success(), "{output:?}");
            }
            Ok(())
        };
        venue.cluster.stop_for(recover).unwrap();
        venue.cluster.wait_until_ready(&venue.cluster.nodes()).unwrap();
        if is_disaster {
            let refusal = assert_refused(broker.submit_with_id(&id, txs.clone()).await, 409, "recovered");
            let (generation, manifest) =
                (json!({"generation": refusal["generation"]}), venue.cluster.manifest());
            let operator = Caller { key: manifest.keys[&0].clone(), ..venue.broker(0, 0) };
            operator.post("/v1/keys/approve", generation.clone()).await.unwrap();
            let renewed = broker.post("/v1/keys/renew", generation).await;
            broker.key = renewed.unwrap()["key"].as_str().unwrap().to_owned();
        }
        assert_eq!(
            broker.submit_with_id(&id, txs.clone()).await.unwrap(),
            replayed(json!({"results": results}))
        );
        assert_refused(broker.submit_with_id(&id, json!([txs[0]])).await, 409, "id_conflict");
        assert_refused(broker.submit_with_id(&unused, txs.clone()).await, 410, "expired");
        assert_eq!(broker.post("/v1/transactions", piece.clone()).await.unwrap(), replayed(of_piece.clone()));
        let whole = broker.submit_with_id(piece["id"].as_str().unwrap(), txs.clone()).await;
        assert_eq!(assert_refused(whole, 409, "id_conflict")["fits"], 1);
        let other_tail = json!({"id": piece["id"], "take": 1, "txs": [txs[0], txs[0]]});
        assert_refused(broker.post("/v1/transactions", other_tail).await, 409, "id_conflict");
        assert_eq!(broker.get(&format!("/v1/requests/{id}")).await.unwrap()["entries"][1]["seq"], "6");
    }
}

#[tokio::test]
async fn a_recent_repeat_needs_no_archive_and_an_old_id_is_then_unavailable() {
    let mut venue = Venue::funded().await;
    let (id, txs) = (id_at(0), json!([transfer(10, 20, 500)]));
    let results = venue.broker(1, 0).submit_with_id(&id, txs.clone()).await.unwrap();
    let on_a_stream = venue.broker(1, 0).submit("desk", 1, txs.clone()).await.unwrap();
    let archives = venue.cluster.nodes().into_iter().filter(|node| node.role == Role::Archive);
    archives.for_each(|archive| venue.cluster.kill(archive).unwrap());
    let there = venue.broker(1, 1);
    assert_eq!(there.submit_with_id(&id, txs.clone()).await.unwrap(), replayed(results));
    assert_eq!(there.submit("desk", 1, txs.clone()).await.unwrap(), replayed(on_a_stream));
    let old = json!({"id": id_at(-600), "txs": txs}).to_string();
    assert_refused(there.call_once(Method::POST, "/v1/transactions", old).await, 503, "unavailable");
}

#[tokio::test]
async fn a_call_of_several_requests_refuses_an_idempotency_key() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let (mut each, mut session) = (
        broker.grpc(rpc::SubmitEachRequest::default()),
        broker.grpc(futures_util::stream::empty::<rpc::Submissions>()),
    );
    for metadata in [each.metadata_mut(), session.metadata_mut()] {
        metadata.insert("idempotency-key", id_at(0).parse().unwrap());
    }
    for status in [client.submit_each(each).await.unwrap_err(), client.session(session).await.unwrap_err()] {
        assert_eq!(failure_of(&status).unwrap().code, Code::Malformed);
    }
}

#[tokio::test]
async fn an_applied_id_with_no_transactions_is_a_conflict() {
    let venue = Venue::funded().await;
    let (broker, id) = (venue.broker(1, 0), id_at(0));
    assert_eq!(broker.submit_with_id(&id, json!([])).await.unwrap()["results"], json!([]));
    broker.submit_with_id(&id, json!([transfer(10, 11, 1)])).await.unwrap();
    assert_refused(broker.submit_with_id(&id, json!([])).await, 409, "id_conflict");
}

#[tokio::test]
async fn an_old_id_beyond_the_feature_level_expires_adds_nothing_and_no_activation_lets_it_in() {
    let venue = Venue::funded().await;
    let (broker, old) = (venue.broker(1, 0), id_at(-120));
    let txs = json!([{"op": "order", "account": 10, "asset": 1, "units": 7}]);
    assert_refused(broker.submit_with_id(&id_at(0), txs.clone()).await, 400, "malformed");
    assert_refused(broker.submit_with_id(&old, txs.clone()).await, 410, "expired");
    let activation = json!([{"op": "set_feature_level", "level": 2}]);
    let answer = venue.broker(0, 0).submit_with_id(&id_at(0), activation).await.unwrap();
    assert_eq!(answer["results"][0]["seq"], "5", "nothing was sequenced in its place");
    assert_refused(broker.submit_with_id(&old, txs).await, 410, "expired");
}

#[tokio::test]
async fn an_old_id_expires_though_the_gateway_itself_refuses_its_request() {
    let venue = Venue::funded().await.at_level(2).await;
    let ranges = json!(vec![json!({"op": "fill_orders", "asset": 1, "first": 0, "count": 1_000}); 33]);
    let unknown_level = json!([{"op": "set_feature_level", "level": 99}]);
    // To close one id may close earlier ones, so each is younger than the last.
    for (age, txs, status, code) in [(200, ranges, 413, "too_large"), (100, unknown_level, 403, "forbidden")]
    {
        assert_refused(venue.broker(0, 0).submit_with_id(&id_at(0), txs.clone()).await, status, code);
        assert_refused(venue.broker(0, 0).submit_with_id(&id_at(-age), txs).await, 410, "expired");
    }
}

#[tokio::test]
async fn a_repeat_that_asks_for_more_legs_than_an_answer_holds_gets_its_results() {
    let venue = Venue::funded().await;
    let (caller, id) = (venue.broker(0, 0), id_at(0));
    let open = json!([{"op": "open_accounts", "first": 5_000, "count": 1_000, "broker": 2}]);
    caller.submit("accounts", 1, open).await.unwrap();
    let issue = json!({"op": "issue", "asset": 1, "first": 5_000, "count": 1_000, "amount": 1});
    let txs = Value::from(vec![issue; 1_200]);
    let first = caller.submit_with_id(&id, txs.clone()).await.unwrap();
    let repeat = caller.post("/v1/transactions", json!({"id": id, "txs": txs, "legs": true})).await.unwrap();
    assert!(repeat["results"] == first["results"] && repeat["warning"].as_str().unwrap().contains("legs"));
}
