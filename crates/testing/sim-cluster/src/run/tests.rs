//! Faults that a seed reaches too seldom, dealt by hand to the same cluster and held to the same checks.

mod epochs;
mod refills;
mod rosters;
mod thief;
mod upkeep;

use keelhaul_disk::Disk;
use keelhaul_protocol::{NodeId, api::Code};
use keelhaul_store::Condition;

use super::*;

const ARCHIVES: [NodeId; 3] = [archive(0), archive(1), archive(2)];

const fn archive(index: u16) -> NodeId {
    NodeId { role: Role::Archive, index }
}

/// A venue that has traded until its archives released all that they would, and whose resolvers keep no spare blocks.
fn seasoned_venue() -> Result<Run, Violation> {
    season(Run::new(0))
}

fn season(mut run: Run) -> Result<Run, Violation> {
    let scenario = &mut run.cluster.scenario;
    scenario.topology.slot = Duration::from_millis(300);
    scenario.request_gap = Duration::from_millis(50);
    scenario.resolver.block_buffer_bytes = 0;
    scenario.gateway.backlog_budget_bytes = 1 << 30;
    run.store_faults.end(&run.cluster.store);
    run.await_health()?;
    run.pass(Duration::from_secs(6))?;
    let pruned = run.cluster.report(run.cluster.of(Role::Sequencer)[0]).metric("log_pruned_index");
    assert!(pruned > 0, "the log was never pruned");
    Ok(run)
}

/// All archives lose their disks but the last, on which every file of one kind is damaged.
fn damage_the_only_copy(kind: &str, is_one_away: bool) -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    // The backup must lack some of what the last checkpoint covers, or it could simply supply that.
    run.cluster.store.set_condition(Condition::Away);
    run.pass(Duration::from_secs(2))?;
    let disk = run.cluster.drive(archive(2)).disk.clone();
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with(kind)) {
        // The end of a state file is the registry, without which the checkpoint is not even opened.
        let size_bits = 8 * disk.filled_bytes(name);
        disk.flip_bit_in(name, if kind == "headers" { size_bits * 7 / 8 } else { size_bits / 2 });
    }
    for id in &ARCHIVES[..2] {
        run.cluster.kill(*id);
        run.cluster.drive(*id).disk.wipe();
        run.cluster.start(*id);
    }
    // New executors have none of the old roots.
    for id in run.cluster.of(Role::Executor) {
        run.cluster.kill(id);
        run.cluster.start(id);
    }
    run.cluster.store.set_condition(Condition::Healthy);
    run.cluster.world.set_paused(archive(0), is_one_away);
    run.is_trading = false;
    run.await_finality()?;
    run.cluster.world.set_paused(archive(0), false);
    run.heal()?;
    run.check()
}

fn assert_heals(kind: &str) {
    let stall = |is_one_away| Some((is_one_away, damage_the_only_copy(kind, is_one_away).err()?.to_string()));
    let stalls: Vec<_> = [false, true].into_iter().filter_map(stall).collect();
    assert!(stalls.is_empty(), "with an archive away or not: {stalls:#?}");
}

#[test]
fn settlement_resumes_when_the_only_checkpoint_is_damaged() {
    assert_heals("state");
}

#[test]
fn settlement_resumes_when_the_only_history_is_damaged() {
    assert_heals("history");
}

#[test]
fn settlement_resumes_when_the_only_headers_are_damaged() {
    assert_heals("headers");
}

#[test]
fn settlement_resumes_when_the_only_writes_are_damaged() {
    assert_heals("writes");
}

#[test]
fn a_venue_survives_the_loss_of_every_archives_disk() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.nemesis.inject(FaultKind::LostArchives, Duration::from_millis(100), &mut run.cluster);
    run.heal()?;
    run.check()
}

/// Gives these nodes' disks so much more room than they use now. Nothing may then fail for want of it.
fn cramp(run: &mut Run, nodes: &[NodeId], room_bytes: u64) {
    for &id in nodes {
        let disk = &run.cluster.drive(id).disk;
        disk.set_capacity(Some(disk.used_bytes() + room_bytes));
    }
}

fn refusals_for_room(run: &Run) -> usize {
    let answers = run.clients.record.submits.iter().map(|submit| &submit.answer);
    answers.filter(|answer| matches!(answer, Err(Failed::Error(Code::StorageFull, _)))).count()
}

fn pass_with_all_up(run: &mut Run, seconds: u64) -> Result<(), Violation> {
    for _ in 0..seconds * 100 {
        run.pass(Duration::from_millis(10))?;
        let down: Vec<_> =
            run.cluster.nodes().into_iter().filter(|&id| !run.cluster.world.is_up(id)).collect();
        assert_eq!(down, []);
    }
    Ok(())
}

#[test]
fn while_the_store_is_away_disks_brake_the_venue_and_it_goes_on_when_the_store_is_back()
-> Result<(), Violation> {
    for (role, count) in [(Role::Sequencer, 3), (Role::Archive, 3), (Role::Sequencer, 1)] {
        let mut run = seasoned_venue()?;
        let nodes = run.cluster.of(role);
        cramp(&mut run, &nodes[..count], 3 << 20);
        run.cluster.store.set_condition(Condition::Away);
        while refusals_for_room(&run) == 0 {
            assert!(run.cluster.world.now() < Duration::from_secs(600), "the disks never filled");
            pass_with_all_up(&mut run, 1)?;
        }
        pass_with_all_up(&mut run, 10)?;
        run.cluster.store.set_condition(Condition::Healthy);
        run.heal()?;
        run.check()?;
    }
    Ok(())
}

#[test]
fn one_disk_that_is_nearly_full_brakes_the_venue_only_when_it_is_needed_for_a_majority()
-> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    let sequencers = run.cluster.of(Role::Sequencer);
    let mut crowded = run.cluster.drive(sequencers[0]).disk.clone();
    crowded.set_capacity(Some(40 << 20));
    crowded.write("another program's", 0, &vec![0; 31 << 20]).unwrap();
    pass_with_all_up(&mut run, 2)?;
    assert_eq!((refusals_for_room(&run), run.cluster.unhealthy()), (0, vec![sequencers[0]]));
    let others = &sequencers[1..=sequencers.len() / 2];
    others.iter().for_each(|&id| run.cluster.world.set_paused(id, true));
    run.pass(Duration::from_secs(5))?;
    assert!(refusals_for_room(&run) > 0);
    others.iter().for_each(|&id| run.cluster.world.set_paused(id, false));
    crowded.remove("another program's").unwrap();
    run.heal()?;
    run.check()
}
