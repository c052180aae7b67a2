//! `keelhaul transfer`.

use keelhaul_clearing::{AccountId, Movement, Operation};

use crate::{
    amounts::{AmountArg, AssetArg},
    cluster::PaymentArgs,
};

/// Move an amount of one asset between two accounts
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays
    #[arg(long)]
    from: AccountId,
    /// The account that is paid
    #[arg(long)]
    to: AccountId,
    /// What is moved, by its id or its symbol [default: the amount's symbol]
    #[arg(long)]
    asset: Option<AssetArg>,
    /// How much: a number of the asset's smallest unit, or as in '12.50 EUR'
    #[arg(long)]
    amount: AmountArg,
    #[command(flatten)]
    payment: PaymentArgs,
}

pub fn run(Args { from, to, asset, amount, payment }: Args) -> anyhow::Result<()> {
    payment.submit_named(
        async |lookup| {
            let (asset, amount) = lookup.holding(asset, &amount).await?;
            Ok(Operation::Move(Movement::Transfer { from, to, asset, amount }))
        },
        |amount| format!("amount {amount}"),
    )
}
