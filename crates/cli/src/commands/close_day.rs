//! `keelhaul close-day`.

use anyhow::{bail, ensure};
use keelhaul_clearing::{AssetId, BrokerId, Date, FeatureLevel, Operation, Status};
use keelhaul_client::{Client, rpc::AssetRecord};
use serde::Serialize;

use super::open_day::{bonds::by_venue, is_closed};
use crate::{amounts::Catalog, cluster::ClusterArgs, listing::print_table, unsettled::Summary};

/// Close the business day: no balance changes until the next one opens
///
/// Without --confirm it only shows what is still unsettled and unpaid. It is safe to run again.
#[derive(clap::Args)]
pub struct Args {
    /// The business date
    #[arg(value_name = "YYYY-MM-DD")]
    date: Date,
    /// Do it
    #[arg(long)]
    confirm: bool,
    /// Print all that is unsettled and unpaid, as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Something that an asset's holders are still owed.
#[derive(Serialize)]
struct Unpaid {
    asset: u32,
    symbol: String,
    /// `not_declared`, `paying` or `filling`.
    state: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    due: Option<String>,
}

pub fn run(Args { date, confirm, json, cluster }: Args) -> anyhow::Result<()> {
    cluster.run(async |client, status| {
        ensure!(status.broker == u32::from(BrokerId::VENUE.0), "only the venue's key can close a day");
        ensure!(
            FeatureLevel(status.feature_level.try_into()?) >= FeatureLevel::FOURTH,
            "closing a day needs feature level 4 or above: run `keelhaul activate 5`"
        );
        let today: Date = client.assets_from(AssetId(u32::MAX)).await?.date.parse().map_err(anyhow::Error::msg)?;
        ensure!(date == today, "the business date is {today}, so {date} cannot be closed");
        let was_closed = is_closed(&client, date).await?;
        if confirm && !was_closed {
            close(&client, date).await?;
        }
        // After the close these stand still.
        let (summary, records) = (Summary::read(&client).await?, client.assets().await?);
        let unpaid = Vec::from_iter(records.iter().flat_map(|record| Unpaid::of(record, date)));
        if json {
            let (unsettled, closed) = (summary.totals, was_closed || confirm);
            say!("{}", serde_json::json!({"date": date.to_string(), "closed": closed, "unsettled": unsettled, "unpaid": unpaid}));
            return Ok(());
        }
        summary.print(&Catalog::of(records));
        say!("Payments to holders that are not finished: {}.", unpaid.len());
        let row = |it: Unpaid| [it.symbol, it.state.to_owned(), it.due.unwrap_or_default()];
        print_table(["asset", "state", "due"], unpaid.into_iter().map(row));
        match (was_closed, confirm) {
            (true, _) => say!("{date} is closed already."),
            (false, true) => say!("{date} is closed. `keelhaul report {date} --out DIR` reports it."),
            (false, false) => say!("Nothing was changed. To close {date}, add --confirm."),
        }
        Ok(())
    })
}

async fn close(client: &Client, date: Date) -> anyhow::Result<()> {
    let results = client.submit(by_venue([Operation::CloseDay { date }])).await?;
    // Another run may have been quicker.
    match results.iter().find(|it| ![Status::Ok, Status::AlreadyExists].contains(&it.1.status)) {
        Some((seq, outcome)) => {
            bail!("cannot close {date}: transaction {seq} failed: {}", outcome.status.name())
        }
        None => Ok(()),
    }
}

impl Unpaid {
    fn of(record: &AssetRecord, date: Date) -> impl Iterator<Item = Self> {
        let due = record.due.clone().filter(|due| due.parse::<Date>().is_ok_and(|due| due <= date));
        let states = [
            due.map(|due| ("not_declared", Some(due))),
            record.paying().then_some(("paying", None)),
            (record.cycle() == "struck").then_some(("filling", None)),
        ];
        states.into_iter().flatten().map(|(state, due)| Self {
            asset: record.asset,
            symbol: record.symbol.clone(),
            state,
            due,
        })
    }
}
