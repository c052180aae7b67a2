//! When compression yields to the work that brokers wait for.
//!
//! It comes in bursts of about a second, which on full cores make trading late. So it yields for as long as settlement
//! loses nothing by that. But with only the cores that others leave, a poster can fall ever further behind.
//!
//! The thread that checks a batch's frames keeps the priority of the step that started it, until that batch ends.

use std::time::Duration;

use keelhaul_ledger_format::{BodyEncoder, Watermarks};
use keelhaul_protocol::{Time, ledger::ENTRY_BYTES_MAX};

/// Does some work at a low priority, and waits for it.
pub type Background = fn(&mut (dyn FnMut() + Send));

/// A poster hears and posts nothing during a step. So one that takes this part of a slot could make it miss its turn.
const STEPS_PER_SLOT_MIN: u32 = 12;
/// After such a step, none yields for so many times as long.
const HURRY_FACTOR: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    background: Option<Background>,
    step_time_max: Duration,
    hurries_until: Time,
}

impl Pace {
    pub fn new(background: Background, slot: Duration) -> Self {
        Self { background: Some(background), step_time_max: slot / STEPS_PER_SLOT_MIN, ..Self::default() }
    }

    /// Takes one step of compression.
    pub fn step(&mut self, is_late: bool, now: impl Fn() -> Time, step: &mut (dyn FnMut() + Send)) {
        let began = now();
        let Some(background) = self.background.filter(|_| !is_late && began >= self.hurries_until) else {
            return step();
        };
        background(step);
        let ended = now();
        if ended > began + self.step_time_max {
            self.hurries_until = ended + HURRY_FACTOR * (ended - began);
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
    use std::cell::Cell;

    use keelhaul_ledger_format::CodecSegment;
    thread_local!(static HAS_YIELDED: Cell<bool> = const { Cell::new(false) });
    let background: Background = |step| {
        HAS_YIELDED.set(true);
        step();
    };
    let (mut pace, clock) = (Pace::new(background, Duration::from_secs(12)), Cell::new(Time::ZERO));
    let encoder = BodyEncoder::new(CodecSegment::default());
    for (case, anchored, step_ms, yields) in [
        ("it has all that is anchored", 0, 100, true),
        ("a header is posted without its body", 1, 100, false),
        ("it has caught up, and is starved", 0, 2_000, true),
        ("just after that", 0, 20_000, false),
        ("long after that", 0, 100, true),
    ] {
        let (mut tip, mut steps) = (Watermarks::default(), 0);
        tip.anchored.batch.0 = anchored;
        let now = || clock.replace(clock.get() + Duration::from_millis(step_ms));
        pace.step(is_late(&encoder, &tip), now, &mut || steps += 1);
        assert_eq!((HAS_YIELDED.take(), steps), (yields, 1), "{case}");
    }
}
