//! Writes whose bodies never come in full.

use futures_util::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{rig::*, *};

#[tokio::test]
async fn a_write_whose_time_ends_before_its_body_is_refused_and_not_in_doubt() {
    let rig = Rig::start(&[("key", BrokerId::VENUE)], async {}.boxed());
    let call = async |path| {
        let mut socket = TcpStream::connect(rig.address).await.unwrap();
        let call =
            format!("POST {path} HTTP/1.1\r\nauthorization: Bearer key\r\ncontent-length: 9\r\n\r\n{{");
        socket.write_all(call.as_bytes()).await.unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains("unavailable"), "{path}: {answer}");
    };
    join_all(["/v1/transactions", "/v1/submissions", "/v1/keys", "/keelhaul.v1.Keelhaul/Submit"].map(call))
        .await;
}
