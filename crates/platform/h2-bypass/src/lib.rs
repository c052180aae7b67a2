//! Lets one stream's small messages go past the library of HTTP/2, straight to and from the socket.
//!
//! A broker's connection is next used when none of it is in any cache. Through `h2` a message visits three tasks and a dozen
//! tables, which cost more than the kernel does. A frame of data needs none of them: it is nine bytes and its payload.
//!
//! So [`Wire`] lies between the library and the socket, and follows the frames' boundaries in both directions. The other end
//! sees ordinary HTTP/2. The library still handles every frame but the data of one chosen stream, and that too whenever
//! the bypass declines it.
//!
//! - **Receiving.** Once the library has parsed all that it has read, the [`Receiver`] reads the socket in its place. The first
//!   frame that it does not take hands the socket back. It opens the other end's windows itself for what it took.
//! - **Sending.** The library alone knows the windows. So the [`Sender`] buys *credit* from it: it has it send *filler*, which the
//!   wire drops, and may then write as many bytes itself. Credit that will not be spent is given back as a window update.

mod frame;
mod incoming;
mod outgoing;
mod wire;

use std::{sync::Arc, task::Context};

use bytes::Bytes;
use h2::{SendStream, StreamId};
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite};

pub use wire::LibrarySocket;
use wire::{Bypassed, Shared, State};

/// Credit is bought in this amount, whenever less is left. So no message that it covers is too large for one frame.
const FILLER: &[u8] = &[0; frame::PAYLOAD_BYTES_MAX / 2];
/// Unspent credit is missed by the connection's other streams, and the other end may open a window only once half is used.
const WINDOW_BYTES_MIN: usize = 6 * FILLER.len();
const CLIENT_PREFACE_BYTES: usize = 24;

/// What a connection runs on, above any TLS.
pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for S {}

/// A connection on which a stream can be bypassed.
#[derive(Clone)]
pub struct Wire(Arc<Mutex<Shared>>);

impl Wire {
    /// For a server's new connection. The second value is for the library.
    pub fn of_server(socket: impl Socket) -> (Self, LibrarySocket) {
        Self::new(socket, State::new(CLIENT_PREFACE_BYTES, 0))
    }

    /// The same for a client's.
    pub fn of_client(socket: impl Socket) -> (Self, LibrarySocket) {
        Self::new(socket, State::new(0, CLIENT_PREFACE_BYTES))
    }

    fn new(socket: impl Socket, state: State) -> (Self, LibrarySocket) {
        let wire = Self(Arc::new(Mutex::new(Shared { state, socket: Some(socket) })));
        (wire.clone(), LibrarySocket(wire))
    }

    /// Chooses a stream on which no data has been sent yet. While another is chosen, this one goes through the library alone.
    pub fn bypass(&self, stream: StreamId) -> (Sender, Receiver) {
        let (id, state) = (stream.as_u32(), &mut self.0.lock().state);
        if state.stream.is_finished() {
            state.stream = Bypassed::new(id);
        }
        (Sender { wire: self.clone(), id }, Receiver { wire: self.clone(), id })
    }

    /// Has the library read the socket again, and says whether a receiver had it.
    pub fn take_back(&self) -> bool {
        self.0.lock().state.hand_back()
    }
}

/// Sends a stream's data, all of which must pass through it. It arrives in the order of the calls, whichever way it goes.
#[derive(Clone)]
pub struct Sender {
    wire: Wire,
    id: u32,
}

impl Sender {
    /// Writes to the socket at once, and says whether it could. Otherwise nothing is sent.
    #[must_use]
    pub fn try_send(&self, data: &[u8]) -> bool {
        let shared = &mut *self.wire.0.lock();
        shared.state.is_open(self.id) && shared.try_send(data)
    }

    /// As [`SendStream::send_data`]. It buys the credit for later messages too.
    pub fn send(&self, stream: &mut SendStream<Bytes>, data: Bytes, is_last: bool) -> Result<(), h2::Error> {
        let wants_credit = self.with_stream(|own| {
            own.handed += data.len() as u64;
            !is_last && own.credit < FILLER.len() && own.written >= own.filler.end
        });
        stream.send_data(data, is_last)?;
        if wants_credit != Some(true) {
            return Ok(());
        }
        // Filler that had to wait for a window would hold up the real data behind it.
        stream.reserve_capacity(WINDOW_BYTES_MIN);
        let note_filler = |own: &mut Bypassed| {
            own.filler = own.handed..own.handed + FILLER.len() as u64;
            own.handed = own.filler.end;
        };
        if stream.capacity() >= WINDOW_BYTES_MIN && self.with_stream(note_filler).is_some() {
            stream.send_data(Bytes::from_static(FILLER), false)?;
        }
        stream.reserve_capacity(0);
        Ok(())
    }

    fn with_stream<T>(&self, work: impl FnOnce(&mut Bypassed) -> T) -> Option<T> {
        let state = &mut self.wire.0.lock().state;
        state.is_open(self.id).then(|| work(&mut state.stream))
    }
}

/// Receives a stream's data, in turn with the library. This end's windows must have at least their default size.
pub struct Receiver {
    wire: Wire,
    id: u32,
}

impl Receiver {
    /// Offers `take` each frame that has arrived, until it declines one. That one and all after it go through the library.
    ///
    /// If this returns `true`, the caller has the socket, and nobody else reads it. It is woken when more arrives, and must
    /// then call again or [hand it back](Self::hand_back). Otherwise it must wait for the library's stream.
    ///
    /// `is_drained` is asked before the socket is taken over. It must say whether the library's stream is open and has nothing
    /// to read, and have that wake the caller too. `take` must not use this connection.
    pub fn receive(
        &self,
        context: &mut Context<'_>,
        is_drained: impl FnOnce() -> bool,
        take: impl FnMut(&[u8]) -> bool,
    ) -> bool {
        let mut shared = self.wire.0.lock();
        if shared.state.is_open(self.id) && shared.state.try_take_over(context.waker()) {
            // The library gets no more from here on, so nothing can slip in between this question and the next frame.
            if !MutexGuard::unlocked(&mut shared, is_drained) && shared.state.is_open(self.id) {
                shared.state.undo_take_over();
            }
        }
        shared.state.is_open(self.id) && shared.receive(context, take)
    }

    /// Has the library read the socket again.
    pub fn hand_back(&self) {
        let state = &mut self.wire.0.lock().state;
        if state.is_open(self.id) {
            state.hand_back();
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.hand_back();
    }
}
