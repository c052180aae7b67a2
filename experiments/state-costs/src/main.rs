//! The measurements of journal/state-layout.md and journal/state-commitment.md, on `plain`.
//!
//! Each design runs in a process of its own, so that the memory is its alone:
//! `cargo run --release -p state-costs -- prefetched --txs 10000000`.

mod hashing;
mod maps;

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use keelhaul_clearing::{Account, AccountId, Shard, Transaction, View, Write, execute, json};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{PREFETCH_BATCH, Recording, State, WriteCoalescer};
use keelhaul_workload::{Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHUNK_TRANSACTIONS: usize = 4096;

#[derive(Clone, Copy, ValueEnum)]
enum Design {
    /// Plain hash maps
    Maps,
    /// One cache line an account
    Slots,
    /// Slots, fetched ahead
    Prefetched,
    /// Prefetched, and recording its writes as a resolver does
    Recorded,
    /// The commitment
    Hashing,
    /// Only writing JSON and reading it again
    Json,
}

#[derive(Parser)]
struct Args {
    design: Design,
    #[arg(long, default_value_t = 10_000_000)]
    txs: usize,
    #[command(flatten)]
    params: Params,
}

fn main() {
    let Args { design, txs, params } = Args::parse();
    let workload = Workload::new(Params { name: keelhaul_workload::Name::Plain, ..params });
    let (mut runner, mut changes) = (Runner::new(), WriteCoalescer::default());
    let genesis = State::genesis(Shard::WHOLE);
    match design {
        Design::Maps => {
            let mut maps = maps::Maps::default();
            maps.write(Write::Accounts { first: AccountId::FEES, count: 1, record: Account::default() });
            race(&workload, txs, maps, |maps, next, _| execute(next, maps, &mut runner));
        }
        Design::Slots => race(&workload, txs, genesis, |state, next, _| execute(next, state, &mut runner)),
        Design::Prefetched => race(&workload, txs, genesis, |state, next, upcoming| {
            prefetch(state, upcoming);
            execute(next, state, &mut runner)
        }),
        Design::Recorded => race(&workload, txs, genesis, |state, next, upcoming| {
            prefetch(state, upcoming);
            let outcome = execute(next, &mut Recording::new(state, |write| changes.push(write)), &mut runner);
            (outcome, upcoming.is_empty().then(|| changes.take()))
        }),
        Design::Hashing => {
            hashing::measure(workload.setup().chain(workload.traffic()), workload.setup().count() + txs)
        }
        Design::Json => transcribe(workload.traffic().take(txs).collect()),
    }
}

/// Times `step`, which is given each transaction and those that follow it in its chunk.
fn race<V: View, T>(
    workload: &Workload,
    count: usize,
    mut view: V,
    mut step: impl FnMut(&mut V, &Transaction, &[Transaction]) -> T,
) {
    workload.setup().for_each(|transaction| drop(step(&mut view, &transaction, &[])));
    println!("after the set-up: {}", resident());
    let mut traffic = workload.traffic();
    let mut run_chunk = || {
        let chunk: Vec<_> = traffic.by_ref().take(CHUNK_TRANSACTIONS).collect();
        timed(|| {
            (0..chunk.len()).for_each(|at| drop(black_box(step(&mut view, &chunk[at], &chunk[at + 1..]))))
        })
    };
    let mut times: Vec<Duration> = (0..count.div_ceil(CHUNK_TRANSACTIONS)).map(|_| run_chunk()).collect();
    // The median chunk, as other work on the machine spoils the mean.
    times.sort_unstable();
    println!("{:?} a transaction, {}", times[times.len() / 2] / CHUNK_TRANSACTIONS as u32, resident());
}

fn transcribe(transactions: Vec<Transaction>) {
    let (mut text, mut ends) = (Vec::new(), vec![0]);
    let writing = timed(|| {
        for transaction in &transactions {
            json::write(transaction, &mut text);
            ends.push(text.len());
        }
    });
    let reading =
        timed(|| ends.windows(2).all(|line| black_box(json::parse(&text[line[0]..line[1]], None)).is_ok()));
    let count = transactions.len() as u32;
    println!("{:?} to write a transaction, {:?} to read one", writing / count, reading / count);
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let start = Instant::now();
    black_box(work());
    start.elapsed()
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status
        .lines()
        .filter(|line| line.starts_with("VmRSS"))
        .flat_map(str::split_whitespace)
        .collect::<Vec<_>>()
        .join(" ")
}

/// Prefetches the next batch whenever the last one is used up.
fn prefetch(state: &State, upcoming: &[Transaction]) {
    if upcoming.len().is_multiple_of(PREFETCH_BATCH) {
        state.prefetch_for(upcoming.iter().take(PREFETCH_BATCH));
    }
}
