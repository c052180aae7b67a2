//! What the library's end of a connection shares with the bypass.

use std::{
    io::{self, IoSlice},
    ops::Range,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{
    Socket, Wire,
    frame::{self, Scanner},
};

/// One allocation, with the socket and its TLS inside.
pub(crate) struct Shared<S: ?Sized = dyn Slot> {
    pub state: State,
    pub socket: S,
}

/// Holds the socket until the library lets go of it, which must close it.
pub(crate) trait Slot: Send {
    fn get(&mut self) -> Pin<&mut dyn Socket>;
    fn close(&mut self);
}

impl<S: Socket> Slot for Option<S> {
    fn get(&mut self) -> Pin<&mut dyn Socket> {
        Pin::new(self.as_mut().expect("no stream is open once the socket is closed"))
    }

    fn close(&mut self) {
        *self = None;
    }
}

#[derive(Default)]
pub(crate) struct State {
    pub stream: Bypassed,
    /// Of the task that runs the library.
    pub library: Option<Waker>,
    /// Of the receiver, while that has the socket.
    pub receiver: Option<Waker>,
    pub is_closed: bool,

    /// It follows what the library has been given.
    pub incoming: Scanner,
    /// Whether the library has asked for more since then, and so has parsed it all.
    pub is_library_starved: bool,
    /// What the receiver has read and not taken, and the error that it met.
    pub unread: Vec<u8>,
    pub read_error: Option<io::Error>,
    /// The window updates by which the library gets credit back.
    pub refunds: Vec<u8>,
    /// How much the receiver has taken since it last opened the connection's window.
    pub taken_bytes: usize,

    /// It follows what the library has written.
    pub outgoing: Scanner,
    /// Whether the present frame of that is filler.
    pub is_in_filler: bool,
    /// What the bypass has sent and the socket has not taken. It goes before anything else.
    pub unwritten: Vec<u8>,
    /// Whether the socket or its TLS may still hold anything.
    pub needs_flush: bool,
}

/// The chosen stream. Its data is counted from its beginning, with the filler and without what went past the library.
#[derive(Default)]
pub(crate) struct Bypassed {
    pub id: u32,
    /// Until this end has ended it, or either has reset it.
    pub is_open: bool,
    /// How much the library was given to send, and how much of that it has begun to write.
    pub handed: u64,
    pub written: u64,
    /// Where the latest filler lies.
    pub filler: Range<u64>,
    pub credit: usize,
    /// How much the receiver has taken since it last opened the stream's window.
    pub taken_bytes: usize,
}

impl Bypassed {
    pub fn new(id: u32) -> Self {
        Self { id, is_open: true, ..Self::default() }
    }

    /// Whether it can be forgotten. Filler that nobody knew for such would reach the other end.
    pub fn is_finished(&self) -> bool {
        !self.is_open && self.written >= self.filler.end
    }
}

impl State {
    pub fn new(incoming_preface_bytes: usize, outgoing_preface_bytes: usize) -> Self {
        let [incoming, outgoing] =
            [incoming_preface_bytes, outgoing_preface_bytes].map(Scanner::after_preface);
        Self { incoming, outgoing, ..Self::default() }
    }

    pub fn is_open(&self, stream: u32) -> bool {
        self.stream.is_open && self.stream.id == stream && !self.is_closed
    }

    pub fn wake_library(&self) {
        self.library.iter().for_each(Waker::wake_by_ref);
    }

    pub fn close_stream(&mut self) {
        self.stream.is_open = false;
        self.receiver.iter().for_each(Waker::wake_by_ref);
        self.hand_back();
        self.refund();
    }

    pub fn refund(&mut self) {
        if let credit @ 1.. = std::mem::take(&mut self.stream.credit) {
            frame::push_window_update(&mut self.refunds, 0, credit);
            if self.stream.is_open {
                frame::push_window_update(&mut self.refunds, self.stream.id, credit);
            }
            self.wake_library();
        }
    }
}

pub(crate) fn register(slot: &mut Option<Waker>, waker: &Waker) {
    match slot {
        Some(known) => known.clone_from(waker),
        None => *slot = Some(waker.clone()),
    }
}

/// The socket, as the library sees it.
pub struct LibrarySocket(pub(crate) Wire);

impl LibrarySocket {
    fn with<T>(&self, context: &mut Context<'_>, work: impl FnOnce(&mut Shared, &mut Context<'_>) -> T) -> T {
        let shared = &mut *self.0.0.lock();
        register(&mut shared.state.library, context.waker());
        work(shared, context)
    }
}

impl Drop for LibrarySocket {
    fn drop(&mut self) {
        let shared = &mut *self.0.0.lock();
        shared.state.close_stream();
        shared.state = State { is_closed: true, ..State::default() };
        shared.socket.close();
    }
}

impl AsyncRead for LibrarySocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.with(context, |shared, context| shared.poll_library_read(context, buffer))
    }
}

impl AsyncWrite for LibrarySocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.with(context, |shared, context| shared.poll_library_write(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with(context, Shared::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with(context, |shared, context| {
            ready!(shared.poll_unwritten(context))?;
            shared.state.close_stream();
            shared.socket.get().poll_shutdown(context)
        })
    }
}
