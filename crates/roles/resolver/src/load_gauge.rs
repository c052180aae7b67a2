//! Whether so many transactions come that the node's thread should give away all the work that it can.
//!
//! A backlog is too late a sign of that. The thread would do everything itself until many milliseconds' worth waited, and
//! take the work back as soon as the workers had caught up.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::Time;

const WINDOW: Duration = Duration::from_millis(25);
/// It takes so many quiet windows in a row to end a load. A stall of the log or the executors is shorter.
const QUIET_WINDOWS: u32 = 8;

#[derive(Default)]
pub(crate) struct LoadGauge {
    /// When the window began, and what had been sequenced by then.
    began: (Time, Seq),
    /// In thousandths of the limit, over the last few windows.
    mean: u64,
    busy_until: Time,
}

impl LoadGauge {
    /// A load begins once windows bring more than `limit` transactions in the mean, and ends below two thirds of that.
    pub fn is_busy(&mut self, sequenced: Seq, limit: usize, now: Time) -> bool {
        let (since, before) = self.began;
        if now >= since + WINDOW {
            let windows = (now - since).div_duration_f64(WINDOW);
            let share = sequenced.0.saturating_sub(before.0) as f64 / windows / limit.max(1) as f64;
            // One large request is no load.
            self.mean = (self.mean + (share.min(1.5) * 1000.0) as u64) / 2;
            if self.mean > if now < self.busy_until { 667 } else { 1000 } {
                self.busy_until = now + WINDOW * QUIET_WINDOWS;
            }
            self.began = (now, sequenced);
        }
        now < self.busy_until
    }
}

#[test]
fn a_load_begins_quickly_outlasts_a_stall_and_ends() {
    let (mut gauge, mut sequenced, mut now) = (LoadGauge::default(), Seq(0), Time::ZERO);
    let mut run = |windows: u32, each: u64| {
        let window = |_| {
            (sequenced.0, now) = (sequenced.0 + each, now + WINDOW);
            gauge.is_busy(sequenced, 100, now)
        };
        (0..windows).map(window).filter(|&is_busy| is_busy).count()
    };
    assert_eq!([run(1, 100_000), run(9, 0), run(40, 90)], [0, 0, 0]);
    assert_eq!([run(10, 200), run(4, 0), run(40, 80), run(40, 50)], [10, 4, 40, 7]);
}
