//! The times at which *closed* ids were made: those that the log has forgotten or found too old.
//!
//! One bound would do if time only went forward. But a venue may run for a while in the future, until its operator sets
//! it back, and that must not close all the ids in between.

use serde::{Deserialize, Serialize};

use crate::clocks::Skew;

/// Beyond this many stretches, the oldest two become one.
const STRETCHES_MAX: usize = 8;
/// A stretch grows over so short a distance, so that steady trading makes only one.
const REACH_MS: u64 = Skew::PLAUSIBLE_MAX.as_millis() as u64;
/// One that includes others grows by steps of this, so that steady trading seldom changes it.
const STEP_MS: u64 = 10_000;

/// The first and last millisecond of each stretch, in order and apart. What it once contains, it always does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed(Vec<(u64, u64)>);

impl Closed {
    /// Whether no time is closed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this millisecond is.
    pub fn contains(&self, time: u64) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&time))
    }

    /// All earlier times are too old by now, so it may close those as well. It closes no later one that it need not.
    pub fn add(&mut self, first: u64, last: u64) {
        let mut added = (first, last);
        for other in
            self.0.extract_if(.., |other| first <= other.1.saturating_add(REACH_MS) && other.0 <= last)
        {
            added = (added.0.min(other.0), added.1.max(other.1));
        }
        self.0.insert(self.0.partition_point(|&other| other < added), added);
        if self.0.len() > STRETCHES_MAX {
            self.0[0].1 = self.0.remove(1).1;
        }
    }

    /// Closes what another has, and on to the end of a step.
    pub fn include(&mut self, other: &Self) {
        // From the latest back, so that one in a false future does not reach for the present.
        for &(first, last) in other.0.iter().rev() {
            if !self.0.iter().any(|own| own.0 <= first && last <= own.1) {
                self.add(first, last.saturating_add(STEP_MS - 1 - last % STEP_MS));
            }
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

#[test]
fn one_that_includes_another_has_all_its_times_and_leaves_the_present_open() {
    let (mut own, mut all, now) = (Closed::default(), Closed::default(), 100 * REACH_MS);
    own.add(now + REACH_MS / 2, now + REACH_MS);
    for time in (now - 30 * REACH_MS..now).step_by(2 * REACH_MS as usize).chain([now - 1]) {
        own.add(time, time);
        all.include(&own);
        let mut copy = Closed::default();
        copy.include(&all);
        assert_eq!(copy, all);
        assert!((0..2 * now).step_by(STEP_MS as usize).all(|it| all.contains(it) || !own.contains(it)));
        assert!(all.contains(time) && !all.contains(now));
    }
}
