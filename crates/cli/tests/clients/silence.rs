//! A client and a gateway that goes silent, at each stage of a connection.

use std::{future::pending, io, time::Duration};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::Request,
    http::header::CONTENT_TYPE,
};
use futures_util::{future::join_all, stream};
use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, Price, Seq, Transaction};
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_manifest::Manifest;
use tokio::{net::TcpListener, sync::mpsc, time::timeout};

use crate::{
    driver::{Driver, Language},
    venue::{TIMEOUT, Venue},
};

/// What a gateway never gets to the end of.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    TlsHandshake,
    Http2Handshake,
    /// From here on it answers the probes of HTTP/2.
    Headers,
    Answers,
}

/// Gives its URL, and a message for each attempt to open a session.
async fn silent_gateway(stage: Stage) -> (String, mpsc::UnboundedReceiver<()>) {
    let (listener, (attempt, attempts)) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::unbounded_channel());
    let scheme = if stage == Stage::TlsHandshake { "https" } else { "http" };
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    if matches!(stage, Stage::TlsHandshake | Stage::Http2Handshake) {
        tokio::spawn(async move {
            let mut connections = Vec::new();
            loop {
                connections.push(listener.accept().await);
                _ = attempt.send(());
            }
        });
        return (url, attempts);
    }
    let router = Router::new().fallback(async move |request: Request| {
        if request.uri().path().ends_with("/Session") {
            _ = attempt.send(());
        }
        if stage == Stage::Headers {
            pending::<()>().await;
        }
        ([(CONTENT_TYPE, "application/grpc")], Body::from_stream(stream::pending::<io::Result<Bytes>>()))
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, attempts)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_ends_and_a_session_that_does_not_open_is_tried_again() {
    let stages = [Stage::TlsHandshake, Stage::Http2Handshake, Stage::Headers, Stage::Answers];
    let authority = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    join_all(stages.map(async |stage| {
        let (url, mut attempts) = silent_gateway(stage).await;
        let client = Client::new(Options {
            ca: Some(authority.clone()),
            timeout: Duration::from_secs(1),
            on_refusal: OnRefusal::Retry,
            ..Options::new(vec![url], "key")
        })
        .unwrap();
        let operation = Operation::SetPrice { asset: AssetId(1), price: Price(1) };
        let request: Packed<_> = [Transaction { by: BrokerId::VENUE, operation }].iter().collect();
        let (stream, mut feed) = (client.new_stream(), client.feed(Seq(1)));
        let calls = async {
            let with_id = client.submit(request.clone());
            let (first, second) = (stream.submit(request.clone()), stream.submit(request));
            let ended = tokio::join!(with_id, first, second, client.status(), feed.next_entries());
            assert!(matches!(ended, (Err(_), Err(_), Err(_), Err(_), Err(_))));
        };
        timeout(TIMEOUT, calls).await.unwrap_or_else(|_| panic!("a call waits for ever at {stage:?}"));
        if stage != Stage::Answers {
            let twice = async { (attempts.recv().await, attempts.recv().await) };
            timeout(TIMEOUT, twice).await.unwrap_or_else(|_| panic!("a session waits for ever at {stage:?}"));
        }
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn java_dials_again_if_a_new_connection_stays_silent() {
    if !Language::all().contains(&Language::Java) {
        return;
    }
    let (url, mut attempts) = silent_gateway(Stage::Http2Handshake).await;
    let manifest = Manifest { gateways: vec![url], ..Venue::start(1, false).manifest.clone() };
    let client = Driver::patient(Language::Java, &manifest);
    let twice = async { (attempts.recv().await, attempts.recv().await) };
    tokio::select! { _ = twice => {}, answer = client.ask("submit - 1 2 5") => panic!("it dialed once: {answer}") }
}
