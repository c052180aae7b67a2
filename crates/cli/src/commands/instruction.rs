//! `keelhaul instruction`.

mod history;

use anyhow::{Context, bail};
use keelhaul_clearing::{AssetId, Date, Deal, InstructionId, Item, Operation};
use keelhaul_client::rpc::InstructionRecord;

use crate::{
    amounts::{AmountArg, AssetArg, Catalog, Measure},
    cluster::PaymentArgs,
    listing::Listing,
    unsettled::Summary,
};

/// Agree, hold, cancel, settle or list deliveries between two brokers
///
/// An instruction is named SELLER/BUYER/REF: two accounts, and a number on which their brokers agree.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: PaymentArgs,
}

#[derive(clap::Args)]
struct Named {
    /// The instruction
    #[arg(value_name = "SELLER/BUYER/REF", value_parser = parse_id)]
    id: InstructionId,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Agree to one for your side. It is matched once the other side has given the same terms
    Add {
        #[command(flatten)]
        named: Named,
        /// The bond or fund, by its id or its symbol
        #[arg(long)]
        asset: AssetArg,
        /// How many smallest units, or whole ones with the symbol, as in '1000 BUND31'
        #[arg(long)]
        quantity: AmountArg,
        /// What the buyer pays in all, with any accrued interest. 0 makes it free of payment
        #[arg(long, value_name = "AMOUNT")]
        cash_amount: AmountArg,
        /// The first business date on which it may settle
        #[arg(long, value_name = "YYYY-MM-DD")]
        settle_date: Date,
        /// Allow it to settle in parts
        #[arg(long)]
        partial: bool,
        /// Put it on hold at once
        #[arg(long)]
        held: bool,
    },
    /// Keep one from settling
    Hold(Named),
    /// Lift your hold
    Release(Named),
    /// Ask to cancel one. A matched one stays until both sides have asked
    Cancel(Named),
    /// Settle some at once, all or none, on their net amounts
    Settle {
        /// The instructions, and how much of each if not all
        #[arg(required = true, value_name = "SELLER/BUYER/REF[=QUANTITY]", value_parser = parse_item)]
        items: Vec<Item>,
    },
    /// Print one as JSON
    Show(Named),
    /// Print all that has happened to one, and whether it is open, settled or cancelled
    History {
        #[command(flatten)]
        named: Named,
        /// Print its entries as JSON
        #[arg(long)]
        json: bool,
    },
    /// Add your open ones up, by what they are waiting for
    Summary {
        /// Print it as JSON, and for the venue by broker too
        #[arg(long)]
        json: bool,
    },
    /// List your open ones, and what each is waiting for
    List {
        /// Only those that are matched, unmatched, ready or overdue, or that wait for this, such as cash
        #[arg(long)]
        state: Option<String>,
        #[command(flatten)]
        listing: Listing,
    },
}

fn parse_id(text: &str) -> anyhow::Result<InstructionId> {
    let [seller, buyer, reference] = Vec::from_iter(text.split('/'))[..] else {
        bail!("give two accounts and a number, as in 101/201/7")
    };
    Ok(InstructionId {
        seller: seller.parse().context("the seller is not an account's number")?,
        buyer: buyer.parse().context("the buyer is not an account's number")?,
        reference: reference.parse().context("the ref is not a whole number")?,
    })
}

fn parse_item(text: &str) -> anyhow::Result<Item> {
    let (id, quantity) = text.split_once('=').map_or((text, None), |(id, quantity)| (id, Some(quantity)));
    let quantity = quantity.map(str::parse).transpose().context("the quantity is not a whole number")?;
    Ok(Item { id: parse_id(id)?, quantity })
}

pub fn run(Args { action, cluster }: Args) -> anyhow::Result<()> {
    match action {
        Action::Add { named: Named { id }, asset, quantity, cash_amount, settle_date, partial, held } => {
            cluster.submit_named(
                async |lookup| {
                    let asset = lookup.asset(&asset).await?;
                    let quantity = lookup.number(&quantity, asset, Measure::Quantity).await?;
                    let cash_amount = lookup.number(&cash_amount, asset, Measure::Cash).await?;
                    let deal = Box::new(Deal { asset, quantity, cash_amount, settle_date, partial });
                    Ok(Operation::Instruct { id, deal, held })
                },
                |amount| {
                    if amount.number == 1 { "matched" } else { "waiting for the other side" }
                },
            )
        }
        Action::Hold(Named { id }) => {
            cluster.submit_and_say(Operation::SetHold { id, held: true }, |_| "on hold")
        }
        Action::Release(Named { id }) => {
            cluster.submit_and_say(Operation::SetHold { id, held: false }, |_| "your hold is lifted")
        }
        Action::Cancel(Named { id }) => cluster.submit_and_say(Operation::Cancel { id }, |amount| {
            if amount.number == 1 {
                "cancelled"
            } else {
                "but it can still settle until the other side cancels too"
            }
        }),
        Action::Settle { items } => cluster.submit_and_say(Operation::settle(items), |_| "settled"),
        Action::Show(Named { id }) => cluster.run(async |client, _| {
            say!("{}", serde_json::to_string_pretty(&client.instruction(id).await?)?);
            Ok(())
        }),
        Action::History { named: Named { id }, json } => {
            cluster.run(async |client, _| history::print(&client, id, json).await)
        }
        Action::Summary { json } => cluster.run(async |client, _| {
            let (summary, mut assets) = (Summary::read(&client).await?, Catalog::default());
            assets.fetch(&client, summary.totals.iter().map(|it| it.cash)).await?;
            if json {
                say!("{}", serde_json::to_string(&summary)?)
            } else {
                summary.print(&assets)
            }
            Ok(())
        }),
        Action::List { state, listing } => cluster.run(async |client, _| {
            let headings =
                ["instruction", "asset", "quantity", "cash", "settle date", "waiting for", "shortfall"];
            let page = async |after| {
                client.instructions(state.as_deref(), after).await.map(|it| (it.instructions, it.next))
            };
            listing.print(&client, headings, page, |it| it.asset, row).await
        }),
    }
}

fn row(it: InstructionRecord, assets: &Catalog) -> [String; 7] {
    [
        format!("{}/{}/{}", it.seller, it.buyer, it.r#ref),
        assets.name(AssetId(it.asset)),
        assets.words(it.asset, Measure::Quantity, it.quantity),
        assets.words(it.asset, Measure::Cash, it.cash_amount),
        it.settle_date,
        it.waiting_for.unwrap_or("nothing".into()),
        it.shortfall_asset
            .zip(it.shortfall)
            .map(|(asset, it)| assets.words(asset, Measure::Quantity, it))
            .unwrap_or_default(),
    ]
}
