//! Putting an empty base ledger in the place of a lost one.
//!
//! If the ledgers run on empty folders, it begins on those. If none runs, it begins here, in folders that the operator copies
//! out with the sequencers'. Each folder is stamped with the new ledger's name before anything is posted. So once the ledgers'
//! files have that name, a disk of the old one that turns up cannot join, and outvote the new log with its longer one.

use std::{
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use keelhaul_poster::LedgerHistory;
use keelhaul_protocol::{Role, mirror::signatures_needed, settlement::GenerationName};
use keelhaul_recovery::{Records, Sources};

use super::{folders, living};
use crate::{
    Plan, probe,
    process::{DataDir, LEDGER_NAME_PATH},
    starting,
};

/// Whether a ledger can be asked what it holds. It fails if none can, and a replica runs that may hold entries.
pub fn is_any_at_work(plan: &Plan) -> anyhow::Result<bool> {
    let surveys = starting::survey(plan, Role::Ledger);
    let at_work = surveys.values().flatten().filter(|survey| survey.outage.is_none()).count();
    let is_at_work = 2 * at_work > starting::without_lost_leavers(plan, surveys.clone()).len();
    for (&id, survey) in &surveys {
        match survey {
            Some(survey) if survey.holds_history && !is_at_work => bail!(
                "{id} answers and holds entries, so the base ledger is not lost: resume it, and recover without \
                 --new-ledger. If too few of its disks survive for that, stop {id} and move its folder away"
            ),
            None if living::sign_of_life(plan, id).is_some() => {
                bail!(
                    "{id} may hold entries, as its port is open and it does not say: stop it, or give it its file from this plan"
                )
            }
            _ => {}
        }
    }
    Ok(is_at_work)
}

/// Fails if the ledger among the sources is one that was lost, and has turned up again. It knows nothing of what became final
/// on the one that the plan or the archives' record names, so an old copy of the store would agree with it.
pub fn ensure_not_replaced(
    plan: &Plan,
    history: &LedgerHistory,
    sources: &mut Sources,
) -> anyhow::Result<()> {
    if plan.ledger_name.is_none() && history.name.is_none() || sources.assurances.has_lost_ledger {
        return Ok(());
    }
    let names = sources.store.for_reading(0).names().context("cannot read the store")?;
    // A generation that the store lacks is later than all that it has.
    let number_of = |name: GenerationName| names.iter().find(|it| it.1 == name.0).map_or(u32::MAX, |it| it.0);
    // The record also outlasts a move to an empty store, and its ledger began no later than the generation that ran on it.
    let recorded = history.name.map(|(generation, name)| number_of(name).min(generation));
    ensure!(
        sources.ledger.new_ledger()?.map(|it| number_of(it.generation))
            >= plan.ledger_name.map(number_of).max(recorded),
        "this is the base ledger that `keelhaul recover --new-ledger` has replaced: stop it, and start the one that took its \
         place. If that is lost too, move the ledgers' folders away and give --new-ledger"
    );
    Ok(())
}

/// Fails if the ledger lacks private batches, and too few mirrors are left to certify them. Nothing would become final.
pub fn ensure_can_certify(plan: &Plan, records: &Records, sources: &mut Sources) -> anyhow::Result<()> {
    let mirrors = plan.nodes(Role::Mirror).count();
    if mirrors >= signatures_needed(mirrors) {
        return Ok(());
    }
    let private_through = records.publishing.private_through;
    ensure!(
        !records.is_all_private
            && (private_through.0 == 0
                || private_through <= sources.ledger.standing()?.tip.watermarks.published.batch),
        "the base ledger lacks batches that may be from a time of `--publish never`. They are not published, so mirrors must \
         certify them again: give `init` or `up` --mirrors 3 first"
    );
    Ok(())
}

/// Whether any ledger runs, if only on an empty folder.
pub fn does_any_run(plan: &Plan) -> bool {
    starting::survey(plan, Role::Ledger).values().any(Option::is_some)
}

/// Has every running ledger stamp its folder.
pub fn stamp_running(plan: &Plan, name: GenerationName) -> anyhow::Result<()> {
    starting::without_lost_leavers(plan, starting::survey(plan, Role::Ledger)).into_keys().try_for_each(
        |id| {
            let token = plan.operator_token(id);
            let answer = probe::ask(&plan.config(id), |client, url| {
                client.post(url + LEDGER_NAME_PATH).bearer_auth(token).json(&name)
            });
            answer.map(drop).with_context(|| {
                format!("{id} does not answer: run every ledger on an empty folder, or none")
            })
        },
    )
}

/// Copies each folder that the new ledger began in to the other places where its node may look for it. What
/// was there goes to the recovery's `records`.
pub fn fill_other_homes(plan: &Plan, records: &Path) -> anyhow::Result<()> {
    for id in plan.nodes(Role::Ledger) {
        let homes = folders::homes(plan, id);
        for home in &homes[1..] {
            if home.exists() {
                folders::move_away(
                    home,
                    &records.join(id.to_string()),
                    Some(records.strip_prefix(&plan.dir)?),
                )?;
            }
            let (claim, disk) = (DataDir::claim(home, &plan.config(id))?, home.join("disk"));
            drop(claim.disk()?);
            for file in fs::read_dir(homes[0].join("disk"))? {
                let file = file?;
                let copy = disk.join(file.file_name());
                fs::copy(file.path(), &copy).and_then(|_| File::open(copy)?.sync_all())?;
            }
            File::open(disk)?.sync_all()?;
        }
    }
    Ok(())
}
