//! Which ids may have been applied in a *gap*: a stretch of the log that was recovered without its ids.
//!
//! The base ledger holds no ids, but its memos say between which times they were made. That was taken from the ids
//! themselves, so no clock can make it untrue. But a thief with a poster's file can publish without the true memo. So
//! the times around a gap are suspect too, which no memo can make untrue. An id escapes only if both are wrong.

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{RequestId, Timestamp, clocks::Skew, results::Closure};
use serde::{Deserialize, Serialize};

/// Beyond this many stretches, the oldest become one. Those that lie in a false future stay apart from the present.
const STRETCHES_MAX: usize = 1_024;
/// Stretches that are no further apart become one, so that steady trading makes only one.
const REACH_MS: u64 = 10_000;

/// The first and last millisecond of each stretch, in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stretches(Vec<(u64, u64)>);

impl Stretches {
    fn add(&mut self, more: impl IntoIterator<Item = (u64, u64)>) {
        // Only a false memo ends before it begins, and it would hide true ones from the search.
        self.0.extend(more.into_iter().filter(|(first, last)| first <= last));
        self.0.sort();
        self.0.dedup_by(|next, kept| {
            let is_near = next.0.saturating_sub(kept.1) <= REACH_MS;
            if is_near {
                kept.1 = kept.1.max(next.1);
            }
            is_near
        });
        let surplus = self.0.len().saturating_sub(STRETCHES_MAX);
        if let Some((first, _)) = self.0.drain(..surplus).min() {
            self.0[0].0 = first;
        }
    }

    fn end_by(&mut self, time: u64) {
        while self.0.pop_if(|(first, _)| *first > time).is_some() {}
        if let Some((_, last)) = self.0.last_mut() {
            *last = time.min(*last);
        }
    }

    fn contains(&self, time: u64) -> bool {
        let place = self.0.partition_point(|&(_, last)| last < time);
        self.0.get(place).is_some_and(|&(first, _)| first <= time)
    }
}

/// The times that were closed to each broker, and to all. They are kept apart, so that no broker can close another's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closures(BTreeMap<Option<BrokerId>, Stretches>);

impl Closures {
    /// Takes in one more.
    pub fn add(&mut self, Closure { broker, first, last }: Closure) {
        self.0.entry(broker).or_default().add([(first, last)]);
    }

    pub(crate) fn include(&mut self, other: &Self) {
        for (&broker, stretches) in &other.0 {
            self.0.entry(broker).or_default().add(stretches.0.iter().copied());
        }
    }

    fn contains(&self, broker: BrokerId, time: u64) -> bool {
        [None, Some(broker)].iter().filter_map(|whose| self.0.get(whose)).any(|it| it.contains(time))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// When the lost ids were made.
    stretches: Stretches,
    /// When the id was made that was used last.
    reached: Timestamp,
    /// When they may have been made, by the clocks before and after each gap.
    spans: Stretches,
    /// What earlier logs had closed, as far as the base ledger was told.
    pub closed: Closures,
}

impl Gaps {
    pub fn add(&mut self, times: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        let times = times.into_iter().inspect(|times| self.reached = *times.end());
        self.stretches.add(times.map(|times| (times.start().0, times.end().0)));
    }

    pub fn add_spans(&mut self, spans: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        self.spans.add(spans.into_iter().map(|span| (span.start().0, span.end().0)));
    }

    /// Notes a time after all gaps. A span that ends later went by a fast clock, and must not stop payments until then.
    pub fn pass(&mut self, time: u64) {
        self.spans.end_by(time);
    }

    /// Suspects the ids that had just expired at a time at which a gap may have ended.
    pub fn add_end(&mut self, time: Timestamp) {
        if let Some(last) = time.0.checked_sub(RequestId::AGE_MAX.as_millis() as u64 + 1) {
            let first = (last + 1).saturating_sub(Skew::PLAUSIBLE_MAX.as_millis() as u64);
            self.closed.add(Closure { broker: None, first, last });
        }
    }

    /// Suspects all that it would if an id of this time had been used last, besides what it does.
    pub fn add_last_id(&mut self, made_at: Timestamp) {
        if made_at != self.reached {
            self.add_end(made_at.min(self.reached));
            self.reached = made_at.max(self.reached);
        }
    }

