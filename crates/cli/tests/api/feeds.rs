//! A feed depends on no other listener, and shows nothing that its key may have lost the right to see.

use std::time::{Duration, Instant};

use keelhaul_client::rpc::{FeedRequest, keelhaul_client::KeelhaulClient};
use keelhaul_node::{Cut, Faults};
use keelhaul_protocol::{NodeId, Role};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    Caller, Venue,
    memory::{deaf_client, read_only_key},
    transfer, until,
};

/// The first entry of one batch, if it has any.
async fn poll(caller: &Caller, from: u64) -> Option<Value> {
    let batch = caller.call_once(Method::GET, &format!("/v1/feed/next?from={from}"), String::new()).await;
    batch.ok()?["entries"].get(0).cloned()
}

#[tokio::test]
async fn a_listener_that_stops_reading_amid_a_fetch_holds_up_no_other() {
    let venue = Venue::funded().await;
    let (deaf, other) = (venue.broker(1, 0), venue.broker(2, 0));
    // While anybody listens, the gateway knows where the log ends, and a new feed's first step is to fetch the past.
    let mut live_client = KeelhaulClient::connect(other.url.clone()).await.unwrap();
    let from = |from| FeedRequest { from, ..Default::default() };
    let mut live = until(async || live_client.feed(other.grpc(from(5))).await.ok()).await.into_inner();
    live.message().await.unwrap();
    live.message().await.unwrap();

    let archives: Vec<_> = venue.cluster.nodes().into_iter().filter(|id| id.role == Role::Archive).collect();
    archives.iter().for_each(|&id| venue.cluster.pause(id).unwrap());
    let (mut client, mut unread) = (deaf_client(&deaf).await, Vec::new());
    for _ in 0..3 {
        unread.push(until(async || client.feed(deaf.grpc(from(1))).await.ok()).await);
    }
    // A feed that begins after those shows when the gateway has given each of them a heartbeat, which none can take.
    let mut witness = until(async || live_client.feed(other.grpc(from(5))).await.ok()).await.into_inner();
    let heartbeat_due = Instant::now() + Duration::from_millis(1_200);
    while Instant::now() < heartbeat_due {
        witness.message().await.unwrap();
    }
    archives.iter().for_each(|&id| venue.cluster.resume(id).unwrap());

    until(async || poll(&other, 1).await).await;
    deaf.get("/v1/log").await.unwrap();
}

#[tokio::test]
async fn a_gateway_that_cannot_hear_of_a_revocation_gives_no_feed_an_entry() {
    let mut venue = Venue::funded().await;
    let (caller, key_id) = read_only_key(&venue, None).await;
    let (revoked, payer) = (Caller { key: caller.key, ..venue.broker(1, 1) }, venue.broker(1, 0));
    payer.submit("desk", 1, json!([transfer(10, 11, 5)])).await.unwrap();
    until(async || poll(&revoked, 5).await).await;
    let mut client = KeelhaulClient::connect(revoked.url.clone()).await.unwrap();
    let request = || revoked.grpc(FeedRequest { from: 6, ..Default::default() });
    let mut open = until(async || client.feed(request()).await.ok()).await.into_inner();

    let gateway = NodeId { role: Role::Gateway, index: 1 };
    let resolvers = venue.cluster.nodes().into_iter().filter(|node| node.role == Role::Resolver);
    let cuts = resolvers.map(|from| Cut { from, to: gateway }).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
    until(async || (!venue.cluster.is_ready(gateway)).then_some(())).await;
    venue.broker(0, 0).call(Method::DELETE, &format!("/v1/keys/{key_id}"), String::new()).await.unwrap();
    payer.submit("desk", 2, json!([transfer(10, 11, 7)])).await.unwrap();

    while let Ok(batch) = open.message().await {
        assert_eq!(batch.unwrap().entries, []);
    }
    for from in [5, 6, 6] {
        assert_eq!(poll(&revoked, from).await, None);
    }
}

