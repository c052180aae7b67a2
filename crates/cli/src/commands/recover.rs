//! `keelhaul recover`.

use std::path::PathBuf;

/// Brings a venue back after the loss of its disks, or of a majority of its sequencers
///
/// With the venue's nodes stopped, it makes the sequencers' and the archives' data folders anew from the store, the
/// base ledger and the folders that survive in DIR/data, and says what it kept. It fails, changing nothing, rather
/// than contradict the base ledger. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `up` or `init` was given
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    say!("{}", keelhaul_node::recover(&args.dir)?.trim_end());
    Ok(())
}
