//! `keelhaul set`.

use keelhaul_clearing::{AccountId, Amount, BrokerId, Operation};

use crate::{
    amounts::{AmountArg, AssetArg, Lookup},
    cluster::PaymentArgs,
};

/// For the venue: move an account to another broker, suspend an asset, give it decimals or a tolerance, or limit a broker's open items
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    what: What,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(clap::Subcommand)]
enum What {
    /// Change an account's broker or class
    #[command(group(clap::ArgGroup::new("change").required(true).multiple(true)))]
    Account {
        account: AccountId,
        /// The broker that is to carry it. Every authority over it then ends
        #[arg(long, group = "change")]
        broker: Option<BrokerId>,
        /// Its class, which only rules interpret
        #[arg(long, group = "change")]
        class: Option<u8>,
    },
    /// Suspend a bond or a fund, or have it take orders
    #[command(group(clap::ArgGroup::new("change").required(true).multiple(true)))]
    Asset {
        asset: AssetArg,
        /// Whether it may not move
        #[arg(long, group = "change")]
        suspended: Option<bool>,
        /// Whether it takes orders at a price that is not yet known
        #[arg(long, group = "change")]
        forward: Option<bool>,
    },
    /// Say how many of the smallest units of cash or a fund make a whole one. It can be said only once
    Decimals {
        asset: AssetArg,
        /// As a power of ten: 2 for euros in cents
        decimals: u8,
    },
    /// Let two sides of an instruction match though their amounts of this cash differ. The seller's is then paid
    Tolerance {
        asset: AssetArg,
        /// By how much at most: a number of its smallest unit, or as in '0.02 EUR'
        amount: AmountArg,
    },
    /// Limit how many reservations, instructions and orders a broker may have open
    OpenLimit {
        broker: BrokerId,
        /// How many
        #[arg(long)]
        limit: Amount,
    },
}

pub fn run(Args { what, cluster }: Args) -> anyhow::Result<()> {
    let make = async |lookup: &mut Lookup<'_>| {
        Ok(match what {
            What::Account { account, broker, class } => Operation::SetAccount { account, broker, class },
            What::Asset { asset, suspended, forward } => {
                Operation::SetAsset { asset: lookup.asset(&asset).await?, suspended, forward }
            }
            What::Decimals { asset, decimals } => {
                Operation::SetDecimals { asset: lookup.asset(&asset).await?, decimals }
            }
            What::Tolerance { asset, amount } => {
                let (asset, amount) = lookup.holding(Some(asset), &amount).await?;
                Operation::SetTolerance { asset, amount }
            }
            What::OpenLimit { broker, limit } => Operation::SetOpenLimit { broker, limit },
        })
    };
    cluster.submit_named(make, |_| "set")
}
