//! The parallel engine against the serial one.

mod busy_executors;
mod cross_check;
mod decoys;
mod early_dispatch;
mod failover;
mod feature_levels;
mod forks;
mod health;
mod level_2;
mod lying_executor;
mod marks;
mod new_rules;
mod reruns;
mod returns;
mod rig;
mod strikes;

use std::time::Duration;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Status, Transaction};
use keelhaul_protocol::Role;
use keelhaul_sim_world::NetworkConditions;
use keelhaul_workload::{Params, Workload, conflict};

use crate::rig::{Rig, node};

/// A rig that has been through a workload's set-up.
fn venue(params: Params, executors: u16) -> (Rig, Workload) {
    set_up(Rig::new(params.seed, executors), params)
}

fn set_up(mut rig: Rig, params: Params) -> (Rig, Workload) {
    let workload = Workload::new(params);
    rig.send(workload.setup(), 200);
    rig.check();
    (rig, workload)
}

#[test]
fn every_workload_gives_the_serial_results_and_root_on_any_number_of_executors() {
    for (seed, name) in (1..).zip(["close", "heavy", "plain", "flat", "chain", "storm", "storm-groups"]) {
        for (executors, conditions) in [
            (1, NetworkConditions::RELIABLE),
            (4, NetworkConditions::LOSSY),
            (64, NetworkConditions::RELIABLE),
        ] {
            let (mut rig, workload) = venue(Params::named(name, 2000, seed), executors);
            rig.world.set_network_conditions(conditions);
            rig.send(workload.traffic().take(600), 40);
            rig.check();
        }
    }
}

#[test]
fn conflicts_of_every_kind_are_caught_on_any_network() {
    let mut caught = [0; 5];
    for seed in 0..18 {
        let mut rig = Rig::new(seed, [1, 4, 64][seed as usize % 3]);
        rig.world.set_network_conditions(
            [NetworkConditions::RELIABLE, NetworkConditions::LOSSY][seed as usize % 2],
        );
        let transactions = conflict::random(seed, 4000);
        rig.send(transactions[..300].to_vec(), 50);
        rig.check();
        rig.send(transactions[300..].to_vec(), 25);
        rig.check();
        let names =
            ["traces_validated", "reruns_arguments", "reruns_balance", "reruns_predicate", "reruns_record"];
        caught.iter_mut().zip(names).for_each(|(count, name)| *count += rig.total(&format!("{name}_total")));
    }
    assert!(caught.iter().all(|&count| count > 0), "some path was never taken: {caught:?}");
}

#[test]
fn all_64_executors_run_rules_and_read_from_each_other() {
    let (mut rig, workload) = venue(Params::named("close", 5000, 1), 64);
    rig.send(workload.traffic().take(5000), 40);
    rig.check();
    for (id, report) in rig.reports(Role::Executor) {
        assert!(
            report.metric("rule_cost_total") > 0 && report.metric("remote_reads_total") > 0,
            "{id} idled"
        );
    }
    assert_eq!(rig.total("rules_unspeculated_total"), 0);
}

#[test]
fn a_market_maker_that_is_nearly_empty_causes_no_rerun() {
    let params = Params { house_holding: 2_000_000, ..Params::named("close", 2000, 3) };
    let (mut rig, workload) = venue(params, 8);
    let names_maker =
        |it: &Transaction| it.movements().iter().any(|it| it.accounts().any(|id| id == AccountId(1)));
    rig.send(workload.traffic().filter(names_maker).take(2000), 40);
    let outcomes = rig.check();
    let count = |status| outcomes.iter().rev().take(2000).filter(|outcome| outcome.status == status).count();
    assert!(
        count(Status::Ok) > 200 && count(Status::InsufficientFunds) > 200,
        "the order must decide who is paid"
    );
    assert_eq!((rig.reruns(), rig.total("rules_unspeculated_total")), (0, 0));
}

#[test]
fn a_chain_of_sweeps_under_a_rule_takes_no_round_trip_for_each_link() {
    const LINKS: u32 = 500;
    let (mut rig, _) = venue(Params::named("close", 2000, 4), 16);
    let link = |from| {
        let sweep = Movement::Sweep {
            from: AccountId(from),
            to: AccountId(from + 1),
            asset: AssetId(2),
            keep: Amount(0),
        };
        Transaction { by: BrokerId::VENUE, operation: Operation::Move(sweep) }
    };
    let bond = Operation::Issue { asset: AssetId(2), first: AccountId(3), count: LINKS, amount: Amount(7) };
    rig.send([Transaction { by: BrokerId::VENUE, operation: bond }], 1);
    rig.check();
    let began = rig.world.now();
    rig.send((3..3 + LINKS).map(link), 500);
    rig.wait_for_answers();
    // On the simulated clock, where a round trip is exactly 2 ms.
    assert!(rig.world.now() - began < Duration::from_millis(2) * LINKS / 5);
    rig.check();
    assert!(rig.reruns() > 0 && rig.total("executions_total") <= 2 * rig.total("transactions_total"));
}

#[test]
fn a_shard_that_loses_every_copy_is_taken_over_and_every_root_is_still_made() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 5), 16);
    rig.send(workload.traffic().take(4000), 20);
    rig.world.run_for(Duration::from_millis(30));
    [3, 11].into_iter().for_each(|index| rig.world.kill(node(Role::Executor, index)));
    rig.check();
    assert_eq!(rig.reports(Role::Executor).filter(|(_, report)| report.metric("shard") == 3).count(), 1);
}

