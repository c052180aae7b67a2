//! Stand-ins for gateways, which hand each copy of a submission to the test, and pass all else on to a real gateway.
//!
//! A session's submissions are handed over one by one, as plain calls.

use std::{
    error::Error,
    future::poll_fn,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::Request,
    http::{StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use keelhaul_client::{Code, Failure, rpc};
use keelhaul_manifest::Manifest;
use prost::Message;
use serde_json::json;
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
};
use tonic::{Status, client::GrpcService, transport::Endpoint};

use crate::venue::TIMEOUT;

const SUBMIT: &str = "/keelhaul.v1.Keelhaul/Submit";
/// The calls that carry several requests.
const SHARED: [&str; 2] = ["/v1/submissions", "/keelhaul.v1.Keelhaul/SubmitEach"];
/// Before each gRPC message come a flag and its length.
const FRAME_HEAD_BYTES: usize = 5;

pub struct Relay {
    /// The cluster, with the stand-ins as its gateways.
    pub manifest: Manifest,
    /// What its sessions say to a ping.
    pub is_connected: Arc<AtomicBool>,
    copies: mpsc::UnboundedReceiver<HeldCopy>,
}

/// A call that can be made to the real gateway at any time.
#[derive(Clone)]
pub struct Call {
    gateway: String,
    head: Parts,
    pub body: Bytes,
}

/// A copy of a submission, whose sender waits for the test to decide its fate.
pub struct HeldCopy {
    pub call: Call,
    answer: oneshot::Sender<Response>,
}

impl Relay {
    pub async fn start(real: &Manifest, count: usize) -> Self {
        let (held, copies) = mpsc::unbounded_channel();
        let gateway = real.gateways[0].clone();
        let is_connected = Arc::new(AtomicBool::new(true));
        let says_so = is_connected.clone();
        let router = Router::new().fallback(async move |request: Request| {
            let (mut head, body) = request.into_parts();
            // It is as if it stood at the gateway's own address, and it adds no header.
            head.headers.get_mut("keelhaul-url").into_iter().for_each(|url| *url = gateway.parse().unwrap());
            if head.uri.path().ends_with("/Session") {
                return session(Call { gateway, head, body: Bytes::new() }, body, held, says_so);
            }
            let Ok(body) = to_bytes(body, usize::MAX).await else {
                return StatusCode::BAD_REQUEST.into_response();
            };
            let call = Call { gateway, head, body };
            if ![["/v1/transactions", SUBMIT], SHARED].as_flattened().contains(&call.head.uri.path()) {
                return call.deliver().await;
            }
            let (answer, answered) = oneshot::channel();
            _ = held.send(HeldCopy { call, answer });
            answered.await.unwrap_or_else(|_| broken())
        });
        let mut gateways = Vec::new();
        for _ in 0..count {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            gateways.push(format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(axum::serve(listener, router.clone()).into_future());
        }
        Self { manifest: Manifest { gateways, ..real.clone() }, is_connected, copies }
    }

    pub async fn next(&mut self) -> HeldCopy {
        tokio::time::timeout(TIMEOUT, self.copies.recv()).await.expect("another copy comes").unwrap()
    }

    /// Lets every copy through, for ever.
    pub async fn pass_all(&mut self) -> String {
        loop {
            self.next().await.pass().await;
        }
    }
}

fn session(
    mut call: Call,
    body: Body,
    held: mpsc::UnboundedSender<HeldCopy>,
    is_connected: Arc<AtomicBool>,
) -> Response {
    call.head.uri = format!("{}{SUBMIT}", call.gateway).parse().unwrap();
    let (outbox, mut answers) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (mut pieces, mut unread) = (body.into_data_stream(), Vec::new());
        while let Some(Ok(piece)) = pieces.next().await {
            unread.extend(piece);
            while let Some(rpc::Submissions { submissions, ping, .. }) = take_frame(&mut unread) {
                _ = outbox.send(rpc::Answers {
                    connected: ping.then(|| is_connected.load(Relaxed)),
                    ..Default::default()
                });
                for rpc::Submission { id, request, .. } in submissions {
                    let ((answer, answered), outbox) = (oneshot::channel(), outbox.clone());
                    _ = held.send(HeldCopy {
                        call: Call { body: frame(&request.unwrap()), ..call.clone() },
                        answer,
                    });
                    tokio::spawn(async move {
                        let answers =
                            vec![rpc::Answer { id, result: Some(result_of(answered.await.ok()).await) }];
                        outbox.send(rpc::Answers { answers, ..Default::default() }).ok()
                    });
                }
            }
        }
    });
    let answers = futures_util::stream::poll_fn(move |context| answers.poll_recv(context));
    let body = Body::from_stream(answers.map(|answers| io::Result::Ok(frame(&answers))));
    ([(header::CONTENT_TYPE, "application/grpc")], body).into_response()
}

