//! Calls that are pipelined on one connection of HTTP/1.1.

use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{rig::*, *};

#[tokio::test]
async fn what_a_pipelined_call_has_waited_for_its_turn_counts_towards_its_deadline() {
    let mut rig = Rig::start(&[("key", BrokerId(1))], async {}.boxed());
    let body = r#"{"txs":[{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}]}"#;
    let head = format!("authorization: Bearer key\r\ncontent-length: {}", body.len());
    let call = format!("POST /v1/transactions HTTP/1.1\r\n{head}\r\n\r\n{body}");
    let mut socket = TcpStream::connect(rig.address).await.unwrap();
    socket.write_all(call.repeat(50).as_bytes()).await.unwrap();
    let mut first_taken_at = None;
    for _ in 0..50 {
        let call = rig.calls.recv().await.unwrap();
        assert!(call.since <= *first_taken_at.get_or_insert_with(std::time::Instant::now));
        call.ticket.answer(Err(Code::Halted.because("the test says so")));
    }
}
