//! Whether the resolver's one thread is what holds the cluster back.

use std::time::Duration;

use keelhaul_protocol::Time;

/// Much longer than it takes to catch up after a hiccup.
const PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pressure {
    since: Time,
    /// The time spent in turns that ended with work left over.
    behind: Duration,
    is_high: bool,
}

impl Pressure {
    /// Notes a turn that took from `began` to `now`, and whether it used up its whole slice.
    pub fn note(&mut self, began: Time, now: Time, was_full: bool) {
        if was_full {
            self.behind += now - began;
        }
        if now >= self.since + PERIOD {
            *self =
                Self { since: now, behind: Duration::ZERO, is_high: self.behind > (now - self.since) / 3 };
        }
    }

    pub fn is_high(&self) -> bool {
        self.is_high
    }
}
