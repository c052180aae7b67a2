//! `keelhaul transfer`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement};

use crate::cluster::PaymentArgs;

/// Move an amount of one asset between two accounts
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays
    #[arg(long)]
    from: AccountId,
    /// The account that is paid
    #[arg(long)]
    to: AccountId,
    /// What is moved
    #[arg(long)]
    asset: AssetId,
    /// How much, in the asset's smallest unit
    #[arg(long)]
    amount: Amount,
    #[command(flatten)]
    payment: PaymentArgs,
}

pub fn run(Args { from, to, asset, amount, payment }: Args) -> anyhow::Result<()> {
    payment.submit_one(Movement::Transfer { from, to, asset, amount })
}
