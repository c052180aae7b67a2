//! `keelhaul simulate`: the whole cluster under faults, in one process.

use std::{num::NonZeroUsize, thread, time::Instant};

use indicatif::ProgressBar;
use keelhaul_sim_cluster::{Coverage, Outcome, count, simulate_all};

/// Run the whole cluster on a simulated network, disk and clock, under faults, and check every promise
#[derive(clap::Args)]
pub struct Args {
    /// Replay this seed alone, and show its faults
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How many seeds to run
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Stop at the first that fails
    #[arg(long)]
    fail_fast: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (first, total) = args.seed.map_or((args.from, args.seeds), |seed| (seed, 1));
    let jobs = args.jobs.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (began, bar) = (Instant::now(), ProgressBar::new(total));
    let (mut coverage, mut passed, mut failed) = (Coverage::new(), 0, Vec::new());
    simulate_all(first..first.saturating_add(total), jobs, |outcome| {
        bar.inc(1);
        if args.seed.is_some() {
            bar.suspend(|| describe(&outcome));
        }
        outcome.coverage.iter().for_each(|(name, &times)| count(&mut coverage, name, times));
        let Some(failure) = outcome.failure else {
            passed += 1;
            return true;
        };
        bar.suspend(|| say!("seed {}: {failure}", outcome.seed));
        failed.push(outcome.seed);
        !args.fail_fast
    });
    bar.finish_and_clear();
    coverage.iter().for_each(|(name, times)| say!("{times:>12}  {name}"));
    say!("{passed} passed and {} failed in {:.1?}", failed.len(), began.elapsed());
    match failed.iter().min() {
        Some(seed) => anyhow::bail!("a seed failed: replay it with `keelhaul simulate --seed {seed}`"),
        None => Ok(()),
    }
}

fn describe(outcome: &Outcome) {
    say!("seed {}: {}", outcome.seed, outcome.scenario);
    outcome.incidents.iter().for_each(|incident| say!("{incident}"));
    for (id, report) in outcome.reports.iter().filter(|_| outcome.failure.is_some()) {
        let metrics: Vec<_> = report
            .metrics
            .iter()
            .map(|metric| format!("{}={}", metric.name, report.fractional_metric(&metric.name)))
            .collect();
        say!("{id}: not_ready={:?} leader={} {}", report.not_ready, report.leader, metrics.join(" "));
    }
    say!("fingerprint {:x}", outcome.fingerprint);
}
