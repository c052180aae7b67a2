//! A client in front of a gateway that the test plays, frame by frame.

use std::{future::poll_fn, time::Duration};

use bytes::{Bytes, BytesMut};
use h2::{RecvStream, SendStream, server};
use keelhaul_api_types::{Answer, Answers, Submissions, SubmitReply, answer, framing};
use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, Price, Transaction};
use prost::Message;
use tokio::{net::TcpListener, sync::mpsc, task::JoinHandle, time::timeout};
use tonic::codegen::http::Response;

use super::whole_length;
use crate::{Client, Options};

struct Played {
    requests: RecvStream,
    unread: BytesMut,
    answers: SendStream<Bytes>,
    connection: JoinHandle<()>,
}

impl Played {
    /// Takes the client's next connection and session. It may send only a kilobyte unread.
    async fn accept(listener: &TcpListener) -> Self {
        let (socket, _) = listener.accept().await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut calls = server::Builder::new().initial_window_size(1 << 10).handshake(socket).await.unwrap();
        let (request, mut reply) = calls.accept().await.unwrap().unwrap();
        assert_eq!(request.uri().path(), "/venue/keelhaul.v1.Keelhaul/Session");
        assert_eq!(request.headers()["authorization"], "Bearer key");
        let head = Response::builder().header("content-type", "application/grpc").body(()).unwrap();
        let answers = reply.send_response(head, false).unwrap();
        let connection = tokio::spawn(async move { _ = poll_fn(|context| calls.poll_closed(context)).await });
        Self { requests: request.into_body(), unread: BytesMut::new(), answers, connection }
    }

    /// Reads so many submissions, and gives each one's id and the size of its transactions.
    async fn read(&mut self, count: usize) -> Vec<(u64, usize)> {
        let mut read = Vec::new();
        while read.len() < count {
            let piece = self.requests.data().await.unwrap().unwrap();
            self.requests.flow_control().release_capacity(piece.len()).unwrap();
            self.unread.extend(piece);
            while let Some(length) = whole_length(&self.unread).unwrap() {
                let message = Submissions::decode(&self.unread.split_to(length)[framing::HEAD_BYTES..]);
                let submissions = message.unwrap().submissions.into_iter();
                read.extend(submissions.map(|it| (it.id, it.request.unwrap().packed.len())));
            }
        }
        read
    }

    /// Answers each in a message of its own, with its size for a warning. The frames pay no heed to the messages.
    fn answer(&mut self, submissions: &[(u64, usize)], frame_bytes: usize) {
        let message = |&(id, size): &(u64, usize)| {
            let reply = SubmitReply { warning: Some(size.to_string()), ..SubmitReply::default() };
            let answers = vec![Answer { id, result: Some(answer::Result::Reply(reply)) }];
            framing::encode(&Answers { answers, ..Answers::default() })
        };
        for frame in Vec::from_iter(submissions.iter().flat_map(message)).chunks(frame_bytes) {
            self.answers.send_data(Bytes::copy_from_slice(frame), false).unwrap();
        }
    }
}

async fn start() -> (Client, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = Options::new(vec![format!("http://{}/venue/", listener.local_addr().unwrap())], "key");
    (Client::new(Options { timeout: Duration::from_secs(600), ..options }).unwrap(), listener)
}

fn marks(count: usize) -> Packed<Transaction> {
    let operation = Operation::SetPrice { asset: AssetId(1), price: Price(1) };
    std::iter::repeat_n(Transaction { by: BrokerId(0), operation }, count).collect()
}

#[tokio::test]
async fn messages_cross_a_narrow_window_in_order_and_answers_are_read_however_they_are_cut() {
    let (client, listener) = start().await;
    let mut gateway = Played::accept(&listener).await;
    for frame_bytes in [1, 7, 20, 1_000] {
        let mut results = Vec::new();
        for count in 1..=20 {
            results.push((marks(100 * count).bytes().len(), client.submit(marks(100 * count))));
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let submissions = gateway.read(results.len()).await;
        assert!(submissions.is_sorted());
        gateway.answer(&submissions, frame_bytes);
        for (size, result) in results {
            assert_eq!(result.await.unwrap().warning, Some(size.to_string()));
        }
    }
}

#[tokio::test]
async fn a_garbled_answer_ends_a_session_and_its_request_is_sent_again_on_a_new_connection() {
    let (client, listener) = start().await;
    let (result, mut first) = (client.submit(marks(1)), Played::accept(&listener).await);
    first.read(1).await;
    first.answers.send_data(Bytes::from_static(&[0, 0, 0, 0, 1, 0xff]), false).unwrap();
    while let Some(Ok(_)) = first.requests.data().await {}
    first.connection.abort();
    let mut second = Played::accept(&listener).await;
    let submissions = second.read(1).await;
    second.answer(&submissions, 100);
    result.await.unwrap();
}

#[tokio::test]
async fn a_client_that_is_dropped_gets_its_last_results_and_then_hangs_up() {
    let (client, listener) = start().await;
    let (done, mut results) = mpsc::unbounded_channel();
    client.submit_then(marks(1), move |result| drop(done.send(result)));
    drop(client);
    let mut gateway = Played::accept(&listener).await;
    let submissions = gateway.read(1).await;
    gateway.answer(&submissions, 100);
    results.recv().await.unwrap().unwrap();
    timeout(Duration::from_secs(60), gateway.connection).await.expect("the connection is closed").unwrap();
}
