//! The payments that a plain `set_date` has passed, of bonds that this command has never dealt with.
//!
//! The table of coupons has nothing of those. But the log says who moved the date, and the books say who held the bond then.

use std::{
    collections::{BTreeSet, HashMap},
    pin::pin,
};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{AssetId, BrokerId, Date, FeatureLevel, Seq};
use keelhaul_client::{
    Client,
    rpc::{CouponHistory, HoldersRequest, LogEntry},
};
use keelhaul_protocol::history::moment::OPEN_DAY_STREAM;

use super::{
    history, holders,
    plan::{Bond, READS_AT_ONCE},
};

/// The stream on which earlier builds opened days.
const FORMER_STREAM: &str = "open-day";
/// No index says when level 2 began, so this much of the log's beginning is searched for that.
const FIRST_ENTRIES: u64 = 10_000;

/// Gives each of these bonds the date of its first payment that was missed.
pub async fn find(
    client: &Client,
    bonds: Vec<&mut Bond>,
    histories: &HashMap<AssetId, CouponHistory>,
    today: Date,
) -> anyhow::Result<()> {
    let Some(any) = bonds.first().map(|it| it.asset).filter(|_| today != Date::default()) else {
        return Ok(());
    };
    let first_day: Date = opening_of(client, any, Date(1)).await?.date.parse().map_err(anyhow::Error::msg)?;
    let starts = stream::iter(&bonds).map(|it| formerly_settled(client, histories.get(&it.asset)));
    let starts: Vec<_> = starts
        .buffered(READS_AT_ONCE)
        .map_ok(|it| it.unwrap_or(first_day).max(first_day))
        .try_collect()
        .await?;
    let mut dates = BTreeSet::new();
    bonds.iter().zip(&starts).for_each(|(it, &start)| dates.extend(it.schedule.dates(start, today)));
    let openings = stream::iter(&dates).map(|&date| opening_of(client, any, date));
    let openings: Vec<_> = openings.buffered(READS_AT_ONCE).try_collect().await?;

    let is_plain = |entry: &LogEntry| !entry.stream().ends_with(OPEN_DAY_STREAM);
    let mut passed = BTreeSet::new();
    for (date, opening) in dates.into_iter().zip(openings).rev().filter(|it| is_plain(&it.1)) {
        if !had_level_2(client, Seq(opening.seq)).await? {
            break;
        }
        passed.insert(date);
    }
    for (bond, start) in bonds.into_iter().zip(starts) {
        for date in bond.schedule.dates(start, today).filter(|date| passed.contains(date)) {
            if !holders::entitled(client, bond.issuer, holders::at_close_before(bond.asset, date))
                .await?
                .is_empty()
            {
                bond.missed = Some(date);
                break;
            }
        }
    }
    Ok(())
}

/// The date on which an earlier build last declared a bond's payments.
async fn formerly_settled(client: &Client, history: Option<&CouponHistory>) -> anyhow::Result<Option<Date>> {
    let Some(history) = history else { return Ok(None) };
    for declare in history.other_declares.iter().rev() {
        let entries = client.entries(Seq(declare.seq), 1).await?.entries;
        let entry =
            entries.first().with_context(|| format!("the log does not show transaction {}", declare.seq))?;
        let by = entry.transaction.as_ref().and_then(|it| it.by);
        if entry.stream() == FORMER_STREAM && by == Some(BrokerId::VENUE.0.into()) {
            return entry.date.parse().map(Some).map_err(anyhow::Error::msg);
        }
    }
    Ok(None)
}

/// The `set_date` that reached or passed a date.
async fn opening_of(client: &Client, any: AssetId, date: Date) -> anyhow::Result<LogEntry> {
    let request = HoldersRequest { limit: Some(1), ..holders::at_close_before(any, date) };
    let close = pin!(client.holders(request)).try_next().await?.context("a list of holders has no page")?.at;
    let entries = client.entries(Seq(close + 1), 1).await?.entries;
    entries.into_iter().next().with_context(|| format!("the log does not show how {date} was opened"))
}

/// Whether level 2 is known to have been in force by then. Before it, coupons were paid by transfers.
async fn had_level_2(client: &Client, by: Seq) -> anyhow::Result<bool> {
    let (mut from, end) = (Seq(1), by.0.min(FIRST_ENTRIES));
    while from.0 <= end {
        let page = client.log(from, end + 1 - from.0).await?;
        if page.entries.iter().any(|it| it.transaction.level_after(FeatureLevel::FIRST) > FeatureLevel::FIRST)
        {
            return Ok(true);
        }
        anyhow::ensure!(page.next > from, "the log does not show transaction {from}");
        from = page.next;
    }
    Ok(!history::read(client, Seq(0), by).await?.is_empty())
}
