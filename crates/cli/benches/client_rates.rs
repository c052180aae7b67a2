//! How many single payments a second one process makes with each client, for several numbers of callers, and
//! how many it makes in requests of a thousand, and how many lines of a statement it reads.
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
const CROWDS: [(u32, u32); 4] = [(2, 300), (32, 300), (512, 120), (2_000, 75)];
const LARGE_REQUESTS: u32 = 50;
const LARGE_REQUEST_TXS: u32 = 1_000;

async fn rate(client: &Driver, (callers, each): (u32, u32)) -> u32 {
    let began = Instant::now();
    let answer = client.ask(format!("crowd {callers} {each} 1 2")).await;
    assert_eq!(answer, format!("{} {each}", (callers - 1) * each));
    (f64::from((callers - 1) * each) / began.elapsed().as_secs_f64()) as u32
}

/// Pays an account one request after another, and then reads its statement.
async fn large_rates(client: &Driver, account: u32) -> [u32; 2] {
    let (txs, amounts) = (LARGE_REQUESTS * LARGE_REQUEST_TXS, " 1".repeat(LARGE_REQUEST_TXS as usize));
    let began = Instant::now();
    for _ in 0..LARGE_REQUESTS {
        assert!(client.ask(format!("submit - 1 {account}{amounts}")).await.starts_with("ok "));
    }
    let paying = began.elapsed();
    let answer = client.ask(format!("statement {account}")).await;
    assert!(answer.ends_with(&format!(" {} {}", txs + 1, venue::FUNDS + u64::from(txs))), "{answer}");
    [paying, began.elapsed() - paying].map(|took| (f64::from(txs) / took.as_secs_f64()) as u32)
}

fn print_range(mut rates: [u32; 3]) {
    rates.sort_unstable();
    print!(" {} to {} |", rates[0], rates[2]);
}

#[tokio::main]
async fn main() {
    let (languages, venue) = (Language::all(), Venue::start(2, false));
    let amount = 1u64 << 50;
    venue.submit(&[
        serde_json::json!({"op": "issue", "by": 0, "asset": 1, "first": 1, "count": 1, "amount": amount}),
    ]);
    println!("| callers | 1 | 32 | 512 | 2,000 | in large requests | a statement's lines |");
    println!("|---|---|---|---|---|---|---|");
    let mut accounts = 3..;
    for &language in languages {
        let client = Driver::patient(language, &venue.manifest);
        // Java's compiler needs to warm up.
        rate(&client, CROWDS[3]).await;
        print!("| {language:?} |");
        for crowd in CROWDS {
            print_range([rate(&client, crowd).await, rate(&client, crowd).await, rate(&client, crowd).await]);
        }
        let mut large = [[0; 2]; 3];
        for (rates, account) in large.iter_mut().zip(&mut accounts) {
            *rates = large_rates(&client, account).await;
        }
        print_range(large.map(|[paying, _]| paying));
        print_range(large.map(|[_, reading]| reading));
        println!();
    }
}
