//! `keelhaul reap`, which only a local cluster runs.

use std::path::PathBuf;

/// Kills a local cluster's nodes when standard input closes
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {
    /// The cluster's folder
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    keelhaul_node::reap(&args.dir)
}
