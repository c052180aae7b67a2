//! Every read of the API, over HTTP and gRPC, where it must say nothing false and show nothing.

use std::{collections::BTreeMap, path::Path};

use ::keelhaul_client::rpc::{keelhaul_client::KeelhaulClient, *};
use futures_util::{FutureExt, future::join_all};
use keelhaul_node::{Cut, Faults, LocalCluster, Options};
use keelhaul_protocol::{NodeId, RequestId, Role, Timestamp, mirror::Publish};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Caller, PROGRAM, Venue, assert_refused, transfer, until};

const ACCOUNT: u32 = 40;
const ASSET: u32 = 3;
const DAY: &str = "2027-01-04";
const SECRET_AMOUNT: u64 = 777_777_777;
/// These calls change something.
const NOT_WALKED: &str = "Submit SubmitEach Session AddKey RevokeKey RenewKey ApproveKeys";

#[derive(Debug, PartialEq)]
enum Answer {
    Shown(String),
    /// It is not there, not the caller's, malformed or yet to come.
    Denied(String),
    Unauthenticated,
    Unsure,
}

/// What the reads ask about, all of which broker 1 may see.
struct News {
    id: String,
    seq: u64,
    batch: u64,
}

/// It publishes no bodies, and broker 2 is the agent of the fund 2.
async fn private_venue() -> Venue {
    let dir = TempDir::new().unwrap();
    let counts = [(Role::Executor, 1)].into();
    let options = Options {
        counts,
        mirrors: Some(3),
        slot_ms: Some(600),
        publish: Publish::Never.into(),
        ..Options::default()
    };
    let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), options).unwrap();
    let venue = Venue { manifest: cluster.manifest(), cluster, dir }.fund().await;
    let txs = json!([{"op": "set_feature_level", "level": 2}, {"op": "set_date", "date": DAY}, fund(2)]);
    venue.broker(0, 0).submit("set-up", 5, txs).await.unwrap();
    assert_eq!(venue.broker(2, 1).get("/v1/assets/2/holders?at=7").await.unwrap()["all_brokers"], true);
    venue
}

fn deafen_second_gateway(venue: &mut Venue, roles: &[Role]) {
    let to = NodeId { role: Role::Gateway, index: 1 };
    let unheard = venue.cluster.nodes().into_iter().filter(|&node| roles.contains(&node.role) && node != to);
    let cuts = unheard.map(|from| Cut { from, to }).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
}

fn fund(asset: u32) -> Value {
    json!({"op": "list_asset", "asset": asset, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 20, "price": 1_000_000})
}

async fn make_news(venue: &Venue) -> News {
    let (operator, one) = (venue.broker(0, 0), venue.broker(1, 0));
    let txs = json!([
        {"op": "open_accounts", "first": ACCOUNT, "broker": 1},
        fund(ASSET),
        {"op": "issue", "asset": ASSET, "first": ACCOUNT, "amount": SECRET_AMOUNT},
        {"op": "issue", "asset": ASSET, "first": 11, "amount": 1},
        {"op": "set_frozen", "account": 20, "frozen": true},
        {"op": "set_date", "date": "2027-01-05"},
    ]);
    operator.submit("news", 1, txs).await.unwrap();
    let instruct = json!({"op": "instruct", "seller": ACCOUNT, "buyer": 10, "ref": 1, "asset": ASSET,
                          "quantity": SECRET_AMOUNT, "settle_date": "2027-02-01"});
    one.submit("desk", 1, json!([instruct])).await.unwrap();
    let id = RequestId::new(Timestamp::now().0, 1).to_string();
    let mut body = json!({"id": id, "txs": [transfer(10, ACCOUNT, SECRET_AMOUNT)]});
    body["txs"][0]["reference"] = "1".into();
    let answer = one.post("/v1/transactions", body).await.unwrap();
    let seq = answer["results"][0]["seq"].as_str().unwrap().parse().unwrap();
    let batch = until(async || {
        let found = one.get(&format!("/v1/transactions/{seq}")).await.unwrap();
        let is_anchored = found["stage"] != "executed" && found["stage"] != "unknown";
        found["batch"].to_string().trim_matches('"').parse().ok().filter(|_| is_anchored)
    })
    .await;
    News { id, seq, batch }
}

