//! `keelhaul reservation`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Operation, Pledge, Ref};
use keelhaul_client::rpc::ReservationRecord;

use crate::{cluster::PaymentArgs, listing::Listing};

/// Set an amount aside for another account, as a pledge, and later release or capture it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(clap::Args)]
struct Named {
    /// The account that owns the amount
    #[arg(long)]
    account: AccountId,
    /// The reservation's number, which its maker chooses
    #[arg(long = "ref", value_name = "REF")]
    reference: Ref,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make one
    Add {
        #[command(flatten)]
        named: Named,
        /// The account for which it is set aside
        #[arg(long)]
        to: AccountId,
        /// What is set aside
        #[arg(long)]
        asset: AssetId,
        /// How much, in the asset's smallest unit
        #[arg(long)]
        amount: Amount,
        /// The last date on which it can be captured. After that its owner may release it
        #[arg(long, value_name = "YYYY-MM-DD")]
        until: Option<Date>,
    },
    /// Make it available to its owner again
    Release {
        #[command(flatten)]
        named: Named,
        /// How much [default: all that is left]
        #[arg(long)]
        amount: Option<Amount>,
    },
    /// Move it to the account for which it was set aside
    Capture {
        #[command(flatten)]
        named: Named,
        /// How much [default: all that is left]
        #[arg(long)]
        amount: Option<Amount>,
    },
    /// List an account's
    List {
        /// The account that owns the amounts
        #[arg(long)]
        account: AccountId,
        #[command(flatten)]
        listing: Listing,
    },
}

pub fn run(Args { action, cluster }: Args) -> anyhow::Result<()> {
    let (operation, deed) = match action {
        Action::Add { named: Named { account, reference }, to, asset, amount, until } => (
            Operation::Reserve { account, reference, pledge: Box::new(Pledge { to, asset, amount, until }) },
            "reserved",
        ),
        Action::Release { named: Named { account, reference }, amount } => {
            (Operation::Release { account, reference, amount }, "released")
        }
        Action::Capture { named: Named { account, reference }, amount } => {
            (Operation::Capture { account, reference, amount }, "captured")
        }
        Action::List { account, listing } => {
            return cluster.run(async |client, _| {
                let page = async |after| {
                    client.reservations(account, after).await.map(|it| (it.reservations, it.next))
                };
                listing.print(["ref", "for account", "asset", "amount", "until"], page, row).await
            });
        }
    };
    cluster.submit_and_say(operation, |amount| format!("{deed} {amount}"))
}

fn row(it: ReservationRecord) -> [String; 5] {
    [
        it.r#ref.to_string(),
        it.to.to_string(),
        it.asset.to_string(),
        it.amount.to_string(),
        it.until.unwrap_or("-".into()),
    ]
}
