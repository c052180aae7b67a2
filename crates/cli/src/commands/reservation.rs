//! `keelhaul reservation`.

use keelhaul_clearing::{AccountId, Amount, AssetId, Date, FeatureLevel, Operation, Pledge, Ref};
use keelhaul_client::{Client, Failure, rpc::ReservationRecord};

use crate::{
    amounts::{AmountArg, AssetArg, Catalog, Lookup, Measure},
    cluster::{PaymentArgs, if_seen},
    listing::Listing,
};

/// Set an amount aside for another account, as a pledge, and later release or capture it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(Clone, Copy, clap::Args)]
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
        /// What is set aside, by its id or its symbol [default: the amount's symbol]
        #[arg(long)]
        asset: Option<AssetArg>,
        /// How much: a number of the asset's smallest unit, or as in '12.50 EUR'
        #[arg(long)]
        amount: AmountArg,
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
        amount: Option<AmountArg>,
    },
    /// Move it to the account for which it was set aside
    Capture {
        #[command(flatten)]
        named: Named,
        /// How much [default: all that is left]
        #[arg(long)]
        amount: Option<AmountArg>,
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
    match action {
        Action::Add { named: Named { account, reference }, to, asset, amount, until } => cluster
            .submit_named(
                async |lookup| {
                    let (asset, amount) = lookup.holding(asset, &amount).await?;
                    Ok(Operation::Reserve {
                        account,
                        reference,
                        pledge: Box::new(Pledge { to, asset, amount, until }),
                    })
                },
                |amount| format!("reserved {amount}"),
            ),
        Action::Release { named: named @ Named { account, reference }, amount } => cluster.submit_named(
            async |lookup| {
                let (amount, asset) = named.part(&cluster, lookup, amount).await?;
                Ok(Operation::Release { account, reference, amount, asset })
            },
            |amount| format!("released {amount}"),
        ),
        Action::Capture { named: named @ Named { account, reference }, amount } => cluster.submit_named(
            async |lookup| {
                let (amount, asset) = named.part(&cluster, lookup, amount).await?;
                Ok(Operation::Capture { account, reference, amount, asset })
            },
            |amount| format!("captured {amount}"),
        ),
        Action::List { account, listing } => cluster.run(async |client, _| {
            let page =
                async |after| client.reservations(account, after).await.map(|it| (it.reservations, it.next));
            listing
                .print(&client, ["ref", "for account", "asset", "amount", "until"], page, |it| it.asset, row)
                .await
        }),
    }
}

impl Named {
    /// An amount of it, and the asset to state. A symbol must be that of its asset, unless an earlier run with this id may
    /// have used it up.
    async fn part(
        self,
        cluster: &PaymentArgs,
        lookup: &mut Lookup<'_>,
        amount: Option<AmountArg>,
    ) -> anyhow::Result<(Option<Amount>, Option<AssetId>)> {
        let amount = match amount {
            None => return Ok((None, None)),
            Some(AmountArg::Bare(number)) => return Ok((Some(Amount(number)), None)),
            Some(amount) => amount,
        };
        let asset = self.asset(lookup.client).await?.map(AssetArg::Id);
        let earlier = cluster.earlier_run(lookup.client).await?;
        let holding = match lookup.holding(asset, &amount).await {
            // Its `ref` has been used again since, for another asset.
            Err(_) if earlier.is_some() => lookup.holding(None, &amount).await,
            holding => holding,
        };
        let (asset, amount) = holding?;
        // A repeat must equal the first run, which may have been below level 5.
        let level = match earlier {
            Some(transaction) => transaction.operation.level().0.into(),
            None => lookup.client.status().await?.feature_level,
        };
        Ok((Some(amount), (level >= u32::from(FeatureLevel::FIFTH.0)).then_some(asset)))
    }

    async fn asset(self, client: &Client) -> Result<Option<AssetId>, Failure> {
        let mut after = None;
        while let Some(page) = if_seen(client.reservations(self.account, after).await)? {
            let found = page.reservations.iter().find(|it| it.r#ref == self.reference.0);
            after = page.next;
            if found.is_some() || after.is_none() {
                return Ok(found.map(|it| AssetId(it.asset)));
            }
        }
        Ok(None)
    }
}

fn row(it: ReservationRecord, assets: &Catalog) -> [String; 5] {
    [
        it.r#ref.to_string(),
        it.to.to_string(),
        it.asset.to_string(),
        assets.words(it.asset, Measure::Quantity, it.amount),
        it.until.unwrap_or("-".into()),
    ]
}