#[tokio::test]
async fn a_new_feed_gives_what_was_acknowledged_before_it_says_that_it_has_caught_up() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let from = |from| broker.grpc(FeedRequest { from, ..Default::default() });
    // This one keeps the gateway's view of the log's end fresh, though some milliseconds behind.
    let _other = until(async || {
        let mut feed = client.feed(from(1)).await.ok()?.into_inner();
        for _ in 0..5 {
            if feed.message().await.ok()??.caught_up() {
                return Some(feed);
            }
        }
        None
    })
    .await;
    for number in 1..=100 {
        let reply = broker.submit("desk", number, json!([transfer(10, 11, 1)])).await.unwrap();
        let seq = reply["results"][0]["seq"].as_str().unwrap().parse().unwrap();
        let first = until(async || client.feed(from(seq)).await.ok()?.get_mut().message().await.ok()?).await;
        assert!(!first.caught_up(), "it lacks transaction {seq}");
    }
}

#[tokio::test]
async fn a_feed_that_is_behind_gets_large_batches_in_small_messages_with_each_of_its_entries_and_none_of_anothers()
 {
    let (venue, mut due) = (Venue::funded().await, Vec::new());
    for number in 1..=6 {
        for (broker, first) in [(1, 10), (2, 20)] {
            let both_ways = (0..1_000).map(|place| transfer(first + place % 2, first + 1 - place % 2, 1));
            let reply = venue
                .broker(broker, 0)
                .submit("desk", 1_000 * number - 999, both_ways.collect())
                .await
                .unwrap();
            let seqs = reply["results"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| it["seq"].as_str().unwrap().parse::<u64>().unwrap());
            due.extend(seqs.filter(|_| broker == 1));
        }
    }
    let broker = venue.broker(1, 0);
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let request = || broker.grpc(FeedRequest { from: due[0], ..Default::default() });
    let (mut feed, mut batches) =
        (until(async || client.feed(request()).await.ok()).await.into_inner(), Vec::new());
    let mut is_full = false;
    while batches.iter().map(Vec::len).sum::<usize>() < due.len() {
        let message = feed.message().await.unwrap().unwrap();
        let bytes = prost::Message::encoded_len(&message);
        assert!(bytes < 33 << 10, "on a slow line, {bytes} bytes would look like silence");
        let seqs = Vec::from_iter(message.entries.iter().map(|entry| entry.seq));
        // Only a batch's last message is short.
        if !std::mem::replace(&mut is_full, bytes > 32 << 10) {
            batches.push(Vec::new());
        }
        batches.last_mut().unwrap().extend(seqs);
        let passed = due.partition_point(|&seq| seq < message.next);
        assert_eq!(batches.iter().map(Vec::len).sum::<usize>(), passed, "a client goes on from `next`");
    }
    assert_eq!(batches.concat(), due);
    assert!(
        batches.iter().any(|batch| batch.len() > 1_000),
        "{:?}",
        Vec::from_iter(batches.iter().map(Vec::len))
    );
}

#[tokio::test]
async fn feeds_that_are_many_pages_behind_catch_up_with_a_growing_log_and_neither_skip_nor_repeat() {
    let venue = Venue::funded().await;
    let submit = async |broker: u16, rounds: std::ops::Range<u64>| {
        let (first, mut seqs) = (10 * u32::from(broker), Vec::new());
        for round in rounds {
            let both_ways = (0..1_000).map(|place| transfer(first + place % 2, first + 1 - place % 2, 1));
            let caller = venue.broker(broker, 0);
            let reply = caller.submit("desk", 1_000 * round + 1, both_ways.collect()).await.unwrap();
            let results = reply["results"].as_array().unwrap().iter();
            seqs.extend(results.map(|it| it["seq"].as_str().unwrap().parse::<u64>().unwrap()));
        }
        seqs
    };
    let listen = async |broker: u16, from: u64, count: usize| {
        let caller = venue.broker(broker, 0);
        let mut client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
        let request = || caller.grpc(FeedRequest { from, ..Default::default() });
        let (mut feed, mut seqs) =
            (until(async || client.feed(request()).await.ok()).await.into_inner(), Vec::new());
        while seqs.len() < count {
            seqs.extend(feed.message().await.unwrap().unwrap().entries.iter().map(|entry| entry.seq));
        }
        seqs
    };
    let (first, second) = tokio::join!(submit(1, 0..100), submit(2, 0..40));
    let (whole, half, other, later) = tokio::join!(
        listen(1, first[0], 110_000),
        listen(1, first[50_500], 59_500),
        listen(2, second[0], 40_000),
        submit(1, 100..110)
    );
    let due = [first, later].concat();
    assert!(whole == due && half == due[50_500..] && other == second);
}
