//! `keelhaul bootstrap` and `keelhaul resume`: asking the replicas of both logs how they stand, and giving them orders.
//!
//! What to order is decided in [`keelhaul_replicated_log::operator`]. The replicas compare their logs with the archives
//! and the store themselves, so these commands need nothing but the plan and a way to the replicas' HTTP ports.

use std::{
    collections::BTreeSet,
    fmt::Write,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{anyhow, bail, ensure};
use keelhaul_protocol::{NodeId, Role, clocks::ClockDoubt};
use keelhaul_replicated_log::operator::{self, Order, Refusal, Survey, Surveys};

use crate::{Plan, files::POLL_PERIOD, plan::NEW_MARK, probe, process::OPERATOR_PATH};

/// How long nodes that were just started have to answer, and replicas that were given orders to elect a leader.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// How long `resume` waits for the replicas to hear their witnesses. Replicas that are silent for as long are gone.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a log that has resumed has to excuse the silent.
const EXCUSE_TIMEOUT: Duration = Duration::from_secs(5);

type Orders = Vec<(NodeId, Order)>;

/// Lets the sequencers and the ledgers of the new venue in `dir` begin from nothing, and waits until they have.
pub fn bootstrap(dir: &Path) -> anyhow::Result<()> {
    let plan = Plan::open_existing(dir)?;
    let orders = decide(START_TIMEOUT, || bootstrap_orders(&plan))?;
    give(&plan, &orders)?;
    plan.mark_begun()?;
    await_leaders(&plan, &orders)
}

/// The ledgers' orders come first. So a bootstrap that was interrupted has left no history, and can be repeated.
pub(crate) fn bootstrap_orders(plan: &Plan) -> Result<Orders, Refusal> {
    if plan.generation > 0 {
        return Err(Refusal::Never("this venue has been recovered, so it has begun already".into()));
    }
    // The ledgers' advice is right only if the sequencers have lost nothing, so those must have their say first.
    let sequencers = operator::bootstrap(&survey(plan, Role::Sequencer))?;
    Ok([operator::bootstrap(&survey(plan, Role::Ledger))?, sequencers].concat())
}

/// Says how the logs of the venue in `dir` stand, and if `is_confirmed`, has them go on without those that are silent or cut off,
/// or else by the time that most sequencers' clocks show. It never does both, as whoever has come to resume a log may not
/// know that the clocks have jumped. If it `accepts_ledger_loss`, it is for the ledgers alone, and their floor does not hold.
pub fn resume(dir: &Path, is_confirmed: bool, accepts_ledger_loss: bool) -> anyhow::Result<String> {
    let plan = Plan::open_existing(dir)?;
    let (mut report, mut orders, mut ledger_failure) = (String::new(), Vec::new(), None);
    let mut doubt = None;
    for role in (!accepts_ledger_loss).then_some(Role::Sequencer).into_iter().chain([Role::Ledger]) {
        let mut surveys = Surveys::new();
        let decision = decide(SURVEY_TIMEOUT, || {
            surveys = survey(&plan, role);
            if accepts_ledger_loss {
                operator::resume_accepting_loss(&surveys)
            } else {
                operator::resume(&surveys)
            }
        });
        describe(&surveys, &mut report)?;
        doubt = doubt.or(clock_doubts(&surveys).find(|(_, doubt)| *doubt != ClockDoubt::Unheard));
        match decision {
            Ok(none) if none.is_empty() => writeln!(report, "The {role}s are at work.\n")?,
            Ok(some) => {
                if !accepts_ledger_loss {
                    writeln!(report, "The longest log holds all that the archives and the store do.")?;
                }
                writeln!(report, "A majority of the {role}s can go on, from its whole disks.\n")?;
                orders.extend(some);
            }
            Err(error) if role == Role::Sequencer => bail!("the sequencers cannot resume: {error}\n{report}"),
            Err(error) => ledger_failure = Some(anyhow!("the ledgers cannot resume: {error}")),
        }
    }
    if let Some((id, doubt)) = doubt {
        writeln!(report, "{id} {doubt}.\n")?;
    }
    // The venue can trade while the base ledger is down.
    match ledger_failure {
        Some(error) if orders.is_empty() && doubt.is_none() => bail!("{error}\n{report}"),
        Some(error) => writeln!(report, "Settlement will wait, as {error}.\n")?,
        None => {}
    }
    if orders.is_empty() && doubt.is_none() {
        report += "There is nothing to resume.";
    } else if is_confirmed {
        give(&plan, &orders)?;
        await_leaders(&plan, &orders)?;
        if orders.is_empty() {
            decide(SURVEY_TIMEOUT, || confirm_clocks(&plan))?;
            report += "The venue's time is now what most sequencers' clocks show.";
        } else {
            // Once the log says that they are gone, no later restart needs this command.
            for role in orders.iter().map(|(id, _)| id.role).collect::<BTreeSet<_>>() {
                let outcome =
                    decide(EXCUSE_TIMEOUT, || operator::have_excused_the_silent(&survey(&plan, role)));
                outcome.or_else(|error| writeln!(report, "The {role}s are at work, but {error}.\n"))?;
            }
            report +=
                "They have resumed. Replace each replica that is gone with one that has an empty folder.";
            if doubt.is_some() {
                report +=
                    " The clocks were not confirmed: check them, and if they are right, run this again.";
            }
        }
    } else if orders.is_empty() {
        report += "Nothing was changed. Check the clocks first, since the log's time can never go back.";
    } else {
        report += "Nothing was changed. If none of these disks was put back to an older copy, and no machine that was \
                   replaced still runs, run this with --confirm.";
    }
    Ok(report.trim_end().into())
}

/// Tells the sequencers that doubt the clocks to go by them. It succeeds once none does.
pub(crate) fn confirm_clocks(plan: &Plan) -> Result<(), Refusal> {
    let surveys = survey(plan, Role::Sequencer);
    give(plan, &operator::confirm_clocks(&surveys)).map_err(|error| Refusal::NotYet(error.to_string()))?;
    clock_doubts(&surveys).next().map_or(Ok(()), |(id, doubt)| Err(Refusal::NotYet(format!("{id} {doubt}"))))
}

fn clock_doubts(surveys: &Surveys) -> impl Iterator<Item = (NodeId, ClockDoubt)> {
    surveys.iter().filter_map(|(&id, survey)| Some((id, survey.as_ref()?.clock_doubt?)))
}

/// Whether both logs are at work. They never will be if most replicas of one say that only an operator can help.
pub(crate) fn have_started(plan: &Plan) -> Result<(), Refusal> {
    [Role::Sequencer, Role::Ledger]
        .into_iter()
        .try_for_each(|role| operator::has_started(&survey(plan, role)))
}

/// Those of the leaving replicas that their logs are known to have let go.
pub(crate) fn have_left(plan: &Plan) -> Vec<NodeId> {
    let of_one_log = |leavers: &[NodeId]| {
        let mut surveys = survey(plan, leavers[0].role);
        surveys.retain(|id, _| !leavers.contains(id));
        Vec::from_iter(leavers.iter().copied().filter(|&id| operator::has_let_go(&surveys, id)))
    };
    plan.leaving().chunk_by(|one, next| one.role == next.role).flat_map(of_one_log).collect()
}

/// Finds out whether a venue that was not bootstrapped from this folder has been from a copy of its plan, and notes that.
pub(crate) fn note_if_begun(plan: &Plan) -> anyhow::Result<()> {
    if !plan.awaits_bootstrap() || plan.has_never_run() {
        return Ok(());
    }
    let surveys = survey(plan, Role::Sequencer);
    if surveys.values().flatten().any(|survey| survey.holds_history) {
        return Ok(plan.mark_begun()?);
    }
    ensure!(
        2 * surveys.values().flatten().count() > surveys.len(),
        "cannot change the number of sequencers or ledgers without knowing whether the venue has begun: it was not \
         bootstrapped from this folder, and most sequencers do not answer. Start them and run this again, or if it was \
         bootstrapped elsewhere, delete {}",
        plan.dir.join(NEW_MARK).display()
    );
    Ok(())
}

pub(crate) fn give(plan: &Plan, orders: &Orders) -> anyhow::Result<()> {
    for (id, order) in orders {
        let is_taken = ask(plan, *id, Some(order)).is_ok_and(|answer| order.was_taken(&answer));
        ensure!(is_taken, "{id} stopped or restarted before it took its order: run this again");
    }
    Ok(())
}

/// Tries until there is a decision, or until `timeout` has passed.
fn decide<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T, Refusal>) -> anyhow::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt() {
            Ok(decision) => return Ok(decision),
            Err(Refusal::NotYet(_)) if Instant::now() < deadline => thread::sleep(POLL_PERIOD),
            Err(Refusal::NotYet(reason) | Refusal::Never(reason)) => bail!(reason),
        }
    }
}

