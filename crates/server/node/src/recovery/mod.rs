//! `keelhaul recover` on a venue's folder: finding the sources, making sure that the old venue has stopped, and giving the nodes new folders.
//!
//! A recovery is complete once the base ledger and the store say so, which is before any node's file or folder is touched.
//! So it may be interrupted at any point and run again, here or on another machine.

mod folders;
mod ledger;
mod living;
mod mirrors;
mod new_ledger;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::{Role, settlement::GenerationName};
use keelhaul_recovery::{
    Assurances, BaseLedger, Folder, KeyPlan, Records, Recovered, Report, Sources, Stage,
};
use keelhaul_store::Standing;

use self::folders::Survivors;
use crate::{
    Config, Plan,
    files::{lock_folder, write_private},
    plan::PlanLock,
    process::DataDir,
    starting,
};

/// The old folders and the report are kept in a folder whose name is this and the new generation.
const RECORDS_PREFIX: &str = "recovery-";

/// Says what a recovery of the venue in `dir` would keep, or why it would fail. It changes nothing.
pub fn rehearse(dir: &Path, assurances: Assurances, progress: fn(Stage)) -> anyhow::Result<Report> {
    let mut plan = Plan::open_existing(dir)?;
    let has_followed = choose_store_keys(&mut plan, assurances);
    let mut survivors = Survivors::find(&plan)?;
    let mut ledger = ledger::open(&plan, &mut survivors, assurances.has_lost_ledger, Instant::now())?;
    let (mut sources, others) =
        (gather(&plan, &mut survivors, ledger.as_mut(), assurances, progress)?, survivors.others);
    let mut report = with_others(keelhaul_recovery::rehearse(&mut sources).report, &others);
    folders::heed_unreadable(&others, &mut report);
    heed_plan(&plan, has_followed, &mut sources, &mut report);
    report.warnings.extend(folders::ensure_homes_are_writable(&plan).err().map(|it| format!("{it:#}")));
    report.warnings.extend(ensure_ledger_can_record(&plan, &sources).err().map(|it| it.to_string()));
    Ok(report)
}

