//! Trading while every archive waits for a refill, for longer than the resolvers have room for blocks.

use super::*;

const BUFFER_BYTES: usize = 96 << 10;

/// Empties every archive, and keeps the store away. The backup may lack more blocks than the resolvers have kept.
fn empty_the_archives(seed: u64, has_gap: bool) -> Result<Run, Violation> {
    let mut run = Run::new(seed);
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
    if !has_gap {
        run.is_trading = false;
        run.await_finality()?;
        run.is_trading = true;
    }
    run.cluster.store.set_condition(Condition::Away);
    run.pass(Duration::from_secs(has_gap.into()))?;
    for id in run.cluster.of(Role::Archive) {
        run.cluster.kill(id);
        run.cluster.drive(id).disk.wipe();
        run.cluster.start(id);
    }
    run.pass(Duration::from_secs(2))?;
    Ok(run)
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
