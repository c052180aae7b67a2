//! Conflicts that are re-run on the executors, with predicted reads.

use std::time::Duration;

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

/// The share of the rules' cost that fell on a resolver.
fn percent_in_place(rig: &Rig) -> u64 {
    let in_place = rig.total("rule_cost_in_place_total");
    in_place * 100 / (in_place + rig.total("rule_cost_validated_total"))
}

fn is_predicting(rig: &Rig) -> bool {
    rig.reports(Role::Resolver).any(|(_, report)| report.metric("predicting_reads") == 1)
}

#[test]
fn conflicts_in_separate_groups_leave_the_resolver() {
    let [serial, parallel] = [Reruns::Serial, Reruns::Parallel].map(|reruns| {
        let (mut rig, workload) = venue("storm-groups", reruns, 1);
        rig.send(workload.traffic().take(10_000), 50);
        rig.check();
        percent_in_place(&rig)
    });
    assert!(serial > 50 && parallel < 5, "{serial}% and {parallel}% ran in place");
}

#[test]
fn repairs_that_are_lost_late_or_repeated_change_no_result() {
    let repairs = |name, seed| {
        let (mut rig, workload) = venue(name, Reruns::Parallel, seed);
        rig.world.set_network_conditions(NetworkConditions::LOSSY);
        rig.send(workload.traffic().take(4000), 50);
        rig.check();
        rig.total("repairs_total")
    };
    // In groups the read predictor is wrong in about one run of three, and in one chain it always is.
    let with_repairs = (0..32).filter(|&seed| repairs("storm-groups", seed) > 0);
    assert_eq!(with_repairs.take(4).count(), 4, "too few runs in groups had a repair");
    assert!((0..4).all(|seed| repairs("storm", seed) > 0));
}

#[test]
fn predicting_is_given_up_where_every_rule_depends_on_the_verdict_before() {
    let (mut rig, workload) = venue("storm", Reruns::Parallel, 2);
    rig.send(workload.traffic().take(20_000), 50);
    rig.wait_for("predicting", is_predicting);
    rig.wait_for("its end", |rig| !is_predicting(rig));
    assert!(rig.total("transactions_total") < 20_000, "it was given up, and did not just lapse");
    rig.check();
    assert!(rig.total("repaired_total") <= 3 * rig.total("dispatched_total"));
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
