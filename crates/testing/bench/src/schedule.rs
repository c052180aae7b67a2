//! When each transaction is due.

use serde::{Deserialize, Serialize};

/// Steps of equal length, each with its own rate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Each step's transactions a second.
    pub rates: Vec<u32>,
    /// How long each step lasts.
    pub step_seconds: u32,
}

impl Schedule {
    /// How many seconds it takes to offer this many transactions, unless the schedule ends before.
    pub fn due(&self, mut position: f64) -> Option<f64> {
        let step_seconds = f64::from(self.step_seconds);
        for (rate, step) in self.rates.iter().map(|&rate| f64::from(rate)).zip(0..) {
            if position < rate * step_seconds {
                return Some(f64::from(step) * step_seconds + position / rate);
            }
            position -= rate * step_seconds;
        }
        None
    }

    /// How long it lasts.
    pub fn seconds(&self) -> u64 {
        self.rates.len() as u64 * u64::from(self.step_seconds)
    }

    /// Its highest rate.
    pub fn peak_rate(&self) -> u32 {
        self.rates.iter().copied().max().unwrap_or(0)
    }
}

#[test]
fn each_step_spaces_its_transactions_evenly() {
    let schedule = Schedule { rates: vec![1, 0, 2], step_seconds: 2 };
    let due: Vec<_> = (0..).map_while(|place| schedule.due(place.into())).collect();
    assert_eq!(due, [0.0, 1.0, 4.0, 4.5, 5.0, 5.5]);
    assert_eq!(schedule.seconds(), 6);
}
