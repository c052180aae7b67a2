//! A resolver on duty that is alive, but of little use.

use std::time::Duration;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Transaction};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_sim_world::Delivery;
use keelhaul_workload::{Params, Workload};

use crate::{
    rig::{Rig, node},
    venue,
};

/// The resolver on duty, and the other.
fn resolvers(rig: &mut Rig) -> (NodeId, NodeId) {
    rig.wait_for("both resolvers", |rig| rig.reports(Role::Resolver).all(|(_, report)| report.is_ready()));
    rig.wait_for("one on failover", |rig| {
        rig.reports(Role::Resolver).filter(|(_, it)| it.leader).count() == 1
    });
    let (on_duty, _) = rig.reports(Role::Resolver).find(|(_, report)| report.leader).unwrap();
    (on_duty, node(Role::Resolver, 1 - on_duty.index))
}

/// Sends a small bundle every 10 ms.
fn trade(rig: &mut Rig, workload: &Workload, period_ms: usize) {
    for transaction in workload.traffic().take(period_ms / 10) {
        rig.send([transaction], 1);
        rig.world.run_for(Duration::from_millis(10));
    }
}

/// Delays the links that `is_slow` picks by more and more, so that nobody is ever silent for long.
fn creep(rig: &mut Rig, workload: &Workload, is_slow: impl Fn(NodeId, NodeId) -> bool + Copy + 'static) {
    for delay in (20..=100).step_by(20).map(Duration::from_millis) {
        rig.world.set_filter(
            move |from, to, _| if is_slow(from, to) { Delivery::Delay(delay) } else { Delivery::Pass },
        );
        trade(rig, workload, 100);
    }
}

/// Slows a new venue in some way, given who is on duty and who is not, and counts the takeovers that follow.
fn takeovers_after(fault: impl Fn(&mut Rig, &Workload, NodeId, NodeId)) -> u64 {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 2), 2);
    // So that the spare can always copy from the one on duty.
    rig.shelf_bytes = 32 << 20;
    (0..2).for_each(|index| rig.start(node(Role::Resolver, index)));
    let (on_duty, other) = resolvers(&mut rig);
    let before = rig.total("takeovers_total");
    fault(&mut rig, &workload, on_duty, other);
    trade(&mut rig, &workload, 6_000);
    rig.check();
    rig.total("takeovers_total") - before
}

const SLOW_TURN: Option<Duration> = Some(Duration::from_millis(20));

#[test]
fn one_whose_messages_are_late_either_way_is_relieved() {
    assert_eq!(
        takeovers_after(|rig, workload, slow, _| creep(rig, workload, move |from, _| from == slow)),
        1
    );
    assert_eq!(takeovers_after(|rig, workload, slow, _| creep(rig, workload, move |_, to| to == slow)), 1);
}

#[test]
fn one_that_is_short_of_a_core_is_relieved() {
    assert_eq!(takeovers_after(|rig, _, slow, _| rig.world.set_slow(slow, SLOW_TURN)), 1);
}

#[test]
fn a_spare_that_is_the_slow_one_stays_put() {
    assert_eq!(
        takeovers_after(|rig, workload, _, slow| creep(rig, workload, move |from, _| from == slow)),
        0
    );
    assert_eq!(takeovers_after(|rig, workload, _, slow| creep(rig, workload, move |_, to| to == slow)), 0);
    assert_eq!(takeovers_after(|rig, _, _, slow| rig.world.set_slow(slow, SLOW_TURN)), 0);
}

#[test]
fn a_spare_that_is_no_better_stays_put() {
    let between = |from: NodeId, to: NodeId| from.role == Role::Resolver && to.role == Role::Resolver;
    assert_eq!(takeovers_after(|rig, workload, _, _| creep(rig, workload, between)), 0);
    let starve = |rig: &mut Rig, both: [NodeId; 2]| both.map(|id| rig.world.set_slow(id, SLOW_TURN));
    assert_eq!(takeovers_after(|rig, _, on_duty, other| _ = starve(rig, [on_duty, other])), 0);
}

