//! The holdings of each account at a close.

use std::pin::pin;

use futures_util::{TryStreamExt, stream};
use keelhaul_clearing::{AccountId, AssetId, Date};
use keelhaul_client::{
    Client, Failure,
    rpc::{AccountsRequest, PositionsRequest},
};

use crate::answers::{Answer, Names};

/// Writes a statement for every account that the broker carried then, even one that held no bond or fund. Gives
/// the day's last transaction, which `write` is given too.
pub async fn write(
    client: &Client,
    names: Names<'_>,
    day: Date,
    mut write: impl FnMut(u64, Answer) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let date = Some(day.to_string());
    let pages = client.positions(PositionsRequest { date: date.clone(), ..Default::default() });
    let positions = pages.map_ok(|page| stream::iter(page.positions.into_iter().map(Ok::<_, Failure>)));
    let mut positions = pin!(positions.try_flatten());
    let mut accounts = pin!(client.accounts(AccountsRequest { date, ..Default::default() }));
    let (mut next, mut end) = (positions.try_next().await?, 0);
    while let Some(page) = accounts.try_next().await? {
        end = page.at;
        for carried in page.accounts {
            let mut holdings = Vec::new();
            while let Some(position) = next.take_if(|it| it.account == carried.account) {
                let asset = AssetId(position.asset);
                if names.assets.terms(asset).is_none_or(|it| it.cash.is_some()) {
                    holdings.push((asset, position.amount));
                }
                next = positions.try_next().await?;
            }
            write(end, names.statement(AccountId(carried.account), day, &holdings))?;
        }
    }
    anyhow::ensure!(next.is_none(), "the positions of {day} have an account that its list of accounts lacks");
    Ok(end)
}
