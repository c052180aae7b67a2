//! How many single payments a second one process makes with each client, for several numbers of callers.
//!
//! `cargo bench --bench client_rates` prints a table, with the lowest and the highest of three runs.

#[path = "../tests/clients/driver.rs"]
mod driver;
#[path = "../tests/common/programs.rs"]
mod programs;
#[path = "../tests/clients/rust_driver.rs"]
mod rust_driver;
#[path = "../tests/clients/venue.rs"]
#[expect(dead_code, reason = "the conformance suite uses the rest")]
mod venue;

use std::time::Instant;

use driver::{Driver, Language};
use venue::Venue;

/// The callers, and how often each pays.
const CROWDS: [(u32, u32); 3] = [(32, 300), (512, 120), (2_000, 75)];

async fn rate(client: &Driver, (callers, each): (u32, u32)) -> u32 {
    let began = Instant::now();
    let answer = client.ask(format!("crowd {callers} {each} 1 2")).await;
    assert_eq!(answer, format!("{} {each}", (callers - 1) * each));
    (f64::from((callers - 1) * each) / began.elapsed().as_secs_f64()) as u32
}

#[tokio::main]
async fn main() {
    let (languages, venue) = (Language::all(), Venue::start(2, false));
    let amount = 1u64 << 50;
    venue.submit(&[
        serde_json::json!({"op": "issue", "by": 0, "asset": 1, "first": 1, "count": 1, "amount": amount}),
    ]);
    println!("| callers | 32 | 512 | 2,000 |\n|---|---|---|---|");
    for &language in languages {
        let client = Driver::patient(language, &venue.manifest);
        // Java's compiler needs to warm up.
        rate(&client, CROWDS[2]).await;
        print!("| {language:?} |");
        for crowd in CROWDS {
            let mut rates =
                [rate(&client, crowd).await, rate(&client, crowd).await, rate(&client, crowd).await];
            rates.sort_unstable();
            print!(" {} to {} |", rates[0], rates[2]);
        }
        println!();
    }
}
