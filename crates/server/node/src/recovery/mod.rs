//! `keelhaul recover` on a venue's folder: finding the sources, making sure that the old venue has stopped, and giving the nodes new folders.
//!
//! A recovery is complete once the store says so, which is before any folder is touched. So it may be interrupted at
//! any point and run again, here or on another machine.

mod folders;
mod living;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
    time::Instant,
};

use anyhow::{Context, bail};
use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::http::Client;
use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{
    Role, Timestamp,
    timing::{LEASE_RENEWAL_PERIOD, LEASE_TERM},
};
use keelhaul_recovery::{Condition, Folder, Leases, Recovered, Report, Sources, StoppedLedger};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_store::{Standing, VenueStore};

use self::folders::Survivors;
use crate::{
    Plan,
    files::{lock_folder, write_private},
    process::DataDir,
};

/// The old folders and the report are kept in a folder whose name is this and the new generation.
const RECORDS_PREFIX: &str = "recovery-";
/// What the report says of a ledger at which the new generation could not be claimed.
const UNCLAIMED: &str = "it has no note of this recovery; start it with its new file before the other nodes";

/// Says what a recovery of the venue in `dir` would keep, or why it would fail. It changes nothing.
pub fn rehearse(dir: &Path, accepts_lost_revocations: bool) -> anyhow::Result<Report> {
    let plan = Plan::open_existing(dir)?;
    let mut survivors = Survivors::find(&plan)?;
    let (mut ledger, _) = open_ledger(&plan, &mut survivors)?;
    let (mut sources, others) =
        (gather(&plan, survivors.folders, ledger.as_mut(), accepts_lost_revocations)?, survivors.others);
    Ok(with_others(keelhaul_recovery::rehearse(&mut sources).report, &others))
}

/// Recovers the venue in `dir`. With `take_over` it does so even if the venue still runs somewhere else.
///
/// If the report has a refusal, nothing was changed. Otherwise the old folders are in the folder that comes with it.
pub fn recover(
    dir: &Path,
    take_over: bool,
    accepts_lost_revocations: bool,
) -> anyhow::Result<(Report, PathBuf)> {
    crate::files::keep_new_files_private();
    let dir = Plan::open_existing(dir)?.dir;
    let _lock = lock_folder(&dir).context("stop the venue first")?;
    let mut plan = Plan::open(&dir)?;
    let mut survivors = Survivors::find(&plan)?;
    if let Some(id) = survivors.running.iter().find(|id| id.role != Role::Ledger) {
        bail!("{id} is running on its folder: stop the venue first");
    }
    let (mut ledger, is_ledger_stopped) = open_ledger(&plan, &mut survivors)?;
    let (mut sources, mut others) =
        (gather(&plan, survivors.folders, ledger.as_mut(), accepts_lost_revocations)?, survivors.others);
    let (leases, read_at) = (Leases::read(&sources.store.for_reading(0)), Instant::now());
    let rehearsal = keelhaul_recovery::rehearse(&mut sources);
    if rehearsal.report.refusal.is_some() {
        return Ok((with_others(rehearsal.report, &others), dir));
    }
    folders::ensure_homes_are_writable(&plan).context("nothing was changed")?;
    let successor = keelhaul_recovery::unused_generation(&sources)?;
    let told = match living::ledger_generation(&plan) {
        told if is_ledger_stopped => told.unwrap_or(0).max(survivors.noted_generation),
        // The claim would fail too, but only after the old venue had been stopped.
        told => told.context("nothing was changed")?,
    };
    sources.ledger_generation = told;
    if take_over {
        let living = living::find(&plan);
        living::ensure_are_older(&living, successor, told).context("nothing was changed")?;
        living::stop(&plan, &living, (&sources.store, successor), &mut others)?;
    } else {
        await_expiry(&sources.store, &leases?, read_at)
            .and_then(|()| living::ensure_none(&living::find(&plan)))
            .context("nothing was changed")?;
    }

    let unfinished = "the recovery is unfinished: run it again";
    let (recovered, report) = keelhaul_recovery::recover(&mut sources, rehearsal).context(unfinished)?;
    // After the store has the number, so that a second run is not taken for a stale copy, and before any node's file has.
    if is_ledger_stopped {
        folders::claim_generation(&plan, recovered.generation, &mut others);
    } else {
        living::claim_generation(&plan, recovered.generation, &mut others).context(unfinished)?;
    }
    let (report, records) =
        (with_others(report, &others), dir.join(format!("{RECORDS_PREFIX}{}", recovered.generation)));
    write_private(&records.join("report.txt"), &report.to_string()).context(unfinished)?;
    (plan.generation, plan.tables_kept) = (recovered.generation, recovered.tables_kept.clone());
    plan.switch_formats();
    plan.write().context(unfinished)?;
    replace_folders(&plan, &sources.folders, &records, &recovered).context(unfinished)?;
    if is_ledger_stopped && plan.is_local {
        restart_ledger(&plan).context(unfinished)?;
    }
    Ok((report, records))
}

/// Fails if the store is in reach but is not the plan's, as the venue could then never start.
pub(crate) fn ensure_store_is_ours(plan: &Plan) -> anyhow::Result<()> {
    match open_store(plan)?.standing() {
        Ok(Standing::Ours) | Err(_) => Ok(()),
        Ok(standing @ Standing::Superseded(_)) => {
            bail!("{standing}. If that recovery is unfinished, run `keelhaul recover --confirm` again")
        }
        Ok(standing) => bail!("{}: {standing}", plan.store()),
    }
}

fn open_store(plan: &Plan) -> anyhow::Result<VenueStore> {
    plan.config(plan.nodes(Role::Archive).next().context("a cluster needs at least one archive")?)
        .open_store()
}

