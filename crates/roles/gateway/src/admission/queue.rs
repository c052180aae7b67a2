//! The fair queue: which waiting broker goes next, and which has waited longest.
//!
//! Requests go in the order of their arrival, but each is put back by the time that its broker's *excess* would take: what
//! it has here beyond its usual traffic. So a slow spell makes everybody equally late, and a flood only the flooder.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

/// Which brokers go before which, and how long each may wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// The venue, when its next request stops an abuse.
    Urgent,
    Ordinary,
    /// The venue, when its next request is bulk work. It takes its turn as an ordinary broker does.
    Bulk,
    /// One that was lately refused for overload, or has stalled the log.
    Throttled,
}

/// A broker that has requests waiting, as of its last arrival, departure or result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Entry {
    pub broker: BrokerId,
    pub class: Class,
    /// When its next request reached the gateway, and when it counts as having done so.
    pub since: Time,
    pub due: Time,
    /// The price of what it has waiting and in flight, and of a second of its usual traffic.
    pub backlog: Duration,
    pub usual: Duration,
}

type Turn = (Class, Time, BrokerId);

impl Entry {
    fn turn(&self) -> Turn {
        (if self.class == Class::Bulk { Class::Ordinary } else { self.class }, self.due, self.broker)
    }
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// Those that may go. One that is *parked* is left out until a result makes room for it.
    turns: BTreeSet<Turn>,
    /// All of each class, by their `since`.
    waits: [BTreeSet<(Time, BrokerId)>; 4],
    /// The sums over the ordinary class.
    pub backlog: Duration,
    pub usual: Duration,
}

impl FairQueue {
    pub fn replace(&mut self, old: Option<Entry>, new: Option<Entry>) {
        let [old_wait, new_wait] = [old, new].map(|entry| entry.map(|it| (it.class, it.since)));
        if let Some(old) = old {
            self.turns.remove(&old.turn());
            if old_wait != new_wait {
                self.waits[old.class as usize].remove(&(old.since, old.broker));
            }
            if old.class == Class::Ordinary {
                (self.backlog, self.usual) = (self.backlog - old.backlog, self.usual - old.usual);
            }
        }
        if let Some(new) = new {
            self.turns.insert(new.turn());
            if old_wait != new_wait {
                self.waits[new.class as usize].insert((new.since, new.broker));
            }
            if new.class == Class::Ordinary {
                (self.backlog, self.usual) = (self.backlog + new.backlog, self.usual + new.usual);
            }
        }
    }

    pub fn first(&self) -> Option<(Class, BrokerId)> {
        self.turns.first().map(|&(class, _, broker)| (class, broker))
    }

    pub fn park_first(&mut self) {
        self.turns.pop_first();
    }

    /// The brokers of a class that wait, and since when, the longest first.
    pub fn waiting(&self, class: Class) -> impl ExactSizeIterator<Item = (Time, BrokerId)> {
        self.waits[class as usize].iter().copied()
    }

    pub fn all(&self) -> impl Iterator<Item = BrokerId> {
        self.waits.iter().flatten().map(|&(_, broker)| broker)
    }

    pub fn is_empty(&self) -> bool {
        self.waits.iter().all(BTreeSet::is_empty)
    }
}
