//! Counts the memory that a client makes this node hold: what it has sent, and the answers that it has not read.
//!
//! HTTP/2 lets a client ask on thousands of streams at once and read none of the answers. The library then keeps each
//! answer whole, so a few bytes sent would hold megabytes.
//!
//! The same wrappers see every request and every byte, so they also tell the scheduler of them.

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
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    Connection, Share, Unsent,
    scheduler::{self, Place, move_current},
};

/// About what a request's task and stream take, besides its headers and body.
const REQUEST_BYTES: usize = 8 << 10;
/// About what is left of that while its answer's headers, or one piece of its body, wait to be written.
const FRAME_BYTES: usize = 2 << 10;
/// A stranger who sends or fetches this much at once is among the [`Share::BulkStrangers`].
const BULK_BYTES: usize = 8 << 10;

/// The accounts of one connection.
pub(crate) struct Meter {
    pub connection: Connection,
    /// What a stranger has sent since it last had no request open. The library may still hold any of it.
    received_bytes: AtomicUsize,
    /// What is held for the headers of answers, until the socket has taken all that was written to it.
    unflushed_bytes: AtomicUsize,
}

impl Meter {
    pub fn new(connection: Connection) -> Arc<Self> {
        Arc::new(Self { connection, received_bytes: 0.into(), unflushed_bytes: 0.into() })
    }

    fn hold_in(&self, account: &AtomicUsize, bytes: usize) {
        self.connection.hold(bytes);
        account.fetch_add(bytes, Relaxed);
    }

    fn note_flush(&self) {
        let mut released = self.unflushed_bytes.swap(0, Relaxed);
        // An owner's requests are counted where they are served, against its quota.
        if self.connection.0.open_requests.load(Relaxed) == 0 || self.connection.owner().is_some() {
            released += self.received_bytes.swap(0, Relaxed);
        }
        self.connection.release(released);
    }
}

fn count_bytes(connection: &Connection, bytes: usize) {
    scheduler::count_bytes(bytes);
    if bytes >= BULK_BYTES && connection.owner().is_none() {
        // A broker's first request may be a large one.
        move_share(connection, Share::Strangers, Share::BulkStrangers);
    }
}

/// Moves the running task and its connection's to another share, if they are in the first.
fn move_share(connection: &Connection, from: Share, to: Share) {
    let change = |place: &mut Place| place.share = if place.share == from { to } else { place.share };
    move_current(change);
    change(&mut connection.0.task.place());
}

/// Counts a request from its arrival until the last of its answer has been handed to the library.
pub(crate) struct OpenRequest {
    pub meter: Arc<Meter>,
    /// With HTTP/1.1 a request has no task but its connection's.
    is_multiplexed: bool,
}

impl OpenRequest {
    pub fn new(meter: &Arc<Meter>, is_multiplexed: bool) -> Self {
        let record = &meter.connection.0;
        record.open_requests.fetch_add(1, Relaxed);
        meter.connection.hold(REQUEST_BYTES);
        record.task.place().is_new = false;
        Self { meter: meter.clone(), is_multiplexed }
    }

    /// Called in the request's first step. From here on a newcomer is a stranger, unless it shows a key.
    pub fn begin(&self) {
        move_current(|place| place.is_new = false);
        move_share(&self.meter.connection, Share::Newcomers, Share::Strangers);
    }

    pub fn answer(self, body: Body, unsent: Unsent) -> MeteredAnswer {
        self.meter.hold_in(&self.meter.unflushed_bytes, FRAME_BYTES);
        MeteredAnswer { body, request: self, unsent }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let connection = &self.meter.connection;
        connection.0.was_used.store(true, Relaxed);
        connection.0.open_requests.fetch_sub(1, Relaxed);
        connection.release(REQUEST_BYTES);
        let mut place = connection.0.task.place();
        *place = Place {
            share: connection.owner().map_or(place.share, Share::Calls),
            is_new: !self.is_multiplexed,
        };
    }
}

/// A body of which each piece is counted until the library lets go of it.
pub(crate) struct MeteredAnswer {
    body: Body,
    request: OpenRequest,
    unsent: Unsent,
}

impl HttpBody for MeteredAnswer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
        let count = |piece: Bytes| {
            let connection = self.request.meter.connection.clone();
            connection.hold(piece.len() + FRAME_BYTES);
            count_bytes(&connection, piece.len());
            Bytes::from_owner(UnsentPiece { piece, connection, _unsent: self.unsent.clone() })
        };
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(count))))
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
    }
}

/// A socket, above any TLS, that tells the meter what is read and when all is written.
pub(crate) struct MeteredSocket<S> {
    pub socket: S,
    pub meter: Arc<Meter>,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (Self { socket, meter }, before) = (&mut *self, buffer.filled().len());
        ready!(Pin::new(socket).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        count_bytes(&meter.connection, bytes);
        if meter.connection.owner().is_none() {
            meter.hold_in(&meter.received_bytes, bytes);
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
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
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
