//! Counts the memory that a client makes this node hold: what it has sent, and the answers that it has not read.
//!
//! HTTP/2 lets a client ask on a thousand streams at once and read none of the answers. The library then keeps each
//! answer whole, so a few bytes sent would hold megabytes.
//!
//! The same wrappers see every byte, so they also enforce the client's [`Pace`], which limits its bandwidth.

use std::{
    io, mem,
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
    time::{Instant, Sleep, sleep_until},
};

use crate::{Connection, Pace};

/// About what a request's task and stream take, besides its headers and body.
const REQUEST_BYTES: usize = 8 << 10;
/// About what is left of that while its answer's headers, or one piece of its body, wait to be written.
const FRAME_BYTES: usize = 2 << 10;
/// A download is handed on in pieces of this size, which count as 2 ms of its pace.
const DOWNLOAD_PIECE_BYTES: usize = 64 << 10;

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

    pub fn answer(self, body: Body, prompt: Option<PromptAnswer>) -> MeteredAnswer {
        self.0.hold_in(&self.0.unflushed_bytes, FRAME_BYTES);
        MeteredAnswer {
            body,
            request: self,
            prompt,
            rest: Bytes::new(),
            has_begun: false,
            pause: Pause::default(),
        }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.0.open_requests.fetch_sub(1, Relaxed);
        self.0.connection.release(REQUEST_BYTES);
    }
}

/// Put among a response's extensions, it has the answer sent at once, and its bytes charged to this pace afterwards.
///
/// Any other answer to an owner is a *download*, of which all but the first piece wait for the pace of downloads. So a
/// long stream cannot delay the answer to a call, even on the same connection.
#[derive(Clone)]
pub struct PromptAnswer(pub Arc<Pace>);

/// A body of which each piece is charged to a pace, and counted until the library lets go of it.
pub(crate) struct MeteredAnswer {
    body: Body,
    request: OpenRequest,
    prompt: Option<PromptAnswer>,
    /// What has been taken from the body, and not yet handed on.
    rest: Bytes,
    has_begun: bool,
    pause: Pause,
}

impl HttpBody for MeteredAnswer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, request, prompt, rest, has_begun, pause } = self.get_mut();
        let connection = &request.0.connection;
        if rest.is_empty() {
            let piece = match ready!(Pin::new(body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(piece)) => piece,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            };
            connection.hold(piece.len() + FRAME_BYTES);
            *rest = Bytes::from_owner(UnsentPiece { piece, connection: connection.clone() });
        }
        let pace = match &*prompt {
            Some(PromptAnswer(pace)) => Some(&**pace),
            None => connection.download_pace(),
        };
        if prompt.is_none() && *has_begun {
            ready!(pause.poll(|| pace?.downloads_held_until(), context));
        }
        *has_begun = true;
        // An empty remainder would keep the whole piece counted, so the last part is taken and not split off.
        let is_last = prompt.is_some() || rest.len() <= DOWNLOAD_PIECE_BYTES;
        let piece = if is_last { mem::take(rest) } else { rest.split_to(DOWNLOAD_PIECE_BYTES) };
        pace.inspect(|pace| pace.charge_bytes(piece.len()));
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let known = self.body.size_hint().exact();
        known.map_or_else(SizeHint::default, |bytes| SizeHint::with_exact(bytes + self.rest.len() as u64))
    }
}

/// The timer of a task that waits for a pace.
#[derive(Default)]
struct Pause(Option<Pin<Box<Sleep>>>);

