//! How long each entry stays in the resolver, and how much of that it waits for executors.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{Time, log::LogIndex, results::ResolverTiming};

/// Entries that were committed here in one turn.
struct Arrival {
    through: LogIndex,
    at: Time,
    /// The running total of the waits for executors, at that time.
    waited_before: Duration,
}

#[derive(Default)]
pub(crate) struct EntryTimer {
    arrivals: VecDeque<Arrival>,
    /// For how long, in all, there has been committed work that could not be done.
    waited: Duration,
    waiting_since: Option<Time>,
}

impl EntryTimer {
    /// Notes that a turn begins, with the entries through `taken` at hand and those through `finished` done.
    pub fn begin_turn(&mut self, finished: LogIndex, taken: LogIndex, now: Time) {
        self.waited += self.waiting_since.take().map_or(Duration::ZERO, |since| now - since);
        while self.arrivals.pop_front_if(|arrival| arrival.through <= finished).is_some() {}
        if taken > self.arrivals.back().map_or(finished, |arrival| arrival.through) {
            self.arrivals.push_back(Arrival { through: taken, at: now, waited_before: self.waited });
        }
    }

    /// Notes that nothing more can be executed until traces come.
    pub fn wait_for_executors(&mut self, now: Time) {
        self.waiting_since = Some(now);
    }

    fn arrival(&self, index: LogIndex) -> Option<&Arrival> {
        self.arrivals.get(self.arrivals.partition_point(|arrival| arrival.through < index))
    }

    /// When an entry was committed here, unless it was finished before this turn.
    pub fn arrived_at(&self, index: LogIndex) -> Option<Time> {
        self.arrival(index).map(|arrival| arrival.at)
    }

    /// The times of an entry that is finished now.
    pub fn timing(&self, index: LogIndex, now: Time) -> ResolverTiming {
        self.arrival(index).map_or_else(ResolverTiming::default, |arrival| ResolverTiming {
            total_us: (now - arrival.at).as_micros() as u32,
            executors_us: (self.waited - arrival.waited_before).as_micros() as u32,
        })
    }
}
