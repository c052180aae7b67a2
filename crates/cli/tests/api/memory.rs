//! A key that asks and never reads holds only its broker's budget of a gateway's memory, and only while it is valid.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use keelhaul_client::rpc::{
    Answers, FeedRequest, LogRequest, Submission, Submissions, failure_of, keelhaul_client::KeelhaulClient,
};
use keelhaul_protocol::api::Code;
use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::timeout;
use tonic::{
    Streaming,
    transport::{Channel, Endpoint},
};

use crate::{Caller, Refused, TIMEOUT, Venue, transfer, until};

const PEAK_MIB_MAX: u64 = 700;

/// A new read-only key of broker 1's at the first gateway, and its id.
pub async fn read_only_key(venue: &Venue, valid_for_seconds: Option<u32>) -> (Caller, String) {
    let wish = json!({"broker": 1, "read_only": true, "valid_for_seconds": valid_for_seconds});
    let made = venue.broker(0, 0).post("/v1/keys", wish).await.unwrap();
    let text = |field: &Value| field.as_str().unwrap().to_owned();
    let caller = Caller { key: text(&made["key"]), ..venue.broker(1, 0) };
    until(async || caller.get("/v1/status").await.ok()).await;
    (caller, text(&made["id"]))
}

/// A connection on which no answer's body can arrive.
pub async fn deaf_client(caller: &Caller) -> KeelhaulClient<Channel> {
    let endpoint = Endpoint::from_shared(caller.url.clone()).unwrap().initial_stream_window_size(0);
    KeelhaulClient::new(endpoint.connect().await.unwrap())
}

fn gateways_proc_file(venue: &Venue, name: &str) -> String {
    let gateway = venue.manifest.nodes.iter().find(|node| node.name == "gateway-0").unwrap();
    std::fs::read_to_string(format!("/proc/{}/{name}", gateway.pid.unwrap())).unwrap()
}

/// Waits until the gateway has worked for a second of processor time without growing, or is beyond its bound.
async fn await_peak(venue: &Venue) {
    const TICKS_PER_SECOND: u64 = 100;
    let ticks = || -> u64 {
        let stat = gateways_proc_file(venue, "stat");
        let user_and_kernel = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
        user_and_kernel.map(|count| count.parse::<u64>().unwrap()).sum()
    };
    let (other, mut peak, mut reached_at) = (venue.broker(2, 0), 0, 0);
    while peak < PEAK_MIB_MAX && (peak == 0 || ticks() < reached_at + TICKS_PER_SECOND) {
        other.get("/v1/status").await.unwrap();
        if peak_mib(venue) > peak {
            (peak, reached_at) = (peak_mib(venue), ticks());
        }
    }
}

