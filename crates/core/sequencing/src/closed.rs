//! The times at which a broker's *closed* ids were made: those that the log has forgotten or found too old.
//!
//! One bound would do if time only went forward. But a venue may run for a while in the future, until its operator sets
//! it back, and that must not close all the ids in between.

use std::ops::RangeInclusive;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Formats, clocks::Skew};
use serde::{Deserialize, Serialize};

use crate::{by_broker::ByBroker, spans::Spans};

/// All earlier times are too old by the time that one is closed, so it may close these as well.
pub(crate) const REACH_MS: u64 = Skew::PLAUSIBLE_MAX.as_millis() as u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Closed(ByBroker<Spans<16, REACH_MS>>);

impl Closed {
    pub fn contains(&self, broker: BrokerId, time: u64) -> bool {
        self.0.get(broker).is_some_and(|spans| spans.contains(time))
    }

    pub fn around(&self, broker: BrokerId, time: u64) -> Option<RangeInclusive<u64>> {
        self.0.get(broker)?.iter().find(|times| times.contains(&time))
    }

    pub fn add(&mut self, broker: BrokerId, times: RangeInclusive<u64>, formats: Formats) {
        self.0.or_default(broker).add(times, formats);
    }

    pub fn iter(&self) -> impl Iterator<Item = (BrokerId, RangeInclusive<u64>)> {
        self.0.iter().flat_map(|(broker, spans)| spans.iter().map(move |times| (broker, times)))
    }
}

#[test]
fn a_broker_that_trades_now_and_then_in_a_jump_of_any_length_keeps_the_present_open() {
    let (broker, hour) = (BrokerId(1), 4 * REACH_MS);
    let jumped_at = 2_400 * hour;
    for (jump, pause) in [(720, hour), (20, hour / 2), (20, hour), (6, hour / 3), (23, 7 * hour)] {
        let mut closed = Closed::default();
        (1..=100).for_each(|day| closed.add(broker, day * 24 * hour..=day * 24 * hour, Formats::V0_5));
        for passed in (1..jump * hour).step_by(pause as usize) {
            let false_time = jumped_at + jump * hour + passed;
            closed.add(broker, false_time..=false_time, Formats::V0_5);
            let present = jumped_at + passed..jumped_at + jump * hour;
            assert!(
                !present.step_by(60_000).any(|time| closed.contains(broker, time)),
                "the present is closed"
            );
        }
    }
}
