//! The times at which a broker's closed ids were made.
//!
//! One bound would do if time only went forward. But a venue may run for a while in the future, until its operator sets
//! it back, and that must not close all the ids in between.

use keelhaul_protocol::clocks::Skew;
use serde::{Deserialize, Serialize};

/// Beyond this many stretches, the oldest two become one.
const STRETCHES_MAX: usize = 8;
/// A stretch grows over so short a distance, so that steady trading makes only one.
const REACH_MS: u64 = Skew::PLAUSIBLE_MAX.as_millis() as u64;

/// The first and last millisecond of each stretch, in order and apart. What it once contains, it always does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Closed(Vec<(u64, u64)>);

impl Closed {
    pub fn contains(&self, time: u64) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&time))
    }

    /// All earlier times are too old by now, so it may close those as well. It closes no later one that it need not.
    pub fn add(&mut self, first: u64, last: u64) {
        let mut added = (first, last);
        for other in self.0.extract_if(.., |other| first <= other.1 + REACH_MS && other.0 <= last) {
            added = (added.0.min(other.0), added.1.max(other.1));
        }
        self.0.insert(self.0.partition_point(|&other| other < added), added);
        if self.0.len() > STRETCHES_MAX {
            self.0[0].1 = self.0.remove(1).1;
        }
    }
}

#[test]
fn it_stays_small_and_never_opens_again() {
    let mut closed = Closed::default();
    let times: Vec<_> = (0..500).map(|turn| turn * 7_919 % 499 * REACH_MS / 2).collect();
    for (count, &time) in times.iter().enumerate() {
        closed.add(time, time + 10);
        assert!(closed.0.len() <= STRETCHES_MAX && closed.0.is_sorted_by(|one, next| one.1 < next.0));
        assert!(times[..=count].iter().all(|&time| closed.contains(time) && closed.contains(time + 10)));
    }
}
