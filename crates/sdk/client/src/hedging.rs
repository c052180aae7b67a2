//! When a request is so late that it is sent through another gateway too.
//!
//! Nothing has to decide whether a gateway is dead, paused or only crowded. The venue applies a request once and
//! answers every copy, so a needless copy costs little. But copies would add to an overload, and then all answers are
//! late. So lateness is measured against the usual wait, and a queue is not *calm* until its copies are paid for.

use std::time::{Duration, Instant};

/// A request is late after so many times the median wait.
const LATE_FACTOR: u32 = 2;
/// So many results pay for one copy.
const RESULTS_PER_COPY: usize = 20;
/// Each result moves the estimate of the median by one part in so many. Until it has seen so many, it is their mean.
const MEDIAN_SAMPLES: u32 = 32;
/// Timers are not much finer than this.
const MEDIAN_MIN: Duration = Duration::from_millis(4);
/// The estimate before any result.
const MEDIAN_FIRST: Duration = Duration::from_millis(20);
/// After a refusal for overload, a request waits at least this long for its copy, and that holds for as long again.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(1);

/// What one queue of requests has seen of its waits.
pub struct Hedging {
    median: Duration,
    samples: u32,
    /// How many results must yet come to pay for the copies so far.
    debt: usize,
    /// How often its requests were copied since the last answer.
    rounds: u32,
    overloaded_at: Option<Instant>,
}

impl Hedging {
    pub fn new() -> Self {
        Self { median: MEDIAN_FIRST, samples: 0, debt: 0, rounds: 0, overloaded_at: None }
    }

    /// How long a request may wait for its answer before it is late.
    pub fn patience(&self, now: Instant) -> Duration {
        // While nothing is answered the whole venue may be away, and each round sends all that has piled up.
        let patience = self.median * LATE_FACTOR * (1 << self.rounds.min(8));
        let is_overloaded =
            self.overloaded_at.is_some_and(|overloaded_at| now < overloaded_at + OVERLOAD_PATIENCE);
        if is_overloaded { patience.max(OVERLOAD_PATIENCE) } else { patience }
    }

    /// Whether the venue has room for copies that could as well be left unsent.
    pub fn is_calm(&self, now: Instant) -> bool {
        self.debt == 0 && self.patience(now) < OVERLOAD_PATIENCE
    }

    /// Takes in how long the copy took that brought a request's results.
    pub fn on_result(&mut self, wait: Duration) {
        let step = self.median / MEDIAN_SAMPLES;
        self.samples = self.samples.saturating_add(1);
        self.median = MEDIAN_MIN.max(if self.samples < MEDIAN_SAMPLES {
            (self.median * (self.samples - 1) + wait) / self.samples
        } else if wait > self.median {
            self.median + step
        } else {
            self.median - step
        });
        (self.debt, self.rounds) = (self.debt.saturating_sub(1), 0);
    }

    pub fn on_overload(&mut self, now: Instant) {
        self.overloaded_at = Some(now);
    }

    pub fn on_copies(&mut self, count: usize) {
        // What piled up in an outage is not held against the queue for ever.
        self.debt = count * RESULTS_PER_COPY;
        self.rounds += 1;
    }
}

#[test]
fn a_queue_copies_what_is_unusually_late_but_not_often_and_not_under_overload() {
    let (mut hedging, now, ms) = (Hedging::new(), Instant::now(), Duration::from_millis);
    let answer = |hedging: &mut Hedging, count| {
        (0..count).for_each(|it| hedging.on_result(ms(if it % 10 == 0 { 500 } else { 10 })))
    };
    answer(&mut hedging, 200);
    assert!((ms(19)..ms(22)).contains(&hedging.patience(now)), "a few long waits do not count");
    hedging.on_copies(5);
    assert!((ms(38)..ms(44)).contains(&hedging.patience(now)) && !hedging.is_calm(now));
    (0..20).for_each(|_| hedging.on_copies(5));
    assert!(hedging.patience(now) > ms(4_000));
    answer(&mut hedging, 100);
    assert!(hedging.patience(now) < ms(22) && hedging.is_calm(now), "the copies are paid for");
    hedging.on_overload(now);
    assert!(
        hedging.patience(now + ms(900)) == OVERLOAD_PATIENCE && hedging.patience(now + ms(1_100)) < ms(22)
    );
}

#[test]
fn a_sender_whose_requests_are_all_slow_stops_copying_them_at_once() {
    let (mut hedging, wait) = (Hedging::new(), Duration::from_millis(200));
    hedging.on_result(wait);
    assert!(hedging.patience(Instant::now()) > wait);
}
