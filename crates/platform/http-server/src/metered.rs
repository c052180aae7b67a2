//! Counts the memory that a client makes this node hold: what it has sent, and the answers that it has not read.
//!
//! HTTP/2 lets a client ask on a thousand streams at once and read none of the answers. The library then keeps each
//! answer whole, so a few bytes sent would hold megabytes.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body::{Frame, SizeHint};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Sleep, sleep_until},
};

use crate::{Connection, Pace};

/// About what a request's task and stream take, besides its headers and body.
const REQUEST_BYTES: usize = 8 << 10;
/// About what is left of that while its answer's headers, or one piece of its body, wait to be written.
const FRAME_BYTES: usize = 2 << 10;

/// The accounts of one connection.
pub(crate) struct Meter {
    connection: Connection,
    open_requests: AtomicUsize,
    /// What a stranger has sent since it last had no request open. The library may still hold any of it.
    received_bytes: AtomicUsize,
    /// What is held for the headers of answers, until the socket has taken all that was written to it.
    unflushed_bytes: AtomicUsize,
}

impl Meter {
    pub fn new(connection: Connection) -> Arc<Self> {
        let zero = AtomicUsize::default;
        Arc::new(Self { connection, open_requests: zero(), received_bytes: zero(), unflushed_bytes: zero() })
    }

    fn hold_in(&self, account: &AtomicUsize, bytes: usize) {
        self.connection.hold(bytes);
        account.fetch_add(bytes, Relaxed);
    }

    fn note_flush(&self) {
        let mut released = self.unflushed_bytes.swap(0, Relaxed);
        // An owner's requests are counted where they are served, against its quota.
        if self.open_requests.load(Relaxed) == 0 || !self.connection.is_strangers() {
            released += self.received_bytes.swap(0, Relaxed);
        }
        self.connection.release(released);
    }
}

/// Counts a request from its arrival until the last of its answer has been handed to the library.
pub(crate) struct OpenRequest(Arc<Meter>);

impl OpenRequest {
    pub fn new(meter: &Arc<Meter>) -> Self {
        meter.open_requests.fetch_add(1, Relaxed);
        meter.connection.hold(REQUEST_BYTES);
        Self(meter.clone())
    }

    pub fn answer(self, body: Body) -> MeteredAnswer {
        self.0.hold_in(&self.0.unflushed_bytes, FRAME_BYTES);
        MeteredAnswer { body, request: self }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.open_requests.fetch_sub(1, Relaxed);
        self.0.connection.release(REQUEST_BYTES);
    }
}

/// A body of which each piece is counted until the library lets go of it.
pub(crate) struct MeteredAnswer {
    body: Body,
    request: OpenRequest,
}

impl HttpBody for MeteredAnswer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let count = |piece: Bytes| {
            let connection = self.request.0.connection.clone();
            connection.hold(piece.len() + FRAME_BYTES);
            Bytes::from_owner(UnsentPiece { piece, connection })
        };
        Poll::Ready(frame.map(|frame| frame.map(|frame| frame.map_data(count))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

struct UnsentPiece {
    piece: Bytes,
    connection: Connection,
}

impl AsRef<[u8]> for UnsentPiece {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

impl Drop for UnsentPiece {
    fn drop(&mut self) {
        self.connection.release(self.piece.len() + FRAME_BYTES);
    }
}

/// A socket, above any TLS, that tells the meter what is read and when all is written. It stands still while
/// its client is ahead of its pace.
pub(crate) struct MeteredSocket<S> {
    socket: S,
    meter: Arc<Meter>,
    /// One task both reads and writes, so one timer wakes it for either.
    pause: Option<Pin<Box<Sleep>>>,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S, meter: Arc<Meter>) -> Self {
        Self { socket, meter, pause: None }
    }

    fn poll_pace(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while let Some(until) = self.meter.connection.pace().and_then(Pace::held_until) {
            let pause = self.pause.get_or_insert_with(|| Box::pin(sleep_until(until)));
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        Poll::Ready(())
    }

    fn charge(&self, bytes: usize) -> usize {
        self.meter.connection.pace().inspect(|pace| pace.charge_bytes(bytes));
        bytes
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_pace(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let bytes = self.charge(buffer.filled().len() - before);
        if self.meter.connection.is_strangers() {
            self.meter.hold_in(&self.meter.received_bytes, bytes);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_pace(context));
        Pin::new(&mut self.socket).poll_write(context, bytes).map_ok(|written| self.charge(written))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_pace(context));
        Pin::new(&mut self.socket).poll_write_vectored(context, slices).map_ok(|written| self.charge(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_flush(context))?;
        self.meter.note_flush();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