impl Pause {
    fn poll(&mut self, held_until: impl Fn() -> Option<Instant>, context: &mut Context<'_>) -> Poll<()> {
        while let Some(until) = held_until() {
            ready!(self.0.get_or_insert_with(|| Box::pin(sleep_until(until))).as_mut().poll(context));
            self.0 = None;
        }
        Poll::Ready(())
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

/// A socket, above any TLS, that tells the meter what is read and when all is written. It is not read while
/// its client is ahead of its pace, and a stranger's is not written to either.
pub(crate) struct MeteredSocket<S> {
    socket: S,
    meter: Arc<Meter>,
    /// One task both reads and writes, so one timer wakes it for either.
    pause: Pause,
}

impl<S> MeteredSocket<S> {
    pub fn new(socket: S, meter: Arc<Meter>) -> Self {
        Self { socket, meter, pause: Pause::default() }
    }

    fn poll_write_pace(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.pause.poll(|| self.meter.connection.strangers_pace()?.held_until(), context)
    }

    fn charge_written(&self, bytes: usize) -> usize {
        self.meter.connection.strangers_pace().inspect(|pace| pace.charge_bytes(bytes));
        bytes
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, meter, pause } = &mut *self;
        let pace = meter.connection.read_pace();
        ready!(pause.poll(|| pace?.held_until(), context));
        let before = buffer.filled().len();
        ready!(Pin::new(socket).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        pace.inspect(|pace| pace.charge_bytes(bytes));
        if meter.connection.is_strangers() {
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
        ready!(self.poll_write_pace(context));
        Pin::new(&mut self.socket).poll_write(context, bytes).map_ok(|written| self.charge_written(written))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_write_pace(context));
        Pin::new(&mut self.socket)
            .poll_write_vectored(context, slices)
            .map_ok(|written| self.charge_written(written))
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

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, time::Duration};

    use super::*;
    use crate::{Budgets, Paces, connections::Connections};

    /// How long it takes to hand on a whole answer of so many bytes.
    async fn time_to_send(meter: &Arc<Meter>, bytes: usize, prompt: Option<PromptAnswer>) -> Duration {
        let (began, mut sent) = (Instant::now(), 0);
        let mut answer = OpenRequest::new(meter).answer(vec![0; bytes].into(), prompt);
        while let Some(frame) = poll_fn(|context| Pin::new(&mut answer).poll_frame(context)).await {
            sent += frame.unwrap().into_data().unwrap().len();
            assert_eq!(answer.size_hint().exact(), Some((bytes - sent) as u64));
        }
        assert_eq!(sent, bytes);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn an_owners_downloads_are_paced_and_delay_neither_its_requests_nor_their_answers() {
        let (connections, paces) = (Connections::new(Budgets::default()), Paces::strict());
        let connection = connections.admit(([127, 0, 0, 1], 1).into());
        let (requests, downloads) = (paces.add(false), paces.add(false));
        connection.set_paces(&requests, &downloads);
        connection.identify(1);
        let meter = Meter::new(connection);

        // One thread's time is 32 MB a second.
        assert_eq!(time_to_send(&meter, 80_000_000, None).await.as_secs(), 2);
        downloads.charge(Duration::from_secs(1));
        assert_eq!(meter.connection.read_pace().unwrap().held_until(), None);
        assert_eq!(time_to_send(&meter, 1_000, None).await, Duration::ZERO);

        for _ in 0..2 {
            let prompt = Some(PromptAnswer(requests.clone()));
            assert_eq!(time_to_send(&meter, 10_000_000, prompt).await, Duration::ZERO);
            assert!(meter.connection.read_pace().unwrap().held_until().is_some());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_leave_room_in_their_pace_for_calls() {
        let connections = Connections::new(Budgets::default());
        // Only a light client's presence holds a heavy one back where time is lent, and there is none here.
        for (paces, seconds) in [(Paces::strict(), 2), (Paces::lending(), 0)] {
            let (connection, pace) = (connections.admit(([127, 0, 0, 1], 1).into()), paces.add(false));
            connection.set_paces(&paces.add(false), &pace);
            connection.identify(1);
            let meter = Meter::new(connection);
            assert_eq!(time_to_send(&meter, 80_000_000, None).await.as_secs(), seconds);
            assert_eq!(pace.held_until(), None);
        }
    }
}
