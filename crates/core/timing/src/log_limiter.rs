//! Bounding how often one kind of event is logged, so that nobody can fill the log by causing it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Logs at this level, but at most once a second from this place in the code. Each line counts those left out.
#[macro_export]
macro_rules! log_limited {
    ($level:ident, $($event:tt)*) => {{
        static LIMITER: $crate::LogLimiter = $crate::LogLimiter::new();
        if let Some(suppressed) = LIMITER.admit(std::time::Instant::now()) {
            tracing::$level!(suppressed, $($event)*);
        }
    }};
}

/// When the last line was logged, and how many were left out since.
///
/// ```
/// # use {keelhaul_timing::LogLimiter, std::time::{Duration, Instant}};
/// let (bad_keys, began) = (LogLimiter::new(), Instant::now());
/// assert_eq!(bad_keys.admit(began), Some(0));
/// assert_eq!(bad_keys.admit(began + Duration::from_millis(1)), None);
/// assert_eq!(bad_keys.admit(began + Duration::from_secs(1)), Some(1));
/// ```
#[derive(Default)]
pub struct LogLimiter(Mutex<(Option<Instant>, u64)>);

impl LogLimiter {
    /// One that has seen no event.
    pub const fn new() -> Self {
        Self(Mutex::new((None, 0)))
    }

    /// Counts an event. If it may be logged, returns how many were left out since the last line.
    pub fn admit(&self, now: Instant) -> Option<u64> {
        let (logged_at, suppressed) = &mut *self.0.lock();
        if logged_at.is_some_and(|logged_at| now < logged_at + Duration::from_secs(1)) {
            *suppressed += 1;
            return None;
        }
        *logged_at = Some(now);
        Some(std::mem::take(suppressed))
    }
}
