//! `keelhaul event`.

use keelhaul_clearing::{AccountId, Date, Operation, RANGE_ACCOUNTS_MAX};

use crate::{
    amounts::{AmountArg, AssetArg, Measure},
    cluster::PaymentArgs,
};

/// Pay all holders of an asset, as for a distribution or a call
///
/// A bond's coupons and its redemption need none of this: `open-day` declares those.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Set the record date. The asset is suspended from then until the event is declared
    #[command(group(clap::ArgGroup::new("when").required(true)))]
    Announce {
        /// The bond or fund, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// The record date
        #[arg(long, group = "when", value_name = "YYYY-MM-DD")]
        record_date: Option<Date>,
        /// Remove the record date
        #[arg(long, group = "when")]
        clear: bool,
    },
    /// Fix who is entitled, and reserve the issuer's cash for them all
    Declare {
        /// The bond or fund, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// For what is held, or retired if any is: as in 2.5% of a bond, or '0.40 EUR' for one whole unit of a fund. A bare
        /// number is cash units for 1,000,000,000,000 units
        #[arg(long)]
        rate: AmountArg,
        /// For the venue: the millionths of each holding to retire
        #[arg(long, value_name = "PPM", default_value_t = 0)]
        retire_ppm: u32,
        /// The next event's record date
        #[arg(long, value_name = "YYYY-MM-DD")]
        next: Option<Date>,
        /// For a tracked bond: say that this is none of its coupons
        #[arg(long)]
        extra: bool,
    },
    /// Settle one of a bond's own payments, as `open-day` does. A repeat gets `already_paid`
    Coupon {
        /// The bond, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// The payment's date, which must be the bond's `due`
        #[arg(long, value_name = "YYYY-MM-DD")]
        date: Date,
        /// For the venue: pay nothing, and record that it is paid by other means
        #[arg(long)]
        outside: bool,
    },
    /// Where no clerk runs: pay those in a range of accounts who are entitled
    Pay {
        /// The bond or fund, by its id or its symbol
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
        Action::Announce { asset, record_date, clear } => cluster.submit_about(
            &asset,
            |asset| Operation::Announce { asset, record_date },
            |_| {
                if clear { "cleared" } else { "announced" }
            },
        ),
        Action::Declare { asset, rate, retire_ppm, next, extra } => {
            let extra = extra.then_some(true);
            cluster.submit_named(
                async |lookup| {
                    let asset = lookup.asset(&asset).await?;
                    let rate = lookup.number(&rate, asset, Measure::Rate).await?;
                    Ok(Operation::Declare { asset, rate, retire_ppm, next, per: None, extra })
                },
                |pot| format!("declared, with {pot} reserved"),
            )
        }
        Action::Coupon { asset, date, outside } => cluster.submit_about(
            &asset,
            |asset| Operation::Coupon { asset, date, outside },
            |pot| match outside {
                true => "recorded as paid".to_owned(),
                false => format!("declared, with {pot} reserved"),
            },
        ),
        Action::Pay { asset, first, count } => cluster.submit_about(
            &asset,
            |asset| Operation::PayHolders { asset, first, count },
            |cash| format!("paid {cash}"),
        ),
    }
}
