//! Conflicts that are re-run on the executors, with predicted reads.

use std::time::Duration;

use keelhaul_clearing::Transaction;
use keelhaul_protocol::Role;
use keelhaul_resolver::Reruns;
use keelhaul_sim_world::NetworkConditions;
use keelhaul_workload::{Params, Workload};

use crate::{rig::Rig, set_up};

/// A workload with its rule made cheap, for the test's sake.
fn venue(name: &str, reruns: Reruns, seed: u64) -> (Rig, Workload) {
    set_up(
        Rig::with(seed, 16, |settings| settings.reruns = reruns),
        Params { param: Some(100), ..Params::named(name, 2000, seed) },
    )
}

/// Sends some traffic, and gives the share of its rules' cost that fell on a resolver.
fn percent_in_place(rig: &mut Rig, traffic: impl Iterator<Item = Transaction>) -> u64 {
    let costs = |rig: &Rig| ["in_place", "validated"].map(|it| rig.total(&format!("rule_cost_{it}_total")));
    let before = costs(rig);
    rig.send(traffic, 50);
    rig.check();
    let [in_place, validated] = [0, 1].map(|kind| costs(rig)[kind] - before[kind]);
    in_place * 100 / (in_place + validated)
}

fn is_predicting(rig: &Rig) -> bool {
    rig.reports(Role::Resolver).any(|(_, report)| report.metric("predicting_reads") == 1)
}

#[test]
fn conflicts_in_separate_groups_leave_the_resolver() {
    let [serial, parallel] = [Reruns::Serial, Reruns::Parallel].map(|reruns| {
        let (mut rig, workload) = venue("storm-groups", reruns, 1);
        let mut traffic = workload.traffic();
        [2_000, 10_000].map(|count| percent_in_place(&mut rig, traffic.by_ref().take(count)))
    });
    // The 800 transactions that are out when the first conflict is seen have no predictions.
    assert!(serial[0] > 50 && parallel[0] <= 40, "at first {}% and {}% ran in place", serial[0], parallel[0]);
    assert!(
        2 * parallel[0] + 8 * parallel[1] <= 80,
        "over 8% of the first 10,000 ran in place: {parallel:?}"
    );
    assert!(serial[1] > 50 && parallel[1] < 2, "{}% and {}% ran in place", serial[1], parallel[1]);
}

#[test]
fn predictions_that_are_wrong_lost_late_or_repeated_change_no_result() {
    // How many reads went stale after predicting began.
    let stale = |name, seed| {
        let (mut rig, workload) = venue(name, Reruns::Parallel, seed);
        rig.world.set_network_conditions(NetworkConditions::LOSSY);
        rig.send(workload.traffic().take(4000), 50);
        rig.wait_for("predicting", is_predicting);
        let counts = |rig: &Rig| ["dispatched_total", "reruns_balance_total"].map(|name| rig.total(name));
        let before = counts(&rig);
        rig.check();
        assert!(counts(&rig)[0] > before[0], "{name} {seed}: no chunk went out with predictions");
        counts(&rig)[1] - before[1]
    };
    // In groups those are mostly of the chunks that were out already. In one chain nearly every prediction is wrong.
    assert!((0..32).filter(|&seed| stale("storm-groups", seed) > 0).count() >= 4);
    assert!((0..4).all(|seed| stale("storm", seed) > 0));
}

#[test]
fn futile_speculation_stops_and_starts_again_with_other_traffic() {
    let (mut rig, workload) = venue("storm", Reruns::Parallel, 2);
    rig.send(workload.traffic().take(20_000), 50);
    rig.check();
    let (dispatched, in_place) = (rig.total("dispatched_total"), rig.total("rules_unspeculated_total"));
    assert!(dispatched < in_place, "{dispatched} went out and {in_place} did not");

    let calm = Workload::new(Params { param: Some(100), ..Params::named("close", 2000, 2) });
    rig.send(calm.reset().into_iter().chain(calm.traffic().take(20_000)), 50);
    rig.check();
    assert!(rig.total("rules_unspeculated_total") - in_place < 2_000);
}

#[test]
fn without_conflicts_there_is_no_predicting() {
    let (mut rig, workload) = venue("close", Reruns::Parallel, 3);
    rig.send(workload.traffic().take(5000), 50);
    for _ in 0..200 {
        rig.world.run_for(Duration::from_millis(1));
        assert!(!is_predicting(&rig));
    }
    rig.check();
}

#[test]
fn a_rule_is_run_for_both_answers_about_a_balance_that_hovers_at_its_threshold() {
    // Doubts are raised only by a resolver for which this many transactions wait.
    let [idle, behind] = [usize::MAX, 0].map(|waiting| {
        let rig = Rig::with(2, 16, |settings| settings.parallel_transactions_min = waiting);
        let mut params = Params { issued: 5_000_000, ..Params::named("market", 30, 2) };
        // Costlier rules would have their reads predicted instead.
        params.shape.instructions = Some(12_000);
        let (mut rig, workload) = set_up(rig, params);
        rig.send(workload.traffic().take(20_000), 50);
        rig.check();
        rig.total("reruns_predicate_total")
    });
    assert!(idle > 500 && behind < idle / 2, "{behind} ran again, against {idle}");
}
