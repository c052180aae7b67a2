//! What becomes of the requests of a connection that the port closes.

use std::{future::pending, time::Duration};

use axum::{http::Request, response::Response};
use futures_util::FutureExt;
use keelhaul_http_server::{Budgets, Connection, Incoming, Owner, Routes, Traffic, Unsent, serve};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{mpsc, oneshot},
    time::timeout,
};

/// Routes that never have room, so that a request which has spent its owner's turn never gets another.
struct HeldBack {
    closes_at_once: bool,
    begun: mpsc::UnboundedSender<(Connection, oneshot::Receiver<()>)>,
}

impl Routes for HeldBack {
    async fn answer(&self, _: Request<Incoming>, connection: &Connection) -> (Response, Unsent) {
        assert!(connection.identify(Owner::Broker(1)));
        let take_turn = || connection.take_turn(Traffic::Calls, Duration::from_secs(1));
        take_turn().now_or_never();
        let (served, outcome) = oneshot::channel();
        _ = self.begun.send((connection.clone(), outcome));
        if self.closes_at_once {
            connection.close("the test says so");
        }
        take_turn().await;
        _ = served.send(());
        (Response::default(), None)
    }

    async fn room(&self) {
        pending().await
    }
}

#[tokio::test]
async fn a_closed_connections_requests_are_dropped_although_their_owner_stays_held_back() {
    let http1 = b"GET / HTTP/1.1\r\nhost: a\r\n\r\n".repeat(2);
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let get = |stream| [0, 0, 3, 1, 5, 0, 0, 0, stream, 0x82, 0x86, 0x84];
    let http2 = [&preface[..], &get(1), &get(3)].concat();
    for (two_calls, closes_at_once, begun_count) in
        [(&http1, false, 1), (&http1, true, 1), (&http2, false, 2), (&http2, true, 1)]
    {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (begun, mut requests)) = (listener.local_addr().unwrap(), mpsc::unbounded_channel());
        let routes = HeldBack { closes_at_once, begun };
        tokio::spawn(serve(listener, || None, routes, Budgets::default(), Default::default()));
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(two_calls).await.unwrap();
        let all_dropped = async {
            let mut open = Vec::new();
            for _ in 0..begun_count {
                open.push(requests.recv().await.unwrap());
            }
            open[0].0.close("the test says so");
            for (_, outcome) in open {
                assert!(outcome.await.is_err(), "it was served");
            }
            _ = socket.read_to_end(&mut Vec::new()).await;
        };
        timeout(Duration::from_secs(60), all_dropped).await.expect("a request or the socket is still held");
        assert!(requests.is_empty(), "a request was begun after its connection was closed");
    }
}
