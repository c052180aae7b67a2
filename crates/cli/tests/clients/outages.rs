//! What clients say when the gateways answer, but cannot serve them.

use std::time::Duration;

use axum::{
    Router,
    body::Body,
    http::{HeaderMap, header},
    routing::{get, post},
};
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full};
use keelhaul_clearing::BrokerId;
use keelhaul_client::{Client, Code, OnRefusal, Options, rpc};
use keelhaul_manifest::Manifest;
use keelhaul_node::{Cut, Faults};
use keelhaul_protocol::Role;
use tokio::net::TcpListener;

use crate::{
    driver::{Driver, Language},
    relay::frame,
    seqs, start_all,
    venue::{SET_UP, TIMEOUT, Venue},
};

/// What each client answers, if it gives up after two seconds.
async fn ask_impatiently(manifest: &Manifest, command: &str) -> Vec<String> {
    let start = |&language| Driver::start(language, manifest, Duration::from_secs(2), true);
    join_all(Language::all().iter().map(start).map(async |client| client.ask(command).await)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn each_client_leaves_a_gateway_that_cannot_know_its_key_and_gives_up_a_feed_that_nobody_serves() {
    Language::all();
    let mut venue = Venue::start(2, false);
    let (nodes, lone) = (venue.cluster.nodes(), "gateway-0".parse().unwrap());
    let others = nodes.iter().filter(|&&node| node != lone);
    let cuts =
        others.flat_map(|&other| [Cut { from: lone, to: other }, Cut { from: other, to: lone }]).collect();
    venue.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
    let is_cut_off = async {
        while venue.cluster.is_ready(lone) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, is_cut_off).await.unwrap();
    let only = |place: usize, all: &Manifest| Manifest {
        gateways: vec![all.gateways[place].clone()],
        ..all.clone()
    };
    let options =
        Options { on_refusal: OnRefusal::Retry, timeout: TIMEOUT, ..Options::of(&only(1, &venue.manifest)) };
    let key = Client::new(options).unwrap().add_key(BrokerId(1)).await.unwrap().key.unwrap();
    let renewed = Manifest { keys: [(1, key)].into(), ..venue.manifest.clone() };
    let answers = ask_impatiently(&only(0, &renewed), "balance 1").await;
    assert!(answers.iter().all(|answer| answer == "refused unavailable"), "{answers:?}");
    for answer in join_all(start_all(&renewed).iter().map(|client| client.ask("submit - 1 2 1"))).await {
        seqs(&answer);
    }

    // Each new feed still begins with a heartbeat.
    nodes
        .iter()
        .filter(|node| node.role == Role::Archive)
        .for_each(|&node| venue.cluster.kill(node).unwrap());
    let answers = ask_impatiently(&only(1, &renewed), &format!("feed {}", SET_UP + 1_000)).await;
    assert!(answers.iter().all(|answer| answer == "refused unavailable"), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_clients_feed_says_why_it_cannot_go_on() {
    let pruned = || Code::Pruned.because("scripted");
    let by_grpc = async move || {
        let mut trailers = HeaderMap::new();
        rpc::status_of(pruned()).add_header(&mut trailers).unwrap();
        let heartbeat = Full::new(frame(&rpc::LogReply { next: 1, ..Default::default() }));
        (
            [(header::CONTENT_TYPE, "application/grpc")],
            Body::new(heartbeat.with_trailers(async { Some(Ok(trailers)) })),
        )
    };
    let routes = Router::new()
        .route("/v1/feed", get(async move || format!(": next 1\n\n: {}\n\n", pruned())))
        .route("/keelhaul.v1.Keelhaul/Feed", post(by_grpc));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateways = vec![format!("http://{}", listener.local_addr().unwrap())];
    tokio::spawn(axum::serve(listener, routes).into_future());
    let clients = start_all(&Manifest { gateways, keys: [(1, "key".into())].into(), ..Manifest::default() });
    let answers = join_all(clients.iter().map(|client| client.ask("feed 1"))).await;
    assert!(answers.iter().all(|answer| answer == "refused pruned"), "{answers:?}");
}
