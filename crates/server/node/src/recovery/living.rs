//! Finding nodes of the venue that still run on other folders than these.
//!
//! A venue that has lost its store trades on by the base ledger's word, and renews no lease in the store. A recovery would
//! shut it out safely, but would lose what only its disks hold.

use std::thread;

use anyhow::bail;
use keelhaul_protocol::{NodeId, Role};

use crate::{Config, Plan, probe, process::VENUE_PATH};

pub fn ensure_none(plan: &Plan) -> anyhow::Result<()> {
    let nodes = plan.nodes(Role::Sequencer).chain(plan.nodes(Role::Archive));
    // A node that is gone or hangs takes seconds to give up on.
    let sign = thread::scope(|scope| {
        let askers: Vec<_> = nodes.map(|id| scope.spawn(move || sign_of_life(plan, id))).collect();
        askers.into_iter().find_map(|asker| asker.join().expect("asking does not panic"))
    });
    let Some(sign) = sign else { return Ok(()) };
    bail!(
        "{sign}; stop it and bring its folders, or shut it out with --take-over and lose what only those hold"
    )
}

/// A sequencer of 0.4 needs no lease, and stops only if it sees the store. It alone says whether it has.
pub fn ensure_all_need_the_lease(plan: &Plan) -> anyhow::Result<()> {
    let runs_on = |&id: &NodeId| {
        ask(&plan.config(id)).is_ok_and(|it| it["venue"] == plan.venue && it["has_stopped"] == false)
    };
    match plan.nodes(Role::Sequencer).filter(|_| plan.formats.is_old()).find(runs_on) {
        Some(id) => bail!("{id} runs 0.4 without its store, and so cannot be shut out: stop it first"),
        None => Ok(()),
    }
}

pub fn answers(plan: &Plan, id: NodeId) -> bool {
    ask(&plan.config(id)).is_ok_and(|answer| answer["venue"] == plan.venue)
}

fn ask(config: &Config) -> anyhow::Result<serde_json::Value> {
    Ok(serde_json::from_str(&probe::ask(config, |client, url| client.post(url + VENUE_PATH).json(&()))?)?)
}

pub fn sign_of_life(plan: &Plan, id: NodeId) -> Option<String> {
    let config = plan.config(id);
    match probe::is_in_reach(&config).then(|| ask(&config))? {
        Ok(answer) => {
            (answer["venue"] == plan.venue).then(|| format!("the venue is still running, as {id} answers"))
        }
        Err(error) => {
            // Another program may have taken the port. With TLS, that looks just like a node that this plan is too old for.
            let is_stuck = |it: &reqwest::Error| {
                let has_hung_up = it.is_request() && !it.is_connect();
                it.is_timeout() || has_hung_up || it.status().is_some_and(|it| it.is_server_error())
            };
            (config.tls.is_some() || error.downcast_ref().is_some_and(is_stuck))
                .then(|| format!("the venue may still be running, as {id}'s port is open ({error:#})"))
        }
    }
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
    plan.place(endpoints, Vec::new()).unwrap();
    thread::spawn(move || port.incoming().for_each(drop));
    assert!(sign_of_life(&plan, id).is_some());
}
