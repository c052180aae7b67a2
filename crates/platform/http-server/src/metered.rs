//! Counts the memory that a client makes this node hold: what it has sent, and the answers that it has not read.
//!
//! HTTP/2 lets a client ask on thousands of streams at once and read none of the answers. The library then keeps each
//! answer whole, so a few bytes sent would hold megabytes.

use std::{
    io,
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::yield_now,
};

use crate::{
    Connection, Traffic, Unsent, account::Throttle, farewell::say_farewell, http2::STREAM_WINDOW_BYTES,
    listener::HTTP1_BUFFER_BYTES,
};

/// About what a request's task and stream take, besides its headers and body.
const REQUEST_BYTES: usize = 8 << 10;
/// About what is left of that while its answer's headers, or one piece of its body, wait to be written.
const FRAME_BYTES: usize = 2 << 10;
/// A place in the table in which the library of HTTP/2 queues what it has received. That table grows by doubling.
const QUEUED_FRAME_BYTES: usize = 512;
/// The same in its tables of streams.
const STREAM_BYTES: usize = 640;
/// A connection lets its thread's others in after it has written so much, which takes about a tenth of a millisecond.
const RUN_BYTES: usize = 128 << 10;
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// What the libraries may hold for a connection.
#[derive(Default)]
pub(crate) struct Meter {
    /// What the client has sent since the last of its open requests ended.
    received_bytes: AtomicUsize,
    /// What is held for that. As much of it as fits in the buffers stays for good, since they do not shrink.
    input_bytes: AtomicUsize,
    /// What is held for the headers of answers, until the socket has taken all that was written to it.
    unflushed_bytes: AtomicUsize,
    /// Whether a request has been taken whose answer the socket has yet to get in full.
    owes_answer: AtomicBool,
    /// How many frames the library of HTTP/2 has queued in its last step, and the most that it ever has.
    queued_frames: AtomicUsize,
    queued_frames_max: AtomicUsize,
    unsent_pieces: AtomicUsize,
    /// About the most streams that the library has kept at once.
    streams_max: AtomicUsize,
}

impl Connection {
    fn hold_in(&self, account: &AtomicUsize, bytes: usize) {
        self.hold(bytes);
        account.fetch_add(bytes, Relaxed);
    }

    /// Counts what is read from the socket, beneath any TLS, as half a handshake takes memory too.
    pub(crate) fn note_received(&self, bytes: usize) {
        let meter = &self.0.meter;
        // The bodies of an owner's requests are counted where they are served, against its quota.
        let most = if self.owner().is_some() { HTTP1_BUFFER_BYTES } else { usize::MAX };
        let input = (meter.received_bytes.fetch_add(bytes, Relaxed) + bytes).min(most);
        if let Some(more @ 1..) = input.checked_sub(meter.input_bytes.fetch_max(input, Relaxed)) {
            self.hold(more);
        }
    }

    pub(crate) fn begin_queueing_frames(&self) {
        self.0.meter.queued_frames.store(0, Relaxed);
    }

    pub(crate) fn note_queued_frames(&self, count: usize) {
        let meter = &self.0.meter;
        let queued = meter.queued_frames.fetch_add(count, Relaxed) + count;
        self.hold_peak(&meter.queued_frames_max, queued, QUEUED_FRAME_BYTES);
    }

    /// The library's tables never shrink, so the most places that one has had are held for good.
    fn hold_peak(&self, peak: &AtomicUsize, places: usize, place_bytes: usize) {
        if let Some(more @ 1..) = places.checked_sub(peak.fetch_max(places, Relaxed)) {
            self.hold(more * place_bytes);
        }
    }

    /// Counts all that a client may send to one call unread, until the result is dropped. It is for a call that is in no
    /// quota, and goes on reading while it answers.
    pub fn hold_window(&self) -> impl Send + Sync + use<> {
        self.hold(STREAM_WINDOW_BYTES as usize);
        Window(self.clone())
    }

    pub(crate) fn owes_http1_answer(&self) -> bool {
        self.0.meter.owes_answer.load(Relaxed) && !self.0.is_multiplexed.load(Relaxed)
    }

    fn note_flush(&self) {
        let meter = &self.0.meter;
        let mut released = meter.unflushed_bytes.swap(0, Relaxed);
        let has_answered_all = self.0.open_requests.load(Relaxed) == 0;
        meter.owes_answer.fetch_and(!has_answered_all, Relaxed);
        if has_answered_all || self.owner().is_some() {
            meter.received_bytes.fetch_min(HTTP1_BUFFER_BYTES, Relaxed);
            released +=
                meter.input_bytes.fetch_min(HTTP1_BUFFER_BYTES, Relaxed).saturating_sub(HTTP1_BUFFER_BYTES);
        }
        if released > 0 {
            self.release(released);
        }
    }
}

struct Window(Connection);

impl Drop for Window {
    fn drop(&mut self) {
        self.0.release(STREAM_WINDOW_BYTES as usize);
    }
}

