//! `keelhaul workload`.

use std::io::{self, BufWriter, Write};

use keelhaul_clearing::files::write_transaction;
use keelhaul_workload::{Name, Params, Workload};

/// Prints a workload as a transactions file: its set-up, and then its traffic
#[derive(clap::Args)]
pub struct Args {
    /// Which workload
    name: Name,
    /// How many transactions follow the set-up
    #[arg(long)]
    txs: usize,
    #[command(flatten)]
    params: Params,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let params = Params { name: args.name, ..args.params };
    params.check()?;
    let workload = Workload::new(params);
    let mut out = BufWriter::new(io::stdout().lock());
    let mut transactions = workload.setup().chain(workload.traffic().take(args.txs));
    match transactions.try_for_each(|each| write_transaction(&mut out, &each)).and_then(|()| out.flush()) {
        // The reader, such as `head`, has all that it wants.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}
