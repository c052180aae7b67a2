//! When a request is late, and whether another gateway would do better.
//!
//! Most late requests wait for the whole venue, as during an election, and copies would only add to the pile. So before
//! it sends any, a queue pings the gateways, and each says how long its own oldest request has waited. Nothing has to
//! decide whether a gateway is dead, paused, cut off or crowded: it is enough that another is far quicker just now.

use std::time::Duration;

/// A request is late after so many times the median wait.
const LATE_FACTOR: u32 = 2;
/// Another gateway is worth a copy if the request has waited so many times as long as anything there.
const SLOWER_FACTOR: f32 = 1.5;
/// Each result moves the estimate of the median by one part in so many. Until it has seen so many, it is their mean.
const MEDIAN_SAMPLES: u32 = 32;
/// Timers are not much finer than this.
const MEDIAN_MIN: Duration = Duration::from_millis(4);
/// The estimate before any result.
const MEDIAN_FIRST: Duration = Duration::from_millis(10);

/// What one queue of requests has seen of its waits.
pub struct Hedging {
    median: Duration,
    samples: u32,
    shortest: Duration,
}

impl Hedging {
    pub fn new() -> Self {
        Self { median: MEDIAN_FIRST, samples: 0, shortest: Duration::MAX }
    }

    /// How long a request may wait for its answer before it is late.
    pub fn patience(&self) -> Duration {
        self.median * LATE_FACTOR
    }

    /// How long requests may be gathered, so that they share a packet. A venue that is short of processor time spends much
    /// of it on packets. It shows by a median beyond twice the shortest wait, which distance and costly rules do not cause.
    pub fn linger(&self) -> Duration {
        let unloaded = self.shortest.max(MEDIAN_MIN).saturating_mul(2);
        (self.median.saturating_sub(unloaded) / 3).min(unloaded)
    }

    /// Takes in how long the copy took that brought a request's results.
    pub fn on_result(&mut self, wait: Duration) {
        let step = self.median / MEDIAN_SAMPLES;
        self.shortest = self.shortest.min(wait);
        self.samples = self.samples.saturating_add(1);
        self.median = MEDIAN_MIN.max(if self.samples < MEDIAN_SAMPLES {
            (self.median * (self.samples - 1) + wait) / self.samples
        } else if wait > self.median {
            self.median + step
        } else {
            self.median - step
        });
    }
}

/// Whether a request that has waited this long should go to a gateway at which the longest wait is `elsewhere`.
pub fn is_worth_a_copy(waited: Duration, elsewhere: Duration) -> bool {
    waited > elsewhere.mul_f32(SLOWER_FACTOR)
}

#[test]
fn a_few_long_waits_do_not_make_a_queue_more_patient() {
    let (mut hedging, ms) = (Hedging::new(), Duration::from_millis);
    (0..200).for_each(|it| hedging.on_result(ms(if it % 10 == 0 { 500 } else { 10 })));
    assert!((ms(19)..ms(22)).contains(&hedging.patience()));
}

#[test]
fn a_sender_whose_requests_are_all_slow_stops_copying_them_at_once() {
    let (mut hedging, wait) = (Hedging::new(), Duration::from_millis(200));
    hedging.on_result(wait);
    assert!(hedging.patience() > wait);
}
