//! Doing something at most once a period.

use std::time::Duration;

use crate::Time;

/// A timer that is due at once, and then at most once a period.
#[derive(Clone, Debug)]
pub struct Periodic {
    period: Duration,
    next: Time,
}

impl Periodic {
    /// A timer that is due now.
    pub const fn new(period: Duration) -> Self {
        Self { period, next: Time::ZERO }
    }

    /// Whether it is time. If so, the next period begins.
    pub fn due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next;
        if is_due {
            self.next = now + self.period;
        }
        is_due
    }

    /// When it is next due.
    pub fn next(&self) -> Time {
        self.next
    }
}
