//! The way to the base ledger for a recovery: over the network as its operator, or on its folders.

use std::{
    thread,
    time::{Duration, Instant},
};

use keelhaul_audit::{Error, LedgerSource};
use keelhaul_base_ledger::http::Client;
use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{
    Role, Time,
    ledger::{Request, Response},
};
use keelhaul_recovery::{BaseLedger, Condition, StoppedLedger};
use keelhaul_replicated_log::StoppedLog;

use super::{
    folders::{self, Survivors},
    living, new_ledger,
};
use crate::{Plan, process::DataDir};

struct Running {
    client: Client,
    began_at: Instant,
}

impl LedgerSource for Running {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        LedgerSource::ask(&mut self.client, request)
    }
}

impl BaseLedger for Running {
    fn pause(&mut self, duration: Duration) -> Time {
        thread::sleep(duration);
        self.began_at.elapsed()
    }
}

/// The way to the ledgers that run.
pub fn connect(plan: &Plan, began_at: Instant) -> anyhow::Result<impl BaseLedger + use<>> {
    let manifest = plan.manifest();
    // The manifest omits those that are leaving.
    let staying = plan.nodes(Role::Ledger).filter(|id| !plan.leaving().contains(id));
    let tokens = staying.map(|id| plan.operator_token(id));
    let client = Client::new(&manifest.ledgers, manifest.ledger_authority())?.with_tokens(tokens);
    Ok(Running { client, began_at })
}

/// The ledger of a venue on one machine stops with the venue, and is whatever its folders still hold. Any other's folders
/// are read only if it does not answer. In the place of one that `is_lost`, this gives an empty one until another is at work.
pub fn open(
    plan: &Plan,
    survivors: &mut Survivors,
    is_lost: bool,
    began_at: Instant,
) -> anyhow::Result<Box<dyn BaseLedger>> {
    let is_running = survivors.running.iter().any(|id| id.role == Role::Ledger);
    let ledgers = survivors.folders.extract_if(.., |folder| folder.node.role == Role::Ledger);
    let (stopped, copies): (Vec<_>, Vec<_>) =
        ledgers.partition(|folder| folders::homes(plan, folder.node).contains(&plan.dir.join(&folder.name)));
    for copy in copies {
        survivors.others.note(copy.name, Condition::Unused, "a copy of the base ledger may be out of date");
    }
    let mut running = connect(plan, began_at)?;
    let is_stopped = match (plan.is_local, stopped.is_empty()) {
        _ if is_lost => !new_ledger::is_any_at_work(plan)?,
        _ if is_running => false,
        // These folders may be copies of those that it runs on.
        (true, false) => plan.nodes(Role::Ledger).all(|id| !living::answers(plan, id)),
        (false, true) => false,
        _ => running.head().is_err(),
    };
    if !is_stopped {
        return Ok(Box::new(running));
    }
    let mut disks = Vec::<(_, Box<dyn Disk>)>::new();
    for id in plan.nodes(Role::Ledger) {
        let folder = stopped.iter().find(|folder| folder.node == id);
        if folder.is_none() && !is_lost {
            survivors.others.note(id, Condition::Missing, "the base ledger is what its other folders hold");
        }
        disks.push((
            id,
            folder.map_or_else(|| Box::new(SimulatedDisk::new()) as _, |folder| folder.disk.share()),
        ));
    }
    Ok(Box::new(StoppedLedger::open(&plan.config(disks[0].0).topology(), disks, began_at)?))
}

/// Runs a new ledger here, or that of a venue on one machine. If it has lost most of its folders, it goes on from the best log left.
/// No replica can start on its folder while the claims last.
pub fn open_own_folders(plan: &Plan, began_at: Instant) -> anyhow::Result<(StoppedLedger, Vec<DataDir>)> {
    let claim = |id| DataDir::claim(&folders::homes(plan, id)[0], &plan.config(id));
    let claims = plan.nodes(Role::Ledger).map(claim).collect::<anyhow::Result<Vec<_>>>()?;
    let disks = claims.iter().map(DataDir::disk).collect::<anyhow::Result<Vec<_>>>()?;
    let is_whole = |disk: &dyn Disk| StoppedLog::open(disk.share()).is_ok_and(|log| log.is_whole());
    let topology = plan.config(plan.nodes(Role::Ledger).next().expect("there is a ledger")).topology();
    if 2 * disks.iter().filter(|disk| is_whole(disk.as_ref())).count() <= disks.len() {
        StoppedLog::bootstrap_all(Role::Ledger, &topology, &Vec::from_iter(disks.iter().map(AsRef::as_ref)))?;
    }
    let disks = Vec::from_iter(plan.nodes(Role::Ledger).zip(disks));
    let mut ledger = StoppedLedger::open_to_write(&topology, disks, began_at)?;
    // Replicas that cannot start must show that before the store is taken.
    ledger.head()?;
    Ok((ledger, claims))
}
