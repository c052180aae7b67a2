//! What calls have lately taken for each unit of their expected cost. That differs a hundredfold between rules.

use std::time::Duration;

/// Until it is measured, a unit takes this many seconds.
const FIRST_UNIT_SECONDS: f64 = 1e-10;
/// It follows about so much of the latest processor time, so one slow slice is enough to raise it.
const MEMORY: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Pace {
    cost: f64,
    seconds: f64,
}

impl Pace {
    pub fn add(&mut self, cost: u64, time: Duration) {
        let kept = (-time.div_duration_f64(MEMORY)).exp();
        (self.cost, self.seconds) =
            (self.cost * kept + cost as f64, self.seconds * kept + time.as_secs_f64());
    }

    /// It is never over a second, which is worth every thread.
    pub fn time_for(&self, cost: u64) -> Duration {
        let unit_seconds = if self.cost > 0.0 { self.seconds / self.cost } else { FIRST_UNIT_SECONDS };
        Duration::from_secs_f64((cost as f64 * unit_seconds).min(1.0))
    }
}

#[test]
fn calls_that_turn_slow_or_quick_are_followed_within_a_few_milliseconds_of_work() {
    let mut pace = Pace::default();
    for us in [20, 2_000, 20] {
        (0..10_000 / us).for_each(|_| pace.add(1_000_000, Duration::from_micros(us)));
        let expected = pace.time_for(1_000_000).as_micros() as u64;
        assert!((us / 2..us * 2).contains(&expected), "{expected} for {us}");
    }
}