fn with_others(mut report: Report, others: &Report) -> Report {
    report.sources.extend_from_slice(&others.sources);
    report
}

fn gather<'a>(
    plan: &Plan,
    folders: Vec<Folder>,
    ledger: &'a mut dyn LedgerSource,
    accepts_lost_revocations: bool,
) -> anyhow::Result<Sources<'a>> {
    let resolver = plan.nodes(Role::Resolver).next().context("a cluster needs at least one resolver")?;
    let poster = plan.nodes(Role::Poster).next().context("a cluster needs at least one poster")?;
    Ok(Sources {
        store: open_store(plan)?.patient(),
        ledger,
        folders,
        sequencer_count: plan.nodes(Role::Sequencer).count(),
        initial_keys: plan.config(resolver).keys()?,
        memo_key: plan.config(poster).memo_key()?,
        accepts_lost_revocations,
        ledger_generation: 0,
        clock: Box::new(|wait| {
            thread::sleep(wait);
            Timestamp::now()
        }),
    })
}

/// Gives the base ledger, and says whether it was read from its folders.
///
/// That of a venue on one machine stops with the venue, and is whatever its folders still hold. Any other is asked as the
/// public would ask it, and its folders are read only if it does not answer.
fn open_ledger(plan: &Plan, survivors: &mut Survivors) -> anyhow::Result<(Box<dyn LedgerSource>, bool)> {
    let is_running = survivors.running.iter().any(|id| id.role == Role::Ledger);
    let ledgers = survivors.folders.extract_if(.., |folder| folder.node.role == Role::Ledger);
    let (stopped, copies): (Vec<_>, Vec<_>) =
        ledgers.partition(|folder| folders::homes(plan, folder.node).contains(&plan.dir.join(&folder.name)));
    for copy in copies {
        survivors.others.note(copy.name, Condition::Unused, "a copy of the base ledger may be out of date");
    }
    let manifest = plan.manifest();
    let mut remote = Client::new(&manifest.ledgers, manifest.ledger_authority())?;
    let is_stopped = match (plan.is_local, stopped.is_empty()) {
        (true, false) => true,
        (false, true) => false,
        _ => remote.head().is_err(),
    };
    if is_running || !is_stopped {
        return Ok((Box::new(remote), false));
    }
    let mut disks = Vec::<(_, Box<dyn Disk>)>::new();
    for id in plan.nodes(Role::Ledger) {
        let folder = stopped.iter().find(|folder| folder.node == id);
        if folder.is_none() {
            survivors.others.note(id, Condition::Missing, "the base ledger is what its other folders hold");
        }
        disks.push((
            id,
            folder.map_or_else(|| Box::new(SimulatedDisk::new()) as _, |folder| folder.disk.share()),
        ));
    }
    Ok((Box::new(StoppedLedger::open(&plan.config(disks[0].0).topology(), disks)?), true))
}

/// Lets the ledger of a venue on one machine go on from the best log that survives, if it has lost most of its folders.
fn restart_ledger(plan: &Plan) -> anyhow::Result<()> {
    let open = |id| DataDir::claim(&folders::homes(plan, id)[0], &plan.config(id))?.disk();
    let disks = plan.nodes(Role::Ledger).map(open).collect::<anyhow::Result<Vec<_>>>()?;
    let is_whole = |disk: &dyn Disk| StoppedLog::open(disk.share()).is_ok_and(|log| log.is_whole());
    if 2 * disks.iter().filter(|disk| is_whole(disk.as_ref())).count() <= disks.len() {
        disks.into_iter().try_for_each(StoppedLog::bootstrap)?;
    }
    Ok(())
}

fn await_expiry(store: &VenueStore, before: &Leases, read_at: Instant) -> anyhow::Result<()> {
    loop {
        let has_run_out = read_at.elapsed() >= LEASE_TERM;
        if let Some(node) = Leases::read(&store.for_reading(0))?.renewed_since(before) {
            bail!(
                "the venue is still running, as {node} has renewed its lease; stop it, or shut it out with --take-over"
            );
        } else if has_run_out {
            return Ok(());
        }
        thread::sleep(LEASE_RENEWAL_PERIOD.min(LEASE_TERM.saturating_sub(read_at.elapsed())));
    }
}

/// Gives each sequencer the new log, and each archive an empty folder, which it refills from the store.
fn replace_folders(plan: &Plan, old: &[Folder], records: &Path, recovered: &Recovered) -> anyhow::Result<()> {
    let dir = &plan.dir;
    let nodes = || [Role::Archive, Role::Sequencer].into_iter().flat_map(|role| plan.nodes(role));
    let homes = || nodes().flat_map(|id| folders::homes(plan, id).into_iter().map(move |home| (id, home)));
    let paths = homes().map(|(_, home)| home).chain(old.iter().map(|folder| dir.join(&folder.name)));
    let mut moved = BTreeSet::new();
    for path in paths.filter(|path| path.exists() && moved.insert(path.clone())) {
        let name = path.strip_prefix(dir)?;
        let kept = records.join(name.strip_prefix("data").unwrap_or(name));
        fs::create_dir_all(kept.parent().unwrap_or(records))?;
        let is_home = homes().any(|(_, home)| home == path);
        folders::move_away(&path, &kept, is_home.then_some(records.strip_prefix(dir)?))
            .with_context(|| format!("cannot move {} to {}", path.display(), kept.display()))?;
    }
    for (id, home) in homes() {
        let disk = DataDir::claim(&home, &plan.config(id))?.disk()?;
        if id.role == Role::Sequencer {
            keelhaul_recovery::write_log(disk, recovered)?;
        }
    }
    Ok(File::open(dir)?.sync_all()?)
}
