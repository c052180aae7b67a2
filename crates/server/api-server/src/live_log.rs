//! The stretches of the log that a gateway keeps for its `follower`s, who all share them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_http_server::lock;
use keelhaul_protocol::{api::Failure, timing::FAILOVER_MAX};
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    time::Instant,
};

use crate::entries::Stretch;

/// The stretches that were added last, up to some number of entries.
#[derive(Default)]
pub struct Stretches {
    /// Each with its [weight](Stretch::weight).
    kept: VecDeque<(Arc<Stretch>, u64)>,
    entry_count: u64,
}

impl Stretches {
    /// Gives those that have no room any more. To free them takes too long to do under a lock, and so does weighing.
    #[must_use]
    pub fn push(&mut self, stretch: Arc<Stretch>, weight: u64, entries_max: u64) -> Vec<Arc<Stretch>> {
        self.entry_count += weight;
        self.kept.push_back((stretch, weight));
        let mut dropped = Vec::new();
        while self.entry_count > entries_max && self.kept.len() > 1 {
            let (oldest, weight) = self.kept.pop_front().expect("there are several");
            self.entry_count -= weight;
            dropped.push(oldest);
        }
        dropped
    }

    fn find(&self, seq: Seq, broker: BrokerId) -> Option<Arc<Stretch>> {
        self.kept
            .iter()
            .rev()
            .map(|(stretch, _)| stretch)
            .find(|stretch| stretch.holds(seq) && stretch.serves(broker))
            .cloned()
    }
}

#[derive(Default)]
pub struct Shared {
    /// Consecutive, up to `next`.
    pub newest: Stretches,
    pub fetched: Stretches,
    /// The first transaction that the task which follows the log has not come to. All before it are executed.
    pub next: Seq,
    /// When it last got an answer.
    pub read_at: Option<Instant>,
}

/// A broker that follows the log, or did so lately.
struct Reader {
    follower_count: usize,
    left_at: Instant,
    /// When it last wanted an older stretch, at each [`Distance`].
    late_at: [Option<Instant>; 2],
    /// Its entries before this transaction have been [counted](LiveLog::count_new).
    counted_to: Seq,
}

/// How far an older stretch is from the log's end. Those who are near do not queue behind those that go through all of history.
#[derive(Clone, Copy)]
pub enum Distance {
    Near,
    Far,
}

/// The brokers for which the log is fetched.
#[derive(Default)]
pub struct Readers {
    by_broker: BTreeMap<BrokerId, Reader>,
    /// The same brokers, until they change or it is time to look through them.
    listed: Option<(Arc<[BrokerId]>, Instant)>,
}

impl Readers {
    /// Who polls its feed, or asks for legs, has a new follower for each call, and the log may be on its way by then.
    const LINGERING: Duration = Duration::from_secs(60);
    /// The same for older stretches, each of which is used up within a few calls.
    const LINGERING_LATE: Duration = Duration::from_secs(2);

    pub fn join(&mut self, broker: BrokerId) {
        let new = || {
            self.listed = None;
            Reader { follower_count: 0, left_at: Instant::now(), late_at: [None; 2], counted_to: Seq(0) }
        };
        self.by_broker.entry(broker).or_insert_with(new).follower_count += 1;
    }

    pub fn leave(&mut self, broker: BrokerId) {
        self.by_broker
            .entry(broker)
            .and_modify(|it| (it.follower_count, it.left_at) = (it.follower_count - 1, Instant::now()));
    }

    /// In order.
    pub fn brokers(&mut self) -> Arc<[BrokerId]> {
        let now = Instant::now();
        self.listed.take_if(|(_, listed_at)| now >= *listed_at + Self::LINGERING);
        let list = || {
            self.by_broker.retain(|_, it| it.follower_count > 0 || now < it.left_at + Self::LINGERING);
            (self.by_broker.keys().copied().collect(), now)
        };
        self.listed.get_or_insert_with(list).0.clone()
    }

    pub fn note_late(&mut self, broker: BrokerId, distance: Distance) {
        self.by_broker.entry(broker).and_modify(|it| it.late_at[distance as usize] = Some(Instant::now()));
    }

    /// A broker that wants an older stretch, and those that may want it too, in order. It is fetched for no others.
    pub fn late_with(&self, broker: BrokerId, distance: Distance) -> Arc<[BrokerId]> {
        let now = Instant::now();
        let is_late =
            |it: &Reader| it.late_at[distance as usize].is_some_and(|at| now < at + Self::LINGERING_LATE);
        let others = self.by_broker.iter().filter(|(_, it)| is_late(it)).map(|(&other, _)| other);
        BTreeSet::from_iter(others.chain([broker])).into_iter().collect()
    }
}

