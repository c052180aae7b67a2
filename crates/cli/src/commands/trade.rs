//! `keelhaul trade`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement, Price};

use crate::cluster::ClusterArgs;

/// Settle one trade, delivery against payment
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays cash
    #[arg(long)]
    buyer: u32,
    /// The account that delivers
    #[arg(long)]
    seller: u32,
    /// The bond or fund
    #[arg(long)]
    asset: u32,
    /// How many units
    #[arg(long)]
    quantity: u64,
    /// Cash units for 1,000,000 units of the asset
    #[arg(long)]
    price: u64,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.submit_one(Movement::Trade {
        buyer: AccountId(args.buyer),
        seller: AccountId(args.seller),
        asset: AssetId(args.asset),
        quantity: Amount(args.quantity),
        price: Price(args.price),
    })
}
