//! The whole venue, while its logs excuse replicas and take them back.

use super::*;

const LOG_ROLES: [Role; 2] = [Role::Sequencer, Role::Ledger];

#[test]
fn after_a_minority_of_each_log_is_lost_restarts_and_power_cuts_need_no_operator() -> Result<(), Violation> {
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
                1 => run.cluster.drive(id).disk.wipe(),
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
