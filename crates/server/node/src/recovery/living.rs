//! Finding the old venue's sequencers, and stopping them.
//!
//! A venue that has lost its store trades on, and its lease runs out. So the store alone cannot show that it has died.

use std::thread;

use anyhow::{bail, ensure};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_recovery::{Condition, Report};
use keelhaul_store::VenueStore;

use crate::{
    Plan, probe,
    process::generation_api::{Life, Order, PATH},
};

/// A sequencer in reach that may still acknowledge transactions.
pub struct Living {
    id: NodeId,
    /// An error if it does not say, as when it is paused.
    generation: anyhow::Result<u32>,
}

/// All are asked at once, as one that is gone takes seconds to give up on.
pub fn find_living(plan: &Plan) -> Vec<Living> {
    thread::scope(|scope| {
        let askers: Vec<_> =
            plan.nodes(Role::Sequencer).map(|id| scope.spawn(move || find(plan, id))).collect();
        askers.into_iter().filter_map(|asker| asker.join().expect("asking does not panic")).collect()
    })
}

fn find(plan: &Plan, id: NodeId) -> Option<Living> {
    let config = plan.config(id);
    match probe::is_in_reach(&config).then(|| ask(plan, id, None))? {
        Ok(life) => (life.venue == plan.venue && !life.has_stopped)
            .then_some(Living { id, generation: Ok(life.generation) }),
        Err(error) => {
            // Another program may have taken the port. With TLS, that looks just like a node that this plan is too old for.
            let is_stuck =
                |it: &reqwest::Error| it.is_timeout() || it.status().is_some_and(|it| it.is_server_error());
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

/// Has them give way to a generation, and notes what became of each. Those that stop tell the others.
pub fn stop(
    plan: &Plan,
    living: &[Living],
    (store, successor): (&VenueStore, u32),
    report: &mut Report,
) -> anyhow::Result<()> {
    for Living { id, generation } in living {
        ensure!(
            !generation.as_ref().is_ok_and(|&it| it >= successor),
            "{id} is of a later generation than the store, which must be a copy from before a recovery; nothing was changed"
        );
    }
    for Living { id, generation } in living {
        let fate = match ask(plan, *id, Some(Order::new(store, successor))) {
            Ok(Life { has_stopped: true, .. }) => {
                "it was running, and was stopped; keep its folder, which may hold more"
            }
            _ if generation.is_ok() => {
                bail!("{id} is running, and did not take the order to stop: run this again")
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
