//! A broker that asks for too much is refused, and another is served meanwhile.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use keelhaul_client::rpc::{
    InstallRule, Submission, Submissions, SubmitRequest, Transaction, Transfer, answer, failure_of,
    keelhaul_client::KeelhaulClient, transaction::Operation,
};
use keelhaul_protocol::{NodeId, Role, api::Code};
use reqwest::Method;
use serde_json::json;
use tokio::{task::JoinSet, time::sleep};
use tonic::transport::Endpoint;

use crate::{Caller, Refused, Venue, transfer, until};

#[tokio::test]
async fn costly_calls_are_refused_to_the_broker_that_makes_too_many() {
    let venue = Venue::funded().await;
    let (flooder, other) = (venue.broker(1, 0), venue.broker(2, 0));
    a_brokers_modules_are_never_checked(&flooder).await;
    reads_wait_behind_the_same_brokers_only(&flooder, &other).await;
}

/// The modules are not valid, so had even one been checked, the answer would be `malformed`.
async fn a_brokers_modules_are_never_checked(flooder: &Caller) {
    let mut client = KeelhaulClient::connect(flooder.url.clone()).await.unwrap();
    let operation = Some(Operation::InstallRule(InstallRule { rule: 1, wasm: vec![0; 60_000].into() }));
    let before = flooder.stage("sequenced").await;
    for count in [1, 100] {
        let txs = vec![Transaction { by: None, operation: operation.clone(), ..Default::default() }; count];
        let refusal =
            client.submit(flooder.grpc(SubmitRequest { txs, ..Default::default() })).await.unwrap_err();
        assert_eq!(failure_of(&refusal).unwrap().code, Code::Forbidden);
    }
    assert_eq!(flooder.stage("sequenced").await, before);
}

async fn reads_wait_behind_the_same_brokers_only(flooder: &Caller, other: &Caller) {
    let never_served = json!({"accounts": vec![10; 5_000], "min_seq": 1_000_000}).to_string();
    let mut flood = JoinSet::new();
    for _ in 0..8 {
        let (flooder, query) = (flooder.clone(), never_served.clone());
        flood.spawn(async move { flooder.call_once(Method::POST, "/v1/query", query).await });
    }
    other.submit("desk", 1, json!([transfer(20, 21, 5)])).await.unwrap();
    let read = other.post("/v1/query", json!({"accounts": vec![20; 5_000]})).await.unwrap();
    assert_eq!(read["accounts"][4_999]["balances"]["1"], "995");
    assert!(flood.join_all().await.iter().any(|answer| matches!(answer, Err(Refused(429, ..)))));
}

/// Waits are a matter for benchmarks. This shows that the command works, and that the attack is refused by the gateway.
#[test]
fn an_attack_is_run_under_honest_load_and_then_stopped_by_the_venue() {
    let venue = Venue::empty();
    let mut attack = std::process::Command::new(crate::PROGRAM);
    attack.args([
        "attack",
        "two-faced",
        "--seconds=2",
        "--rate=200",
        "--connections=1",
        "--json",
        "--cluster",
    ]);
    attack.arg(venue.dir.path().join("cluster.json")).args(["--", "--workload=close", "--accounts=1000"]);
    let output = attack.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["others"]["confirmed"].as_u64() > Some(0), "{report}");
    assert!(report["requests"]["too_large"].as_u64() > Some(0), "{report}");
    assert!(report["remedies"].as_object().unwrap().values().all(serde_json::Value::is_number), "{report}");
}