#[test]
fn results_come_with_every_executor_paused() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 6), 4);
    (0..4).for_each(|index| rig.world.set_paused(node(Role::Executor, index), true));
    rig.send(workload.traffic().take(1000), 20);
    rig.wait_for_answers();
    (0..4).for_each(|index| rig.world.set_paused(node(Role::Executor, index), false));
    rig.check();
}

#[test]
fn either_resolver_carries_on_alone_in_mid_stream() {
    for seed in 0..8 {
        let mut rig = Rig::new(seed, 4);
        rig.world.set_network_conditions(
            [NetworkConditions::RELIABLE, NetworkConditions::LOSSY][seed as usize % 2],
        );
        for part in conflict::random(seed, 12_000).chunks(3000) {
            rig.wait_for("both resolvers", |rig| {
                rig.reports(Role::Resolver).all(|(_, report)| report.is_ready())
            });
            // The one that sends the chunks, if any has been sent.
            let leader = rig.reports(Role::Resolver).find(|(_, report)| report.leader);
            let victim = leader.map_or(node(Role::Resolver, 0), |(id, _)| id);
            rig.send(part.to_vec(), 100);
            rig.world.run_for(Duration::from_millis(8 + seed));
            rig.world.set_paused(victim, true);
            rig.wait_for_answers();
            match seed % 4 {
                0 | 1 => rig.world.set_paused(victim, false),
                _ => rig.start(victim),
            }
        }
        rig.check();
    }
}

#[test]
fn blocks_that_every_archive_lost_are_made_again() {
    let mut rig = Rig::new(9, 4);
    rig.send(conflict::random(9, 3000), 50);
    rig.check();
    (0..3).for_each(|index| rig.start(node(Role::Archive, index)));
    rig.send(conflict::random(10, 500), 50);
    rig.check();
}

#[test]
fn a_resolver_that_is_left_alone_behind_the_pruned_log_catches_up_from_the_archives() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 7), 2);
    let (absent, other) = (node(Role::Resolver, 1), node(Role::Resolver, 0));
    let all = Role::ALL.into_iter().flat_map(|role| (0..3).map(move |index| node(role, index)));
    all.for_each(|id| rig.world.cut(id, absent));
    rig.send(workload.traffic().take(2000), 20);
    rig.check();
    rig.prune_log();
    rig.world.kill(other);
    rig.world.heal();
    rig.send(workload.traffic().take(100), 20);
    rig.check();
}

#[test]
fn chunks_grow_once_the_executors_are_busy() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 4);
    let mut mean_chunk = |count, bundle, gap_ms| {
        let counts = |rig: &Rig| ["dispatched_total", "chunks_total"].map(|name| rig.total(name));
        let before = counts(&rig);
        for transactions in workload.traffic().take(count).collect::<Vec<_>>().chunks(bundle) {
            rig.send(transactions.to_vec(), bundle);
            rig.world.run_for(Duration::from_millis(gap_ms));
        }
        rig.check();
        (counts(&rig)[0] - before[0]) / (counts(&rig)[1] - before[1])
    };
    let (idle, busy) = (mean_chunk(200, 4, 20), mean_chunk(4000, 500, 0));
    assert!(idle <= 2 && busy > 20, "{idle} and {busy} transactions in a chunk");
}

#[test]
fn a_late_chunk_is_not_sent_again_while_no_executor_is_idle() {
    let rig = Rig::with(2, 4, |settings| settings.chunk_cost_max = 500_000);
    let (mut rig, workload) = set_up(rig, Params::named("close", 2000, 2));
    rig.send(workload.traffic().take(8000), 500);
    rig.wait_for("a queue", |rig| rig.total("traces_validated_total") > 200);
    rig.world.set_paused(node(Role::Executor, 0), true);
    rig.world.run_for(Duration::from_millis(25));
    rig.world.set_paused(node(Role::Executor, 0), false);
    rig.check();
    assert_eq!(rig.total("chunks_hedged_total") + rig.total("chunks_abandoned_total"), 0);
}

#[test]
fn a_resolver_sends_nothing_while_the_others_claims_keep_coming() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 16);
    let (follower, mut sent) = (node(Role::Resolver, 1), 0);
    for (turn, bundle) in workload.traffic().take(2000).collect::<Vec<_>>().chunks(10).enumerate() {
        if turn == 50 {
            // The chunks that go to these executors are gaps to the follower.
            (0..8).for_each(|index| rig.world.cut(node(Role::Executor, 2 * index), follower));
            sent = rig.metric(follower, "chunks_total");
        }
        rig.send(bundle.to_vec(), 10);
        rig.world.run_for(Duration::from_millis(1));
    }
    assert_eq!(rig.metric(follower, "chunks_total"), sent);
    rig.check();
}

#[test]
fn a_resolver_that_has_just_taken_the_lead_sends_only_small_chunks() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 4);
    rig.send(workload.traffic().take(2000), 500);
    rig.wait_for("every executor to have its fill", |rig| rig.total("chunks_total") >= 8);
    assert_eq!(2 * rig.total("dispatched_total"), rig.total("chunks_total"), "each goes to two executors");
    rig.check();
}
