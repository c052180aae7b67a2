//! Trading while every archive waits for a refill, for longer than the resolvers have room for blocks.

use std::ops::Range;

use keelhaul_store::{Call as StoreCall, Fault};

use super::*;

const BUFFER_BYTES: usize = 96 << 10;

/// Empties every archive, and keeps the store away. The backup may lack more blocks than the resolvers have kept.
fn empty_the_archives(seed: u64, has_gap: bool) -> Result<Run, Violation> {
    let mut run = prune_the_log(Run::new(seed))?;
    if !has_gap {
        run.is_trading = false;
        run.await_finality()?;
        run.is_trading = true;
    }
    run.cluster.store.set_condition(Condition::Away);
    run.pass(Duration::from_secs(has_gap.into()))?;
    wipe_the_archives(&mut run)?;
    Ok(run)
}

fn prune_the_log(mut run: Run) -> Result<Run, Violation> {
    let scenario = &mut run.cluster.scenario;
    (scenario.resolver.block_buffer_bytes, scenario.resolver.block_buffer_bytes_max) = (0, BUFFER_BYTES);
    (scenario.topology.slot, scenario.request_gap) = (Duration::from_millis(300), Duration::from_millis(20));
    (scenario.archive, scenario.gateway.backlog_budget_bytes) =
        (keelhaul_archive::Settings::small(), 1 << 30);
    scenario.sequencer.segment_bytes = 2 << 10;
    run.store_faults.end(&run.cluster.store);
    run.await_health()?;
    run.wait(|run| {
        (highest(run, Role::Sequencer, "log_pruned_index") == 0)
            .then(|| format!("nothing is pruned: {:?}", run.cluster.report(archive(0))))
    })?;
    Ok(run)
}

fn wipe_the_archives(run: &mut Run) -> Result<(), Violation> {
    for id in run.cluster.of(Role::Archive) {
        run.cluster.kill(id);
        run.cluster.drive(id).disk.wipe();
        run.cluster.start(id);
    }
    run.pass(Duration::from_secs(2))
}

fn highest(run: &Run, role: Role, metric: &str) -> u64 {
    let running = run.cluster.of(role).into_iter().filter(|&id| run.cluster.world.is_up(id));
    running.map(|id| run.cluster.report(id).metric(metric)).max().unwrap()
}

/// Trades until an archive has spooled several times what a resolver may hold, and checks that none held more.
fn outlast_the_buffers(run: &mut Run) -> Result<(), Violation> {
    let (pruned, wanted) = (highest(run, Role::Sequencer, "log_pruned_index"), 2 * BUFFER_BYTES as u64);
    let before = highest(run, Role::Archive, "spool_bytes");
    run.wait(|run| {
        assert!(highest(run, Role::Resolver, "block_buffer_bytes") <= wanted);
        let spooled = highest(run, Role::Archive, "spool_bytes");
        (spooled < before + wanted).then(|| format!("trading has stopped, with {spooled} bytes spooled"))
    })?;
    assert_eq!(highest(run, Role::Archive, "stored_index"), 0);
    assert_eq!(highest(run, Role::Sequencer, "log_pruned_index"), pruned, "a spool releases nothing");
    Ok(())
}

/// Crashes a node, or damages its spool.
fn harm(run: &mut Run, id: NodeId) {
    let disk = run.cluster.drive(id).disk.clone();
    let spool = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.starts_with("spool")));
    match (run.rng.random_range(0..4), spool.choose(&mut run.rng)) {
        (0, Some(name)) => disk.flip_bit_in(name, 4 * disk.filled_bytes(name)),
        (fate, _) => {
            run.cluster.kill(id);
            match fate {
                1 => disk.wipe(),
                2 => disk.lose_power(run.rng.random()),
                _ => {}
            }
            run.cluster.start(id);
        }
    }
}

fn finish(mut run: Run) -> Result<(), Violation> {
    run.heal()?;
    run.check()?;
    for id in run.cluster.of(Role::Archive) {
        let names = run.cluster.drive(id).disk.list().unwrap();
        assert!(!names.iter().any(|name| name.starts_with("spool")), "{id} has kept {names:?}");
    }
    Ok(())
}

#[test]
fn trading_goes_on_while_all_archives_wait_for_a_refill() -> Result<(), Violation> {
    for has_gap in [false, true] {
        let mut run = empty_the_archives(0, has_gap)?;
        outlast_the_buffers(&mut run)?;
        run.cluster.store.set_condition(Condition::Healthy);
        finish(run)?;
    }
    Ok(())
}

