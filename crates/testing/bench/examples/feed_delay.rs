//! Listens to every broker's feed while something else makes the load, and measures how old the entries are.
//!
//!     cargo run --release -p keelhaul-bench --example feed_delay -- .keelhaul/cluster.json 30
//!
//! An entry's age counts from when it was sequenced, which is before its result is known. So it is more than the
//! delay after the result, but it needs this machine's clock to agree with the leader's. One more listener reads
//! the venue's feed far too slowly, and another goes through a broker's from the start, to show what that costs the rest.

use std::{
    path::Path,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Context;
use hdrhistogram::Histogram;
use keelhaul_clearing::Seq;
use keelhaul_client::{Client, Options};
use keelhaul_manifest::Manifest;

const DAY_MS: u64 = 86_400_000;
/// The feeds are opened, and the gateways learn whose accounts are whose, in this time.
const WARM_UP: Duration = Duration::from_secs(3);

/// The age of a time such as `2027-01-04T16:29:58.042Z`, which must be less than a day.
fn age_ms(time: &str) -> Option<u64> {
    let parts = [(11..13, 3_600_000), (14..16, 60_000), (17..19, 1000), (20..23, 1)];
    let parts = parts.into_iter().map(|(digits, unit)| Some(time.get(digits)?.parse::<u64>().ok()? * unit));
    let now = UNIX_EPOCH.elapsed().ok()?.as_millis() as u64;
    Some((now - parts.sum::<Option<u64>>()?) % DAY_MS)
}

/// Reads a feed until the end, with a pause after each batch. Gives the entries' ages, and how far it came.
async fn listen(
    client: Client,
    from: Seq,
    pause: Duration,
    end: Instant,
) -> anyhow::Result<(Histogram<u64>, u64)> {
    let (mut feed, mut ages, began) = (client.feed(from), Histogram::new(3)?, Instant::now());
    while Instant::now() < end {
        for entry in feed.next_entries().await? {
            if began.elapsed() > WARM_UP {
                ages.record(age_ms(&entry.time).context("an entry has no time")?)?;
            }
        }
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
    Ok((ages, feed.position().0 - from.0))
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let [_, path, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give the cluster's file, and for how many seconds to listen");
    };
    let manifest = Manifest::read(Path::new(path))?;
    // Each has connections of its own, as brokers do.
    let connect = |key: &String| Client::new(Options { key: key.clone(), ..Options::of(&manifest) });
    let venue = || connect(&manifest.keys[&0]);
    let now = Seq(venue()?.status().await?.executed);
    let end = Instant::now() + WARM_UP + Duration::from_secs(seconds.parse()?);

    let slow = tokio::spawn(listen(venue()?, now, Duration::from_secs(1), end));
    let late = tokio::spawn(listen(connect(&manifest.keys[&2])?, Seq(1), Duration::ZERO, end));
    let mut listeners = Vec::new();
    for (_, key) in manifest.keys.range(1..) {
        listeners.push(tokio::spawn(listen(connect(key)?, now, Duration::ZERO, end)));
    }
    let (count, mut ages) = (listeners.len(), Histogram::<u64>::new(3)?);
    for listener in listeners {
        ages.add(listener.await??.0)?;
    }
    let [median, p99, p999] = [0.5, 0.99, 0.999].map(|share| ages.value_at_quantile(share));
    println!(
        "{count} feeds, {} entries, aged: p50 {median} ms, p99 {p99}, p99.9 {p999}, max {}",
        ages.len(),
        ages.max()
    );
    println!("the slow listener passed {} transactions, and the late one {}", slow.await??.1, late.await??.1);
    Ok(())
}
