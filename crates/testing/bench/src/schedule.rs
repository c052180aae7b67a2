//! When each transaction is due.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Steps of equal length, each with its transactions evenly spaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Each step's transactions a second.
    pub rates: Vec<u32>,
    /// How long each step lasts.
    pub step_seconds: u32,
}

impl Schedule {
    /// How long after the start the transaction in this place is due, unless the schedule ends before it.
    pub fn due(&self, mut place: u64) -> Option<Duration> {
        let step_seconds = u64::from(self.step_seconds);
        for (rate, step) in self.rates.iter().map(|&rate| u64::from(rate)).zip(0..) {
            if place < rate * step_seconds {
                let nanos = place % rate * 1_000_000_000 / rate;
                return Some(Duration::new(step * step_seconds + place / rate, nanos as u32));
            }
            place -= rate * step_seconds;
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
    let due_ms: Vec<_> = (0..).map_while(|place| schedule.due(place)).map(|due| due.as_millis()).collect();
    assert_eq!(due_ms, [0, 1000, 4000, 4500, 5000, 5500]);
    assert_eq!(schedule.seconds(), 6);
}
