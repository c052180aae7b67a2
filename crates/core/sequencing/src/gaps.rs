//! Which ids may have been applied in a *gap*: a stretch of the log that was recovered without its ids.
//!
//! The base ledger holds no ids, but its memos say between which times they were made. That was taken from the ids
//! themselves, so no clock can make it untrue, and none is read here.

use std::ops::RangeInclusive;

use keelhaul_protocol::{Closed, RequestId, Timestamp, clocks::Skew};
use serde::{Deserialize, Serialize};

/// Beyond this many stretches, the oldest become one. Those that lie in a false future stay apart from the present.
const STRETCHES_MAX: usize = 1_024;
/// Stretches that are no further apart become one, so that steady trading makes only one.
const REACH_MS: u64 = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// The first and last time of each stretch in which lost ids were made, in order and apart.
    stretches: Vec<(Timestamp, Timestamp)>,
    /// When the id was made that was used last.
    reached: Timestamp,
    /// The venue's time by the end of the last log that a recovery could not follow entry by entry.
    pub ended: Timestamp,
    /// The times that earlier logs had closed to any broker, as far as the base ledger was told.
    pub closed: Closed,
}

impl Gaps {
    pub fn add(&mut self, times: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        for (first, last) in times.into_iter().map(RangeInclusive::into_inner) {
            self.stretches.push((first, last));
            self.reached = last;
        }
        self.stretches.sort_unstable();
        self.stretches.dedup_by(|next, kept| {
            let is_near = next.0.0.saturating_sub(kept.1.0) <= REACH_MS;
            if is_near {
                kept.1 = kept.1.max(next.1);
            }
            is_near
        });
        let surplus = self.stretches.len().saturating_sub(STRETCHES_MAX);
        if let Some((first, _)) = self.stretches.drain(..surplus).min() {
            self.stretches[0].0 = first;
        }
    }

    pub fn may_hold(&self, id: RequestId) -> bool {
        let made_at = Timestamp(id.made_at_ms());
        let place = self.stretches.partition_point(|&(_, last)| last < made_at);
        self.stretches.get(place).is_some_and(|&(first, _)| first <= made_at)
    }

    /// Whether an id may have expired in entries that are lost, and seem fresh only to slow clocks.
    ///
    /// No answer waits for the memo that says so, and it may be missing. So an id is also suspect if a gap has its
    /// transactions, which may have been sent again under another, or if it was too old when the gap ended. That allows only
    /// for clocks that no operator need confirm, since a gap that ended in a false future must not stop all ids until then.
    pub fn may_have_refused(&self, id: RequestId, is_orphan: impl FnOnce() -> bool) -> bool {
        let had_just_expired = |time: Timestamp| {
            let overdue_ms = time.0.saturating_sub(*id.window_ms().end());
            (1..=Skew::PLAUSIBLE_MAX.as_millis() as u64).contains(&overdue_ms)
        };
        self.closed.contains(id.made_at_ms())
            || had_just_expired(self.ended)
            || had_just_expired(self.reached)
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
    assert_eq!(gaps.stretches.len(), STRETCHES_MAX);
    assert!(times.iter().all(|&time| holds(&gaps, time) && holds(&gaps, time + 10)));
    let latest = 2_998 * 2 * REACH_MS;
    assert!(!holds(&gaps, latest - 1) && !holds(&gaps, latest + 11));
}
