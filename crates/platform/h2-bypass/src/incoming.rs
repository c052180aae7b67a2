//! Reading the socket, for the library or for the receiver.

use std::{
    io,
    mem::{MaybeUninit, replace, take},
    task::{Context, Poll, Waker, ready},
};

use tokio::io::ReadBuf;

use crate::{
    frame::{HEAD_BYTES, Head, PAYLOAD_BYTES_MAX},
    wire::{Shared, State, register},
};

/// The windows are opened once so much has been taken. That is a quarter of the smallest that a connection has.
pub(crate) const WINDOW_STEP_BYTES: usize = 16 << 10;

impl State {
    /// Gives the socket to the receiver if the library has it and is done with all before, and says whether it did.
    pub fn try_take_over(&mut self, receiver: &Waker) -> bool {
        let can = self.receiver.is_none()
            && self.is_library_starved
            && self.incoming.is_between_frames()
            && self.unread.is_empty()
            && self.read_error.is_none();
        if can {
            (self.receiver, self.is_library_starved) = (Some(receiver.clone()), false);
        }
        can
    }

    /// The socket will still wake the library, unless that has been turned away meanwhile.
    pub fn undo_take_over(&mut self) {
        if self.receiver.take().is_some() && replace(&mut self.is_library_starved, true) {
            self.wake_library();
        }
    }

    /// Says whether the receiver had the socket.
    pub fn hand_back(&mut self) -> bool {
        self.receiver.take().inspect(|_| self.wake_library()).is_some()
    }
}

impl Shared {
    pub fn poll_library_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (state, before) = (&mut self.state, buffer.filled().len());
        if !state.refunds.is_empty() && state.incoming.is_between_frames() {
            state.unread.splice(..0, take(&mut state.refunds));
        }
        if !state.unread.is_empty() {
            let rest = state.unread.split_off(state.unread.len().min(buffer.remaining()));
            buffer.put_slice(&replace(&mut state.unread, rest));
        } else if let Some(error) = state.read_error.take() {
            return Poll::Ready(Err(error));
        } else {
            state.is_library_starved = true;
            if state.receiver.is_some() {
                return Poll::Pending;
            }
            ready!(self.socket.get().poll_read(context, buffer))?;
        }
        state.is_library_starved = false;
        let (id, mut is_reset) = (state.stream.id, false);
        state
            .incoming
            .scan(&buffer.filled()[before..], |head| is_reset |= head.is_reset() && head.stream == id);
        if is_reset {
            state.close_stream();
        }
        Poll::Ready(Ok(()))
    }

    /// Says whether the receiver still has the socket.
    pub fn receive(&mut self, context: &mut Context<'_>, mut take: impl FnMut(&[u8]) -> bool) -> bool {
        let mut room = [MaybeUninit::uninit(); HEAD_BYTES + PAYLOAD_BYTES_MAX];
        while self.state.receiver.is_some() {
            let (state, mut buffer) = (&mut self.state, ReadBuf::uninit(&mut room));
            let Poll::Ready(outcome) = self.socket.get().poll_read(context, &mut buffer) else {
                register(&mut state.receiver, context.waker());
                return true;
            };
            let mut rest = buffer.filled();
            while let Some(head) =
                Head::parse(rest).filter(|it| it.stream == state.stream.id && it.is_plain_data())
                && let Some((payload, after)) = rest[HEAD_BYTES..].split_at_checked(head.length)
                && take(payload)
            {
                state.taken_bytes += head.length;
                state.stream.taken_bytes += head.length;
                rest = after;
            }
            // The library finds the end of the socket by itself.
            if !rest.is_empty() || buffer.filled().is_empty() {
                state.unread.extend_from_slice(rest);
                state.read_error = outcome.err();
                state.hand_back();
            }
            // If the windows cannot be opened now, the library does it when it next flushes.
            if state.taken_bytes >= WINDOW_STEP_BYTES && !self.try_write(&[]) {
                self.state.hand_back();
            }
        }
        false
    }
}
