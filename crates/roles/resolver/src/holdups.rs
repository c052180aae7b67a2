//! Finds the brokers whose rules have held up the log, so that every gateway can restrain them.
//!
//! A gateway cannot find them alone. It gives a request up long before a stall ends, and never sees those of another gateway.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Time,
    log::LogIndex,
    results::Holdup,
    timing::{HOLDUP_MIN, JOINT_HOLDUP_MIN, PENALTY_FACTOR},
};

/// What the requests of one entry have taken so far.
pub(crate) struct EntryTimes {
    pub index: LogIndex,
    /// When it was committed here.
    pub since: Time,
    pub requests: Vec<(BrokerId, Duration)>,
    pub is_finished: bool,
}

/// Requests of one broker that all waited in the log at once.
struct Run {
    since: Time,
    /// The last entry that was waiting when the first of them was counted.
    through: LogIndex,
    /// What those of them took that are finished.
    time: Duration,
}

#[derive(Default)]
pub(crate) struct Holdups {
    runs: BTreeMap<BrokerId, Run>,
    /// For how long each has held up the log, and when that was last seen.
    found: BTreeMap<BrokerId, (Duration, Time)>,
}

impl Holdups {
    /// Counts the entry at the front, while those through `received` wait behind it. It may be counted again until it is finished.
    pub fn count(&mut self, entry: EntryTimes, received: LogIndex, now: Time) {
        let mut brokers = BTreeMap::<_, (Duration, Duration)>::new();
        for (broker, time) in entry.requests {
            let (total, longest) = brokers.entry(broker).or_default();
            (*total, *longest) = (*total + time, time.max(*longest));
        }
        self.runs.retain(|_, run| run.through >= entry.index);
        for (broker, (total, longest)) in brokers {
            let begun = Run { since: entry.since, through: received, time: Duration::ZERO };
            let run = self.runs.entry(broker).or_insert(begun);
            // A pause that stopped several executors is charged once for each, so the clock has the last word.
            let together = (run.time + total).min(now - run.since);
            if entry.is_finished {
                run.time += total;
            }
            if longest.min(now - entry.since) > HOLDUP_MIN || together > JOINT_HOLDUP_MIN {
                self.name(broker, together, now);
            }
        }
    }

    /// Notes that a broker has held up the log for some time, until now.
    pub fn name(&mut self, broker: BrokerId, time: Duration, now: Time) {
        let found = self.found.entry(broker).or_default();
        if penalty_end((time, now)) > penalty_end(*found) {
            *found = (time, now);
        }
    }

    /// Those whose penalty lasts. They are told again and again, so that no gateway misses one by a restart or a cut.
    pub fn current(&mut self, now: Time) -> Vec<Holdup> {
        self.found.retain(|_, found| now < penalty_end(*found));
        self.found.iter().map(|(&broker, &(time, at))| Holdup { broker, time, ago: now - at }).collect()
    }
}

fn penalty_end((time, at): (Duration, Time)) -> Time {
    at + time * PENALTY_FACTOR
}
