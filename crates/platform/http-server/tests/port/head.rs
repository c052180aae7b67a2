//! The answer to a HEAD has no body, whoever makes it.

use axum::{
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
};
use keelhaul_http_server::{Budgets, Connection, Incoming, Routes, Unsent, serve};
use tokio::net::TcpStream;

/// Unlike a router, it pays no heed to the method.
struct Refuser;

impl Routes for Refuser {
    async fn answer(&self, _: Request<Incoming>, _: &Connection) -> (Response, Unsent) {
        ((StatusCode::UNAUTHORIZED, "no key").into_response(), None)
    }
}

#[tokio::test]
async fn a_head_over_http2_gets_the_status_and_the_length_but_no_body() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, || None, Refuser, Budgets::default(), Default::default()));
    let (mut client, connection) =
        h2::client::handshake(TcpStream::connect(address).await.unwrap()).await.unwrap();
    tokio::spawn(connection);
    let request = Request::head(format!("http://{address}/")).body(()).unwrap();
    let answer = client.send_request(request, true).unwrap().0.await.unwrap();
    assert_eq!((answer.status().as_u16(), answer.headers()["content-length"].as_bytes()), (401, &b"6"[..]));
    assert!(answer.body().is_end_stream());
}
