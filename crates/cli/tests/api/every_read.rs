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
/// These calls change something, or read only what the command `submit` has recorded.
const NOT_WALKED: &str = "Submit SubmitEach Session AddKey RevokeKey RenewKey ApproveKeys RecordFileRun ListFileRuns \
                          FindAppliedFiles";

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
    let body = json!({"id": id, "txs": [transfer(10, ACCOUNT, SECRET_AMOUNT)]});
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
    let send = async || caller.http().get(&url).bearer_auth(&caller.key).send().await.unwrap();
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

/// The answer to each `GET` of the OpenAPI description, and to each read of the protobuf description.
async fn walk(caller: &Caller, news: &News) -> BTreeMap<String, Answer> {
    let client = &KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    let description = caller.get("/openapi.json").await.unwrap();
    let paths = description["paths"].as_object().unwrap().iter().filter(|(_, it)| !it["get"].is_null());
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
        feed FeedRequest {}
        get_statement StatementRequest { account: ACCOUNT, to: Some(7) }
        get_account AccountRequest { account: ACCOUNT }
        get_asset AssetRequest { asset: ASSET }
        list_assets AssetsRequest {}
        list_positions PositionsRequest { date: Some(DAY.into()) }
        list_holders HoldersRequest { asset: ASSET, at: Some(7) }
        list_accounts AccountsRequest { date: Some(DAY.into()) }
        list_coupons CouponsRequest {}
        list_instructions InstructionsRequest {}
        get_instruction InstructionRequest { seller: ACCOUNT, buyer: 10, r#ref: 1 }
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
    // Its issuer has been frozen on the other side.
    let register = agent.call_once(Method::GET, "/v1/assets/2/holders?at=7", String::new()).await;
    assert_refused(register, 503, "unavailable");
}

#[tokio::test]
async fn no_read_serves_a_revoked_key_at_a_gateway_that_hears_no_resolver() {
    let mut venue = private_venue().await;
    let operator = venue.broker(0, 0);
    let key = operator.post("/v1/keys", json!({"broker": 0, "read_only": true})).await.unwrap();
    let thief = Caller { key: key["key"].as_str().unwrap().into(), ..venue.broker(0, 1) };
    thief.get("/v1/assets/1").await.unwrap();
    let resolvers = venue.cluster.nodes().into_iter().filter(|node| node.role == Role::Resolver);
    let cuts = resolvers.map(|from| Cut { from, to: NodeId { role: Role::Gateway, index: 1 } }).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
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
    let own = ["/v1/log", "/v1/positions", "getaccount", "getrequest"];
    until(async || {
        Some(secrets_shown_to(1).await).filter(|shown| own.iter().all(|&it| shown.contains_key(it)))
    })
    .await;
}