async fn over_http(caller: &Caller, template: &str, news: &News) -> Answer {
    let fill = |part: &str| match part {
        "{account}" | "{seller}" => ACCOUNT.to_string(),
        "{asset}" => ASSET.to_string(),
        "{seq}" => news.seq.to_string(),
        "{id}" => news.id.clone(),
        "{name}" => "desk".into(),
        "{buyer}" => "10".into(),
        "{batch}" | "{number}" if !template.contains("streams") => news.batch.to_string(),
        "{number}" | "{reference}" | "{hash}" => "1".into(),
        "proof" => format!("proof?account={ACCOUNT}&asset={ASSET}"),
        "positions" | "holders" | "accounts" if template.ends_with(part) => format!("{part}?date={DAY}"),
        _ if part.starts_with('{') => panic!("{template} needs a value for {part}"),
        _ => part.into(),
    };
    let url = caller.url.clone() + &Vec::from_iter(template.split('/').map(fill)).join("/");
    let request = || match template {
        "/v1/query" => caller.http().post(&url).json(&json!({"accounts": [ACCOUNT], "min_seq": 0})),
        "/v1/transactions" => {
            caller.http().post(&url).json(&json!({"dry_run": true, "txs": [transfer(ACCOUNT, 10, 1)]}))
        }
        _ => caller.http().get(&url).header("Keelhaul-Allow-Stale", "true"),
    };
    let send = async || request().bearer_auth(&caller.key).send().await.unwrap();
    let mut response = until(async || Some(send().await).filter(|it| it.status() != 429)).await;
    let status = response.status().as_u16();
    let body = match template {
        "/v1/feed" => response.chunk().await.unwrap().unwrap_or_default(),
        _ => response.bytes().await.unwrap(),
    };
    let text = String::from_utf8_lossy(&body).into_owned();
    match status {
        200 => Answer::Shown(text),
        401 => Answer::Unauthenticated,
        503 if !text.contains("\"next\"") => Answer::Unsure,
        _ => Answer::Denied(text),
    }
}

