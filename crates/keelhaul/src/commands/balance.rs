//! `keelhaul balance`.

use std::io::{Write, stdout};

use keelhaul_clearing::AccountId;

use crate::cluster::ClusterArgs;

/// Show what some accounts hold, all at one point of the sequence
#[derive(clap::Args)]
pub struct Args {
    /// The accounts
    #[arg(required = true)]
    accounts: Vec<u32>,
    /// Print the answer of `POST /v1/query`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let accounts: Vec<_> = args.accounts.into_iter().map(AccountId).collect();
    args.cluster.run(async |client, status| {
        let reply = client.query_at(&accounts, Some(keelhaul_clearing::Seq(status.executed))).await?;
        let mut out = stdout().lock();
        if args.json {
            return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&reply)?)?);
        }
        writeln!(
            out,
            "After transaction {}:\n{:>10} {:>10} {:>20}",
            reply.seq, "account", "asset", "amount"
        )?;
        for held in reply.accounts {
            for (asset, amount) in held.balances {
                writeln!(out, "{:>10} {asset:>10} {amount:>20}", held.account)?;
            }
        }
        Ok(())
    })
}
