//! A broker cannot move, read or learn of what is not its own.

use std::fs;

use keelhaul_clearing::{Seq, json::parse};
use keelhaul_client::{
    Client, Code, OnRefusal, Options,
    rpc::{AddKeyRequest, keelhaul_client::KeelhaulClient},
};
use keelhaul_manifest::Manifest;
use keelhaul_node::Config;
use reqwest::Method;
use serde_json::json;

use crate::{Caller, Refused, TIMEOUT, Venue, assert_refused, gateways::each_gateway_alone, transfer, until};

#[tokio::test]
async fn every_forbidden_access_is_refused() {
    try_every_forbidden_access(Venue::funded().await).await;
}

#[tokio::test]
async fn every_forbidden_access_is_refused_under_tls() {
    try_every_forbidden_access(Venue::start(true).fund().await).await;
}

#[tokio::test]
async fn a_seed_gives_the_same_key_with_the_same_expiry_and_another_on_other_terms() {
    let venue = Venue::empty();
    let add = async |gateway, read_only, valid_for_seconds| {
        let caller = venue.broker(0, gateway);
        let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
        let seed = vec![7; 24].into();
        let request =
            AddKeyRequest { auditor: None, broker: 1, read_only: Some(read_only), valid_for_seconds, seed };
        until(async || client.add_key(caller.grpc(request.clone())).await.ok()).await.into_inner()
    };
    let first = add(0, false, Some(3_600)).await;
    for (read_only, seconds) in [(true, Some(3_600)), (false, Some(7_200)), (false, None)] {
        let other = add(0, read_only, seconds).await;
        assert_ne!(other.key, first.key);
        assert_eq!((other.read_only, other.expires.is_some()), (read_only, seconds.is_some()));
    }
    assert_eq!(add(1, false, Some(3_600)).await, first);
}

#[tokio::test]
async fn an_idempotency_key_gives_the_same_key_at_any_gateway_but_only_to_the_same_caller() {
    let venue = Venue::empty();
    let add = async |caller: &Caller, id: &str| {
        let request = caller.http().post(format!("{}/v1/keys", caller.url)).bearer_auth(&caller.key);
        let request = request.header("Idempotency-Key", id).json(&json!({"broker": 300}));
        let made = until(async || request.try_clone()?.send().await.ok()?.error_for_status().ok()).await;
        made.json::<serde_json::Value>().await.unwrap()
    };
    let (near, far) = (venue.broker(0, 0), venue.broker(0, 1));
    let key = near.post("/v1/keys", json!({"broker": 0})).await.unwrap()["key"].as_str().unwrap().to_owned();
    let first = add(&near, "desk").await;
    assert_eq!(add(&far, "desk").await, first);
    assert_ne!(add(&near, "office").await, first);
    assert_ne!(add(&Caller { key, ..far }, "desk").await, first);
    let listed = near.get("/v1/keys").await.unwrap();
    assert_eq!(listed["keys"].as_array().unwrap().iter().filter(|key| key["broker"] == 300).count(), 3);
}

#[tokio::test]
async fn a_repeat_gives_no_key_that_has_been_revoked_since() {
    let venue = Venue::empty();
    let add = async |gateway| {
        let caller = venue.broker(0, gateway);
        let request = caller.http().post(format!("{}/v1/keys", caller.url)).bearer_auth(&caller.key);
        let request = request.header("Idempotency-Key", "desk").json(&json!({"broker": 300}));
        let is_lasting = |answer: &reqwest::Response| ![429, 503, 504].contains(&answer.status().as_u16());
        let answer = until(async || request.try_clone()?.send().await.ok().filter(is_lasting)).await;
        answer.json::<serde_json::Value>().await.unwrap()
    };
    let path = format!("/v1/keys/{}", add(0).await["id"].as_str().unwrap());
    // A revocation that had to be repeated finds no key.
    let revoked = venue.broker(0, 0).call(reqwest::Method::DELETE, &path, String::new()).await;
    assert!(matches!(revoked, Ok(_) | Err(crate::Refused(404, ..))), "{revoked:?}");
    for gateway in [0, 1] {
        assert_eq!(add(gateway).await["error"]["code"], "id_conflict");
    }
}

