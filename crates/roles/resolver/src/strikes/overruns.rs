//! Bounds the time for which all brokers together may keep the log late with calls that *overrun*, which is to take longer
//! than their cost explains. A slow rule's calls do, and so do a quick rule's traps.
//!
//! An honest broker's calls may overrun too. So nobody is restrained until the venue's budget is spent, and then only
//! those who have used most of it.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

/// What a transaction's calls may take whatever they cost, and for each unit of that. An honest unit takes an eighth as long.
const TIME_MIN: Duration = Duration::from_millis(1);
const UNIT_NS: u64 = 2;
/// The log is late once an entry has waited here for one part in so many of the limit, which by default is about 40 ms.
const LATE_DIVISOR: u32 = 6;
/// The budget is this part of the time, and so many times the limit besides.
const SHARE: f32 = 0.25;
const BURST_FACTOR: f32 = 4.0;

/// Whether calls of this cost have overrun. It explains none of the time that went on `diagnosing` their traps.
pub(crate) fn is_overrun(time: Duration, diagnosing: Duration, cost: impl FnOnce() -> u64) -> bool {
    time > TIME_MIN
        && (diagnosing > TIME_MIN || time > TIME_MIN + Duration::from_nanos(cost().saturating_mul(UNIT_NS)))
}

/// One leaky bucket, which knows each broker's part of its contents.
#[derive(Default)]
pub(crate) struct Overruns {
    limit: Duration,
    /// Those of the present turn.
    latest: Vec<(BrokerId, Duration)>,
    seconds: BTreeMap<BrokerId, f32>,
    added_at: Time,
}

impl Overruns {
    pub fn new(limit: Duration) -> Self {
        Self { limit, ..Self::default() }
    }

    pub fn add(&mut self, broker: BrokerId, time: Duration) {
        self.latest.push((broker, time));
    }

    /// Ends a turn by which the oldest entry had `waited` so long, and gives the brokers to restrain.
    pub fn take_offenders(&mut self, waited: Duration, now: Time) -> Vec<BrokerId> {
        let (latest, late) =
            (std::mem::take(&mut self.latest), waited.saturating_sub(self.limit / LATE_DIVISOR));
        if latest.is_empty() || late.is_zero() {
            return Vec::new();
        }
        let elapsed = now - std::mem::replace(&mut self.added_at, now);
        let kept = 1.0 - SHARE * elapsed.as_secs_f32() / self.total();
        self.seconds.retain(|_, seconds| {
            *seconds *= kept;
            *seconds > 0.0
        });

        // Calls that overlap count once, and a pause that a virtual machine takes for processor time counts for little.
        let taken: Duration = latest.iter().map(|&(_, time)| time).sum();
        let part = late.min(elapsed).min(self.limit).div_duration_f32(taken).min(1.0);
        for (broker, time) in latest {
            *self.seconds.entry(broker).or_default() += part * time.as_secs_f32();
        }
        if self.total() <= BURST_FACTOR * self.limit.as_secs_f32() {
            return Vec::new();
        }
        let most = self.seconds.values().copied().fold(0.0, f32::max);
        self.seconds.extract_if(.., |_, seconds| *seconds >= most / 2.0).map(|(broker, _)| broker).collect()
    }

    fn total(&self) -> f32 {
        self.seconds.values().sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// In each period, broker 1 and those after it overrun for so long, and the log has waited for so long.
    fn offenders(period_ms: u64, overruns_ms: &[u64], waited_ms: u64) -> Vec<u16> {
        let ms = Duration::from_millis;
        let (mut overruns, mut found) = (Overruns::new(ms(250)), BTreeSet::new());
        for turn in 1..1_000 {
            (1..).zip(overruns_ms).for_each(|(broker, &time)| overruns.add(BrokerId(broker), ms(time)));
            found.extend(overruns.take_offenders(ms(waited_ms), ms(turn * period_ms)));
        }
        found.into_iter().map(|broker| broker.0).collect()
    }

    #[test]
    fn a_quick_rules_traps_throttle_a_broker_only_if_they_keep_the_log_late_for_much_of_the_time() {
        assert_eq!(offenders(45, &[39], 100), [1]);
        assert!(offenders(250, &[39], 100).is_empty() && offenders(45, &[39], 39).is_empty());
    }

    #[test]
    fn those_who_spend_the_budget_are_restrained_however_many_they_are_and_a_small_user_is_not() {
        assert_eq!(offenders(250, &[20, 100, 100], 250), [2, 3]);
        assert_eq!(offenders(250, &[2; 100], 250).len(), 100);
    }
}
