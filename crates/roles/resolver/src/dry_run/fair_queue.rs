//! Self-clocked fair queueing of the readers' calls. Each is expected to take as long as its reader's latest.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use keelhaul_clearing::BrokerId;

#[derive(smart_default::SmartDefault)]
pub(super) struct FairQueue<T> {
    /// By the virtual time at which each is due, and then by arrival.
    waiting: BTreeMap<(Duration, u64), T>,
    arrivals: u64,
    /// When the call under way was due.
    virtual_time: Duration,
    latest: HashMap<BrokerId, Duration>,
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, reader: BrokerId, call: T) {
        let due = self.virtual_time + self.latest.get(&reader).copied().unwrap_or_default();
        self.arrivals += 1;
        self.waiting.insert((due, self.arrivals), call);
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((due, _), call) = self.waiting.pop_first()?;
        self.virtual_time = due;
        Some(call)
    }

    /// Notes what a reader's call took.
    pub fn charge(&mut self, reader: BrokerId, time: Duration) {
        self.latest.insert(reader, time);
    }
}

#[test]
fn readers_who_keep_calling_get_equal_time() {
    let (mut queue, mut used_ms) = (FairQueue::default(), [0_u64; 2]);
    (0..2).for_each(|reader| queue.push(BrokerId(reader), reader));
    for _ in 0..10_000 {
        let reader = queue.pop().unwrap();
        let time_ms = [1, 100][usize::from(reader)];
        used_ms[usize::from(reader)] += time_ms;
        queue.charge(BrokerId(reader), Duration::from_millis(time_ms));
        queue.push(BrokerId(reader), reader);
        assert!(used_ms[0].abs_diff(used_ms[1]) <= 100, "{used_ms:?}");
    }
}
