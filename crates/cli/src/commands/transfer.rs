//! `keelhaul transfer`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement};

use crate::cluster::ClusterArgs;

/// Move an amount of one asset between two accounts
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays
    #[arg(long)]
    from: u32,
    /// The account that is paid
    #[arg(long)]
    to: u32,
    /// What is moved
    #[arg(long)]
    asset: u32,
    /// How much, in the asset's smallest unit
    #[arg(long)]
    amount: u64,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (from, to) = (AccountId(args.from), AccountId(args.to));
    args.cluster.submit_one(Movement::Transfer {
        from,
        to,
        asset: AssetId(args.asset),
        amount: Amount(args.amount),
    })
}
