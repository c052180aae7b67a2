//! The gRPC transport, with reflection.
//!
//! The status follows the last message as trailers. The gRPC
//! library's own server would take two buffers of 8 KiB for each call, and encode an answer only when the client is ready
//! to read it, so that nobody could count it.

use std::{
    collections::VecDeque,
    convert::Infallible,
    pin::{Pin, pin},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Router,
    body::Body,
    http::{HeaderMap, HeaderValue, Request, header::CONTENT_TYPE},
    middleware::{Next, from_fn},
    response::Response,
};
use bytes::{Buf, Bytes, BytesMut};
use futures_util::{
    FutureExt, Stream, StreamExt,
    future::{Either, select},
    stream,
};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
pub use keelhaul_api_types::framing::encode;
use keelhaul_api_types::{
    self as rpc, DESCRIPTORS,
    framing::{HEAD_BYTES, head, length},
    status_of,
};
use keelhaul_http_server::{Connection, Incoming};
use keelhaul_protocol::{
    api::{Code, Failure},
    timing::REQUEST_DEADLINE,
};
use prost::Message;
use tokio::time::timeout;
use tonic::{Status, metadata::GRPC_CONTENT_TYPE, server::NamedService};

use crate::{
    api::bearer,
    body,
    caller::Caller,
    deadline::Deadline,
    handlers::{self, submit::Submitted},
    memory::Reservation,
    session,
    vouching::vouched,
};

/// What the path of each call that needs a key begins with.
pub const PREFIX: &str = "/keelhaul.v1.Keelhaul/";
/// The one call whose request is a stream.
pub const SESSION: &str = "Session";
/// Reflection and health need no key, and a request for them holds only a name.
pub const OPEN_MESSAGE_BYTES_MAX: usize = 4 << 10;
/// The largest packed request, and room for others beside it.
const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// A stream is read this far beyond the message that is next. It is a window's worth, so what waits unseen behind it
/// waits no longer than what is seen.
const AHEAD_BYTES_MAX: usize = 2 << 20;
/// Frames that wait are joined into far larger pieces, so little can wait behind one of this size.
const SMALL_MESSAGE_BYTES: usize = 4 << 10;
pub const ARRIVAL_PRECISION: Duration = Duration::from_millis(10);

/// Runs the call `Submit`.
pub async fn submit(caller: &Arc<Caller>, mut request: Request<Incoming>) -> Result<Submitted, Failure> {
    let bytes = only_message(request.body_mut(), caller).await?;
    let mut message: rpc::SubmitRequest = decode(caller, bytes).await?;
    message.id = handlers::submit::id_of(message.id, request.headers())?;
    drop(request);
    handlers::submit::submit_message(caller, message).await
}

/// Runs any other call. It fails only before any of its answer is sent.
pub async fn call(caller: &Arc<Caller>, request: Request<Incoming>) -> Result<Response, Failure> {
    let ((head, mut body), memory) = (request.into_parts(), &caller.memory);
    let method = &head.uri.path()[PREFIX.len()..];
    if [SESSION, "SubmitEach"].contains(&method) {
        handlers::submit::ensure_no_idempotency_key(&head.headers)?;
    }
    if method == SESSION {
        let answers = session::open(caller, Messages::new(body, caller.connection.clone()))?;
        return Ok(respond_each(answers, caller.clone()));
    }
    let bytes = only_message(&mut body, caller).await?;
    // Boxing each keeps small the future that every call needs.
    macro_rules! one {
        ($module:ident::$handler:ident) => {
            one!($module::$handler, encode)
        };
        ($module:ident::$handler:ident, $encode:expr) => {
            async {
                let request = decode(caller, bytes).await?;
                let handler = || handlers::$module::$handler(caller, Clone::clone(&request));
                caller.encode(vouched(caller, handler).await?, $encode).await
            }
            .boxed()
            .await?
        };
    }
    macro_rules! change {
        ($module:ident::$handler:ident) => {
            async {
                caller
                    .encode(handlers::$module::$handler(caller, decode(caller, bytes).await?).await?, encode)
                    .await
            }
            .boxed()
            .await?
        };
    }
    let reply = match method {
        "Feed" => {
            let batches =
                handlers::feed::open::<handlers::feed::Messages>(caller, decode(caller, bytes).await?);
            return Ok(respond_each(batches.boxed().await?.map(|it| it.map(Bytes::from)), caller.clone()));
        }
        "SubmitEach" => {
            let reply =
                handlers::submit_each::submit_message(caller, decode(caller, bytes).await?).boxed().await?;
            handlers::submit_each::encode(reply, encode).await
        }
        "Query" => one!(query::query, handlers::query::Found::encode),
        "GetStream" => one!(reads::stream),
        "GetProof" => one!(reads::proof),
        "GetState" => one!(reads::state),
        "GetLog" => one!(log::log),
        "GetStreamEntry" => one!(log::by_reference),
        "GetRequest" => return request_entries(caller, bytes).boxed().await,
        "FindReference" => one!(references::entries),
        "GetTransaction" => one!(log::transaction),
        "GetStatement" => one!(books::statement),
        "GetAccount" => one!(books::account),
        "GetAsset" => one!(books::asset),
        "ListAssets" => one!(books::assets),
        "ListPositions" => one!(moments::positions),
        "ListHolders" => one!(moments::holders),
        "ListAccounts" => one!(moments::accounts),
        "ListInstructions" => one!(open_items::instructions),
        "GetInstruction" => one!(open_items::instruction),
        "GetInstructionHistory" => one!(instruction_history::history),
        "SummarizeInstructions" => one!(instruction_summary::summary),
        "ListReservations" => one!(open_items::reservations),
        "ListOrders" => one!(open_items::orders),
        "GetStatus" => one!(status::status),
        "GetBatch" => one!(status::batch),
        "AddKey" => {
            let request = decode(caller, bytes).await?;
            encode(&handlers::keys::add_key(caller, &head.headers, request).boxed().await?)
        }
        "RevokeKey" => change!(keys::revoke_key),
        "RenewKey" => {
            let key = bearer(&head.headers).unwrap_or_default();
            encode(&handlers::keys::renew_key(caller, key, decode(caller, bytes).await?).boxed().await?)
        }
        "ApproveKeys" => change!(keys::approve_keys),
        "ListKeys" => one!(keys::list_keys),
        _ => return Ok(Status::unimplemented("this release has no such call").into_http()),
    };
    Ok(respond_once(reply, memory))
}

