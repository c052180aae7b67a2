//! Clients of HTTP/1.1 that close their sending side.

use std::{convert::Infallible, time::Duration};

use axum::{Router, body::Body, routing::get};
use futures_util::{StreamExt, stream};
use keelhaul_http_server::Budgets;
use tokio::{io::AsyncWriteExt, sync::mpsc};

use crate::rig::{Recorder, ask_on_each, connect, read_head, send_on_each, start};

#[tokio::test]
async fn a_client_that_closes_its_sending_side_gets_its_answers() {
    let slow = async || tokio::time::sleep(Duration::from_millis(5)).await;
    let address = start(Router::new().fallback(slow), Budgets::default());
    for _ in 0..30 {
        let mut pool = connect(address, 1).await;
        send_on_each(&mut pool, "/").await;
        send_on_each(&mut pool, "/").await;
        pool[0].shutdown().await.unwrap();
        for _ in 0..2 {
            assert!(read_head(&mut pool[0]).await.starts_with("HTTP/1.1 200"));
        }
    }
}

#[tokio::test]
async fn in_a_crowd_each_half_closed_call_is_either_served_or_refused() {
    let mut port = Recorder::start(Budgets::default());
    let mut pool = connect(port.address, 400).await;
    let gate = port.stall().await;
    send_on_each(&mut pool, "/").await;
    for socket in &mut pool {
        socket.shutdown().await.unwrap();
    }
    gate.wait();
    let mut statuses = Vec::new();
    for socket in &mut pool {
        statuses.push(read_head(socket).await[9..12].to_owned());
    }
    let [served, refused] = ["200", "429"].map(|status| statuses.iter().filter(|&it| it == status).count());
    assert_eq!((served, served + refused), (port.take_served().len(), 400));
}

#[tokio::test]
async fn a_silent_stream_of_events_ends_when_its_client_hangs_up() {
    let (opened, mut streams) = mpsc::unbounded_channel();
    let events = async move || {
        let (sender, mut receiver) = mpsc::channel::<String>(1);
        opened.send(sender).unwrap();
        let events = stream::poll_fn(move |context| receiver.poll_recv(context));
        ([("content-type", "text/event-stream")], Body::from_stream(events.map(Ok::<_, Infallible>)))
    };
    let mut pool = connect(start(Router::new().route("/", get(events)), Budgets::default()), 1).await;
    ask_on_each(&mut pool, "/").await;
    let stream = streams.recv().await.unwrap();
    assert!(!stream.is_closed());
    drop(pool);
    tokio::time::timeout(Duration::from_secs(60), stream.closed()).await.expect("the stream is dropped");
}