pub fn peak_mib(venue: &Venue) -> u64 {
    let status = gateways_proc_file(venue, "status");
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

async fn is_refused(caller: &Caller) -> bool {
    matches!(caller.call_once(Method::GET, "/v1/status", String::new()).await, Err(Refused(429, ..)))
}

/// The other broker is served throughout, and the flooder's own again once the key is revoked.
async fn assert_bounded_and_freed_by_revocation(venue: &Venue, key_id: &str) {
    venue.broker(2, 0).submit("desk", 1, json!([transfer(20, 21, 5)])).await.unwrap();
    assert!(peak_mib(venue) < PEAK_MIB_MAX, "the gateway took {} MiB", peak_mib(venue));
    venue.broker(0, 0).call(Method::DELETE, &format!("/v1/keys/{key_id}"), String::new()).await.unwrap();
    venue.broker(1, 0).submit("after", 1, json!([transfer(10, 11, 5)])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_that_are_never_read_stay_within_the_budget() {
    let venue = Venue::funded().await;
    let (flooder, key_id) = read_only_key(&venue, None).await;
    let message = Submissions { submissions: vec![Submission::default(); 150_000], ..Default::default() };
    let mut open = Vec::new();
    for _ in 0..48 {
        let messages = stream::iter([message.clone()]).chain(stream::pending());
        let mut client = deaf_client(&flooder).await;
        open.push((client.session(flooder.grpc(messages)).await, client));
    }
    await_peak(&venue).await;
    assert_bounded_and_freed_by_revocation(&venue, &key_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_the_log_that_are_never_read_stay_within_the_budget() {
    let venue = Venue::funded().await;
    let txs = Value::from(vec![transfer(10, 11, 1); 4_000]);
    for first in [1, 4_001] {
        venue.broker(1, 0).submit("desk", first, txs.clone()).await.unwrap();
    }
    let (flooder, key_id) = read_only_key(&venue, None).await;
    let (client, mut open) = (deaf_client(&flooder).await, Vec::new());
    while open.len() < 600 && !is_refused(&flooder).await {
        let ask = |_| {
            let mut client = client.clone();
            let request = flooder.grpc(LogRequest { limit: Some(8_000), ..Default::default() });
            tokio::spawn(async move { client.get_log(request).await })
        };
        // A call that is answered never ends here, since its body cannot arrive.
        let mut calls: Vec<_> = (0..4).map(ask).collect();
        _ = timeout(Duration::from_millis(100), join_all(&mut calls)).await;
        open.extend(calls);
    }
    // It is the answers that fill the budget, which then has no room for another page.
    let is_full = async || {
        let mut client = client.clone();
        let request = flooder.grpc(LogRequest { limit: Some(8_000), ..Default::default() });
        tokio::spawn(async move { client.get_log(request).await });
        let answer = flooder.call_once(Method::GET, "/v1/log?limit=1", String::new()).await;
        matches!(answer, Err(Refused(429, _, error)) if error.to_string().contains("answers unread"))
            .then_some(())
    };
    until(is_full).await;
    assert_bounded_and_freed_by_revocation(&venue, &key_id).await;
}

/// Opens idle sessions until one is refused, and keeps them open.
async fn all_the_sessions(caller: &Caller) -> Vec<Streaming<Answers>> {
    let (mut client, mut open) = (KeelhaulClient::connect(caller.url.clone()).await.unwrap(), Vec::new());
    loop {
        match client.session(caller.grpc(stream::pending())).await {
            Ok(session) => open.push(session.into_inner()),
            Err(refusal) => {
                assert_eq!(failure_of(&refusal).unwrap().code, Code::Overloaded);
                return open;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_holds_all_that_it_may_leaves_another_room_for_fifty_sessions() {
    let venue = Venue::funded().await;
    let hoard = all_the_sessions(&venue.broker(1, 0)).await;
    let others = all_the_sessions(&venue.broker(2, 0)).await;
    assert!(hoard.len() == 127 && others.len() >= 50, "{} and {}", hoard.len(), others.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_brokers_idle_sessions_do_not_shut_out_anothers_large_request() {
    let venue = Venue::funded().await;
    let _hoard = all_the_sessions(&venue.broker(1, 0)).await;
    let request = json!({"stream": "desk", "first": 1, "txs": [transfer(20, 21, 5)]});
    let body = request.to_string() + &" ".repeat(30 << 20);
    let reply = venue.broker(2, 0).call(Method::POST, "/v1/transactions", body).await.unwrap();
    assert_eq!(reply["results"][0]["status"], "ok");
}

#[tokio::test]
async fn sessions_and_feeds_end_when_their_key_is_revoked_or_expires() {
    let venue = Venue::funded().await;
    for lifetime in [None, Some(5)] {
        let (caller, key_id) = read_only_key(&venue, lifetime).await;
        let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
        let mut session = client.session(caller.grpc(stream::pending())).await.unwrap().into_inner();
        let mut feed = client.feed(caller.grpc(FeedRequest::default())).await.unwrap().into_inner();
        if lifetime.is_none() {
            let path = format!("/v1/keys/{key_id}");
            venue.broker(0, 0).call(Method::DELETE, &path, String::new()).await.unwrap();
        }
        let feeds_end = async {
            loop {
                feed.message().await?.unwrap();
            }
        };
        let ends = timeout(TIMEOUT / 4, async { [session.message().await, feeds_end.await] }).await;
        for end in ends.expect("they are still open") {
            assert_eq!(failure_of(&end.unwrap_err()).unwrap().code, Code::Unauthenticated);
        }
    }
}
