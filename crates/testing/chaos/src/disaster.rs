//! Losing more disks than the cluster survives, and bringing it back with `keelhaul recover`.

use std::{
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use keelhaul_history_checker::Check;
use keelhaul_node::{LocalCluster, Plan};
use keelhaul_protocol::{NodeId, Role};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{RECOVERY_TIMEOUT, damage::Damage, load::Load};

const POLL_PERIOD: Duration = Duration::from_millis(20);
/// The first recovery is killed after about this long, and each further one runs 1.5 times as long, until one
/// finishes. So some are interrupted in every part of their work, however long that takes. They do not wait for the
/// lease, or nearly all would be interrupted while they wait.
const FIRST_LIFE_MS: std::ops::Range<u64> = 5..15;

/// Stops the cluster, empties the disks of the `lost` nodes, and recovers it.
///
/// The last second before a real disaster may be lost, which the checks would call a broken promise. So the gateways
/// are killed first, and the rest only when the backup has all that they acknowledged.
pub(crate) fn strike_and_recover(
    cluster: &mut LocalCluster,
    lost: &[NodeId],
    seed: u64,
    load: &Load,
) -> anyhow::Result<()> {
    let topology = cluster.topology();
    topology.of(Role::Gateway).try_for_each(|id| cluster.kill(id))?;
    let highest = |role, name| topology.of(role).filter_map(|id| cluster.metric(id, name)).reduce(f64::max);
    let (executed, deadline) = (highest(Role::Resolver, "executed_seq"), Instant::now() + RECOVERY_TIMEOUT);
    while highest(Role::Archive, "backup_seq") < executed {
        if Instant::now() > deadline {
            return Err(Check::Recovery.fails("the backup does not reach what was executed").into());
        }
        thread::sleep(POLL_PERIOD);
    }
    let folders: Vec<_> = lost.iter().map(|&id| cluster.data_dir(id)).collect();
    cluster.stop_for(|program, dir| {
        folders.iter().try_for_each(|folder| Damage::Empty.inflict(folder))?;
        recover_through_interruptions(program, dir, seed)?;
        load.replace_key(&Plan::open(dir)?.manifest().keys[&0]);
        Ok(())
    })
}

fn recover_through_interruptions(program: &Path, dir: &Path, seed: u64) -> anyhow::Result<()> {
    let mut life = Duration::from_millis(ChaCha8Rng::seed_from_u64(seed).random_range(FIRST_LIFE_MS));
    loop {
        let mut command = Command::new(program);
        let mut recovery = command
            .args(["recover", "--confirm", "--take-over", "--dir"])
            .arg(dir)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()?;
        thread::sleep(life);
        recovery.kill()?;
        let output = recovery.wait_with_output()?;
        match output.status.code() {
            Some(0) => return Ok(()),
            Some(_) => {
                return Err(Check::Recovery
                    .fails(String::from_utf8_lossy(&output.stderr).into_owned())
                    .into());
            }
            None => life += life / 2,
        }
    }
}
