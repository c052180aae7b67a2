//! `keelhaul trade`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Movement, Price};

use crate::cluster::PaymentArgs;

/// Settle one trade, delivery against payment
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays cash
    #[arg(long)]
    buyer: AccountId,
    /// The account that delivers
    #[arg(long)]
    seller: AccountId,
    /// The bond or fund
    #[arg(long)]
    asset: AssetId,
    /// How many units
    #[arg(long)]
    quantity: Amount,
    /// Cash units for 1,000,000 units of the asset
    #[arg(long)]
    price: Price,
    #[command(flatten)]
    payment: PaymentArgs,
}

pub fn run(Args { buyer, seller, asset, quantity, price, payment }: Args) -> anyhow::Result<()> {
    payment.submit_one(Movement::Trade { buyer, seller, asset, quantity, price })
}