#[derive(smart_default::SmartDefault)]
pub struct LiveLog {
    readers: Mutex<Readers>,
    shared: Mutex<Shared>,
    /// Changes whenever the task has moved on, or failed to. Each follower has a receiver.
    #[default(watch::Sender::new(Ok(())))]
    pub news: watch::Sender<Result<(), Failure>>,
    /// Wakes the task when somebody begins to follow.
    pub has_followers: Notify,
    /// One fetch at a time at each [`Distance`].
    pub turns: [tokio::sync::Mutex<()>; 2],
    /// The thread of the task that follows the log.
    pub home: OnceLock<Handle>,
}

impl LiveLog {
    /// Starts a task that sorts out older stretches. Each takes milliseconds, for which no thread that serves calls may stop.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.home.get().cloned().unwrap_or_else(Handle::current).spawn(task);
    }

    pub fn shared(&self) -> MutexGuard<'_, Shared> {
        lock(&self.shared)
    }

    pub fn readers(&self) -> MutexGuard<'_, Readers> {
        lock(&self.readers)
    }

    pub fn distance(&self, seq: Seq) -> Distance {
        const NEAR_TRANSACTIONS: u64 = 1_000_000;
        if self.shared().next.0 > seq.0 + NEAR_TRANSACTIONS { Distance::Far } else { Distance::Near }
    }

    /// How many entries of a follower's broker have come since this was last asked, as far as those are still kept.
    pub fn count_new(&self, broker: BrokerId) -> usize {
        let (mut readers, shared) = (self.readers(), self.shared());
        let reader = readers.by_broker.get_mut(&broker);
        let since = reader.map_or(shared.next, |it| std::mem::replace(&mut it.counted_to, shared.next));
        let newest = shared.newest.kept.iter().rev().map(|(stretch, _)| stretch);
        newest.take_while(|it| it.end() > since).map(|it| it.count_for(broker)).sum()
    }

    /// Whether the log has just been read, and did not reach this transaction.
    pub fn ends_before(&self, seq: Seq) -> bool {
        let shared = self.shared();
        seq >= shared.next && shared.read_at.is_some_and(|read_at| read_at.elapsed() < FAILOVER_MAX)
    }

    /// Whether the log has been read past a transaction, and it must be fetched again for a broker.
    pub fn lacks(&self, seq: Seq, broker: BrokerId) -> bool {
        let is_past = seq < self.shared().next;
        is_past && self.find(seq, broker).is_none()
    }

    /// A stretch that holds a transaction and serves a broker, if one is at hand.
    pub fn find(&self, seq: Seq, broker: BrokerId) -> Option<Arc<Stretch>> {
        let shared = self.shared();
        if seq >= shared.next {
            return None;
        }
        shared.newest.find(seq, broker).or_else(|| shared.fetched.find(seq, broker))
    }
}

#[test]
fn an_older_stretch_is_fetched_only_for_those_who_are_late_at_its_distance() {
    let mut readers = Readers::default();
    (1..=4).for_each(|broker| readers.join(BrokerId(broker)));
    readers.note_late(BrokerId(4), Distance::Near);
    readers.note_late(BrokerId(1), Distance::Far);
    // However slowly this test runs, they stay late.
    let later = Instant::now() + Duration::from_secs(3_600);
    readers.by_broker.values_mut().flat_map(|it| &mut it.late_at).flatten().for_each(|at| *at = later);
    assert_eq!(*readers.late_with(BrokerId(2), Distance::Near), [2, 4].map(BrokerId));
    assert_eq!(*readers.late_with(BrokerId(1), Distance::Far), [BrokerId(1)]);
}

#[test]
fn each_new_entry_is_counted_once_for_a_broker_however_many_feeds_it_has() {
    use keelhaul_protocol::history::Entry;

    use crate::directory::{Known, issue};

    let (log, known, broker) = (LiveLog::default(), Known::default(), BrokerId(1));
    (0..2).for_each(|_| log.readers().join(broker));
    let add = |seqs: std::ops::Range<u64>| {
        let mut stretch = Stretch::new(Seq(seqs.start), 0, Default::default());
        let entries = seqs.map(|seq| {
            let mut entry = Entry { seq: Seq(seq), ..issue(7, 1) };
            entry.transaction.by = BrokerId(1 + seq as u16 % 2);
            entry
        });
        assert!(!stretch.add_some(entries, &known));
        let mut shared = log.shared();
        shared.next = stretch.end();
        assert!(shared.newest.push(stretch.into(), 1, 100).is_empty());
    };
    [1..5, 5..11].into_iter().for_each(add);
    assert_eq!([log.count_new(broker), log.count_new(broker)], [5, 0]);
    add(11..15);
    assert_eq!([log.count_new(broker), log.count_new(BrokerId(2))], [2, 0]);
}