#[tokio::test]
async fn a_message_of_more_submissions_than_may_queue_is_sequenced_whole_and_in_order() {
    const COUNT: u64 = 5_000;
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let operation = Some(Operation::Transfer(Transfer { from: 10, to: 11, asset: 1, amount: 1 }));
    let submission = |id| {
        let txs = vec![Transaction { by: None, operation: operation.clone(), ..Default::default() }];
        let request =
            SubmitRequest { stream: Some("desk".into()), first: Some(id), txs, ..Default::default() };
        Submission { id, key: String::new(), request: Some(request) }
    };
    let message = Submissions { submissions: (1..=COUNT).map(submission).collect(), ..Default::default() };
    // A busy machine may refuse the end of the message, and then all of it is sent again.
    let seqs = until(async || {
        let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
        let session = client.session(broker.grpc(futures_util::stream::iter([message.clone()]))).await;
        let (mut answers, mut seqs) = (session.ok()?.into_inner(), BTreeMap::new());
        while let Some(message) = answers.message().await.ok()? {
            for answer in message.answers {
                let Some(answer::Result::Reply(reply)) = answer.result else { return None };
                seqs.insert(answer.id, reply.results[0].seq);
            }
        }
        Some(seqs)
    });
    assert!(seqs.await.into_iter().eq((1..=COUNT).map(|id| (id, 4 + id))));
}

/// An executor proves nothing between two seals, so proofs wait just as long while a majority is away.
#[tokio::test]
async fn proofs_that_must_wait_do_not_hold_up_the_same_brokers_queries() {
    let venue = Venue::funded().await;
    let (broker, mut proofs) = (venue.broker(1, 0), JoinSet::new());
    broker.get("/v1/proof?account=10&asset=1").await.unwrap();
    venue.cluster.pause(NodeId { role: Role::Executor, index: 0 }).unwrap();
    for _ in 0..10 {
        let broker = broker.clone();
        proofs.spawn(async move {
            broker.call_once(Method::GET, "/v1/proof?account=10&asset=1", String::new()).await
        });
    }
    while proofs.try_join_next().is_none() {
        let query = json!({"accounts": vec![10; 1_024], "min_seq": 4}).to_string();
        let answer = broker.call_once(Method::POST, "/v1/query", query).await;
        assert!(!matches!(answer, Err(Refused(429, ..))), "{answer:?}");
    }
}

/// The gateway runs only now and then. What it has no time for waits in the client, and all that it reads is answered.
#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_outruns_its_gateway_is_held_back_and_gets_every_answer() {
    const MESSAGES: usize = 100;
    const COUNT: usize = 1_000;
    /// Of 200 kB each. That is a window, as much again that is read ahead, and the buffers in both directions.
    const UNANSWERED_MESSAGES_MAX: usize = 60;
    let (venue, gateway) = (Venue::empty(), NodeId { role: Role::Gateway, index: 0 });
    let broker = venue.broker(1, 0);
    broker.get("/v1/status").await.unwrap();
    let request = SubmitRequest { stream: Some("s".repeat(128)), first: Some(1), ..Default::default() };
    let submission = Submission { id: u64::MAX, key: broker.key.clone(), request: Some(request) };
    let message = Submissions { submissions: vec![submission; COUNT], ..Default::default() };
    static SENT: AtomicUsize = AtomicUsize::new(0);
    let messages = std::iter::repeat_n(message, MESSAGES).inspect(|_| _ = SENT.fetch_add(1, Relaxed));
    let endpoint = Endpoint::from_shared(broker.url.clone()).unwrap().initial_stream_window_size(16 << 10);
    let mut client = KeelhaulClient::new(endpoint.connect().await.unwrap());
    let mut answers =
        client.session(broker.grpc(futures_util::stream::iter(messages))).await.unwrap().into_inner();
    let reading = tokio::spawn(async move {
        let mut answered = 0;
        while let Some(message) = answers.message().await.unwrap() {
            assert!(message.answers.iter().all(|it| matches!(it.result, Some(answer::Result::Reply(_)))));
            assert!(answered > 0 || SENT.load(Relaxed) <= UNANSWERED_MESSAGES_MAX);
            answered += message.answers.len();
        }
        answered
    });
    while !reading.is_finished() {
        venue.cluster.pause(gateway).unwrap();
        sleep(Duration::from_millis(100)).await;
        venue.cluster.resume(gateway).unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(reading.await.unwrap(), MESSAGES * COUNT);
}