async fn result_of(response: Option<Response>) -> rpc::answer::Result {
    let Some(response) = response else {
        return rpc::answer::Result::Error(Code::OutcomeUnknown.because("cut").into());
    };
    if let Some(status) = Status::from_header_map(response.headers()) {
        return rpc::answer::Result::Error(rpc::failure_of(&status).unwrap().into());
    }
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    rpc::answer::Result::Reply(take_frame(&mut body.into()).unwrap())
}

pub fn frame(message: &impl Message) -> Bytes {
    [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat().into()
}

pub fn take_frame<M: Message + Default>(bytes: &mut Vec<u8>) -> Option<M> {
    let end = FRAME_HEAD_BYTES + u32::from_be_bytes(*bytes.get(1..)?.first_chunk()?) as usize;
    let message = M::decode(bytes.get(FRAME_HEAD_BYTES..end)?).unwrap();
    bytes.drain(..end);
    Some(message)
}

/// An answer that breaks off, as when a gateway dies.
fn broken() -> Response {
    Body::from_stream(futures_util::stream::iter([Err::<Bytes, _>(io::Error::other("cut"))])).into_response()
}

impl Call {
    fn is_grpc(&self) -> bool {
        self.head.uri.path().starts_with("/keelhaul.")
    }

    /// Repeats it for as long as the cluster is too busy for it.
    pub async fn deliver(&self) -> Response {
        loop {
            let Some(response) = self.deliver_once().await else { continue };
            let code = response.headers().get("keelhaul-code").map_or("", |code| code.to_str().unwrap());
            let status = code.parse::<Code>().map_or(response.status().as_u16(), Code::http_status);
            if ![429, 503, 504].contains(&status) {
                return response;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Gives nothing if the call's own deadline passes first.
    async fn deliver_once(&self) -> Option<Response> {
        if self.is_grpc() {
            let mut channel = Endpoint::new(self.gateway.clone()).unwrap().connect().await.unwrap();
            poll_fn(|context| GrpcService::poll_ready(&mut channel, context)).await.unwrap();
            let body = tonic::body::Body::new(Body::from(self.body.clone()));
            return match channel.call(Request::from_parts(self.head.clone(), body)).await {
                Err(error) if error.source().is_some_and(|it| it.is::<tonic::TimeoutExpired>()) => None,
                response => Some(response.unwrap().map(Body::new)),
            };
        }
        let request = reqwest::Client::new()
            .request(self.head.method.clone(), format!("{}{}", self.gateway, self.head.uri));
        let response =
            request.headers(self.head.headers.clone()).body(self.body.clone()).send().await.unwrap();
        Some(Response::<reqwest::Body>::from(response).map(Body::new))
    }
}

impl HeldCopy {
    pub fn size_bytes(&self) -> usize {
        self.call.body.len()
    }

    pub fn is_shared(&self) -> bool {
        SHARED.contains(&self.call.head.uri.path())
    }

    pub async fn pass(self) {
        _ = self.answer.send(self.call.deliver().await);
    }

    /// Breaks off the answer. The copy may still be delivered, as if it had been held up on its way.
    pub fn cut(self) -> Call {
        self.call
    }

    pub fn refuse(self, failure: Failure) {
        self.refuse_as(failure.code.name(), failure);
    }

    pub fn refuse_as(self, code: &'static str, failure: Failure) {
        let response = self.refusal(code, failure);
        _ = self.answer.send(response);
    }

    /// Answers as a gateway does that has noticed a proxy.
    pub fn refuse_as_proxied(self, failure: Failure) {
        let response = self.refusal(failure.code.name(), failure);
        _ = self.answer.send(([("keelhaul-proxied", "true")], response).into_response());
    }

    /// Over HTTP a wait of whole seconds is given only in the header, and any other only in the body.
    fn refusal(&self, code: &'static str, failure: Failure) -> Response {
        if self.call.is_grpc() {
            let mut status = rpc::status_of(failure);
            status.metadata_mut().insert("keelhaul-code", code.parse().unwrap());
            status.into_http::<Body>()
        } else {
            let status = StatusCode::from_u16(failure.code.http_status()).unwrap();
            let seconds =
                failure.retry_after.filter(|wait| wait.subsec_nanos() == 0).map(|wait| wait.as_secs());
            let mut error = rpc::Error { code: code.to_owned(), ..failure.into() };
            error.retry_after_ms.take_if(|_| seconds.is_some());
            let advice = seconds.map(|seconds| [(header::RETRY_AFTER, seconds)]);
            (status, advice, Json(json!({"error": error}))).into_response()
        }
    }
}
