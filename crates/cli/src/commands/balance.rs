//! `keelhaul balance`.

use keelhaul_clearing::{AccountId, AssetId, Seq};
use keelhaul_client::{Code, Part, rpc::QueryReply};

use crate::{
    amounts::{AssetArg, Lookup, Measure},
    cluster::{ClusterArgs, Freshness},
};

const PAGE_BALANCES: u32 = 20_000;

/// Show what some accounts hold, all at one point of the sequence
///
/// If that is too much for one answer, it shows them in pages, each with its own point.
#[derive(clap::Args)]
pub struct Args {
    /// The accounts
    #[arg(required = true)]
    accounts: Vec<AccountId>,
    /// Show only these assets, by id or by symbol
    #[arg(long, value_name = "ASSET,...", value_delimiter = ',')]
    assets: Vec<AssetArg>,
    /// Show only the assets with a higher id
    #[arg(long, value_name = "ASSET")]
    after_asset: Option<AssetId>,
    /// Show at most so many balances of each account
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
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
        let (mut lookup, mut assets) = (Lookup::new(&client), Vec::new());
        for asset in &args.assets {
            assets.push(lookup.asset(asset).await?);
        }
        let part = Part { assets, after_asset: args.after_asset, limit: args.limit };
        match args.freshness.query_part(&client, &args.accounts, &part).await {
            Err(failure) if failure.code == Code::TooLarge && !args.json && args.limit.is_none() => {
                let mut seq = args.freshness.query(&client, &[]).await?.seq;
                for &account in &args.accounts {
                    let mut page = Part { limit: Some(PAGE_BALANCES), ..part.clone() };
                    loop {
                        let reply = client.query_part(&[account], &page, Some(Seq(seq))).await?;
                        print(&reply, &mut lookup, &args.freshness).await?;
                        seq = reply.seq;
                        let Some(next) = reply.accounts[0].next else { break };
                        page.after_asset = Some(AssetId(next));
                    }
                }
            }
            reply if args.json => say!("{}", serde_json::to_string_pretty(&reply?)?),
            reply => {
                let reply = reply?;
                print(&reply, &mut lookup, &args.freshness).await?;
                for (account, next) in reply.accounts.iter().filter_map(|it| Some((it.account, it.next?))) {
                    say!("Account {account} holds more: go on with --after-asset {next}");
                }
            }
        }
        Ok(())
    })
}

async fn print(
    reply: &QueryReply,
    Lookup { client, catalog }: &mut Lookup<'_>,
    freshness: &Freshness,
) -> anyhow::Result<()> {
    // An asset's record is read from the latest state, which takes a majority.
    if freshness.needs_majority() {
        catalog.fetch(client, reply.accounts.iter().flat_map(|held| held.balances.keys().copied())).await?;
    }
    let has_reserved = reply.accounts.iter().flat_map(|held| &held.reserved).any(|it| !it.amounts.is_empty());
    let last_column = |text: &str| if has_reserved { format!(" {text:>20}") } else { String::new() };
    let heading = last_column("of which reserved");
    say!("After transaction {}:\n{:>10} {:>10} {:>20}{heading}", reply.seq, "account", "asset", "amount");
    for held in &reply.accounts {
        for (asset, amount) in &held.balances {
            let reserved = held.reserved.as_ref().and_then(|it| it.amounts.get(asset)).unwrap_or(&0);
            let [amount, reserved] =
                [amount, reserved].map(|&it| catalog.words(*asset, Measure::Quantity, it));
            say!("{:>10} {asset:>10} {amount:>20}{}", held.account, last_column(&reserved));
        }
    }
    Ok(())
}
