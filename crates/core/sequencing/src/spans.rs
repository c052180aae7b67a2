//! A bounded set of times, which may come to hold more than was added, and never less.

use std::ops::RangeInclusive;

use keelhaul_protocol::Formats;
use serde::{Deserialize, Serialize};

/// The first and last millisecond of at most `MOST` spans, in order and apart.
///
/// A new span takes in those that end up to `REACH_MS` before it, so that steady trading makes only one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spans<const MOST: usize, const REACH_MS: u64>(Vec<(u64, u64)>);

impl<const MOST: usize, const REACH_MS: u64> Spans<MOST, REACH_MS> {
    pub fn add(&mut self, times: RangeInclusive<u64>, formats: Formats) {
        let (first, last) = times.into_inner();
        let mut added = (first, last);
        for other in
            self.0.extract_if(.., |other| first <= other.1.saturating_add(REACH_MS) && other.0 <= last)
        {
            added = (added.0.min(other.0), added.1.max(other.1));
        }
        self.0.insert(self.0.partition_point(|&other| other < added), added);
        if self.0.len() > MOST {
            self.join_two(formats);
        }
    }

    /// Fills the shortest pause of the older half. But a pause that is longer than all that follows it may be a jump of the
    /// clocks, within which the true time still lies, so that is left open. 0.4 did not know this.
    fn join_two(&mut self, formats: Formats) {
        let risk = |&place: &usize| {
            let (pause, since) =
                (self.0[place + 1].0 - self.0[place].1, self.0[MOST].1 - self.0[place + 1].0);
            (pause > since && !formats.is_old(), pause)
        };
        let place = (0..MOST / 2).min_by_key(risk).expect("there are some");
        self.0[place].1 = self.0.remove(place + 1).1;
    }

    pub fn contains(&self, time: u64) -> bool {
        let place = self.0.partition_point(|&(_, last)| last < time);
        self.0.get(place).is_some_and(|&(first, _)| first <= time)
    }

    pub fn iter(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.0.iter().map(|&(first, last)| first..=last)
    }
}

#[test]
fn spans_stay_few_and_apart_and_never_lose_a_time() {
    let (mut spans, mut added) = (Spans::<16, 1_000>::default(), Vec::new());
    let extremes = [u64::MAX - 10, 0, u64::MAX - 11, 1];
    for time in (0..500).map(|turn| turn * 7_919 % 101 * 700).chain(extremes) {
        spans.add(time..=time + 10, Formats::V0_5);
        added.extend([time, time + 5, time + 10]);
        assert!(spans.0.len() <= 16 && spans.0.is_sorted_by(|one, next| one.1 < next.0));
        assert!(added.iter().all(|&time| spans.contains(time)));
    }
}
