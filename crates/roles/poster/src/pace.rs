//! When compression yields to the work that brokers wait for.
//!
//! It comes in bursts of about a second, which on full cores make trading late. So it yields for as long as settlement
//! loses nothing by that. But with only the cores that others leave, it can fall ever further behind.
//!
//! The thread that checks a batch's frames keeps the priority of the job that started it, until that batch ends.

use std::time::Duration;

use keelhaul_ledger_format::{BodyEncoder, Watermarks};
use keelhaul_protocol::{Time, ledger::ENTRY_BYTES_MAX};

/// No entry is made during a job. So one that takes this part of a slot could make the venue miss its turn.
const JOBS_PER_SLOT_MIN: u32 = 12;
/// After such a job, none yields for so many times as long.
const HURRY_FACTOR: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    job_time_max: Duration,
    /// When the job under way began, if it yields.
    yields_since: Option<Time>,
    hurries_until: Time,
}

impl Pace {
    pub fn new(slot: Duration) -> Self {
        Self { job_time_max: slot / JOBS_PER_SLOT_MIN, ..Self::default() }
    }

    /// Notes that a job begins, and says whether it is to yield.
    pub fn begin(&mut self, is_late: bool, now: Time) -> bool {
        self.yields_since = Some(now).filter(|_| !is_late && now >= self.hurries_until);
        self.yields_since.is_some()
    }

    /// Notes that it has ended.
    pub fn end(&mut self, now: Time) {
        if let Some(began) = self.yields_since.take().filter(|&began| now > began + self.job_time_max) {
            self.hurries_until = now + HURRY_FACTOR * (now - began);
        }
    }
}

/// Whether the next entry would leave out transactions that it has room for, and whose headers are posted already.
pub(crate) fn is_late(encoder: &BodyEncoder, tip: &Watermarks) -> bool {
    encoder.done().batch < tip.anchored.batch
        && encoder.ready() < tip.cursor.offset.saturating_add(ENTRY_BYTES_MAX as u64)
}

#[test]
fn compression_yields_unless_it_is_late_or_has_just_been_starved() {
    let (mut pace, mut now) = (Pace::new(Duration::from_secs(12)), Time::ZERO);
    let encoder = BodyEncoder::new(keelhaul_ledger_format::CodecSegment::default());
    for (case, anchored, job_ms, yields) in [
        ("it has all that is anchored", 0, 100, true),
        ("a header is posted without its body", 1, 100, false),
        ("it has caught up, and is starved", 0, 2_000, true),
        ("just after that", 0, 20_000, false),
        ("long after that", 0, 100, true),
    ] {
        let mut tip = Watermarks::default();
        tip.anchored.batch.0 = anchored;
        assert_eq!(pace.begin(is_late(&encoder, &tip), now), yields, "{case}");
        now += Duration::from_millis(job_ms);
        pace.end(now);
    }
}
