//! The stretches of the log that a gateway keeps for its `follower`s, who all share them.

use std::{
    collections::{BTreeMap, VecDeque},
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

/// The brokers for which the log is fetched.
#[derive(Default)]
pub struct Readers {
    /// How many followers each has, and when one last left.
    followers: BTreeMap<BrokerId, (usize, Instant)>,
    /// The same brokers, until they change or it is time to look through them.
    listed: Option<(Arc<[BrokerId]>, Instant)>,
}

impl Readers {
    /// Who polls its feed, or asks for legs, has a new follower for each call, and the log may be on its way by then.
    const LINGERING: Duration = Duration::from_secs(60);

    pub fn join(&mut self, broker: BrokerId) {
        let new = || {
            self.listed = None;
            (0, Instant::now())
        };
        self.followers.entry(broker).or_insert_with(new).0 += 1;
    }

    pub fn leave(&mut self, broker: BrokerId) {
        self.followers
            .entry(broker)
            .and_modify(|(count, left_at)| (*count, *left_at) = (*count - 1, Instant::now()));
    }

    /// In order.
    pub fn brokers(&mut self) -> Arc<[BrokerId]> {
        let now = Instant::now();
        self.listed.take_if(|(_, listed_at)| now >= *listed_at + Self::LINGERING);
        let list = || {
            self.followers.retain(|_, &mut (count, left_at)| count > 0 || now < left_at + Self::LINGERING);
            (self.followers.keys().copied().collect(), now)
        };
        self.listed.get_or_insert_with(list).0.clone()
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
    /// One fetch at a time for those that are near the end, and one for those that are far from it.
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
