//! Following the log as it grows, for feeds and for submissions that ask for their legs.
//!
//! While anybody follows, one task asks the archives for what the followers' brokers may see of each new stretch, sorts
//! that out by broker, and keeps it for a moment. Nobody waits for a follower: one that falls behind, or starts in the
//! past, fetches older stretches until it has caught up.
//!
//! Those stretches are shared too. Followers fall behind together, as when another gateway dies, and if each then
//! read the log for itself, none would read it as fast as it grows.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    timing::FAILOVER_MAX,
};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    broker_quota::Work,
    entries::{Stretch, soundness},
    fetch::{self, Page},
    live_log::Shared,
    service::Service,
    skipper::Skipper,
};

/// How many of the newest entries are kept, in 60 MB. A feed that is held up for longer must fetch them again.
const NEWEST_ENTRIES: u64 = 240_000;
/// How many of the older entries that were fetched last are kept, for other followers that are near.
const FETCHED_ENTRIES: u64 = 160_000;
/// Followers that are less far behind than this do not queue behind those that go through all of history.
const NEAR_ENTRIES: u64 = 1_000_000;
/// Each stretch costs a write to every feed, so they come no more often than this.
const STRETCH_PERIOD: Duration = Duration::from_millis(4);
/// A stretch may take questions to a resolver, which are slow in a burst. So after one this long, the next is begun at once.
const BEHIND_ENTRIES: u64 = 4_096;
const STRETCHES_AT_ONCE: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A failure is passed on to followers only once it has lasted this long, so that a failover ends no feed.
const FAILURE_TIME_MAX: Duration = FAILOVER_MAX.saturating_mul(2);

/// The one task that follows the log for everybody.
pub async fn run(service: Service) {
    let log = service.live_log();
    loop {
        log.has_followers.notified().await;
        // What happened while nobody followed is skipped.
        let executed =
            service.overview().await.map(|overview| overview.progress.executed).unwrap_or_default();
        let next = log.shared().next.max(Seq(executed.0 + 1));
        log.shared().next = next;
        _ = log.news.send_replace(Ok(()));
        while log.news.receiver_count() > 0 {
            let began = Instant::now();
            let outcome = with_retries(|| read_on(&service)).await;
            let pause = if outcome.is_ok() { STRETCH_PERIOD } else { RETRY_PAUSE };
            if outcome.is_err() {
                _ = log.news.send_replace(outcome);
            }
            sleep_until(began + pause).await;
        }
        let next = log.shared().next;
        *log.shared() = Shared { next, ..Shared::default() };
    }
}

async fn with_retries<T, Attempt>(attempt: impl Fn() -> Attempt) -> Result<T, Failure>
where
    Attempt: Future<Output = Result<T, Failure>>,
{
    let deadline = Instant::now() + FAILURE_TIME_MAX;
    loop {
        match attempt().await {
            Err(failure) if failure.code.is_retryable() && Instant::now() < deadline => {
                sleep(RETRY_PAUSE).await
            }
            outcome => return outcome,
        }
    }
}

/// Adds the next stretch to the log, or several if it is behind.
async fn read_on(service: &Service) -> Result<(), Failure> {
    let log = service.live_log();
    let next = log.shared().next;
    let fetches = stream::try_unfold(Some(next), |from| async move {
        let Some(from) = from else { return Ok(None) };
        let brokers = log.readers().brokers();
        let page = fetch::page(service, from, Seq(0), &brokers).await?;
        let end = page.end(from);
        let is_behind = end.0 >= from.0 + BEHIND_ENTRIES;
        Ok(Some((sort_out(service, page, from, brokers), is_behind.then_some(end))))
    });
    let mut stretches = fetches.take(STRETCHES_AT_ONCE).try_buffered(STRETCHES_AT_ONCE).boxed();
    while let Some(stretch) = stretches.try_next().await? {
        let mut shared = log.shared();
        (shared.next, shared.read_at) = (stretch.end(), Some(Instant::now()));
        if stretch.len() > 0 {
            shared.newest.push(Arc::new(stretch), NEWEST_ENTRIES);
        }
        drop(shared);
        _ = log.news.send_replace(Ok(()));
    }
    Ok(())
}

