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

/// Bounds how often one kind of event is logged, so that nobody can fill the log by causing it.
///
/// ```
/// # use {keelhaul_timing::LogLimiter, std::time::Duration};
/// let mut bad_keys = LogLimiter::default();
/// assert_eq!(bad_keys.admit(Duration::from_millis(0)), Some(0));
/// assert_eq!(bad_keys.admit(Duration::from_millis(1)), None);
/// assert_eq!(bad_keys.admit(Duration::from_secs(1)), Some(1));
/// ```
#[derive(Clone, Debug, smart_default::SmartDefault)]
pub struct LogLimiter {
    #[default(Periodic::new(Duration::from_secs(1)))]
    timer: Periodic,
    suppressed: u64,
}

impl LogLimiter {
    /// Counts an event. If it may be logged, returns how many were left out since the last line.
    pub fn admit(&mut self, now: Time) -> Option<u64> {
        if self.timer.due(now) {
            return Some(std::mem::take(&mut self.suppressed));
        }
        self.suppressed += 1;
        None
    }
}
