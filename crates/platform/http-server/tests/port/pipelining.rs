//! From when pipelined calls of HTTP/1.1 are timed.

use std::time::Instant;

use axum::{Extension, Router};
use keelhaul_http_server::{Budgets, Connection};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot},
};

use crate::rig::*;

#[tokio::test]
async fn a_call_in_a_pipeline_that_never_empties_is_not_timed_from_before_it_was_sent() {
    const DEPTH: usize = 200;
    let (taken, mut calls) = mpsc::unbounded_channel();
    let hold = async move |Extension(connection): Extension<Connection>| {
        let (release, released) = oneshot::channel::<()>();
        _ = taken.send((connection.last_arrival(), release));
        _ = released.await;
    };
    let socket = connect(start(Router::new().fallback(hold), Budgets::default()), 1).await.remove(0);
    socket.set_nodelay(true).unwrap();
    let mut socket = BufReader::new(socket);
    let call = format!("GET / HTTP/1.1\r\nhost: {}\r\n\r\n", "a".repeat(175));
    let mut sent_at = vec![Instant::now(); DEPTH];
    socket.write_all(call.repeat(DEPTH).as_bytes()).await.unwrap();
    for number in 0..4 * DEPTH {
        let (arrived_at, release) = calls.recv().await.unwrap();
        // The turn in which it was first seen may have been asked for as the call before it was sent.
        assert!(
            arrived_at >= sent_at[number.saturating_sub(2)],
            "call {number} is taken for older than it is"
        );
        sent_at.push(Instant::now());
        socket.write_all(call.as_bytes()).await.unwrap();
        drop(release);
        read_head(&mut socket).await;
    }
}
