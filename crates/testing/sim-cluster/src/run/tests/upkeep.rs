//! What an honest venue meets in its daily life, none of which may stop it for good: nodes that are added, disks that
//! fill, and gateways that restart while no poster is up.

use keelhaul_clearing::{BrokerId, Operation, RuleId, Transaction};
use keelhaul_gateway::Submission;
use keelhaul_protocol::{Message, settlement::SettlementProgress};
use keelhaul_rules::Module;
use keelhaul_sim_world::Delivery;

use super::*;
use crate::cluster::venue_key;

/// Adds a node under a new name while the venue runs, and takes the others of its role away.
fn replace_role(run: &mut Run, role: Role) -> Result<NodeId, Violation> {
    let (old, new) = (run.cluster.of(role), NodeId { role, index: 9 });
    let nodes = &mut run.cluster.scenario.topology.nodes;
    nodes.retain(|node| node.role != role);
    nodes.push(new);
    nodes.sort_unstable();
    run.cluster.world.reconfigure(&run.cluster.scenario.topology);
    old.into_iter().for_each(|id| run.cluster.kill(id));
    run.cluster.start(new);
    run.await_health().map(|()| new)
}

fn settlement(run: &mut Run) -> Result<Option<SettlementProgress>, Violation> {
    Ok(run.cluster.call_and_wait(Call::Overview)?.unwrap_overview().settled)
}

/// Adds 64 KB to both the log and the state, and says whether that was taken.
fn install_ballast(run: &mut Run, rule: u32) -> bool {
    const RULE: &[u8] =
        b"\0asm\x01\0\0\0\x01\x0c\x01\x60\x07\x7e\x7e\x7e\x7e\x7e\x7e\x7e\x01\x7e\x03\x02\x01\0\
        \x07\x09\x01\x05check\0\0\x0a\x06\x01\x04\0\x42\0\x0b";
    const PADDING: &[u8] = b"\0\x80\xf8\x03\x01x";
    let module = Box::new(Module::new([RULE, PADDING, &[0; 64_510]].concat().into()));
    let operation = Operation::InstallRule { rule: RuleId(1_000 + rule), module };
    let transactions = [&Transaction { by: BrokerId::VENUE, operation }].into_iter().collect();
    let submission = Submission {
        broker: BrokerId::VENUE,
        key: venue_key(),
        reference: None,
        transactions,
        wants_legs: false,
    };
    run.cluster.call_and_wait(Call::Submit(submission)).is_ok()
}

fn await_room(run: &mut Run, rule: u32) -> Result<(), Violation> {
    run.wait(|run| (!install_ballast(run, rule)).then(|| format!("rule {rule} is not taken")))
}

#[test]
fn a_gateway_that_is_added_hears_the_posters_and_brakes_for_full_disks() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    replace_role(&mut run, Role::Gateway)?;
    run.pass(Duration::from_secs(2))?;
    // Only a poster knows this.
    assert!(settlement(&mut run)?.is_some_and(|settled| settled.drain_bytes_per_second > 0));
    for id in run.cluster.of(Role::Sequencer) {
        let mut disk = run.cluster.drive(id).disk.clone();
        disk.set_capacity(Some(40 << 20));
        disk.write("another program's", 0, &vec![0; 31 << 20]).unwrap();
    }
    pass_with_all_up(&mut run, 2)?;
    assert!(refusals_for_room(&run) > 0);
    Ok(())
}

#[test]
fn a_resolver_that_is_added_hears_the_executors() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.cluster.scenario.resolver.speculation_cost_min = 0;
    let resolver = replace_role(&mut run, Role::Resolver)?;
    run.wait(|run| {
        (run.cluster.report(resolver).metric("traces_validated_total") == 0).then(|| "no trace comes".into())
    })?;
    run.heal()?;
    run.check()
}

#[test]
fn disks_that_fill_without_any_brake_are_pruned_when_the_store_is_back() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.is_trading = false;
    let is_warning = |message: &Message| matches!(message, Message::Room(_));
    run.cluster.world.set_filter(move |_, to, message| {
        if to.role == Role::Gateway && is_warning(message) { Delivery::Drop } else { Delivery::Pass }
    });
    let sequencers = run.cluster.of(Role::Sequencer);
    cramp(&mut run, &sequencers, 32 << 20);
    run.cluster.store.set_condition(Condition::Away);
    let disk = run.cluster.drive(sequencers[0]).disk.clone();
    while install_ballast(&mut run, 0) || disk.space().unwrap().free_bytes > 2 << 20 {
        assert!(run.cluster.world.now() < Duration::from_secs(600), "the disks never filled");
        run.pass(Duration::from_millis(20))?;
    }
    run.pass(Duration::from_secs(2))?;
    // A real node would wait in a write that finds no room, and never come to prune.
    assert!(disk.space().unwrap().free_bytes > 256 << 10);
    run.cluster.store.set_condition(Condition::Healthy);
    await_room(&mut run, 0)?;
    run.await_health()
}

#[test]
fn a_log_that_fills_its_disks_is_pruned_though_the_state_is_too_large_for_a_checkpoint_to_be_due()
-> Result<(), Violation> {
    let mut run = Run::new(0);
    let scenario = &mut run.cluster.scenario;
    scenario.topology.slot = Duration::from_millis(300);
    (scenario.archive.segment_batches, scenario.gateway.backlog_budget_bytes) = (u64::MAX, 1 << 30);
    (scenario.sequencer.segment_bytes, run.is_trading) = (256 << 10, false);
    run.store_faults.end(&run.cluster.store);
    run.await_health()?;
    let sequencers = run.cluster.of(Role::Sequencer);
    cramp(&mut run, &sequencers, 4 << 20);
    for rule in 0..200 {
        await_room(&mut run, rule)?;
        run.pass(Duration::from_millis(50))?;
    }
    Ok(())
}

fn restart_gateways_without(run: &mut Run, roles: &[Role]) -> Result<(), Violation> {
    let absent: Vec<_> = roles.iter().flat_map(|&role| run.cluster.of(role)).collect();
    run.nemesis.keep_down(&absent, &mut run.cluster);
    run.pass(Duration::from_secs(1))?;
    run.cluster.of(Role::Gateway).into_iter().for_each(|id| run.cluster.kill(id));
    run.await_service()
}

#[test]
fn gateways_that_restart_while_no_poster_is_up_serve_and_know_what_is_final() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    let finalized = settlement(&mut run)?.unwrap().finalized;
    restart_gateways_without(&mut run, &[Role::Poster])?;
    assert!(finalized > Seq(0) && settlement(&mut run)?.is_some_and(|now| now.finalized >= finalized));
    Ok(())
}

#[test]
fn a_gateway_that_has_never_heard_of_the_ledger_does_not_say_that_nothing_is_final() -> Result<(), Violation>
{
    let mut run = seasoned_venue()?;
    restart_gateways_without(&mut run, &[Role::Poster, Role::Ledger])?;
    assert_eq!(settlement(&mut run)?, None);
    Ok(())
}