async fn try_every_forbidden_access(mut venue: Venue) {
    let (one, two) = (venue.broker(1, 0), venue.broker(2, 1));
    two.submit("desk", 1, json!([transfer(20, 21, 5), transfer(20, 10, 5)])).await.unwrap();
    a_broker_sees_only_its_own(&one).await;
    a_broker_acts_only_as_itself(&one).await;
    for manifest in each_gateway_alone(&venue.manifest) {
        grpc_is_guarded_too(&manifest).await;
    }
    an_api_key_means_nothing_to_the_base_ledger(&venue).await;
    a_revoked_key_stays_revoked(&mut venue).await;
    no_secret_is_logged(&venue);
}

async fn an_api_key_means_nothing_to_the_base_ledger(venue: &Venue) {
    let operator = venue.broker(0, 0);
    let rewrite = async |token: &str| {
        let request = operator.http().post(format!("{}/v1/rewrite", venue.manifest.ledgers[0]));
        let answer = request.bearer_auth(token).json(&json!({"depth": 1, "replace": false})).send();
        Some(answer.await.unwrap().status().as_u16()).filter(|&status| status != 503)
    };
    assert_eq!(until(async || rewrite(&operator.key).await).await, 403);
    assert_eq!(until(async || rewrite(venue.cluster.ledger_token()).await).await, 200);
}

fn no_secret_is_logged(venue: &Venue) {
    for id in venue.cluster.nodes() {
        let config = Config::read(&venue.dir.path().join(format!("config/{id}.toml"))).unwrap();
        let log = fs::read_to_string(venue.cluster.log_path(id)).unwrap();
        let mut secrets = venue
            .manifest
            .keys
            .values()
            .map(String::as_str)
            .chain([venue.cluster.ledger_token(), &config.secret]);
        assert!(!log.is_empty() && !log.contains("PRIVATE KEY"), "{id}");
        assert!(secrets.all(|secret| !log.contains(secret)), "{id}");
    }
}

async fn a_broker_sees_only_its_own(one: &Caller) {
    let log = one.get("/v1/log").await.unwrap();
    let seqs: Vec<_> = log["entries"].as_array().unwrap().iter().map(|entry| &entry["seq"]).collect();
    assert_eq!(seqs, ["1", "3", "4", "6"]);
    assert_refused(one.get("/v1/transactions/5").await, 404, "not_found");
    assert_refused(one.get("/v1/proof?account=20&asset=1").await, 403, "forbidden");
    let refusal = async |account: u32| {
        let error =
            assert_refused(one.post("/v1/query", json!({"accounts": [10, account]})).await, 403, "forbidden");
        error.to_string().replace(&account.to_string(), "N")
    };
    assert_eq!(refusal(20).await, refusal(777).await, "another's account looks like none");
    assert_eq!(one.get("/v1/status").await.unwrap()["hottest"], json!([]));
}

async fn a_broker_acts_only_as_itself(one: &Caller) {
    let mut forged = transfer(20, 10, 5);
    forged["by"] = json!(2);
    assert_refused(one.submit("desk", 1, json!([forged])).await, 403, "forbidden");
    assert_eq!(one.get("/v1/streams/desk").await.unwrap()["next"], 1, "the other's stream is another");
    let taken = one.submit("desk", 1, json!([transfer(20, 10, 5)])).await.unwrap();
    assert_eq!(taken["results"][0]["status"], "not_permitted");
    assert_refused(one.get("/v1/keys").await, 403, "forbidden");
    assert_refused(one.post("/v1/keys", json!({"broker": 0})).await, 403, "forbidden");
    assert_refused(one.call(Method::DELETE, "/v1/keys/00", String::new()).await, 403, "forbidden");
    let stranger = Caller { key: "guess".to_owned(), ..one.clone() };
    assert_refused(stranger.get("/v1/status").await, 401, "unauthenticated");
}

async fn grpc_is_guarded_too(manifest: &Manifest) {
    let options = Options { timeout: TIMEOUT, on_refusal: OnRefusal::Retry, ..Options::of(manifest) };
    let client = Client::new(options.clone()).unwrap();
    let as_venue = parse(transfer(20, 10, 5).to_string().as_bytes(), Some(Default::default())).unwrap();
    let submit = async |client: Client| client.submit([&as_venue].into_iter().collect()).await;
    let broker = client.with_key(&manifest.keys[&1]);
    assert_eq!(broker.balances(Seq(0)).await.unwrap_err().code, Code::Forbidden);
    assert_eq!(submit(broker).await.unwrap_err().code, Code::Forbidden);
    assert_eq!(submit(client.with_key("guess")).await.unwrap_err().code, Code::Unauthenticated);
    let stranger = Client::new(Options { key: "guess".to_owned(), ..options }).unwrap();
    assert_eq!(submit(stranger).await.unwrap_err().code, Code::Unauthenticated);
}

