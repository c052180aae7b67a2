//! `keelhaul export`: one consistent prefix of the sequence, as a file.

use std::path::PathBuf;

use keelhaul_clearing::{Seq, files};
use keelhaul_client::{Client, Entry};

use crate::{
    cluster::ClusterArgs,
    output::{Output, progress_bar},
};

const PAGE_ENTRIES: u64 = 32_768;

/// Write the transactions, their results or the balances, for everything executed so far
#[derive(clap::Args)]
pub struct Args {
    /// Which file to write
    what: What,
    /// Where to write it
    out: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum What {
    /// The transactions, as JSON Lines
    Log,
    /// A line `SEQ STATUS AMOUNT` for each transaction
    Results,
    /// A line `ACCOUNT ASSET AMOUNT` for each balance above 0
    Balances,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, status| {
        let mut output = Output::create(&args.out)?;
        let mut last = Seq(status.executed);
        if args.what == What::Balances {
            let balances;
            (last, balances) = client.balances(last).await?;
            output.write_all(balances.into_iter(), |out, ((account, asset), amount)| {
                files::write_balance(out, account, asset, amount)
            })?;
        } else {
            export_history(&client, last, args.what, &mut output).await?;
        }
        eprintln!("Wrote {}, up to transaction {last}.", args.out.display());
        Ok(())
    })
}

async fn export_history(
    client: &Client,
    last: Seq,
    what: What,
    output: &mut Output<'_>,
) -> anyhow::Result<()> {
    let (progress, mut next) = (progress_bar(Some(last.0)), Seq(1));
    while next <= last {
        let page = client.log(next, PAGE_ENTRIES.min(last.0 - next.0 + 1)).await?;
        let entries = page.entries.into_iter().take_while(|entry| entry.seq <= last);
        output.write_all(entries, |out, Entry { seq, transaction, outcome }| match what {
            What::Log => files::write_transaction(out, &transaction),
            _ => files::write_result(out, seq, outcome),
        })?;
        next = page.next;
        progress.set_position(next.0 - 1);
    }
    progress.finish_and_clear();
    Ok(())
}
