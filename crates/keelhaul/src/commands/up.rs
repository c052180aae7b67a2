//! `keelhaul up`.

/// Starts a whole cluster on this machine, each node its own process.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    anyhow::bail!("no role can be started yet")
}
