//! `keelhaul resume`.

use std::path::PathBuf;

/// Lets a majority of the sequencers go on, after they stopped, without those that cannot return
///
/// Start all that can return, and the archives. It compares their logs with the archives and the store, and fails if
/// anything shows a later or another history. It does the same for the ledgers, if they have stopped too.
///
/// If most sequencers' clocks are far from the venue's time, it says so, and with --confirm it makes their time the venue's.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` or `up` wrote
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
    /// Have them go on; without this it only says what it found
    #[arg(long)]
    confirm: bool,
    /// Resume only the ledgers, even if they lack entries that the archives have seen, or hear no archive
    ///
    /// Final entries of the base ledger may then be taken back. It is for when no disk with them is left.
    #[arg(long)]
    accept_lost_ledger_entries: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    say!("{}", keelhaul_node::resume(&args.dir, args.confirm, args.accept_lost_ledger_entries,)?);
    Ok(())
}
