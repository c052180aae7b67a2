//! What a client can do within the rules of HTTP/2, with frames that are written by hand.

use keelhaul_client::rpc::{self, Answers};
use keelhaul_protocol::{NodeId, Role};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{Caller, TIMEOUT, Venue, until};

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

/// How many answers are in the whole messages that a session's body begins with.
fn count_answers(mut body: &[u8]) -> usize {
    let mut count = 0;
    while let Some((&[_, length @ ..], rest)) = body.split_first_chunk::<5>()
        && let Some((message, rest)) = rest.split_at_checked(u32::from_be_bytes(length) as usize)
    {
        count += rpc::decode::<Answers>(message.to_vec().into(), |_| Ok(())).unwrap().answers.len();
        body = rest;
    }
    count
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

    let mut body = Vec::new();
    loop {
        match next_frame(&mut socket).await.expect("the session is not cut off") {
            (DATA, _, payload) => body.extend(payload),
            (HEADERS, ..) => break,
            _ => {}
        }
    }
    assert_eq!(count_answers(&body), COUNT);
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

/// On a busy machine the long message may be done before the rest is sent, and then this begins again.
#[tokio::test]
async fn a_session_that_works_through_a_long_message_does_not_keep_its_connection_from_being_read() {
    const COUNT: usize = 100_000;
    let venue = Venue::empty();
    let submissions = [10, 0].repeat(COUNT);
    let message = [&[0][..], &(submissions.len() as u32).to_be_bytes(), &submissions].concat();
    let long: Vec<_> = message.chunks(16 << 10).flat_map(|piece| frame(DATA, 0, 1, piece)).collect();
    let rest = [frame(DATA, 0, 1, &[0; 5]).repeat(10_000), frame(PING, 0, 0, &[0; 8])].concat();
    until(async || {
        let mut socket = open_session(&venue.broker(1, 0), 1 << 30).await;
        socket.write_all(&long).await.unwrap();
        let mut body = Vec::new();
        loop {
            match next_frame(&mut socket).await.unwrap() {
                (DATA, _, payload) => {
                    if body.is_empty() {
                        socket.write_all(&rest).await.unwrap();
                    }
                    body.extend(payload);
                }
                (HEADERS, ..) => return None,
                (PING, ..) => return (count_answers(&body) < COUNT / 2).then_some(()),
                _ => {}
            }
        }
    })
    .await;
}

/// 127 sessions leave room for 129 calls of 8 KiB. Those whose bodies never end keep it until their deadline.
#[tokio::test]
async fn a_broker_may_have_as_many_calls_open_as_its_memory_holds_and_no_more() {
    let venue = Venue::empty();
    let broker = venue.broker(1, 0);
    let (mut socket, mut streams) = (open_session(&broker, 1 << 30).await, (3..).step_by(2));
    for stream in streams.by_ref().take(126) {
        socket.write_all(&call(stream, "/keelhaul.v1.Keelhaul/Session", &broker.key)).await.unwrap();
        while next_frame(&mut socket).await.unwrap().0 != HEADERS {}
    }
    for stream in streams.take(130) {
        let calls = [call(stream, "/v1/transactions", &broker.key), frame(PING, 0, 0, &[0; 8])];
        socket.write_all(&calls.concat()).await.unwrap();
        while next_frame(&mut socket).await.unwrap().0 != PING {}
    }
    let mut codes = Vec::new();
    while codes.len() < 130 {
        if let (DATA, _, body) = next_frame(&mut socket).await.unwrap() {
            codes.push(serde_json::from_slice::<serde_json::Value>(&body).unwrap()["error"]["code"].take());
        }
    }
    assert_eq!(codes.iter().filter(|code| *code == "overloaded").count(), 1, "{codes:?}");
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