fn await_leaders(plan: &Plan, orders: &Orders) -> anyhow::Result<()> {
    decide(START_TIMEOUT, || {
        orders.iter().try_for_each(|&(id, _)| match ask(plan, id, None) {
            Ok(Survey { outage: None, .. }) => Ok(()),
            Ok(Survey { outage: Some(outage), .. }) => Err(Refusal::NotYet(format!("{id} still {outage}"))),
            Err(error) => Err(Refusal::NotYet(format!("{id} no longer answers: {error}"))),
        })
    })
}

/// All are asked at once, as one that is gone takes seconds to give up on.
pub(crate) fn survey(plan: &Plan, role: Role) -> Surveys {
    thread::scope(|scope| {
        let askers: Vec<_> =
            plan.nodes(role).map(|id| (id, scope.spawn(move || ask(plan, id, None).ok()))).collect();
        askers.into_iter().map(|(id, asker)| (id, asker.join().expect("asking does not panic"))).collect()
    })
}

fn ask(plan: &Plan, id: NodeId, order: Option<&Order>) -> anyhow::Result<Survey> {
    let token = plan.operator_token(id);
    let answer = probe::ask(&plan.config(id), |client, url| {
        client.post(url + OPERATOR_PATH).bearer_auth(token).json(&order)
    });
    Ok(serde_json::from_str(&answer?)?)
}

