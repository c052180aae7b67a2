//! Whether a late `declare` would still pay those who held a bond at the close before its payment's date.
//!
//! A suspension stops trading, but not the filling of a struck cycle, a call, or the venue's `issue` and `retire`.

use futures_util::TryStreamExt;
use keelhaul_clearing::{Date, Seq};
use keelhaul_client::{
    Client,
    rpc::{HoldersRequest, Position},
};

use super::plan::Due;

pub async fn have_changed(client: &Client, due: &Due, now: Seq) -> anyhow::Result<bool> {
    let eve = Date(due.payment.due.0.saturating_sub(1));
    let [then, now] = [(Some(eve.to_string()), None), (None, Some(now.0))].map(|(date, at)| {
        entitled(client, due, HoldersRequest { asset: due.asset.0, date, at, ..Default::default() })
    });
    let (then, now) = tokio::try_join!(then, now)?;
    Ok(then != now)
}

async fn entitled(client: &Client, due: &Due, request: HoldersRequest) -> anyhow::Result<Vec<Position>> {
    let mut holders: Vec<Position> =
        client.holders(request).map_ok(|page| page.positions).try_concat().await?;
    holders.retain(|it| it.account != due.issuer.0);
    Ok(holders)
}
