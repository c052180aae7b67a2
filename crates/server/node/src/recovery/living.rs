//! Finding the old venue's sequencers and archives, and stopping them.
//!
//! A venue that has lost its store trades on, and its lease runs out. So the store alone cannot show that it has died.
//! Nor can the sequencers alone: they start again without the store, on the word of archives that have once read it.

use std::thread;

use anyhow::{Context, bail, ensure};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_recovery::{Condition, Report};
use keelhaul_store::VenueStore;
use reqwest::StatusCode;

use crate::{
    Plan, probe,
    process::generation_api::{Life, Order, PATH},
};

/// A node in reach that has not stopped for good.
pub struct Living {
    id: NodeId,
    /// An error if it does not say, as when it is paused.
    generation: anyhow::Result<u32>,
}

pub fn find(plan: &Plan) -> Vec<Living> {
    let nodes = plan.nodes(Role::Sequencer).chain(plan.nodes(Role::Archive));
    at_once(nodes, |id| look_for(plan, id)).into_iter().flatten().collect()
}

/// A node that is gone or hangs takes seconds to give up on.
fn at_once<T: Send, R: Send>(items: impl Iterator<Item = T>, ask: impl Fn(T) -> R + Copy + Send) -> Vec<R> {
    thread::scope(|scope| {
        let askers: Vec<_> = items.map(|item| scope.spawn(move || ask(item))).collect();
        askers.into_iter().map(|asker| asker.join().expect("asking does not panic")).collect()
    })
}

fn look_for(plan: &Plan, id: NodeId) -> Option<Living> {
    let config = plan.config(id);
    match probe::is_in_reach(&config).then(|| ask(plan, id, None))? {
        Ok(life) => (life.venue == plan.venue && !life.has_stopped)
            .then_some(Living { id, generation: Ok(life.generation) }),
        Err(error) => {
            // Another program may have taken the port. With TLS, that looks just like a node that this plan is too old for.
            let is_stuck = |it: &reqwest::Error| {
                let has_hung_up = it.is_request() && !it.is_connect();
                it.is_timeout() || has_hung_up || it.status().is_some_and(|it| it.is_server_error())
            };
            (config.tls.is_some() || error.downcast_ref().is_some_and(is_stuck))
                .then_some(Living { id, generation: Err(error) })
        }
    }
}

pub fn ensure_none(living: &[Living]) -> anyhow::Result<()> {
    let Some(Living { id, generation }) = living.first() else { return Ok(()) };
    let sign = match generation {
        Ok(_) => format!("the venue is still running, as {id} answers"),
        Err(error) => format!("the venue may still be running, as {id}'s port is open ({error:#})"),
    };
    bail!(
        "{sign}; stop it and bring its folders, or shut it out with --take-over and lose what only those hold"
    )
}

/// The latest generation that a running ledger has served, or has given to a recovery.
pub fn ledger_generation(plan: &Plan) -> anyhow::Result<u32> {
    let answers = at_once(plan.nodes(Role::Ledger), |id| {
        let life = ask(plan, id, None)?;
        ensure!(life.venue == plan.venue, "{id} is of another venue");
        Ok(life.generation)
    });
    let latest = answers.into_iter().max_by_key(|answer| answer.as_ref().ok().copied());
    latest
        .context("a cluster needs at least one ledger")?
        .context("no ledger says which generation it is of, when asked at its port with no proxy between")
}