/// `SEEDS=100..200` runs other seeds than the usual ones.
#[test]
fn spools_that_are_lost_or_damaged_at_any_moment_lose_nothing() -> Result<(), Violation> {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..8".to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS looks like 100..200");
    // A larger book takes minutes to have its first snapshot, without which the log is not pruned.
    let is_small = |&seed: &u64| Run::new(seed).cluster.scenario.traffic == "conflict";
    for seed in (first.parse().unwrap()..end.parse().unwrap()).filter(is_small) {
        println!("seed {seed}");
        let mut run = empty_the_archives(seed, seed % 2 == 1)?;
        let archives = run.cluster.of(Role::Archive);
        outlast_the_buffers(&mut run)?;
        let count = run.rng.random_range(1..=archives.len());
        archives[..count].iter().for_each(|&id| harm(&mut run, id));
        if run.rng.random() {
            let resolver = pick(&mut run.rng, &run.cluster.of(Role::Resolver));
            run.cluster.kill(resolver);
            run.cluster.start(resolver);
        }
        outlast_the_buffers(&mut run)?;
        run.cluster.store.set_condition(Condition::Healthy);
        let victim = pick(&mut run.rng, &archives);
        run.wait(|run| (highest(run, Role::Archive, "refills_total") == 0).then(|| "no refill".into()))?;
        harm(&mut run, victim);
        finish(run)?;
    }
    Ok(())
}

/// Empties the archives in mid-flow beside a store that takes writes, but lets no refill end.
fn trade_beside_a_slow_refill() -> Result<Run, Violation> {
    let mut run = prune_the_log(Run::new(0))?;
    run.cluster.store.fail_when(|call, key| {
        (call == StoreCall::Read && key.contains("/registry/")).then_some(Fault::Passing)
    });
    wipe_the_archives(&mut run)?;
    outlast_the_buffers(&mut run)?;
    Ok(run)
}

#[test]
fn what_is_acknowledged_during_a_refill_and_just_after_it_survives_the_loss_of_every_disk()
-> Result<(), Violation> {
    for has_refill_ended in [false, true] {
        let mut run = trade_beside_a_slow_refill()?;
        if has_refill_ended {
            run.cluster.store.fail_when(|call, key| {
                (call == StoreCall::Change && key.contains("/pieces/")).then_some(Fault::Passing)
            });
            run.wait(|run| {
                let spooled = highest(run, Role::Archive, "spool_bytes");
                (spooled > 0).then(|| format!("{spooled} bytes are spooled"))
            })?;
            run.pass(Duration::from_secs(2))?;
        }
        run.nemesis.keep_down(&run.cluster.of(Role::Gateway), &mut run.cluster);
        run.pass(Duration::from_secs(2))?;
        let executed = run.highest("executed_seq");
        assert!(run.highest("backup_seq") < executed, "the pieces have it all");
        let venue = Vec::from_iter(run.cluster.nodes().into_iter().filter(|id| id.role != Role::Ledger));
        run.nemesis.keep_down(&venue, &mut run.cluster);
        run.pass(Duration::from_secs(3))?;

        run.cluster.store.fail_when(|_, _| None);
        let report = run.with_sources(&[], |sources| keelhaul_recovery::rehearse(sources).report);
        assert_eq!(report.kept.as_ref().map(|kept| kept.certain_through), Some(executed), "{report:?}");
        run.recover_from(&[])?;
        finish(run)?;
    }
    Ok(())
}

#[test]
fn the_backup_of_the_spools_goes_once_a_snapshot_stands_in_for_it() -> Result<(), Violation> {
    let mut run = trade_beside_a_slow_refill()?;
    let backup = run.cluster.venue_store().backup();
    let count = || backup.list("spool").unwrap().len();
    assert!(count() > 0);
    run.cluster.store.fail_when(|_, _| None);
    run.wait(|_| (count() > 0).then(|| format!("{} objects are left", count())))?;
    finish(run)
}

/// A venue whose whole log is final, and how many transactions that has.
fn old_venue() -> Result<(Run, u64), Violation> {
    let mut run = prune_the_log(Run::new(0))?;
    run.trade_until("executed_seq", 2_000)?;
    run.is_trading = false;
    let age = run.await_finality()?.0;
    run.is_trading = true;
    Ok((run, age))
}

