//! A resolver on duty that is alive, but of little use.

use std::time::Duration;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Transaction};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_workload::Params;

use crate::{
    rig::{Rig, node},
    venue,
};

/// The resolver on duty, and the other.
fn resolvers(rig: &mut Rig) -> (NodeId, NodeId) {
    rig.wait_for("both resolvers", |rig| rig.reports(Role::Resolver).all(|(_, report)| report.ready));
    rig.wait_for("one on duty", |rig| rig.reports(Role::Resolver).filter(|(_, it)| it.leader).count() == 1);
    let (on_duty, _) = rig.reports(Role::Resolver).find(|(_, report)| report.leader).unwrap();
    (on_duty, node(Role::Resolver, 1 - on_duty.index))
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
