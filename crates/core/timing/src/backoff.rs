//! Exponential backoff.

use std::time::Duration;

/// A delay that doubles with each failure in a row, up to a limit.
///
/// ```
/// # use {keelhaul_timing::Backoff, std::time::Duration};
/// let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(30));
/// assert_eq!([(); 4].map(|()| backoff.fail().as_millis()), [10, 20, 30, 30]);
/// backoff.reset();
/// assert_eq!(backoff.delay().as_millis(), 10);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    min: Duration,
    max: Duration,
    delay: Duration,
}

impl Backoff {
    /// A backoff that starts at `min`.
    pub const fn new(min: Duration, max: Duration) -> Self {
        Self { min, max, delay: min }
    }

    /// The delay that the next failure will bring.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Counts a failure, and returns how long to wait after it.
    pub fn fail(&mut self) -> Duration {
        let doubled = self.delay.saturating_mul(2).min(self.max);
        std::mem::replace(&mut self.delay, doubled)
    }

    /// Counts a success, after which the delay is the shortest again.
    pub fn reset(&mut self) {
        self.delay = self.min;
    }
}
