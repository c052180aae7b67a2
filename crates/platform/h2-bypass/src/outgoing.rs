//! Writing to the socket, for the library or for the sender.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    mem::take,
    task::{Context, Poll, ready},
};

use crate::{
    frame::{self, HEAD_BYTES, Head},
    incoming::WINDOW_STEP_BYTES,
    wire::{Shared, State},
};

thread_local! {
    /// It is empty between two writes. One that belonged to the connection would be in no cache.
    static FRAMES: Cell<Vec<u8>> = Cell::default();
}

impl State {
    /// Adds the window updates that are due.
    fn open_windows(&mut self, frames: &mut Vec<u8>) {
        if self.taken_bytes >= WINDOW_STEP_BYTES {
            frame::push_window_update(frames, 0, take(&mut self.taken_bytes));
            if self.stream.is_open {
                frame::push_window_update(frames, self.stream.id, take(&mut self.stream.taken_bytes));
            }
        }
    }

    /// How many of the library's next bytes come before any filler, and how long that frame's payload is.
    fn find_filler(&self, bytes: &[u8]) -> Option<(usize, usize)> {
        let (stream, mut place) = (&self.stream, self.stream.written);
        let is_filler = |head: Head| {
            let is_own = head.stream == stream.id && head.is_data();
            let start = place;
            place += if is_own { head.length as u64 } else { 0 };
            is_own && stream.filler.contains(&start)
        };
        let found = (stream.written < stream.filler.end).then(|| self.outgoing.find(bytes, is_filler))??;
        Some((found.0, found.1.length))
    }

    /// Follows the library over so many bytes, which were written or dropped.
    fn note_written(&mut self, slices: &[IoSlice<'_>], mut count: usize) {
        let (stream, mut has_ended, mut has_new_settings) = (&mut self.stream, false, false);
        for slice in slices {
            let part = &slice[..slice.len().min(count)];
            count -= part.len();
            self.outgoing.scan(part, |head| {
                let is_own = head.stream == stream.id;
                stream.written += if is_own && head.is_data() { head.length as u64 } else { 0 };
                has_ended |= is_own && (head.is_reset() || head.ends_stream());
                has_new_settings |= head.acknowledges_settings();
            });
        }
        if has_ended {
            self.close_stream();
        } else if has_new_settings || !self.stream.is_open {
            // The settings may have narrowed the stream's window.
            self.refund();
        }
    }
}

impl Shared {
    /// The library writes from one buffer, in which every head is whole, and may add the payload of its last frame.
    pub fn poll_library_write(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_unwritten(context))?;
        let (state, first) = (&mut self.state, slices.first().map_or(&[][..], |first| first));
        let offered: usize = slices.iter().map(|slice| slice.len()).sum();
        state.is_in_filler &= state.outgoing.left > 0;
        state.needs_flush = true;
        let count = match (state.is_in_filler, state.find_filler(first)) {
            (true, _) => offered.min(state.outgoing.left),
            (false, Some((0, length))) => {
                state.is_in_filler = true;
                state.stream.credit += length;
                offered.min(HEAD_BYTES + length)
            }
            (false, Some((before, _))) => ready!(self.socket.get().poll_write(context, &first[..before]))?,
            (false, None) => ready!(self.socket.get().poll_write_vectored(context, slices))?,
        };
        state.note_written(slices, count);
        Poll::Ready(Ok(count))
    }

    pub fn poll_unwritten(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.state.unwritten.is_empty() {
            match ready!(self.socket.get().poll_write(context, &self.state.unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.state.unwritten = self.state.unwritten.split_off(count),
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The library does this whenever it is woken.
    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // Updates wait as a count, so that they cannot pile up for a client that reads nothing.
        ready!(self.poll_unwritten(context))?;
        if self.state.outgoing.is_between_frames() {
            let mut frames = Vec::new();
            self.state.open_windows(&mut frames);
            self.state.unwritten = frames;
            ready!(self.poll_unwritten(context))?;
        }
        ready!(self.socket.get().poll_flush(context))?;
        self.state.needs_flush = false;
        Poll::Ready(Ok(()))
    }

    pub fn try_send(&mut self, data: &[u8]) -> bool {
        let stream = &self.state.stream;
        let is_sent = stream.written == stream.handed && data.len() <= stream.credit && self.try_write(data);
        self.state.stream.credit -= if is_sent { data.len() } else { 0 };
        is_sent
    }

    /// Writes the window updates that are due and any data, unless something is ahead of them. The library's task finishes
    /// whatever the socket does not take at once, and so meets any error too.
    pub fn try_write(&mut self, data: &[u8]) -> bool {
        let state = &mut self.state;
        if state.needs_flush || !state.unwritten.is_empty() || !state.outgoing.is_between_frames() {
            return false;
        }
        let mut frames = FRAMES.take();
        state.open_windows(&mut frames);
        if !data.is_empty() {
            frame::push_data(&mut frames, state.stream.id, data);
        }
        let context = &mut Context::from_waker(state.library.as_ref().expect("it has written its settings"));
        let count = match self.socket.get().poll_write(context, &frames) {
            Poll::Ready(Ok(count)) => count,
            _ => 0,
        };
        if count < frames.len() || !matches!(self.socket.get().poll_flush(context), Poll::Ready(Ok(()))) {
            state.unwritten.extend_from_slice(&frames[count..]);
            state.needs_flush = true;
            state.wake_library();
        }
        frames.clear();
        FRAMES.set(frames);
        true
    }
}
