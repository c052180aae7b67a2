//! Frames of one byte take no more memory than is counted.

use std::net::SocketAddr;

use axum::{Extension, Router, body::Body, routing::get};
use futures_util::StreamExt;
use keelhaul_http_server::{Budgets, Connection, Owner};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
};

use crate::rig::start;

const ONE_BYTE: [u8; 10] = [0, 0, 1, 0, 0, 0, 0, 0, 1, b'x'];
const PING: u8 = 6;

/// A port whose calls hand their bodies over unread, and never end.
fn port(owner: Option<Owner>, budgets: Budgets) -> (SocketAddr, mpsc::UnboundedReceiver<Body>) {
    let (sender, bodies) = mpsc::unbounded_channel();
    let call = async move |Extension(connection): Extension<Connection>, body: Body| {
        assert!(owner.is_none_or(|owner| connection.identify(owner)));
        sender.send(body).unwrap();
        std::future::pending::<()>().await
    };
    (start(Router::new().route("/", get(call)), budgets), bodies)
}

/// Opens HTTP/2, and a call on its first stream.
async fn call(address: SocketAddr) -> TcpStream {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend([0, 0, 0, 4, 0, 0, 0, 0, 0]);
    bytes.extend([0, 0, 6, 1, 4, 0, 0, 0, 1, 0x82, 0x86, 0x84, 0x01, 1, b'a']);
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.set_nodelay(true).unwrap();
    deliver(&mut socket, &bytes).await.unwrap();
    socket
}

/// Returns once the port has read these frames.
async fn deliver(socket: &mut TcpStream, frames: &[u8]) -> std::io::Result<()> {
    socket.write_all(&[frames, &[0, 0, 8, PING], &[0; 13]].concat()).await?;
    let mut head = [0; 9];
    while head[3] != PING {
        socket.read_exact(&mut head).await?;
        socket.read_exact(&mut vec![0; head[2].into()]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn frames_that_wait_unread_are_joined_and_cost_no_connection() {
    let (address, mut bodies) = port(Some(Owner::Broker(7)), Budgets::default());
    let mut socket = call(address).await;
    let mut pieces = bodies.recv().await.unwrap().into_data_stream();
    deliver(&mut socket, &ONE_BYTE.repeat(60_000)).await.expect("the connection stays open");
    assert_eq!(pieces.next().await.unwrap().unwrap(), vec![b'x'; 16 << 10]);
}

#[tokio::test]
async fn the_table_in_which_frames_were_queued_counts_against_the_budget() {
    let (address, _bodies) = port(None, Budgets { anonymous_bytes: 128 << 10, ..Budgets::default() });
    let large = [&[0, 0x3e, 0x80], &ONE_BYTE[3..9], &[b'x'; 16_000]].concat();
    assert!(deliver(&mut call(address).await, &large.repeat(4)).await.is_ok());
    let mut socket = call(address).await;
    _ = deliver(&mut socket, &ONE_BYTE.repeat(6_400)).await;
    assert!(deliver(&mut socket, &[]).await.is_err());
}

#[tokio::test]
async fn the_table_of_streams_counts_against_the_budget_after_their_end() {
    let (address, _bodies) = port(None, Budgets { anonymous_bytes: 96 << 10, ..Budgets::default() });
    let ask =
        |stream: u32| [&[0, 0, 6, 1, 5], &stream.to_be_bytes()[..], &[0x82, 0x86, 0x85, 1, 1, b'a']].concat();
    let mut socket = call(address).await;
    for stream in (3..2_000).step_by(2) {
        deliver(&mut socket, &ask(stream)).await.expect("one at a time takes no room");
    }
    _ = deliver(&mut socket, &Vec::from_iter((2_001..4_000).step_by(2).flat_map(ask))).await;
    let mut closed = Vec::new();
    let closed = tokio::time::timeout(std::time::Duration::from_secs(60), socket.read_to_end(&mut closed));
    assert!(closed.await.is_ok(), "the connection is still open");
}
