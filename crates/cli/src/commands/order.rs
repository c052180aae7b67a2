//! `keelhaul order`.

use anyhow::ensure;
use keelhaul_clearing::{AccountId, Operation, RANGE_ACCOUNTS_MAX, WHOLE_PPM};
use keelhaul_client::rpc::{CycleTotals, OrderRecord};

use crate::{
    amounts::{AmountArg, AssetArg, Catalog, Lookup, Measure},
    cluster::PaymentArgs,
    listing::{Listing, print_table},
};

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
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// The cash to invest
        #[arg(long, group = "size", value_name = "AMOUNT")]
        cash_amount: Option<AmountArg>,
        /// The units to redeem
        #[arg(long, group = "size")]
        units: Option<AmountArg>,
    },
    /// Take an account's order back
    Withdraw {
        /// The investor
        #[arg(long)]
        account: AccountId,
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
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
    /// For the issuer's agent: print how many orders each cycle has, and their cash and units
    Totals {
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
    },
    /// For the issuer's agent: close the open cycle
    CutOff {
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
    },
    /// For the issuer's agent: price the closed cycle
    Strike {
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// As in 99.5% for a bond, or '12.50 EUR' for one whole unit of a fund. A bare number is cash units for 1,000,000 units
        #[arg(long)]
        price: AmountArg,
        /// The millionths of each order's cash to invest
        #[arg(long, value_name = "PPM", default_value_t = WHOLE_PPM)]
        fill_ppm: u32,
    },
    /// For the issuer's agent, where no clerk runs: fill the struck orders of a range of accounts
    Fill {
        /// The fund or bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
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
            let [cash_amount, units] = [cash_amount, units].map(|it| it.unwrap_or(AmountArg::Bare(0)));
            cluster.submit_named(
                async |lookup| {
                    let asset = lookup.asset(&asset).await?;
                    let cash_amount = lookup.number(&cash_amount, asset, Measure::Cash).await?;
                    let units = lookup.number(&units, asset, Measure::Quantity).await?;
                    Ok(Operation::Order { account, asset, cash_amount, units })
                },
                |_| "ordered",
            )
        }
        Action::Withdraw { account, asset, closed } => cluster.submit_about(
            &asset,
            |asset| Operation::WithdrawOrder { account, asset, closed },
            |_| "withdrawn",
        ),
        Action::List { account, listing } => cluster.run(async |client, _| {
            let page = async |after| client.orders(account, after).await.map(|it| (it.orders, it.next));
            let row = |it: OrderRecord, assets: &Catalog| {
                let cash = assets.words(it.asset, Measure::Cash, it.cash_amount);
                [it.asset.to_string(), it.cycle, cash, assets.words(it.asset, Measure::Quantity, it.units)]
            };
            listing.print(&client, ["asset", "cycle", "cash", "units"], page, |it| it.asset, row).await
        }),
        Action::Totals { asset } => cluster.run(async |client, _| {
            let mut lookup = Lookup::new(&client);
            let record = client.asset(lookup.asset(&asset).await?).await?;
            ensure!(record.forward() || !record.cycles.is_empty(), "{} takes no orders", record.symbol);
            ensure!(!record.cycles.is_empty(), "only the issuer's agent and the venue see a cycle's totals");
            lookup.catalog.fetch(&client, [record.asset]).await?;
            let words = |measure, amount: u64| lookup.catalog.words(record.asset, measure, amount);
            let row = |it: CycleTotals| {
                let (cash, units) =
                    (words(Measure::Cash, it.cash_amount), words(Measure::Quantity, it.units));
                [it.cycle, it.orders.to_string(), cash, units]
            };
            print_table(
                ["cycle", "orders", "to invest", "to redeem"],
                record.cycles.iter().cloned().map(row),
            );
            Ok(())
        }),
        Action::CutOff { asset } => {
            cluster.submit_about(&asset, |asset| Operation::CutOff { asset }, |_| "the cycle is closed")
        }
        Action::Strike { asset, price, fill_ppm } => cluster.submit_named(
            async |lookup| {
                let asset = lookup.asset(&asset).await?;
                Ok(Operation::Strike { asset, price: lookup.price(&price, asset).await?, fill_ppm })
            },
            |pot| format!("struck, with {pot} reserved for redemptions"),
        ),
        Action::Fill { asset, first, count } => cluster.submit_about(
            &asset,
            |asset| Operation::FillOrders { asset, first, count },
            |count| format!("orders dealt with: {count}"),
        ),
    }
}