async fn sort_out(
    service: &Service,
    page: Page,
    from: Seq,
    brokers: Arc<[BrokerId]>,
) -> Result<Stretch, Failure> {
    // On the small side of a partition the log seems to stand still, and followers must go elsewhere.
    if page.end(from) == from
        && let overview = service.overview().await?
        && !overview.is_connected
    {
        overview.outage.map_or(Ok(()), |outage| Err(Code::Unavailable.because(outage)))?;
    }
    vouch(service, page.into_stretch(service, from, brokers).await?).await
}

/// Passes a stretch on only if this gateway hears of the keys that were revoked before its end.
async fn vouch(service: &Service, stretch: Stretch) -> Result<Stretch, Failure> {
    if stretch.len() > 0 {
        service.ensure_informed(Seq(stretch.end().0 - 1)).await?;
    }
    Ok(stretch)
}

/// One broker's way through the log.
pub struct Follower {
    service: Service,
    broker: BrokerId,
    news: watch::Receiver<Result<(), Failure>>,
    skipper: Skipper,
}

impl Follower {
    /// Has the log followed from now on. The service must hold no permit.
    pub fn new(service: &Service, broker: BrokerId, with_marks: bool) -> Self {
        let log = service.live_log();
        log.readers().join(broker);
        let news = log.news.subscribe();
        log.has_followers.notify_one();
        // The index cannot say where the next mark is, so such a follower skips as little as the venue.
        let skipper = Skipper::new(if with_marks { BrokerId::VENUE } else { broker });
        Self { service: service.clone(), broker, news, skipper }
    }

    /// A stretch that holds a transaction, once that is executed. Or else a later stretch, if the broker has no entry
    /// in between.
    pub async fn stretch_with(&mut self, seq: Seq) -> Result<Arc<Stretch>, Failure> {
        let log = self.service.live_log();
        while seq >= log.shared().next {
            self.news.changed().await.expect("the service keeps the sender");
            self.news.borrow_and_update().clone()?;
        }
        let stretch = match log.find(seq, self.broker) {
            Some(stretch) => stretch,
            None => self.fetch(seq).await?,
        };
        self.skipper.note(&stretch);
        Ok(stretch)
    }

    /// A feed runs only while its listener reads, and while its broker has bandwidth. So a task of its own
    /// queues for the permit and the turn, and holds them.
    async fn fetch(&mut self, from: Seq) -> Result<Arc<Stretch>, Failure> {
        let (service, broker, mut skipper) = (self.service.clone(), self.broker, self.skipper);
        let (mut done, outcome) = oneshot::channel();
        tokio::spawn(async move {
            let stretch = tokio::select! {
                biased;
                () = done.closed() => return,
                stretch = fetch_in_turn(&service, broker, &mut skipper, from) => stretch,
            };
            _ = done.send((stretch, skipper));
        });
        let stretch;
        (stretch, self.skipper) = outcome.await.expect("the task goes on for as long as this waits");
        stretch
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.service.live_log().readers().leave(self.broker);
    }
}

async fn fetch_in_turn(
    service: &Service,
    broker: BrokerId,
    skipper: &mut Skipper,
    from: Seq,
) -> Result<Arc<Stretch>, Failure> {
    // A broker's followers queue behind each other before they queue behind other brokers'.
    let service = loop {
        match service.with_permit(broker, Work::Lookup).await {
            Ok(service) => break service,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    let log = service.live_log();
    let executed = Seq(log.shared().next.0 - 1);
    let from = skipper.skip(&service, from, executed).await;
    let behind = log.shared().next.0 - from.0;
    let _turn = log.turns[usize::from(behind > NEAR_ENTRIES)].lock().await;
    // Those ahead in the queue have often just fetched it.
    if let Some(stretch) = log.find(from, broker) {
        return Ok(stretch);
    }
    let attempt = || async {
        let brokers = log.readers().brokers();
        match fetch::page(&service, from, from, &brokers).await? {
            page if page.end(from) <= from => Err(soundness::unsound(from)),
            page => vouch(&service, page.into_stretch(&service, from, brokers).await?).await,
        }
    };
    let stretch = Arc::new(with_retries(attempt).await?);
    log.shared().fetched.push(stretch.clone(), FETCHED_ENTRIES);
    Ok(stretch)
}
