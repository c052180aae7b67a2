//! When each transaction is due.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A warm-up, and then steps of equal length, each with its own rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// It is reported apart, as the cold start.
    pub warm_up: Step,
    /// Each step's transactions a second.
    pub rates: Vec<u32>,
    /// How long each step lasts.
    pub step_seconds: u32,
}

/// One rate, for a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Transactions a second.
    pub rate: u32,
    /// How long it lasts.
    pub seconds: u32,
}

impl Schedule {
    /// How many seconds it takes to offer this many transactions, unless the schedule ends before.
    pub fn due(&self, mut position: f64) -> Option<f64> {
        let steps = self.rates.iter().map(|&rate| Step { rate, seconds: self.step_seconds });
        let mut began = 0.0;
        for step in [self.warm_up].into_iter().chain(steps) {
            let (rate, seconds) = (f64::from(step.rate), f64::from(step.seconds));
            if position < rate * seconds {
                return Some(began + position / rate);
            }
            position -= rate * seconds;
            began += seconds;
        }
        None
    }

    /// The same stretches of time, all at one rate.
    pub fn at_rate(&self, rate: u32) -> Self {
        Self { warm_up: Step { rate, ..self.warm_up }, rates: vec![rate; self.rates.len()], ..*self }
    }

    /// When the warm-up ends.
    pub fn timed_from(&self) -> Duration {
        Duration::from_secs(self.warm_up.seconds.into())
    }

    /// How long it lasts after the warm-up.
    pub fn timed_seconds(&self) -> u64 {
        self.rates.len() as u64 * u64::from(self.step_seconds)
    }

    /// How long it lasts in all.
    pub fn seconds(&self) -> u64 {
        u64::from(self.warm_up.seconds) + self.timed_seconds()
    }

    /// Its highest rate.
    pub fn peak_rate(&self) -> u32 {
        self.rates.iter().copied().fold(self.warm_up.rate, u32::max)
    }
}

#[test]
fn each_step_spaces_its_transactions_evenly() {
    let schedule = Schedule { warm_up: Step { rate: 2, seconds: 1 }, rates: vec![1, 0, 2], step_seconds: 2 };
    let due: Vec<_> = (0..).map_while(|place| schedule.due(place.into())).collect();
    assert_eq!(due, [0.0, 0.5, 1.0, 2.0, 5.0, 5.5, 6.0, 6.5]);
    assert_eq!((schedule.seconds(), schedule.timed_seconds()), (7, 6));
}