/// Recovers the venue in `dir`. With `take_over` it does so even if the venue still runs somewhere else.
///
/// If the report has a refusal, nothing was changed. Otherwise the old folders are in the folder that comes with it.
pub fn recover(
    dir: &Path,
    take_over: bool,
    assurances: Assurances,
    progress: fn(Stage),
) -> anyhow::Result<(Report, PathBuf)> {
    crate::files::keep_new_files_private();
    let dir = Plan::open_existing(dir)?.dir;
    let _folder_lock = lock_folder(&dir).context("stop the venue first")?;
    let mut plan_lock = PlanLock::in_locked_folder(&dir)?;
    let mut plan = Plan::open(&dir)?;
    let has_followed = choose_store_keys(&mut plan, assurances);
    let mut survivors = Survivors::find(&plan)?;
    if let Some(id) = survivors.running.iter().find(|id| id.role != Role::Ledger) {
        bail!("{id} is running on its folder: stop the venue first");
    }
    let began_at = Instant::now();
    let is_ledger_lost = assurances.has_lost_ledger;
    // Only a ledger could shut out a venue that runs on without its store.
    let take_over = take_over && !is_ledger_lost;
    let mut ledger = ledger::open(&plan, &mut survivors, is_ledger_lost, began_at)?;
    let mut claims = Vec::new();
    let (mut on_own_folders, mut running) = (None, ledger::connect(&plan, began_at)?);
    let (mut sources, others) =
        (gather(&plan, &mut survivors, ledger.as_mut(), assurances, progress)?, survivors.others);
    let mut rehearsal = keelhaul_recovery::rehearse(&mut sources);
    folders::heed_unreadable(&others, &mut rehearsal.report);
    heed_plan(&plan, has_followed, &mut sources, &mut rehearsal.report);
    if rehearsal.report.refusal.is_some() {
        return Ok((with_others(rehearsal.report, &others), dir));
    }
    folders::ensure_homes_are_writable(&plan).context("nothing was changed")?;
    ensure_ledger_can_record(&plan, &sources).context("nothing was changed")?;
    rehearsal
        .ensure_way_is_clear(&mut sources, take_over)
        .and_then(|()| if take_over { Ok(()) } else { living::ensure_none(&plan) })
        .context("nothing was changed")?;
    let do_new_ledgers_run = is_ledger_lost && new_ledger::does_any_run(&plan);
    if sources.ledger.is_stopped() && do_new_ledgers_run {
        starting::bootstrap_ledgers(&plan).context("run every ledger on an empty folder, or none")?;
        sources.ledger = &mut running;
    } else if sources.ledger.is_stopped() {
        let own;
        (own, claims) = ledger::open_own_folders(&plan, began_at)?;
        sources.ledger = on_own_folders.insert(own);
    }
    if is_ledger_lost {
        // A run that was interrupted may have named the new ledger already.
        let name = sources.ledger.new_ledger()?.map_or(sources.successor, |it| it.generation);
        claims.iter().try_for_each(|claim| claim.ledger_stamper()(name))?;
        do_new_ledgers_run.then(|| new_ledger::stamp_running(&plan, name)).transpose()?;
    }

    let unfinished = "the recovery is unfinished: run it again";
    let (recovered, report) = keelhaul_recovery::recover(&mut sources, rehearsal).context(unfinished)?;
    living::ensure_all_need_the_lease(&plan).context(unfinished)?;
    let (report, records) =
        (with_others(report, &others), dir.join(format!("{RECORDS_PREFIX}{}", recovered.generation)));
    write_private(&records.join("report.txt"), &report.to_string()).context(unfinished)?;
    write_private(&records.join("report.json"), &serde_json::to_string_pretty(&report)?)
        .context(unfinished)?;
    if assurances.accepts_replaced_key {
        sources.store.unretire_keys().context(unfinished)?;
    }
    (plan.generation, plan.tables_kept) = (recovered.generation, recovered.tables_kept.clone());
    (plan.generation_name, plan.ledger_name) = (Some(recovered.name), recovered.ledger_name);
    plan.formats = keelhaul_protocol::Formats::V0_5;
    plan.provide_store_key(recovered.annex_key);
    plan.adopt_keys(&recovered.keys);
    plan_lock.write(&plan).and_then(|()| renew_manifest(&plan)).context(unfinished)?;
    replace_folders(&plan, &sources.folders, &records, &recovered).context(unfinished)?;
    if let Some(ledger) = on_own_folders {
        drop(ledger);
        new_ledger::fill_other_homes(&plan, &records).context(unfinished)?;
    }
    Ok((report, records))
}

/// Only on one machine are the ledgers' folders here known to be the ones that they will run on. A new ledger has no others.
fn ensure_ledger_can_record(plan: &Plan, sources: &Sources) -> anyhow::Result<()> {
    ensure!(
        plan.is_local || sources.assurances.has_lost_ledger || !sources.ledger.is_stopped(),
        "the base ledger must record the recovery, and does not answer: start the ledgers"
    );
    Ok(())
}

/// Fails if the store is in reach but is not the plan's, as the venue could then never start. If only a recovery can help,
/// it first calls `prepare`.
pub(crate) fn ensure_store_is_ours(
    plan: &Plan,
    prepare: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    match archive_config(plan)?.open_store()?.standing() {
        Ok(Standing::Ours) | Err(_) => Ok(()),
        Ok(standing @ Standing::Superseded(_)) => {
            prepare()?;
            bail!(
                "{standing}. If that recovery is unfinished, or its plan.json is lost, run `keelhaul recover --confirm` again"
            )
        }
        Ok(standing) => bail!("{}: {standing}", plan.store()),
    }
}

fn archive_config(plan: &Plan) -> anyhow::Result<Config> {
    Ok(plan.config(plan.nodes(Role::Archive).next().context("a cluster needs at least one archive")?))
}

/// A recovery ends by writing every node's file, which it cannot with a certificate that has expired.
/// Nor can it tell damage from the objects of a later key, unless it `has_followed` the store's.
fn heed_plan(plan: &Plan, has_followed: anyhow::Result<()>, sources: &mut Sources, report: &mut Report) {
    let config = plan.store_config().context("the nodes' files cannot be made from plan.json");
    let is_usable = config.and(has_followed).and_then(|()| {
        let records = Records::gather(sources)?;
        new_ledger::ensure_not_replaced(plan, &records.ledger, sources)?;
        new_ledger::ensure_can_certify(plan, &records, sources)
    });
    if let Err(error) = is_usable.and_then(|()| plan.ensure_publishes_no_more(&sources.store)) {
        report.kept = None;
        report.refusal.get_or_insert(format!("{error:#}"));
    }
}

