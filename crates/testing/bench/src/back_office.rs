//! What brokers' back offices ask for while the load runs: statements, feeds and the list of assets.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use chrono::DateTime;
use keelhaul_clearing::{AssetId, Seq};
use keelhaul_client::{Client, Failure, Options, rpc::StatementRequest};
use tokio::time::{sleep, sleep_until, timeout_at};

use crate::{Trial, load_thread::Log, report::MISS_LATENCY};

const STATEMENT_LINES: u64 = 100;
/// After a failure, a feed or a listing waits this long, as a broker's program would.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How much of it there is. The first part of a load offers it all.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackOffice {
    /// Statements a second, each the first page of an account's whole history.
    pub statements: u32,
    /// How many brokers follow their feeds. They are evenly spread from the largest to the smallest.
    pub feeds: u16,
    /// Whether one broker pages through the assets, again and again.
    pub lists_assets: bool,
}

/// Starts its tasks, which end with the runtime. The feeds begin after `executed`.
pub(crate) fn start(trial: &Trial<'_>, executed: Seq, log: &Arc<Log>) -> anyhow::Result<()> {
    let Trial { manifest, source, back_office, .. } = *trial;
    let last = source.last_broker();
    let connect = || Client::new(Options { timeout: MISS_LATENCY, ..Options::of(manifest) });
    let acting = |client: &Client, broker| {
        manifest.keys.get(&broker).map_or(client.clone(), |key| client.with_key(key))
    };
    let feeds = back_office.feeds.min(last);
    for place in 0..feeds {
        tokio::spawn(follow(acting(&connect()?, 1 + place * (last / feeds)), executed, log.clone()));
    }
    if back_office.lists_assets {
        let end = log.start + Duration::from_secs(trial.schedule.seconds());
        tokio::spawn(list_assets(acting(&connect()?, last), end, log.clone()));
    }
    if back_office.statements > 0 {
        let shared = connect()?;
        let clients: BTreeMap<_, _> = (0..=last).map(|broker| (broker, acting(&shared, broker))).collect();
        let count = trial.schedule.seconds() as u32 * back_office.statements;
        let (readers, log) = (source.readers(trial.traffic_seed), log.clone());
        tokio::spawn(async move {
            for ((broker, account), place) in readers.zip(0..count) {
                let due = log.start + Duration::from_secs(place.into()) / back_office.statements;
                sleep_until(due.into()).await;
                let (client, log) = (clients[&broker.0].clone(), log.clone());
                let request = StatementRequest {
                    account: account.0,
                    limit: Some(STATEMENT_LINES),
                    ..Default::default()
                };
                tokio::spawn(async move { timed("statements", due, &log, client.statement(request)).await });
            }
        });
    }
    Ok(())
}

/// A call counts as unknown until it ends, so that one which outlasts the trial shows.
async fn timed<T>(
    kind: &str,
    due: Instant,
    log: &Log,
    call: impl Future<Output = Result<T, Failure>>,
) -> bool {
    if !log.record().is_timed(due.saturating_duration_since(log.start)) {
        return call.await.is_ok();
    }
    log.record().beside(kind).unknown += 1;
    log.back_office_awaited.fetch_add(1, Relaxed);
    let failure = call.await.err();
    let mut record = log.record();
    let counts = record.beside(kind);
    counts.unknown = counts.unknown.saturating_sub(1);
    counts.count(due.elapsed(), failure.as_ref());
    log.back_office_awaited.fetch_sub(1, Relaxed);
    failure.is_none()
}

async fn list_assets(client: Client, end: Instant, log: Arc<Log>) {
    sleep_until(log.start.into()).await;
    let list = async || {
        while Instant::now() < end {
            if !timed("asset_lists", Instant::now(), &log, page_through_assets(&client)).await {
                sleep(RETRY_DELAY).await;
            }
        }
    };
    // A listing of the warm-up's is given up, as it is not timed and could outlast the load.
    let timed_from = log.start + log.record().schedule.timed_from();
    if timed_from > log.start {
        _ = timeout_at(timed_from.into(), list()).await;
    }
    list().await;
}

/// Makes the calls of [`Client::assets`], but does not keep a million records.
async fn page_through_assets(client: &Client) -> Result<(), Failure> {
    let mut next = Some(0);
    while let Some(from) = next {
        next = client.assets_from(AssetId(from)).await?.next;
    }
    Ok(())
}

/// Counts each page by the age of its first entry, which takes this machine's clock to be the venue's.
async fn follow(client: Client, executed: Seq, log: Arc<Log>) {
    let mut feed = client.feed(Seq(executed.0 + 1));
    loop {
        let page = feed.next_entries().await;
        let is_timed = log.record().is_timed(log.start.elapsed());
        match page {
            Ok(_) if !is_timed => {}
            Err(_) if !is_timed => sleep(RETRY_DELAY).await,
            Ok(entries) => {
                let Some(time) =
                    entries.first().and_then(|entry| DateTime::parse_from_rfc3339(&entry.time).ok())
                else {
                    continue;
                };
                let age = SystemTime::from(time).elapsed().unwrap_or_default();
                log.record().beside("feed_pages").count(age, None);
            }
            Err(failure) => {
                log.record().beside("feed_pages").count(Duration::ZERO, Some(&failure));
                sleep(RETRY_DELAY).await;
            }
        }
    }
}
