//! `keelhaul order`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Operation, Price, RANGE_ACCOUNTS_MAX, WHOLE_PPM};
use keelhaul_client::rpc::OrderRecord;

use crate::{cluster::PaymentArgs, listing::Listing};

/// Deal in a fund or a new bond at a price that is not yet known: order, cut off, strike and fill
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add to an account's order in the open cycle, which reserves the cash or the units
    #[command(group(clap::ArgGroup::new("size").required(true)))]
    Add {
        /// The investor
        #[arg(long)]
        account: AccountId,
        /// The fund or bond
        #[arg(long)]
        asset: AssetId,
        /// The cash to invest
        #[arg(long, group = "size", value_name = "AMOUNT")]
        cash_amount: Option<Amount>,
        /// The units to redeem
        #[arg(long, group = "size")]
        units: Option<Amount>,
    },
    /// Take an account's order back
    Withdraw {
        /// The investor
        #[arg(long)]
        account: AccountId,
        /// The fund or bond
        #[arg(long)]
        asset: AssetId,
        /// That of the closed cycle, which only the venue may
        #[arg(long)]
        closed: bool,
    },
    /// List an account's
    List {
        /// The investor
        #[arg(long)]
        account: AccountId,
        #[command(flatten)]
        listing: Listing,
    },
    /// For the issuer's agent: close the open cycle
    CutOff {
        /// The fund or bond
        #[arg(long)]
        asset: AssetId,
    },
    /// For the issuer's agent: price the closed cycle
    Strike {
        /// The fund or bond
        #[arg(long)]
        asset: AssetId,
        /// Cash units for 1,000,000 units of the asset
        #[arg(long)]
        price: Price,
        /// The millionths of each order's cash to invest
        #[arg(long, value_name = "PPM", default_value_t = WHOLE_PPM)]
        fill_ppm: u32,
    },
    /// For the issuer's agent, where no clerk runs: fill the struck orders of a range of accounts
    Fill {
        /// The fund or bond
        #[arg(long)]
        asset: AssetId,
        /// The first account
        #[arg(long, value_name = "ACCOUNT")]
        first: AccountId,
        /// How many accounts
        #[arg(long, default_value_t = RANGE_ACCOUNTS_MAX)]
        count: u32,
    },
}

pub fn run(Args { action, cluster }: Args) -> anyhow::Result<()> {
    match action {
        Action::Add { account, asset, cash_amount, units } => {
            let (cash_amount, units) = (cash_amount.unwrap_or_default(), units.unwrap_or_default());
            cluster.submit_and_say(Operation::Order { account, asset, cash_amount, units }, |_| "ordered")
        }
        Action::Withdraw { account, asset, closed } => {
            cluster.submit_and_say(Operation::WithdrawOrder { account, asset, closed }, |_| "withdrawn")
        }
        Action::List { account, listing } => cluster.run(async |client, _| {
            let page = async |after| client.orders(account, after).await.map(|it| (it.orders, it.next));
            let row = |it: OrderRecord| {
                [it.asset.to_string(), it.cycle, it.cash_amount.to_string(), it.units.to_string()]
            };
            listing.print(["asset", "cycle", "cash", "units"], page, row).await
        }),
        Action::CutOff { asset } => {
            cluster.submit_and_say(Operation::CutOff { asset }, |_| "the cycle is closed")
        }
        Action::Strike { asset, price, fill_ppm } => cluster
            .submit_and_say(Operation::Strike { asset, price, fill_ppm }, |pot| {
                format!("struck, with {pot} reserved for redemptions")
            }),
        Action::Fill { asset, first, count } => cluster
            .submit_and_say(Operation::FillOrders { asset, first, count }, |count| {
                format!("orders dealt with: {count}")
            }),
    }
}
