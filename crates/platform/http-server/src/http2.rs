//! A connection of HTTP/2. It is served with `h2` itself, since hyper opens the window for every frame that is taken out of
//! that library, and [a body](crate::incoming) must do the one without the other.

use std::{future::poll_fn, io, mem::replace, pin::pin, task::Poll, time::SystemTime};

use axum::BoxError;
use bytes::Bytes;
use futures_util::{FutureExt, poll};
use h2::{
    Reason, SendStream,
    server::{Builder, SendResponse},
};
use http_body::{Body, Frame};
use hyper::{
    Request, Response,
    header::{CONNECTION, CONTENT_LENGTH, DATE},
};

use crate::{
    Connection, Incoming,
    metered::{MeteredAnswer, Socket},
};

/// The longest wait in an overload is the open calls times their cost, and a client knows that what it queues beyond
/// these was never sent. This many carry 25,000 calls a second that take 40 ms each.
const STREAMS_PER_CONNECTION_MAX: u32 = 1024;
/// The largest usual request crosses without waiting for the window to open.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const HEADERS_BYTES_MAX: u32 = 16 << 10;

/// Answers each request in a task of its own, until the connection ends.
pub(crate) async fn serve<Answer>(
    socket: impl Socket,
    connection: &Connection,
    answer: impl Fn(Request<Incoming>) -> Answer,
) -> Result<(), BoxError>
where
    Answer: Future<Output = io::Result<Response<MeteredAnswer>>> + Send + 'static,
{
    let mut streams = Builder::new()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        // A client that hedges its reads may cancel all of them while this node is stalled.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION_MAX as usize)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
        .handshake(socket)
        .await?;
    let mut is_stopping = false;
    loop {
        let next = poll_fn(|context| {
            connection.begin_queueing_frames();
            let next = streams.poll_accept(context);
            if next.is_pending() && connection.may_stop() && !replace(&mut is_stopping, true) {
                streams.graceful_shutdown();
                return streams.poll_accept(context);
            }
            next
        });
        let Some((request, mut reply)) = next.await.transpose()? else { return Ok(()) };
        let (head, stream) = request.into_parts();
        let length = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let (body, mut copying) = Incoming::of_http2(stream, length, connection.clone());
        let is_head = head.method == hyper::Method::HEAD;
        let answer = answer(Request::from_parts(head, body)).boxed();
        tokio::spawn(async move {
            // Most bodies come with their headers. A stream's messages and its answers should not wake each other.
            if poll!(&mut copying).is_pending() {
                tokio::spawn(copying);
            }
            if let Err(error) = respond(&mut reply, answer, is_head).await {
                tracing::debug!(%error, "a stream of HTTP/2 failed");
                reply.send_reset(Reason::INTERNAL_ERROR);
            }
        });
    }
}

async fn respond(
    reply: &mut SendResponse<Bytes>,
    mut answer: impl Future<Output = io::Result<Response<MeteredAnswer>>> + Unpin,
    is_head: bool,
) -> Result<(), BoxError> {
    let answer = poll_fn(|context| match answer.poll_unpin(context) {
        Poll::Pending => reply.poll_reset(context).map(cancellation),
        answer => answer.map_err(Into::into),
    });
    let (mut head, body) = answer.await?.into_parts();
    let is_empty = body.is_end_stream();
    head.headers.remove(CONNECTION);
    head.headers.insert(DATE, httpdate::fmt_http_date(SystemTime::now()).try_into()?);
    if let Some(length) = body.size_hint().exact().filter(|_| !is_empty) {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let ends_here = is_empty || is_head;
    let stream = reply.send_response(Response::from_parts(head, ()), ends_here)?;
    if ends_here { Ok(()) } else { send_body(stream, body).await }
}

async fn send_body(mut stream: SendStream<Bytes>, body: MeteredAnswer) -> Result<(), BoxError> {
    let mut body = pin!(body);
    loop {
        let frame = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(reason) => Poll::Ready(cancellation(reason)),
            Poll::Pending => body.as_mut().poll_frame(context).map(|frame| Ok(frame.transpose()?)),
        });
        let piece = match frame.await?.map(Frame::into_data) {
            Some(Ok(piece)) => piece,
            Some(Err(other)) => return Ok(stream.send_trailers(other.into_trailers().unwrap_or_default())?),
            None => return Ok(stream.send_data(Bytes::new(), true)?),
        };
        // The library takes any amount, so a piece is handed over only once the client has room for some of it.
        if !piece.is_empty() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await.ok_or("the stream is closed")??;
            }
        }
        let is_last = body.is_end_stream();
        stream.send_data(piece, is_last)?;
        if is_last {
            return Ok(());
        }
    }
}

fn cancellation<T>(reason: Result<Reason, h2::Error>) -> Result<T, BoxError> {
    Err(h2::Error::from(reason?).into())
}
