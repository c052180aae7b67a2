//! Since when the bytes that are left in a socket have been seen to wait.
//!
//! HTTP/1.1 leaves pipelined calls there while it serves one, and that time counts towards their deadlines.

use std::{collections::VecDeque, time::Instant};

#[derive(Default)]
pub(crate) struct Backlog {
    /// When each part was first seen and how much of it is left, from the oldest.
    parts: VecDeque<(Instant, usize)>,
    bytes: usize,
}

impl Backlog {
    /// Since when the next bytes have waited, and how many are that old.
    pub fn oldest(&self) -> Option<(Instant, usize)> {
        self.parts.front().copied()
    }

    /// Notes a read of no more than the oldest part, and how much the socket still had after it.
    pub fn note_read(&mut self, bytes: usize, unread: usize, seen_at: Instant) {
        if let Some((_, left)) = self.parts.front_mut() {
            *left -= bytes;
            self.bytes -= bytes;
        }
        self.parts.pop_front_if(|(_, left)| *left == 0);
        if unread > self.bytes {
            self.parts.push_back((seen_at, unread - self.bytes));
            self.bytes = unread;
        }
    }
}

#[test]
fn each_byte_is_as_old_as_the_read_that_first_saw_it() {
    let (mut backlog, start) = (Backlog::default(), Instant::now());
    let at = |second| start + std::time::Duration::from_secs(second);
    let reads = [(10, 30, Some((0, 30))), (20, 25, Some((0, 10))), (10, 15, Some((1, 15))), (15, 0, None)];
    for (second, (bytes, unread, oldest)) in (0..).zip(reads) {
        backlog.note_read(bytes, unread, at(second));
        assert_eq!(backlog.oldest(), oldest.map(|(second, left)| (at(second), left)));
    }
}