async fn only_message(body: &mut Incoming, caller: &Caller) -> Result<Bytes, Failure> {
    let reading = body::read(body, HEAD_BYTES + MESSAGE_BYTES_MAX, &caller.memory);
    let mut bytes = Deadline::of_body(caller.arrived_at).keep(reading).await?;
    if length(&bytes, MESSAGE_BYTES_MAX)? != Some(bytes.len()) {
        return Err(Code::Malformed.because("this call takes exactly one message"));
    }
    bytes.advance(HEAD_BYTES);
    Ok(bytes)
}

async fn decode<In: Message + Default + 'static>(caller: &Arc<Caller>, bytes: Bytes) -> Result<In, Failure> {
    let owner = caller.clone();
    decode_with(caller, bytes, move |bytes| owner.memory.add(bytes)).await
}

/// A large message is decoded in its broker's turn, away from the threads that serve everybody.
pub async fn decode_with<In: Message + Default + 'static>(
    caller: &Caller,
    bytes: Bytes,
    make_room: impl FnOnce(usize) -> Result<(), Failure> + Send + 'static,
) -> Result<In, Failure> {
    if bytes.len() <= body::QUICK_BYTES_MAX {
        return rpc::decode(bytes, make_room);
    }
    Box::pin(caller.quota.compute(move || rpc::decode(bytes, make_room))).await
}

/// Runs the call `GetRequest`. Lists that are encoded one after another read as one, so its message can go in parts.
async fn request_entries(caller: &Arc<Caller>, bytes: Bytes) -> Result<Response, Failure> {
    let request: rpc::RequestLookup = decode(caller, bytes).await?;
    let found = vouched(caller, || handlers::log::by_id(caller, request.clone())).await?;
    let parts = || found.batches(caller).map(|entries| rpc::RequestEntries { entries });
    let length = parts().fold(0, async |length, part| length + part.encoded_len()).await;
    let data = stream::iter([head(length).to_vec()]).chain(parts().map(|part| part.encode_to_vec()));
    Ok(respond(data.map(|bytes| Frame::data(bytes.into())).chain(stream::iter([success()]))))
}

/// The messages of a stream from the client.
pub struct Messages {
    /// There is none once the client has ended or broken the stream.
    body: Option<Incoming>,
    connection: Connection,
    buffer: BytesMut,
    /// When each part of the buffer arrived, and how many of its bytes are left.
    arrivals: VecDeque<(Instant, usize)>,
}

impl Messages {
    fn new(body: Incoming, connection: Connection) -> Self {
        let (buffer, arrivals) = Default::default();
        Self { body: Some(body), connection, buffer, arrivals }
    }

    /// The next message and when its end arrived, or `None` after the last. The buffer does not shrink, so `memory`
    /// keeps the most that it has held.
    pub async fn next(&mut self, memory: &Reservation) -> Result<Option<(Bytes, Instant)>, Failure> {
        let length = loop {
            match length(&self.buffer, MESSAGE_BYTES_MAX)? {
                Some(length) if length <= self.buffer.len() => break length,
                _ if self.body.is_none() => return Ok(None),
                _ => {
                    let Some(piece) = self.next_piece().await else { continue };
                    // Most are one small message, which the session's own room covers.
                    let is_whole = self.buffer.is_empty()
                        && piece.len() <= SMALL_MESSAGE_BYTES
                        && length(&piece, MESSAGE_BYTES_MAX)? == Some(piece.len());
                    if is_whole {
                        return Ok(Some((piece.slice(HEAD_BYTES..), self.connection.last_arrival())));
                    }
                    self.keep(&piece, memory)?;
                }
            }
        };
        // Nobody knows how long anything has waited in the window, so it is moved here, and the window fills again.
        self.read_beyond(length, memory).now_or_never().transpose()?;
        let mut left = length;
        while let Some((_, bytes)) = self.arrivals.pop_front_if(|&mut (_, bytes)| bytes < left) {
            left -= bytes;
        }
        let (arrived_at, bytes) = self.arrivals.front_mut().expect("the message has arrived");
        *bytes -= left;
        Ok(Some((self.buffer.split_to(length).freeze().split_off(HEAD_BYTES), *arrived_at)))
    }

