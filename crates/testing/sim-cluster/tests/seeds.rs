//! A few hundred seeds keep every promise, reach what they are meant to reach, and can be replayed.

use std::{num::NonZeroUsize, thread};

use keelhaul_history_checker::FaultKind;
use keelhaul_protocol::Role;
use keelhaul_sim_cluster::{
    Coverage, FIRST_CLERK_SEED, FIRST_DEFAULTS_SEED, FIRST_LEVEL_2_SEED, FIRST_MIRROR_SEED, FIRST_MIXED_SEED,
    FIRST_STRIKE_SEED, FIRST_STRUCK_CLERK_SEED, LEVEL_4_OFFSET, Mistake, count, simulate, simulate_all,
};

const SEEDS: u64 = 200;

#[test]
fn every_promise_holds_through_every_kind_of_fault() {
    let jobs = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut coverage, mut failures) = (Coverage::new(), Vec::new());
    simulate_all(0..SEEDS, jobs, |outcome| {
        outcome.coverage.iter().for_each(|(name, &times)| count(&mut coverage, name, times));
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");

    // A run that never got so far would pass as well.
    let errors = ["already_applied", "out_of_order", "outcome_unknown", "overloaded"].into_iter().chain([
        "expired",
        "id_conflict",
        "malformed",
        "settlement_backlog",
        "silence",
        "stream_conflict",
        "unavailable",
    ]);
    errors.for_each(|error| count(&mut coverage, format_args!("submit failed: {error}"), 0));
    FaultKind::ALL
        .iter()
        .filter(|&&kind| kind != FaultKind::Disaster)
        .for_each(|kind| count(&mut coverage, format_args!("fault: {kind}"), 0));
    Mistake::ALL.iter().for_each(|mistake| count(&mut coverage, format_args!("mistake: {mistake:?}"), 0));
    coverage.retain(|_, times| *times == 0);
    assert!(coverage.is_empty(), "these never happened: {:?}", coverage.keys());
}

#[test]
fn every_promise_holds_at_feature_level_2() {
    let (jobs, mut failures) = (thread::available_parallelism().map_or(1, NonZeroUsize::get), Vec::new());
    simulate_all(FIRST_LEVEL_2_SEED..FIRST_LEVEL_2_SEED + SEEDS / 5, jobs, |outcome| {
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");
}

#[test]
fn every_promise_holds_at_feature_level_4_alone_with_clerks_and_with_strikes() {
    for (first, count) in [(FIRST_LEVEL_2_SEED, 8), (FIRST_CLERK_SEED, 12), (FIRST_STRUCK_CLERK_SEED, 4)] {
        assert_all_pass(first + LEVEL_4_OFFSET..first + LEVEL_4_OFFSET + count);
    }
}

#[test]
fn clerks_keep_every_promise_and_leave_nothing_undone() {
    let (jobs, mut failures) = (thread::available_parallelism().map_or(1, NonZeroUsize::get), Vec::new());
    let mut totals =
        ["clerk_settled_total", "clerk_holders_total", "clerk_orders_total"].map(|name| (name, 0));
    simulate_all(FIRST_CLERK_SEED..FIRST_CLERK_SEED + SEEDS / 10, jobs, |outcome| {
        for (name, total) in &mut totals {
            *total += outcome
                .reports
                .iter()
                .filter(|(id, _)| id.role == Role::Clerk)
                .map(|(_, report)| report.metric(name))
                .sum::<u64>();
        }
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");
    assert!(totals.iter().all(|&(_, total)| total > 0), "{totals:?}");
    assert_eq!(simulate(FIRST_CLERK_SEED), simulate(FIRST_CLERK_SEED));
}

#[test]
fn every_promise_holds_with_mirrors() {
    let jobs = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut coverage, mut failures) = (Coverage::new(), Vec::new());
    simulate_all(FIRST_MIRROR_SEED..FIRST_MIRROR_SEED + 16, jobs, |outcome| {
        outcome.coverage.iter().for_each(|(name, &times)| count(&mut coverage, name, times));
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");
    for kind in ["certificates: overflow", "certificates: never", "bodies after a certificate"] {
        assert!(coverage[&format!("chains with {kind}")] > 0, "there were no chains with {kind}");
    }
}

#[test]
fn every_promise_holds_while_requests_are_struck() {
    let (jobs, mut failures) = (thread::available_parallelism().map_or(1, NonZeroUsize::get), Vec::new());
    let mut coverage = Coverage::new();
    simulate_all(FIRST_STRIKE_SEED..FIRST_STRIKE_SEED + SEEDS / 8, jobs, |outcome| {
        outcome.coverage.iter().for_each(|(name, &times)| count(&mut coverage, name, times));
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");
    assert!(coverage["requests struck"] > 100 && coverage["faults during objections"] > 25, "{coverage:?}");
}

#[test]
fn clerks_leave_nothing_undone_though_a_rule_is_suspended() {
    assert_passes(FIRST_STRUCK_CLERK_SEED + 1);
}

#[test]
fn clerks_leave_nothing_undone_after_requests_are_struck() {
    assert_passes(FIRST_STRUCK_CLERK_SEED + 3);
}

#[test]
fn every_promise_holds_and_the_venue_comes_to_rest_when_all_mechanisms_meet() {
    let coverage = assert_all_pass(FIRST_MIXED_SEED..FIRST_MIXED_SEED + 24);
    let resizings = ["logs resized to 3", "logs resized to 5"];
    let others = [
        "requests struck",
        "ends of logs damaged",
        "refusals to resume beside a damaged end",
        "chains with certificates: overflow",
    ];
    for name in resizings.into_iter().chain(others) {
        assert!(coverage.get(name) > Some(&0), "there were no {name}");
    }
}

#[test]
fn every_promise_holds_and_the_venue_comes_to_rest_with_the_default_settings() {
    assert_all_pass(FIRST_DEFAULTS_SEED..FIRST_DEFAULTS_SEED + 4);
}

fn assert_all_pass(seeds: std::ops::Range<u64>) -> Coverage {
    let (mut coverage, mut failures) = (Coverage::new(), Vec::new());
    simulate_all(seeds, thread::available_parallelism().map_or(1, NonZeroUsize::get), |outcome| {
        outcome.coverage.iter().for_each(|(name, &times)| count(&mut coverage, name, times));
        failures.extend(outcome.failure.map(|failure| format!("seed {}: {failure}", outcome.seed)));
        true
    });
    assert!(failures.is_empty(), "replay with `keelhaul simulate --seed`: {failures:#?}");
    coverage
}

fn assert_passes(seed: u64) {
    assert_eq!(simulate(seed).failure.map(|failure| failure.to_string()), None, "seed {seed}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    simulate_all(SEEDS..SEEDS + 8, 4, |outcome| {
        assert_eq!(outcome, simulate(outcome.seed));
        true
    });
    assert_ne!(simulate(SEEDS).fingerprint, simulate(SEEDS + 1).fingerprint);
}

/// The first three left a gap in an executor's roots, and the last left only a damaged checkpoint.
#[test]
fn settlement_resumes_on_the_seeds_where_it_once_stalled() {
    for seed in [1_003_341, 1_010_002, 1_094_042, 1_019_687] {
        assert_eq!(simulate(seed).failure.map(|failure| failure.to_string()), None, "seed {seed}");
    }
}

/// Its backup has over 2,000 pieces, so that two checks of it take more than a minute.
#[test]
fn a_large_backup_is_checked_at_its_pace() {
    assert_eq!(simulate(2_000_689).failure.map(|failure| failure.to_string()), None);
}

/// The bug is open, but this seed no longer leads to it. tests/known-bugs has a damaged log's case.
#[test]
fn the_seed_that_lost_requests_beside_a_damaged_log_passes() {
    assert_eq!(simulate(2_081_000_904).failure.map(|failure| failure.to_string()), None);
}

/// It no longer leads to that race, which has a test of its own in the archive's `backup::salvage`.
#[test]
fn the_seed_on_which_recover_refused_a_whole_backup_passes() {
    assert_eq!(simulate(81_000_959).failure.map(|failure| failure.to_string()), None);
}
