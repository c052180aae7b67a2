//! `keelhaul trade`.

use keelhaul_clearing::{AccountId, Movement, Operation};

use crate::{
    amounts::{AmountArg, AssetArg, Measure},
    cluster::PaymentArgs,
};

/// Settle one trade, delivery against payment
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays cash
    #[arg(long)]
    buyer: AccountId,
    /// The account that delivers
    #[arg(long)]
    seller: AccountId,
    /// The bond or fund, by its id or its symbol
    #[arg(long)]
    asset: AssetArg,
    /// How many smallest units, or whole ones with the symbol, as in '1000 BUND31'
    #[arg(long)]
    quantity: AmountArg,
    /// As in 99.5% for a bond, or '12.50 EUR' for one whole unit of a fund. A bare number is cash units for 1,000,000 units
    #[arg(long)]
    price: AmountArg,
    #[command(flatten)]
    payment: PaymentArgs,
}

pub fn run(Args { buyer, seller, asset, quantity, price, payment }: Args) -> anyhow::Result<()> {
    payment.submit_named(
        async |lookup| {
            let asset = lookup.asset(&asset).await?;
            let quantity = lookup.number(&quantity, asset, Measure::Quantity).await?;
            let price = lookup.price(&price, asset).await?;
            Ok(Operation::Move(Movement::Trade { buyer, seller, asset, quantity, price }))
        },
        |amount| format!("amount {amount}"),
    )
}