    /// Does some work, and goes on reading while that waits or yields. The connection's other calls may be behind what is unread.
    pub async fn read_during<T>(
        &mut self,
        memory: &Reservation,
        mut work: Pin<&mut impl Future<Output = Result<T, Failure>>>,
    ) -> Result<T, Failure> {
        // Tokio's `select!` would look at neither once the step has used up its budget.
        match select(work.as_mut(), pin!(self.read_beyond(0, memory))).await {
            Either::Left((outcome, _)) => return outcome,
            Either::Right((outcome, _)) => outcome?,
        }
        work.await
    }

    /// Reads away what the client sends until it has seen the last answer. Small frames that nobody reads would cost it
    /// its connection first.
    pub async fn discard(self) {
        let Self { body: Some(mut body), buffer, .. } = self else { return };
        drop(buffer);
        let read_all = async { while let Ok(Some(_)) = body::next_piece(&mut body).await {} };
        _ = timeout(REQUEST_DEADLINE, read_all).await;
    }

    async fn read_beyond(&mut self, length: usize, memory: &Reservation) -> Result<(), Failure> {
        while self.body.is_some() && self.buffer.len() < length + AHEAD_BYTES_MAX {
            let Some(piece) = self.next_piece().await else { break };
            self.keep(&piece, memory)?;
            memory.grow_to(2 * self.buffer.len() - length)?;
        }
        Ok(())
    }

    async fn next_piece(&mut self) -> Option<Bytes> {
        let piece = body::next_piece(self.body.as_mut()?).await.ok().flatten();
        self.body.take_if(|_| piece.is_none());
        piece
    }

    fn keep(&mut self, piece: &[u8], memory: &Reservation) -> Result<(), Failure> {
        memory.grow_to(self.buffer.len() + piece.len())?;
        self.buffer.extend_from_slice(piece);
        let now = self.connection.last_arrival();
        match self.arrivals.back_mut() {
            Some((time, bytes)) if now < *time + ARRIVAL_PRECISION => *bytes += piece.len(),
            _ => self.arrivals.push_back((now, piece.len())),
        }
        Ok(())
    }
}

pub fn respond_once(message: Bytes, memory: &Reservation) -> Response {
    memory.cover(message.len());
    respond(stream::iter([Frame::data(message), success()]))
}

/// Sends encoded messages until they end, or one is a failure.
fn respond_each(
    messages: impl Stream<Item = Result<Bytes, Failure>> + Send + 'static,
    caller: Arc<Caller>,
) -> Response {
    let mut longest = 0;
    let frames = messages.map(move |message| match message {
        Ok(bytes) => {
            if bytes.len() > longest {
                longest = bytes.len();
                caller.memory.cover(longest);
            }
            Frame::data(bytes)
        }
        Err(failure) => {
            let mut trailers = HeaderMap::new();
            status_of(failure).add_header(&mut trailers).expect("a status's message is escaped");
            Frame::trailers(trailers)
        }
    });
    respond(frames.chain(stream::once(async { success() })))
}

fn success() -> Frame<Bytes> {
    Frame::trailers(HeaderMap::from_iter([(Status::GRPC_STATUS, HeaderValue::from_static("0"))]))
}

fn respond(frames: impl Stream<Item = Frame<Bytes>> + Send + 'static) -> Response {
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::clone(&GRPC_CONTENT_TYPE));
    response
}

/// Both versions, as tools differ in which they speak.
pub fn reflection() -> Router {
    let builder = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let current = builder().build_v1().expect("the descriptors were generated");
    let older = builder().build_v1alpha().expect("the descriptors were generated");
    Router::new()
        .route_service(&path_of(&current), current.max_decoding_message_size(OPEN_MESSAGE_BYTES_MAX))
        .route_service(&path_of(&older), older.max_decoding_message_size(OPEN_MESSAGE_BYTES_MAX))
        .route_layer(from_fn(hold_window))
}

/// Reflection stops reading its questions while its answers are unread, and it is in no broker's quota.
async fn hold_window(
    Extension(connection): Extension<Connection>,
    request: Request<Body>,
    next: Next,
) -> Response {
    let window = connection.hold_window();
    let keep = move |frame| {
        let _held = &window;
        frame
    };
    next.run(request).await.map(|body| Body::new(body.map_frame(keep)))
}

pub fn path_of<Server: NamedService>(_: &Server) -> String {
    format!("/{}/{{method}}", Server::NAME)
}