fn restart_the_gateways(run: &mut Run) {
    for id in run.cluster.of(Role::Gateway) {
        run.cluster.kill(id);
        run.cluster.start(id);
    }
}

/// Empties the archives beside new gateways, offers several times what either bound allows, and says where the log ends.
fn trade_through_a_long_refill(run: &mut Run) -> Result<u64, Violation> {
    run.cluster.store.set_condition(Condition::Away);
    restart_the_gateways(run);
    wipe_the_archives(run)?;
    // Neither bound begins anew with a gateway.
    run.pass(Duration::from_secs(10))?;
    restart_the_gateways(run);
    run.pass(Duration::from_secs(50))?;
    Ok(run.highest("executed_seq"))
}

#[test]
fn a_gateway_that_starts_during_a_refill_serves_up_to_the_bound_on_unrooted_transactions()
-> Result<(), Violation> {
    let (mut run, age) = old_venue()?;
    let unrooted_max = age / 2;
    run.cluster.scenario.archive.unrooted_max = unrooted_max;
    let unrooted = trade_through_a_long_refill(&mut run)? - age;
    // Urgent transactions pass the brake, and so does the rest of a request that has begun below it.
    assert!((unrooted_max / 2..unrooted_max * 5 / 4).contains(&unrooted), "{unrooted} of {unrooted_max}");
    run.cluster.store.set_condition(Condition::Healthy);
    finish(run)
}

#[test]
fn the_backlogs_budget_holds_while_no_archive_is_up_and_the_gateways_restart() -> Result<(), Violation> {
    const BUDGET_BYTES: u64 = 30 << 10;
    let (mut run, age) = old_venue()?;
    run.cluster.scenario.gateway.backlog_budget_bytes = BUDGET_BYTES;
    run.is_trading = false;
    // The resolvers' small buffers would stop trading first.
    run.cluster.scenario.resolver.block_buffer_bytes_max = 256 << 20;
    for id in run.cluster.of(Role::Resolver) {
        run.cluster.kill(id);
        run.cluster.start(id);
        run.await_health()?;
    }
    run.stop_roles(|role| role == Role::Archive)?;
    run.is_trading = true;
    for seconds in [10, 50] {
        restart_the_gateways(&mut run);
        run.pass(Duration::from_secs(seconds))?;
    }
    let stop = run.highest("executed_seq");
    finish_within_the_budget(run, age..stop)
}

#[test]
fn the_backlogs_budget_holds_during_a_refill() -> Result<(), Violation> {
    const BUDGET_BYTES: u64 = 60 << 10;
    let backlog = |run: &Run| highest(run, Role::Archive, "backlog_bytes");
    let (mut run, age) = old_venue()?;
    run.cluster.scenario.gateway.backlog_budget_bytes = BUDGET_BYTES;
    run.stop_roles(|role| role == Role::Poster)?;
    run.wait(|run| {
        (backlog(run) < BUDGET_BYTES / 2).then(|| format!("the backlog has {} bytes", backlog(run)))
    })?;
    let stop = trade_through_a_long_refill(&mut run)?;
    run.cluster.store.set_condition(Condition::Healthy);
    finish_within_the_budget(run, age..stop)
}

/// Ends the faults, and checks that the transactions in that stretch come to about the budget.
fn finish_within_the_budget(
    mut run: Run,
    Range { start: age, end: stop }: Range<u64>,
) -> Result<(), Violation> {
    let budget_bytes = run.cluster.scenario.gateway.backlog_budget_bytes;
    run.nemesis.release();
    run.heal()?;
    // Annexes are not estimated. They are a large part only of batches as small as these.
    let unpublished = run.cluster.export(Seq(stop))?.into_iter().take(stop as usize).skip(age as usize);
    let bytes = keelhaul_clearing::Packed::from_iter(unpublished.map(|it| it.0)).bytes().len() as u64;
    assert!((budget_bytes * 3 / 4..budget_bytes * 5 / 4).contains(&bytes), "{bytes} bytes waited");
    finish(run)
}

#[test]
#[should_panic(expected = "trading has stopped")]
fn known_issue_trading_goes_on_however_long_all_archives_wait_for_a_refill() {
    let (mut run, age) = old_venue().unwrap();
    let unrooted_max = age / 2;
    run.cluster.scenario.archive.unrooted_max = unrooted_max;
    let unrooted = trade_through_a_long_refill(&mut run).unwrap() - age;
    assert!(unrooted > 2 * unrooted_max, "trading has stopped after {unrooted} transactions");
}
