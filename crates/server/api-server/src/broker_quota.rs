//! Each broker's quota at a gateway: what it may hold of the memory, and have under way of costly work.
//!
//! The queues of a resolver and of an archive are first come, first served, so a flood in either of
//! them would make everybody wait. A broker's costly work therefore queues here, behind only its own, and
//! goes on a little at a time. The venue is trusted with more.

use std::{
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_http_server::lock;
use keelhaul_protocol::{
    api::{Code, Failure},
    keys::KeyGrant,
};
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

use crate::{
    caller::Answering,
    memory::{Memory, Pool},
};

/// Accounts that one broker may be reading at once with `min_seq`, and as many again without. A larger query goes alone.
const ACCOUNTS_MAX: u32 = 1_024;
/// Each is asked of every executor.
const PROOFS_MAX: u32 = 8;
/// Two, so that one long search of the log does not shut out the same broker's other lookups.
const LOOKUPS_MAX: u32 = 2;
/// One waits some 100 ms for a distant store, and the largest broker asks for tens a second. At the archives brokers take turns.
const SEARCHES_MAX: u32 = 6;
/// Before that a statement waits for a resolver, which in a burst can take far longer.
const STATEMENTS_MAX: u32 = 32;
/// Every feed is sent its own copy of the broker's entries.
const FEEDS_MAX: u32 = 16;
const VENUE_FACTOR: u32 = 8;
/// Leaves most of the promised 5 s for the work itself.
const WAIT_MAX: Duration = Duration::from_millis(1_500);
/// Memory for work that finds no room in its broker's budget. Only running work holds it, so idle clients cannot use it up.
pub const SPARE_BYTES: usize = 96 << 20;

/// What a broker needs a permit for.
#[derive(Clone, Copy)]
pub enum Work {
    /// About as much as a resolver's reading of this many accounts.
    Reading(usize),
    /// The same, but of the latest state. Such a read holds its permit while it waits for a majority of the sequencers,
    /// so it must not take one from the reads that need none.
    ReadingLatest(usize),
    /// A proof. It waits for the next seal, and so for a majority too.
    Proving,
    /// Questions to the archives, one after another.
    Lookup,
    /// Making a page of a statement.
    Stating,
    /// Having an archive search for that page's lines.
    Searching,
    /// Keeping a thread busy.
    Computing,
    /// Having a feed open.
    Listening,
}

/// The permission to do some work. It ends with its last copy.
pub type Permit = Arc<OwnedSemaphorePermit>;

#[derive(smart_default::SmartDefault)]
pub struct BrokerQuotas {
    by_broker: Mutex<FxHashMap<BrokerId, Arc<BrokerQuota>>>,
    venues_readers: OnceLock<Arc<BrokerQuota>>,
    pool: Pool,
    #[default(Arc::new(Semaphore::new(SPARE_BYTES)))]
    spare: Arc<Semaphore>,
}

impl BrokerQuotas {
    pub fn of(&self, broker: BrokerId) -> Arc<BrokerQuota> {
        // The venue borrows from nobody, so that it can always stop an abuse.
        let new = || match broker {
            BrokerId::VENUE => BrokerQuota::new(VENUE_FACTOR, Pool::default(), &self.spare),
            _ => BrokerQuota::new(1, self.pool.clone(), &self.spare),
        };
        lock(&self.by_broker).entry(broker).or_insert_with(new).clone()
    }

    /// The one whose memory a key's calls take. The venue's read-only keys have another, or whoever had stolen one could
    /// leave no room for its revocation.
    pub fn of_key(&self, grant: KeyGrant) -> Arc<BrokerQuota> {
        if grant.broker == BrokerId::VENUE && !grant.may_write() {
            return self
                .venues_readers
                .get_or_init(|| BrokerQuota::new(VENUE_FACTOR, Pool::default(), &self.spare))
                .clone();
        }
        self.of(grant.broker)
    }
}

pub struct BrokerQuota {
    pub memory: Arc<Memory>,
    pub answering: Mutex<Vec<Answering>>,
    reading: Arc<Semaphore>,
    reading_latest: Arc<Semaphore>,
    proofs: Arc<Semaphore>,
    lookups: Arc<Semaphore>,
    statements: Arc<Semaphore>,
    searches: Arc<Semaphore>,
    threads: Arc<Semaphore>,
    feeds: Arc<Semaphore>,
    /// The free bytes of [`SPARE_BYTES`], which all brokers share.
    spare: Arc<Semaphore>,
}

impl BrokerQuota {
    fn new(factor: u32, pool: Pool, spare: &Arc<Semaphore>) -> Arc<Self> {
        let permits = |count: u32| Arc::new(Semaphore::new((count * factor) as usize));
        Arc::new(Self {
            memory: Memory::new(pool),
            answering: Mutex::default(),
            reading: permits(ACCOUNTS_MAX),
            reading_latest: permits(ACCOUNTS_MAX),
            proofs: permits(PROOFS_MAX),
            lookups: permits(LOOKUPS_MAX),
            statements: permits(STATEMENTS_MAX),
            searches: permits(SEARCHES_MAX),
            threads: permits(1),
            feeds: permits(FEEDS_MAX),
            spare: spare.clone(),
        })
    }

    /// Waits behind this broker's other work of the kind.
    pub async fn permit(&self, work: Work) -> Result<Permit, Failure> {
        let count_for = |accounts: usize| accounts.clamp(1, ACCOUNTS_MAX as usize) as u32;
        let (permits, count) = match work {
            Work::Reading(accounts) => (&self.reading, count_for(accounts)),
            Work::ReadingLatest(accounts) => (&self.reading_latest, count_for(accounts)),
            Work::Proving => (&self.proofs, 1),
            Work::Lookup => (&self.lookups, 1),
            Work::Stating => (&self.statements, 1),
            Work::Searching => (&self.searches, 1),
            Work::Computing => (&self.threads, 1),
            Work::Listening => (&self.feeds, 1),
        };
        acquire(permits, count, Instant::now() + WAIT_MAX).await
    }

    /// Does long work under a permit, away from the threads that serve everybody.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        run_holding(self.permit(Work::Computing).await?, work).await
    }

    /// As [`Self::compute`], but it does nothing if the broker has other such work.
    pub async fn compute_if_idle<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        Some(run_holding(self.threads.clone().try_acquire_owned().ok()?, work).await)
    }

    /// As [`Self::compute`], for work that takes `bytes` while it runs: from the broker's budget, or else in its turn from the spare.
    pub async fn compute_with_memory<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let deadline = Instant::now() + WAIT_MAX;
        let permit = self.permit(Work::Computing).await?;
        match self.memory.reserve(bytes) {
            Ok(room) => run_holding((room, permit), work).await,
            Err(_) => run_holding((acquire(&self.spare, bytes as u32, deadline).await?, permit), work).await,
        }
    }
}

