//! `keelhaul bootstrap`.

use std::path::PathBuf;

/// Lets a new venue begin from nothing, once its nodes are first started
///
/// It is run once in a venue's life, and fails if the store or any node holds history. Without it, a sequencer or a
/// ledger with an empty folder only joins a majority that is at work. `up` does it by itself on a new folder.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` or `up` wrote
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    keelhaul_node::bootstrap(&args.dir)?;
    say!("The sequencers and the ledgers have begun.");
    Ok(())
}