#[test]
fn takeovers_grow_rare_when_whoever_is_on_duty_is_slow() {
    let takeovers = takeovers_after(|rig, workload, _, _| {
        for _ in 0..200 {
            for (id, report) in rig.reports(Role::Resolver).collect::<Vec<_>>() {
                rig.world.set_slow(id, SLOW_TURN.filter(|_| report.leader));
            }
            trade(rig, workload, 100);
        }
    });
    assert!((2..=9).contains(&takeovers), "{takeovers}");
}

#[test]
fn one_that_the_executors_cannot_hear_is_relieved() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 4);
    let (on_duty, other) = resolvers(&mut rig);
    (0..4).for_each(|index| rig.world.cut(on_duty, node(Role::Executor, index)));
    for part in workload.traffic().take(3000).collect::<Vec<_>>().chunks(50) {
        rig.send(part.to_vec(), 25);
        rig.world.run_for(Duration::from_millis(50));
    }
    rig.check();
    assert_eq!(resolvers(&mut rig), (other, on_duty));
}

#[test]
fn answers_come_though_it_neither_reaches_the_gateway_nor_hears_the_other() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 2), 2);
    rig.shelf_bytes = 32 << 20;
    (0..2).for_each(|index| rig.start(node(Role::Resolver, index)));
    let (on_duty, other) = resolvers(&mut rig);
    rig.world.cut(on_duty, node(Role::Gateway, 0));
    rig.world.cut(other, on_duty);
    rig.send(workload.traffic().take(500), 20);
    rig.check();
}

#[test]
fn one_that_is_far_behind_copies_from_the_archives_what_it_could_execute() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 2);
    let (on_duty, other) = resolvers(&mut rig);
    let executed = |rig: &Rig| rig.world.report(other).unwrap().metric("transactions_total");
    let before = executed(&rig);
    // It follows the log and hears the archives, but gets no block.
    rig.world.cut(other, on_duty);
    (0..3).for_each(|index| rig.world.cut(other, node(Role::Archive, index)));
    rig.send(workload.traffic().take(6000), 5);
    rig.check();
    rig.world.kill(on_duty);
    rig.world.set_paused(other, true);
    rig.world.run_for(Duration::from_millis(200));
    rig.world.heal();
    rig.world.set_paused(other, false);
    rig.send(workload.traffic().take(5), 5);
    rig.check();
    assert!(executed(&rig) - before < 3000);
}

#[test]
fn one_that_stands_down_in_the_middle_of_an_entry_takes_the_rest_from_the_others_block() {
    let (mut rig, workload) = venue(Params::named("close", 2000, 2), 2);
    let (on_duty, other) = resolvers(&mut rig);
    let metric = |rig: &Rig, name| rig.world.report(on_duty).unwrap().metric(name);
    let before = metric(&rig, "transactions_total");
    // A credit is the one write that must not be applied twice.
    let (idle, asset) = (AccountId(5000), AssetId(1));
    let open = Operation::OpenAccounts { first: idle, count: 1, broker: BrokerId(1), class: 0 };
    let credit = Operation::Issue { asset, first: idle, count: 1, amount: Amount(7) };
    let by_venue = |operation| Transaction { by: BrokerId::VENUE, operation };
    rig.send([open, credit].map(by_venue).into_iter().chain(workload.traffic().take(3998)), 4000);
    rig.wait_for("a beginning", |rig| metric(rig, "transactions_total") > before + 100);
    rig.world.set_paused(on_duty, true);
    rig.wait_for_answers();
    rig.world.set_paused(on_duty, false);
    rig.check();
    assert!(metric(&rig, "transactions_total") < before + 4000);
    // Back on duty, it shows that its state is right.
    rig.world.kill(other);
    let sweep = Movement::Sweep { from: idle, to: AccountId(4), asset, keep: Amount(0) };
    rig.send([by_venue(Operation::Move(sweep))], 1);
    rig.check();
}