/// Counts a request from its first step until the last of its answer has been handed to the library. So those that were
/// read with a connection's first key are never held against the anonymous connections.
pub(crate) struct OpenRequest {
    pub connection: Connection,
}

impl OpenRequest {
    pub fn new(connection: Connection) -> Self {
        let (earlier, meter) = (connection.0.open_requests.fetch_add(1, Relaxed), &connection.0.meter);
        connection.hold_peak(&meter.streams_max, earlier + meter.unsent_pieces.load(Relaxed), STREAM_BYTES);
        connection.0.meter.owes_answer.store(true, Relaxed);
        connection.hold(REQUEST_BYTES);
        Self { connection }
    }

    pub fn answer(self, body: Body, traffic: Traffic, unsent: Unsent) -> MeteredAnswer {
        self.connection.hold_in(&self.connection.0.meter.unflushed_bytes, FRAME_BYTES);
        MeteredAnswer { body, request: self, traffic, unsent, next: None }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let connection = &self.connection;
        if connection.0.open_requests.fetch_sub(1, Relaxed) == 1 {
            connection.0.meter.received_bytes.store(0, Relaxed);
            connection.0.has_endless_answer.store(false, Relaxed);
        }
        connection.release(REQUEST_BYTES);
    }
}

/// A body of which each piece is counted until the library lets go of it.
pub(crate) struct MeteredAnswer {
    body: Body,
    request: OpenRequest,
    traffic: Traffic,
    unsent: Unsent,
    /// A piece that waits for its owner's bandwidth.
    next: Option<(Bytes, Throttle)>,
}

impl HttpBody for MeteredAnswer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let (piece, mut throttle) = match self.next.take() {
            Some(next) => next,
            None => match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(piece)) => {
                    let (connection, _unsent) = (self.request.connection.clone(), self.unsent.clone());
                    connection.hold(piece.len() + FRAME_BYTES);
                    connection.0.meter.unsent_pieces.fetch_add(1, Relaxed);
                    let throttle = connection.pay_for(self.traffic, piece.len());
                    (Bytes::from_owner(UnsentPiece { piece, connection, _unsent }), throttle)
                }
                trailers => return Poll::Ready(trailers.and_then(Result::err).map(Ok)),
            },
        };
        if throttle.poll(context).is_pending() {
            self.next = Some((piece, throttle));
            return Poll::Pending;
        }
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.next.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct UnsentPiece {
    piece: Bytes,
    connection: Connection,
    _unsent: Unsent,
}

impl AsRef<[u8]> for UnsentPiece {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

impl Drop for UnsentPiece {
    fn drop(&mut self) {
        self.connection.release(self.piece.len() + FRAME_BYTES);
        self.connection.0.meter.unsent_pieces.fetch_sub(1, Relaxed);
    }
}

/// A socket, above any TLS, that tells which protocol it carries, and when all is written.
pub(crate) struct MeteredSocket<S: Socket> {
    socket: S,
    pub connection: Connection,
    farewell: &'static str,
    /// What was read to tell the protocol, and has yet to be passed on.
    opening: Vec<u8>,
    /// What it has written since it last gave way.
    run_bytes: usize,
}

impl<S: Socket> MeteredSocket<S> {
    pub fn new(socket: S, connection: Connection, farewell: &'static str) -> Self {
        Self { socket, connection, farewell, opening: Vec::new(), run_bytes: 0 }
    }

    /// Reads until it has noted whether the connection speaks HTTP/2.
    pub fn poll_opening(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some(rest @ [_, ..]) = HTTP2_PREFACE.strip_prefix(&self.opening[..]) {
            let mut bytes = [0; HTTP2_PREFACE.len()];
            let mut buffer = ReadBuf::new(&mut bytes[..rest.len()]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                break;
            }
            self.opening.extend(buffer.filled());
        }
        self.connection.0.is_multiplexed.store(self.opening == HTTP2_PREFACE, Relaxed);
        Poll::Ready(Ok(()))
    }
}

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for S {}

impl<S: Socket> Drop for MeteredSocket<S> {
    fn drop(&mut self) {
        let owes_answer = self.connection.0.meter.owes_answer.load(Relaxed);
        if self.connection.is_closed() && !owes_answer && !self.connection.0.is_multiplexed.load(Relaxed) {
            _ = say_farewell(&mut self.socket, self.farewell);
        }
    }
}

impl<S: Socket> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.opening.is_empty() {
            return Pin::new(&mut self.socket).poll_read(context, buffer);
        }
        let count = self.opening.len().min(buffer.remaining());
        buffer.put_slice(self.opening.drain(..count).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl<S: Socket> AsyncWrite for MeteredSocket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.run_bytes >= RUN_BYTES {
            self.run_bytes = 0;
            ready!(pin!(yield_now()).poll(context));
        }
        let bytes = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, slices))?;
        self.run_bytes += bytes;
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.connection.note_flush();
        // The library reads nothing while it answers, and so would notice a hang-up only two writes later.
        if self.connection.0.has_endless_answer.load(Relaxed)
            && Pin::new(&mut self.socket).poll_read(context, &mut ReadBuf::new(&mut [0])).is_ready()
        {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