/// The answer to each read of the OpenAPI description and of the protobuf description.
async fn walk(caller: &Caller, news: &News) -> BTreeMap<String, Answer> {
    let client = &KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    let description = caller.get("/openapi.json").await.unwrap();
    let is_read = |(path, it): &(&String, &Value)| {
        !it["get"].is_null() || ["/v1/query", "/v1/transactions"].contains(&path.as_str())
    };
    let paths = description["paths"].as_object().unwrap().iter().filter(is_read);
    let mut calls =
        Vec::from_iter(paths.map(|(path, _)| (path.clone(), over_http(caller, path, news).boxed_local())));
    macro_rules! over_grpc {
        ($($method:ident $request:ident { $($field:ident: $value:expr),* })*) => {$(
            let call = until(async move || {
                #[allow(clippy::needless_update, reason = "some requests have more fields")]
                let request = $request { $($field: $value,)* ..Default::default() };
                let status = match client.clone().$method(caller.grpc(request)).await {
                    Ok(reply) => return Some(Answer::Shown(format!("{:?}", reply.get_ref()))),
                    Err(status) => status,
                };
                match status.code() {
                    tonic::Code::ResourceExhausted => None,
                    tonic::Code::Unauthenticated => Some(Answer::Unauthenticated),
                    tonic::Code::Unavailable if !status.metadata().contains_key("keelhaul-next") => Some(Answer::Unsure),
                    _ => Some(Answer::Denied(status.message().into())),
                }
            });
            calls.push((stringify!($method).replace('_', ""), call.boxed_local()));
        )*};
    }
    over_grpc! {
        query QueryRequest { accounts: vec![ACCOUNT], min_seq: Some(0) }
        get_stream StreamRequest { name: "desk".into() }
        get_log LogRequest {}
        get_stream_entry ReferenceRequest { stream: "desk".into(), number: 1 }
        get_request RequestLookup { id: news.id.clone() }
        find_reference ReferenceLookup { reference: "1".into() }
        feed FeedRequest {}
        get_statement StatementRequest { account: ACCOUNT, to: Some(7) }
        get_account AccountRequest { account: ACCOUNT }
        get_asset AssetRequest { asset: ASSET }
        list_assets AssetsRequest {}
        list_positions PositionsRequest { date: Some(DAY.into()) }
        list_holders HoldersRequest { asset: ASSET, at: Some(7) }
        list_accounts AccountsRequest { date: Some(DAY.into()) }
        list_instructions InstructionsRequest {}
        get_instruction InstructionRequest { seller: ACCOUNT, buyer: 10, r#ref: 1 }
        summarize_instructions InstructionSummaryRequest {}
        get_instruction_history InstructionHistoryRequest { seller: ACCOUNT, buyer: 10, r#ref: 1 }
        list_reservations AccountItemsRequest { account: ACCOUNT }
        list_orders AccountItemsRequest { account: ACCOUNT }
        get_status StatusRequest {}
        get_transaction TransactionRequest { seq: news.seq }
        get_batch BatchRequest { number: news.batch }
        get_proof ProofRequest { account: ACCOUNT, asset: ASSET }
        get_state StateRequest {}
        list_keys ListKeysRequest {}
    }
    let (names, calls): (Vec<_>, Vec<_>) = calls.into_iter().unzip();
    let lines = include_str!("../../../sdk/api-types/proto/keelhaul.proto").lines();
    for method in lines.filter_map(|line| line.trim().strip_prefix("rpc ")?.split('(').next()) {
        let is_exempt = NOT_WALKED.split_whitespace().any(|it| it == method);
        assert!(is_exempt || names.contains(&method.to_lowercase()), "{method} is not walked");
    }
    names.into_iter().zip(join_all(calls).await).collect()
}

#[tokio::test]
async fn on_the_small_side_of_a_partition_no_read_denies_what_the_other_side_has_done() {
    let mut venue = private_venue().await;
    venue.cut_off(|node| node.index == 1);
    let agent = venue.broker(2, 1);
    until(async || agent.call_once(Method::GET, "/v1/assets/1", String::new()).await.err()).await;
    let news = make_news(&venue).await;
    let mut answers = walk(&venue.broker(1, 1), &news).await;
    answers.retain(|_, answer| match answer {
        Answer::Denied(text) => !text.contains("only the venue may do this"),
        Answer::Unauthenticated => true,
        Answer::Shown(_) | Answer::Unsure => false,
    });
    assert_eq!(answers, BTreeMap::new());
    assert_refused(agent.call_once(Method::GET, "/v1/status", String::new()).await, 503, "unavailable");
    let mut plain = agent.grpc(StatusRequest {});
    plain.metadata_mut().remove("keelhaul-allow-stale");
    let answer = KeelhaulClient::connect(agent.url.clone()).await.unwrap().get_status(plain).await;
    assert_eq!(answer.unwrap_err().code(), tonic::Code::Unavailable);
    let own_view =
        agent.http().get(format!("{}/v1/status", agent.url)).header("Keelhaul-Allow-Stale", "true");
    let status: Value = own_view.bearer_auth(&agent.key).send().await.unwrap().json().await.unwrap();
    assert!(status["sequenced"].is_string() && status["executed"] == status["executed_at_least"]);
    assert!(status["executed_at_least"].is_string() && status["outage"].is_string());
    // Its issuer has been frozen on the other side.
    let register = agent.call_once(Method::GET, "/v1/assets/2/holders?at=7", String::new()).await;
    assert_refused(register, 503, "unavailable");
}

#[tokio::test]
async fn no_read_serves_a_revoked_key_at_a_gateway_that_hears_no_resolver() {
    assert_revoked_key_gets_nothing_without(&[Role::Resolver]).await;
}

#[tokio::test]
async fn no_read_serves_a_revoked_key_at_a_gateway_that_hears_no_resolver_and_no_gateway() {
    assert_revoked_key_gets_nothing_without(&[Role::Resolver, Role::Gateway]).await;
}

async fn assert_revoked_key_gets_nothing_without(roles: &[Role]) {
    let mut venue = private_venue().await;
    let operator = venue.broker(0, 0);
    let key = operator.post("/v1/keys", json!({"broker": 0})).await.unwrap();
    let thief = Caller { key: key["key"].as_str().unwrap().into(), ..venue.broker(0, 1) };
    thief.get("/v1/assets/1").await.unwrap();
    deafen_second_gateway(&mut venue, roles);
    until(async || thief.call_once(Method::GET, "/v1/assets/1", String::new()).await.err()).await;
    let path = format!("/v1/keys/{}", key["id"].as_str().unwrap());
    // A repeat confirms it with `not_found`.
    _ = operator.call(Method::DELETE, &path, String::new()).await;
    let mut answers = walk(&thief, &make_news(&venue).await).await;
    answers.retain(|_, answer| !matches!(answer, Answer::Unsure | Answer::Unauthenticated));
    assert_eq!(answers, BTreeMap::new());
}

#[tokio::test]
async fn no_read_shows_a_broker_the_business_of_another() {
    let venue = private_venue().await;
    let news = make_news(&venue).await;
    let names_broker_1 = |text: &str| text.contains(r#"broker=\"1\""#);
    let (one, mut account) = (venue.broker(1, 0), 100);
    until(async || {
        account += 1;
        let open = json!({"txs": [{"op": "open_accounts", "first": account, "broker": 1}]});
        venue.broker(0, 0).post("/v1/transactions", open).await.unwrap();
        one.post("/v1/transactions", json!({"txs": [transfer(11, account, 1)]})).await.unwrap();
        names_broker_1(&one.get("/v1/status").await.unwrap().to_string()).then_some(())
    })
    .await;
    let secrets_shown_to = async |broker| {
        let mut answers = walk(&venue.broker(broker, 0), &news).await;
        answers.retain(|_, answer| match answer {
            Answer::Shown(text) | Answer::Denied(text) => {
                let mut words = text.split(|it: char| !it.is_alphanumeric() && it != '.');
                names_broker_1(text) || words.any(|word| word.parse() == Ok(SECRET_AMOUNT))
            }
            Answer::Unauthenticated | Answer::Unsure => false,
        });
        answers
    };
    assert_eq!(secrets_shown_to(3).await, BTreeMap::new());
    let own = ["/v1/log", "/v1/positions", "getaccount", "getrequest", "findreference"];
    until(async || {
        Some(secrets_shown_to(1).await).filter(|shown| own.iter().all(|&it| shown.contains_key(it)))
    })
    .await;
}

#[tokio::test]
async fn the_metrics_name_a_broker_only_to_a_key_of_the_venues_and_refuse_nobody() {
    let venue = private_venue().await;
    let (operator, one) = (venue.broker(0, 0), venue.broker(1, 0));
    let add_key = async |body| operator.post("/v1/keys", body).await.unwrap();
    let [reader, revoked, auditor] = [
        add_key(json!({"broker": 0, "read_only": true})).await,
        add_key(json!({"broker": 0})).await,
        add_key(json!({"auditor": true})).await,
    ];
    let path = format!("/v1/keys/{}", revoked["id"].as_str().unwrap());
    operator.call(Method::DELETE, &path, String::new()).await.unwrap();
    let names_a_broker = async |key: Option<&str>| {
        let request = reqwest::Client::new().get(format!("{}/metrics", operator.url));
        let answer = key.into_iter().fold(request, reqwest::RequestBuilder::bearer_auth).send().await;
        let page = answer.unwrap().error_for_status().unwrap().text().await.unwrap();
        assert!(page.contains("keelhaul_up{"));
        page.contains("broker=\"")
    };
    let open = json!({"txs": [{"op": "open_accounts", "first": 101, "broker": 1}]});
    operator.post("/v1/transactions", open).await.unwrap();
    one.post("/v1/transactions", json!({"txs": [transfer(11, 101, 1)]})).await.unwrap();
    until(async || names_a_broker(reader["key"].as_str()).await.then_some(())).await;
    for key in [None, Some("unknown"), Some(&one.key), revoked["key"].as_str(), auditor["key"].as_str()] {
        assert!(!names_a_broker(key).await, "{key:?}");
    }
}

#[tokio::test]
async fn after_a_take_over_the_old_venue_shows_only_its_status_and_queries_with_min_seq() {
    let venue = private_venue().await;
    let news = make_news(&venue).await;
    let spare = TempDir::new().unwrap();
    let plan = std::fs::read(venue.dir.path().join("plan.json")).unwrap();
    let mut plan: Value = serde_json::from_slice(&plan).unwrap();
    plan["store"] = format!("file://{}/store", venue.dir.path().display()).into();
    std::fs::write(spare.path().join("plan.json"), plan.to_string()).unwrap();
    let mut recover = std::process::Command::new(PROGRAM);
    let done =
        recover.args(["recover", "--confirm", "--take-over", "--dir"]).arg(spare.path()).output().unwrap();
    assert!(done.status.success(), "{done:?}");
    let mut answers = walk(&venue.broker(1, 0), &news).await;
    answers.retain(|_, answer| match answer {
        Answer::Denied(text) => !text.contains("only the venue may do this"),
        answer => *answer != Answer::Unsure,
    });
    assert_eq!(Vec::from_iter(answers.into_keys()), ["/v1/query", "/v1/status", "getstatus", "query"]);
}

#[tokio::test]
async fn every_position_from_another_generation_gets_recovered() {
    // The venue has no record of this one, and so has kept nothing of it.
    const FOREIGN: &str = "ffffffffffffffffffffffffffffffff";
    let venue = private_venue().await;
    let News { seq, batch, .. } = make_news(&venue).await;
    let caller = venue.broker(0, 0);
    let paths = format!(
        "references/1?from=3 log?from=3 feed?from=3 feed/next?from=3 accounts/10/statement?from=3 accounts/10/statement?to=3 \
         accounts/10/statement?from=1&to=3 positions?at=3 positions?after=3-0-0-all accounts?at=3 assets/1/holders?at=3 \
         transactions/{seq} batches/{batch} bodies/{batch}"
    );
    for path in paths.split_whitespace() {
        let status = until(async || {
            let request = caller.http().get(format!("{}/v1/{path}", caller.url)).bearer_auth(&caller.key);
            let status = request.header("Keelhaul-Generation", FOREIGN).send().await.unwrap().status();
            Some(status.as_u16()).filter(|status| ![429, 503].contains(status))
        });
        assert_eq!(status.await, 409, "{path}");
    }
    let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    macro_rules! over_grpc {
        ($($method:ident $request:ident { $($field:ident: $value:expr),* })*) => {$(
            let code = until(async || {
                #[allow(clippy::needless_update, reason = "some requests have more fields")]
                let mut request = caller.grpc($request { $($field: $value,)* ..Default::default() });
                request.metadata_mut().insert("keelhaul-generation", FOREIGN.parse().unwrap());
                let Err(status) = client.$method(request).await else { panic!("{} is served", stringify!($method)) };
                status.metadata().get("keelhaul-code").cloned().filter(|it| it != "unavailable" && it != "overloaded")
            });
            assert_eq!(code.await, "recovered", stringify!($method));
        )*};
    }
    over_grpc! {
        query QueryRequest { min_seq: Some(3) }
        get_log LogRequest { from: 3 }
        find_reference ReferenceLookup { reference: "1".into(), from: Some(3) }
        feed FeedRequest { from: 3 }
        get_statement StatementRequest { account: 10, from: Some(1), to: Some(3) }
        list_positions PositionsRequest { at: Some(3) }
        list_holders HoldersRequest { asset: 1, at: Some(3) }
        list_accounts AccountsRequest { at: Some(3) }
        get_transaction TransactionRequest { seq: seq }
        get_batch BatchRequest { number: batch }
    }
}
