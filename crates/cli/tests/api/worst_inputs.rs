//! Small inputs that stand for much: each gets its answer, within one broker's budget of a gateway's memory.

use futures_util::{future::join_all, stream};
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{Refused, Venue, ids::id_at, memory::peak_mib, until};

/// A broker's budget, and as much again for the allocator.
const GROWTH_MIB_MAX: u64 = 512;

async fn within_budget(calls: impl AsyncFnOnce(&Venue)) {
    let venue = Venue::funded().await;
    let before = peak_mib(&venue);
    calls(&venue).await;
    let grown = peak_mib(&venue) - before;
    println!("the gateway grew by {grown} MiB");
    assert!(grown < GROWTH_MIB_MAX);
}

fn list(item: &str, count: usize) -> String {
    format!("[{}{item}]", format!("{item},").repeat(count - 1))
}

#[tokio::test(flavor = "multi_thread")]
async fn millions_of_malformed_transactions_are_refused_within_the_budget() {
    within_budget(async |venue| {
        let body =
            format!(r#"{{"requests":{}}}"#, list(&format!(r#"{{"txs":{}}}"#, list("{}", 8_000)), 1_000));
        let reply = venue.broker(1, 0).call(Method::POST, "/v1/submissions", body).await.unwrap();
        assert_eq!(reply["answers"][999]["error"]["message"], "txs[0]: field `op` is missing");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_huge_string_in_any_json_body_gets_a_short_refusal_within_the_budget() {
    within_budget(async |venue| {
        for (path, field) in [
            ("/v1/transactions", "legs"),
            ("/v1/submissions", "requests"),
            ("/v1/query", "accounts"),
            ("/v1/keys", "auditor"),
            ("/v1/keys/approve", &"x".repeat(100_000)),
        ] {
            for length in [100_000, 30 << 20] {
                let body = format!(r#"{{"{field}":"{}"}}"#, "\x7f".repeat(length));
                let Refused(status, _, error) =
                    venue.broker(1, 0).call(Method::POST, path, body).await.unwrap_err();
                assert!(status == 400 && error.to_string().len() < 1_000, "{path}: {status}");
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dry_runs_that_wait_in_sessions_stay_within_the_budget() {
    within_budget(async |venue| {
        let (broker, transfer) = (venue.broker(1, 0), vec![1, 0, 0, 10, 11, 1, 1]);
        let request =
            rpc::SubmitRequest { packed: transfer.into(), dry_run: Some(true), ..Default::default() };
        let submissions = vec![rpc::Submission { request: Some(request), ..Default::default() }; 20_000];
        let message = rpc::Submissions { submissions, ..Default::default() };
        let flood = async |_| {
            let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
            let Ok(session) = client.session(broker.grpc(stream::iter(vec![message.clone(); 4]))).await
            else {
                return 0;
            };
            let (mut answers, mut count) = (session.into_inner(), 0);
            while let Ok(Some(message)) = answers.message().await {
                count += message.answers.len();
            }
            count
        };
        assert!(join_all((0..4).map(flood)).await.iter().sum::<usize>() > 0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_with_millions_of_legs_is_looked_up_whole_without_being_held_whole() {
    #[derive(Deserialize)]
    struct Found {
        entries: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        seq: String,
        legs: Vec<serde::de::IgnoredAny>,
    }
    let venue = Venue::funded().await;
    let (caller, id) = (venue.broker(0, 0), id_at(0));
    let open = json!([{"op": "open_accounts", "first": 5_000, "count": 1_000, "broker": 2}]);
    caller.submit("accounts", 1, open).await.unwrap();
    let issue = json!({"op": "issue", "asset": 1, "first": 5_000, "count": 1_000, "amount": 1});
    caller.submit_with_id(&id, Value::from(vec![issue; 2_000])).await.unwrap();
    let (before, expected) = (peak_mib(&venue), Vec::from_iter((6..2_006).map(|seq| (seq, 1_000))));

    let get =
        || caller.http().get(format!("{}/v1/requests/{id}", caller.url)).bearer_auth(&caller.key).send();
    let answer = until(async || get().await.unwrap().error_for_status().ok()).await;
    let entries = answer.json::<Found>().await.unwrap().entries;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|it| (it.seq.parse::<u64>().unwrap(), it.legs.len()))),
        expected
    );

    let mut client =
        KeelhaulClient::connect(caller.url.clone()).await.unwrap().max_decoding_message_size(usize::MAX);
    let get = async || client.get_request(caller.grpc(rpc::RequestLookup { id: id.clone() })).await.ok();
    let entries = until(get).await.into_inner().entries;
    assert_eq!(Vec::from_iter(entries.iter().map(|it| (it.seq, it.legs.len()))), expected);
    let grown = peak_mib(&venue) - before;
    assert!(grown < 100, "the gateway grew by {grown} MiB");
}
