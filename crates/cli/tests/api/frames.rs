//! What a client can do within the rules of HTTP/2, with frames that are written by hand.

use keelhaul_client::rpc::{self, Answers};
use keelhaul_protocol::{NodeId, Role};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{Caller, TIMEOUT, Venue};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn call(stream: u32, path: &str, key: &str) -> Vec<u8> {
    let bearer = format!("Bearer {key}");
    let headers = [(":method", "POST"), (":scheme", "http"), (":path", path), ("authorization", &bearer)];
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let block = headers.map(|(name, value)| [vec![0], text(name), text(value)].concat()).concat();
    frame(HEADERS, END_HEADERS, stream, &block)
}

/// The next frame's kind, flags and payload.
async fn next_frame(socket: &mut TcpStream) -> std::io::Result<(u8, u8, Vec<u8>)> {
    let mut head = [0; 9];
    timeout(TIMEOUT, socket.read_exact(&mut head)).await.expect("the gateway is silent")?;
    let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
    socket.read_exact(&mut payload).await?;
    Ok((head[3], head[4], payload))
}

/// A connection whose first stream is an open session, and which lets each answer send so many bytes.
async fn open_session(caller: &Caller, window: u32) -> TcpStream {
    caller.get("/v1/status").await.unwrap();
    let mut socket = TcpStream::connect(caller.url.trim_start_matches("http://")).await.unwrap();
    let opening = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat()),
        frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes()),
        call(1, "/keelhaul.v1.Keelhaul/Session", &caller.key),
    ];
    socket.write_all(&opening.concat()).await.unwrap();
    while next_frame(&mut socket).await.unwrap().0 != HEADERS {}
    socket.write_all(&frame(SETTINGS, 1, 0, &[])).await.unwrap();
    socket
}

#[tokio::test]
async fn a_session_answers_all_the_small_messages_that_came_while_its_gateway_was_paused() {
    const COUNT: usize = 30_000;
    /// A message with one submission, which has the id 1 and no transaction.
    const MESSAGE: [u8; 9] = [0, 0, 0, 0, 4, 10, 2, 8, 1];
    let (venue, gateway) = (Venue::empty(), NodeId { role: Role::Gateway, index: 0 });
    let mut socket = open_session(&venue.broker(1, 0), 1 << 30).await;
    let frames = [frame(DATA, 0, 1, &MESSAGE).repeat(COUNT), frame(DATA, END_STREAM, 1, &[])].concat();
    let mut unsent = &frames[..];
    venue.cluster.pause(gateway).unwrap();
    while let Ok(count @ 1..) = socket.try_write(unsent) {
        unsent = &unsent[count..];
    }
    venue.cluster.resume(gateway).unwrap();
    socket.write_all(unsent).await.unwrap();

    let (mut body, mut answered) = (Vec::new(), 0);
    loop {
        match next_frame(&mut socket).await.expect("the session is not cut off") {
            (DATA, _, payload) => body.extend(payload),
            (HEADERS, ..) => break,
            _ => {}
        }
    }
    while let Some(&[_, length @ ..]) = body.first_chunk::<5>() {
        let message: Vec<_> = body.drain(..5 + u32::from_be_bytes(length) as usize).skip(5).collect();
        answered += rpc::decode::<Answers>(message.into(), |_| Ok(())).unwrap().answers.len();
    }
    assert_eq!(answered, COUNT);
}

#[tokio::test]
async fn small_messages_that_are_on_their_way_when_a_session_ends_do_not_cost_it_its_connection() {
    let venue = Venue::empty();
    let mut socket = open_session(&venue.broker(1, 0), 1 << 30).await;
    // Each says that it is compressed, so the first ends the session.
    socket.write_all(&frame(DATA, 0, 1, &[1, 0, 0, 0, 0]).repeat(30_000)).await.unwrap();
    socket.write_all(&frame(PING, 0, 0, &[0; 8])).await.unwrap();
    let mut awaited = vec![HEADERS, PING];
    while !awaited.is_empty() {
        let (kind, ..) = next_frame(&mut socket).await.expect("the connection is not closed");
        awaited.retain(|&it| it != kind);
    }
}

/// Each may be sent 2 MiB that it does not read, and a broker's connections may hold 384.
#[tokio::test]
async fn calls_that_need_no_key_count_against_the_broker_on_whose_connection_they_are() {
    /// A message that asks for the list of services.
    const QUESTION: [u8; 8] = [0, 0, 0, 0, 3, 58, 1, b'*'];
    let venue = Venue::empty();
    let mut socket = open_session(&venue.broker(1, 0), 0).await;
    for stream in (3..500).step_by(2) {
        let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        _ = socket.write_all(&[call(stream, path, ""), frame(DATA, 0, stream, &QUESTION)].concat()).await;
    }
    while next_frame(&mut socket).await.is_ok() {}
    venue.broker(1, 0).get("/v1/status").await.unwrap();
}
