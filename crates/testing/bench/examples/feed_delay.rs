//! Listens to every broker's feed while something else makes the load, and measures how late the entries come.
//!
//!     cargo run --release -p keelhaul-bench --example feed_delay -- .keelhaul/cluster.json 30
//!
//! A hundred times a second it also submits a transaction of its own, as one broker after another, and times how long
//! after its result that comes in the broker's feed. One more listener reads the venue's feed far too slowly, and
//! another goes through a broker's from the start, to show what that costs the rest.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Seq, Transaction};
use keelhaul_client::{Client, Options};
use keelhaul_manifest::Manifest;

const PROBE_STREAM: &str = "feed-probe";
const PROBE_PERIOD: Duration = Duration::from_millis(10);
/// The feeds are opened, and the gateways learn whose accounts are whose, in this time.
const WARM_UP: Duration = Duration::from_secs(3);
/// The feeds are read for this long after the last probe.
const LINGER: Duration = Duration::from_secs(2);

/// What one feed brought.
#[derive(Default)]
struct Heard {
    probes: Vec<(u64, Instant)>,
    entry_count: usize,
    /// How many transactions of the log it passed.
    distance: u64,
}

/// Reads a feed until the end, with a pause after each batch.
async fn listen(client: Client, from: Seq, pause: Duration, end: Instant) -> anyhow::Result<Heard> {
    let (mut feed, mut heard) = (client.feed(from), Heard::default());
    while Instant::now() < end {
        let entries = feed.next_entries().await?;
        let probes = entries.iter().filter(|entry| entry.stream.as_deref() == Some(PROBE_STREAM));
        heard.probes.extend(probes.map(|entry| (entry.seq, Instant::now())));
        heard.entry_count += entries.len();
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
    }
    Ok(Heard { distance: feed.position().0 - from.0, ..heard })
}

/// Gives each probe's sequence number, and when its result came. It is not permitted, and so changes nothing.
async fn probe(brokers: &[(BrokerId, Client)], end: Instant) -> anyhow::Result<Vec<(u64, Instant)>> {
    let mut streams = Vec::new();
    for (broker, client) in brokers {
        streams.push((*broker, client.resume_stream(PROBE_STREAM).await?));
    }
    let (mut results, mut ticks) = (Vec::new(), tokio::time::interval(PROBE_PERIOD));
    for (by, stream) in streams.iter().cycle().take_while(|_| Instant::now() < end) {
        ticks.tick().await;
        let transfer = Movement::Transfer {
            from: AccountId::FEES,
            to: AccountId(1),
            asset: AssetId(1),
            amount: Amount(1),
        };
        let transaction = Transaction { by: *by, operation: Operation::Move(transfer) };
        if let Ok(result) = stream.submit([transaction].iter().collect()).await {
            results.push((result[0].0.0, Instant::now()));
        }
    }
    Ok(results)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let [_, path, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("give the cluster's file, and for how many seconds to listen");
    };
    let manifest = Manifest::read(Path::new(path))?;
    // Each has connections of its own, as brokers do.
    let connect =
        |broker| Client::new(Options { key: manifest.keys[&broker].clone(), ..Options::of(&manifest) });
    let now = Seq(connect(0)?.status().await?.executed);
    let end = Instant::now() + WARM_UP + Duration::from_secs(seconds.parse()?);

    let slow = tokio::spawn(listen(connect(0)?, now, Duration::from_secs(1), end));
    let late = tokio::spawn(listen(connect(2)?, Seq(1), Duration::ZERO, end));
    let (mut brokers, mut listeners) = (Vec::new(), Vec::new());
    for (&broker, _) in manifest.keys.range(1..) {
        let client = connect(broker)?;
        listeners.push(tokio::spawn(listen(client.clone(), now, Duration::ZERO, end + LINGER)));
        brokers.push((BrokerId(broker), client));
    }
    tokio::time::sleep(WARM_UP).await;
    let results = probe(&brokers, end).await?;

    let (mut arrivals, mut entry_count) = (BTreeMap::new(), 0);
    for listener in listeners {
        let heard = listener.await??;
        arrivals.extend(heard.probes);
        entry_count += heard.entry_count;
    }
    // One that never came counts as infinitely late.
    let delay = |(seq, at): &(u64, Instant)| {
        arrivals.get(seq).map_or(Duration::MAX, |came| came.saturating_duration_since(*at))
    };
    let mut delays: Vec<_> = results.iter().map(delay).collect();
    delays.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    println!("{} feeds brought {entry_count} entries", brokers.len());
    println!(
        "{} probes came after their results by: p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}",
        delays.len()
    );
    println!(
        "the slow listener passed {} transactions, and the late one {}",
        slow.await??.distance,
        late.await??.distance
    );
    Ok(())
}
