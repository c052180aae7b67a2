//! Following the log as it grows, for feeds and for submissions that ask for their legs.
//!
//! While anybody follows, one task asks the archives for what the followers' brokers may see of each new stretch, sorts
//! that out by broker, and keeps it for a moment. Nobody waits for a follower: one that falls behind, or starts in the
//! past, fetches older stretches until it has caught up.
//!
//! Those stretches are shared among all who are late. Followers fall behind together, as when another gateway dies, and if each then
//! read the log for itself, none would read it as fast as it grows.

use std::{ops::Range, sync::Arc, time::Duration};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    timing::FAILOVER_MAX,
};
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    broker_quota::Work,
    entries::{Stretch, soundness},
    fetch::{self, Page},
    live_log::{LiveLog, Shared},
    service::Service,
    skipper::Skipper,
};

/// How many of the newest entries are kept, in 60 MB. A feed that is held up for longer must fetch them again.
const NEWEST_ENTRIES: u64 = 240_000;
/// How many of the older entries that were fetched last are kept, for other followers that are near.
const FETCHED_ENTRIES: u64 = 160_000;
/// Each stretch costs a write to every feed, so they come no more often than this.
const STRETCH_PERIOD: Duration = Duration::from_millis(4);
/// A stretch may take questions to a resolver, which are slow in a burst. So after one this long, the next is begun at once.
const BEHIND_ENTRIES: u64 = 4_096;
const STRETCHES_AT_ONCE: usize = 8;
/// How many older pages are fetched in a row for a busy feed. Twice as many must fit among the [`FETCHED_ENTRIES`].
const PAGES_AHEAD: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A failure is passed on to followers only once it has lasted this long, so that a failover ends no feed.
const FAILURE_TIME_MAX: Duration = FAILOVER_MAX.saturating_mul(2);

/// The one task that follows the log for everybody.
pub async fn run(service: Service) {
    let log = service.live_log();
    log.home.get_or_init(Handle::current);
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
    let is_behind = |span: Range<Seq>| span.end.0 >= span.start.0 + BEHIND_ENTRIES;
    let mut stretches = stretches(service, next, None, STRETCHES_AT_ONCE, &is_behind).boxed();
    while let Some(stretch) = stretches.try_next().await? {
        let (weight, mut shared) = (stretch.weight(), log.shared());
        (shared.next, shared.read_at) = (stretch.end(), Some(Instant::now()));
        let _dropped =
            (stretch.len() > 0).then(|| shared.newest.push(stretch.into(), weight, NEWEST_ENTRIES));
        drop(shared);
        _ = log.news.send_replace(Ok(()));
    }
    Ok(())
}

/// Up to `count` consecutive stretches, for as long as each one's span says that it `goes_on`. The next is fetched while those
/// before it are sorted out. They are the newest, for all who follow, unless they are older ones for those who are `late`.
fn stretches<'a>(
    service: &'a Service,
    from: Seq,
    late: Option<&'a Arc<[BrokerId]>>,
    count: usize,
    goes_on: &'a (impl Fn(Range<Seq>) -> bool + Sync),
) -> impl Stream<Item = Result<Stretch, Failure>> + Send + 'a {
    let fetches = stream::try_unfold(Some(from), move |from| async move {
        let Some(from) = from else { return Ok(None) };
        let brokers = late.cloned().unwrap_or_else(|| service.live_log().readers().brokers());
        let page = fetch::page(service, from, late.map_or(Seq(0), |_| from), &brokers).await?;
        let end = page.end(from);
        Ok(Some((sort_out(service, page, from, brokers), goes_on(from..end).then_some(end))))
    });
    fetches.take(count).try_buffered(count)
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

    /// Has the next older stretches fetched while this one is shown, if few are at hand. Otherwise the log could grow faster
    /// than a busy feed fetches and shows it in turn.
    pub fn read_ahead(&self, stretch: &Stretch) {
        let (service, broker, log) = (self.service.clone(), self.broker, self.service.live_log());
        let ends = std::iter::successors(Some(stretch.end()), |&end| Some(log.find(end, broker)?.end()));
        if let Some(from) = ends.take(PAGES_AHEAD).find(|&end| log.lacks(end, broker)) {
            log.spawn(async move { _ = fetch_ahead(&service, broker, from).await });
        }
    }

    /// A feed runs only while its listener reads, and while its broker has bandwidth. So a task of its own
    /// queues for the permit and the turn, and holds them.
    async fn fetch(&mut self, from: Seq) -> Result<Arc<Stretch>, Failure> {
        let (service, broker, mut skipper) = (self.service.clone(), self.broker, self.skipper);
        let (mut done, outcome) = oneshot::channel();
        self.service.live_log().spawn(async move {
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

/// It takes only a turn that nobody else wants. A failure is left for the follower to meet.
async fn fetch_ahead(service: &Service, broker: BrokerId, from: Seq) -> Result<(), Failure> {
    let log = service.live_log();
    let distance = log.distance(from);
    log.readers().note_late(broker, distance);
    let Some(_turn) = log.turns[distance as usize].try_lock().ok().filter(|_| log.lacks(from, broker)) else {
        return Ok(());
    };
    let late = log.readers().late_with(broker, distance);
    let goes_on = |span: Range<Seq>| !span.is_empty() && log.lacks(span.end, broker);
    let mut stretches = stretches(service, from, Some(&late), PAGES_AHEAD, &goes_on).boxed();
    while let Some(stretch) = stretches.try_next().await?.filter(|it| it.len() > 0) {
        keep_fetched(log, stretch);
    }
    Ok(())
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
    let distance = log.distance(from);
    log.readers().note_late(broker, distance);
    let _turn = log.turns[distance as usize].lock().await;
    // Those ahead in the queue have often just fetched it.
    if let Some(stretch) = log.find(from, broker) {
        return Ok(stretch);
    }
    let attempt = || async {
        let brokers = log.readers().late_with(broker, distance);
        match fetch::page(&service, from, from, &brokers).await? {
            page if page.end(from) <= from => Err(soundness::unsound(from)),
            page => vouch(&service, page.into_stretch(&service, from, brokers).await?).await,
        }
    };
    Ok(keep_fetched(log, with_retries(attempt).await?))
}

fn keep_fetched(log: &LiveLog, stretch: Stretch) -> Arc<Stretch> {
    let (weight, stretch) = (stretch.weight(), Arc::new(stretch));
    let _dropped = log.shared().fetched.push(stretch.clone(), weight, FETCHED_ENTRIES);
    stretch
}
