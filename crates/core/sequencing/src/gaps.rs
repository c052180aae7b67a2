//! Which ids may have been applied in a *gap*: a stretch of the log that was recovered without its ids.
//!
//! The base ledger holds no ids, but it has a *horizon* for them: a time after which none of them was made. That was
//! taken from the ids themselves, so no clock can make it untrue. It alone decides whatever could lead to a second payment.

use keelhaul_protocol::{RequestId, Timestamp};
use serde::{Deserialize, Serialize};

/// What is known of a request, for the question whether it may be in a gap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Likeness {
    /// No gap has its transactions. At worst its id was used for others.
    Other,
    /// A gap has its transactions, or only its id is known.
    MayBeSame,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Gap {
    /// The log's time before it.
    from: Timestamp,
    /// A time after it. That is not known until the log has gone on.
    until: Option<Timestamp>,
    horizon: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gaps(Vec<Gap>);

impl Gaps {
    pub fn add(&mut self, from: Timestamp, until: Option<Timestamp>, horizon: Timestamp) {
        self.0.push(Gap { from, until, horizon });
    }

    /// Notes a bundle's time, and ends the gaps that nothing has followed yet. A time from before one says nothing of its end.
    pub fn pass(&mut self, now: u64) {
        self.0
            .iter_mut()
            .filter(|gap| gap.from.0 <= now)
            .for_each(|gap| _ = gap.until.get_or_insert(Timestamp(now)));
    }

    /// A horizon lies a little beyond the last id, and far beyond it after a jump of the clocks. So a request that cannot
    /// be a resend is doubted only if its id also fits the log's times around the gap.
    pub fn may_hold(&self, id: RequestId, likeness: Likeness) -> bool {
        let (first, last) = id.window_ms().into_inner();
        let fits = |gap: &Gap| gap.from.0 <= last && gap.until.is_none_or(|until| first <= until.0);
        let mut later = self.0.iter().filter(|gap| id.made_at_ms() <= gap.horizon.0);
        later.any(|gap| likeness == Likeness::MayBeSame || fits(gap))
    }
}
