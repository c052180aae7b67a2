//! Finds the rules and brokers that keep making slow calls, in whatever requests, and whether or not those can be struck.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Time, log::rulings::Suspect};

/// A virtual machine may count its own pause as processor time. So it takes more than so many moments to pass the limit.
const MOMENTS_MIN: u32 = 2;

/// A leaky bucket for each suspect: what it holds, and when it was last added to.
#[derive(Default)]
pub(crate) struct SlowCalls {
    limit: Duration,
    /// They may take one part in so many of the time for ever.
    tolerated_divisor: u32,
    buckets: BTreeMap<Suspect, (Duration, Time)>,
}

impl SlowCalls {
    pub fn new(limit: Duration, tolerated_divisor: u32) -> Self {
        Self { limit, tolerated_divisor, buckets: BTreeMap::new() }
    }

    /// Counts a call that has just ended. Calls that overlap count once.
    pub fn add(&mut self, suspect: Suspect, time: Duration, now: Time) {
        let (held, elapsed) = self
            .buckets
            .get(&suspect)
            .map_or((Duration::ZERO, Duration::MAX), |&(held, at)| (held, now - at));
        let added = time.min(elapsed).min(self.limit / MOMENTS_MIN);
        self.buckets.insert(suspect, (held.saturating_sub(elapsed / self.tolerated_divisor) + added, now));
    }

    /// Those that have passed the limit, which then begin anew.
    pub fn take_offenders(&mut self) -> Vec<Suspect> {
        self.buckets.extract_if(.., |_, (held, _)| *held > self.limit).map(|(suspect, _)| suspect).collect()
    }

    /// Forgets the empty buckets.
    pub fn review(&mut self, now: Time) {
        self.buckets.retain(|_, (held, at)| *held > (now - *at) / self.tolerated_divisor);
    }
}

#[test]
fn two_pauses_make_no_offender_however_long_they_are_and_however_many_calls_they_hit() {
    let mut calls = SlowCalls::new(Duration::from_millis(250), 100);
    let rule = Suspect::Rule(keelhaul_clearing::RuleId(1));
    let offenders = [1, 2, 3].map(|second| {
        (0..64).for_each(|_| calls.add(rule, Duration::from_secs(1), Duration::from_secs(second)));
        calls.take_offenders()
    });
    assert_eq!(offenders, [vec![], vec![], vec![rule]]);
}
