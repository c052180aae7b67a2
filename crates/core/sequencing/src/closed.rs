//! The times at which a broker's *closed* ids were made: those that the log has forgotten or found too old.
//!
//! One bound would do if time only went forward. But a venue may run for a while in the future, until its operator sets
//! it back, and that must not close all the ids in between.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{clocks::Skew, results::Closure};
use serde::{Deserialize, Serialize};

/// Beyond this many stretches, two of the older half become one: the nearest, since a jump may lie between others.
const STRETCHES_MAX: usize = 16;
/// A stretch grows over so short a distance, so that steady trading makes only one.
const REACH_MS: u64 = Skew::PLAUSIBLE_MAX.as_millis() as u64;
/// A closure grows by steps of this, so that steady trading seldom changes it.
const STEP_MS: u64 = 10_000;

/// The first and last millisecond of each stretch, in order and apart. What it once contains, it always does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Times(Vec<(u64, u64)>);

impl Times {
    /// All earlier times are too old by now, so it may close those as well. It closes no later one that it need not.
    fn add(&mut self, first: u64, last: u64) {
        let mut added = (first, last);
        for other in
            self.0.extract_if(.., |other| first <= other.1.saturating_add(REACH_MS) && other.0 <= last)
        {
            added = (added.0.min(other.0), added.1.max(other.1));
        }
        self.0.insert(self.0.partition_point(|&other| other < added), added);
        if self.0.len() > STRETCHES_MAX {
            let distance = |&place: &usize| self.0[place + 1].0 - self.0[place].1;
            let place = (0..STRETCHES_MAX / 2).min_by_key(distance).expect("there are some");
            self.0[place].1 = self.0.remove(place + 1).1;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Closed {
    brokers: BTreeMap<BrokerId, Times>,
    /// The stretch in which ids were forgotten last. Whoever made them, the venue has been through those times.
    traded: Option<(u64, u64)>,
}

impl Closed {
    pub fn contains(&self, broker: BrokerId, time: u64) -> bool {
        let has_it = |times: &Times| times.0.iter().any(|&(first, last)| (first..=last).contains(&time));
        self.brokers.get(&broker).is_some_and(has_it)
    }

    pub fn add(&mut self, broker: BrokerId, first: u64, last: u64) {
        self.brokers.entry(broker).or_default().add(first, last);
    }

    /// Closes the times of ids that were taken, and are now too old.
    pub fn forget(&mut self, broker: BrokerId, first: u64, last: u64) {
        self.add(broker, first, last);
        let near = self.traded.filter(|&(from, to)| (from..=to.saturating_add(REACH_MS)).contains(&first));
        self.traded = Some(near.map_or((first, last), |(from, to)| (from, to.max(last))));
    }

    /// All that is closed, and a little more. Steady trading changes only one of them, which is for every broker. Any other
    /// time is closed only to its own broker, who can choose it.
    pub fn closures(&self) -> Vec<Closure> {
        let closure = |broker, first, last: u64| Closure {
            broker,
            first,
            last: last.saturating_add(STEP_MS - 1 - last % STEP_MS),
        };
        let shared = self.traded.map(|(first, last)| closure(None, first, last));
        let own = |broker, (first, last)| match shared.filter(|it| (it.first..=it.last).contains(&last)) {
            Some(shared) => (first < shared.first).then(|| closure(Some(broker), first, shared.first - 1)),
            None => Some(closure(Some(broker), first, last)),
        };
        let all =
            self.brokers.iter().flat_map(|(&broker, times)| times.0.iter().map(move |&it| (broker, it)));
        shared.into_iter().chain(all.filter_map(|(broker, stretch)| own(broker, stretch))).collect()
    }
}

#[test]
fn it_stays_small_and_never_opens_again() {
    let (mut closed, broker) = (Closed::default(), BrokerId(1));
    let times: Vec<_> = (0..500).map(|turn| turn * 7_919 % 101 * REACH_MS * 2 / 3).collect();
    for (count, &time) in times.iter().enumerate() {
        closed.add(broker, time, time + 10);
        assert!(closed.brokers[&broker].0.len() <= STRETCHES_MAX);
        assert!(closed.brokers[&broker].0.is_sorted_by(|one, next| one.1 < next.0));
        let is_closed = |&time| closed.contains(broker, time) && closed.contains(broker, time + 10);
        assert!(times[..=count].iter().all(is_closed));
    }
}

#[test]
fn a_broker_that_trades_now_and_then_in_a_false_future_keeps_the_present_open() {
    let (mut closed, broker, hour) = (Closed::default(), BrokerId(1), 4 * REACH_MS);
    let (past, future) = ((1..=100).map(|day| day * 24 * hour), (0..100).map(|turn| (3_120 + turn) * hour));
    past.chain(future).for_each(|time| closed.forget(broker, time, time));
    assert!(!closed.contains(broker, 2_401 * hour));
}

/// The jump is shorter than the broker's nights, so the two stretches that are joined lie on either side of the present.
#[test]
#[should_panic(expected = "the present is closed")]
fn known_issue_a_broker_that_trades_now_and_then_in_a_short_jump_keeps_the_present_open() {
    let (mut closed, broker, hour) = (Closed::default(), BrokerId(1), 4 * REACH_MS);
    let (past, future) =
        ((1..=100).map(|day| day * 24 * hour), (0..9).map(|turn| 2_420 * hour + turn * hour / 2));
    past.chain(future).for_each(|time| closed.forget(broker, time, time));
    assert!(!closed.contains(broker, 2_406 * hour), "the present is closed");
}

#[test]
fn its_closures_have_all_its_times_and_share_only_those_that_were_traded() {
    let (mut closed, mut traded) = (Closed::default(), Vec::new());
    for turn in 0..300 {
        let (broker, time) = (BrokerId(turn as u16 % 3), turn * 7_919 % 101 * REACH_MS * 2 / 3 + turn);
        if turn % 4 == 0 {
            closed.add(broker, time, time);
        } else {
            closed.forget(broker, time, time + 10);
            traded.push(time);
        }
        let closures = closed.closures();
        for (&broker, times) in &closed.brokers {
            let theirs = || closures.iter().filter(|it| it.broker.is_none_or(|it| it == broker));
            let mut times = times.0.iter().flat_map(|&(first, last)| [first, first.midpoint(last), last]);
            assert!(times.all(|time| theirs().any(|it| (it.first..=it.last).contains(&time))));
        }
        assert!(closures.iter().all(|it| it.broker.is_some() || traded.contains(&it.first)));
    }
}

#[test]
fn steady_trading_makes_one_closure() {
    let mut closed = Closed::default();
    (0..10_000).for_each(|turn| closed.forget(BrokerId(turn as u16 % 200), turn * 100, turn * 100 + 99));
    assert_eq!(closed.closures(), [Closure { broker: None, first: 0, last: 999_999 }]);
}
