//! The end of the log, kept in memory so that replicas and readers who keep up cost no disk reads.

use std::collections::VecDeque;

use bytes::Bytes;

/// What an entry counts for besides its payload, so that empty ones are bounded too.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// The room that an entry takes in a cache, a message or a queue.
pub fn weight(payload: &[u8]) -> usize {
    ENTRY_OVERHEAD_BYTES + payload.len()
}

#[derive(Debug)]
pub struct TailCache {
    payloads: VecDeque<Bytes>,
    bytes: usize,
    bytes_max: usize,
}

impl TailCache {
    pub fn new(bytes_max: usize) -> Self {
        Self { payloads: VecDeque::new(), bytes: 0, bytes_max }
    }

    pub fn push(&mut self, payload: Bytes) {
        self.bytes += weight(&payload);
        self.payloads.push_back(payload);
        while self.bytes > self.bytes_max
            && let Some(oldest) = self.payloads.pop_front()
        {
            self.bytes -= weight(&oldest);
        }
    }

    /// The entry that is `distance` before the last.
    pub fn before_last(&self, distance: u64) -> Option<&Bytes> {
        self.payloads.iter().nth_back(distance as usize)
    }

    /// Forgets the last `count` entries.
    pub fn drop_last(&mut self, count: u64) {
        let kept = self.payloads.len().saturating_sub(count as usize);
        self.bytes -= self.payloads.drain(kept..).map(|payload| weight(&payload)).sum::<usize>();
    }
}
