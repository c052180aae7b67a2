//! Whether a late `declare` would still pay those who held a bond at the close before each payment's date.
//!
//! A suspension stops trading, but not the filling of a struck cycle, a call, or the venue's `issue` and `retire`. And an
//! agent's own `declare` lifts it.

use std::collections::BTreeMap;

use anyhow::Context;
use futures_util::TryStreamExt;
use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Payment, Seq};
use keelhaul_client::{
    Client,
    rpc::{HoldersRequest, Position},
};
use serde::Serialize;

use super::plan::{Due, as_text};

/// What one holder is to be paid by a transfer.
#[derive(Serialize)]
pub struct Owed {
    account: AccountId,
    #[serde(serialize_with = "as_text")]
    pub amount: u64,
}

pub fn eve_of(date: Date) -> Date {
    Date(date.0.saturating_sub(1))
}

pub fn at_close_before(asset: AssetId, date: Date) -> HoldersRequest {
    HoldersRequest { asset: asset.0, date: Some(eve_of(date).to_string()), ..Default::default() }
}

pub fn after(asset: AssetId, seq: Seq) -> HoldersRequest {
    HoldersRequest { asset: asset.0, at: Some(seq.0), ..Default::default() }
}

/// What each holder is owed, unless a `declare` would pay just that.
pub async fn owed_if_changed(
    client: &Client,
    due: &Due,
    today: Date,
    now: Seq,
) -> anyhow::Result<Option<Vec<Owed>>> {
    let present = entitled(client, due.issuer, after(due.asset, now)).await?;
    let (mut owed, mut have_changed) = (BTreeMap::<_, Vec<_>>::new(), false);
    for &date in &due.dates {
        let holders = match date <= today {
            true => &entitled(client, due.issuer, at_close_before(due.asset, date)).await?,
            false => &present,
        };
        have_changed |= *holders != present;
        let payment = due.schedule.due(eve_of(date), date).context("a payment's date has no payment")?;
        for holder in holders {
            owed.entry(AccountId(holder.account)).or_default().push((payment, Amount(holder.amount)));
        }
    }
    let owed = owed.into_iter().map(|(account, parts)| Owed { account, amount: Payment::total(&parts) });
    Ok(have_changed.then(|| owed.filter(|it| it.amount > 0).collect()))
}

/// Whether a rate of 12 digits gives each holder, and the pot, just what the exact one does.
pub async fn bear_rounding(client: &Client, due: &Due, now: Seq) -> anyhow::Result<bool> {
    let holders = entitled(client, due.issuer, after(due.asset, now)).await?;
    let (holdings, rounded) = (holders.iter().map(|it| it.amount), due.payment.rounded());
    Ok(holdings.clone().chain([holdings.sum()]).map(Amount).all(|it| rounded.pot(it) == due.payment.pot(it)))
}

pub async fn entitled(
    client: &Client,
    issuer: AccountId,
    request: HoldersRequest,
) -> anyhow::Result<Vec<Position>> {
    let mut holders: Vec<Position> =
        client.holders(request).map_ok(|page| page.positions).try_concat().await?;
    holders.retain(|it| it.account != issuer.0);
    Ok(holders)
}
