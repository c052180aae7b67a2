//! Which state machine each role is, and what it is given.

use axum::Router;
use keelhaul_execution::{Executor, Resolver};
use keelhaul_protocol::Role;
use keelhaul_sequencer::Sequencer;
use keelhaul_settlement::Poster;
use serde::Deserialize;

use super::Process;
use crate::Config;

#[derive(Deserialize)]
struct NoSettings {}

/// Checks the settings against what the node's role takes.
pub fn check_settings(config: &Config) -> anyhow::Result<()> {
    match config.name.role {
        Role::Sequencer => config.settings::<keelhaul_sequencer::Settings>().map(drop),
        Role::Resolver => config.settings::<keelhaul_execution::Settings>().map(drop),
        _ => config.settings::<NoSettings>().map(drop),
    }
}

pub(super) fn start(process: &Process) -> anyhow::Result<()> {
    let Process { config, data, .. } = process;
    let (id, topology) = (config.name, config.topology());
    match id.role {
        Role::Sequencer => {
            let (settings, disk) = (config.settings()?, data.disk()?);
            process.host(move || Sequencer::new(id, &topology, settings, disk), no_api)
        }
        Role::Resolver => {
            let settings = config.settings()?;
            process.host(move || Ok(Resolver::new(id, &topology, settings)), no_api)
        }
        Role::Executor => process.host(move || Ok(Executor::new(id, &topology)), no_api),
        Role::Poster => process.host(move || Ok(Poster::new(id, &topology)), no_api),
        _ => {
            process.data.disk()?;
            process.host(move || Ok(Idle), no_api)
        }
    }
}

fn no_api<N>(_: keelhaul_runtime::Handle<N>) -> Router {
    Router::new()
}

/// Stands in for the roles that are not written yet.
struct Idle;
impl keelhaul_protocol::Node for Idle {
    fn receive(
        &mut self,
        _: keelhaul_protocol::NodeId,
        _: keelhaul_protocol::Message,
        _: &mut dyn keelhaul_protocol::Io,
    ) -> std::io::Result<()> {
        Ok(())
    }
    fn advance(&mut self, _: &mut dyn keelhaul_protocol::Io) -> std::io::Result<keelhaul_protocol::Time> {
        Ok(keelhaul_protocol::Time::MAX)
    }
    fn report(&self) -> keelhaul_protocol::Report {
        keelhaul_protocol::Report { ready: true, ..Default::default() }
    }
}
