//! Measures settlement: real posters, codec, chain and audit, with 12 s slots in simulated time.
//!
//!     cargo run --release -p keelhaul-audit --example settlement

#[path = "../tests/settlement/stage/mod.rs"]
mod stage;

use std::{iter::repeat, rc::Rc, time::Instant};

use clap::Parser;
use keelhaul_audit::Audit;
use keelhaul_protocol::Role;
use keelhaul_workload::{Params, Workload};
use stage::{History, SLOT, Stage, node};

/// Measure what it takes to settle a workload
#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "close")]
    workload: String,
    /// How many transactions follow the set-up
    #[arg(long, default_value_t = 2_000_000)]
    txs: usize,
    #[arg(long, default_value_t = 3_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Transactions a second
    #[arg(long, default_value_t = 40_000)]
    rate: usize,
    /// End segments at this many canonical bytes, in place of the archives' own figure
    #[arg(long)]
    segment_bytes: Option<u64>,
}

fn main() {
    let args = Args::parse();
    let params = Params::named(&args.workload, args.accounts, args.seed);
    let workload = Workload::new(params);
    let transactions = workload.setup().chain(workload.traffic().take(args.txs)).collect();
    let history = History::new(transactions, repeat(2 * args.rate)).with_annexes_from(1);
    let mut stage = Stage::signed(args.seed, Rc::new(history), args.segment_bytes);
    let total = stage.history.transactions.len() as u64;
    let is_nearly_done =
        |stage: &Stage| stage.shared.borrow().settled.anchored.0 == total && encoded(stage) == total;
    assert!(stage.run_until(SLOT * 100_000, is_nearly_done));
    let restart_began = Instant::now();
    stage.start_archive(0);
    assert!(stage.run_until(SLOT * 100, is_nearly_done));
    let restart = restart_began.elapsed();
    assert!(stage.run_until_final());
    stage.run_for(SLOT);

    let usage = stage.usage();
    let audit_began = Instant::now();
    let chain = &mut *stage.chain();
    let mut audit = Audit::start(chain).expect("the chain can be read");
    while audit.step().expect("the chain holds").is_some() {}
    let (summary, audit_time) = (audit.summary(), audit_began.elapsed());
    assert_eq!(summary.transactions, total);

    let fill_time = SLOT * usage.entries as u32;
    let each = summary.bytes as f64 / args.txs as f64;
    println!("ledger bytes        {} in {} entries, set-up included", summary.bytes, usage.entries);
    println!("bytes a transaction {each:.3}, the set-up's bytes counted and its transactions not");
    println!("drain rate          {:.0} transactions a second", args.txs as f64 / fill_time.as_secs_f64());
    println!("slots used          {:.1}%", usage.slots_used * 100.0);
    println!("emptiest entry      {:.2}% full, the last aside", usage.fullness_min * 100.0);
    println!("slowest anchoring   {:.1?} after the seal", usage.anchoring_max);
    println!("archive's restart   {restart:.1?} of real time, at the end of the run");
    println!(
        "audit               {audit_time:.1?}, {:.1} times the fill rate",
        fill_time.div_duration_f64(audit_time)
    );
}

fn encoded(stage: &Stage) -> u64 {
    stage.world.report(node(Role::Archive, 0)).map_or(0, |report| report.metric("encoded_seq"))
}