fn describe(surveys: &Surveys, report: &mut String) -> std::fmt::Result {
    let in_touch = operator::without_the_cut_off(surveys);
    surveys.iter().try_for_each(|(id, survey)| match survey {
        None => writeln!(report, "{id:<13}does not answer"),
        Some(survey) if in_touch[id].is_none() => {
            writeln!(
                report,
                "{id:<13}is cut off from the others, and its log ends at entry {}",
                survey.last.1.0
            )
        }
        Some(survey) if !survey.is_whole() => match survey.last.1.0 {
            0 => writeln!(report, "{id:<13}has an empty disk"),
            last => writeln!(
                report,
                "{id:<13}has a damaged or partly filled disk, whose log ends at entry {last}"
            ),
        },
        Some(survey) if survey.may_hide_a_lost_end() => {
            let (term, index) = survey.last;
            writeln!(
                report,
                "{id:<13}has an older release's disk, whose log ends at entry {}, in term {term}",
                index.0
            )
        }
        Some(Survey { last: (term, index), .. }) => {
            writeln!(report, "{id:<13}has a whole disk, whose log ends at entry {}, in term {term}", index.0)
        }
    })
}

/// Leaves out the silent replicas that are off the list. A log that begins from nothing has no need of them.
pub(crate) fn without_lost_leavers(plan: &Plan, mut surveys: Surveys) -> Surveys {
    surveys.retain(|id, survey| survey.is_some() || !plan.leaving().contains(id));
    surveys
}

/// Lets ledgers that all run on empty folders begin from nothing, and waits until they have.
pub(crate) fn bootstrap_ledgers(plan: &Plan) -> anyhow::Result<()> {
    let voters = Vec::from_iter(plan.nodes(Role::Ledger).filter(|id| !plan.leaving().contains(id)));
    let surveys = || without_lost_leavers(plan, survey(plan, Role::Ledger));
    let mut orders = decide(START_TIMEOUT, || operator::bootstrap_among(&surveys(), &voters))?;
    give(plan, &orders)?;
    orders.retain(|(id, _)| voters.contains(id));
    await_leaders(plan, &orders)
}
