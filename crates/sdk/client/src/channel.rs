//! Calls to one gateway, on a connection that is made when first used, and again whenever it breaks.
//!
//! The gRPC library's own channel hides its streams behind three more tasks, and a [session](crate::session) needs none.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use h2::{Reason, RecvStream, SendStream, client::ResponseFuture};
use http_body::Frame;
use http_body_util::BodyExt;
use keelhaul_public_types::api::PROXIED_HEADER;
use tokio::runtime::Handle;
use tonic::{
    ConnectError,
    body::Body,
    codegen::{
        Service, StdError,
        http::{HeaderValue, Request, Response, StatusCode, Uri, header},
    },
};

use crate::{
    dialer::{Dialed, Dialer},
    transport::causes,
};

const USER_AGENT: &str = concat!("keelhaul-rust/", env!("CARGO_PKG_VERSION"));

/// A connection that is being made, or has been. All who wait for it share its failure too.
type Dialing = Shared<BoxFuture<'static, Result<Dialed, String>>>;

/// Clones share the connection.
#[derive(Clone)]
pub struct Channel(Arc<Inner>);

struct Inner {
    dialer: Arc<Dialer>,
    /// Connections stay with the runtime in which the client was made, whoever calls.
    runtime: Handle,
    latest: Mutex<Option<Dialing>>,
}

impl Channel {
    pub fn new(dialer: Dialer) -> Self {
        Self(Arc::new(Inner { dialer: dialer.into(), runtime: Handle::current(), latest: None.into() }))
    }

    pub fn uri(&self) -> &Uri {
        &self.0.dialer.uri
    }

    /// The connection on which a call can begin.
    fn connection(&self) -> Dialing {
        let mut latest = self.0.latest.lock().unwrap_or_else(PoisonError::into_inner);
        let is_broken = |made: &Result<Dialed, _>| {
            !matches!(made.clone().map(|it| it.calls.ready().now_or_never()), Ok(None | Some(Ok(_))))
        };
        latest.take_if(|dialing| dialing.peek().is_some_and(is_broken));
        let dial = || {
            let dialer = self.0.dialer.clone();
            let dialing = async move { dialer.dial().await.map_err(|error| causes(&*error)) };
            let task = self.0.runtime.spawn(dialing);
            let dialing = task.map(|made| made.unwrap_or_else(|_| Err("the runtime stopped".into())));
            // It is seen through even if its caller leaves, so that the next does not find an old failure.
            let dialing = dialing.boxed().shared();
            self.0.runtime.spawn(dialing.clone());
            dialing
        };
        latest.get_or_insert_with(dial).clone()
    }

    /// Begins a call with its first message, which may be its last too.
    pub async fn begin(
        &self,
        mut request: Request<()>,
        message: Bytes,
        is_last: bool,
    ) -> Result<(Response<RecvStream>, SendStream<Bytes>), StdError> {
        let Dialed { mut calls, mark } =
            self.connection().await.map_err(|cause| ConnectError(cause.into()))?;
        request.headers_mut().insert(header::USER_AGENT, HeaderValue::from_static(USER_AGENT));
        let (response, mut stream) = calls.send_request(request, false)?;
        // If this fails, the answer says why.
        _ = stream.send_data(message, is_last);
        let mut response = grpc_only(response).await?;
        if response.headers().get(PROXIED_HEADER) == Some(&mark) {
            response.headers_mut().remove(PROXIED_HEADER);
        }
        Ok((response, stream))
    }
}

/// A web page or a redirect is an error that says so. The library would read it as messages.
async fn grpc_only(response: ResponseFuture) -> Result<Response<RecvStream>, StdError> {
    let response = response.await?;
    let text = |name| response.headers().get(name)?.to_str().ok();
    let (status, kind) = (response.status(), text(header::CONTENT_TYPE).unwrap_or("no content"));
    if status == StatusCode::OK && kind.starts_with("application/grpc") {
        return Ok(response);
    }
    let target = text(header::LOCATION).map(|url| format!(", to {url}")).unwrap_or_default();
    let server = text(header::SERVER).map(|name| format!(", from {name}")).unwrap_or_default();
    Err(format!("the answer is not a gateway's: HTTP {status}{target} ({kind}{server})").into())
}

/// For calls whose request is one message.
impl Service<Request<Body>> for Channel {
    type Response = Response<Replies>;
    type Error = StdError;
    type Future = BoxFuture<'static, Result<Self::Response, StdError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), StdError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let (channel, (head, body)) = (self.clone(), request.into_parts());
        Box::pin(async move {
            let message = body.collect().await?.to_bytes();
            Ok(channel.begin(Request::from_parts(head, ()), message, true).await?.0.map(Replies))
        })
    }
}

/// The body of an answer.
pub struct Replies(pub RecvStream);

impl Replies {
    /// The next piece, for which the gateway may then send another.
    pub fn poll_piece(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        self.0.poll_data(context).map_ok(|piece| {
            _ = self.0.flow_control().release_capacity(piece.len());
            piece
        })
    }
}

impl http_body::Body for Replies {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let frame = match ready!(self.poll_piece(context)) {
            Some(piece) => piece.map(|piece| Some(Frame::data(piece))),
            None => ready!(self.0.poll_trailers(context)).map(|trailers| trailers.map(Frame::trailers)),
        };
        // A gateway that has answered early so says that it needs no more of the request.
        let is_early = |error: &h2::Error| error.is_reset() && error.reason() == Some(Reason::NO_ERROR);
        Poll::Ready(frame.transpose().filter(|frame| !frame.as_ref().is_err_and(is_early)))
    }
}
