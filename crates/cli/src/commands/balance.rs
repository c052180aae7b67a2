//! `keelhaul balance`.

use keelhaul_clearing::AccountId;

use crate::cluster::{ClusterArgs, Freshness};

/// Show what some accounts hold, all at one point of the sequence
#[derive(clap::Args)]
pub struct Args {
    /// The accounts
    #[arg(required = true)]
    accounts: Vec<AccountId>,
    /// Print the answer of `POST /v1/query`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, _| {
        let reply = args.freshness.query(&client, &args.accounts).await?;
        if args.json {
            say!("{}", serde_json::to_string_pretty(&reply)?);
            return Ok(());
        }
        say!("After transaction {}:\n{:>10} {:>10} {:>20}", reply.seq, "account", "asset", "amount");
        for held in reply.accounts {
            for (asset, amount) in held.balances {
                say!("{:>10} {asset:>10} {amount:>20}", held.account);
            }
        }
        Ok(())
    })
}