/// Claims a recovery's number at the running ledgers, which are all that it shares with one from another copy of the store.
///
/// Only those that answer have a say, and one that does not know the plan's token can still object. So a plan that has
/// read the base ledger is not held up here for good, even by a stolen ledger.
pub fn claim_generation(plan: &Plan, generation: u32, report: &mut Report) -> anyhow::Result<()> {
    let claim = |id| {
        let token = plan.operator_token(id);
        probe::ask(&plan.config(id), |client, url| {
            client.put(url + PATH).bearer_auth(token).json(&generation)
        })
    };
    let (mut assent_count, mut objection_count) = (0, 0);
    for (id, answer) in plan.nodes(Role::Ledger).zip(at_once(plan.nodes(Role::Ledger), claim)) {
        let Err(error) = answer else {
            assent_count += 1;
            continue;
        };
        match error.downcast_ref().and_then(reqwest::Error::status) {
            Some(StatusCode::CONFLICT) => objection_count += 1,
            Some(_) => assent_count += 1,
            None => {}
        }
        report.note(id, Condition::Unused, super::UNCLAIMED);
    }
    ensure!(assent_count + objection_count > 0, "no ledger answers, to take note of generation {generation}");
    ensure!(
        assent_count > objection_count,
        "another recovery has claimed generation {generation} at the base ledger, so first make sure that its venue does not run"
    );
    Ok(())
}

/// Fails unless they would all obey an order to give way to this generation. One that hangs cannot say which is its own,
/// so it goes by what the base ledger has `told`.
pub fn ensure_are_older(living: &[Living], successor: u32, told: u32) -> anyhow::Result<()> {
    let stale = "of a later generation than the store, which must be a copy from before a recovery";
    for Living { id, generation } in living {
        ensure!(!generation.as_ref().is_ok_and(|&it| it >= successor), "{id} is {stale}");
    }
    let Some(Living { id, .. }) = living.iter().find(|it| it.generation.is_err()) else { return Ok(()) };
    ensure!(told < successor, "{id} does not answer, and the base ledger shows the venue to be {stale}");
    Ok(())
}

/// Has them give way to a generation, and notes what became of each. Those that stop tell the sequencers.
pub fn stop(
    plan: &Plan,
    living: &[Living],
    (store, successor): (&VenueStore, u32),
    report: &mut Report,
) -> anyhow::Result<()> {
    let letter = serde_json::to_vec(&Order::new(store, successor))?;
    // The letter comes first. If no answer follows, the node has hung for so long that it looks for one when it wakes.
    let answers = at_once(living.iter(), |&Living { id, .. }| {
        (probe::leave(&plan.config(id), &letter).is_ok(), ask(plan, id, Some(Order::new(store, successor))))
    });
    for (Living { id, generation }, (is_left, answer)) in living.iter().zip(answers) {
        let fate = match answer {
            Ok(Life { has_stopped: true, .. }) => {
                "it was running, and was stopped; keep its folder, which may hold more"
            }
            _ if generation.is_ok() => {
                bail!("{id} is running, and did not take the order to stop: run this again")
            }
            _ if is_left => {
                "it does not answer, so the order to stop was left at its port, for when it wakes; stop it, and keep its folder"
            }
            _ => "its port is open, but it did not take the order to stop; make sure that it is not running",
        };
        report.sources.retain(|source| source.name != id.to_string());
        report.note(id, Condition::Unused, fate);
    }
    Ok(())
}

fn ask(plan: &Plan, id: NodeId, order: Option<Order>) -> anyhow::Result<Life> {
    let answer = probe::ask(&plan.config(id), |client, url| client.post(url + PATH).json(&order))?;
    Ok(serde_json::from_str(&answer)?)
}

#[test]
fn a_node_that_hangs_up_on_its_callers_may_be_running() {
    let (dir, port) =
        (tempfile::TempDir::new().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let list = dir.path().join("machines.txt");
    std::fs::write(&list, "127.0.0.1 gateway sequencer executor archive ledger resolver poster").unwrap();
    let store = Some(keelhaul_store::Location::Folder(dir.path().join("store")));
    let mut plan = crate::init(&list, dir.path(), &crate::Options { store, ..Default::default() }).unwrap();
    let (id, mut endpoints) = ("sequencer-0".parse().unwrap(), plan.endpoints());
    endpoints.get_mut(&id).unwrap().port = port.local_addr().unwrap().port();
    plan.place(endpoints).unwrap();
    thread::spawn(move || port.incoming().for_each(drop));
    assert!(look_for(&plan, id).is_some());
}