async fn a_revoked_key_stays_revoked(venue: &mut Venue) {
    let (operator, old) = (venue.broker(0, 0), venue.broker(1, 1));
    let keys = operator.get("/v1/keys").await.unwrap();
    let revoke = async |place: usize| {
        let path = format!("/v1/keys/{}", keys["keys"][place]["id"].as_str().unwrap());
        operator.call(Method::DELETE, &path, String::new()).await
    };
    assert_refused(revoke(0).await, 403, "forbidden");
    let added = operator.post("/v1/keys", json!({"broker": 1})).await.unwrap();
    let new = Caller { key: added["key"].as_str().unwrap().to_owned(), ..old.clone() };
    revoke(1).await.unwrap();
    until(async || matches!(old.get("/v1/status").await, Err(Refused(401, ..))).then_some(())).await;

    let gateway = "gateway-1".parse().unwrap();
    venue.cluster.restart(gateway).unwrap();
    until(async || old.http().get(format!("{}/health", old.url)).send().await.ok()).await;
    assert_refused(old.get("/v1/status").await, 401, "unauthenticated");
    new.post("/v1/query", json!({"accounts": [10]})).await.unwrap();
}

#[tokio::test]
async fn a_key_can_be_read_only_and_can_expire() {
    let venue = Venue::empty();
    let operator = venue.broker(0, 0);
    let add = async |terms| {
        let added = operator.post("/v1/keys", terms).await.unwrap();
        Caller { key: added["key"].as_str().unwrap().to_owned(), ..operator.clone() }
    };
    let submission = json!({"txs": [{"op": "set_date_limit", "days": 5}]});

    let reader = add(json!({"broker": 0, "read_only": true})).await;
    reader.get("/v1/keys").await.unwrap();
    assert_refused(reader.post("/v1/transactions", submission.clone()).await, 403, "forbidden");
    assert_refused(reader.post("/v1/keys", json!({"broker": 0})).await, 403, "forbidden");

    add(json!({"broker": 0, "valid_for_seconds": 3600}))
        .await
        .post("/v1/transactions", submission)
        .await
        .unwrap();
    let fleeting = add(json!({"broker": 0, "valid_for_seconds": 1})).await;
    until(async || matches!(fleeting.get("/v1/status").await, Err(Refused(401, ..))).then_some(())).await;

    // None of those three can take the place of the venue's last lasting key.
    let first = hex::encode(keelhaul_protocol::keys::KeyProof::of(&operator.key).key_id());
    assert_refused(
        operator.call(Method::DELETE, &format!("/v1/keys/{first}"), String::new()).await,
        403,
        "forbidden",
    );
}

/// Each of two keys revokes itself, or the other, at a gateway of its own and at the same moment.
#[tokio::test]
async fn two_revocations_at_once_leave_the_venue_a_key() {
    let venue = Venue::empty();
    let mut survivor = venue.broker(0, 0).key;
    for round in 0..4 {
        let at = |gateway, key: &str| Caller { key: key.to_owned(), ..venue.broker(0, gateway) };
        let added = at(0, &survivor).post("/v1/keys", json!({"broker": 0})).await.unwrap();
        let keys = [survivor, added["key"].as_str().unwrap().to_owned()];
        until(async || at(1, &keys[1]).get("/v1/keys").await.ok()).await;
        let revoke = async |caller: usize| {
            let target = &keys[(caller + round) % 2];
            let path =
                format!("/v1/keys/{}", hex::encode(keelhaul_protocol::keys::KeyProof::of(target).key_id()));
            at(caller, &keys[caller]).call_once(Method::DELETE, &path, String::new()).await
        };
        let (first, second) = tokio::join!(revoke(0), revoke(1));
        assert!(first.is_err() || second.is_err(), "both were revoked in round {round}");
        let mut working = Vec::new();
        for key in keys {
            // Listing the keys brings the gateway up to date, so only the second answer counts.
            _ = at(0, &key).get("/v1/keys").await;
            if at(0, &key).get("/v1/keys").await.is_ok() {
                working.push(key);
            }
        }
        survivor = working.pop().expect("the venue has a key left");
    }
}
