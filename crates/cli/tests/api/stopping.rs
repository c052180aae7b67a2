//! A gateway that is told to stop.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use keelhaul_client::{Client, Options};
use keelhaul_node::Faults;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{Venue, transfer, until};

#[tokio::test]
async fn on_sigterm_a_gateway_answers_what_it_has_taken_and_takes_nothing_new() {
    let mut venue = Venue::funded().await;
    let (broker, witness) = (venue.broker(1, 0), venue.broker(1, 1));
    // Every request takes a while, so many are under way when the signal comes.
    venue.cluster.set_faults(Faults { delay_ms: 5, ..Faults::default() }).unwrap();
    // Neither a session nor a feed may keep the gateway from stopping.
    let session = Client::new(Options::new(vec![broker.url.clone()], &broker.key)).unwrap();
    session.status().await.unwrap();
    let feed =
        broker.http().get(format!("{}/v1/feed", broker.url)).bearer_auth(&broker.key).send().await.unwrap();
    let feed = tokio::spawn(feed.bytes());

    // These have no ids, so whatever is applied and not answered would be lost track of.
    let pay_until_closed = async |_| {
        let (http, body, mut answered) = (broker.http(), json!({"txs": [transfer(10, 11, 1)]}), 0);
        let post =
            || http.post(format!("{}/v1/transactions", broker.url)).bearer_auth(&broker.key).json(&body);
        while let Ok(response) = post().send().await {
            let answer: Value = response.json().await.unwrap();
            assert_ne!(answer["error"]["code"], "outcome_unknown");
            answered += u64::from(answer.get("results").is_some());
        }
        answered
    };
    let executed = async || witness.stage("executed").await;
    let gateway = venue.manifest.nodes.iter().find(|node| node.name == "gateway-0").unwrap();
    let signal = async {
        until(async || (executed().await > 300).then_some(())).await;
        kill_process(Pid::from_raw(gateway.pid.unwrap() as i32).unwrap(), Signal::TERM).unwrap();
        Instant::now()
    };
    let (answered, signalled_at) = tokio::join!(join_all((0..16).map(pay_until_closed)), signal);
    let (_, status) = until(async || venue.cluster.ended().pop()).await;
    assert!(status.success() && signalled_at.elapsed() < Duration::from_secs(30));
    assert_eq!(executed().await, 4 + answered.iter().sum::<u64>());
    assert!(String::from_utf8_lossy(&feed.await.unwrap().unwrap()).contains("this gateway is stopping"));
    let log = std::fs::read_to_string(venue.cluster.log_path("gateway-0".parse().unwrap())).unwrap();
    assert!(log.contains("has answered all that it took"), "{log}");
}
