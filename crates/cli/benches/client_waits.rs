//! How long a payment waits in each client: while all is well, when its gateway is paused, and when that dies.
//!
//! `cargo bench --bench client_waits` prints a table. Each client has the cluster to itself, and one request under way.
//! Times are taken outside it, so for all but Rust they include two trips through a pipe.

#[path = "../tests/clients/driver.rs"]
mod driver;
#[path = "../tests/common/programs.rs"]
mod programs;
#[path = "../tests/clients/rust_driver.rs"]
mod rust_driver;
#[path = "../tests/clients/venue.rs"]
#[expect(dead_code, reason = "the conformance suite uses the rest")]
mod venue;

use std::time::{Duration, Instant};

use driver::{Driver, Language};
use keelhaul_protocol::NodeId;
use venue::Venue;

const GATEWAYS: u16 = 2;
/// Each round pauses, and then kills, every gateway in turn, so at least one of each meets the client's own.
const ROUNDS: usize = 5;
const FAULT_LASTS: Duration = Duration::from_millis(700);

/// Pays for a while, and returns the waits in milliseconds, sorted.
async fn pay(client: &Driver, span: Duration) -> Vec<f64> {
    let (mut waits, end) = (Vec::new(), Instant::now() + span);
    while Instant::now() < end {
        let sent_at = Instant::now();
        let answer = client.ask("submit - 1 2 1").await;
        assert!(answer.starts_with("ok ") || answer.starts_with("replayed "), "{answer}");
        waits.push(sent_at.elapsed().as_secs_f64() * 1e3);
    }
    waits.sort_by(f64::total_cmp);
    waits
}

/// The longest wait of each round, sorted.
async fn longest_waits(venue: &mut Venue, client: &Driver, kills: bool) -> Vec<f64> {
    let mut longest = vec![0.0f64; ROUNDS];
    for round in &mut longest {
        for gateway in 0..GATEWAYS {
            let gateway: NodeId = format!("gateway-{gateway}").parse().unwrap();
            let paying = tokio::spawn({
                let client = client.clone();
                async move { pay(&client, FAULT_LASTS).await }
            });
            tokio::time::sleep(FAULT_LASTS / 7).await;
            if kills { venue.cluster.kill(gateway) } else { venue.cluster.pause(gateway) }.unwrap();
            *round = round.max(*paying.await.unwrap().last().unwrap());
            if kills { venue.cluster.restart(gateway) } else { venue.cluster.resume(gateway) }.unwrap();
            venue.cluster.wait_until_ready(&[gateway]).unwrap();
            pay(client, 2 * FAULT_LASTS).await;
        }
    }
    longest.sort_by(f64::total_cmp);
    longest
}

#[tokio::main]
async fn main() {
    let (languages, mut venue) = (Language::all(), Venue::start(GATEWAYS, false));
    println!(
        "| waits in ms | p50 | p99 | longest, gateway paused | longest, gateway killed |\n|---|---|---|---|---|"
    );
    for &language in languages {
        let client = Driver::patient(language, &venue.manifest);
        // Java's compiler needs a few thousand calls to warm up.
        pay(&client, Duration::from_secs(10)).await;
        let usual = pay(&client, Duration::from_secs(10)).await;
        let mut row = format!(
            "| {language:?} | {:.1} | {:.1} |",
            usual[usual.len() / 2],
            usual[usual.len() * 99 / 100]
        );
        for kills in [false, true] {
            let longest = longest_waits(&mut venue, &client, kills).await;
            row += &format!(
                " {:.0} to {:.0}, median {:.0} |",
                longest[0],
                longest[ROUNDS - 1],
                longest[ROUNDS / 2]
            );
        }
        println!("{row}");
    }
}
