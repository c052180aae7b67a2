//! Counts the small frames of HTTP/2 that arrive while a call leaves its stream unread.
//!
//! The library keeps a record for each unread frame, so flow control alone does not bound their memory. It closes a
//! connection whose records pass half its window. That limit is set high, so that a stream of small frames can fill its
//! own window and be stopped by it. The records then count against the connection's account.

use std::{pin::pin, sync::Arc};

use futures_util::FutureExt;
use tokio::sync::watch;

use crate::{Connection, lock};

/// The library charges each frame of data for what it lacks of this size.
const RECORD_BYTES: usize = 256;
/// The most that the library lets one connection be charged. Three quarters of it hold a window of 20-byte frames.
pub(crate) const RECORDS_BYTES_MAX: usize = 32 << 20;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const END_STREAM: u8 = 1;

/// Follows the frames in what a client sends.
#[derive(smart_default::SmartDefault)]
pub(crate) struct FrameScanner {
    /// What has yet to come of the preface, unless something else came.
    #[default(Some(PREFACE))]
    preface: Option<&'static [u8]>,
    /// How many bytes come before the next frame's head.
    skip: usize,
    head: Vec<u8>,
}

impl FrameScanner {
    /// What the library charges for the frames whose heads end in these next bytes.
    pub fn scan(&mut self, bytes: &[u8]) -> usize {
        let Some(preface) = self.preface else { return 0 };
        let ((start, mut bytes), mut charge) = (bytes.split_at(preface.len().min(bytes.len())), 0);
        self.preface = preface.strip_prefix(start);
        while self.preface.is_some() && !bytes.is_empty() {
            let skipped = self.skip.min(bytes.len());
            let end = bytes.len().min(skipped + HEAD_BYTES - self.head.len());
            self.head.extend(&bytes[skipped..end]);
            (self.skip, bytes) = (self.skip - skipped, &bytes[end..]);
            if let [high, middle, low, kind, flags, _, _, _, _] = self.head[..] {
                self.skip = u32::from_be_bytes([0, high, middle, low]) as usize;
                if kind == DATA && flags & END_STREAM == 0 {
                    charge += RECORD_BYTES.saturating_sub(self.payload_min(flags));
                }
                self.head.clear();
            }
        }
        charge
    }

    /// Padding can make up to 256 of a frame's bytes.
    fn payload_min(&self, flags: u8) -> usize {
        const PADDED: u8 = 8;
        self.skip.saturating_sub(if flags & PADDED == 0 { 0 } else { 256 })
    }
}

/// While any copy of this lasts, its connection's small frames count as held.
pub struct UnreadFrames {
    connection: Connection,
    bytes: watch::Sender<usize>,
}

impl UnreadFrames {
    /// Stops counting a frame that a call has now read.
    pub fn note_read(&self, frame_bytes: usize) {
        let less = RECORD_BYTES.saturating_sub(frame_bytes).min(*self.bytes.borrow());
        self.bytes.send_modify(|bytes| *bytes -= less);
        self.connection.release(less);
    }

    /// Returns once many more would cost the client its connection.
    pub async fn nearly_too_many(&self) {
        let is_near =
            |&bytes: &usize| bytes > RECORDS_BYTES_MAX / 4 * 3 || self.connection.is_short_of_memory();
        _ = self.bytes.subscribe().wait_for(is_near).await;
    }
}

impl Drop for UnreadFrames {
    fn drop(&mut self) {
        self.connection.release(*self.bytes.borrow());
    }
}

impl Connection {
    /// A call keeps the result for as long as it may leave its body unread while the connection is read.
    pub fn count_unread_frames(&self) -> Arc<UnreadFrames> {
        let mut current = lock(&self.0.unread_frames);
        current.upgrade().unwrap_or_else(|| {
            let frames = Arc::new(UnreadFrames { connection: self.clone(), bytes: watch::Sender::new(0) });
            *current = Arc::downgrade(&frames);
            frames
        })
    }

    /// Waits for something that a call needs before it reads its body.
    pub async fn with_unread_body<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        if let Some(outcome) = wait.as_mut().now_or_never() {
            return outcome;
        }
        let _frames = self.count_unread_frames();
        wait.await
    }

    pub(crate) fn note_small_frames(&self, charge: usize) {
        let Some(frames) = lock(&self.0.unread_frames).upgrade() else { return };
        let more = charge.min(RECORDS_BYTES_MAX - *frames.bytes.borrow());
        self.hold(more);
        frames.bytes.send_modify(|bytes| *bytes += more);
    }
}

#[test]
fn small_frames_of_data_are_charged_wherever_the_reads_end() {
    let frame = |length: u16, kind, flags| {
        [&[0][..], &length.to_be_bytes(), &[kind, flags, 0, 0, 0, 1], &vec![0; length.into()]].concat()
    };
    let free = [frame(0, 4, 0), frame(3, 1, 4), frame(700, DATA, 0), frame(9, DATA, END_STREAM)].concat();
    let bytes = [PREFACE, &free, &frame(56, DATA, 0), &frame(257, DATA, 8), &free].concat();
    for size in 1..=bytes.len() {
        let mut scanner = FrameScanner::default();
        assert_eq!(bytes.chunks(size).map(|read| scanner.scan(read)).sum::<usize>(), 200 + 255, "{size}");
    }
}
