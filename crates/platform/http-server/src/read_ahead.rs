//! Keeps a connection of HTTP/2 from being read far ahead of the calls that it feeds.
//!
//! The library takes some thousands of small unread frames for an attack, and closes the connection. A window counts
//! bytes and not frames, so a client that keeps within it can send that many to a session while the node is slow. So
//! after each few thousand, nothing more is read until every such call has taken in what has come.

use std::{
    future::poll_fn,
    mem::replace,
    pin::pin,
    sync::{Arc, Mutex, Weak},
    task::Waker,
};

use futures_util::task::AtomicWaker;

use crate::lock;

/// The library counts the frames of data that are shorter than this, and do not end their stream.
const SMALL_FRAME_BYTES: u32 = 256;
/// It allows 8,192 at the least. The rest is for one more read, and for a frame of each plain call.
const SMALL_FRAMES_MAX: usize = 2048;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const END_STREAM: u8 = 1;

/// What one connection has read since it last paused.
#[derive(Default)]
pub(crate) struct ReadAhead(Mutex<State>);

#[derive(Default)]
struct State {
    has_begun: bool,
    is_http2: bool,
    /// What is still to come of a frame's payload, and what has come of the next one's head.
    payload_bytes: u64,
    head: Vec<u8>,
    small_frames: usize,
    readers: Vec<Weak<BodyReader>>,
    pause: Weak<Pause>,
}

/// The connection goes on reading once the last reader has dropped this.
struct Pause(Waker);

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

impl ReadAhead {
    pub fn is_paused(&self) -> bool {
        let state = lock(&self.0);
        state.small_frames >= SMALL_FRAMES_MAX || state.pause.strong_count() > 0
    }

    pub fn is_http2(&self) -> bool {
        lock(&self.0).is_http2
    }

    /// Counts the small frames among the next bytes of the connection.
    pub fn note(&self, mut bytes: &[u8]) {
        let state = &mut *lock(&self.0);
        while (bytes.len() as u64) > state.payload_bytes {
            let rest = &bytes[replace(&mut state.payload_bytes, 0) as usize..];
            let (part, rest) = rest.split_at(rest.len().min(HEAD_BYTES - state.head.len()));
            state.head.extend_from_slice(part);
            bytes = rest;
            if let Ok(head) = state.head[..].try_into() {
                state.head.clear();
                state.note_head(head);
            }
        }
        state.payload_bytes -= bytes.len() as u64;
    }

    pub fn add_reader(&self) -> Arc<BodyReader> {
        let (reader, readers) = (Arc::<BodyReader>::default(), &mut lock(&self.0).readers);
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&reader));
        reader
    }

    /// Called after each of the connection's steps, when all that it has read has been handed to its calls.
    pub fn end_step(&self, connection: &Waker) {
        let mut state = lock(&self.0);
        if state.small_frames >= SMALL_FRAMES_MAX {
            let pause = Arc::new(Pause(connection.clone()));
            (state.small_frames, state.pause) = (0, Arc::downgrade(&pause));
            for reader in state.readers.iter().filter_map(Weak::upgrade) {
                *lock(&reader.pause) = Some(pause.clone());
                reader.waker.wake();
            }
        }
    }
}

impl State {
    fn note_head(&mut self, head: [u8; HEAD_BYTES]) {
        if replace(&mut self.has_begun, true) {
            let [high, middle, low, kind, flags, ..] = head;
            let length = u32::from_be_bytes([0, high, middle, low]);
            self.small_frames +=
                usize::from(kind == DATA && flags & END_STREAM == 0 && length < SMALL_FRAME_BYTES);
            self.payload_bytes = length.into();
        } else {
            self.is_http2 = PREFACE.starts_with(&head);
            // Any other protocol is one payload without end.
            self.payload_bytes = if self.is_http2 { (PREFACE.len() - HEAD_BYTES) as u64 } else { u64::MAX };
        }
    }
}

/// An extension of each request that [is a stream](crate::Routes::is_stream), through which its body must be read.
#[derive(Default)]
pub struct BodyReader {
    pause: Mutex<Option<Arc<Pause>>>,
    waker: AtomicWaker,
}

impl BodyReader {
    /// Waits for the next piece of the body. If there is none just now, the call has caught up.
    pub async fn read<Piece>(&self, next_piece: impl Future<Output = Piece>) -> Piece {
        let mut next_piece = pin!(next_piece);
        let poll = poll_fn(|context| {
            self.waker.register(context.waker());
            let pause = lock(&self.pause).take();
            let piece = next_piece.as_mut().poll(context);
            if piece.is_ready() && pause.is_some() {
                *lock(&self.pause) = pause;
            }
            piece
        });
        poll.await
    }
}

#[test]
fn small_frames_are_counted_however_the_bytes_are_cut() {
    let frame = |length: u8, kind, flags| {
        [&[0, 0, length, kind, flags, 0, 0, 0, 1], &vec![0; length.into()][..]].concat()
    };
    let frames =
        [frame(6, 4, 0), frame(70, DATA, 0), frame(0, DATA, 0), frame(70, DATA, END_STREAM)].concat();
    for (opening, count) in [(PREFACE, 6), (b"POST / HTTP/1.1\r\n\r\n", 0)] {
        let bytes = [opening, &frames.repeat(3)].concat();
        for size in 1..=bytes.len() {
            let read_ahead = ReadAhead::default();
            bytes.chunks(size).for_each(|piece| read_ahead.note(piece));
            assert_eq!(lock(&read_ahead.0).small_frames, count);
        }
    }
}
