//! `keelhaul show`.

use keelhaul_clearing::{AccountId, Seq};
use keelhaul_client::{Client, RequestId};
use serde_json::to_string_pretty;

use crate::{
    amounts::{AssetArg, Lookup},
    cluster::ClusterArgs,
    output::print,
};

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
    /// The transactions that have a reference, or with a number, that transaction of one of your streams
    Reference {
        /// The reference, or the stream's name
        name: String,
        /// The number in that stream
        number: Option<u64>,
    },
    /// The transactions of one of your requests, by its id
    Request { id: RequestId },
    /// An account, with its authorities and its balances
    Account { account: AccountId },
    /// An asset's terms, mark, supply and rule
    Asset { asset: AssetArg },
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
            What::Reference { name, number: Some(number) } => {
                to_string_pretty(&client.stream_entry(&name, number).await?)
            }
            What::Reference { name, number: None } => return print_with_reference(&client, &name).await,
            What::Request { id } => to_string_pretty(&client.request_entries(id).await?),
            What::Account { account } => to_string_pretty(&client.account(account).await?),
            What::Asset { asset } => {
                to_string_pretty(&client.asset(Lookup::new(&client).asset(&asset).await?).await?)
            }
            What::Assets { symbol: Some(symbol) } => {
                to_string_pretty(&client.assets_with_symbol(&symbol).await?)
            }
            What::Assets { symbol: None } => to_string_pretty(&client.assets().await?),
        };
        say!("{}", text?);
        Ok(())
    })
}

/// Prints each page as it comes, all within one object.
async fn print_with_reference(client: &Client, reference: &str) -> anyhow::Result<()> {
    let (mut page, mut separator) = (client.reference_entries(reference, Seq(1)).await?, "");
    print("{\n  \"entries\": [");
    loop {
        for entry in &page.entries {
            print(&format!(
                "{}\n    {}",
                std::mem::replace(&mut separator, ","),
                serde_json::to_string(entry)?
            ));
        }
        let Some(next) = page.next else { break };
        page = client.reference_entries(reference, Seq(next)).await?;
    }
    print("\n  ]\n}\n");
    Ok(())
}