fn choose_store_keys(plan: &mut Plan, assurances: Assurances) -> anyhow::Result<()> {
    let has_followed = plan.follow_store_key();
    if assurances.accepts_replaced_key {
        plan.accept_replaced_store_keys();
    }
    has_followed
}

fn with_others(mut report: Report, others: &Report) -> Report {
    report.sources.extend_from_slice(&others.sources);
    report
}

fn gather<'a>(
    plan: &Plan,
    survivors: &mut Survivors,
    ledger: &'a mut dyn BaseLedger,
    assurances: Assurances,
    progress: fn(Stage),
) -> anyhow::Result<Sources<'a>> {
    let resolver = plan.nodes(Role::Resolver).next().context("a cluster needs at least one resolver")?;
    let archive = archive_config(plan)?;
    Ok(Sources {
        annex_keys: keelhaul_archive::annex_keys(&archive_config(&plan.with_any_store_key())?.open_store()?),
        store: archive.open_store()?.patient(),
        ledger,
        folders: std::mem::take(&mut survivors.folders),
        mirrors: survivors.mirrors.drain(..).map(|(_, mirror)| mirror).collect(),
        trusts_certificates: archive.topology().trusts_certificates(),
        founders: archive.topology().founders_of(Role::Sequencer).collect(),
        keys: KeyPlan {
            original: plan.config(resolver).original_keys()?,
            recoveries: plan.recoveries.clone(),
            seed: rand::random(),
        },
        slot: archive.topology().slot,
        signing_key: archive.signing_keys()?.0,
        has_missed_rotation: plan.has_missed_rotation(),
        successor: GenerationName(rand::random()),
        assurances,
        progress,
    })
}

/// Puts the keys that are now in force into `cluster.json`, and keeps the commands by which `up` started the nodes.
fn renew_manifest(plan: &Plan) -> anyhow::Result<()> {
    let mut manifest = plan.manifest();
    if let Some(old) = Manifest::read(&plan.manifest_path()).ok().filter(|_| plan.is_local) {
        manifest.nodes = old.nodes;
    }
    plan.write_manifest(&manifest)
}

/// Gives each sequencer the new log, and each archive an empty folder, which it refills from the store.
fn replace_folders(plan: &Plan, old: &[Folder], records: &Path, recovered: &Recovered) -> anyhow::Result<()> {
    let dir = &plan.dir;
    let nodes = || [Role::Archive, Role::Sequencer].into_iter().flat_map(|role| plan.nodes(role));
    let homes = || nodes().flat_map(|id| folders::homes(plan, id).into_iter().map(move |home| (id, home)));
    let paths = homes().map(|(_, home)| home).chain(old.iter().map(|folder| dir.join(&folder.name)));
    let (mut moved, mut targets) = (BTreeSet::new(), BTreeSet::new());
    for path in paths.filter(|path| (path.exists() || path.is_symlink()) && moved.insert(path.clone())) {
        let name = path.strip_prefix(dir)?;
        let mut kept = records.join(name.strip_prefix("data").unwrap_or(name));
        while !targets.insert(kept.clone()) {
            kept.as_mut_os_string().push("-other");
        }
        fs::create_dir_all(kept.parent().unwrap_or(records))?;
        let is_home = homes().any(|(_, home)| home == path);
        folders::move_away(&path, &kept, is_home.then_some(records.strip_prefix(dir)?))
            .with_context(|| format!("cannot move {} to {}", path.display(), kept.display()))?;
    }
    for (id, home) in homes() {
        let disk = DataDir::claim(&home, &plan.config(id))?.disk()?;
        if id.role == Role::Sequencer {
            keelhaul_recovery::write_log(disk, &plan.config(id).topology(), recovered)?;
        }
    }
    Ok(File::open(dir)?.sync_all()?)
}
