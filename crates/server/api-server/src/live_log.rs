//! Following the log as it grows, for feeds and for submissions that ask for their legs.
//!
//! While anybody follows, one task asks the archives for each new stretch, sorts it out by broker, and hands it to
//! all followers. So two hundred feeds cost the cluster what one does. Nobody waits for a follower: one that falls
//! behind, or starts in the past, fetches stretches for itself until it has caught up.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::api::{Code, Failure};
use tokio::sync::{
    Notify, OnceCell, Semaphore,
    broadcast::{self, error::RecvError},
};

use crate::{
    broker_quota::Work,
    entries::{STRETCH_ENTRIES_MAX, Stretch, bundles, entries_from},
    service::Service,
};

/// How many stretches a follower may be behind before it must fetch for itself: about half a second's at the close.
const STRETCHES_KEPT: usize = 64;
/// However many followers are catching up, only this many at a time use the archives and this gateway's threads.
const CATCHING_UP_MAX: usize = 2;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

type News = Result<Arc<Stretch>, Failure>;

pub struct LiveLog {
    news: broadcast::Sender<News>,
    /// The first transaction that has not been handed out. All before it are executed.
    next: AtomicU64,
    /// Wakes the task when somebody begins to follow.
    has_followers: Notify,
    task: OnceCell<()>,
    catching_up: Semaphore,
}

impl Default for LiveLog {
    fn default() -> Self {
        Self {
            news: broadcast::Sender::new(STRETCHES_KEPT),
            next: AtomicU64::new(1),
            has_followers: Notify::new(),
            task: OnceCell::new(),
            catching_up: Semaphore::new(CATCHING_UP_MAX),
        }
    }
}

async fn run(service: Service) {
    let log = service.live_log();
    loop {
        // What happened while nobody followed is skipped. An empty stretch tells followers where the log goes on.
        if let Ok(overview) = service.overview().await {
            let next = log.next.load(Ordering::Acquire).max(overview.progress.executed.0 + 1);
            log.publish(Stretch::empty(Seq(next)));
        }
        while log.news.receiver_count() > 0 {
            match next_stretch(&service, Seq(log.next.load(Ordering::Acquire))).await {
                Ok(stretch) => log.publish(stretch),
                Err(failure) => {
                    _ = log.news.send(Err(failure));
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
        log.has_followers.notified().await;
    }
}

async fn next_stretch(service: &Service, from: Seq) -> Result<Stretch, Failure> {
    let bundles = bundles(service, from, STRETCH_ENTRIES_MAX, Seq(0)).await?;
    // On the small side of a partition the log seems to stand still, and followers must go elsewhere.
    if bundles.is_empty()
        && let overview = service.overview().await?
        && !overview.is_connected
    {
        overview.outage.map_or(Ok(()), |outage| Err(Code::Unavailable.because(outage)))?;
    }
    Stretch::sort_out(service, entries_from(&bundles, from).collect(), from).await
}

impl LiveLog {
    /// The position moves first, so that a newcomer who misses the stretch knows to fetch it.
    fn publish(&self, stretch: Stretch) {
        self.next.store(stretch.end().0, Ordering::Release);
        _ = self.news.send(Ok(Arc::new(stretch)));
    }
}

/// One broker's way through the log.
pub struct Follower {
    service: Service,
    broker: BrokerId,
    news: broadcast::Receiver<News>,
    /// The last stretch that was heard of or fetched.
    current: Arc<Stretch>,
    /// The last that was heard of.
    heard: Arc<Stretch>,
}

impl Follower {
    /// Begins to keep what is executed from now on. The service must hold no permit.
    pub fn new(service: &Service, broker: BrokerId) -> Self {
        let log = service.live_log();
        let news = log.news.subscribe();
        if log.task.set(()).is_ok() {
            tokio::spawn(run(service.clone()));
        }
        log.has_followers.notify_one();
        let heard = Arc::new(Stretch::empty(Seq(log.next.load(Ordering::Acquire))));
        Self { service: service.clone(), broker, news, current: heard.clone(), heard }
    }

    /// A stretch that holds a transaction, once that is executed. It may be given up at any time, and asked again.
    pub async fn stretch_with(&mut self, seq: Seq) -> Result<Arc<Stretch>, Failure> {
        while !(self.current.first..self.current.end()).contains(&seq) {
            if seq >= self.heard.end() {
                match self.news.recv().await {
                    Ok(news) => self.heard = news?,
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => unreachable!("the service keeps the sender"),
                }
            } else if seq >= self.heard.first {
                self.current = self.heard.clone();
            } else {
                self.current = Arc::new(self.catch_up(seq, self.heard.first.0 - seq.0).await?);
            }
        }
        Ok(self.current.clone())
    }

    async fn catch_up(&self, from: Seq, count: u64) -> Result<Stretch, Failure> {
        // A broker's followers queue behind each other before they queue behind other brokers'.
        let service = loop {
            match self.service.with_permit(self.broker, Work::Lookup).await {
                Ok(service) => break service,
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        };
        let _turn = self.service.live_log().catching_up.acquire().await;
        Stretch::fetch(&service, from, count).await
    }
}
