//! A request's body.
//!
//! A frame that is left in the library of HTTP/2 keeps the whole buffer that it was read into, and some thousands of small
//! ones cost their connection. So frames are copied out as they come, whether or not the call reads. The client's window
//! opens only for what the call has read.

use std::{
    collections::VecDeque,
    future::poll_fn,
    mem::{replace, take},
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, Waker},
};

use axum::BoxError;
use bytes::Bytes;
use h2::RecvStream;
use http_body::{Body, Frame, SizeHint};

use crate::{Connection, lock};

/// Frames are joined into pieces of up to this size.
const PIECE_BYTES: usize = 16 << 10;
/// What is unread is counted in such steps. What a request counts for by itself covers the rest.
const STEP_BYTES: usize = 1 << 10;

/// A request's body.
pub struct Incoming(Source);

enum Source {
    Http1(hyper::body::Incoming),
    Http2(Arc<Mutex<Received>>),
}

/// What a stream has brought, and its call has yet to read.
struct Received {
    stream: RecvStream,
    connection: Connection,
    pieces: VecDeque<Vec<u8>>,
    /// The piece after those, which is usually the only one.
    last: Vec<u8>,
    unread_bytes: usize,
    /// How much of that counts against the connection here.
    held_bytes: usize,
    /// How much of its stated length the call has yet to read.
    expected_bytes: Option<u64>,
    end: Option<Result<(), h2::Error>>,
    reader: Option<Waker>,
    copier: Option<Waker>,
}

impl Incoming {
    pub(crate) fn of_http1(body: hyper::body::Incoming) -> Self {
        Self(Source::Http1(body))
    }

    /// A body, and the work of filling it, which is done once the body is complete or dropped.
    pub(crate) fn of_http2(
        stream: RecvStream,
        expected_bytes: Option<u64>,
        connection: Connection,
    ) -> (Self, impl Future<Output = ()> + Unpin) {
        let received = Arc::new(Mutex::new(Received {
            stream,
            connection,
            pieces: VecDeque::new(),
            last: Vec::new(),
            unread_bytes: 0,
            held_bytes: 0,
            expected_bytes,
            end: None,
            reader: None,
            copier: None,
        }));
        let weak = Arc::downgrade(&received);
        let copying =
            poll_fn(move |context| weak.upgrade().map_or(Poll::Ready(()), |it| lock(&it).poll_copy(context)));
        (Self(Source::Http2(received)), copying)
    }
}

impl Received {
    fn poll_copy(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut frame_count = 0;
        while self.end.is_none()
            && let Poll::Ready(next) = self.stream.poll_data(context)
        {
            match next.transpose() {
                Ok(Some(frame)) => {
                    frame_count += 1;
                    self.append(&frame);
                }
                end => self.end = Some(end.map(drop)),
            }
        }
        self.connection.note_queued_frames(frame_count);
        self.count_unread();
        self.reader.take().into_iter().for_each(Waker::wake);
        self.copier = self.end.is_none().then(|| context.waker().clone());
        if self.end.is_some() { Poll::Ready(()) } else { Poll::Pending }
    }

    fn append(&mut self, frame: &[u8]) {
        self.unread_bytes += frame.len();
        if !self.last.is_empty() && self.last.len() + frame.len() > PIECE_BYTES {
            self.last.shrink_to_fit();
            self.pieces.push_back(take(&mut self.last));
        }
        self.last.extend_from_slice(frame);
    }

    /// All that an anonymous connection sends is counted already, as it is read from the socket.
    fn count_unread(&mut self) {
        let counted = self.unread_bytes - self.unread_bytes % STEP_BYTES;
        let bytes = if counted > 0 && self.connection.owner().is_some() { counted } else { 0 };
        if bytes != self.held_bytes {
            self.connection.release(replace(&mut self.held_bytes, bytes));
            self.connection.hold(bytes);
        }
    }

    fn poll_piece(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Bytes, h2::Error>>> {
        let piece = self.pieces.pop_front().unwrap_or_else(|| take(&mut self.last));
        if piece.is_empty() {
            let Some(end) = &mut self.end else {
                self.reader = Some(context.waker().clone());
                return Poll::Pending;
            };
            return Poll::Ready(replace(end, Ok(())).err().map(Err));
        }
        self.note_read(piece.len());
        Poll::Ready(Some(Ok(piece.into())))
    }

    fn note_read(&mut self, bytes: usize) {
        self.unread_bytes -= bytes;
        self.expected_bytes = self.expected_bytes.map(|it| it.saturating_sub(bytes as u64));
        self.count_unread();
        _ = self.stream.flow_control().release_capacity(bytes);
    }
}

impl Drop for Received {
    fn drop(&mut self) {
        if self.unread_bytes > 0 {
            self.note_read(self.unread_bytes);
        }
        self.copier.take().into_iter().for_each(Waker::wake);
    }
}

impl Body for Incoming {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        match &mut self.0 {
            Source::Http1(body) => Pin::new(body).poll_frame(context).map_err(Into::into),
            Source::Http2(received) => {
                lock(received).poll_piece(context).map_ok(Frame::data).map_err(Into::into)
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        match &self.0 {
            Source::Http1(body) => body.is_end_stream(),
            Source::Http2(received) => {
                matches!(*lock(received), Received { unread_bytes: 0, end: Some(Ok(())), .. })
            }
        }
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Source::Http1(body) => body.size_hint(),
            Source::Http2(received) => {
                lock(received).expected_bytes.map(SizeHint::with_exact).unwrap_or_default()
            }
        }
    }
}
