//! The whole venue, while its logs excuse replicas, take them back and change their size.

use keelhaul_replicated_log::operator;

use super::*;
use crate::scenario::LOG_ROLES;

#[test]
fn after_a_minority_of_each_log_is_lost_only_an_empty_disk_needs_an_operator() -> Result<(), Violation> {
    for seed in 0..4 {
        let mut run = Run::new(seed);
        run.store_faults.end(&run.cluster.store);
        run.heal()?;
        run.is_trading = true;
        let (gone, kept): (Vec<_>, Vec<_>) = LOG_ROLES
            .into_iter()
            .flat_map(|role| run.cluster.of(role))
            .partition(|id| usize::from(id.index) < run.cluster.of(id.role).len() / 2);
        let old_disks = run.copy_disks();
        run.nemesis.keep_down(&gone, &mut run.cluster);
        run.pass(Duration::from_secs(5))?;
        for (turn, &id) in kept.iter().enumerate() {
            run.cluster.kill(id);
            match (seed as usize + turn) % 3 {
                0 => run.cluster.drive(id).disk.restore(&old_disks[&id]),
                1 => {
                    run.cluster.drive(id).disk.wipe();
                    run.pass(Duration::from_secs(5))?;
                    let surveys = run.cluster.survey(id.role);
                    assert!(operator::has_started(&surveys).is_err(), "{id} did not wait for the order");
                    for (id, order) in operator::resume(&surveys).unwrap() {
                        run.cluster.tell_replica(id, Some(order));
                    }
                }
                _ => {}
            }
            run.wait(|run| (!run.cluster.report(id).is_ready()).then(|| format!("{id} has not come back")))?;
            run.await_service()?;
        }
        for id in run.cluster.nodes() {
            run.cluster.kill(id);
            run.cluster.drive(id).disk.lose_power(run.rng.random());
        }
        run.pass(POLL_PERIOD)?;
        run.await_service()?;
        run.await_finality()?;
        run.nemesis.release();
        run.heal()?;
        run.check()?;
    }
    Ok(())
}

fn await_voters(run: &mut Run, count: u16) -> Result<(), Violation> {
    run.wait(|run| {
        let mut replicas = LOG_ROLES.into_iter().flat_map(|role| run.cluster.of(role));
        let other = replicas.find(|&id| run.cluster.report(id).metric("log_voters") != u64::from(count));
        other.map(|id| format!("{id} does not have {count} voters: {:?}", run.cluster.report(id)))
    })?;
    run.await_health()
}

#[test]
fn both_logs_grow_and_shrink_under_load_while_replicas_crash_and_one_disk_goes_back() -> Result<(), Violation>
{
    for seed in 0..6 {
        let mut run = Run::new(seed);
        run.store_faults.end(&run.cluster.store);
        run.heal()?;
        run.is_trading = true;
        let mut old_disks = vec![run.copy_disks()];
        for count in [5, 3, 5, 3] {
            run.resize(count);
            let forgetful = run.rng.random_range(0..3);
            for _ in 0..12 {
                run.pass_some(1..150)?;
                let id = NodeId { role: pick(&mut run.rng, &LOG_ROLES), index: run.rng.random_range(0..5) };
                run.cluster.kill(id);
                run.cluster.drive(id).disk.lose_power(run.rng.random());
                if id.index == forgetful {
                    run.cluster
                        .drive(id)
                        .disk
                        .restore(&old_disks[run.rng.random_range(0..old_disks.len())][&id]);
                }
                run.cluster.start(id);
            }
            await_voters(&mut run, count)?;
            run.await_service()?;
            old_disks.push(run.copy_disks());
        }
        run.cluster.scenario.topology.leaving.clone().into_iter().for_each(|id| run.cluster.kill(id));
        run.heal()?;
        run.check()?;
    }
    Ok(())
}
