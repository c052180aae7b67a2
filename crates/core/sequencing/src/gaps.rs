//! Which ids may have been applied in a *gap*: a stretch of the log that was recovered without its ids.
//!
//! The base ledger holds no times. So a gap's ids go by the clocks of that time, and its bounds by those before and after
//! it, which may have been wrong. The more there is to lose by a wrong answer, the less it rests on them.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{RequestId, Timestamp, clocks::Skew};
use serde::{Deserialize, Serialize};

use crate::closed::Closed;

const SKEW_MAX_MS: u64 = Skew::PLAUSIBLE_MAX.as_millis() as u64;
/// So many leaps of the time after a gap are each taken for the correction of slow clocks.
const LEAPS_MAX: u8 = 4;

/// What is known of a request, for the question whether it may be in a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Likeness {
    /// No gap has its transactions.
    Other,
    /// Only its id is known.
    Unknown,
    /// A gap has its transactions, so to apply it may be to pay twice.
    Same,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gaps {
    /// For each, the log's time before it, and a time after it. That is not known until the log has gone on.
    bounds: Vec<(Timestamp, Option<Timestamp>)>,
    /// The last bundle's time, and how many more leaps from it are to be noted.
    watch: Option<(u64, u8)>,
    /// Long stretches that the time has leapt over since a gap ended. If that was by slow clocks, its ids lie there.
    leaps: Vec<(u64, u64)>,
    /// For each broker, the times of the ids that came too early, with a gap's transactions.
    early: BTreeMap<BrokerId, Closed>,
}

impl Gaps {
    pub fn add(&mut self, from: Timestamp, until: Option<Timestamp>) {
        self.bounds.push((from, until));
    }

    /// Notes a bundle's time, and ends the gaps that nothing has followed yet. A time from before one says nothing of its end.
    pub fn pass(&mut self, now: u64) {
        if let Some((last, leaps_left)) = self.watch {
            let is_leap = now > last + SKEW_MAX_MS;
            self.leaps.extend(is_leap.then_some((last, now)));
            self.watch = Some((now, leaps_left - u8::from(is_leap))).filter(|&(_, left)| left > 0);
        }
        for (_, until) in self.bounds.iter_mut().filter(|(from, until)| until.is_none() && from.0 <= now) {
            (*until, self.watch) = (Some(Timestamp(now)), Some((now, LEAPS_MAX)));
        }
    }

    /// Keeps an id in doubt, so that it is not taken when its time comes.
    pub fn note_early(&mut self, broker: BrokerId, id: RequestId) {
        self.early.entry(broker).or_default().add(id.made_at_ms(), id.made_at_ms());
    }

    pub fn may_hold(&self, broker: BrokerId, id: RequestId, likeness: Likeness) -> bool {
        let (first, last) = id.window_ms().into_inner();
        let is_within = |&(from, until): &(Timestamp, Option<Timestamp>)| {
            let (before, after) = match likeness {
                Likeness::Other => (0, 0),
                Likeness::Unknown if until.is_some() => (SKEW_MAX_MS, SKEW_MAX_MS),
                Likeness::Unknown | Likeness::Same => (u64::MAX, SKEW_MAX_MS),
            };
            from.0.saturating_sub(before) <= last && until.is_none_or(|until| first <= until.0 + after)
        };
        let came_early = self.early.get(&broker).is_some_and(|early| early.contains(id.made_at_ms()));
        let mut leaps = self.leaps.iter().filter(|&&(from, until)| from < first && first <= until);
        self.bounds.iter().any(is_within)
            || match likeness {
                Likeness::Other => false,
                Likeness::Unknown => {
                    let is_far_ahead = self.watch.is_some_and(|(now, _)| first > now + SKEW_MAX_MS);
                    came_early || is_far_ahead || leaps.next().is_some()
                }
                // After a later correction, the gap's ids are too old to be taken.
                Likeness::Same => came_early || leaps.any(|&(from, _)| self.has_just_ended(from)),
            }
    }

    fn has_just_ended(&self, time: u64) -> bool {
        self.bounds.iter().filter_map(|&(_, until)| until).any(|until| time.abs_diff(until.0) <= SKEW_MAX_MS)
    }
}
