//! `keelhaul one-core`: the baseline that the cluster's rates are compared with.

use std::time::{Duration, Instant};

use keelhaul_clearing::{Shard, Status, execute};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{PREFETCH_BATCH, State};
use keelhaul_workload::{Name, Params, Workload};

/// Transactions generated at a time, with the clock stopped. More would count towards the memory.
const CHUNK_TRANSACTIONS: usize = 65_536;

/// Measure the fastest one-at-a-time execution: in memory, with no parsing and no hashing
#[derive(clap::Args)]
pub struct Args {
    /// Which workload
    #[arg(long)]
    workload: Name,
    /// How many transactions to time, after the set-up
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    txs: u64,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    params: Params,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let params = Params { name: args.workload, ..args.params };
    params.check()?;
    let workload = Workload::new(params);
    let (mut state, mut runner) = (State::genesis(Shard::WHOLE), Runner::new());
    for transaction in workload.setup() {
        execute(&transaction, &mut state, &mut runner);
    }

    let mut traffic = workload.traffic().take(args.txs.try_into()?).peekable();
    let (mut chunk, mut elapsed, mut succeeded) = (Vec::new(), Duration::ZERO, 0);
    while traffic.peek().is_some() {
        chunk.clear();
        chunk.extend(traffic.by_ref().take(CHUNK_TRANSACTIONS));
        let start = Instant::now();
        for batch in chunk.chunks(PREFETCH_BATCH) {
            state.prefetch_for(batch);
            let outcomes = batch.iter().map(|transaction| execute(transaction, &mut state, &mut runner));
            succeeded += outcomes.filter(|outcome| outcome.status == Status::Ok).count() as u64;
        }
        elapsed += start.elapsed();
    }

    let (transactions, seconds, memory_bytes) = (args.txs, elapsed.as_secs_f64(), peak_memory_bytes());
    let rate = (transactions as f64 / seconds).round() as u64;
    if args.json {
        let report = serde_json::json!({
            "rate": rate, "transactions": transactions, "ok": succeeded, "seconds": seconds, "peak_memory_bytes": memory_bytes,
        });
        say!("{report}");
    } else {
        say!("{rate} transactions/s: {transactions} in {seconds:.2} s, of which {succeeded} ok");
        memory_bytes
            .inspect(|bytes| say!("{} MiB of memory at the peak, the generator's included", bytes >> 20));
    }
    Ok(())
}

/// The most that this process has had resident, where the system says.
fn peak_memory_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes << 10)
}
