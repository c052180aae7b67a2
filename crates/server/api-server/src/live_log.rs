//! The stretches of the log that a gateway keeps for its `follower`s, who all share them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_http_server::lock;
use keelhaul_protocol::{api::Failure, timing::FAILOVER_MAX};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::entries::Stretch;

/// The stretches that were added last, up to some number of entries.
#[derive(Default)]
pub struct Stretches {
    kept: VecDeque<Arc<Stretch>>,
    entry_count: u64,
}

impl Stretches {
    pub fn push(&mut self, stretch: Arc<Stretch>, entries_max: u64) {
        self.entry_count += stretch.weight();
        self.kept.push_back(stretch);
        while self.entry_count > entries_max && self.kept.len() > 1 {
            self.entry_count -= self.kept.pop_front().map_or(0, |oldest| oldest.weight());
        }
    }

    fn find(&self, seq: Seq, broker: BrokerId) -> Option<Arc<Stretch>> {
        self.kept.iter().rev().find(|stretch| stretch.holds(seq) && stretch.serves(broker)).cloned()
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
}

impl LiveLog {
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

    /// A stretch that holds a transaction and serves a broker, if one is at hand.
    pub fn find(&self, seq: Seq, broker: BrokerId) -> Option<Arc<Stretch>> {
        let shared = self.shared();
        if seq >= shared.next {
            return None;
        }
        shared.newest.find(seq, broker).or_else(|| shared.fetched.find(seq, broker))
    }
}
