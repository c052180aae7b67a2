//! Calls that are pipelined on one connection of HTTP/1.1. The test takes the gateway's calls, and answers none.

use std::time::Duration;

use keelhaul_protocol::timing::REQUEST_DEADLINE;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{rig::*, *};

#[tokio::test]
#[should_panic(expected = "the second had no answer after 5 s")]
async fn known_issue_what_a_pipelined_call_has_waited_for_its_turn_counts_towards_its_deadline() {
    let rig = Rig::start(&[("key", BrokerId(1))], async {}.boxed());
    let body = r#"{"accounts":[1]}"#;
    let calls = ["keep-alive", "close"].map(|connection| {
        let head = format!("host: a\r\nauthorization: Bearer key\r\nconnection: {connection}");
        format!("POST /v1/query HTTP/1.1\r\n{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    });
    let mut socket = TcpStream::connect(rig.address).await.unwrap();
    let (sent_at, mut answers) = (Instant::now(), String::new());
    socket.write_all(calls.concat().as_bytes()).await.unwrap();
    timeout(Duration::from_secs(60), socket.read_to_string(&mut answers)).await.unwrap().unwrap();
    assert_eq!(answers.matches("HTTP/1.1 ").count(), 2, "{answers}");
    assert!(sent_at.elapsed() < REQUEST_DEADLINE, "the second had no answer after 5 s");
}
