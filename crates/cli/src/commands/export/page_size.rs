//! How many entries to ask for, so that a page crosses even a slow line before the client asks a second gateway.

use std::time::{Duration, Instant};

const ENTRIES_FIRST: u64 = 512;
const ENTRIES_MAX: u64 = 32_768;
const DURATION_TARGET: Duration = Duration::from_secs(1);

pub struct PageSize(u64);

impl PageSize {
    pub fn new() -> Self {
        Self(ENTRIES_FIRST)
    }

    /// Reads a page of at most `left` entries.
    pub async fn read<T>(&mut self, left: u64, read: impl AsyncFnOnce(u64) -> T) -> T {
        let began = Instant::now();
        let page = read(self.0.min(left)).await;
        self.adjust(began.elapsed());
        page
    }

    fn adjust(&mut self, taken: Duration) {
        let factor = DURATION_TARGET.div_duration_f64(taken).min(4.0);
        self.0 = ((self.0 as f64 * factor) as u64).clamp(ENTRIES_FIRST, ENTRIES_MAX);
    }
}

#[test]
fn pages_grow_only_as_far_as_the_line_bears() {
    for (entry_micros, due) in [(1, ENTRIES_MAX), (250, 4_000)] {
        let mut size = PageSize::new();
        for _ in 0..10 {
            size.adjust(Duration::from_micros(size.0 * entry_micros));
            assert!(size.0 <= due);
        }
        assert!(size.0 > due * 9 / 10);
    }
}
