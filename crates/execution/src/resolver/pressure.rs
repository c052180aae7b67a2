//! Whether the resolver's one thread is what holds the cluster back.
//!
//! Enclosing a chunk's reads spares an executor its fetches, but is work for that thread. So it is worth
//! knowing when the thread has none to spare: when turns that used their whole slice fill a third of its time.

use std::time::Duration;

use keelhaul_protocol::Time;

/// Much longer than it takes to catch up after a hiccup.
const PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pressure {
    since: Time,
    /// The time spent since then in turns that used their whole slice.
    full: Duration,
    is_high: bool,
}

impl Pressure {
    /// Notes a turn that took from `began` to `now`, and whether it used up its whole slice.
    pub fn note(&mut self, began: Time, now: Time, was_full: bool) {
        if was_full {
            self.full += now - began;
        }
        if now >= self.since + PERIOD {
            let is_high = self.full > (now - self.since) / 3;
            *self = Self { since: now, full: Duration::ZERO, is_high };
        }
    }

    pub fn is_high(&self) -> bool {
        self.is_high
    }
}
