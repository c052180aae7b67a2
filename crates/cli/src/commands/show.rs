//! `keelhaul show`.

use keelhaul_clearing::{AccountId, AssetId, Seq};
use keelhaul_client::RequestId;
use serde_json::to_string_pretty;

use crate::cluster::ClusterArgs;

/// Print a transaction with its legs, or the record of an account or an asset, as JSON
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    what: What,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(clap::Subcommand)]
enum What {
    /// A transaction, by its sequence number, with its stage and batch
    Transaction { seq: Seq },
    /// A transaction, by its number in one of your streams
    Reference { stream: String, number: u64 },
    /// The transactions of one of your requests, by its id
    Request { id: RequestId },
    /// An account, with its authorities and its balances
    Account { account: AccountId },
    /// An asset's terms, mark, supply and rule
    Asset { asset: AssetId },
    /// Every asset, or those with a symbol
    Assets {
        /// Only those with exactly this symbol
        #[arg(long)]
        symbol: Option<String>,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, _| {
        let text = match args.what {
            What::Transaction { seq } => to_string_pretty(&client.transaction(seq).await?),
            What::Reference { stream, number } => {
                to_string_pretty(&client.stream_entry(&stream, number).await?)
            }
            What::Request { id } => to_string_pretty(&client.request_entries(id).await?),
            What::Account { account } => to_string_pretty(&client.account(account).await?),
            What::Asset { asset } => to_string_pretty(&client.asset(asset).await?),
            What::Assets { symbol: Some(symbol) } => {
                to_string_pretty(&client.assets_with_symbol(&symbol).await?)
            }
            What::Assets { symbol: None } => to_string_pretty(&client.assets().await?),
        };
        say!("{}", text?);
        Ok(())
    })
}
