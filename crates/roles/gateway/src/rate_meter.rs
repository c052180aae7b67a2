//! How many transactions are answered in a second.

use std::time::Duration;

use keelhaul_protocol::Time;

/// Rates are measured over this time. A longer gap between answers is a stall.
pub(crate) const WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct RateMeter {
    /// Over the last few windows.
    average: u64,
    /// The best average of the last few seconds.
    pub peak: u64,
    pub counted_at: Time,
    /// Over the last whole window.
    latest: u64,
    counted: u64,
    since: Time,
}

impl RateMeter {
    pub fn count(&mut self, count: u64, now: Time) {
        (self.counted, self.counted_at) = (self.counted + count, now);
        if now >= self.since + WINDOW {
            self.latest = self.so_far();
            self.average = self.average.midpoint(self.latest);
            self.peak = self.average.max(self.peak - self.peak / 32);
            self.skip_to(now);
        }
    }

    /// Begins a new window, as after an idle time, which says nothing of the rate.
    pub fn skip_to(&mut self, now: Time) {
        (self.counted, self.since) = (0, now);
    }

    /// The highest of the recent figures. The average lags when load has just risen.
    pub fn generous(&self) -> u64 {
        self.average.max(self.latest).max(self.so_far())
    }

    fn so_far(&self) -> u64 {
        let elapsed = self.counted_at.saturating_sub(self.since).max(WINDOW / 2);
        self.counted * 1_000_000 / elapsed.as_micros() as u64
    }
}