async fn acquire(permits: &Arc<Semaphore>, count: u32, deadline: Instant) -> Result<Permit, Failure> {
    let permit =
        timeout_at(deadline, permits.clone().acquire_many_owned(count)).await.ok().and_then(Result::ok);
    permit.map(Arc::new).ok_or_else(|| Code::Overloaded.because("too many costly calls are under way"))
}

/// Keeps `held` until the work has ended, even if its caller has gone.
async fn run_holding<T: Send + 'static>(
    held: impl Send + 'static,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let holding = move || {
        let _held = held;
        work()
    };
    spawn_blocking(holding).await.expect("bad input never panics")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_broker_waits_behind_its_own_work_only() {
        let quotas = BrokerQuotas::default();
        let (flooder, other) = (quotas.of(BrokerId(1)), quotas.of(BrokerId(2)));
        for work in [Work::Reading(usize::MAX), Work::Lookup, Work::Computing] {
            let permits: Vec<_> = (0..3).map_while(|_| flooder.permit(work).now_or_never()).collect();
            assert!((1..3).contains(&permits.len()));
            assert!(matches!(other.permit(work).now_or_never(), Some(Ok(_))));
            drop(permits);
            assert!(matches!(flooder.permit(work).now_or_never(), Some(Ok(_))));
        }
    }

    #[tokio::test]
    async fn reads_that_wait_for_a_majority_do_not_hold_up_those_that_need_none() {
        let quota = BrokerQuotas::default().of(BrokerId(1));
        let _waiting = quota.permit(Work::ReadingLatest(usize::MAX)).await.unwrap();
        assert!(quota.permit(Work::ReadingLatest(1)).now_or_never().is_none());
        assert!(matches!(quota.permit(Work::Reading(usize::MAX)).now_or_never(), Some(Ok(_))));
    }
}