    pub fn may_hold(&self, id: RequestId) -> bool {
        self.stretches.contains(id.made_at_ms())
    }

    /// Whether it may hold an id of which no memo has told.
    pub fn may_hide(&self, id: RequestId) -> bool {
        self.spans.contains(id.made_at_ms())
    }

    /// Whether an id may have expired in entries that are lost, and seem fresh only to slow clocks.
    ///
    /// No answer waits for the memo that says so, and it may be missing. So an id is also suspect if a gap has its
    /// transactions, which may have been sent again under another, or if it was too old when the gap ended. That allows only
    /// for clocks that no operator need confirm, since a gap that ended in a false future must not stop all ids until then.
    pub fn may_have_refused(
        &self,
        broker: BrokerId,
        id: RequestId,
        is_orphan: impl FnOnce() -> bool,
    ) -> bool {
        let overdue_ms = self.reached.0.saturating_sub(*id.window_ms().end());
        self.closed.contains(broker, id.made_at_ms())
            || (1..=Skew::PLAUSIBLE_MAX.as_millis() as u64).contains(&overdue_ms)
            || id.made_at_ms() < self.reached.0 && is_orphan()
    }
}

#[test]
fn it_stays_small_loses_no_time_and_keeps_the_latest_apart() {
    let (mut gaps, holds) = (Gaps::default(), |gaps: &Gaps, time| gaps.may_hold(RequestId::new(time, 0)));
    let times: Vec<_> = (0..3_000).map(|turn| turn * 7_919 % 2_999 * 2 * REACH_MS).collect();
    for some in times.chunks(500) {
        gaps.add(some.iter().map(|&time| Timestamp(time)..=Timestamp(time + 10)));
        gaps.add(some.iter().map(|&time| Timestamp(time + 1)..=Timestamp(time + 2)));
    }
    assert_eq!(gaps.stretches.0.len(), STRETCHES_MAX);
    assert!(times.iter().all(|&time| holds(&gaps, time) && holds(&gaps, time + 10)));
    let latest = 2_998 * 2 * REACH_MS;
    assert!(!holds(&gaps, latest - 1) && !holds(&gaps, latest + 11));
}

#[test]
fn another_last_id_casts_just_the_doubt_that_it_would_alone() {
    let (age, span) = (RequestId::AGE_MAX.as_millis() as u64, Skew::PLAUSIBLE_MAX.as_millis() as u64);
    let times = [0, age, age + 1, 10 * span, 20 * span].map(Timestamp);
    let edges =
        times.iter().flat_map(|time| [0, age, age + span].map(|before| time.0.saturating_sub(before)));
    let ids = edges.flat_map(|edge| edge.saturating_sub(1)..=edge + 1).map(|time| RequestId::new(time, 0));
    let reached = |reached| Gaps { reached, ..Gaps::default() };
    for (one, other) in times.into_iter().flat_map(|one| times.map(|other| (one, other))) {
        let mut last_ids = reached(one);
        last_ids.add_last_id(other);
        for (id, is_orphan) in ids.clone().flat_map(|id| [(id, false), (id, true)]) {
            let doubts = |gaps: &Gaps| gaps.may_have_refused(BrokerId(1), id, || is_orphan);
            assert_eq!(doubts(&last_ids), doubts(&reached(one)) || doubts(&reached(other)));
        }
    }
}

#[test]
fn no_stretch_hides_another() {
    let (mut stretches, mut added) = (Stretches::default(), Vec::new());
    let apart = (0..1_200).map(|turn| turn * 7_919 % 1_201 * 2 * REACH_MS).map(|time| (time, time + 10));
    let extremes = [u64::MAX, 0, u64::MAX - 1, 1, 1_000 * REACH_MS + 5];
    let odd = extremes.into_iter().flat_map(|first| extremes.map(|last| (first, last)));
    let (wide, narrow): (Vec<_>, Vec<_>) = odd.partition(|&(first, last)| last.saturating_sub(first) > 1);
    for (first, last) in narrow.iter().copied().chain(apart).chain(narrow.clone()).chain(wide) {
        stretches.add([(first, last)]);
        if first <= last {
            added.extend([first, first.midpoint(last), last]);
        }
        assert!(added.iter().all(|&time| stretches.contains(time)), "after {first} to {last}");
    }
}
